#include "metadata/access/mutation_rights.h"
#include "metadata/operations/operation.h"
#include "metadata/operations/request_validation.h"
#include "protocol/gateway_locks.h"

namespace quorumfs {
namespace {

Result<void> validate_lock_request(const proto::MutationRequest& request) {
  return validate_file_lock(request.set_file_lock().lock());
}

// A lock does not change its file, so `inode` may be retained or absent.
Result<proto::MutationResponse> apply_lock(const Mutation& mutation, InodeUpdate& inode) {
  const proto::SetFileLock& request = mutation.request.set_file_lock();
  if (!inode.exists() && request.lock().type() == proto::LOCK_TYPE_UNLOCKED) return {};
  QFS_RETURN_IF_ERROR(check_readable(inode.find_record(), request.inode_id(), 0));
  // A conversion can move a locked file out of the credential's volumes.
  if (request.lock().type() != proto::LOCK_TYPE_UNLOCKED) {
    QFS_RETURN_IF_ERROR(
        check_volume_in_scope(mutation.principal, inode.get_attributes().volume_id()));
  }
  proto::FileLock lock = request.lock();
  lock.set_client_id(mutation.request.session().client_id());
  PartitionTables& tables = inode.get_tables();
  if (lock.type() == proto::LOCK_TYPE_UNLOCKED && (lock.process_id() & kAbandonedLockFlag) != 0 &&
      tables.has_feature(kCorrectionsFeature)) {
    tables.file_locks.abandon_locks(inode.change_internal_state(), lock);
  }
  QFS_RETURN_IF_ERROR(tables.file_locks.set_lock(inode.change_internal_state(), lock,
                                                 tables.header.silent_holders()));
  return {};
}

}  // namespace

const Operation kSetFileLockOperation{.validate_request = validate_lock_request,
                                      .apply_change = apply_lock};

}  // namespace quorumfs
