#include "maintenance/reclamation/compaction_policy.h"

#include <algorithm>

#include "common/stripe_geometry.h"
#include "metadata/segments/segment_table.h"

namespace quorumfs {

namespace {

// Padding and checksums look like garbage, and a rewrite of a tiny segment would not reduce them.
constexpr uint64_t kMinGarbageBytes = 16 << 10;
constexpr uint64_t kSmallSegmentBytes = 8 << 20;
constexpr size_t kMinSmallSegmentCount = 4;
constexpr size_t kMaxGroupLength = 64;
constexpr uint64_t kMaxGroupBytes = 64 << 20;
// A third of such a segment is garbage.
constexpr double kMaxCopyCostWhileBusy = 2;

constexpr uint64_t kMinHotFileExtentCount = 2048;
constexpr int kHotFileExtentCountSpreadBits = 12;

constexpr uint32_t kLargeExtentBytes = 512 << 10;
constexpr size_t kMinRunLength = 4;
constexpr size_t kMaxRunLength = 16384;
// A run is merged if its mean extent is at most this long.
constexpr uint64_t kColdMeanExtentBytes = 256 << 10;
constexpr uint64_t kHotMeanExtentBytes = 16 << 10;

uint64_t get_garbage_bytes(const proto::SegmentRecord& record, uint64_t live_bytes) {
  const uint64_t stored_bytes = get_stored_bytes(record);
  return stored_bytes - std::min(stored_bytes, live_bytes);
}

// Returns the bytes that a rewrite copies for each byte that it frees.
double get_copy_cost(const proto::SegmentRecord& record) {
  if (record.needs_rewrite()) return 0;
  return static_cast<double>(record.live_bytes()) /
         std::max<uint64_t>(get_garbage_bytes(record, record.live_bytes()), 1);
}

// A timestamp from a clock that was ahead must not postpone the segment for ever.
Duration get_idle_time(const proto::SegmentRecord& record, int64_t wall_time_ns) {
  return Duration(std::abs(wall_time_ns - record.live_bytes_changed_ns()));
}

// Keeps segments only if the result is at least twice the largest of them, so that a byte is
// copied a logarithmic number of times.
void keep_mergeable_segments(std::vector<const proto::SegmentRecord*>& segments, size_t min_count) {
  std::ranges::sort(segments, {}, [](const proto::SegmentRecord* record) {
    return std::pair(record->live_bytes(), record->layout().segment_id());
  });
  uint64_t total_bytes = 0;
  for (const proto::SegmentRecord* record : segments) total_bytes += record->live_bytes();
  while (!segments.empty() && 2 * segments.back()->live_bytes() > total_bytes) {
    total_bytes -= segments.back()->live_bytes();
    segments.pop_back();
  }
  if (segments.size() < min_count) segments.clear();
}

}  // namespace

uint64_t get_stored_bytes(const proto::SegmentRecord& record) {
  return get_sealed_fragment_bytes(record) * kDataShardCount;
}

CompactionPolicy::CompactionPolicy(const MaintenanceOptions& options, uint64_t segment_byte_limit)
    : options_(options),
      small_segment_bytes_(std::min(kSmallSegmentBytes, segment_byte_limit / 8)),
      max_group_bytes_(std::min(kMaxGroupBytes, segment_byte_limit / 2)) {}

bool CompactionPolicy::is_sparse(const proto::SegmentRecord& record, uint64_t live_bytes) const {
  const uint64_t garbage_bytes = get_garbage_bytes(record, live_bytes);
  return garbage_bytes >= kMinGarbageBytes &&
         100.0 * garbage_bytes >=
             options_.compaction_garbage_percent * (garbage_bytes + live_bytes);
}

bool CompactionPolicy::is_candidate(const proto::SegmentRecord& record, uint64_t live_bytes) const {
  return record.needs_rewrite() || !record.is_sealed() || live_bytes < small_segment_bytes_ ||
         is_sparse(record, live_bytes);
}

std::vector<std::vector<SegmentId>> CompactionPolicy::select_groups(
    std::span<const proto::SegmentRecord> candidates, int64_t wall_time_ns, bool is_urgent) const {
  std::vector<const proto::SegmentRecord*> selected;
  std::vector<const proto::SegmentRecord*> small_segments;
  for (const proto::SegmentRecord& record : candidates) {
    const Duration idle_time = get_idle_time(record, wall_time_ns);
    const auto has_been_idle = [&](double delay_factor) {
      return is_urgent ||
             to_seconds(idle_time) >= to_seconds(options_.compaction_delay) * delay_factor;
    };
    if (!record.needs_rewrite() && !record.is_sealed()) continue;
    if (record.needs_rewrite() ||
        (is_sparse(record, record.live_bytes()) && has_been_idle(get_copy_cost(record)))) {
      selected.push_back(&record);
    } else if (record.live_bytes() < small_segment_bytes_ && has_been_idle(1)) {
      small_segments.push_back(&record);
    }
  }
  std::ranges::sort(selected, {}, [](const proto::SegmentRecord* record) {
    return std::pair(get_copy_cost(*record), record->layout().segment_id());
  });
  keep_mergeable_segments(small_segments, is_urgent ? 2 : kMinSmallSegmentCount);
  selected.insert(selected.end(), small_segments.begin(), small_segments.end());

  std::vector<std::vector<SegmentId>> groups;
  uint64_t group_bytes = 0;
  for (const proto::SegmentRecord* record : selected) {
    group_bytes += record->live_bytes();
    if (groups.empty() || groups.back().size() == kMaxGroupLength ||
        group_bytes > max_group_bytes_) {
      groups.emplace_back();
      group_bytes = record->live_bytes();
    }
    groups.back().push_back(record->layout().segment_id());
  }
  return groups;
}

bool CompactionPolicy::is_deferrable(const proto::SegmentRecord& record,
                                     int64_t wall_time_ns) const {
  return get_copy_cost(record) > kMaxCopyCostWhileBusy &&
         get_idle_time(record, wall_time_ns) < options_.sweep_period;
}

uint64_t get_hot_file_extent_count(InodeId inode_id) {
  // Fibonacci hashing spreads consecutive ids evenly.
  const uint64_t hash = inode_id * 0x9e3779b97f4a7c15;
  return kMinHotFileExtentCount + (hash >> (64 - kHotFileExtentCountSpreadBits));
}

std::vector<FileExtent> MergePlanner::add_extent(const FileExtent& extent) {
  const bool is_large = extent.length >= kLargeExtentBytes;
  const bool continues_run = !run_.empty() && !is_large && run_.size() < kMaxRunLength &&
                             run_.back().get_end() == extent.file_offset &&
                             extent.get_end() - run_.front().file_offset <= kMaxStripeLength;
  std::vector<FileExtent> finished_run;
  if (!continues_run) finished_run = finish_run();
  if (!is_large) run_.push_back(extent);
  return finished_run;
}

std::vector<FileExtent> MergePlanner::finish_run() {
  const std::vector<FileExtent> extents = std::exchange(run_, {});
  std::span<const FileExtent> run = extents;
  const auto get_run_bytes = [&] { return run.back().get_end() - run.front().file_offset; };
  // An extent at either end that is larger than the rest would be copied for little gain.
  while (run.size() >= kMinRunLength) {
    if (2 * uint64_t{run.front().length} > get_run_bytes()) {
      run = run.subspan(1);
    } else if (2 * uint64_t{run.back().length} > get_run_bytes()) {
      run = run.first(run.size() - 1);
    } else {
      break;
    }
  }
  const uint64_t mean_limit = is_file_hot_ ? kHotMeanExtentBytes : kColdMeanExtentBytes;
  if (run.size() < kMinRunLength || get_run_bytes() > run.size() * mean_limit) return {};
  return {run.begin(), run.end()};
}

}  // namespace quorumfs
