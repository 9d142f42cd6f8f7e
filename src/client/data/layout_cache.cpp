#include "client/data/layout_cache.h"

#include <algorithm>

namespace quorumfs {
namespace {

constexpr size_t kMaxEntryCount = 32768;
constexpr size_t kMaxSegmentsPerRequest = 256;
constexpr size_t kMaxBackgroundRefreshCount = 8;
constexpr Duration kMinRefreshInterval = 10s;

Result<SharedLocations> parse_layout(SegmentId segment_id, const proto::SegmentLayout& layout) {
  if (layout.locations().empty()) {
    return make_error(ErrorCode::kSegmentReclaimed, "segment {:016x} was reclaimed", segment_id);
  }
  auto locations = std::make_shared<ShardLocations>();
  for (const proto::FragmentLocation& location : layout.locations()) {
    if (location.shard_index() >= kShardCount) {
      return make_error(ErrorCode::kProtocolError,
                        "the layout of segment {:016x} has shard_index={}", segment_id,
                        location.shard_index());
    }
    (*locations)[location.shard_index()].push_back(location.node_id());
  }
  return locations;
}

}  // namespace

void LayoutCache::insert_layout(SegmentId segment_id, const SegmentNodes& nodes) {
  auto locations = std::make_shared<ShardLocations>();
  for (int i = 0; i < kShardCount; ++i) (*locations)[i].push_back(nodes[i]);
  store_locations(segment_id, std::move(locations));
}

Task<Result<std::vector<SharedLocations>>> LayoutCache::get_layouts(
    std::vector<SegmentId> segment_ids, Deadline deadline) {
  std::vector<SharedLocations> layouts(segment_ids.size());
  std::vector<std::vector<SegmentId>> requests;
  for (size_t i = 0; i < segment_ids.size(); ++i) {
    const SegmentId segment_id = segment_ids[i];
    if (const auto found = entries_by_id_.find(segment_id); found != entries_by_id_.end()) {
      entries_.splice(entries_.begin(), entries_, found->second);
      layouts[i] = found->second->locations;
      continue;
    }
    // Sorted ids are grouped by owner.
    if (requests.empty() || requests.back().size() == kMaxSegmentsPerRequest ||
        get_segment_owner(requests.back().front()) != get_segment_owner(segment_id)) {
      requests.emplace_back();
    }
    requests.back().push_back(segment_id);
  }
  if (requests.empty()) co_return layouts;

  std::vector<Task<Result<std::vector<SharedLocations>>>> fetches;
  fetches.reserve(requests.size());
  for (auto& request : requests) fetches.push_back(fetch_layouts(std::move(request), deadline));
  auto next_absent = layouts.begin();
  for (auto& result : co_await run_all(std::move(fetches))) {
    if (!result) co_return Failure(std::move(result.error()));
    for (SharedLocations& locations : *result) {
      next_absent = std::find(next_absent, layouts.end(), nullptr);
      *next_absent = std::move(locations);
    }
  }
  co_return layouts;
}

Task<Result<SharedLocations>> LayoutCache::refresh_layout(SegmentId segment_id, Deadline deadline) {
  QFS_CO_ASSIGN_OR_RETURN(auto layouts, co_await fetch_layouts({segment_id}, deadline));
  co_return std::move(layouts.front());
}

void LayoutCache::schedule_refresh(SegmentId segment_id) {
  const auto found = entries_by_id_.find(segment_id);
  const TimePoint now = context_.runtime.get_time();
  if (found == entries_by_id_.end() || now < found->second->refresh_time + kMinRefreshInterval ||
      tasks_.get_task_count() >= kMaxBackgroundRefreshCount) {
    return;
  }
  found->second->refresh_time = now;
  tasks_.spawn(refresh_in_background(segment_id));
}

void LayoutCache::store_locations(SegmentId segment_id, SharedLocations locations) {
  const auto [found, is_new] = entries_by_id_.try_emplace(segment_id);
  if (!is_new) entries_.erase(found->second);
  entries_.push_front({segment_id, std::move(locations), context_.runtime.get_time()});
  found->second = entries_.begin();
  if (entries_.size() > kMaxEntryCount) {
    entries_by_id_.erase(entries_.back().segment_id);
    entries_.pop_back();
  }
}

Task<Result<std::vector<SharedLocations>>> LayoutCache::fetch_layouts(
    std::vector<SegmentId> segment_ids, Deadline deadline) {
  const auto response = co_await context_.segment_directory.fetch_layouts(segment_ids, deadline);
  if (!response) {
    co_return make_error(ErrorCode::kUnavailable, "cannot fetch the layout of segment {:016x}: {}",
                         segment_ids.front(), format_error(response.error()));
  }
  if (response->size() != segment_ids.size()) {
    co_return make_error(ErrorCode::kProtocolError, "requested {} segment layouts, received {}",
                         segment_ids.size(), response->size());
  }
  std::vector<SharedLocations> layouts;
  for (size_t i = 0; i < segment_ids.size(); ++i) {
    QFS_CO_ASSIGN_OR_RETURN(SharedLocations locations,
                            parse_layout(segment_ids[i], (*response)[i]));
    store_locations(segment_ids[i], locations);
    layouts.push_back(std::move(locations));
  }
  co_return layouts;
}

Task<void> LayoutCache::refresh_in_background(SegmentId segment_id) {
  // A read that needs the new layout fetches it itself, and reports the error.
  std::ignore =
      co_await refresh_layout(segment_id, context_.runtime.get_time() + kMinRefreshInterval);
}

}  // namespace quorumfs
