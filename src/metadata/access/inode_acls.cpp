#include "metadata/access/inode_acls.h"

#include <sys/stat.h>

namespace quorumfs {
namespace {

void replace_access_acl(const std::string& acl, proto::InodeAttributes& inode) {
  if (!acl.empty()) inode.set_mode((inode.mode() & ~ACCESSPERMS) | get_acl_permissions(acl));
  if (is_extended_acl(acl)) return inode.set_access_acl(acl);
  inode.clear_access_acl();
}

}  // namespace

Result<void> check_acl_file_type(const proto::SetAttributes& request,
                                 const proto::InodeAttributes& inode) {
  if (changes_acl(request) && S_ISLNK(inode.mode())) {
    return make_error(ErrorCode::kNotSupported, "inode_id={} is a symbolic link, which has no ACL",
                      inode.inode_id());
  }
  if (request.default_acl().empty() || S_ISDIR(inode.mode())) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "inode_id={} is not a directory, so it has no default ACL", inode.inode_id());
}

void apply_permission_changes(const proto::SetAttributes& request, proto::InodeAttributes& inode) {
  if (request.has_default_acl()) inode.set_default_acl(request.default_acl());
  if (request.has_access_acl()) {
    replace_access_acl(request.access_acl(), inode);
    if (request.clears_set_group_id_bit()) inode.set_mode(inode.mode() & ~S_ISGID);
  }
  if (!request.has_mode()) return;
  inode.set_mode((inode.mode() & S_IFMT) | (request.mode() & ALLPERMS));
  if (!inode.access_acl().empty()) set_acl_permissions(*inode.mutable_access_acl(), request.mode());
}

void inherit_default_acl(const std::string& default_acl, uint32_t umasked_permissions,
                         proto::InodeAttributes& inode) {
  if (default_acl.empty() || S_ISLNK(inode.mode())) return;
  if (S_ISDIR(inode.mode())) inode.set_default_acl(default_acl);
  std::string acl = default_acl;
  set_acl_permissions(acl, get_acl_permissions(acl) & (inode.mode() | umasked_permissions));
  replace_access_acl(acl, inode);
}

std::vector<std::pair<std::string, std::string>> list_acl_attributes(
    const proto::InodeAttributes& inode) {
  std::vector<std::pair<std::string, std::string>> attributes;
  if (!inode.access_acl().empty()) attributes.emplace_back(kAccessAclName, inode.access_acl());
  if (!inode.default_acl().empty()) attributes.emplace_back(kDefaultAclName, inode.default_acl());
  return attributes;
}

}  // namespace quorumfs
