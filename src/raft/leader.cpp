#include "raft/leader.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace quorumfs::raft {
namespace {
constexpr size_t kMaxPendingReads = 1024;
// A group is active for this long after a proposal.
constexpr Duration kActivityDuration = 200ms;
// A follower is slow if its response time exceeds twice the median by this much.
constexpr Duration kResponseTimeMargin = 3ms;
constexpr size_t kMaxHeartbeatBatchesInFlight = 16;
}  // namespace

Leader::Leader(Context& context) : context_(context), log_(context.get_log()) {
  context_.timeouts.reset_recent_round_trip();
  update_followers();
  first_index_ = append_entry(EntryKind::kNoOperation, {});
  schedule_heartbeat();
}

uint64_t Leader::append_entry(EntryKind kind, Buffer data) {
  return context_.state.append({context_.state.get_term(), kind, std::move(data)});
}

uint64_t Leader::append_command(Buffer command) {
  QFS_CHECK(!is_transferring());
  activity_end_time_ = context_.now + kActivityDuration;
  return append_entry(EntryKind::kCommand, std::move(command));
}

bool Leader::change_membership(NodeId node_id, MemberRole role) {
  // A change needs a committed entry of this term, or it could compete with an uncommitted change
  // of an earlier term.
  const uint64_t required_index = std::max(first_index_, log_.get_membership_index());
  if (is_transferring() || node_id == context_.node_id ||
      context_.state.get_commit_index() < required_index) {
    return false;
  }
  const Follower* follower = find_follower(node_id);
  if (role == MemberRole::kVoter && (follower == nullptr || !is_healthy(*follower))) return false;
  const Membership membership = assign_role(log_.get_membership(), node_id, role);
  append_entry(EntryKind::kMembership, Buffer::copy_from(membership.SerializeAsString()));
  update_followers();
  return true;
}

bool Leader::start_transfer(NodeId target_id) {
  // After an abandoned transfer, entries are accepted for a while.
  if (context_.now < transfer_deadline_ + context_.options.election_timeout ||
      std::ranges::count(get_transfer_targets(), target_id) == 0) {
    return false;
  }
  transfer_target_id_ = target_id;
  Follower& target = *find_follower(target_id);
  // The target's vote may wait for an earlier write. An entry that this replica appended before the
  // vote is durable would make the target lose the election. Its disk may also just have become
  // slow, so the transfer lasts at least as long as the target's campaign.
  const Duration timeout = context_.options.election_timeout;
  transfer_deadline_ = context_.now + timeout * 3 / 2 +
                       2 * std::min(target.response_timer.get_response_time(context_.now), timeout);
  target.needs_message = true;
  return true;
}

void Leader::update_followers() {
  const Membership& membership = log_.get_membership();
  std::erase_if(followers_, [&](const Follower& follower) {
    return !is_voter(membership, follower.node_id) && !is_learner(membership, follower.node_id);
  });
  for (const auto* node_ids : {&membership.voter_ids(), &membership.learner_ids()}) {
    for (const NodeId node_id : *node_ids) {
      if (node_id == context_.node_id) continue;
      if (find_follower(node_id) == nullptr) {
        followers_.push_back({.node_id = node_id,
                              .next_index = log_.get_last_index() + 1,
                              .restart_sequence = sequence_});
      }
      find_follower(node_id)->is_voter = is_voter(membership, node_id);
    }
  }
}

Leader::Follower* Leader::find_follower(NodeId node_id) {
  const auto found = std::ranges::find(followers_, node_id, &Follower::node_id);
  return found == followers_.end() ? nullptr : &*found;
}

void Leader::set_led_group_count(NodeId node_id, uint32_t group_count) {
  if (Follower* follower = find_follower(node_id)) follower->led_group_count = group_count;
}

