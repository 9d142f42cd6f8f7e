#include "fuse/kernel/nfs_gateway.h"

#include <fcntl.h>
#include <linux/posix_acl.h>

#include <filesystem>
#include <fstream>

#include "common/log.h"
#include "common/posix_acl.h"
#include "fuse/caller/caller_inspector.h"
#include "protocol/gateway_locks.h"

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

bool are_hard_links_protected() {
  char value = '1';
  std::ifstream("/proc/sys/fs/protected_hardlinks") >> value;
  return value != '0';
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

Result<void> NfsGateway::check_hard_link(const FileAttributes& file,
                                         const FileAttributes& directory) const {
  const uint32_t file_mode = get_reported_mode(file);
  const uint32_t directory_mode = get_reported_mode(directory);
  const auto has_bits = [&](uint32_t bits) { return (file_mode & bits) == bits; };
  // As safe_hardlink_source() of Linux. A file's owner may always link it.
  const bool may_group_link = file.is_regular_file() && (file.mode & S_ISUID) == 0 &&
                              (file.mode & (S_ISGID | S_IXGRP)) != (S_ISGID | S_IXGRP) &&
                              has_bits(S_IRGRP | S_IWGRP);
  const bool may_all_link = may_group_link && has_bits(S_IROTH | S_IWOTH);
  const bool may_writers_link =
      (directory.uid == 0 || directory.uid == file.uid) &&
      ((directory_mode & S_IWGRP) == 0 || (may_group_link && directory.gid == file.gid)) &&
      (directory_mode & S_IWOTH) == 0;
  if (may_all_link || may_writers_link || !are_hard_links_protected()) return {};
  return make_error(ErrorCode::kNotPermitted,
                    "not every writer of directory_id={} may link inode_id={}",
                    directory.handle.inode_id, file.handle.inode_id);
}

Result<void> NfsGateway::check_change(pid_t thread_id) const {
  Result<void> result = isolation_monitor_->check_contact();
  if (result || !is_server_thread(thread_id)) return {};
  return result;
}

void NfsGateway::add_lock_owner(fuse_ino_t node_id, uint64_t owner, pid_t thread_id) {
  lock_process_ids_[{node_id, owner}] = read_process_id(thread_id);
}

uint32_t NfsGateway::remove_lock_owner(fuse_ino_t node_id, uint64_t owner) {
  const auto entry = lock_process_ids_.extract({node_id, owner});
  // An exiting process loses its program before it closes its files.
  return entry && !is_ganesha_thread(entry.mapped()) ? kAbandonedLockFlag | entry.mapped() : 0;
}

}  // namespace quorumfs
