#include "metadata/partition_leader.h"

#include <deque>

#include "common/log.h"
#include "io/runtime/admission_queue.h"
#include "io/runtime/task_scope.h"
#include "metadata/format_version.h"
#include "metadata/lease_migration/lease_migrator.h"
#include "metadata/proposal.h"
#include "metadata/snapshots/snapshot_service.h"
#include "metadata/volumes/volume_service.h"
#include "protocol/claim_timing.h"
#include "protocol/gateway_locks.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kExpiryInterval = 1s;
// Below the 15 s after which a queued update of claims is refused.
constexpr Duration kMaxClaimQueueDuration = 10s;
constexpr Duration kProposalTimeout = 5s;
constexpr Duration kRetryDelay = 200ms;
// An idle client keeps its expired leases for this long, so that one request renews them all.
constexpr Duration kIdleSessionRetention = 5min;
static_assert(kIdleSessionRetention > kClaimTimeout);
constexpr size_t kDeletionBatchLength = 128;

std::set<uint64_t> list_lock_holder_ids(const proto::SilentHolders& holders) {
  std::set<uint64_t> holder_ids;
  for (const proto::SilentHolder& holder : holders.lock_holders())
    holder_ids.insert(holder.holder_id());
  return holder_ids;
}

// Flows take turns, so the updates of claims that are queued at the start run before the return.
// A client's updates for all partitions of this node are one flow, and so are their waits here.
Task<void> wait_for_queued_claims(Runtime& runtime) {
  const AdmissionQueue::FlowKey flow{kUpdateClaims.id, UINT64_MAX, kUpdateClaims.weight};
  bool has_turn = false;
  while (!has_turn) {
    has_turn = co_await runtime.get_request_queue().wait_for_turn(
        flow, runtime.get_time() + kMaxClaimQueueDuration);
  }
}

}  // namespace

PartitionLeader::PartitionLeader(PartitionService& partition, RpcServer& rpc_server)
    : context_(partition.get_context()),
      runtime_(partition.get_runtime()),
      replica_(partition.get_replica()),
      partition_(partition),
      partition_id_(replica_.get_group_id()),
      spill_policy_(runtime_, partition, context_.group_client, context_.cluster_view,
                    context_.options.spill_commit_rate),
      transaction_driver_(partition),
      sessions_(runtime_, rpc_server, *context_.session_registry, partition_id_),
      file_watch_table_(
          replica_, partition, sessions_,
          {replica_, context_.group_client.get_rpc_client(), context_.cluster_view, sessions_},
          context_.options.watch_timeout),
      read_lease_grantor_(replica_, partition, sessions_, context_.options.directory_lease),
      lock_timers_(partition.get_tables().header.silent_holders().lock_holders(),
                   std::bind_front(&ClientSessionTable::get_renewal_time, &sessions_)),
      claim_timers_(partition.get_tables().header.silent_holders().claim_holders(),
                    std::bind_front(&ClientSessionTable::get_claim_renewal_time, &sessions_)),
      recorded_client_ids_(list_lock_holder_ids(partition.get_tables().header.silent_holders())) {}

bool PartitionLeader::renew_locks(uint64_t client_id) {
  sessions_.renew_session(client_id);
  if (!recorded_client_ids_.contains(client_id)) return true;
  silence_ended_.notify_all();
  return false;
}

Task<void> PartitionLeader::run_background_work(RpcClient& rpc_client) {
  TaskScope tasks(runtime_);
  tasks.spawn(follow_cluster_version(replica_, partition_, context_.cluster_view));
  tasks.spawn(transaction_driver_.drive_transactions());
  tasks.spawn(spill_policy_.track_load());
  tasks.spawn(collect_garbage());
  tasks.spawn(count_existing_inodes(partition_));
  tasks.spawn(report_usage(partition_));
  if (usage_aggregator_) tasks.spawn(usage_aggregator_->run_background_work());
  tasks.spawn(delete_unclaimed_files());
  tasks.spawn(maintain_snapshots(partition_));
  const Duration lock_timeout = context_.options.lock_timeout;
  tasks.spawn(expire_holders(
      "file locks", [this]() -> auto& { return partition_.get_tables().file_locks.get_holders(); },
      lock_timers_, std::bind_front(&PartitionLeader::has_lock_expired, this),
      &proto::PartitionCommand::set_release_locks_client_id));
  tasks.spawn(expire_holders(
      "claims", [this]() -> auto& { return partition_.get_tables().claims.get_holders(); },
      claim_timers_, [this](uint64_t id) { return claim_timers_.is_expired(id, kClaimTimeout); },
      &proto::PartitionCommand::set_release_claims_holder_id));
  tasks.spawn(record_silent_holders());
  tasks.spawn(sessions_.expire_sessions(
      std::bind_front(&FileWatchTable::reset_registration, &file_watch_table_),
      context_.options.watch_timeout,
      kIdleSessionRetention + std::max(2 * lock_timeout, context_.options.directory_lease)));
  tasks.spawn(file_watch_table_.run_background_work());
  tasks.spawn(read_lease_grantor_.run_background_work());
  tasks.spawn(migrate_write_leases(partition_, rpc_client));
  while (true) {
    co_await runtime_.sleep_for(kExpiryInterval);
    co_await expire_sessions();
  }
}

template <typename Response>
Task<Result<Response>> PartitionLeader::propose_cleanup(proto::PartitionCommand command,
                                                        Priority priority) {
  Result<Response> response = co_await propose_command<Response>(
      replica_, std::move(command), runtime_.get_time() + kProposalTimeout, priority);
  if (!response) co_await runtime_.sleep_for(runtime_.add_jitter(kRetryDelay));
  co_return response;
}