void Leader::handle_append_response(NodeId sender_id, const Message& response) {
  Follower* follower = find_follower(sender_id);
  if (follower == nullptr || response.sequence() <= follower->restart_sequence ||
      response.sequence() > sequence_ || response.log_index() > log_.get_last_index()) {
    return;
  }
  if (response.incarnation() != follower->incarnation) {
    // A restarted follower may have lost what it acknowledged before.
    if (follower->incarnation != 0) follower->restart_sequence = sequence_;
    follower->incarnation = response.incarnation();
    follower->is_recovering = true;
    follower->match_index = follower->acknowledged_sequence = follower->recovery_index = 0;
  }
  follower->is_recovering &= response.is_recovering();
  follower->is_demoted = response.is_demoted();
  follower->is_saturated = response.is_saturated();
  follower->silent_time = 0s;
  follower->clock_offset = decode_time(response.follower_time_us()) - context_.now;
  follower->response_timer.record_response(response.sequence(), response.log_index(), context_.now);
  follower->acknowledged_sequence = std::max(follower->acknowledged_sequence, response.sequence());
  if (const std::optional<Duration> round_trip =
          round_trip_sampler_.report_progress(response.sequence(), context_.now, Duration::max())) {
    context_.timeouts.record_round_trip(*round_trip, context_.now);
  }
  if (follower->is_recovering && follower->recovery_index == 0 && !is_transferring()) {
    follower->recovery_index = append_entry(EntryKind::kNoOperation, {});
  }

  auto& batches = follower->batches_in_flight;
  if (!response.is_rejected()) {
    follower->match_index = std::max(follower->match_index, response.log_index());
    follower->next_index = std::max(follower->next_index, follower->match_index + 1);
    batches.erase(batches.begin(), std::ranges::upper_bound(batches, follower->match_index));
  } else if (response.sequence() > follower->rejection_sequence) {
    const bool was_offered_snapshot = follower->next_index <= log_.get_base().index;
    follower->rejection_sequence = sequence_;
    follower->next_index = std::max(follower->match_index, response.log_index()) + 1;
    follower->needs_message |= !was_offered_snapshot;
    follower->is_catching_up |= was_offered_snapshot;
    batches.clear();
  }
}

void Leader::add_read(NodeId requester_id, uint64_t read_id) {
  // The requester repeats a read that is dropped.
  if (pending_reads_.size() >= kMaxPendingReads) return;
  pending_reads_.push_back({requester_id, read_id, sequence_ + 1});
}

void Leader::advance() {
  if (is_transferring() && context_.now >= transfer_deadline_) transfer_target_id_ = 0;
  if (context_.now >= heartbeat_time_) handle_heartbeat_timer();
  advance_commit_index();
  confirm_reads();
  send_messages();
}

TimePoint Leader::get_next_deadline() const {
  return std::min({heartbeat_time_, rounds_.get_due_time(),
                   watched_round_ ? watched_round_->lazy_send_time : kNoDeadline});
}

// Aligned to the clock, so that the heartbeats of a node's groups share messages.
void Leader::schedule_heartbeat() {
  const Duration interval = context_.options.heartbeat_interval;
  heartbeat_time_ = context_.now - context_.now.time_since_epoch() % interval + interval;
}

void Leader::handle_heartbeat_timer() {
  const Duration interval = context_.options.heartbeat_interval;
  const NodeId pending_voter_id = context_.get_pending_voter_id();
  int responsive_count = context_.node_id != pending_voter_id ? 1 : 0;
  for (Follower& follower : followers_) {
    follower.needs_message |= context_.now - follower.last_send_time >= interval / 2;
    follower.silent_time += interval;
    follower.lagging_time += interval;
    follower.peak_response_time = follower.response_timer.get_peak_time(context_.now);
    if (follower.match_index >= follower.expected_index) {
      follower.expected_index = context_.state.get_commit_index();
      follower.lagging_time = 0s;
    }
    responsive_count += follower.is_in_quorums() && follower.node_id != pending_voter_id &&
                        follower.silent_time <= context_.options.election_timeout;
  }
  has_quorum_ = responsive_count >= get_quorum_size(log_.get_membership());
  peak_round_trip_ = compute_voter_median(&ResponseTimer::get_peak_time);
  select_eager_followers();
  schedule_heartbeat();
}

