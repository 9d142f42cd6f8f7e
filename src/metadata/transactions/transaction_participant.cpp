#include "metadata/transactions/transaction_participant.h"

#include <algorithm>

#include "metadata/operations/repair_operations.h"
#include "metadata/state/varint_codec.h"
#include "metadata/transactions/transaction_steps.h"

namespace quorumfs {
namespace {

auto make_branch_key(LockOwner owner) {
  return keys::FixedKey(keys::kBranchTag, owner.coordinator_id, owner.id);
}

proto::BranchResponse make_response(const proto::BranchRecord& record) {
  proto::BranchResponse response;
  *response.mutable_steps() = record.steps();
  return response;
}

bool drops_link(const StepList& steps) {
  return std::ranges::any_of(steps, [](const proto::TransactionStep& step) {
    return step.kind() == proto::TransactionStep::DROP_LINK;
  });
}

// Only a recovery leaves a branch unfinished, and its transaction may have committed. A new inode
// may thus be in use, so it stays; the repair names it if it has no entry.
void abort_orphaned_steps(PartitionTables& tables, const StepList& steps) {
  StepList aborted_steps;
  for (const proto::TransactionStep& step : steps) {
    if (step.kind() != proto::TransactionStep::NEW_INODE ||
        tables.log_revision < LogRevision::kRelease05) {
      *aborted_steps.Add() = step;
    }
  }
  abort_steps(tables, aborted_steps);
}

// A recovery that undoes a preparation can also undo earlier changes of its entries. The
// directory's size and link count are adjusted by `old_entry`, so that must be the entry which is
// replaced.
void reload_old_entries(const PartitionTables& tables, StepList& steps) {
  for (proto::TransactionStep& step : steps) {
    if (step.changes_entry() &&
        !tables.store.get_record(keys::make_entry_key(step.inode_id(), step.name()),
                                 *step.mutable_old_entry())) {
      step.clear_old_entry();
    }
  }
}

}  // namespace

TransactionParticipant::TransactionParticipant(PartitionTables& tables) : tables_(tables) {
  tables_.store.scan(keys::get_tag_begin(keys::kBranchTag), keys::get_tag_end(keys::kBranchTag),
                     [&](std::string_view key, std::string_view value) {
                       keys::KeyParser parser(key);
                       const LockOwner owner{parser.read_integer<PartitionId>(),
                                             parser.read_integer<uint64_t>()};
                       proto::BranchRecord& record = records_[owner];
                       QFS_CHECK(record.ParseFromArray(value.data(), value.size()));
                       if (!record.is_finished()) lock_steps(tables_, record.steps(), owner, true);
                       return true;
                     });
  tables_.store.scan(keys::get_tag_begin(keys::kBranchWatermarkTag),
                     keys::get_tag_end(keys::kBranchWatermarkTag),
                     [&](std::string_view key, std::string_view value) {
                       watermarks_[keys::KeyParser(key).read_integer<PartitionId>()] =
                           VarintReader(value).read_varint();
                       return true;
                     });
}

Result<proto::BranchResponse> TransactionParticipant::prepare_branch(
    const proto::PrepareBranchRequest& request) {
  const LockOwner owner{request.header().coordinator_id(), request.header().branch_id()};
  const bool is_active = raise_watermark(request.header());
  const auto found = records_.find(owner);
  if (!is_active || (found != records_.end() && found->second.is_finished())) {
    return make_error(ErrorCode::kConflict, "branch_id={} has finished", owner.id);
  }
  if (found != records_.end()) return make_response(found->second);
  // The coordinator's cluster map may precede the recovery.
  if (tables_.log_revision >= LogRevision::kCurrent) {
    QFS_RETURN_IF_ERROR(check_repair_allows_mutation(tables_.header.namespace_repair(),
                                                     request.transaction().request()));
  }

  proto::Transaction transaction = request.transaction();
  QFS_RETURN_IF_ERROR(prepare_steps(tables_, transaction, owner.id));
  transaction.mutable_steps()->DeleteSubrange(0, request.transaction().steps_size());
  proto::BranchRecord& record = records_[owner];
  *record.mutable_steps() = std::move(*transaction.mutable_steps());
  lock_steps(tables_, record.steps(), owner, true);
  save_record(owner, record);
  return make_response(record);
}

proto::BranchResponse TransactionParticipant::finish_branch(
    const proto::FinishBranchRequest& request) {
  const LockOwner owner{request.header().coordinator_id(), request.header().branch_id()};
  if (!raise_watermark(request.header())) return {};
  const bool is_prepared = records_.contains(owner);
  proto::BranchRecord& record = records_[owner];
  if (record.is_finished()) return make_response(record);

  if (tables_.log_revision >= LogRevision::kCurrent && !is_prepared &&
      drops_link(request.transaction().steps())) {
    // The recovery may also have undone a link of the file, or the emptying of the directory.
    *record.mutable_steps() = request.transaction().steps();
  } else if (request.is_committed()) {
    proto::Transaction transaction = request.transaction();
    if (tables_.log_revision >= LogRevision::kCurrent && !is_prepared)
      reload_old_entries(tables_, *transaction.mutable_steps());
    commit_steps(tables_, transaction);
    *record.mutable_steps() = std::move(*transaction.mutable_steps());
  } else {
    abort_steps(tables_, record.steps());
    record.clear_steps();
  }
  record.set_is_finished(true);
  save_record(owner, record);
  return make_response(record);
}

bool TransactionParticipant::raise_watermark(const proto::BranchHeader& header) {
  const PartitionId coordinator_id = header.coordinator_id();
  uint64_t& watermark = watermarks_[coordinator_id];
  if (header.lowest_active_branch_id() > watermark) {
    watermark = header.lowest_active_branch_id();
    tables_.store.put(keys::FixedKey(keys::kBranchWatermarkTag, coordinator_id),
                      encode_varints(watermark));
    const auto end = records_.lower_bound({coordinator_id, watermark});
    for (auto record = records_.lower_bound({coordinator_id, 0}); record != end;) {
      if (!record->second.is_finished()) abort_orphaned_steps(tables_, record->second.steps());
      tables_.store.erase(make_branch_key(record->first));
      record = records_.erase(record);
    }
  }
  return header.branch_id() >= watermark;
}

void TransactionParticipant::save_record(LockOwner owner, const proto::BranchRecord& record) {
  tables_.store.put_record(make_branch_key(owner), record);
}

}  // namespace quorumfs
