#include "client/write_lease.h"

#include "client/transient_error.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {
namespace {

constexpr Duration kRenewalInterval = kWriteLeaseTimeout / 3;
constexpr size_t kBatchWriteCount = 256;
// Recovery reads each fragment from its start offset, so a renewal is due after this many bytes.
constexpr uint64_t kMaxScanBytes = 4 << 20;
// For new segments and tokens, a new leader, and the end of the claim.
constexpr Duration kPollInterval = 100ms;
// Per partition. A new segment makes the renewals of all of a client's leases due at once.
constexpr uint64_t kMaxBackgroundRenewalCount = 2;
constexpr Duration kCommitTimeout = 2s;
constexpr Duration kRetryDelay = 20ms;
// This long before a write's deadline, an unanswered release is also sent through other replicas.
constexpr Duration kForwardingMargin = 300ms;

}  // namespace

WriteLease::Append::Append(std::shared_ptr<WriteLease> lease, uint64_t length)
    : lease_(std::move(lease)), write_(std::make_shared<Write>()) {
  const FileState& previous =
      lease_->writes_.empty() ? lease_->acknowledged_ : lease_->writes_.back()->file_state;
  const TimePoint now = lease_->runtime_.get_time();
  write_->stripe = {.lease_id = lease_->lease_id_, .file_offset = previous.size};
  write_->file_state = {previous.size + length, previous.version + 1,
                        (now.time_since_epoch() + lease_->wall_time_offset_) / 1ns};
  for (const Segment& leased : lease_->segments_) {
    write_->stripe.start_offsets.emplace_back(leased.segment->segment_id,
                                              leased.segment->next_fragment_offset);
  }
  lease_->writes_.push_back(write_);
  lease_->last_write_time_ = now;
  lease_->has_writes_ = true;
  lease_->has_large_writes_ |= length >= kLargeTransferBytes;
}

WriteLease::Append::~Append() {
  if (is_acknowledged() || !lease_->is_active()) return;
  if (!may_apply() && lease_->writes_.back() == write_) {
    lease_->writes_.pop_back();
  } else {
    lease_->start_release();
  }
}

LeasedStripe& WriteLease::Append::get_stripe() { return write_->stripe; }

bool WriteLease::Append::is_acknowledged() const {
  return lease_->acknowledged_.size >= write_->file_state.size;
}

bool WriteLease::Append::may_apply() const { return write_->extent || write_->stripe.was_sent; }

void WriteLease::Append::record_extent(proto::Extent extent) {
  extent.set_file_offset(write_->stripe.file_offset);
  write_->extent = std::move(extent);
  lease_->acknowledge_durable_writes();
}

Task<Result<std::optional<WriteResult>>> WriteLease::Append::wait_for_result(
    TimePoint release_time, Deadline deadline, bool waits_for_settlement) {
  if (!may_apply()) co_return std::nullopt;
  WriteLease& lease = *lease_;
  const auto is_decided = [&] { return is_acknowledged() || lease.has_ended_; };
  if (write_->extent) co_await lease.progress_.wait_until(is_decided, release_time);
  if (!is_decided()) {
    // Recovery could commit the stripe, so only the end of the lease decides the write.
    lease.start_release();
    TaskScope forwarding(lease.runtime_);
    if (!co_await lease.progress_.wait_until(is_decided, deadline - kForwardingMargin) &&
        lease.runtime_.get_time() >= lease.next_forwarding_time_) {
      lease.next_forwarding_time_ = deadline;
      forwarding.spawn(lease.send_release(kForwardLeaseRelease, deadline));
    }
    co_await lease.progress_.wait_until(is_decided, waits_for_settlement ? kNoDeadline : deadline);
  }
  const FileState& state = write_->file_state;
  if (is_acknowledged() && state.size > lease.incomplete_offset_) {
    co_return make_error(
        ErrorCode::kOutcomeUnknown,
        "recovery has committed the write to inode_id={}, possibly with fewer than {} shards",
        lease.inode_id_, kWriteQuorum);
  }
  if (is_acknowledged())
    co_return WriteResult{write_->stripe.file_offset, state.size, state.version};
  if (lease.has_final_size_) co_return std::nullopt;
  if (lease.is_inode_absent_) {
    co_return make_error(ErrorCode::kFileGone, "inode_id={} no longer exists", lease.inode_id_);
  }
  co_return make_error(ErrorCode::kOutcomeUnknown,
                       "partition {} has not reported how the write lease of inode_id={} ended",
                       get_inode_partition(lease.inode_id_), lease.inode_id_);
}