uint64_t Leader::get_quorum_value(uint64_t Follower::* member, uint64_t own_value) const {
  const NodeId pending_voter_id = context_.get_pending_voter_id();
  absl::InlinedVector<uint64_t, 16> values{context_.node_id != pending_voter_id ? own_value : 0};
  for (const Follower& follower : followers_) {
    if (!follower.is_voter) continue;
    values.push_back(
        follower.is_recovering || follower.node_id == pending_voter_id ? 0 : follower.*member);
  }
  const auto quorum_value = values.begin() + get_quorum_size(log_.get_membership()) - 1;
  std::ranges::nth_element(values, quorum_value, std::greater());
  return *quorum_value;
}

void Leader::advance_commit_index() {
  DurableState& state = context_.state;
  const uint64_t old_commit_index = state.get_commit_index();
  const uint64_t quorum_index = get_quorum_value(&Follower::match_index, state.get_durable_index());
  // Entries of earlier terms are never committed by counting replicas.
  if (quorum_index >= first_index_) state.advance_commit_index(quorum_index);

  replicated_index_ = catch_up_index_ = state.get_commit_index();
  const Duration election_timeout = context_.options.election_timeout;
  for (Follower& follower : followers_) {
    replicated_index_ = std::min(replicated_index_, follower.match_index);
    if (follower.silent_time <=
        (follower.is_catching_up ? kMaxCatchUpInterruption : election_timeout)) {
      catch_up_index_ = std::min(catch_up_index_, follower.match_index);
    }
    follower.needs_message |= follower.recovery_index > old_commit_index &&
                              follower.recovery_index <= state.get_commit_index();
  }
  // Measured from the commit, so that it compares this disk with the followers' disks.
  if (state.get_commit_index() > old_commit_index) {
    disk_delay_.start_sample(state.get_commit_index(), context_.now);
  }
  disk_delay_.report_progress(state.get_durable_index(), context_.now,
                              context_.timeouts.get_slow_leader_threshold());
}

void Leader::confirm_reads() {
  const uint64_t commit_index = context_.state.get_commit_index();
  if (pending_reads_.empty() || commit_index < first_index_) return;
  const uint64_t sequence = get_quorum_value(&Follower::acknowledged_sequence, UINT64_MAX);
  for (; !pending_reads_.empty() && pending_reads_.front().sequence <= sequence;
       pending_reads_.pop_front()) {
    const PendingRead& read = pending_reads_.front();
    if (read.requester_id == context_.node_id) {
      confirmed_read_ = {read.read_id, commit_index};
    } else if (Follower* follower = find_follower(read.requester_id)) {
      follower->needs_message |= follower->next_index <= commit_index;
      Message& response = context_.add_message(read.requester_id, proto::RAFT_READ_INDEX_RESPONSE);
      response.set_sequence(read.read_id);
      response.set_log_index(commit_index);
    }
  }
}

// A successor keeps its rank while no follower of a later rank, or of none, is better. If it led
// more groups than another, its takeover would be followed by a transfer.
void Leader::select_successors() {
  const Duration max_response_time = get_max_response_time();
  constexpr std::pair<int, int64_t> kUnsuitable{0, 0};
  const auto get_suitability = [&](const Follower& follower) {
    if (!is_fast_candidate(follower, max_response_time)) return kUnsuitable;
    return std::pair(1 + is_steady(follower), -follower.led_group_count);
  };
  for (uint32_t rank = 1; rank <= kSuccessorCount; ++rank) {
    const auto current = std::ranges::find(followers_, rank, &Follower::successor_rank);
    auto best_suitability = current != followers_.end() ? get_suitability(*current) : kUnsuitable;
    Follower* replacement = nullptr;
    for (Follower& follower : followers_) {
      if (follower.successor_rank != 0 && follower.successor_rank <= rank) continue;
      const auto suitability = get_suitability(follower);
      if (suitability <= best_suitability) continue;
      best_suitability = suitability;
      replacement = &follower;
    }
    if (replacement == nullptr) continue;
    if (current != followers_.end()) {
      current->successor_rank = 0;
      current->needs_message = true;
    }
    replacement->successor_rank = rank;
    replacement->needs_message = true;
  }
}