Task<void> PartitionLeader::collect_garbage() {
  proto::PartitionCommand command;
  command.mutable_collect_garbage();
  while (true) {
    if (partition_.get_tables().header.statistics().garbage_range_count() == 0) {
      co_await partition_.get_garbage_queue().wait();
    } else {
      co_await propose_cleanup(command, Priority::kBackground);
    }
  }
}

bool PartitionLeader::has_lock_expired(uint64_t client_id) const {
  // A pause of the holder can begin just before a renewal is due.
  const Duration timeout = context_.options.lock_timeout;
  if (!lock_timers_.is_expired(client_id, timeout + timeout / kLockRenewalsPerTimeout))
    return false;
  const PartitionTables& tables = partition_.get_tables();
  return !tables.has_feature(kCorrectionsFeature) || !tables.file_locks.is_gateway(client_id) ||
         lock_timers_.is_expired(client_id, kGatewayLockTimeout);
}

template <typename GetHolders>
Task<void> PartitionLeader::expire_holders(
    std::string_view resource_name, GetHolders get_holders, HolderTimers& timers,
    std::function<bool(uint64_t)> has_expired,
    void (proto::PartitionCommand::*set_release_command)(uint64_t)) {
  while (true) {
    const TimePoint sleep_start_time = runtime_.get_time();
    co_await runtime_.sleep_for(kExpiryInterval);
    const TimePoint now = runtime_.get_time();
    // This process was paused, so renewals may be waiting in its sockets.
    if (now - sleep_start_time > 2 * kExpiryInterval) timers.restart_timers();
    timers.advance_timers(get_holders(), now);
    const auto is_expired = [&](uint64_t holder_id) {
      return get_holders().contains(holder_id) && has_expired(holder_id);
    };
    std::vector<uint64_t> expired_ids;
    for (const auto& [holder_id, holder] : get_holders()) {
      if (is_expired(holder_id)) expired_ids.push_back(holder_id);
    }
    // A request renews its holder before it is proposed, so no release follows a new lock.
    for (const uint64_t holder_id : expired_ids) {
      if (!is_expired(holder_id)) continue;
      QFS_LOG_INFO("partition {}: releasing the {} of holder {:x} after its timeout", partition_id_,
                   resource_name, holder_id);
      proto::PartitionCommand command;
      (command.*set_release_command)(holder_id);
      releasing_holder_ids_.insert(holder_id);
      while (is_expired(holder_id)) co_await propose_cleanup(command, Priority::kForeground);
      releasing_holder_ids_.erase(holder_id);
    }
  }
}

Task<void> PartitionLeader::record_silent_holders() {
  bool is_record_known = true;
  while (true) {
    if (is_record_known) co_await silence_ended_.wait(runtime_.get_time() + kExpiryInterval);
    const PartitionTables& tables = partition_.get_tables();
    if (!tables.has_feature(kCorrectionsFeature)) continue;
    proto::PartitionCommand command;
    proto::SilentHolders& holders = *command.mutable_set_silent_holders();
    *holders.mutable_lock_holders() = lock_timers_.list_silent_holders();
    *holders.mutable_claim_holders() = claim_timers_.list_silent_holders();
    std::set<uint64_t> client_ids = list_lock_holder_ids(holders);
    if (!is_record_known ||
        holders.SerializeAsString() != tables.header.silent_holders().SerializeAsString()) {
      recorded_client_ids_.insert(client_ids.begin(), client_ids.end());
      is_record_known =
          (co_await propose_cleanup(std::move(command), Priority::kForeground)).has_value();
    }
    if (is_record_known) recorded_client_ids_ = std::move(client_ids);
  }
}

// The retention is counted in this leader's intervals, so that a pause or a failover, during which
// no claim can arrive, does not shorten it. An interval also lasts until the queued claims have
// run.
Task<void> PartitionLeader::delete_unclaimed_files() {
  std::deque<uint64_t> end_ordinals(kUnclaimedFileRetention / kExpiryInterval, 0);
  for (;; end_ordinals.pop_front()) {
    end_ordinals.push_back(partition_.get_tables().retained_files.get_next_ordinal());
    while (true) {
      const std::vector<InodeId> inode_ids =
          partition_.get_tables().retained_files.list_unclaimed_files(end_ordinals.front(),
                                                                      kDeletionBatchLength);
      if (inode_ids.empty()) break;
      proto::PartitionCommand command;
      command.mutable_delete_unclaimed_files()->mutable_inode_ids()->Add(inode_ids.begin(),
                                                                         inode_ids.end());
      co_await propose_cleanup(std::move(command), Priority::kBackground);
    }
    const TimePoint start_time = runtime_.get_time();
    co_await runtime_.sleep_for(kExpiryInterval);
    if (runtime_.get_request_queue().get_last_long_backlog_time() >= start_time)
      co_await wait_for_queued_claims(runtime_);
  }
}

Task<void> PartitionLeader::expire_sessions() {
  const Epoch watermark = partition_.update_session_watermark();
  if (watermark <= partition_.get_tables().header.session_watermark()) co_return;

  proto::PartitionCommand command;
  command.mutable_expire_sessions()->set_watermark(watermark);
  while (command.expire_sessions().watermark() != 0) {
    const auto next_batch =
        co_await propose_cleanup<proto::ExpireSessions>(command, Priority::kBackground);
    if (next_batch) *command.mutable_expire_sessions() = *next_batch;
  }
}

}  // namespace quorumfs
