#include "metadata/sessions/read_lease_grantor.h"

#include <absl/hash/hash.h>

#include "metadata/proposal.h"
#include "protocol/session_methods.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxInodeCount = 1 << 16;
constexpr size_t kMaxLeaseCount = 1 << 22;
// A client with more unreleased recalls gets no further leases.
constexpr size_t kMaxUnreleasedCount = 1024;
// An inode without a grant is kept for at most this long.
constexpr Duration kMaxIdleTime = 5min;
constexpr Duration kExpiryInterval = 1s;
// Inodes and leases that are visited per interval.
constexpr int64_t kExpiryBatchLength = 2048;
// After it, a read is answered without a lease, before its client would ask another replica.
constexpr Duration kMaxAdditionWait = 7ms;
constexpr Duration kMaxBarrierAge = 10ms;
constexpr Duration kProposalTimeout = 1s;
constexpr Duration kRetryDelay = 10ms;

}  // namespace

uint64_t hash_entry_name(InodeId directory_id, std::string_view name) {
  return absl::HashOf(directory_id, name) | 1;
}

ReadLeaseGrantor::ReadLeaseGrantor(Replica& replica, Partition& partition,
                                   ClientSessionTable& sessions, Duration directory_lease_duration)
    : runtime_(replica.get_runtime()),
      replica_(replica),
      partition_(partition),
      sessions_(sessions),
      directory_lease_duration_(directory_lease_duration),
      term_(replica.get_term()),
      start_time_(runtime_.get_time()),
      grant_counter_(runtime_.get_metrics().get_counter("metadata_read_lease_grants_total",
                                                        "Read leases that this node granted")),
      recall_counter_(runtime_.get_metrics().get_counter(
          "metadata_read_lease_recalls_total", "Unexpired read leases that this node recalled")),
      timeout_counter_(runtime_.get_metrics().get_counter(
          "metadata_read_lease_timeouts_total",
          "Recalled read leases that expired without a release")),
      tasks_(runtime_) {}

ReadLeaseGrantor::~ReadLeaseGrantor() {
  tasks_.cancel_all();
  if (proposed_addition_) proposed_addition_->finished.set();
  if (next_addition_) next_addition_->finished.set();
  for (const auto& [inode_id, change] : holder_changes_) change->finished.set();
  partition_.get_read_lease_queue().notify_all();
}

double ReadLeaseGrantor::get_utilization() const {
  return std::max(static_cast<double>(get_table().get_inodes().size()) / kMaxInodeCount,
                  static_cast<double>(lease_count_) / kMaxLeaseCount);
}

bool ReadLeaseGrantor::is_recorded(const LeaseCandidate& candidate) const {
  const auto record = get_table().get_inodes().find(candidate.inode_id);
  return record != get_table().get_inodes().end() &&
         std::cmp_greater_equal(record->second, directory_lease_duration_ / 1ms);
}

bool ReadLeaseGrantor::may_grant(const LeaseCandidate& candidate) const {
  const auto inode = inodes_.find(candidate.inode_id);
  const auto backoff = backoff_end_times_.find(candidate.inode_id);
  return (inode == inodes_.end() || inode->second.state == LeasedInode::State::kGranting) &&
         (backoff == backoff_end_times_.end() || backoff->second <= runtime_.get_time()) &&
         !holder_changes_.contains(candidate.inode_id) && directory_lease_duration_ > 0s &&
         lease_count_ < kMaxLeaseCount;
}

bool ReadLeaseGrantor::is_grantable(const LeaseCandidate& candidate) const {
  return is_recorded(candidate) && may_grant(candidate);
}

ReadLeaseGrantor::LeasedInode& ReadLeaseGrantor::get_leased_inode(InodeId inode_id) {
  return inodes_.try_emplace(inode_id, LeasedInode{.grant_time = runtime_.get_time()})
      .first->second;
}

Task<bool> ReadLeaseGrantor::add_to_table(const std::vector<LeaseCandidate>& candidates) {
  std::shared_ptr<Addition> addition;
  for (const LeaseCandidate& candidate : candidates) {
    if (is_recorded(candidate) || !may_grant(candidate) || get_utilization() >= 1) {
      continue;
    }
    if (!next_addition_) {
      next_addition_ = std::make_shared<Addition>();
      next_addition_->command.mutable_update_read_leases()->set_duration_ms(
          directory_lease_duration_ / 1ms);
      if (!proposed_addition_) tasks_.spawn(propose_additions());
    }
    addition = next_addition_;
    if (!addition->inode_ids.insert(candidate.inode_id).second) continue;
    addition->command.mutable_update_read_leases()->add_added_directory_ids(candidate.inode_id);
  }
  return wait_for_addition(std::move(addition), runtime_.get_time() + kMaxAdditionWait);
}

