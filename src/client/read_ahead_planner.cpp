#include "client/read_ahead_planner.h"

#include <algorithm>

namespace quorumfs {
namespace {

constexpr size_t kMaxStreamCount = 4096;
constexpr uint64_t kMinWindowBytes = 256 << 10;
constexpr uint64_t kWindowGrowthFactor = 4;

}  // namespace

Range ReadAheadPlanner::plan_read_ahead(FileHandle handle, Range range, uint64_t file_size) {
  if (range.end >= file_size) {
    streams_.erase(handle);
    return {};
  }
  // Streams that were abandoned before the end of their file are dropped here.
  if (streams_.size() >= kMaxStreamCount) streams_.clear();
  Stream& stream = streams_[handle];
  // Concurrent reads of one stream, such as page faults, may finish out of order.
  const bool is_sequential =
      stream.consumed.end > 0 && range.begin > stream.consumed.begin &&
      range.begin + kWindowGrowthFactor * range.get_length() >= stream.consumed.end &&
      range.begin <= std::max(stream.consumed.end, stream.fetched_end);
  if (!is_sequential) {
    stream = {.consumed = range};
    return {};
  }
  stream.consumed.end = std::max(stream.consumed.end, range.end);

  const uint64_t window_bytes =
      std::min(std::max(stream.consumed.get_length() * kWindowGrowthFactor, kMinWindowBytes),
               max_window_bytes_);
  const uint64_t begin = std::max(stream.fetched_end, stream.consumed.end);
  const uint64_t end = std::min(stream.consumed.end + window_bytes, file_size);
  // Waiting for a quarter of the window keeps the requests large.
  if (end <= begin || (end - begin < window_bytes / 4 && end < file_size)) return {};
  stream.fetched_end = end;
  return {begin, end};
}

}  // namespace quorumfs
