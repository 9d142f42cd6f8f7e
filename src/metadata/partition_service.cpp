#include "metadata/partition_service.h"

#include <absl/cleanup/cleanup.h>

#include "metadata/operations/operation.h"
#include "metadata/partition_leader.h"
#include "protocol/write_deadline.h"

namespace quorumfs {
namespace {

using InodeIds = absl::InlinedVector<InodeId, 4>;

InodeIds predict_changed_inodes(const ReadLeaseGrantor& grantor,
                                const proto::MutationRequest& request) {
  const MutationTargets targets = list_targets(request);
  InodeIds inode_ids;
  if (targets.changed_file) inode_ids.push_back(targets.changed_file->inode_id);
  for (const EntryName& entry : targets.unlinked_entries) {
    inode_ids.push_back(grantor.find_entry_inode(entry.directory_id, entry.name));
  }
  return inode_ids;
}

InodeIds predict_changed_inodes(const ReadLeaseGrantor& grantor, const Partition& partition,
                                const proto::PartitionCommand& command) {
  if (command.has_mutation()) return predict_changed_inodes(grantor, command.mutation());
  if (command.has_correct_namespace()) return {command.correct_namespace().inode_id()};
  const proto::Transaction* transaction = partition.find_continued_transaction(command);
  if (transaction == nullptr) return {};
  const proto::AdvanceTransaction& advance = command.advance_transaction();
  InodeIds inode_ids = predict_changed_inodes(grantor, transaction->request());
  for (const auto* steps : {&transaction->steps(), &advance.steps()}) {
    for (const proto::TransactionStep& step : *steps) {
      if (step.has_old_entry()) inode_ids.push_back(step.old_entry().inode_id());
    }
  }
  return inode_ids;
}

}  // namespace

PartitionService::PartitionService(const ServiceContext& context, Replica& replica,
                                   FeatureVersion max_version)
    : Partition(replica.get_group_id(), replica.get_store(), max_version),
      context_(context),
      replica_(replica) {}

Task<void> PartitionService::lead_partition(RpcClient& rpc_client, RpcServer& rpc_server) {
  PartitionLeader leader(*this, rpc_server);
  leader_ = &leader;
  const absl::Cleanup end_term = [this] { leader_ = nullptr; };
  co_await leader.run_background_work(rpc_client);
}

Task<Result<void>> PartitionService::renew_locks(uint64_t client_id, Deadline deadline) {
  constexpr Duration kPollInterval = 5ms;
  while (leader_ != nullptr) {
    if (leader_->renew_locks(client_id)) co_return Result<void>{};
    if (get_runtime().get_time() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable, "the renewal of client_id={:x} is uncommitted",
                           client_id);
    }
    co_await get_runtime().sleep_for(kPollInterval);
  }
  co_return make_error(ErrorCode::kNotLeader, "leadership has moved");
}

Task<void> PartitionService::recall_read_leases(const proto::PartitionCommand& command,
                                                Deadline deadline) {
  while (leader_ != nullptr) {
    ReadLeaseGrantor& grantor = leader_->get_read_lease_grantor();
    bool has_leases = false;
    for (const InodeId inode_id : predict_changed_inodes(grantor, *this, command)) {
      has_leases |= !grantor.recall_leases(inode_id);
    }
    if (!has_leases) co_return;
    if (!co_await get_read_lease_queue().wait(deadline)) co_return;
  }
}

Task<Result<void>> PartitionService::wait_for_watchers(const FileChange& change,
                                                       Deadline deadline) {
  if (!change.may_change_file) co_return {};
  if (leader_ == nullptr) {
    if (!may_have_other_watcher(get_tables(), replica_.get_status().lineage(), change.inode_id,
                                change.client_id)) {
      co_return {};
    }
  } else {
    const auto pending = leader_->get_file_watch_table().ensure_notification(change);
    if (!pending) co_return {};
    const Deadline response_time =
        std::max(deadline - kWatcherWaitMargin, pending->min_response_time);
    const bool is_finished = co_await pending->finished.wait(std::min(response_time, deadline));
    if (is_finished ? !pending->is_interrupted : response_time <= deadline) co_return {};
  }
  co_return make_error(ErrorCode::kOutcomeUnknown,
                       "the watchers of inode_id={} have not acknowledged the change",
                       change.inode_id);
}

Epoch PartitionService::update_session_watermark() {
  const TimePoint now = get_runtime().get_time();
  if (observed_epoch_ == 0 || now - epoch_observation_time_ >= context_.options.session_retention) {
    session_watermark_ = std::exchange(observed_epoch_, context_.cluster_view.get_map()->epoch());
    epoch_observation_time_ = now;
  }
  return session_watermark_;
}

}  // namespace quorumfs