WriteLease::WriteLease(const Context& context) : context_(context) {}

void WriteLease::record_grant(const proto::InodeAttributes& attributes,
                              PartitionId granting_partition_id) {
  inode_id_ = attributes.inode_id();
  acknowledged_ = {attributes.size(), attributes.version(), attributes.mtime_ns()};
  committed_size_ = attributes.size();
  if (granting_partition_id == get_inode_partition(inode_id_)) {
    leader_id_ = context_.group_client.get_presumed_leader(granting_partition_id);
  }
  // The leader read its clock between the request and now. This client's wall clock only selects
  // the point in that interval.
  const TimePoint now = runtime_.get_time();
  const Duration grant_age = std::clamp<Duration>(
      Duration(runtime_.get_wall_time_ns() - attributes.ctime_ns()), 0s, now - renewal_time_);
  wall_time_offset_ = Duration(attributes.ctime_ns()) + grant_age - now.time_since_epoch();
}

bool WriteLease::can_append(uint64_t offset, uint64_t length) const {
  const uint64_t size = writes_.empty() ? acknowledged_.size : writes_.back()->file_state.size;
  return is_active() && runtime_.get_time() < renewal_time_ + kWriteLeaseTimeout &&
         (offset == kAppendOffset || offset == size) && length <= kMaxStripeLength &&
         size <= kMaxFileSize - length && writes_.size() < kMaxLeasedWriteCount;
}

void WriteLease::add_acknowledged_writes(proto::InodeAttributes& attributes) const {
  if (attributes.size() >= acknowledged_.size) return;
  attributes.set_allocated_bytes(attributes.allocated_bytes() + acknowledged_.size -
                                 attributes.size());
  attributes.set_size(acknowledged_.size);
  attributes.set_version(acknowledged_.version);
  attributes.set_mtime_ns(acknowledged_.mtime_ns);
  attributes.set_ctime_ns(acknowledged_.mtime_ns);
}

Task<bool> WriteLease::commit_acknowledged_writes(Deadline deadline) {
  requested_size_ = acknowledged_.size;
  renewal_wakeup_.notify_all();
  return progress_.wait_until(
      [this, size = requested_size_] { return committed_size_ >= size || has_ended_; }, deadline);
}

void WriteLease::start_release() {
  if (!release_started_.is_set()) needs_final_size_ = acknowledged_count_ < writes_.size();
  release_started_.set();
}

void WriteLease::request_release() {
  if (hold_count_ == 0) return start_release();
  is_release_deferred_ = true;
}

Task<bool> WriteLease::wait_until_ended(Deadline deadline) {
  return progress_.wait_until([this] { return has_ended_; }, deadline);
}

const WriteLease::Segment* WriteLease::find_segment(const std::vector<Segment>& segments,
                                                    SegmentId segment_id) {
  const auto found = std::ranges::find(
      segments, segment_id, [](const Segment& entry) { return entry.segment->segment_id; });
  return found == segments.end() ? nullptr : &*found;
}

std::vector<WriteLease::Segment> WriteLease::list_current_segments(size_t committed_count) const {
  std::vector<Segment> segments;
  // A log's lease would otherwise be renewed for the bytes of other files' large writes.
  for (auto& segment : context_.data_path.list_leasable_segments(
           /*includes_large=*/has_large_writes_ || !has_writes_ || get_age() < kRenewalInterval)) {
    const uint64_t start_offset =
        committed_count < writes_.size()
            ? writes_[committed_count]->stripe.find_start_offset(segment->segment_id).value_or(0)
            : segment->next_fragment_offset;
    segments.push_back({segment, segment->latest_tokens, start_offset});
  }
  return segments;
}

