#pragma once

#include <fuse_lowlevel.h>

#include <tuple>

#include "client/file_types.h"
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

  auto get_state_fields() { return std::tie(is_active_); }

 private:
  bool is_active_;
};

}  // namespace quorumfs
