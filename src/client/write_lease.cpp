#include "client/write_lease.h"

namespace quorumfs {
namespace {

constexpr Duration kBatchInterval = 1s;
constexpr size_t kBatchExtentCount = 256;
constexpr size_t kMaxUncommittedExtentCount = 3 * kBatchExtentCount;
constexpr Duration kIdleTimeout = 2s;
constexpr Duration kCommitTimeout = 2s;
constexpr Duration kRetryDelay = 20ms;
constexpr Duration kMaxPredecessorWait = 100ms;

}  // namespace

WriteLease::Append::Append(std::shared_ptr<WriteLease> lease, uint64_t length)
    : lease_(std::move(lease)),
      end_offset_(lease_->last_result_->file_size + length),
      stripe_{.lease_id = lease_->lease_id_, .file_offset = end_offset_ - length} {
  lease_->is_write_in_flight_ = true;
  lease_->last_write_time_ = lease_->runtime_.get_time();
  for (Segment& leased : lease_->segments_) {
    leased.start_offset = leased.segment->next_fragment_offset;
  }
}

WriteLease::Append::~Append() {
  lease_->is_write_in_flight_ = false;
  lease_->write_finished_.notify_all();
  const bool is_acknowledged = lease_->last_result_->file_size == end_offset_;
  if (lease_->is_releasing_ || (stripe_.was_sent && !is_acknowledged)) lease_->start_release();
}

std::optional<WriteResult> WriteLease::Append::try_acknowledge(proto::Extent extent) {
  const bool has_quorum = lease_->has_token_quorum(extent.segment_id(), stripe_.tokens);
  extent.set_file_offset(stripe_.file_offset);
  lease_->uncommitted_extents_.push_back(std::move(extent));
  if (!has_quorum || !lease_->is_valid()) return std::nullopt;
  if (lease_->uncommitted_extents_.size() >= kBatchExtentCount) lease_->commit_wakeup_.notify_all();
  lease_->last_result_ = make_result();
  return lease_->last_result_;
}

Task<Result<std::optional<WriteResult>>> WriteLease::Append::settle_write(Deadline deadline) {
  lease_->is_write_in_flight_ = false;
  lease_->needs_final_size_ = true;
  lease_->start_release();
  co_await lease_->released_.wait(deadline);
  if (!lease_->final_size_) {
    co_return make_error(ErrorCode::kOutcomeUnknown,
                         "partition {} has not reported how the write lease of inode_id={} ended",
                         get_inode_partition(lease_->inode_id_), lease_->inode_id_);
  }
  if (*lease_->final_size_ < end_offset_) co_return std::nullopt;
  co_return make_result();
}

WriteResult WriteLease::Append::make_result() const {
  return {stripe_.file_offset, end_offset_, lease_->last_result_->version + 1};
}

WriteLease::WriteLease(Runtime& runtime, GroupClient& group_client, InodeId inode_id,
                       const std::vector<std::shared_ptr<const OpenSegment>>& segments)
    : runtime_(runtime),
      group_client_(group_client),
      inode_id_(inode_id),
      lease_id_(runtime.get_random() | 1),
      expiry_time_(runtime.get_time() + kWriteLeaseTimeout),
      last_write_time_(runtime.get_time()) {
  for (const auto& segment : segments) {
    segments_.push_back({segment, segment->latest_tokens, segment->next_fragment_offset});
  }
}

proto::WriteLease WriteLease::make_request() const {
  proto::WriteLease request;
  request.set_lease_id(lease_id_);
  for (const Segment& leased : segments_) {
    proto::LeasedSegment& segment = *request.add_segments();
    segment.set_segment_id(leased.segment->segment_id);
    segment.set_start_offset(leased.start_offset);
    for (int i = 0; i < kShardCount; ++i) {
      segment.add_node_ids(leased.segment->members[i]->peer.node_id);
      segment.add_incarnations(leased.tokens[i].incarnation);
    }
  }
  return request;
}

void WriteLease::record_grant(const WriteResult& result) { last_result_ = result; }

Task<bool> WriteLease::wait_until_appendable(uint64_t offset) {
  // Two rounds are faster than a longer queue.
  if (is_write_in_flight_ && !write_finished_.has_waiters()) {
    co_await write_finished_.wait(runtime_.get_time() + kMaxPredecessorWait);
  }
  const bool is_at_end =
      last_result_ && (offset == kAppendOffset || offset == last_result_->file_size);
  const bool has_room = uncommitted_extents_.size() < kMaxUncommittedExtentCount;
  co_return is_valid() && !is_write_in_flight_ && is_at_end && has_room;
}

void WriteLease::start_release() {
  is_releasing_ = true;
  commit_wakeup_.notify_all();
}

bool WriteLease::has_token_quorum(SegmentId segment_id, const FenceTokens& tokens) const {
  const auto leased = std::ranges::find(
      segments_, segment_id, [](const Segment& entry) { return entry.segment->segment_id; });
  if (leased == segments_.end()) return false;
  int match_count = 0;
  for (int i = 0; i < kShardCount; ++i) {
    if (tokens[i].incarnation != 0 && tokens[i] == leased->tokens[i]) ++match_count;
  }
  return match_count >= kWriteQuorum;
}

Task<void> WriteLease::run_commits() {
  while (true) {
    co_await commit_wakeup_.wait_until(
        [this] { return is_releasing_ || uncommitted_extents_.size() >= kBatchExtentCount; },
        runtime_.get_time() + kBatchInterval);
    const TimePoint start_time = runtime_.get_time();
    if (!is_valid() || start_time - last_write_time_ >= kIdleTimeout) break;
    const auto batch_length = std::ssize(uncommitted_extents_);
    if (batch_length == 0) continue;
    const auto response = co_await send_commit(/*ends_lease=*/false);
    if (!response || !response->is_renewed()) break;
    uncommitted_extents_.erase(uncommitted_extents_.begin(),
                               uncommitted_extents_.begin() + batch_length);
    expiry_time_ = start_time + kWriteLeaseTimeout;
  }

  is_releasing_ = true;
  co_await commit_wakeup_.wait_until([this] { return !is_write_in_flight_; });
  Result<proto::CommitLeasedWritesResponse> response;
  while (!(response = co_await send_commit(/*ends_lease=*/true))) {
    co_await runtime_.sleep_for(runtime_.add_jitter(kRetryDelay));
  }
  if (response->has_final_size()) final_size_ = response->final_size();
  released_.set();
}

Task<Result<proto::CommitLeasedWritesResponse>> WriteLease::send_commit(bool ends_lease) {
  proto::CommitLeasedWritesRequest request;
  request.set_inode_id(inode_id_);
  request.set_lease_id(lease_id_);
  request.mutable_extents()->Add(uncommitted_extents_.begin(), uncommitted_extents_.end());
  for (const Segment& leased : segments_) request.add_start_offsets(leased.start_offset);
  request.set_ends_lease(ends_lease);
  request.set_keeps_final_size(needs_final_size_);
  return group_client_.call(get_inode_partition(inode_id_),
                            ends_lease ? kReleaseWriteLease : kCommitLeasedWrites,
                            std::move(request), runtime_.get_time() + kCommitTimeout);
}

}  // namespace quorumfs