proto::WriteLease WriteLease::make_lease_message(const std::vector<Segment>& segments) const {
  proto::WriteLease message;
  message.set_lease_id(lease_id_);
  for (const Segment& leased : segments) {
    proto::LeasedSegment& segment = *message.add_segments();
    segment.set_segment_id(leased.segment->segment_id);
    segment.set_start_offset(leased.start_offset);
    for (int i = 0; i < kShardCount; ++i) {
      segment.add_node_ids(leased.segment->members[i]->peer.node_id);
      segment.add_incarnations(leased.tokens[i].incarnation);
    }
  }
  return message;
}

proto::CommitLeasedWritesRequest WriteLease::make_commit_request() const {
  proto::CommitLeasedWritesRequest request;
  request.set_inode_id(inode_id_);
  request.set_lease_id(lease_id_);
  for (const auto& write : writes_) {
    const std::optional<proto::Extent>& extent = write->extent;
    if (!extent) break;
    *request.add_extents() = *extent;
    request.set_mtime_ns(write->file_state.mtime_ns);
  }
  return request;
}

bool WriteLease::has_token_quorum(const Write& write) const {
  const Segment* leased =
      write.extent ? find_segment(segments_, write.extent->segment_id()) : nullptr;
  if (leased == nullptr) return false;
  int match_count = 0;
  for (int i = 0; i < kShardCount; ++i) {
    const FenceToken& token = write.stripe.tokens[i];
    if (token.incarnation != 0 && token == leased->tokens[i]) ++match_count;
  }
  return match_count >= kWriteQuorum;
}

void WriteLease::acknowledge_durable_writes() {
  while (is_active() && acknowledged_count_ < writes_.size() &&
         has_token_quorum(*writes_[acknowledged_count_])) {
    acknowledged_ = writes_[acknowledged_count_++]->file_state;
    context_.leased_write_counter.Increment();
    progress_.notify_all();
  }
  if (is_commit_due()) renewal_wakeup_.notify_all();
}

void WriteLease::record_committed_size(uint64_t size, prometheus::Counter& fallback_counter) {
  committed_size_ = size;
  for (; !writes_.empty() && writes_.front()->file_state.size <= size; writes_.pop_front()) {
    if (acknowledged_count_ > 0) {
      --acknowledged_count_;
    } else {
      acknowledged_ = writes_.front()->file_state;
      fallback_counter.Increment();
    }
  }
  progress_.notify_all();
}

bool WriteLease::has_blocked_write() const {
  return acknowledged_count_ < writes_.size() && writes_[acknowledged_count_]->extent &&
         writes_[acknowledged_count_]->stripe.was_sent;
}

bool WriteLease::is_commit_due() const {
  const bool is_write_waiting =
      acknowledged_count_ < writes_.size() && writes_[acknowledged_count_]->extent;
  return is_write_waiting || requested_size_ > committed_size_ ||
         acknowledged_count_ >= kBatchWriteCount;
}

bool WriteLease::is_renewal_due() const {
  const auto is_outdated = [this](const Segment& current) {
    const Segment* leased = find_segment(segments_, current.segment->segment_id);
    return leased == nullptr || leased->tokens != current.tokens ||
           current.start_offset - leased->start_offset > kMaxScanBytes;
  };
  // Frequent renewals postpone the revocation of a recalled lease.
  const Duration interval = is_release_deferred_ ? kPollInterval / 2 : kRenewalInterval;
  return is_commit_due() || runtime_.get_time() >= renewal_time_ + interval ||
         leader_id_ != context_.group_client.get_presumed_leader(get_inode_partition(inode_id_)) ||
         std::ranges::any_of(list_current_segments(writes_.size()), is_outdated);
}

