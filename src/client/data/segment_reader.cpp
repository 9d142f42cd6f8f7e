#include "client/data/segment_reader.h"

#include <algorithm>
#include <tuple>

namespace quorumfs {
namespace {

// A slice needs at most two ranges of a fragment, so a request has at most 1,024.
constexpr size_t kMaxBatchSliceCount = 512;
constexpr uint64_t kMaxBatchFragmentBytes = 512 << 10;
constexpr uint64_t kBatchOverheadBytes = 64 << 10;
constexpr Duration kFirstAttemptTimeout = 3s;
constexpr Duration kMaxAttemptTimeout = 1min;
constexpr Duration kFirstRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 500ms;

// Returns an upper bound on what `slice` adds to the request for one fragment.
uint64_t estimate_fragment_bytes(const StripeSlice& slice) {
  const uint64_t cell_count = slice.data_range.get_length() / kCellDataLength + 3;
  return std::min<uint64_t>(get_shard_length(slice.stripe_length), cell_count * kCellLength);
}

// Returns the number of leading `slices` that form one batch.
size_t get_batch_length(std::span<const StripeSlice> slices) {
  uint64_t fragment_bytes = 0;
  size_t length = 0;
  for (const StripeSlice& slice : slices) {
    fragment_bytes += estimate_fragment_bytes(slice);
    if (length > 0 && (slice.segment_id != slices.front().segment_id ||
                       length == kMaxBatchSliceCount || fragment_bytes > kMaxBatchFragmentBytes)) {
      break;
    }
    ++length;
  }
  return length;
}

uint64_t get_data_length(std::span<const StripeSlice> slices) {
  uint64_t length = 0;
  for (const StripeSlice& slice : slices) length += slice.data_range.get_length();
  return length;
}

Lane choose_lane(std::span<const StripeSlice> slices) {
  return get_data_length(slices) < kLargeTransferBytes ? Lane::kSmallData : Lane::kBulk;
}

}  // namespace

SegmentReader::SegmentReader(DataPathContext& context, NodeHealthTable& health,
                             LayoutCache& layouts)
    : context_(context), layouts_(layouts), reads_(context, health) {}

Task<Result<void>> SegmentReader::read_slices(std::vector<StripeSlice> slices, char* output,
                                              ReadDeadline deadline) {
  std::ranges::sort(slices, {}, [](const StripeSlice& slice) {
    return std::tuple(slice.segment_id, slice.fragment_offset, slice.data_range.begin);
  });
  std::vector<SegmentId> segment_ids;
  for (const StripeSlice& slice : slices) {
    if (segment_ids.empty() || segment_ids.back() != slice.segment_id) {
      segment_ids.push_back(slice.segment_id);
    }
  }
  QFS_CO_ASSIGN_OR_RETURN(const auto layouts,
                          co_await layouts_.get_layouts(segment_ids, deadline.get_time()));

  std::vector<Task<Result<void>>> reads;
  for (std::span<const StripeSlice> rest = slices; !rest.empty();) {
    const size_t length = get_batch_length(rest);
    const size_t layout_index =
        std::ranges::lower_bound(segment_ids, rest.front().segment_id) - segment_ids.begin();
    reads.push_back(
        read_within_window({rest.first(length), layouts[layout_index], output}, deadline));
    rest = rest.subspan(length);
  }
  if (reads.size() == 1) co_return co_await reads.front();
  Result<void> outcome;
  size_t pending_count = reads.size();
  Event has_ended;
  const auto run_read = [&](Task<Result<void>> read) -> Task<void> {
    Result<void> result = co_await read;
    // The other batches would each wait for their own timeout.
    const bool has_timed_out = !result && context_.runtime.get_time() >= deadline.get_time();
    // After kSegmentReclaimed the caller starts again, and may not need the other ranges.
    if (!result && !has_error(outcome, ErrorCode::kSegmentReclaimed)) outcome = std::move(result);
    if (--pending_count == 0 || has_timed_out) has_ended.set();
  };
  TaskScope scope(context_.runtime);
  for (Task<Result<void>>& read : reads) scope.spawn(run_read(std::move(read)));
  if (pending_count > 0) co_await has_ended.wait();
  co_return outcome;
}

Task<Result<void>> SegmentReader::read_within_window(Batch batch, ReadDeadline deadline) {
  uint64_t cost = kBatchOverheadBytes;
  for (const StripeSlice& slice : batch.slices) {
    cost += kDataShardCount * estimate_fragment_bytes(slice);
  }
  ReadWindow::Permit permit(reads_.window, choose_lane(batch.slices),
                            batch.slices.front().segment_id, get_data_length(batch.slices), cost);
  QFS_CO_RETURN_IF_ERROR(co_await permit.wait_for_admission(deadline));
  batch.permit = &permit;
  co_return co_await read_batch(std::move(batch), deadline);
}

Task<Result<void>> SegmentReader::read_batch(Batch batch, ReadDeadline& deadline) {
  Runtime& runtime = context_.runtime;
  const SegmentId segment_id = batch.slices.front().segment_id;
  const Lane lane = choose_lane(batch.slices);
  const bool has_several_stripes =
      batch.slices.front().fragment_offset != batch.slices.back().fragment_offset;
  using StallPolicy = BatchRead::StallPolicy;
  StallPolicy stall_policy = has_several_stripes ? StallPolicy::kFailIfDamaged : StallPolicy::kWait;
  if (batch.is_speculative) stall_policy = StallPolicy::kFail;
  Duration attempt_timeout = kFirstAttemptTimeout;
  for (Duration retry_delay = kFirstRetryDelay;;
       retry_delay = std::min(2 * retry_delay, kMaxRetryDelay)) {
    BatchRead read(reads_, *batch.permit, batch.locations, batch.slices, batch.output, lane);
    // An attempt without progress ends early, because an old layout may name silent nodes.
    Result<void> result =
        co_await read.run(deadline, attempt_timeout, batch.stalled_shards, stall_policy);
    // The progress of attempts that fail again and again must not extend the read without end.
    if (result || attempt_timeout == kFirstAttemptTimeout)
      deadline.extend_from(read.get_progress_time());
    batch.stalled_shards = read.get_stalled_shards();
    attempt_timeout = std::min(2 * attempt_timeout, kMaxAttemptTimeout);
    // A failed attempt may have an old layout, which explains a missing shard but no wrong one.
    if (result || read.has_checksum_mismatch()) report_damage(segment_id, read);
    if (result) {
      if (read.has_impaired_shard()) layouts_.schedule_refresh(segment_id);
      co_return result;
    }
    if (runtime.get_time() >= deadline.get_time()) co_return result;

    if (read.has_ended_early()) {
      // Fewer stripes lack fewer shards, and so may not need the stalled ones.
      if (read.has_damaged_shard() && has_several_stripes) {
        Batch speculative_batch = batch;
        speculative_batch.is_speculative = true;
        result = co_await read_halves(std::move(speculative_batch), deadline);
      }
      if (result || batch.is_speculative) co_return result;
      stall_policy = StallPolicy::kWait;
      continue;
    }
    if (!batch.is_layout_fresh) {
      QFS_CO_ASSIGN_OR_RETURN(SharedLocations locations,
                              co_await layouts_.refresh_layout(segment_id, deadline.get_time()));
      const bool has_changed = *locations != *batch.locations;
      batch.locations = std::move(locations);
      batch.is_layout_fresh = !has_changed;
      if (has_changed) continue;
    }
    if (read.has_damaged_shard() && has_several_stripes) {
      co_return co_await read_halves(std::move(batch), deadline);
    }
    if (!read.has_transient_failure()) {
      // The segment may have been reclaimed since the refresh that preceded the split.
      QFS_CO_RETURN_IF_ERROR(co_await layouts_.refresh_layout(segment_id, deadline.get_time()));
      co_return result;
    }
    const TimePoint retry_time = runtime.get_time() + runtime.add_jitter(retry_delay);
    if (retry_time >= deadline.get_time()) co_return result;
    co_await runtime.sleep_until(retry_time);
    batch.is_layout_fresh = false;
  }
}

Task<Result<void>> SegmentReader::read_halves(Batch batch, ReadDeadline& deadline) {
  const std::span<const StripeSlice> slices = batch.slices;
  const size_t middle = slices.size() / 2;
  batch.slices = slices.first(middle);
  QFS_CO_RETURN_IF_ERROR(co_await read_batch(batch, deadline));
  batch.slices = slices.subspan(middle);
  co_return co_await read_batch(std::move(batch), deadline);
}

void SegmentReader::report_damage(SegmentId segment_id, const BatchRead& read) {
  // A recent segment lacks late shards as a matter of course, and its owner checks it anyway.
  const bool is_recent =
      get_segment_epoch(segment_id) + 2 > context_.cluster_view.get_map()->epoch();
  if (read.has_checksum_mismatch() || (read.has_damaged_shard() && !is_recent)) {
    context_.segment_directory.report_damage(segment_id, read.has_checksum_mismatch());
  }
}

}  // namespace quorumfs
