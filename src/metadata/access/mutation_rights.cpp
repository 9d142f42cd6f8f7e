#include "metadata/access/mutation_rights.h"

#include <sys/stat.h>

#include <algorithm>

#include "cluster/credentials.h"

namespace quorumfs {
namespace {

constexpr uint32_t kSetIdBits = S_ISUID | S_ISGID;

Failure make_root_squash_error(std::string_view action) {
  return make_error(ErrorCode::kPermissionDenied, "a credential with root squash cannot {}",
                    action);
}

bool is_allowed_when_read_only(const proto::MutationRequest& request) {
  return request.has_abort_mutation() ||
         (request.has_set_file_lock() &&
          request.set_file_lock().lock().type() != proto::LOCK_TYPE_EXCLUSIVE);
}

Result<void> check_squashed_creation(const proto::CreateInode& creation) {
  const uint32_t mode = creation.mode();
  if (creation.uid() == 0) return make_root_squash_error("create an inode with uid=0");
  if (S_ISCHR(mode) || S_ISBLK(mode)) return make_root_squash_error("create a device");
  if (!S_ISDIR(mode) && (mode & kSetIdBits) != 0)
    return make_root_squash_error("create a set-id file");
  return {};
}

// Otherwise the client could give a set-id file contents of its choice.
void request_set_id_removal(proto::MutationRequest& request) {
  if (request.has_commit_write()) request.mutable_commit_write()->set_clears_set_id_bits(true);
  if (request.has_allocate_range()) request.mutable_allocate_range()->set_clears_set_id_bits(true);
  if (request.has_create_inode()) request.mutable_create_inode()->set_clears_set_id_bits(true);
  if (!request.set_attributes().has_size()) return;
  proto::SetAttributes& change = *request.mutable_set_attributes();
  change.set_clears_set_id_bits(true);
  if (change.has_mode()) change.set_mode(change.mode() & ~kSetIdBits);
}

}  // namespace

Result<void> restrict_to_credential(const proto::Credential& credential,
                                    proto::PartitionCommand& command) {
  const proto::MutationRequest& request = command.mutation();
  if (credential.is_read_only() && !is_allowed_when_read_only(request))
    return make_read_only_error();
  if (credential.squashes_root() && request.has_create_inode()) {
    QFS_RETURN_IF_ERROR(check_squashed_creation(request.create_inode()));
  }
  if (credential.squashes_root() && request.has_set_attributes()) {
    command.mutable_principal()->set_squashes_root(true);
  }
  if (credential.squashes_root()) request_set_id_removal(*command.mutable_mutation());
  for (const proto::CredentialVolume& volume : credential.volumes()) {
    command.mutable_principal()->add_volume_ids(volume.volume_id());
  }
  return {};
}

Result<void> check_volume_in_scope(const proto::Principal& principal, VolumeId volume_id) {
  const auto& volume_ids = principal.volume_ids();
  if (volume_ids.empty() || std::ranges::count(volume_ids, volume_id) > 0) return {};
  return make_out_of_scope_error(volume_id);
}

Result<void> check_change_within_rights(const proto::Principal& principal,
                                        const proto::MutationRequest& request,
                                        const proto::InodeAttributes& inode) {
  QFS_RETURN_IF_ERROR(check_volume_in_scope(principal, inode.volume_id()));
  if (!principal.squashes_root()) return {};
  const proto::SetAttributes& change = request.set_attributes();
  if (change.has_uid() && change.uid() != inode.uid())
    return make_root_squash_error("change an owner");
  if (S_ISDIR(inode.mode())) return {};
  // Before a write, the kernel may clear only one of the two bits.
  if ((change.mode() & kSetIdBits) != 0 && (change.mode() & ~inode.mode()) != 0) {
    return make_root_squash_error("give a file a set-id mode");
  }
  if ((inode.mode() & kSetIdBits) != 0 && change.has_access_acl()) {
    return make_root_squash_error("change the ACL of a set-id file");
  }
  const bool keeps_set_group_id = (inode.mode() & S_ISGID) != 0 && !change.clears_set_id_bits();
  if (keeps_set_group_id && change.has_gid()) {
    return make_root_squash_error("change the group of a setgid file");
  }
  return {};
}

}  // namespace quorumfs
