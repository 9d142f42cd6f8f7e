#include "metadata/transactions/transaction_coordinator.h"

#include <algorithm>
#include <utility>

#include "metadata/operations/operation.h"
#include "metadata/state/command_codec.h"
#include "metadata/transactions/transaction_steps.h"

namespace quorumfs {
namespace {

using Record = proto::CoordinatorRecord;
using Step = proto::TransactionStep;

bool is_remote(const Step& step) { return step.branch_id() != 0; }

bool changes_directory(const Step& step) {
  switch (step.kind()) {
    case Step::ENTRY:
      return S_ISDIR(step.old_entry().file_type());
    case Step::DROP_LINK:
    case Step::MOVE_INODE:
    case Step::SET_ATTRIBUTES:
      return S_ISDIR(step.attributes().mode());
    default:
      return false;
  }
}

// The steps of `transaction` are committed.
proto::MutationResponse build_response(const proto::Transaction& transaction) {
  proto::MutationResponse response;
  for (const Step& step : transaction.steps()) {
    if (step.kind() == Step::ENTRY || step.kind() == Step::READ_PARENT ||
        step.kind() == Step::LOCK_DIRECTORY_MOVES || step.kind() == Step::UPDATE_CATALOG) {
      continue;
    }
    *(response.has_attributes() ? response.mutable_replaced_attributes()
                                : response.mutable_attributes()) = step.attributes();
    response.set_is_created(step.kind() == Step::NEW_INODE);
  }
  return response;
}

bool is_decided(const Record& record) {
  return record.state() == Record::COMMITTING || record.state() == Record::ABORTING;
}

bool is_complete(const Record& record) { return is_decided(record) && record.branches().empty(); }

}  // namespace

TransactionCoordinator::TransactionCoordinator(PartitionTables& tables) : tables_(tables) {
  tables_.store.scan(keys::get_tag_begin(keys::kCoordinatorTag),
                     keys::get_tag_end(keys::kCoordinatorTag),
                     [&](std::string_view key, std::string_view value) {
                       Record& record = records_[keys::KeyParser(key).read_integer<uint64_t>()];
                       QFS_CHECK(record.ParseFromArray(value.data(), value.size()));
                       return true;
                     });
  for (const auto& [transaction_id, record] : records_) {
    lock_local_steps(record);
    for (const proto::Branch& branch : record.branches()) {
      active_branch_ids_[branch.partition_id()].insert(branch.branch_id());
    }
  }
}

const std::string& TransactionCoordinator::get_pending_result() {
  static const std::string kPendingResult =
      encode_failure({ErrorCode::kOutcomeUnknown, "the transaction is unfinished"});
  return kPendingResult;
}

std::string TransactionCoordinator::begin_transaction(proto::Transaction transaction) {
  Record record;
  *record.mutable_transaction() = std::move(transaction);
  std::string result = continue_preparing(record);
  if (is_complete(record)) return result;
  if (!record.is_result_published()) {
    tables_.sessions.replace_result(record.transaction().request().session(), result);
  }
  record.set_transaction_id(allocate_id());
  save_record(records_[record.transaction_id()] = std::move(record));
  return result;
}

void TransactionCoordinator::advance_transaction(const proto::AdvanceTransaction& command) {
  Record* record = find_record(command.transaction_id(), Record::PREPARING);
  if (record == nullptr || record->branches().rbegin()->branch_id() != command.branch_id()) return;
  if (command.has_error()) {
    decide_abort(*record, parse_error_record(command.error()));
  } else {
    record->mutable_transaction()->mutable_steps()->MergeFrom(command.steps());
    continue_preparing(*record);
  }
  save_record(*record);
}

void TransactionCoordinator::commit_after_leases(uint64_t transaction_id) {
  if (Record* record = find_record(transaction_id, Record::AWAITING_LEASES)) {
    decide_commit(*record);
    save_record(*record);
  }
}

void TransactionCoordinator::complete_transaction(const proto::CompleteTransaction& command) {
  const auto found = records_.find(command.transaction_id());
  if (found == records_.end() || !is_decided(found->second)) return;
  Record& record = found->second;
  proto::Transaction& transaction = *record.mutable_transaction();
  if (!record.are_local_steps_finished()) commit_steps(tables_, transaction);
  if (!record.is_result_published()) {
    auto committed_step = command.steps().begin();
    for (Step& step : *transaction.mutable_steps()) {
      if (is_remote(step) && committed_step != command.steps().end()) step = *committed_step++;
    }
    publish_result(record, encode_success(build_response(transaction)));
  }
  for (const proto::Branch& branch : record.branches()) {
    active_branch_ids_[branch.partition_id()].erase(branch.branch_id());
  }
  record.clear_branches();
  save_record(record);
}

void TransactionCoordinator::abort_mutation(const proto::SessionHeader& header) {
  for (auto& [transaction_id, record] : records_) {
    const proto::SessionHeader& session = record.transaction().request().session();
    if (!is_decided(record) && session.client_id() == header.client_id() &&
        session.sequence() == header.sequence()) {
      decide_abort(record, {ErrorCode::kAborted, "the client aborted the mutation"});
      save_record(record);
      return;
    }
  }
}

proto::BranchHeader TransactionCoordinator::make_branch_header(const proto::Branch& branch) const {
  proto::BranchHeader header;
  header.set_coordinator_id(tables_.partition_id);
  header.set_format_version(tables_.header.format_version());
  header.set_branch_id(branch.branch_id());
  header.set_lowest_active_branch_id(*active_branch_ids_.at(branch.partition_id()).begin());
  return header;
}

std::string TransactionCoordinator::continue_preparing(Record& record) {
  const auto next_partition = prepare_steps(tables_, *record.mutable_transaction(), 0);
  if (!next_partition) return decide_abort(record, next_partition.error());
  const bool awaits_leases = get_log_revision(record.transaction()) < LogRevision::kRelease04 &&
                             std::ranges::any_of(record.transaction().steps(), changes_directory);
  if (!*next_partition && !awaits_leases) return decide_commit(record);

  if (record.transaction_id() == 0 && records_.size() >= kMaxTransactionCount) {
    return decide_abort(record, {ErrorCode::kConflict, "too many unfinished transactions"});
  }
  if (!*next_partition) {
    record.set_state(Record::AWAITING_LEASES);
  } else if (const Result<void> added = add_branch(record, **next_partition); !added) {
    return decide_abort(record, added.error());
  }
  return get_pending_result();
}

std::string TransactionCoordinator::decide_commit(Record& record) {
  proto::Transaction& transaction = *record.mutable_transaction();
  record.set_state(Record::COMMITTING);
  transaction.set_cut_id(tables_.header.cut_id());
  const Operation& operation = get_operation(transaction.request());
  if (operation.plan_entry_changes != nullptr) operation.plan_entry_changes(transaction);
  if (std::ranges::any_of(transaction.steps(), [](const Step& step) {
        return is_remote(step) && changes_link_count(step);
      })) {
    return get_pending_result();
  }
  commit_steps(tables_, transaction);
  record.set_are_local_steps_finished(true);
  // A new inode is complete once it is prepared, so the client need not wait for its branch.
  if (std::ranges::any_of(transaction.steps(), [](const Step& step) {
        return is_remote(step) && step.kind() != Step::NEW_INODE;
      })) {
    return get_pending_result();
  }
  return publish_result(record, encode_success(build_response(transaction)));
}

std::string TransactionCoordinator::decide_abort(Record& record, const Error& error) {
  record.set_state(Record::ABORTING);
  abort_steps(tables_, record.transaction().steps());
  record.set_are_local_steps_finished(true);
  std::string result = publish_result(record, encode_failure(error));
  if (error.code == ErrorCode::kConflict) {
    tables_.sessions.erase_result(record.transaction().request().session());
  }
  return result;
}

std::string TransactionCoordinator::publish_result(Record& record, std::string result) {
  tables_.sessions.replace_result(record.transaction().request().session(), result);
  record.set_is_result_published(true);
  return result;
}

bool TransactionCoordinator::has_branch_capacity(const Record& record, PartitionId partition_id) {
  if (active_branch_ids_[partition_id].size() < kMaxBranchCount) return true;
  if (get_log_revision(record.transaction()) < LogRevision::kRelease05) {
    return !record.branches().empty();
  }
  // A transaction that has met a failed participant keeps its earlier branches, at healthy ones.
  return std::cmp_less(std::ranges::count_if(records_,
                                             [&](const auto& entry) {
                                               const auto& branches = entry.second.branches();
                                               return !branches.empty() &&
                                                      branches.rbegin()->partition_id() ==
                                                          partition_id;
                                             }),
                       kMaxBranchCount);
}

Result<void> TransactionCoordinator::add_branch(Record& record, PartitionId partition_id) {
  std::set<uint64_t>& branch_ids = active_branch_ids_[partition_id];
  if (!has_branch_capacity(record, partition_id)) {
    return make_error(ErrorCode::kConflict, "partition {} has {} unfinished branches", partition_id,
                      branch_ids.size());
  }
  proto::Branch& branch = *record.add_branches();
  branch.set_branch_id(allocate_id());
  branch.set_partition_id(partition_id);
  branch_ids.insert(branch.branch_id());
  return {};
}

Record* TransactionCoordinator::find_record(uint64_t transaction_id, Record::State state) {
  const auto found = records_.find(transaction_id);
  return found != records_.end() && found->second.state() == state ? &found->second : nullptr;
}

uint64_t TransactionCoordinator::allocate_id() {
  const uint64_t id = tables_.header.next_transaction_id();
  tables_.header.set_next_transaction_id(id + 1);
  return id;
}

// Before the decision nothing has taken effect anywhere, so readers need not wait.
void TransactionCoordinator::lock_local_steps(const Record& record) {
  if (record.are_local_steps_finished()) return;
  lock_steps(tables_, record.transaction().steps(), {tables_.partition_id, record.transaction_id()},
             record.state() == Record::COMMITTING);
}

void TransactionCoordinator::save_record(const Record& record) {
  const uint64_t transaction_id = record.transaction_id();
  const keys::FixedKey key(keys::kCoordinatorTag, transaction_id);
  if (is_complete(record)) {
    tables_.store.erase(key);
    records_.erase(transaction_id);
  } else {
    tables_.store.put_record(key, record);
    lock_local_steps(record);
  }
  tables_.get_statistics().set_transaction_count(records_.size());
}

}  // namespace quorumfs
