#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "cli/local_cluster/process.h"

namespace quorumfs {

// The files of a local cluster. All paths are absolute.
class LocalClusterLayout {
 public:
  // Locks the existing `directory` against other `cluster up` and `cluster down` commands for the
  // lifetime of the result, and waits for the lock if necessary.
  static Result<LocalClusterLayout> open(const std::string& directory);

  const std::filesystem::path& get_root() const { return root_; }
  std::string get_client_config_path() const { return root_ / "cluster.toml"; }

  static std::string get_node_name(int index) { return fmt::format("node.{}", index); }
  std::string get_node_config_path(int index) const {
    return get_path("config/node.{}.toml", index);
  }
  std::string get_node_pid_path(int index) const { return get_path("run/node.{}.pid", index); }
  std::string get_node_log_path(int index) const { return get_path("log/node.{}.log", index); }
  std::string get_mount_path(int index) const { return get_path("mnt{}", index); }
  std::string get_mount_pid_path(int index) const { return get_path("run/client.{}.pid", index); }
  std::string get_mount_log_path(int index) const { return get_path("log/client.{}.log", index); }

  // Return the highest index in use, plus one. They do not access a mount, which may hang.
  int count_nodes() const { return count_entries(root_ / "config", "node.", ".toml"); }
  int count_mounts() const { return count_entries(root_, "mnt", ""); }

  // The commands pass these arguments to the processes, which identifies them.
  std::string get_node_argument(int index) const {
    return "--config=" + get_node_config_path(index);
  }
  std::string get_mount_argument(int index) const {
    return "--pid-file=" + get_mount_pid_path(index);
  }
  std::optional<Process> find_node_process(int index) const {
    return Process::find(get_node_pid_path(index), get_node_argument(index));
  }
  std::optional<Process> find_mount_process(int index) const {
    return Process::find(get_mount_pid_path(index), get_mount_argument(index));
  }

 private:
  static int count_entries(const std::filesystem::path& directory, std::string_view prefix,
                           std::string_view suffix);
  std::string get_path(fmt::format_string<int&> pattern, int index) const {
    return root_ / fmt::format(pattern, index);
  }

  std::filesystem::path root_;
  std::shared_ptr<void> lock_;
};

inline constexpr int kMaxLocalNodeCount = 1000;
inline constexpr int kMaxLocalMountCount = 256;

}  // namespace quorumfs
