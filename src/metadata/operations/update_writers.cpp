#include "metadata/operations/update_writers.h"

#include <algorithm>

#include "metadata/operations/cleanup_operations.h"
#include "metadata/operations/immutability.h"
#include "metadata/operations/request_validation.h"
#include "metadata/transactions/transaction_steps.h"
#include "protocol/metadata_methods.h"
#include "protocol/writer_timing.h"

namespace quorumfs {
namespace {

using Writer = proto::RegisteredWriter;

// Bounds an inode's record. Further writers share one registration, which ends only by its timeout.
constexpr int kMaxWriterCount = 64;
constexpr uint64_t kSharedClientId = 0;

bool can_freeze(const proto::InodeAttributes& attributes) {
  return S_ISREG(attributes.mode()) && attributes.is_write_once() && !attributes.is_frozen() &&
         !attributes.is_immutable();
}

template <typename Predicate>
void erase_writers(InodeUpdate& file, Predicate predicate) {
  auto& writers = *file.change_internal_state().mutable_writers();
  writers.erase(std::remove_if(writers.begin(), writers.end(), predicate), writers.end());
}

void erase_expired_writers(const Mutation& mutation, InodeUpdate& file) {
  if (mutation.keeps_expired_writers && file.get_tables().has_feature(kCorrectionsFeature)) return;
  erase_writers(file, [&](const Writer& writer) {
    return Duration(mutation.time_ns - writer.time_ns()) >= kWriterTimeout;
  });
}

// Returns whether the registration had the last change.
bool unregister_writer(InodeUpdate& file, uint64_t client_id) {
  bool has_last_change = false;
  erase_writers(file, [&](const Writer& writer) {
    if (writer.client_id() == client_id) has_last_change = writer.has_last_change();
    return writer.client_id() == client_id;
  });
  return has_last_change;
}

bool has_writer_claim(const InodeUpdate& file) {
  const PartitionTables& tables = file.get_tables();
  return tables.has_feature(kCorrectionsFeature) &&
         tables.retained_files.has_claim({file.get_inode_id(), kWriterClaimGeneration});
}

void freeze_if_idle(const Mutation& mutation, InodeUpdate& file) {
  erase_expired_writers(mutation, file);
  const proto::InodeAttributes& attributes = file.get_attributes();
  if (!can_freeze(attributes) || attributes.size() == 0 || !file.get_record().writers().empty() ||
      has_writer_claim(file))
    return;
  // A new ctime after close(2) has returned would look like a concurrent change to tar and git.
  file.change_attributes(attributes.ctime_ns()).set_is_frozen(true);
  file.change_internal_state().clear_update_state();
}

// Each freeze of an updated file would cost its next update a copy of all extents, and would hide
// that update from the descriptors that read the file.
bool may_freeze_at_close(const proto::InodeRecord& file, bool has_last_change) {
  return file.update_state() == proto::InodeRecord::UNFROZEN ||
         (file.update_state() == proto::InodeRecord::NOT_UNFROZEN && has_last_change);
}

void unfreeze_file(const Mutation& mutation, InodeUpdate& file) {
  if (!file.get_attributes().is_frozen() || !file.copy_generation(mutation.time_ns)) return;
  file.raise_generation(file.get_attributes().ctime_ns());
  file.change_internal_state().set_update_state(proto::InodeRecord::UNFROZEN);
}

MutationTargets list_writer_targets(const proto::MutationRequest& request) {
  const bool unfreezes = request.update_writers().action() == proto::WRITER_ACTION_UNFREEZE;
  return {.changed_file = find_mutated_handle(request),
          .adds_records = unfreezes,
          .required_feature = unfreezes ? &kFrozenFileUpdateFeature : &kWriteOnceFeature};
}

Result<void> validate_writer_update(const proto::MutationRequest& request) {
  const proto::WriterAction action = request.update_writers().action();
  if (proto::WriterAction_IsValid(action)) return {};
  return make_argument_error("invalid action={}", static_cast<int>(action));
}

Result<void> authorize_writer_update(const Mutation& mutation, const InodeUpdate& file) {
  if (ends_frozen_generation(mutation.request) && file.get_attributes().link_count() == 0 &&
      file.get_tables().has_feature(kCorrectionsFeature)) {
    return make_error(ErrorCode::kFileGone, "inode_id={} has no link", file.get_inode_id());
  }
  const KeyLockTable::Lock* lock =
      file.get_tables().key_locks.find_lock(make_inode_lock_key(file.get_inode_id()));
  if (lock != nullptr && lock->discards_contents) return make_conflict_error(file.get_inode_id());
  return check_regular_file(file.get_record());
}

Result<proto::MutationResponse> apply_writer_update(const Mutation& mutation, InodeUpdate& file) {
  const uint64_t client_id = mutation.request.session().client_id();
  switch (mutation.request.update_writers().action()) {
    case proto::WRITER_ACTION_RECREATE_FROZEN:
      if (file.get_attributes().is_frozen()) {
        file.retain_generation(mutation.time_ns);
        file.start_generation(mutation.time_ns);
        // Only below version 3. The file is retained itself, and indexed by its old generation.
        if (file.get_attributes().link_count() == 0)
          file.get_tables().retained_files.rebuild_index();
      }
      [[fallthrough]];
    case proto::WRITER_ACTION_REGISTER:
      register_writer(mutation, file);
      break;
    case proto::WRITER_ACTION_UNREGISTER:
      unregister_writer(file, client_id);
      break;
    case proto::WRITER_ACTION_UNREGISTER_AND_FREEZE:
      if (may_freeze_at_close(file.get_record(), unregister_writer(file, client_id)))
        freeze_if_idle(mutation, file);
      break;
    case proto::WRITER_ACTION_UNFREEZE:
      unfreeze_file(mutation, file);
      break;
    default:
      freeze_if_idle(mutation, file);
  }
  return make_attributes_response(file);
}

}  // namespace

void register_writer(const Mutation& mutation, InodeUpdate& inode) {
  if (!can_freeze(inode.get_attributes())) return;
  auto& writers = *inode.change_internal_state().mutable_writers();
  uint64_t client_id = mutation.request.session().client_id();
  const auto find_writer = [&] {
    return std::ranges::find(writers, client_id, &Writer::client_id);
  };
  if (find_writer() == writers.end()) {
    erase_expired_writers(mutation, inode);
    if (writers.size() >= kMaxWriterCount) client_id = kSharedClientId;
  }
  if (find_writer() == writers.end()) writers.Add()->set_client_id(client_id);
  find_writer()->set_time_ns(mutation.time_ns);
}

void record_last_change(const Mutation& mutation, InodeUpdate& file) {
  if (mutation.request.has_commit_write()) register_writer(mutation, file);
  if (file.get_record().update_state() == proto::InodeRecord::UNFROZEN)
    file.change_internal_state().set_update_state(proto::InodeRecord::UPDATED);
  for (Writer& writer : *file.change_internal_state().mutable_writers()) {
    // A file that was only preallocated is still to be written.
    writer.set_has_last_change(writer.client_id() == mutation.request.session().client_id() &&
                               (mutation.request.has_commit_write() || writer.has_last_change()));
  }
}

void repair_unlinked_recreations(PartitionTables& tables, uint64_t log_index) {
  RetainedFileTable& retained_files = tables.retained_files;
  retained_files.rebuild_index();
  std::vector<InodeId> inode_ids = retained_files.list_unclaimed_files(UINT64_MAX, SIZE_MAX);
  std::ranges::sort(inode_ids);
  for (const InodeId inode_id : inode_ids) {
    proto::InodeRecord buffer;
    const proto::InodeRecord& inode = *tables.inodes.find_inode(inode_id, buffer);
    const proto::InodeAttributes& attributes = inode.attributes();
    // No name has led to the new generation, so it is empty.
    if (attributes.owner_client_id() == 0 || attributes.generation() == 1 || attributes.size() > 0)
      continue;
    proto::DeleteUnclaimedFiles deletion;
    deletion.add_inode_ids(inode_id);
    delete_unclaimed_files(tables, deletion);
  }
  tables.usage.mark_rows_changed(log_index);
}

const Operation kUpdateWritersOperation{.list_targets = list_writer_targets,
                                        .validate_request = validate_writer_update,
                                        .authorize_change = authorize_writer_update,
                                        .apply_change = apply_writer_update};

}  // namespace quorumfs