Task<bool> ReadLeaseGrantor::wait_for_addition(std::shared_ptr<Addition> addition,
                                               Deadline deadline) {
  if (addition == nullptr) co_return false;
  co_await addition->finished.wait(deadline);
  co_return addition->is_applied;
}

Task<void> ReadLeaseGrantor::propose_additions() {
  while ((proposed_addition_ = std::exchange(next_addition_, nullptr))) {
    const Result<proto::Empty> result = co_await propose_command(
        replica_, std::move(proposed_addition_->command), runtime_.get_time() + kProposalTimeout);
    proposed_addition_->is_applied = result.has_value();
    proposed_addition_->finished.set();
    partition_.get_read_lease_queue().notify_all();
  }
}

void ReadLeaseGrantor::record_barrier(TimePoint start_time) {
  barrier_time_ = std::max(barrier_time_, start_time);
}

bool ReadLeaseGrantor::are_current(const std::vector<LeaseCandidate>& candidates) const {
  // A renewal this long after a barrier still ends before a successor removes an inode. It uses
  // half of the part of a lease that clients leave unused.
  const Duration max_barrier_age =
      std::min(kMaxBarrierAge, directory_lease_duration_ / kLeaseMarginDivisor / 2);
  return replica_.get_term() == term_ && runtime_.get_time() < barrier_time_ + max_barrier_age &&
         std::ranges::all_of(candidates, std::bind_front(&ReadLeaseGrantor::is_grantable, this));
}

std::optional<proto::ReadLeaseStatus> ReadLeaseGrantor::grant_leases(
    const proto::ReadLeaseRequest& request, const std::vector<LeaseCandidate>& candidates,
    uint64_t connection_id) {
  // The barrier may have been confirmed by a successor.
  if (replica_.get_term() != term_) return std::nullopt;
  if (!sessions_.find_session(request.client_id()) &&
      std::ranges::none_of(candidates, std::bind_front(&ReadLeaseGrantor::is_grantable, this))) {
    return std::nullopt;
  }
  ClientSession& session = sessions_.renew_session(request.client_id());
  session.record_release(request);
  if (session.has_released_all_leases()) return std::nullopt;
  session.record_connection(connection_id);
  session.lease_renewal_time = runtime_.get_time();
  proto::ReadLeaseStatus status = session.make_lease_status();
  status.set_directory_duration_ms(directory_lease_duration_ / 1ms);
  for (const LeaseCandidate& candidate : candidates) {
    if (!is_grantable(candidate) || session.get_unreleased_count() > kMaxUnreleasedCount) continue;
    add_lease(candidate, request.client_id());
    status.add_granted_inode_ids(candidate.inode_id);
  }
  return status;
}

void ReadLeaseGrantor::add_lease(const LeaseCandidate& candidate, uint64_t client_id) {
  LeasedInode& inode = get_leased_inode(candidate.inode_id);
  inode.grant_time = runtime_.get_time();
  if (inode.client_ids.insert(client_id).second) {
    ++lease_count_;
    grant_counter_.Increment();
  }
  if (candidate.entry_hash != 0 && candidate.entry_hash != inode.entry_hash) {
    inode_ids_by_entry_hash_.erase(std::exchange(inode.entry_hash, candidate.entry_hash));
    inode_ids_by_entry_hash_[candidate.entry_hash] = candidate.inode_id;
  }
}

InodeId ReadLeaseGrantor::find_entry_inode(InodeId directory_id, std::string_view name) const {
  const auto found = inode_ids_by_entry_hash_.find(hash_entry_name(directory_id, name));
  return found == inode_ids_by_entry_hash_.end() ? 0 : found->second;
}

bool ReadLeaseGrantor::recall_leases(InodeId inode_id) {
  for (const Addition* addition : {proposed_addition_.get(), next_addition_.get()}) {
    if (addition != nullptr && addition->inode_ids.contains(inode_id)) return false;
  }
  const auto record = get_table().get_inodes().find(inode_id);
  if (record == get_table().get_inodes().end()) return true;
  LeasedInode& inode = get_leased_inode(inode_id);
  if (inode.state == LeasedInode::State::kGranting) {
    inode.state = LeasedInode::State::kRecalling;
    tasks_.spawn(wait_for_holders(inode_id, std::chrono::milliseconds(record->second)));
  }
  return inode.state == LeasedInode::State::kRemoving;
}

bool ReadLeaseGrantor::is_only_holder(InodeId inode_id, uint64_t client_id) const {
  const auto record = get_table().get_inodes().find(inode_id);
  const auto inode = inodes_.find(inode_id);
  return record != get_table().get_inodes().end() && inode != inodes_.end() &&
         inode->second.state == LeasedInode::State::kGranting &&
         inode->second.client_ids.size() == inode->second.client_ids.count(client_id) &&
         runtime_.get_time() >= start_time_ + std::chrono::milliseconds(record->second);
}

