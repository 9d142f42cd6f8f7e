#include "metadata/lease_migration/lease_migrator.h"

#include <set>

#include "common/log.h"
#include "common/stripe_geometry.h"
#include "metadata/lease_migration/write_lease_recovery.h"
#include "metadata/proposal.h"

namespace quorumfs {
namespace {

// A transaction of an earlier version can still add a lease when it is resumed.
constexpr Duration kTablePollInterval = 1s;
constexpr Duration kMinRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 2s;
constexpr Duration kProposalTimeout = 5s;
constexpr Duration kReaderPollInterval = 20ms;
constexpr Duration kMaxReaderWait = 2s;
// Concurrent attempts per partition.
constexpr uint64_t kMaxAttemptCount = 32;

// Exists for one term of a partition's leader.
class LeaseMigrator {
 public:
  LeaseMigrator(const PartitionService& partition, RpcClient& rpc_client)
      : context_(partition.get_context()),
        rpc_client_(rpc_client),
        replica_(partition.get_replica()),
        partition_(partition) {}

  Task<void> migrate_leases() {
    while (true) {
      for (const auto& [inode_id, record] : get_table().get_leases()) {
        if (started_inode_ids_.insert(inode_id).second) tasks_.spawn(migrate_lease(inode_id));
      }
      co_await runtime_.sleep_for(kTablePollInterval);
    }
  }

 private:
  const WriteLeaseTable& get_table() const { return partition_.get_tables().write_leases; }

  Task<void> migrate_lease(InodeId inode_id) {
    for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
      // The storage nodes may still be starting during the first attempts.
      const bool is_overdue = delay == kMaxRetryDelay;
      const Result<void> result = co_await attempt_migration(inode_id, is_overdue);
      if (result) break;
      if (is_overdue) {
        QFS_LOG_WARNING("the write lease of inode_id={} is not migrated yet: {}", inode_id,
                        format_error(result.error()));
      }
      co_await runtime_.sleep_for(delay);
    }
    started_inode_ids_.erase(inode_id);
  }

  Task<Result<void>> attempt_migration(InodeId inode_id, bool is_overdue) {
    const auto slot = co_await attempt_slots_.acquire();
    // The end of the log may have a renewal that names other segments.
    QFS_CO_RETURN_IF_ERROR(
        co_await replica_.wait_for_read_barrier(runtime_.get_time() + kProposalTimeout));
    const proto::WriteLeaseRecord* record = get_table().find_lease(inode_id);
    if (record == nullptr) co_return {};
    const uint64_t lease_id = record->lease().lease_id();
    proto::InodeRecord buffer;
    const proto::InodeRecord* inode = partition_.get_tables().inodes.find_inode(inode_id, buffer);
    QFS_CO_RETURN_IF_ERROR(check_readable(inode, inode_id, 0));
    const LeaseRecoveryPlan plan =
        co_await recover_leased_writes(rpc_client_, context_.group_client, context_.cluster_view,
                                       record->lease(), inode->attributes().size());
    if (plan.is_end_decided) co_return co_await commit_writes(inode_id, lease_id, plan);

    if (is_overdue && !get_table().has_blocked_lease(inode_id)) {
      proto::PartitionCommand command;
      proto::WriteLeaseId& id = *command.mutable_revoke_write_lease();
      id.set_inode_id(inode_id);
      id.set_lease_id(lease_id);
      id.set_is_blocked(true);
      QFS_CO_RETURN_IF_ERROR(
          co_await propose_command(replica_, command, runtime_.get_time() + kProposalTimeout));
    }
    co_return make_error(
        ErrorCode::kUnavailable,
        "too few storage nodes answer to tell whether a write follows the {} known ones",
        plan.extents.size());
  }

  Task<Result<void>> commit_writes(InodeId inode_id, uint64_t lease_id,
                                   const LeaseRecoveryPlan& plan) {
    proto::PartitionCommand command;
    command.set_time_ns(runtime_.get_wall_time_ns());
    proto::CommitLeasedWritesRequest& commit = *command.mutable_commit_leased_writes();
    commit.set_inode_id(inode_id);
    commit.set_lease_id(lease_id);
    commit.mutable_extents()->Add(plan.extents.begin(), plan.extents.end());
    commit.set_ends_lease(true);
    QFS_CO_RETURN_IF_ERROR(
        co_await propose_command(replica_, command, runtime_.get_time() + kProposalTimeout));
    QFS_LOG_INFO("migrated the write lease of inode_id={} with {} uncommitted writes", inode_id,
                 plan.extents.size());
    if (plan.is_undecodable_write_dropped) {
      QFS_LOG_WARNING("inode_id={}: dropped a leased write that has fewer than {} shards", inode_id,
                      kDataShardCount);
    }
    co_return {};
  }

  const ServiceContext& context_;
  RpcClient& rpc_client_;
  Replica& replica_;
  Runtime& runtime_ = replica_.get_runtime();
  const Partition& partition_;
  std::set<InodeId> started_inode_ids_;
  Semaphore attempt_slots_{kMaxAttemptCount};
  TaskScope tasks_{runtime_};
};

}  // namespace

Task<void> migrate_write_leases(const PartitionService& partition, RpcClient& rpc_client) {
  LeaseMigrator migrator(partition, rpc_client);
  co_await migrator.migrate_leases();
}

Task<Result<void>> wait_for_lease_migration(const Partition& partition, InodeId inode_id,
                                            Deadline deadline) {
  Runtime& runtime = Runtime::get_current();
  while (partition.get_tables().write_leases.find_lease(inode_id) != nullptr) {
    deadline = std::min(deadline, runtime.get_time() + kMaxReaderWait);
    if (runtime.get_time() + kReaderPollInterval >= deadline) {
      co_return make_error(ErrorCode::kUnavailable,
                           "the write lease of inode_id={} is not migrated yet", inode_id);
    }
    co_await runtime.sleep_for(kReaderPollInterval);
  }
  co_return {};
}

}  // namespace quorumfs
