#include "metadata/partition_leader.h"

#include "common/log.h"
#include "io/task_scope.h"
#include "metadata/inode_operations.h"
#include "metadata/proposal.h"

namespace quorumfs {
namespace {

constexpr Duration kExpiryInterval = 1s;
constexpr Duration kProposalTimeout = 5s;
constexpr Duration kRetryDelay = 200ms;

}  // namespace

PartitionLeader::PartitionLeader(ServiceContext& context, Replica& replica, Partition& partition)
    : context_(context),
      runtime_(context.runtime),
      replica_(replica),
      partition_(partition),
      partition_id_(replica.get_group_id()),
      leases_(context.options.directory_lease, runtime_.get_time()),
      spill_policy_(runtime_, partition, context.group_client, context.cluster_view,
                    context.options.spill_commit_rate),
      transaction_driver_(replica, partition, context.group_client, leases_) {
  context_.leaders[partition_id_] = this;
}

PartitionLeader::~PartitionLeader() { context_.leaders.erase(partition_id_); }

Task<void> PartitionLeader::run_background_work() {
  TaskScope tasks(runtime_);
  tasks.spawn(transaction_driver_.drive_transactions());
  tasks.spawn(spill_policy_.track_load());
  tasks.spawn(collect_garbage());
  tasks.spawn(expire_file_locks());
  while (true) {
    co_await runtime_.sleep_for(kExpiryInterval);
    co_await expire_retained_files();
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

// A holder that this leader has not heard from yet gets the whole timeout.
Task<void> PartitionLeader::expire_file_locks() {
  const auto holds_locks = [this](uint64_t client_id) {
    return partition_.get_tables().file_locks.get_holders().contains(client_id);
  };
  while (true) {
    const TimePoint sleep_start_time = runtime_.get_time();
    co_await runtime_.sleep_for(kExpiryInterval);
    const TimePoint now = runtime_.get_time();
    // This process was paused, so renewals may be waiting in its sockets.
    if (now - sleep_start_time > 2 * kExpiryInterval) lock_renewal_times_.clear();
    std::erase_if(lock_renewal_times_,
                  [&](const auto& holder) { return !holds_locks(holder.first); });
    std::vector<uint64_t> expired_ids;
    for (const auto& [client_id, inode_count] : partition_.get_tables().file_locks.get_holders()) {
      const TimePoint renewal_time = lock_renewal_times_.try_emplace(client_id, now).first->second;
      if (now - renewal_time > context_.options.lock_timeout) expired_ids.push_back(client_id);
    }
    for (const uint64_t client_id : expired_ids) {
      QFS_LOG_INFO("partition {}: releasing the file locks of client {:x} after its timeout",
                   partition_id_, client_id);
      proto::PartitionCommand command;
      command.set_release_locks_client_id(client_id);
      while (holds_locks(client_id)) co_await propose_cleanup(command, Priority::kForeground);
      lock_renewal_times_.erase(client_id);
    }
  }
}

Task<void> PartitionLeader::expire_retained_files() {
  const int64_t before_ns =
      runtime_.get_wall_time_ns() - context_.options.replaced_file_retention.count();
  proto::PartitionCommand command;
  command.set_delete_retained_before_ns(before_ns);
  while (!list_retained_files(partition_.get_tables(), before_ns, 1).empty()) {
    co_await propose_cleanup(command, Priority::kBackground);
  }
}

Task<void> PartitionLeader::expire_sessions() {
  const TimePoint now = runtime_.get_time();
  if (context_.observed_epoch == 0 ||
      now - context_.epoch_observation_time >= context_.options.session_retention) {
    context_.session_watermark =
        std::exchange(context_.observed_epoch, context_.cluster_view.get_map()->epoch());
    context_.epoch_observation_time = now;
  }
  if (context_.session_watermark <= partition_.get_tables().header.session_watermark()) co_return;

  proto::PartitionCommand command;
  command.mutable_expire_sessions()->set_watermark(context_.session_watermark);
  while (command.expire_sessions().watermark() != 0) {
    const auto next_batch =
        co_await propose_cleanup<proto::ExpireSessions>(command, Priority::kBackground);
    if (next_batch) *command.mutable_expire_sessions() = *next_batch;
  }
}

}  // namespace quorumfs
