#include <csignal>
#include <map>

#include "cli/config_writer.h"
#include "cli/local_cluster/lifecycle.h"
#include "fuse/mount_point/mount_point.h"

namespace quorumfs {

Result<void> start_mounts(const LocalClusterLayout& layout, int mount_count,
                          const std::string& mount_options) {
  if (mount_count > 0) QFS_RETURN_IF_ERROR(check_fuse_available());
  std::map<int, Process> launchers;
  for (int index = 0; index < mount_count; ++index) {
    const std::string path = layout.get_mount_path(index);
    if (const std::optional<Process> process = layout.find_mount_process(index)) {
      if (is_mounted(path)) continue;
      // It was unmounted lazily, and the new process takes over its pid file.
      process->send_signal(SIGKILL);
    }
    if (!is_mounted(path)) QFS_RETURN_IF_ERROR(create_directory_tree(path));
    const std::string log_path = layout.get_mount_log_path(index);
    std::vector<std::string> arguments{"mount",
                                       "--config",
                                       layout.get_client_config_path(),
                                       path,
                                       layout.get_mount_argument(index),
                                       "--log-file",
                                       log_path};
    if (!mount_options.empty()) arguments.push_back("--options=" + mount_options);
    QFS_ASSIGN_OR_RETURN(Process launcher, Process::spawn(arguments, log_path));
    launchers.emplace(index, std::move(launcher));
  }
  for (const auto& [index, launcher] : launchers) {
    if (launcher.collect_exit_status() == 0) continue;
    return make_error(ErrorCode::kUnavailable, "cannot mount {}: {}", layout.get_mount_path(index),
                      read_last_log_line(layout.get_mount_log_path(index)));
  }
  return {};
}

}  // namespace quorumfs
