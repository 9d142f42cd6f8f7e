#include "metadata/state/partition.h"

#include <google/protobuf/arena.h>

#include <algorithm>
#include <array>

#include "cluster/namespace_repair_state.h"
#include "metadata/lease_migration/write_lease_operations.h"
#include "metadata/operations/cleanup_operations.h"
#include "metadata/operations/operation.h"
#include "metadata/operations/reclamation_operations.h"
#include "metadata/operations/repair_operations.h"
#include "metadata/operations/update_writers.h"
#include "metadata/snapshots/snapshot_operations.h"

namespace quorumfs {
namespace {

using Command = proto::PartitionCommand;
using Request = proto::MutationRequest;

constexpr size_t kGarbageBatchLength = 512;

std::string encode_empty_success() { return encode_success(proto::Empty()); }

// Assumes fewer than 2^24 inodes and 2^32 transactions per epoch, on average since the last fence.
void fence_earlier_epochs(proto::PartitionHeader& header, Epoch epoch) {
  header.set_next_inode_counter(std::max(header.next_inode_counter(), uint64_t{epoch} << 24));
  header.set_next_transaction_id(std::max(header.next_transaction_id(), uint64_t{epoch} << 32));
  header.set_session_watermark(std::max(header.session_watermark(), epoch));
  header.clear_silent_holders();
  proto::PartitionStatistics& statistics = *header.mutable_statistics();
  statistics.set_commit_watermark(std::max(statistics.commit_watermark(), epoch));
}

}  // namespace

Partition::Partition(PartitionId partition_id, GroupStore& store, FeatureVersion max_version)
    : state_(std::make_unique<State>(partition_id, store, max_version)),
      segment_table_(partition_id, store) {}

std::string Partition::apply_command(std::string_view command, const ApplyContext& context) {
  if (command.starts_with(kSegmentCommandFormat)) {
    return segment_table_.apply_command(command.substr(1), context);
  }
  // A usual command is parsed without a heap allocation.
  alignas(std::max_align_t) std::array<char, 2048> arena_block;
  google::protobuf::Arena arena(arena_block.data(), arena_block.size());
  Command& parsed = *google::protobuf::Arena::CreateMessage<Command>(&arena);
  PartitionTables& tables = state_->tables;
  const bool is_legacy = command.starts_with(kLegacyPartitionCommandFormat);
  if ((!is_legacy && !command.starts_with(kPartitionCommandFormat)) ||
      !parsed.ParseFromArray(command.data() + 1, static_cast<int>(command.size() - 1)) ||
      parsed.command_case() == Command::COMMAND_NOT_SET) {
    exit_on_unsupported_format(
        tables.partition_id,
        fmt::format("the command at log_index={} is unknown", context.log_index));
  }

  has_unflushed_changes_ = true;
  tables.log_revision =
      is_legacy ? infer_legacy_revision(parsed, tables.header) : LogRevision::kCurrent;
  tables.extents.set_log_index(context.log_index);
  const size_t contended_count = tables.read_leases.get_contended_inodes().size();
  const bool had_corrections = tables.has_feature(kCorrectionsFeature);
  std::string result = apply_partition_command(parsed);
  if (!had_corrections && tables.has_feature(kCorrectionsFeature))
    repair_unlinked_recreations(tables, context.log_index);
  tables.usage.apply_changes(context.log_index);
  // A small partition is counted by the command that activates the feature.
  const bool starts_counting =
      parsed.has_raise_format_version() && tables.header.usage_cursor() == 0;
  if ((starts_counting || parsed.has_count_usage()) && tables.has_feature(kVolumesFeature)) {
    tables.usage.count_inodes(tables.inodes, context.log_index);
  }
  if (tables.read_leases.get_contended_inodes().size() > contended_count) {
    read_leases_changed_.notify_all();
  }
  tables.trim_caches();
  if (tables.get_statistics().garbage_range_count() > 0) has_garbage_.notify_all();
  return result;
}

void Partition::flush_to_store() {
  if (std::exchange(has_unflushed_changes_, false)) state_->tables.flush_caches();
  segment_table_.flush_to_store();
}

void Partition::handle_snapshot_installed() {
  state_ = std::make_unique<State>(state_->tables.partition_id, state_->tables.store,
                                   state_->tables.max_format_version);
  has_unflushed_changes_ = false;
  segment_table_.handle_snapshot_installed();
  transaction_progressed_.notify_all();
  file_locks_changed_.notify_all();
}

const proto::Transaction* Partition::find_continued_transaction(const Command& command) const {
  if (command.has_prepare_branch()) return &command.prepare_branch().transaction();
  if (!command.has_advance_transaction() || command.advance_transaction().has_error())
    return nullptr;
  const TransactionCoordinator::Records& records = get_coordinator().get_records();
  const auto record = records.find(command.advance_transaction().transaction_id());
  return record == records.end() ? nullptr : &record->second.transaction();
}

std::string Partition::apply_partition_command(const Command& command) {
  PartitionTables& tables = state_->tables;
  if (command.has_namespace_repair()) {
    merge_repair_state(*tables.header.mutable_namespace_repair(), command.namespace_repair());
  }
  if (command.cut_id() != 0 && tables.has_feature(kVolumesFeature)) {
    tables.snapshots.raise_cut_id(command.cut_id());
  }
  switch (command.command_case()) {
    case Command::kMutation:
      return apply_mutation(command);
    case Command::kCommitLeasedWrites:
      return encode_success(
          commit_leased_writes(tables, command.commit_leased_writes(), command.time_ns()));
    case Command::kRevokeWriteLease:
      revoke_write_lease(tables, command.revoke_write_lease());
      return encode_empty_success();
    case Command::kUpdateReadLeases:
      tables.read_leases.update_inodes(command.update_read_leases());
      return encode_empty_success();
    case Command::kUpdateWatcherRecords:
      tables.watcher_records.update_records(command.update_watcher_records());
      if (const uint64_t lineage = command.update_watcher_records().completed_lineage()) {
        tables.header.set_watcher_record_lineage(lineage);
      }
      return encode_empty_success();
    case Command::kExpireSessions:
      tables.write_leases.erase_ended_leases(command.expire_sessions().watermark());
      return encode_success(tables.sessions.expire_sessions(command.expire_sessions()));
    case Command::kDeleteRetainedBeforeNs:
      delete_files_retained_before(tables, command.delete_retained_before_ns());
      return encode_empty_success();
    case Command::kUpdateClaims:
      tables.claims.update_claims(command.update_claims());
      return encode_success(tables.claims.make_response(command.update_claims()));
    case Command::kReleaseClaimsHolderId:
      tables.claims.release_claims(command.release_claims_holder_id());
      return encode_empty_success();
    case Command::kDeleteUnclaimedFiles:
      delete_unclaimed_files(tables, command.delete_unclaimed_files());
      return encode_empty_success();
    case Command::kReleaseLocksClientId:
      release_client_locks(tables, command.release_locks_client_id());
      file_locks_changed_.notify_all();
      return encode_empty_success();
    case Command::kSetSilentHolders:
      if (tables.has_feature(kCorrectionsFeature))
        *tables.header.mutable_silent_holders() = command.set_silent_holders();
      return encode_empty_success();
    case Command::kCollectGarbage:
      collect_garbage(tables, kGarbageBatchLength);
      return encode_empty_success();
    case Command::kRaiseCommitWatermark:
      tables.get_statistics().set_commit_watermark(
          std::max(get_commit_watermark(), command.raise_commit_watermark()));
      return encode_success(tables.get_statistics());
    case Command::kFenceEpoch:
      fence_earlier_epochs(tables.header, command.fence_epoch());
      segment_table_.raise_epoch(command.fence_epoch());
      if (command.discards_write_leases()) tables.write_leases.erase_all_records();
      if (tables.log_revision >= LogRevision::kRelease04) {
        const auto& lock_holders = tables.file_locks.get_holders();
        while (!lock_holders.empty()) release_client_locks(tables, lock_holders.begin()->first);
        tables.header.set_generation_floor(uint64_t{command.fence_epoch()} << 24);
        segment_table_.invalidate_locations();
      }
      fence_snapshot_rounds(tables, command.allocatable_partition_count());
      return encode_empty_success();
    case Command::kRaiseFormatVersion:
      tables.raise_format_version(command.raise_format_version());
      return encode_empty_success();
    case Command::kRaiseMergeCursor:
      tables.header.set_merge_cursor(
          std::max(tables.header.merge_cursor(), command.raise_merge_cursor()));
      return encode_empty_success();
    case Command::kCountUsage:
      return encode_empty_success();
    case Command::kSetExceededQuotas:
      if (tables.has_feature(kVolumesFeature)) {
        tables.quotas.set_exceeded_quotas(command.set_exceeded_quotas());
      }
      return encode_empty_success();
    case Command::kSnapshotCommand:
      return apply_snapshot_command(tables, command.snapshot_command(), command.time_ns());
    case Command::kSwapExtents:
      return encode_result(swap_extents(tables, command.swap_extents()));
    case Command::kCorrectNamespace:
      return encode_result(
          correct_namespace(tables, command.correct_namespace(), command.time_ns()));
    case Command::kClearHints:
      clear_hints(tables, command.clear_hints());
      return encode_empty_success();
    default:
      return apply_transaction_command(command);
  }
}

std::string Partition::apply_transaction_command(const Command& command) {
  if (command.has_prepare_branch()) {
    auto response = state_->participant.prepare_branch(command.prepare_branch());
    if (response) response->set_cut_id(get_tables().header.cut_id());
    return encode_result(response);
  }
  transaction_progressed_.notify_all();
  if (command.has_finish_branch()) {
    return encode_success(state_->participant.finish_branch(command.finish_branch()));
  }
  if (command.has_advance_transaction()) {
    state_->coordinator.advance_transaction(command.advance_transaction());
  } else if (command.has_commit_transaction_id()) {
    state_->coordinator.commit_after_leases(command.commit_transaction_id());
  } else {
    state_->coordinator.complete_transaction(command.complete_transaction());
  }
  return encode_empty_success();
}

std::string Partition::apply_mutation(const Command& command) {
  PartitionTables& tables = state_->tables;
  const Request& request = command.mutation();
  const Result<std::string*> reserved = tables.sessions.reserve_result(request.session());
  if (!reserved) return encode_failure(reserved.error());
  std::string& result = **reserved;
  if (request.has_abort_mutation() && result == TransactionCoordinator::get_pending_result()) {
    state_->coordinator.abort_mutation(request.session());
    transaction_progressed_.notify_all();
  }
  if (!result.empty()) return result;
  if (command.lacks_space()) {
    return result = encode_failure({ErrorCode::kNoSpace, "the metadata disks are nearly full"});
  }
  if (const Result<void> allowed =
          check_repair_allows_mutation(tables.header.namespace_repair(), request);
      !allowed) {
    if (tables.log_revision >= LogRevision::kCurrent)
      return result = encode_failure(allowed.error());
    tables.sessions.erase_result(request.session());
    return encode_failure(allowed.error());
  }
  if (request.has_abort_mutation()) {
    return result = encode_failure({ErrorCode::kAborted, "the client aborted the mutation"});
  }
  const MutationTargets targets = list_targets(request);
  if (targets.required_feature != nullptr) {
    if (const Result<void> is_active = tables.check_feature(*targets.required_feature); !is_active)
      return result = encode_failure(is_active.error());
  }
  if (tables.snapshots.has_prepared_round()) {
    if (const Result<void> admitted = admit_mutation_to_round(tables, command); !admitted) {
      tables.sessions.erase_result(request.session());
      return encode_failure(admitted.error());
    }
  }
  if (needs_transaction(tables, request, targets)) return begin_transaction(command);
  const Mutation mutation{.request = request,
                          .principal = command.principal(),
                          .time_ns = command.time_ns(),
                          .log_revision = tables.log_revision,
                          .keeps_expired_writers = command.keeps_expired_writers()};
  if (const auto apply_batch = get_operation(request).apply_batch) {
    return result = encode_success(apply_batch(mutation, tables));
  }

  Result<proto::MutationResponse> response = apply_to_inode(tables, mutation, targets);
  if (has_error(response, ErrorCode::kConflict)) {
    tables.sessions.erase_result(request.session());
    return encode_failure(response.error());
  }
  if (request.has_commit_write()) {
    ++applied_commit_count_;
    if (response) {
      applied_small_extent_count_ += std::ranges::count_if(
          request.commit_write().extents(),
          [](const proto::Extent& extent) { return extent.length() < kSmallExtentLength; });
      replay_lease_grant_after_write(tables, request, *response);
    }
    const InodeId inode_id = request.commit_write().inode_id();
    // An abort, which names no file, can fetch this result from a later leader.
    if (response &&
        tables.watcher_records.has_other_watcher(inode_id, request.session().client_id())) {
      response->mutable_attributes()->set_inode_id(inode_id);
    }
  } else if (response && request.has_set_file_lock()) {
    const proto::SetFileLock& change = request.set_file_lock();
    file_locks_changed_.notify_range(change.inode_id(),
                                     {change.lock().begin(), change.lock().end()});
  }
  return result = encode_result(response);
}

std::string Partition::begin_transaction(const Command& command) {
  proto::Transaction transaction;
  *transaction.mutable_request() = command.mutation();
  set_log_revision(transaction, state_->tables.log_revision);
  if (command.has_principal()) *transaction.mutable_principal() = command.principal();
  transaction.set_keeps_read_leases(command.keeps_read_leases());
  transaction.set_time_ns(command.time_ns());
  transaction.set_inode_partition_id(command.inode_partition_id());
  const size_t record_count = get_coordinator().get_records().size();
  std::string result = state_->coordinator.begin_transaction(std::move(transaction));
  if (get_coordinator().get_records().size() > record_count) transaction_started_.notify_all();
  return result;
}

}  // namespace quorumfs