Task<void> WriteLease::run_commits() {
  TaskScope renewals(runtime_);
  renewals.spawn(run_renewals());
  co_await release_started_.wait();
  // The release repeats the extents of a renewal in flight.
  renewals.cancel_all();
  while (!has_ended_) {
    co_await send_release(kReleaseWriteLease, runtime_.get_time() + kCommitTimeout);
    if (!has_ended_) co_await runtime_.sleep_for(runtime_.add_jitter(kRetryDelay));
  }
}

Task<void> WriteLease::run_renewals() {
  Semaphore& slots =
      context_.renewal_slots.try_emplace(get_inode_partition(inode_id_), kMaxBackgroundRenewalCount)
          .first->second;
  std::optional<Semaphore::Permit> slot;
  const auto acquire_slot = [&]() -> Task<void> {
    slot = co_await slots.acquire();
    renewal_wakeup_.notify_all();
  };
  TaskScope acquisition(runtime_);
  while (is_active()) {
    const TimePoint now = runtime_.get_time();
    if ((claim_ && claim_->expired()) || now - last_write_time_ >= kWriteLeaseTimeout) {
      request_release();
    }
    const bool is_due = is_active() && is_renewal_due();
    if (is_due && (slot || is_commit_due() || is_release_deferred_)) {
      acquisition.cancel_all();
      co_await send_renewal();
      slot.reset();
    } else {
      slot.reset();
      if (is_due && acquisition.get_task_count() == 0) acquisition.spawn(acquire_slot());
      // The tasks of all leases wake at the same time.
      co_await renewal_wakeup_.wait(now + kPollInterval - now.time_since_epoch() % kPollInterval);
    }
  }
}

Task<void> WriteLease::send_renewal() {
  proto::CommitLeasedWritesRequest request = make_commit_request();
  const int write_count = request.extents_size();
  const uint64_t size =
      write_count > 0 ? writes_[write_count - 1]->file_state.size : committed_size_;
  std::vector<Segment> segments = list_current_segments(write_count);
  request.mutable_segments()->Swap(make_lease_message(segments).mutable_segments());
  request.set_renewal_sequence(++renewal_sequence_);
  // Until the response, recovery may use either list.
  for (Segment& leased : segments_) {
    const Segment* renewed = find_segment(segments, leased.segment->segment_id);
    for (int i = 0; i < kShardCount; ++i) {
      if (renewed == nullptr || renewed->tokens[i] != leased.tokens[i]) leased.tokens[i] = {};
    }
  }

  const PartitionId partition_id = get_inode_partition(inode_id_);
  const TimePoint start_time = runtime_.get_time();
  const auto response = co_await context_.group_client.call(
      partition_id, kCommitLeasedWrites, std::move(request), start_time + kCommitTimeout);
  if (!response && is_transient_error(response.error())) {
    co_await runtime_.sleep_for(runtime_.add_jitter(kRetryDelay));
  } else if (!response || !response->is_renewed()) {
    start_release();
  } else {
    segments_ = std::move(segments);
    renewal_time_ = start_time;
    leader_id_ = context_.group_client.get_presumed_leader(partition_id);
    record_committed_size(size, context_.renewal_fallback_counter);
    acknowledge_durable_writes();
  }
}

Task<void> WriteLease::send_release(CommitMethod method, Deadline deadline) {
  proto::CommitLeasedWritesRequest request = make_commit_request();
  request.set_ends_lease(true);
  request.set_keeps_final_size(needs_final_size_);
  const auto response = co_await context_.group_client.call(get_inode_partition(inode_id_), method,
                                                            std::move(request), deadline);
  if (!response || std::exchange(has_ended_, true)) co_return;
  has_final_size_ = response->has_final_size();
  is_inode_absent_ = response->is_inode_absent();
  if (response->has_incomplete_offset()) incomplete_offset_ = response->incomplete_offset();
  record_committed_size(response->final_size(), context_.release_fallback_counter);
}

}  // namespace quorumfs
