#include "maintenance/parity_scrubber.h"

#include "common/log.h"
#include "io/concurrent_loop.h"
#include "maintenance/partition_calls.h"
#include "metadata/segment_layout.h"
#include "metadata/segment_methods.h"
#include "storage/block_digests.h"
#include "storage/scrubber.h"

namespace quorumfs {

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

Task<void> ParityScrubber::check_segment(SegmentId segment_id, ScrubThrottle throttle) {
  const Result<proto::SegmentLayout> layout = co_await fetch_layout(segment_id);
  if (!layout) {
    QFS_LOG_WARNING("cannot check the parity of segment_id={:016x}: {}", segment_id,
                    format_error(layout.error()));
    co_return;
  }
  const SegmentSnapshot snapshot = co_await prober_.probe_segment(*layout);
  std::vector<proto::FragmentLocation> locations;
  for (const FragmentState& fragment : snapshot.get_fragments()) {
    const NodeId primary_id = get_primary_node(*layout, fragment.location.shard_index());
    if (fragment.ranges && fragment.location.node_id() == primary_id) {
      locations.push_back(fragment.location);
    }
  }
  for (const RangeSet& ranges :
       split_into_scrub_reads(snapshot.get_ranges_with_shards(kDataShardCount + 1))) {
    if (locations.size() <= kDataShardCount) co_return;
    co_await throttle(locations.size() * get_scrub_charge(ranges));
    ParityComparison comparison(rpc_client_, view_, segment_id, ranges);
    const std::vector<proto::FragmentLocation> asked_locations = std::exchange(locations, {});
    co_await run_concurrently(asked_locations.size(), [&](size_t index) -> Task<void> {
      const Result<void> result =
          co_await comparison.fetch_digests(asked_locations[index], kNoDeadline);
      // A node that does not answer would delay each remaining read by a timeout.
      if (!has_error(result, ErrorCode::kNoResponse)) locations.push_back(asked_locations[index]);
    });
    if (!comparison.has_redundant_shard()) continue;
    checked_bytes_counter_.Increment(static_cast<double>(ranges.get_total_length()));
    if (comparison.find_mismatch()) {
      co_return damage_reporter_.report_damage(segment_id, /*needs_rewrite=*/true);
    }
  }
}

}  // namespace quorumfs