// An eager follower that falls behind a lazy one trades roles with it. A successor stays eager.
void Leader::select_eager_followers() {
  select_successors();
  std::ranges::sort(followers_, std::greater(), [](const Follower& follower) {
    return std::tuple(follower.is_in_quorums(), follower.match_index,
                      follower.acknowledged_sequence, follower.is_eager, follower.node_id);
  });
  int remaining_count = get_quorum_size(log_.get_membership());
  for (Follower& follower : followers_)
    follower.is_eager = remaining_count-- > 0 || follower.successor_rank != 0;
}

bool Leader::can_send_entries(const Follower& follower) const {
  if (follower.next_index <= log_.get_base().index || follower.next_index > log_.get_last_index()) {
    return false;
  }
  if (follower.batches_in_flight.empty() ||
      (follower.node_id == transfer_target_id_ && follower.needs_message)) {
    return true;
  }
  // A heartbeat is sent anyway. With entries, it saves them the rest of a long round trip.
  if (follower.needs_message && follower.batches_in_flight.size() < kMaxHeartbeatBatchesInFlight &&
      log_.get_bytes_after(std::max(follower.match_index, log_.get_base().index)) <
          context_.options.max_batch_bytes) {
    return true;
  }
  return follower.batches_in_flight.size() < context_.options.max_batches_in_flight;
}

bool Leader::is_round_complete(const Round& round) const {
  return context_.state.get_commit_index() >= round.last_index &&
         (pending_reads_.empty() || pending_reads_.front().sequence > round.read_sequence);
}

// An entry may wait for one batch in flight before its own round trip.
TimePoint Leader::get_lazy_send_time() const {
  if (context_.options.lazy_follower_delay == 0s) return kNoDeadline;
  return context_.now + 2 * context_.timeouts.get_typical_round_trip() +
         context_.options.lazy_follower_delay;
}

void Leader::send_messages() {
  if (watched_round_ && is_round_complete(*watched_round_)) {
    watched_round_.reset();
    select_eager_followers();
  }
  const bool is_lazy_send_due = watched_round_ && context_.now >= watched_round_->lazy_send_time;
  if (is_lazy_send_due) watched_round_->lazy_send_time = get_lazy_send_time();
  const bool includes_lazy_followers =
      is_lazy_send_due || context_.options.lazy_follower_delay == 0s;
  // One read round is in flight at a time. A round that stalls is extended to the lazy followers.
  const bool starts_read_round =
      !pending_reads_.empty() &&
      (is_lazy_send_due || pending_reads_.front().sequence > read_round_sequence_);

  rounds_.advance_rounds(log_.get_last_index(), context_.state.get_commit_index(),
                         /*allows_overlap=*/!is_group_slow(), context_.now);
  const size_t old_message_count = context_.outbox.size();
  for (Follower& follower : followers_) {
    const bool has_entries = can_send_entries(follower);
    const bool is_in_read_round = starts_read_round && follower.is_in_quorums();
    if (!follower.needs_message && !has_entries && !is_in_read_round) continue;
    // A full batch cannot grow by waiting.
    const bool has_full_batch = has_entries && log_.get_bytes_after(follower.next_index - 1) >=
                                                   context_.options.max_batch_bytes;
    const bool is_in_round =
        follower.is_eager && (is_in_read_round || follower.next_index <= rounds_.get_last_index());
    if (follower.needs_message || is_in_round || has_full_batch || includes_lazy_followers ||
        follower.node_id == transfer_target_id_) {
      send_append(follower, has_entries, is_in_read_round || !has_entries);
    }
  }
  const int quorum_size = get_quorum_size(log_.get_membership());
  if (const int sent_count = context_.outbox.size() - old_message_count; sent_count > 0) {
    ++sequence_;
    // Fewer messages might all go to failed followers.
    if (sent_count >= quorum_size) round_trip_sampler_.start_sample(sequence_, context_.now);
    if (starts_read_round) read_round_sequence_ = sequence_;
  }
  const Round round{log_.get_last_index(), read_round_sequence_, get_lazy_send_time()};
  if (!watched_round_ && !is_round_complete(round)) watched_round_ = round;
}

