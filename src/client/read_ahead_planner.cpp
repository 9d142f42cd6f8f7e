#include "client/read_ahead_planner.h"

#include <algorithm>
#include <utility>

namespace quorumfs {
namespace {

constexpr size_t kMaxStreamCount = 4096;
constexpr uint64_t kMinWindowBytes = 256 << 10;
constexpr uint64_t kWindowGrowthFactor = 4;
constexpr uint64_t kReadsPerPeriod = 256;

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
      std::min({std::max(stream.consumed.get_length() * kWindowGrowthFactor, kMinWindowBytes),
                max_window_bytes_, max_total_bytes_ / count_active_streams(stream)});
  const uint64_t begin = std::max(stream.fetched_end, stream.consumed.end);
  uint64_t end = stream.consumed.end + window_bytes;
  // Whole stripes need the fewest requests.
  if (window_bytes >= 2 * kReadAheadChunkBytes) end -= end % kReadAheadChunkBytes;
  end = std::min(end, file_size);
  // Waiting for a quarter of the window keeps the requests large.
  if (end <= begin || (end - begin < window_bytes / 4 && end < file_size)) return {};
  stream.fetched_end = end;
  return {begin, end};
}

uint64_t ReadAheadPlanner::count_active_streams(Stream& read_stream) {
  if (sequential_read_count_ % kReadsPerPeriod == 0) {
    previous_period_stream_count_ = std::exchange(period_stream_count_, 0);
  }
  const uint64_t period = sequential_read_count_++ / kReadsPerPeriod + 1;
  if (std::exchange(read_stream.last_period, period) != period) ++period_stream_count_;
  return std::max(period_stream_count_, previous_period_stream_count_);
}

}  // namespace quorumfs
