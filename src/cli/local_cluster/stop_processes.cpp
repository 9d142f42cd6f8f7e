#include <csignal>

#include "cli/local_cluster/lifecycle.h"
#include "fuse/mount_point/mount_point.h"

namespace quorumfs {
namespace {

constexpr Duration kTerminationTimeout = 10s;
constexpr Duration kKillTimeout = 60s;

struct StoppingProcess {
  std::string pid_path;
  std::optional<Process> process;
};

// Returns the first process that still runs after `timeout`, or null.
const StoppingProcess* signal_and_wait(const std::vector<StoppingProcess>& processes,
                                       std::initializer_list<int> signal_numbers,
                                       Duration timeout) {
  for (const StoppingProcess& entry : processes) {
    for (const int signal_number : signal_numbers) {
      if (entry.process) entry.process->send_signal(signal_number);
    }
  }
  const Deadline deadline = BootClock::now() + timeout;
  for (const StoppingProcess& entry : processes) {
    const Duration remaining = deadline - BootClock::now();
    if (entry.process && !entry.process->wait_for_exit(remaining)) return &entry;
  }
  return nullptr;
}

Result<void> terminate_processes(const std::vector<StoppingProcess>& processes,
                                 std::initializer_list<int> signal_numbers) {
  if (signal_and_wait(processes, signal_numbers, kTerminationTimeout) != nullptr) {
    if (const StoppingProcess* survivor = signal_and_wait(processes, {SIGKILL}, kKillTimeout)) {
      return make_error(ErrorCode::kBusy, "process {} of {} still runs after SIGKILL",
                        survivor->process->get_pid(), survivor->pid_path);
    }
  }
  for (const StoppingProcess& entry : processes) std::remove(entry.pid_path.c_str());
  return {};
}

}  // namespace

Result<void> stop_processes(const LocalClusterLayout& layout) {
  std::vector<StoppingProcess> nodes;
  for (int index = 0, count = layout.count_nodes(); index < count; ++index) {
    nodes.push_back({layout.get_node_pid_path(index), layout.find_node_process(index)});
    // The mounts may have data to flush.
    if (nodes.back().process) nodes.back().process->send_signal(SIGCONT);
  }
  std::vector<StoppingProcess> mounts;
  for (int index = 0, count = layout.count_mounts(); index < count; ++index) {
    mounts.push_back({layout.get_mount_pid_path(index), layout.find_mount_process(index)});
  }
  Result<void> result = terminate_processes(mounts, {SIGTERM, SIGCONT});
  for (int index = 0; index < std::ssize(mounts); ++index) {
    const Result<void> detached = detach_mount(layout.get_mount_path(index));
    if (result) result = detached;
  }
  // The second signal skips the hand-over of leaderships, for which no node would remain.
  QFS_RETURN_IF_ERROR(terminate_processes(nodes, {SIGTERM, SIGINT}));
  return result;
}

}  // namespace quorumfs
