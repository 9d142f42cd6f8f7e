#include "relay/confirmation_queue.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace quorumfs {
namespace {

// Of one partition. The later requests of their senders replace the oldest ones.
constexpr size_t kMaxWaiterCount = 4096;
// A late answer waits this long for the other late ones of its request.
constexpr Duration kLateAnswerDelay = 10ms;

Result<void> validate_request(const proto::ConfirmationRequest& request) {
  const int sequence_count = request.client_id() == 0 ? 0 : request.partition_ids_size();
  if (request.revocation_sequences_size() != sequence_count) {
    return make_error(ErrorCode::kInvalidArgument, "expected {} revocation_sequences, actual {}",
                      sequence_count, request.revocation_sequences_size());
  }
  const auto& ids = request.partition_ids();
  if (std::ranges::adjacent_find(ids, std::greater_equal()) != ids.end()) {
    return make_error(ErrorCode::kInvalidArgument, "partition_ids are not strictly ascending");
  }
  return {};
}

}  // namespace

bool is_session_confirmed(const proto::PartitionConfirmation& confirmation, uint64_t client_id,
                          uint64_t known_sequence) {
  const auto& revoked_ids = confirmation.revoked_client_ids();
  // With a sequence of another term, it is a random number.
  const uint64_t unknown_count = confirmation.revocation_sequence() - known_sequence;
  return known_sequence != 0 && std::cmp_less_equal(unknown_count, revoked_ids.size()) &&
         std::find(revoked_ids.end() - unknown_count, revoked_ids.end(), client_id) ==
             revoked_ids.end() &&
         !std::ranges::binary_search(confirmation.awaited_client_ids(), client_id);
}

bool ConfirmationQueue::PendingRequest::has_unsent_answer() const {
  return !part.partitions().empty() || !part.confirmed_partition_ids().empty();
}

proto::ConfirmationResponse ConfirmationQueue::PendingRequest::take_part() {
  proto::ConfirmationResponse next_part;
  next_part.set_request_id(part.request_id());
  return std::exchange(part, std::move(next_part));
}

ConfirmationQueue::ConfirmationQueue(Runtime& runtime, RpcServer& rpc_server,
                                     const ClusterView& cluster_view, Options options,
                                     RoundHandler start_round)
    : runtime_(runtime),
      rpc_server_(rpc_server),
      cluster_view_(cluster_view),
      options_(options),
      start_round_(std::move(start_round)),
      tasks_(runtime) {}

Task<Result<proto::ConfirmationResponse>> ConfirmationQueue::serve_request(
    proto::ConfirmationRequest request, uint64_t connection_id) {
  QFS_CO_RETURN_IF_ERROR(validate_request(request));
  const TimePoint now = runtime_.get_time();
  const auto pending = std::make_shared<PendingRequest>();
  pending->client_id = request.client_id();
  pending->connection_id = connection_id;
  pending->first_round = next_round_;
  pending->deadline = now + kConfirmationTimeout;
  pending->part.set_request_id(request.request_id());
  while (partitions_.size() < cluster_view_.get_map()->partition_count())
    partitions_.emplace_back();
  for (int index = 0; index < request.partition_ids_size(); ++index) {
    const PartitionId partition_id = request.partition_ids(index);
    if (partition_id >= partitions_.size()) break;
    PartitionState& partition = partitions_[partition_id];
    std::deque<Waiter>& waiters = partition.waiters;
    while (!waiters.empty() &&
           (waiters.size() >= kMaxWaiterCount || waiters.front().request->deadline < now)) {
      waiters.pop_front();
    }
    waiters.push_back({pending, pending->client_id == 0 ? 0 : request.revocation_sequences(index)});
    ++pending->unanswered_count;
    schedule_query(partition_id, partition);
  }
  if (!co_await pending->answered.wait_until([&] { return pending->unanswered_count == 0; },
                                             now + options_.response_delay)) {
    tasks_.spawn(send_late_answers(pending));
  }
  pending->has_response = true;
  co_return pending->take_part();
}

Task<void> ConfirmationQueue::send_late_answers(std::shared_ptr<PendingRequest> request) {
  const auto is_finished = [&] { return request->unanswered_count == 0; };
  const auto has_progress = [&] { return is_finished() || request->has_unsent_answer(); };
  while (co_await request->answered.wait_until(has_progress, request->deadline) &&
         request->has_unsent_answer()) {
    co_await request->answered.wait_until(is_finished, runtime_.get_time() + kLateAnswerDelay);
    rpc_server_.send_notification(request->connection_id, kNotifyConfirmations,
                                  request->take_part());
  }
}

void ConfirmationQueue::add_confirmation(uint64_t round,
                                         const proto::PartitionConfirmation& confirmation) {
  if (confirmation.partition_id() >= partitions_.size()) return;
  std::deque<Waiter>& waiters = partitions_[confirmation.partition_id()].waiters;
  const auto end = std::ranges::partition_point(
      waiters, [round](const Waiter& waiter) { return waiter.request->first_round <= round; });
  // After an outage, only the latest of a sender's late requests is answered.
  absl::flat_hash_set<uint64_t> late_connection_ids;
  for (auto waiter = std::make_reverse_iterator(end); waiter != waiters.rend(); ++waiter) {
    PendingRequest& request = *waiter->request;
    if (!request.has_response || late_connection_ids.insert(request.connection_id).second) {
      add_answer(*waiter, confirmation);
    }
    if (--request.unanswered_count == 0 || request.has_response) request.answered.notify_all();
  }
  waiters.erase(waiters.begin(), end);
}

void ConfirmationQueue::add_answer(const Waiter& waiter,
                                   const proto::PartitionConfirmation& confirmation) {
  const uint64_t client_id = waiter.request->client_id;
  proto::ConfirmationResponse& part = waiter.request->part;
  if (client_id == 0) {
    *part.add_partitions() = confirmation;
  } else if (is_session_confirmed(confirmation, client_id, waiter.known_sequence)) {
    part.add_confirmed_partition_ids(confirmation.partition_id());
    part.add_revocation_sequences(confirmation.revocation_sequence());
  } else {
    proto::PartitionConfirmation& leader = *part.add_partitions();
    leader.set_partition_id(confirmation.partition_id());
    leader.set_lineage(confirmation.lineage());
    leader.set_term(confirmation.term());
    leader.set_leader_id(confirmation.leader_id());
  }
}

void ConfirmationQueue::repeat_query(PartitionId partition_id) {
  if (partition_id >= partitions_.size()) return;
  PartitionState& partition = partitions_[partition_id];
  if (!partition.waiters.empty() &&
      partition.waiters.back().request->deadline > runtime_.get_time()) {
    schedule_query(partition_id, partition);
  }
}

void ConfirmationQueue::schedule_query(PartitionId partition_id, PartitionState& partition) {
  if (std::exchange(partition.is_due, true)) return;
  if (due_partition_ids_.empty()) runtime_.schedule_at(round_callback_, next_round_time_);
  due_partition_ids_.push_back(partition_id);
}

void ConfirmationQueue::run_round() {
  next_round_time_ = runtime_.get_time() + options_.min_round_interval;
  std::vector<PartitionId> partition_ids = std::exchange(due_partition_ids_, {});
  std::ranges::sort(partition_ids);
  for (const PartitionId partition_id : partition_ids) partitions_[partition_id].is_due = false;
  start_round_(next_round_++, partition_ids);
}

}  // namespace quorumfs
