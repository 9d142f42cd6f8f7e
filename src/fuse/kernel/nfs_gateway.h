#pragma once

#include <fuse_lowlevel.h>

#include <map>
#include <optional>
#include <tuple>

#include "client/file_types.h"
#include "fuse/kernel/isolation_monitor.h"
#include "fuse/mount_options.h"

namespace quorumfs {

// The rules of a mount that NFS-Ganesha exports. Ganesha looks up, opens and truncates files as
// root, and checks a workstation's user only against the result of stat(2). See docs/nfs.md.
class NfsGateway {
 public:
  explicit NfsGateway(const MountOptions& options) : is_active_(options.device_minor != 0) {}

  bool is_active() const { return is_active_; }
  // For each opendir, which is the first request of an export. It protects a mount that lacks
  // `device_minor`.
  void detect_server(const fuse_ctx& caller);
  // Only for rules that are safe if the server is not recognized.
  bool is_server_thread(pid_t thread_id) const;
  // Ganesha opens a file with O_RDWR for any lock. It repeats that open with the workstation's
  // access mode only after EACCES.
  bool may_be_lock_open(pid_t thread_id, int flags) const;
  // Returns the mode for the kernel. On a gateway, it grants nothing that another mount denies.
  uint32_t get_reported_mode(const FileAttributes& attributes) const;
  // Ganesha links files as root. So this refuses a link that fs.protected_hardlinks would refuse to
  // any user who may write `directory`. Errors: kNotPermitted.
  Result<void> check_hard_link(const FileAttributes& file, const FileAttributes& directory) const;

  // For a gateway whose requests can outlast a failover.
  void start_isolation_monitor(Client& client) { isolation_monitor_.emplace(client); }
  bool has_isolation_monitor() const { return isolation_monitor_.has_value(); }
  // Needs that monitor. Errors, only for the server's threads: those of check_contact().
  Result<void> check_change(pid_t thread_id) const;

  // Call it before a thread of the server requests an fcntl lock.
  void add_lock_owner(fuse_ino_t node_id, uint64_t owner, pid_t thread_id);
  // Returns the FileLock::process_id of the owner's release by a close. See kAbandonedLockFlag.
  uint32_t remove_lock_owner(fuse_ino_t node_id, uint64_t owner);

  auto get_state_fields() { return std::tie(is_active_, lock_process_ids_); }

 private:
  bool is_active_;
  std::optional<IsolationMonitor> isolation_monitor_;
  // By node id and lock owner.
  std::map<std::pair<fuse_ino_t, uint64_t>, pid_t> lock_process_ids_;
};

}  // namespace quorumfs
