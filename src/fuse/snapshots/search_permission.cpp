#include "fuse/snapshots/search_permission.h"

#include <linux/posix_acl.h>

#include <iterator>
#include <sstream>

#include "common/posix_acl.h"
#include "fuse/caller/thread_files.h"

namespace quorumfs {
namespace {

struct Credentials {
  uint32_t uid = 0;
  std::vector<uint32_t> group_ids;
  bool has_unknown_groups = false;
};

std::vector<uint32_t> parse_ids(const std::string& status, std::string_view label) {
  const size_t position = status.find(label);
  if (position == std::string::npos) return {};
  std::istringstream stream(status.substr(position + label.size()));
  return {std::istream_iterator<uint32_t>(stream), std::istream_iterator<uint32_t>()};
}

Credentials read_credentials(const fuse_ctx& caller) {
  const std::string status = read_thread_file(caller.pid, "status");
  const auto has_file_system_id = [&](std::string_view label, uint32_t expected_id) {
    const std::vector<uint32_t> ids = parse_ids(status, label);
    return !ids.empty() && ids.back() == expected_id;
  };
  // The file does not show credentials that the kernel has overridden for this request.
  if (!has_file_system_id("\nUid:", caller.uid) || !has_file_system_id("\nGid:", caller.gid))
    return {caller.uid, {caller.gid}, /*has_unknown_groups=*/true};
  Credentials credentials{caller.uid, parse_ids(status, "\nGroups:")};
  credentials.group_ids.push_back(caller.gid);
  return credentials;
}

// Returns the ACL that acl_permission_check() of Linux applies.
std::vector<AclEntry> list_effective_entries(const FileAttributes& directory) {
  if (!directory.get_access_acl().empty() && (directory.mode & S_IRWXG) != 0)
    return list_acl_entries(directory.get_access_acl());
  return {{ACL_GROUP_OBJ, (directory.mode & S_IRWXG) >> 3}};
}

// `permission` is one of the ACL's bits, which equal those of the mode's class for others.
bool has_permission(const Credentials& caller, const FileAttributes& inode, uint32_t permission) {
  if (caller.uid == inode.uid) return (inode.mode & permission << 6) != 0;
  bool is_denied_by_group = false;
  // The entries of users precede those of groups.
  for (const AclEntry& entry : list_effective_entries(inode)) {
    const bool is_granted =
        (entry.permissions & permission) != 0 && (inode.mode & permission << 3) != 0;
    if (entry.tag == ACL_USER && entry.id == caller.uid) return is_granted;
    if (entry.tag != ACL_GROUP && entry.tag != ACL_GROUP_OBJ) continue;
    const bool is_member =
        std::ranges::count(caller.group_ids, entry.tag == ACL_GROUP ? entry.id : inode.gid) > 0;
    if (is_member && is_granted) return true;
    is_denied_by_group |= !is_granted && (is_member || caller.has_unknown_groups);
  }
  return !is_denied_by_group && (inode.mode & permission) != 0;
}

}  // namespace

bool is_searchable_by_all(const FileAttributes& directory) {
  constexpr uint32_t kSearchBits = S_IXUSR | S_IXGRP | S_IXOTH;
  return (directory.mode & kSearchBits) == kSearchBits &&
         std::ranges::all_of(list_effective_entries(directory), [](const AclEntry& entry) {
           return (entry.permissions & ACL_EXECUTE) != 0;
         });
}

bool may_search_directories(const fuse_ctx& caller, std::span<const FileAttributes> directories) {
  if (caller.uid == 0 || directories.empty()) return true;
  const Credentials credentials = read_credentials(caller);
  return std::ranges::all_of(directories, [&](const FileAttributes& directory) {
    return has_permission(credentials, directory, ACL_EXECUTE);
  });
}

bool may_write_file(const fuse_ctx& caller, const FileAttributes& file) {
  return caller.uid == 0 || has_permission(read_credentials(caller), file, ACL_WRITE);
}

}  // namespace quorumfs
