#include "fuse/kernel/nfs_gateway.h"

#include <fcntl.h>
#include <linux/posix_acl.h>

#include <filesystem>

#include "common/log.h"
#include "common/posix_acl.h"

namespace quorumfs {
namespace {

bool is_ganesha_thread(pid_t thread_id) {
  std::error_code error;
  const std::filesystem::path program =
      std::filesystem::read_symlink(fmt::format("/proc/{}/exe", thread_id), error);
  // The kernel appends " (deleted)" after an upgrade of the package.
  return program.filename().native().starts_with("ganesha.nfsd");
}

uint32_t restrict_mode_to_acl(const FileAttributes& attributes) {
  const uint32_t mask = (attributes.mode & S_IRWXG) >> 3;
  // Linux ignores an ACL with an empty mask.
  if (attributes.get_access_acl().empty() || mask == 0) return attributes.mode;
  uint32_t group_bits = mask;
  uint32_t other_bits = attributes.mode & S_IRWXO;
  // A named user can be in either class. A named group takes nothing from the owning group.
  for (const AclEntry& entry : list_acl_entries(attributes.get_access_acl())) {
    if (entry.tag == ACL_USER && entry.id == attributes.uid) continue;
    if (entry.tag == ACL_USER || entry.tag == ACL_GROUP_OBJ) group_bits &= entry.permissions;
    if (entry.tag == ACL_USER || entry.tag == ACL_GROUP) other_bits &= entry.permissions & mask;
  }
  return (attributes.mode & ~(S_IRWXG | S_IRWXO)) | (group_bits << 3) | other_bits;
}

}  // namespace

void NfsGateway::detect_server(const fuse_ctx& caller) {
  if (is_active_ || caller.uid != 0 || !is_ganesha_thread(caller.pid)) return;
  is_active_ = true;
  QFS_LOG_WARNING(
      "NFS-Ganesha (pid={}) exports this mount, which lacks -o device_minor; the restrictions of a "
      "gateway apply only to the attributes that the kernel fetches from now on",
      caller.pid);
}

bool NfsGateway::is_server_thread(pid_t thread_id) const {
  return is_active_ && is_ganesha_thread(thread_id);
}

bool NfsGateway::may_be_lock_open(pid_t thread_id, int flags) const {
  return (flags & O_ACCMODE) == O_RDWR && is_server_thread(thread_id);
}

uint32_t NfsGateway::get_reported_mode(const FileAttributes& attributes) const {
  if (!is_active_) return attributes.mode;
  const uint32_t mode = restrict_mode_to_acl(attributes);
  // NFS lets a user read any file that the user may execute.
  const uint32_t execute_only_bits = (~mode >> 2) & (S_IXGRP | S_IXOTH);
  return attributes.is_regular_file() ? mode & ~execute_only_bits : mode;
}

}  // namespace quorumfs
