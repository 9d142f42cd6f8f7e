#include "metadata/lease_migration/write_lease_recaller.h"

#include "common/log.h"
#include "common/stripe_geometry.h"
#include "metadata/lease_migration/write_lease_recovery.h"
#include "metadata/proposal.h"
#include "protocol/write_lease_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kExpiryInterval = 1s;
constexpr Duration kMinRecoveryTimeout = 250ms;
constexpr Duration kMaxRecoveryTimeout = 4s;
// A write with 10 or 11 shards is committed only after its deadline. A connected holder has
// released the lease by then, and so can refuse it.
constexpr Duration kIncompleteWriteDelay = 2s;
constexpr Duration kProposalTimeout = 5s;
// A lease is marked as blocked if an attempt with this timeout cannot decide it.
constexpr Duration kBlockedRecoveryTimeout = 1s;
// Concurrent attempts per partition. Those of one holder share the scans of its fragments.
constexpr uint64_t kMaxRecoveryCount = 64;

}  // namespace

WriteLeaseRecaller::WriteLeaseRecaller(ServiceContext& context, GroupHost& group_host,
                                       Replica& replica, Partition& partition)
    : context_(context),
      runtime_(replica.get_runtime()),
      group_host_(group_host),
      replica_(replica),
      partition_(partition),
      recall_counter_(runtime_.get_metrics().get_counter("metadata_write_lease_recalls_total",
                                                         "Write leases that this node recalled")),
      recovery_counter_(runtime_.get_metrics().get_counter(
          "metadata_write_lease_recoveries_total", "Write leases that this node recovered")),
      recovered_write_counter_(runtime_.get_metrics().get_counter(
          "metadata_recovered_writes_total", "Uncommitted writes that those recoveries found")),
      dropped_write_counter_(runtime_.get_metrics().get_counter(
          "metadata_dropped_leased_writes_total",
          "Recoveries that dropped a write which may have been acknowledged")),
      recovery_slots_(kMaxRecoveryCount),
      tasks_(runtime_) {}

Task<void> WriteLeaseRecaller::watch_leases() {
  tasks_.spawn(expire_leases());
  while (true) {
    for (const InodeId inode_id : get_table().get_contended_inodes()) {
      start_recall(*get_table().find_lease(inode_id));
    }
    co_await partition_.get_write_lease_queue().wait();
  }
}

Task<void> WriteLeaseRecaller::expire_leases() {
  while (true) {
    const TimePoint now = runtime_.get_time();
    const auto has_expired = [&](const auto& entry) {
      return now - entry.second.request_time > kWriteLeaseTimeout;
    };
    for (const auto& [inode_id, record] : get_table().get_leases()) {
      const auto holder = holders_.try_emplace(record.lease().lease_id(), Holder{now}).first;
      if (record.is_revoked() || has_expired(*holder)) start_recall(record);
    }
    std::erase_if(holders_, has_expired);
    std::erase_if(backoff_end_times_, [&](const auto& entry) { return entry.second <= now; });
    co_await runtime_.sleep_for(kExpiryInterval);
  }
}

bool WriteLeaseRecaller::should_grant(InodeId inode_id) const {
  const auto backoff = backoff_end_times_.find(inode_id);
  return backoff == backoff_end_times_.end() || backoff->second <= runtime_.get_time();
}

void WriteLeaseRecaller::record_holder_request(uint64_t lease_id, uint64_t connection_id) {
  holders_[lease_id] = {runtime_.get_time(), connection_id};
}

void WriteLeaseRecaller::start_recall(const proto::WriteLeaseRecord& record) {
  if (!recalled_lease_ids_.insert(record.lease().lease_id()).second) return;
  recall_counter_.Increment();
  backoff_end_times_[record.inode_id()] = kNoDeadline;
  proto::WriteLeaseId id;
  id.set_inode_id(record.inode_id());
  id.set_lease_id(record.lease().lease_id());
  tasks_.spawn(end_lease(std::move(id)));
}