Task<Result<std::string>> ReadLeaseGrantor::propose_holder_change(InodeId inode_id,
                                                                  std::string command,
                                                                  Deadline deadline) {
  const auto change = std::make_shared<HolderChange>();
  // The end of the term cancels this task, so no later term appends the command.
  tasks_.spawn(
      run_holder_change(holder_changes_.emplace(inode_id, change), std::move(command), deadline));
  co_await change->finished.wait();
  co_return std::move(change->result);
}

Task<void> ReadLeaseGrantor::run_holder_change(HolderChanges::iterator position,
                                               std::string command, Deadline deadline) {
  const auto [inode_id, change] = *position;
  change->result = co_await replica_.propose(std::move(command), deadline);
  // The command may still apply, but not after the inode's removal from the table.
  if (has_error(change->result, ErrorCode::kOutcomeUnknown)) recall_leases(inode_id);
  holder_changes_.erase(position);
  change->finished.set();
}

Task<void> ReadLeaseGrantor::wait_for_holders(InodeId inode_id, Duration lease_duration) {
  struct Recall {
    std::shared_ptr<ClientSession> holder;
    uint64_t recall_count = 0;
    TimePoint expiry_time;
  };
  std::vector<Recall> recalls;
  for (const uint64_t client_id : std::exchange(inodes_.at(inode_id).client_ids, {})) {
    --lease_count_;
    const std::shared_ptr<ClientSession> holder = sessions_.find_session(client_id);
    if (!holder) continue;
    const TimePoint expiry_time = holder->lease_renewal_time + lease_duration;
    const uint64_t recall_count = holder->add_recall(inode_id, expiry_time);
    if (expiry_time > runtime_.get_time()) recalls.push_back({holder, recall_count, expiry_time});
  }
  recall_counter_.Increment(static_cast<double>(recalls.size()));
  for (const Recall& recall : recalls) {
    const bool is_released =
        co_await recall.holder->wait_for_release(recall.recall_count, recall.expiry_time);
    if (!is_released) timeout_counter_.Increment();
  }
  if (runtime_.get_time() < start_time_ + lease_duration) {
    co_await runtime_.sleep_until(start_time_ + lease_duration);
  }
  if (released_inode_ids_.empty()) tasks_.spawn(propose_removals());
  released_inode_ids_.push_back(inode_id);
}

// The inodes get no lease until an attempt has succeeded, because a failed one may still apply.
Task<void> ReadLeaseGrantor::propose_removals() {
  const std::vector<InodeId> inode_ids = std::exchange(released_inode_ids_, {});
  proto::PartitionCommand command;
  for (const InodeId inode_id : inode_ids) {
    inodes_.at(inode_id).state = LeasedInode::State::kRemoving;
    command.mutable_update_read_leases()->add_removed_inode_ids(inode_id);
  }
  // The waiting mutations resume after the proposal, and share its round of replication.
  partition_.get_read_lease_queue().notify_all();
  while (!co_await propose_command(replica_, command, runtime_.get_time() + kProposalTimeout)) {
    co_await runtime_.sleep_for(kRetryDelay);
  }
  for (const InodeId inode_id : inode_ids) {
    inode_ids_by_entry_hash_.erase(inodes_.extract(inode_id).mapped().entry_hash);
  }
}

Task<void> ReadLeaseGrantor::run_background_work() {
  tasks_.spawn(expire_unused_state());
  while (true) {
    for (const InodeId inode_id : get_table().get_contended_inodes()) {
      // Readers would otherwise get new leases before the mutation's next attempt.
      backoff_end_times_[inode_id] = runtime_.get_time() + kReadLeaseBackoff;
      recall_leases(inode_id);
    }
    co_await partition_.get_read_lease_queue().wait();
  }
}

Task<void> ReadLeaseGrantor::expire_unused_state() {
  for (InodeId next_inode_id = 0;;) {
    co_await runtime_.sleep_for(kExpiryInterval);
    const TimePoint now = runtime_.get_time();
    absl::erase_if(backoff_end_times_, [&](const auto& entry) { return entry.second <= now; });

    // The idle time shrinks to 0 as the table fills.
    const auto idle_time_limit = kMaxIdleTime * (1 - get_utilization());
    const auto& records = get_table().get_inodes();
    auto record = records.lower_bound(next_inode_id);
    for (int64_t budget = kExpiryBatchLength; budget-- > 0 && record != records.end(); ++record) {
      const LeasedInode& inode = get_leased_inode(record->first);
      if (now - inode.grant_time <= idle_time_limit) continue;
      budget -= std::ssize(inode.client_ids);
      recall_leases(record->first);
    }
    next_inode_id = record == records.end() ? 0 : record->first;
  }
}

}  // namespace quorumfs
