#include "fuse/takeover/predecessor.h"

#include <sys/mman.h>

#include <filesystem>
#include <set>

#include "fuse/mount_point/mount_point.h"

namespace quorumfs {
namespace {

constexpr Duration kResponseTimeout = 2 * kDrainTimeout;

// A page fault or a close on the event loop would wait for the process's own reply.
Result<void> check_own_files(const std::string& mount_point) {
  if (!is_mounted(mount_point)) return {};
  QFS_ASSIGN_OR_RETURN(const MountIdentity mount, MountIdentity::read_from_path(mount_point));
  std::error_code error;
  std::vector<std::filesystem::path> paths(
      std::filesystem::directory_iterator("/proc/self/fd", error), {});
  paths.emplace_back("/proc/self/exe");
  for (const std::filesystem::path& path : paths) {
    const Result<MountIdentity> file = MountIdentity::read_from_path(path);
    if (!file || file->device_number != mount.device_number) continue;
    return make_error(ErrorCode::kInvalidArgument, "this process uses {}, which is on the mount",
                      read_symlink(path, error).native());
  }
  return {};
}

// Omits `rw` where it is only the default.
std::set<std::string> get_kernel_option_set(const MountOptions& options) {
  std::set<std::string> names(options.kernel_options.begin(), options.kernel_options.end());
  if (!names.contains("ro")) names.erase("rw");
  return names;
}

}  // namespace

Result<Predecessor> Predecessor::request_mount(const std::string& mount_point,
                                               const MountStateHeader& own_header) {
  QFS_RETURN_IF_ERROR(check_own_files(mount_point));
  QFS_ASSIGN_OR_RETURN(Descriptor connection, connect_to_predecessor(mount_point));
  Predecessor predecessor(std::move(connection));
  const std::optional<TakeoverMessage> message =
      receive_message(predecessor.connection_, kResponseTimeout, &predecessor.descriptors_);
  if (message == TakeoverMessage::kBusy) {
    return make_error(ErrorCode::kBusy,
                      "the requests of {} have not finished within {} s; repeat the takeover once "
                      "the cluster is healthy",
                      mount_point, to_seconds(kDrainTimeout));
  }
  if (message != TakeoverMessage::kState || predecessor.descriptors_.size() < 2) {
    return make_error(ErrorCode::kBusy,
                      "the mount process of {} has ended, has other namespaces or privileges than "
                      "this one, or has not answered within {} s",
                      mount_point, to_seconds(kResponseTimeout));
  }
  QFS_RETURN_IF_ERROR(predecessor.read_state(own_header));
  return predecessor;
}

Result<void> Predecessor::read_state(const MountStateHeader& own_header) {
  const int file = descriptors_[0].get_number();
  const size_t length = lseek(file, 0, SEEK_END);
  void* const address = mmap(nullptr, length, PROT_READ, MAP_PRIVATE | MAP_POPULATE, file, 0);
  if (address == MAP_FAILED) return make_system_error(errno, "map the mount's state");
  state_mapping_ = {address, [length](void* mapping) { munmap(mapping, length); }};
  decoder_ = StateDecoder({static_cast<const char*>(address), length});
  MountStateHeader header;
  QFS_RETURN_IF_ERROR(decoder_.decode_values(header));
  if (header.format_version != MountStateHeader::kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the mount's state has format_version={}, expected {}", header.format_version,
                      MountStateHeader::kFormatVersion);
  }
  if (header.namespaces != own_header.namespaces) {
    return make_error(ErrorCode::kInvalidArgument,
                      "this process is in the namespaces {}, expected the mount's {}",
                      own_header.namespaces, header.namespaces);
  }
  if (header.cluster_id != 0 && header.cluster_id != own_header.cluster_id) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the configuration leads to cluster_id={:016x}, expected the mount's {:016x}",
                      own_header.cluster_id, header.cluster_id);
  }
  if (header.cluster_id != 0 && header.root_inode_id != own_header.root_inode_id) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the credential leads to root_inode_id={}, expected the mount's {}",
                      own_header.root_inode_id, header.root_inode_id);
  }
  QFS_ASSIGN_OR_RETURN(options_, parse_mount_options(header.option_text));
  return {};
}

Result<void> Predecessor::check_options(const MountOptions& options) const {
  if (get_kernel_option_set(options) == get_kernel_option_set(options_) &&
      options.attribute_timeout == options_.attribute_timeout &&
      options.uses_async_dio == options_.uses_async_dio &&
      options.device_minor == options_.device_minor) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the options '{}' differ from the mount's '{}' in more than hard, writeback, "
                    "nopoll and samba",
                    options.text, options_.text);
}

Result<void> Predecessor::accept_mount(const std::string& mount_point) {
  // A timeout could make both processes give up the connection.
  if (!send_message(connection_, TakeoverMessage::kAccepted) ||
      receive_message(connection_, kNoMessageTimeout) != TakeoverMessage::kReleased) {
    return make_error(
        ErrorCode::kBusy,
        "the mount process of {} has ended, or has resumed because this one was too slow",
        mount_point);
  }
  return descriptors_.size() > 2 ? attach_mount(mount_point, descriptors_[2]) : Result<void>();
}

}  // namespace quorumfs