Task<void> WriteLeaseRecaller::end_lease(proto::WriteLeaseId id) {
  const auto has_ended = [&] {
    return get_table().find_lease(id.inode_id(), id.lease_id()) == nullptr;
  };
  WaitQueue& changes = partition_.get_write_lease_queue();
  const auto holder = holders_.find(id.lease_id());
  if (holder != holders_.end() && holder->second.connection_id &&
      group_host_.get_rpc_server().send_notification(*holder->second.connection_id,
                                                     kRecallWriteLease, id)) {
    const Deadline last_deadline = runtime_.get_time() + kMaxWriteLeaseRecallDuration;
    Deadline deadline = runtime_.get_time() + kWriteLeaseRecallTimeout;
    // The holder may be writing buffered appends.
    while (runtime_.get_time() < deadline && !co_await changes.wait_until(has_ended, deadline)) {
      deadline =
          std::min(last_deadline, holders_[id.lease_id()].request_time + kWriteLeaseRecallTimeout);
    }
  }
  RecoveryProgress progress;
  for (Duration timeout = kMinRecoveryTimeout; !has_ended();
       timeout = std::min(2 * timeout, kMaxRecoveryTimeout)) {
    // In a long wait, nodes can lose the shards that they have reported.
    if (timeout == kMaxRecoveryTimeout) progress.segments.clear();
    const Result<void> result = co_await revoke_and_recover(id, timeout, progress);
    if (result) break;
    QFS_LOG_WARNING("the write lease of inode_id={} is not recovered yet: {}", id.inode_id(),
                    format_error(result.error()));
    co_await changes.wait_until(has_ended, runtime_.get_time() + timeout / 4);
  }
  recalled_lease_ids_.erase(id.lease_id());
  backoff_end_times_[id.inode_id()] = runtime_.get_time() + kWriteLeaseBackoff;
}

Task<Result<void>> WriteLeaseRecaller::revoke_and_recover(proto::WriteLeaseId id, Duration timeout,
                                                          RecoveryProgress& progress) {
  // The attempts for a blocked lease mostly wait for silent nodes, and would delay other leases.
  std::optional<Semaphore::Permit> slot;
  if (!get_table().has_blocked_lease(id.inode_id())) slot = co_await recovery_slots_.acquire();
  proto::PartitionCommand command;
  *command.mutable_revoke_write_lease() = id;
  if (const auto* current = get_table().find_lease(id.inode_id(), id.lease_id());
      current != nullptr && !current->is_revoked()) {
    QFS_CO_RETURN_IF_ERROR(
        co_await propose_command(replica_, command, runtime_.get_time() + kProposalTimeout));
  }
  const proto::WriteLeaseRecord* record = get_table().find_lease(id.inode_id(), id.lease_id());
  if (record == nullptr) co_return {};

  proto::InodeRecord buffer;
  const proto::InodeRecord* inode =
      partition_.get_tables().inodes.find_inode(id.inode_id(), buffer);
  QFS_CO_RETURN_IF_ERROR(check_readable(inode, id.inode_id(), 0));
  const LeaseRecoveryPlan plan = co_await recover_leased_writes(
      group_host_.get_rpc_client(), context_.group_client, context_.cluster_view, record->lease(),
      inode->attributes().size(), timeout, progress.segments);
  if (!plan.is_end_decided) {
    if (plan.is_holder_fenced && timeout >= kBlockedRecoveryTimeout &&
        !get_table().has_blocked_lease(id.inode_id())) {
      command.mutable_revoke_write_lease()->set_is_blocked(true);
      QFS_CO_RETURN_IF_ERROR(
          co_await propose_command(replica_, command, runtime_.get_time() + kProposalTimeout));
      partition_.get_write_lease_queue().notify_all();
    }
    co_return make_error(
        ErrorCode::kUnavailable,
        "too few storage nodes answer to tell whether a write follows the {} known ones",
        plan.extents.size());
  }

  command.set_time_ns(runtime_.get_wall_time_ns());
  proto::CommitLeasedWritesRequest& commit = *command.mutable_commit_leased_writes();
  commit.set_inode_id(id.inode_id());
  commit.set_lease_id(id.lease_id());
  commit.mutable_extents()->Add(plan.extents.begin(), plan.extents.end());
  commit.set_ends_lease(true);
  commit.set_keeps_final_size(true);
  if (!plan.incomplete_extents.empty()) {
    const TimePoint now = runtime_.get_time();
    const auto discovery =
        progress.discovery_times.try_emplace(plan.incomplete_extents.back().file_offset(), now)
            .first;
    if (now < discovery->second + kIncompleteWriteDelay) {
      co_return make_error(ErrorCode::kUnavailable, "{} of {} writes have fewer than {} shards",
                           plan.incomplete_extents.size(), plan.extents.size(), kWriteQuorum);
    }
    commit.set_incomplete_offset(plan.incomplete_extents.front().file_offset());
  }
  QFS_CO_RETURN_IF_ERROR(
      co_await propose_command(replica_, command, runtime_.get_time() + kProposalTimeout));
  if (plan.is_undecodable_write_dropped) {
    QFS_LOG_WARNING(
        "inode_id={}: dropped a leased write with fewer than {} shards, which may have been "
        "acknowledged",
        id.inode_id(), kDataShardCount);
    dropped_write_counter_.Increment();
  }
  recovery_counter_.Increment();
  recovered_write_counter_.Increment(static_cast<double>(plan.extents.size()));
  co_return {};
}

}  // namespace quorumfs
