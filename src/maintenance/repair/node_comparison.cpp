#include "maintenance/repair/node_comparison.h"

namespace quorumfs {
namespace {

// Every partition asks a restarted node at the same time.
constexpr size_t kPageLength = 256;
constexpr size_t kMaxConcurrentRequestCount = 16;
constexpr Duration kRetryDelay = 1s;

}  // namespace

NodeComparison::NodeComparison(const LeaderContext& context, SegmentMonitor& segments)
    : context_(context),
      segments_(segments),
      prober_(context.rpc_client, context.view),
      request_slots_(kMaxConcurrentRequestCount) {}

Task<std::vector<SegmentId>> NodeComparison::check_differing_segments(NodeId node_id) {
  Runtime& runtime = context_.runtime;
  std::vector<SegmentId> checked_ids;
  std::vector<SegmentId> compared_ids;
  for (const SegmentId segment_id : co_await context_.list_node_segments(node_id)) {
    (segments_.get_tracked_segments().contains(segment_id) ? checked_ids : compared_ids)
        .push_back(segment_id);
  }
  co_await segments_.request_checks(checked_ids);

  TimePoint progress_time = runtime.get_time();
  for (std::span<const SegmentId> remaining_ids = compared_ids; !remaining_ids.empty();) {
    while (!context_.is_node_up(node_id)) {
      co_await context_.view.get_change_queue().wait();
      progress_time = runtime.get_time();
    }
    auto page = remaining_ids.first(std::min(remaining_ids.size(), kPageLength));
    auto differing_ids = co_await select_differing_segments(node_id, page);
    if (!differing_ids && runtime.get_time() < progress_time + context_.options.relocation_delay) {
      co_await runtime.sleep_for(runtime.add_jitter(kRetryDelay));
      continue;
    }
    if (!differing_ids) {
      page = remaining_ids;
      differing_ids = std::vector(page.begin(), page.end());
    }
    co_await segments_.request_checks(*differing_ids);
    checked_ids.insert(checked_ids.end(), differing_ids->begin(), differing_ids->end());
    remaining_ids = remaining_ids.subspan(page.size());
    progress_time = runtime.get_time();
  }
  co_return checked_ids;
}

Task<Result<std::vector<SegmentId>>> NodeComparison::select_differing_segments(
    NodeId node_id, std::span<const SegmentId> segment_ids) {
  const auto permit = co_await request_slots_.acquire();
  co_await context_.shared.storage_budget.acquire_request();
  co_await context_.wait_for_request_turn();
  std::vector<SegmentId> differing_ids;
  std::vector<proto::FragmentId> fragments;
  std::vector<RangeSet> sealed_ranges;
  for (const SegmentId segment_id : segment_ids) {
    const std::optional<proto::SegmentRecord> record = context_.table.find_segment(segment_id);
    if (!record) continue;
    const auto& locations = record->layout().locations();
    const auto location = std::ranges::find(locations, node_id, &proto::FragmentLocation::node_id);
    if (location == locations.end()) continue;
    Result<RangeSet> ranges = RangeSet::from_proto(record->sealed_ranges());
    if (!ranges || is_segment_pending(*record)) {
      differing_ids.push_back(segment_id);
      continue;
    }
    fragments.push_back(make_fragment_id(segment_id, location->shard_index()));
    sealed_ranges.push_back(std::move(*ranges));
  }
  if (fragments.empty()) co_return differing_ids;
  QFS_CO_ASSIGN_OR_RETURN(
      const FragmentProber::Answers answers,
      co_await prober_.fetch_ranges({node_id, /*is_index_only=*/true}, fragments));
  for (size_t i = 0; i < fragments.size(); ++i) {
    if (i >= answers.size() || !answers[i].ranges) {
      co_return make_error(ErrorCode::kUnavailable,
                           "node_id={:#x} has not answered for segment_id={:016x}", node_id,
                           fragments[i].segment_id());
    }
    // Further ranges count too, because releases up to 0.5.0 could seal too few.
    if (answers[i].ranges != sealed_ranges[i]) differing_ids.push_back(fragments[i].segment_id());
  }
  co_return differing_ids;
}

}  // namespace quorumfs
