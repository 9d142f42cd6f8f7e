#include "fuse/takeover/handover.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/mount.h>

#include <algorithm>
#include <csignal>

#include "common/log.h"
#include "fuse/caller/lock_records.h"
#include "fuse/mount_context.h"
#include "fuse/takeover/drain.h"
#include "fuse/takeover/mount_state.h"

namespace quorumfs {
namespace {

// Nothing is renewed meanwhile, so it must be well below metadata.lock_timeout_ms.
constexpr Duration kAcceptanceTimeout = 5s;
// The successor reports its process id to the service manager before it closes the connection.
constexpr Duration kExitTimeout = 30s;
constexpr Duration kShutdownDrainTimeout = 3s;
// The calls of containers wait for this long if no mount follows.
constexpr Duration kParkingTimeout = 30s;

Result<Descriptor> write_state_file(MountContext& context) {
  StateEncoder encoder;
  encode_mount_state(context, encoder);
  Descriptor file(memfd_create("quorumfs-mount-state", MFD_CLOEXEC));
  if (file.get_number() < 0) return make_system_error(errno, "memfd_create");
  for (std::string_view bytes = encoder.get_bytes(); !bytes.empty();) {
    const ssize_t length = write(file.get_number(), bytes.data(), bytes.size());
    if (length < 0) return make_system_error(errno, "write the mount's state");
    bytes.remove_prefix(length);
  }
  return file;
}

// Returns whether the successor now owns the FUSE connection. Otherwise it never will.
bool transfer_state(const Descriptor& successor, std::span<const int> descriptors) {
  return send_message(successor, TakeoverMessage::kState, descriptors) &&
         receive_message(successor, kAcceptanceTimeout) == TakeoverMessage::kAccepted &&
         send_message(successor, TakeoverMessage::kReleased);
}

// Runs in the child of a process with threads, so it makes only system calls.
[[noreturn]] void wait_for_next_mount(const Descriptor& listener, std::array<int, 3> descriptors,
                                      std::span<int> kept_numbers) {
  std::ranges::sort(kept_numbers);
  int first_number = 0;
  for (const int number : kept_numbers) {
    if (first_number < number) close_range(first_number, number - 1, 0);
    first_number = number + 1;
  }
  close_range(first_number, ~0U, 0);
  setsid();
  for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, SIG_DFL);
  const Deadline deadline = BootClock::now() + kParkingTimeout;
  for (Duration timeout = kParkingTimeout; timeout >= 1ms; timeout = deadline - BootClock::now()) {
    pollfd input{.fd = listener.get_number(), .events = POLLIN};
    poll(&input, 1, static_cast<int>(timeout / 1ms));
    const std::optional<Descriptor> successor = accept_successor(listener);
    if (!successor || !transfer_state(*successor, descriptors)) continue;
    // Only the lock records stay open until the successor has them too.
    close(listener.get_number());
    for (const int number : descriptors) close(number);
    receive_message(*successor, kExitTimeout);
    break;
  }
  _exit(EXIT_SUCCESS);
}

// Returns false if the unmount has propagated to all other mounts.
Result<bool> park_connection(MountContext& context, const LockRecorder& lock_recorder) {
  const MountIdentity& mount = context.session.get_identity();
  QFS_ASSIGN_OR_RETURN(const Descriptor state, write_state_file(context));
  MountClone& clone = context.session.get_clone();
  QFS_ASSIGN_OR_RETURN(Descriptor root_descriptor, mount.open_root());
  const std::shared_ptr<Descriptor> root = clone.share_descriptor(std::move(root_descriptor));
  const std::shared_ptr<Descriptor> tree = clone.share_descriptor(Descriptor(
      open_tree(root->get_number(), "", AT_EMPTY_PATH | OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC)));
  if (tree->get_number() < 0) return make_system_error(errno, "open_tree");
  QFS_RETURN_IF_ERROR(detach_mount(mount.path));
  if (RelatedMounts::read_from_kernel(mount.device_number).locations.empty()) return false;
  QFS_ASSIGN_OR_RETURN(const MountIdentity directory, MountIdentity::read_from_path(mount.path));
  QFS_ASSIGN_OR_RETURN(const Descriptor listener, listen_for_successors(directory));
  const std::array descriptors{state.get_number(), context.session.get_device_descriptor(),
                               tree->get_number()};
  std::vector<int> kept_numbers = lock_recorder.list_descriptors();
  kept_numbers.insert(kept_numbers.end(), descriptors.begin(), descriptors.end());
  kept_numbers.push_back(listener.get_number());
  const pid_t process_id = fork();
  if (process_id < 0) return make_system_error(errno, "fork");
  if (process_id == 0) wait_for_next_mount(listener, descriptors, kept_numbers);
  QFS_LOG_INFO("pid={} keeps the bind mounts of {} for {} s, for the next mount", process_id,
               mount.path, to_seconds(kParkingTimeout));
  return true;
}

}  // namespace

Task<void> Handover::serve_successors(Descriptor listener) {
  while (true) {
    Event is_readable;
    std::shared_ptr<void> watch =
        loop_.watch_descriptor(listener.get_number(), [&] { is_readable.set(); });
    co_await is_readable.wait();
    watch.reset();
    const std::optional<Descriptor> successor = accept_successor(listener);
    if (!successor) continue;
    Drain drain(context_);
    if (!co_await drain.wait_until_quiescent(loop_.get_time() + kDrainTimeout)) {
      send_message(*successor, TakeoverMessage::kBusy);
      continue;
    }
    const Result<Descriptor> state = write_state_file(context_);
    if (state && transfer_state(*successor, std::array{state->get_number(),
                                                       context_.session.get_device_descriptor()})) {
      context_.session.release_connection();
      QFS_LOG_INFO("another process has taken over {}", context_.session.get_identity().path);
      // The next successor must not connect to this process.
      shutdown(listener.get_number(), SHUT_RDWR);
      receive_message(*successor, kExitTimeout);
      exit_process_();
    }
    QFS_LOG_WARNING("this process keeps the mount: {}",
                    state ? "the successor has not accepted it" : state.error().message);
  }
}

Task<void> Handover::park_bound_mount(const LockRecorder& lock_recorder) {
  const MountIdentity& mount = context_.session.get_identity();
  if (geteuid() != 0 || !context_.session.is_receiving() ||
      RelatedMounts::read_from_kernel(mount.device_number).locations.size() <= 1 ||
      !mount.open_root()) {
    co_return;
  }
  Drain drain(context_);
  Result<bool> is_parked = make_error(ErrorCode::kBusy, "requests are unfinished");
  if (co_await drain.wait_until_quiescent(loop_.get_time() + kShutdownDrainTimeout))
    is_parked = park_connection(context_, lock_recorder);
  if (!is_parked) {
    QFS_LOG_WARNING("the bind mounts of {} end with this process: {}", mount.path,
                    is_parked.error().message);
  } else if (*is_parked) {
    context_.session.release_connection();
    exit_process_();
  }
}

}  // namespace quorumfs
