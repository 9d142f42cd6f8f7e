#include "client/metadata_session.h"

#include <absl/cleanup/cleanup.h>

#include "client/change_interrupter.h"
#include "protocol/write_deadline.h"

namespace quorumfs {
namespace {

// Each repetition of an abort is a new log entry, so its timeout grows until it covers a commit.
constexpr Duration kMinAbortTimeout = 1s;
constexpr Duration kMaxAbortTimeout = 16s;
constexpr Duration kAbortRetryDelay = 20ms;

// Returns whether the result of an abort is that of its mutation. kSessionExpired, for one, is not.
bool is_outcome(const Result<proto::MutationResponse>& abort_result) {
  return abort_result ||
         classify_attempt_error(abort_result.error().code) == AttemptOutcome::kFinal;
}

}  // namespace

MetadataSession::MetadataSession(Runtime& runtime, GroupClient& group_client,
                                 ClusterView& cluster_view, bool waits_for_settlement)
    : runtime_(runtime),
      group_client_(group_client),
      cluster_view_(cluster_view),
      waits_for_settlement_(waits_for_settlement),
      client_id_(runtime.get_random() | 1),
      scope_(runtime) {}

Task<Result<proto::MutationResponse>> MetadataSession::send_mutation(proto::MutationRequest request,
                                                                     Deadline deadline,
                                                                     GroupCallOptions options) {
  std::shared_ptr<ChangeInterrupter> interrupter = find_interrupter(request);
  if (!interrupter) return send_attempt(std::move(request), deadline, options);
  options.settlement_deadline = std::max(options.settlement_deadline, deadline);
  return interrupter->run_change(
      [this, interrupter, request = std::move(request), options](Deadline attempt_deadline) {
        return send_attempt(request, attempt_deadline, options);
      },
      deadline);
}

std::shared_ptr<ChangeInterrupter> MetadataSession::make_changes_interruptible(
    InodeId inode_id, Duration attempt_timeout) {
  std::erase_if(interrupters_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<ChangeInterrupter> interrupter = interrupters_[inode_id].lock();
  if (!interrupter) interrupter = std::make_shared<ChangeInterrupter>(runtime_, attempt_timeout);
  interrupters_[inode_id] = interrupter;
  return interrupter;
}

std::shared_ptr<ChangeInterrupter> MetadataSession::find_interrupter(
    const proto::MutationRequest& request) const {
  if (!request.has_set_attributes() && !request.has_allocate_range() &&
      !request.has_set_extended_attribute() && !request.has_link_inode() &&
      !request.has_remove_entry() && !request.has_rename_entry()) {
    return nullptr;
  }
  const auto found = interrupters_.find(get_routing_inode(request));
  return found != interrupters_.end() ? found->second.lock() : nullptr;
}

Task<Result<proto::MutationResponse>> MetadataSession::send_attempt(proto::MutationRequest request,
                                                                    Deadline deadline,
                                                                    GroupCallOptions options) {
  const PartitionId partition_id = get_mutation_partition(request);
  while (true) {
    QFS_CO_RETURN_IF_ERROR(
        co_await wait_until_settled(partition_id, std::min(deadline, options.send_deadline)));
    // A restored or recovered partition refuses the epochs of all maps that pass this check.
    if (const Epoch start_epoch = request.session().epoch();
        start_epoch != 0 && start_epoch < cluster_view_.get_map()->rollback_epoch()) {
      co_return make_error(ErrorCode::kAborted,
                           "a restore or recovery has begun since this operation's epoch {}",
                           start_epoch);
    }
    const Epoch epoch = cluster_view_.get_map()->epoch();
    Result<proto::MutationResponse> result =
        co_await send_sequence(partition_id, request, deadline, options);
    if (has_error(result, ErrorCode::kAborted)) {
      co_return make_error(ErrorCode::kUnavailable,
                           "partition {} did not apply the mutation in time", partition_id);
    }
    // GroupClient reports kSessionExpired only if no attempt was applied.
    if (!has_error(result, ErrorCode::kSessionExpired)) co_return result;
    if (!co_await wait_for_epoch_after(epoch, deadline)) {
      co_return make_error(ErrorCode::kUnavailable,
                           "partition {} refuses epoch {}, and no newer cluster map is available",
                           partition_id, epoch);
    }
  }
}

NodeId MetadataSession::find_connected_leader(PartitionId partition_id,
                                              const RpcClient& rpc_client) const {
  const std::optional<Peer> leader =
      cluster_view_.find_peer(group_client_.get_presumed_leader(partition_id));
  return leader && rpc_client.is_connected(*leader, Lane::kLatency) ? leader->node_id : 0;
}

bool MetadataSession::is_quiescent() const {
  return std::ranges::all_of(
      partitions_, [](const auto& entry) { return entry.second.unresolved_sequences.empty(); });
}

bool MetadataSession::is_settled(PartitionId partition_id) const {
  const auto found = partitions_.find(partition_id);
  return found == partitions_.end() || found->second.unsettled_epochs.empty();
}

Task<Result<void>> MetadataSession::wait_until_settled(PartitionId partition_id,
                                                       Deadline deadline) {
  PartitionState& partition = partitions_[partition_id];
  // Sequences that become unsettled during the wait were concurrent with the caller's operation.
  const uint64_t sequence_limit = next_sequence_;
  while (!partition.unsettled_epochs.empty() &&
         partition.unsettled_epochs.begin()->first < sequence_limit) {
    if (!co_await partition.became_settled.wait(deadline)) {
      co_return make_error(ErrorCode::kUnavailable,
                           "partition {} has not settled an earlier mutation of this client",
                           partition_id);
    }
  }
  co_return Result<void>{};
}

std::optional<Deadline> MetadataSession::find_unsettled_deadline(
    TimePoint start_time, PartitionId excluded_partition_id) const {
  std::optional<Deadline> deadline;
  for (const auto& [sequence, change] : unsettled_changes_) {
    if (change.abandon_time >= start_time && change.partition_id != excluded_partition_id) {
      deadline = std::max(deadline.value_or(change.deadline), change.deadline);
    }
  }
  return deadline;
}

Task<Result<void>> MetadataSession::probe_partition(PartitionId partition_id, Deadline deadline) {
  QFS_CO_RETURN_IF_ERROR(co_await wait_until_settled(partition_id, deadline));
  proto::MutationRequest request;
  request.mutable_abort_mutation();
  // The probe is harmless at any later time, so its sequence needs no settlement.
  PartitionState& partition = partitions_[partition_id];
  const uint64_t sequence = next_sequence_++;
  partition.unresolved_sequences.insert(sequence);
  const absl::Cleanup resolve_sequence = [&] { partition.unresolved_sequences.erase(sequence); };
  set_session_header(request, partition, sequence, cluster_view_.get_map()->epoch());
  Result<proto::MutationResponse> result =
      co_await group_client_.call(partition_id, kRepeatMutation, std::move(request), deadline);
  if (is_transient_failure(result)) co_return Failure(std::move(result.error()));
  co_return Result<void>{};
}

Task<Result<proto::MutationResponse>> MetadataSession::send_sequence(PartitionId partition_id,
                                                                     proto::MutationRequest request,
                                                                     Deadline deadline,
                                                                     GroupCallOptions options) {
  PartitionState& partition = partitions_[partition_id];
  const uint64_t sequence = next_sequence_++;
  const Epoch epoch = cluster_view_.get_map()->epoch();
  partition.unresolved_sequences.insert(sequence);
  set_session_header(request, partition, sequence, epoch);

  std::shared_ptr<Settlement> settlement;
  absl::Cleanup start_settlement = [&, is_change = !request.has_set_file_lock()] {
    if (is_change) unsettled_changes_[sequence] = {partition_id, runtime_.get_time(), deadline};
    settlement = std::make_shared<Settlement>();
    partition.unsettled_epochs.emplace(sequence, epoch);
    scope_.spawn(settle_sequence(partition_id, sequence, settlement));
  };
  // The abort can take any route to the leader, and gives a definite result in place of a lost one.
  std::optional<Result<proto::MutationResponse>> abort_result;
  // A ChangeInterrupter's attempt has time for one long abort. Each repetition of an abort would be
  // a log entry, which delays the result on slow disks.
  const bool has_long_abort = !request.has_commit_write() && options.settlement_deadline > deadline;
  const Deadline abort_deadline = has_long_abort ? options.settlement_deadline : deadline;
  TaskScope abort_scope(runtime_);
  Callback start_abort([&] {
    abort_scope.spawn(detail::store_result(
        send_abort(partition_id, sequence, epoch, abort_deadline), abort_result));
  });
  const TimePoint now = runtime_.get_time();
  runtime_.schedule_at(start_abort, deadline - std::min(kClientAbortMargin, (deadline - now) / 3));

  // A lock that was granted long ago may have expired, so its caller requests it again instead.
  if (waits_for_settlement_ && !request.has_set_file_lock())
    options.settlement_deadline = kNoDeadline;
  const bool should_wait = options.settlement_deadline > deadline;
  const auto& method = request.has_commit_write() ? kCommit : kMutate;
  request.set_waits_for_settlement(should_wait && request.has_commit_write());
  options.repetition_method_id = kRepeatMutation.id;
  Result<proto::MutationResponse> result =
      co_await group_client_.call(partition_id, method, std::move(request), deadline, options);
  if (has_long_abort && has_error(result, ErrorCode::kOutcomeUnknown)) co_await abort_scope.join();
  if (has_error(result, ErrorCode::kOutcomeUnknown) && abort_result && is_outcome(*abort_result)) {
    result = std::move(*abort_result);
  }
  if (!has_error(result, ErrorCode::kOutcomeUnknown)) {
    std::move(start_settlement).Cancel();
    partition.unresolved_sequences.erase(sequence);
    // The leader has answered in time, so the error must not open a circuit breaker.
    if (has_error(result, ErrorCode::kAborted)) {
      result = make_error(ErrorCode::kOverloaded,
                          "partition {} answered the abort before the mutation", partition_id);
    }
  } else if (should_wait) {
    std::move(start_settlement).Invoke();
    co_await partition.became_settled.wait_until([&] { return settlement->has_value(); },
                                                 options.settlement_deadline);
    if (*settlement && is_outcome(**settlement)) result = std::move(**settlement);
  }
  co_return result;
}

void MetadataSession::set_session_header(proto::MutationRequest& request,
                                         const PartitionState& partition, uint64_t sequence,
                                         Epoch epoch) const {
  proto::SessionHeader& header = *request.mutable_session();
  header.set_client_id(client_id_);
  header.set_sequence(sequence);
  header.set_lowest_unresolved_sequence(*partition.unresolved_sequences.begin());
  header.set_epoch(epoch);
}

Task<Result<proto::MutationResponse>> MetadataSession::send_abort(PartitionId partition_id,
                                                                  uint64_t sequence, Epoch epoch,
                                                                  Deadline deadline,
                                                                  bool reports_decision) {
  proto::MutationRequest request;
  request.mutable_abort_mutation()->set_reports_decision(reports_decision);
  set_session_header(request, partitions_[partition_id], sequence, epoch);
  return group_client_.call(partition_id, kAbort, std::move(request), deadline);
}

Task<bool> MetadataSession::wait_for_epoch_after(Epoch epoch, Deadline deadline) {
  cluster_view_.request_refresh();
  return cluster_view_.get_change_queue().wait_until(
      [this, epoch] { return cluster_view_.get_map()->epoch() > epoch; }, deadline);
}

Task<void> MetadataSession::settle_sequence(PartitionId partition_id, uint64_t sequence,
                                            std::shared_ptr<Settlement> settlement) {
  PartitionState& partition = partitions_[partition_id];
  // The lowest sequence goes first, so that an outage does not turn every failed write into a
  // retry loop. Once the partition has answered, the remaining aborts are sent together.
  if (partition.unsettled_epochs.begin()->first != sequence) {
    co_await partition.became_settled.wait();
  }
  const Epoch epoch = partition.unsettled_epochs.at(sequence);
  bool reports_decision = true;
  Duration timeout = kMinAbortTimeout;
  // Once the sequence is settled, only a caller that waits needs its result.
  while (reports_decision || settlement.use_count() > 1) {
    Result<proto::MutationResponse> result = co_await send_abort(
        partition_id, sequence, epoch, runtime_.get_time() + timeout, reports_decision);
    if (is_transient_failure(result)) {
      timeout = std::min(2 * timeout, kMaxAbortTimeout);
      co_await runtime_.sleep_for(runtime_.add_jitter(kAbortRetryDelay));
      continue;
    }
    // Any other result proves that the sequence can no longer start.
    partition.unsettled_epochs.erase(sequence);
    unsettled_changes_.erase(sequence);
    change_settled_.notify_all();
    if (!result || !result->is_committing()) {
      *settlement = std::move(result);
      break;
    }
    reports_decision = false;
    partition.became_settled.notify_all();
  }
  partition.unresolved_sequences.erase(sequence);
  partition.became_settled.notify_all();
}

}  // namespace quorumfs
