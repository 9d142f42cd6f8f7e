#include "fuse/kernel/connection_watchdog.h"

#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstring>
#include <tuple>

#include "common/log.h"

namespace quorumfs {
namespace {

constexpr int kAbortSignal = SIGUSR1;

// Containers usually lack /sys/fs/fuse/connections, so root uses a detached mount of fusectl.
Descriptor open_abort_file(dev_t device_number) {
  // The kernel's own form of a device number.
  const std::string path =
      fmt::format("{}/abort", major(device_number) << 20 | minor(device_number));
  const Descriptor context(fsopen("fusectl", FSOPEN_CLOEXEC));
  if (fsconfig(context.get_number(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
    return Descriptor(open(("/sys/fs/fuse/connections/" + path).c_str(), O_WRONLY | O_CLOEXEC));
  }
  const Descriptor root(fsmount(context.get_number(), FSMOUNT_CLOEXEC, 0));
  return Descriptor(openat(root.get_number(), path.c_str(), O_WRONLY | O_CLOEXEC));
}

void log_missing_watchdog(const char* operation) {
  QFS_LOG_WARNING("cannot {}: {}. If this process is killed, it may not exit before `umount -f`",
                  operation, std::strerror(errno));
}

}  // namespace

ConnectionWatchdog::ConnectionWatchdog(dev_t device_number, int device_descriptor,
                                       PauseGuard& pause_guard, SplitWriteTable& split_writes) {
  const Descriptor abort_file = open_abort_file(device_number);
  if (abort_file.get_number() < 0) {
    log_missing_watchdog("open the connection's file in fusectl");
    return;
  }
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    log_missing_watchdog("create a pipe");
    return;
  }
  const Descriptor pipe_reader(pipe_ends[0]);
  pipe_writer_.emplace(pipe_ends[1]);
  sigset_t all_signals, old_signals, abort_signals;
  sigfillset(&all_signals);
  sigemptyset(&abort_signals);
  sigaddset(&abort_signals, kAbortSignal);
  const pid_t parent_id = getpid();
  pthread_sigmask(SIG_SETMASK, &all_signals, &old_signals);
  process_id_ = fork();
  if (process_id_ == 0) {
    dup2(abort_file.get_number(), STDIN_FILENO);
    dup2(device_descriptor, STDOUT_FILENO);
    dup2(pipe_reader.get_number(), STDERR_FILENO);
    fcntl(STDERR_FILENO, F_SETOWN, getpid());
    fcntl(STDERR_FILENO, F_SETSIG, kAbortSignal);
    fcntl(STDERR_FILENO, F_SETFL, O_ASYNC);
    close_range(STDERR_FILENO + 1, ~0U, 0);
    // The working directory would keep its file system busy, which can be this mount.
    std::ignore = chdir("/");
    prctl(PR_SET_PDEATHSIG, kAbortSignal);
    while (getppid() == parent_id) {
      const timespec timeout{.tv_nsec = pause_guard.store_sizes_if_expired(STDOUT_FILENO).count()};
      if (sigtimedwait(&abort_signals, nullptr, &timeout) == kAbortSignal) break;
    }
    split_writes.answer_remaining_parts(STDOUT_FILENO);
    _exit(write(STDIN_FILENO, "1", 1) == 1 ? EXIT_SUCCESS : EXIT_FAILURE);
  }
  if (process_id_ < 0) log_missing_watchdog("fork");
  pthread_sigmask(SIG_SETMASK, &old_signals, nullptr);
}

ConnectionWatchdog::~ConnectionWatchdog() {
  if (process_id_ < 0) return;
  kill(process_id_, kAbortSignal);
  waitpid(process_id_, nullptr, 0);
}

void ConnectionWatchdog::disarm_process() {
  if (process_id_ < 0) return;
  kill(process_id_, SIGKILL);
  waitpid(std::exchange(process_id_, -1), nullptr, 0);
}

}  // namespace quorumfs