void Leader::send_append(Follower& follower, bool includes_entries, bool needs_response) {
  const uint64_t commit_index = context_.state.get_commit_index();
  const uint64_t previous_index = std::max(follower.next_index - 1, log_.get_base().index);
  Message& message = context_.add_message(follower.node_id, proto::RAFT_APPEND);
  set_log_position(message, {log_.get_term(previous_index), previous_index});
  message.set_sequence(sequence_ + 1);
  message.set_commit_index(commit_index);
  message.set_replicated_index(replicated_index_);
  message.set_catch_up_index(catch_up_index_);
  message.set_needs_response(needs_response);
  message.set_is_active(context_.now < activity_end_time_);
  message.set_successor_rank(follower.successor_rank);
  // The load that saturates this replica would follow the leadership.
  message.set_slow_voter_count(count_slow_voters(is_saturated_ ? kSlowVoterLimit - 1 : 0));
  if (follower.clock_offset) {
    message.set_follower_time_us(encode_time(context_.now + *follower.clock_offset));
  }
  message.set_typical_round_trip_us(context_.timeouts.get_typical_round_trip() / 1us);
  message.set_peak_round_trip_us(peak_round_trip_ / 1us);
  message.set_offers_snapshot(previous_index >= follower.next_index);
  if (message.offers_snapshot()) {
    message.set_term_start_index(first_index_);
    *message.mutable_term_starts() = log_.get_term_starts(previous_index);
  }
  if (includes_entries) {
    const uint64_t last_index = log_.encode_entries(
        follower.next_index, context_.options.max_batch_bytes, *message.mutable_entries());
    follower.batches_in_flight.push_back(last_index);
    follower.next_index = last_index + 1;
    follower.is_catching_up &= last_index < log_.get_last_index();
  }
  if (follower.is_recovering && follower.recovery_index != 0 &&
      follower.recovery_index <= commit_index) {
    message.set_incarnation(follower.incarnation);
    message.set_recovery_index(follower.recovery_index);
  }
  message.set_transfers_leadership(follower.node_id == transfer_target_id_ &&
                                   follower.next_index > log_.get_last_index());
  follower.response_timer.record_append(
      message.sequence(), includes_entries ? follower.next_index - 1 : 0, context_.now);
  follower.needs_message = false;
  follower.last_send_time = context_.now;
}

bool Leader::is_healthy(const Follower& follower) const {
  const Duration timeout = context_.options.election_timeout;
  return !follower.is_recovering && follower.match_index >= first_index_ &&
         follower.silent_time <= timeout && follower.lagging_time <= timeout;
}

uint32_t Leader::count_slow_voters(uint32_t saturated_count) const {
  uint32_t demoted_count = 0;
  for (const Follower& follower : followers_) {
    if ((follower.is_saturated || follower.is_demoted) && is_healthy(follower))
      ++(follower.is_saturated ? saturated_count : demoted_count);
  }
  if (saturated_count >= kSlowVoterLimit ||
      std::cmp_greater_equal(
          saturated_count + demoted_count,
          std::max<int>(kSlowVoterLimit, get_quorum_size(log_.get_membership())))) {
    return kSlowVoterLimit;
  }
  return std::min(saturated_count + demoted_count, kSlowVoterLimit - 1);
}

