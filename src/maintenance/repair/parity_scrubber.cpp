#include "maintenance/repair/parity_scrubber.h"

#include "common/log.h"
#include "io/runtime/concurrent_loop.h"
#include "maintenance/partition_calls.h"
#include "maintenance/repair/block_correction.h"
#include "metadata/segments/segment_layout.h"
#include "protocol/segment_methods.h"
#include "storage/block_digests.h"
#include "storage/rate_limiter.h"
#include "storage/scrubber.h"

namespace quorumfs {
namespace {

constexpr Duration kRequestInterval = 30s;
// Summed over the 14 nodes.
constexpr uint64_t kRequestedBytesPerSecond = 20 << 20;
// A correction takes up to 2 s, and delays the scrub of its disk. The segment's owner continues.
constexpr int kMaxMismatchCount = 1024;

std::vector<proto::FragmentLocation> list_answering_primaries(const proto::SegmentLayout& layout,
                                                              const SegmentSnapshot& snapshot) {
  std::vector<proto::FragmentLocation> locations;
  for (const FragmentState& fragment : snapshot.get_fragments()) {
    const NodeId primary_id = get_primary_node(layout, fragment.location.shard_index());
    if (fragment.ranges && fragment.location.node_id() == primary_id) {
      locations.push_back(fragment.location);
    }
  }
  return locations;
}

// Removes the `locations` that do not answer, which would delay each further read by a timeout.
// Returns true if all of them returned digests.
Task<bool> fetch_all_digests(ParityComparison& comparison,
                             std::vector<proto::FragmentLocation>& locations) {
  const std::vector<proto::FragmentLocation> asked_locations = std::exchange(locations, {});
  bool is_complete = true;
  co_await run_concurrently(asked_locations.size(), [&](size_t index) -> Task<void> {
    const Result<void> result =
        co_await comparison.fetch_digests(asked_locations[index], kNoDeadline);
    if (!result) is_complete = false;
    if (!has_error(result, ErrorCode::kNoResponse)) locations.push_back(asked_locations[index]);
  });
  co_return is_complete;
}

}  // namespace

ParityScrubber::ParityScrubber(RpcClient& rpc_client, GroupClient& group_client, ClusterView& view,
                               SegmentDamageReporter& damage_reporter)
    : rpc_client_(rpc_client),
      group_client_(group_client),
      view_(view),
      damage_reporter_(damage_reporter),
      prober_(rpc_client, view),
      checked_bytes_counter_(rpc_client.get_runtime().get_metrics().get_counter(
          "storage_parity_checked_bytes_total",
          "Bytes of one fragment whose parity this node's scrub has checked.")) {}

Task<Result<proto::SegmentLayout>> ParityScrubber::fetch_layout(SegmentId segment_id) {
  proto::GetLayoutsRequest request;
  request.add_segment_ids(segment_id);
  QFS_CO_ASSIGN_OR_RETURN(
      const proto::GetLayoutsResponse response,
      co_await query_partition(group_client_, get_segment_owner(segment_id), kGetLayouts, request));
  if (response.layouts_size() != 1) {
    co_return make_error(ErrorCode::kProtocolError, "received {} layouts, expected 1",
                         response.layouts_size());
  }
  co_return response.layouts(0);
}

void ParityScrubber::request_check(SegmentId segment_id) {
  requested_segment_ids_.insert(segment_id);
  if (tasks_.get_task_count() == 0) tasks_.spawn(check_requested_segments());
}

Task<void> ParityScrubber::check_requested_segments() {
  Runtime& runtime = rpc_client_.get_runtime();
  RateLimiter limiter(runtime, kRequestedBytesPerSecond);
  const auto throttle = [&](uint64_t byte_count) -> Task<void> {
    co_await limiter.acquire_bytes(byte_count);
  };
  while (!requested_segment_ids_.empty()) {
    co_await runtime.sleep_for(kRequestInterval);
    for (const SegmentId segment_id : std::exchange(requested_segment_ids_, {})) {
      const ComparisonResult result =
          co_await compare_fragments(segment_id, throttle, Purpose::kRequestedCheck);
      if (!result.is_complete) requested_segment_ids_.insert(segment_id);
    }
  }
}

Task<void> ParityScrubber::check_segment(SegmentId segment_id, ScrubThrottle throttle) {
  co_await compare_fragments(segment_id, std::move(throttle), Purpose::kScrub);
}

Task<bool> ParityScrubber::verify_segment(SegmentId segment_id, ScrubThrottle throttle) {
  const ComparisonResult result =
      co_await compare_fragments(segment_id, std::move(throttle), Purpose::kVerification);
  co_return result.is_complete&& result.mismatch_count == 0;
}

Task<ParityScrubber::ComparisonResult> ParityScrubber::compare_fragments(SegmentId segment_id,
                                                                         ScrubThrottle throttle,
                                                                         Purpose purpose) {
  const Result<proto::SegmentLayout> layout = co_await fetch_layout(segment_id);
  if (!layout) {
    QFS_LOG_WARNING("cannot check the parity of segment_id={:016x}: {}", segment_id,
                    format_error(layout.error()));
    co_return ComparisonResult{};
  }
  if (layout->locations().empty()) co_return ComparisonResult{.is_complete = true};
  const SegmentSnapshot snapshot = co_await prober_.probe_segment(*layout);
  std::vector<proto::FragmentLocation> locations = list_answering_primaries(*layout, snapshot);
  const RangeSet recoverable_ranges = snapshot.get_ranges_with_shards(kDataShardCount);
  const auto is_complete = [&](const proto::FragmentLocation& location) {
    return snapshot.get_missing_ranges(location, recoverable_ranges).empty();
  };
  ComparisonResult outcome{.is_complete =
                               std::ranges::count_if(locations, is_complete) == kShardCount};
  if (purpose != Purpose::kScrub && !outcome.is_complete) co_return outcome;

  for (RangeSet ranges :
       split_into_scrub_reads(snapshot.get_ranges_with_shards(kDataShardCount + 1))) {
    while (!ranges.empty() && locations.size() > kDataShardCount) {
      co_await throttle(locations.size() * get_scrub_charge(ranges));
      ParityComparison comparison(rpc_client_, view_, segment_id, ranges);
      if (!co_await fetch_all_digests(comparison, locations)) outcome.is_complete = false;
      if (!comparison.has_redundant_shard()) break;
      checked_bytes_counter_.Increment(static_cast<double>(ranges.get_total_length()));
      const std::optional<ParityMismatch> mismatch = comparison.find_mismatch();
      if (!mismatch) break;
      if (++outcome.mismatch_count == 1 && purpose != Purpose::kVerification)
        damage_reporter_.report_damage(segment_id, /*needs_rewrite=*/true);
      if (locations.size() < kShardCount) {
        if (purpose != Purpose::kVerification) request_check(segment_id);
        co_return outcome;
      }
      const Range block = get_block_at(mismatch->block_offset);
      const Result<void> result =
          co_await drop_wrong_shards(rpc_client_, view_, segment_id, snapshot, locations, block);
      if (!result) {
        QFS_LOG_WARNING("cannot correct segment_id={:016x} at offset {}: {}", segment_id,
                        block.begin, format_error(result.error()));
      }
      if (outcome.mismatch_count == kMaxMismatchCount) co_return outcome;
      ranges.remove(RangeSet({0, block.end}));
    }
  }
  co_return outcome;
}

}  // namespace quorumfs