Duration Leader::compute_voter_median(Duration (ResponseTimer::*get_time)(TimePoint) const) const {
  absl::InlinedVector<Duration, 16> response_times{0s};
  for (const Follower& follower : followers_) {
    if (!follower.is_voter) continue;
    response_times.push_back((follower.response_timer.*get_time)(context_.now));
  }
  const auto median = response_times.begin() + response_times.size() / 2;
  std::ranges::nth_element(response_times, median);
  return *median;
}

Duration Leader::get_max_response_time() const {
  return 2 * compute_voter_median(&ResponseTimer::get_response_time) + kResponseTimeMargin;
}

bool Leader::is_fast_candidate(const Follower& follower, Duration max_response_time) const {
  return follower.is_voter && !follower.is_demoted && !follower.is_saturated &&
         is_healthy(follower) &&
         follower.response_timer.get_response_time(context_.now) <= max_response_time;
}

// A starved node is fast between its stalls.
bool Leader::is_steady(const Follower& follower) const {
  return follower.peak_response_time <= 2 * peak_round_trip_ + kResponseTimeMargin;
}

bool Leader::has_slow_disk() const {
  const Duration threshold = context_.timeouts.get_slow_leader_threshold();
  // With two voters, every quorum of a successor would contain this one.
  return threshold > 0s && log_.get_membership().voter_ids_size() > 2 &&
         disk_delay_.is_slow(context_.now, threshold) && !is_group_slow();
}

Duration Leader::get_silent_time(NodeId node_id) const {
  const auto follower = std::ranges::find(followers_, node_id, &Follower::node_id);
  return follower != followers_.end() ? follower->silent_time : Duration(0);
}

std::vector<NodeId> Leader::get_healthy_voters() const {
  std::vector<NodeId> node_ids{context_.node_id};
  for (const Follower& follower : followers_) {
    if (follower.is_voter && is_healthy(follower)) node_ids.push_back(follower.node_id);
  }
  return node_ids;
}

std::vector<NodeId> Leader::get_confirmed_members(uint64_t index, uint64_t sequence) const {
  std::vector<NodeId> node_ids;
  if (context_.state.get_durable_index() >= index) node_ids.push_back(context_.node_id);
  for (const Follower& follower : followers_) {
    if (!follower.is_recovering && follower.match_index >= index &&
        follower.acknowledged_sequence >= sequence &&
        follower.silent_time <= context_.options.election_timeout) {
      node_ids.push_back(follower.node_id);
    }
  }
  return node_ids;
}

std::vector<NodeId> Leader::get_transfer_targets() const {
  std::vector<const Follower*> candidates;
  for (const Follower& follower : followers_) {
    if (follower.is_voter && !follower.is_demoted && is_healthy(follower)) {
      candidates.push_back(&follower);
    }
  }
  const Duration max_response_time = get_max_response_time();
  std::ranges::sort(candidates, std::greater(), [&](const Follower* follower) {
    return std::tuple(is_fast_candidate(*follower, max_response_time), -follower->led_group_count,
                      follower->match_index, follower->acknowledged_sequence, follower->node_id);
  });
  std::vector<NodeId> node_ids;
  node_ids.reserve(candidates.size());
  for (const Follower* follower : candidates) node_ids.push_back(follower->node_id);
  return node_ids;
}

std::vector<NodeId> Leader::get_fast_transfer_targets() const {
  const Duration max_response_time = get_max_response_time();
  std::vector<NodeId> node_ids;
  for (const Follower& follower : followers_) {
    if (is_fast_candidate(follower, max_response_time) && is_steady(follower)) {
      node_ids.push_back(follower.node_id);
    }
  }
  return node_ids;
}

}  // namespace quorumfs::raft
