#include "client/data/read_coalescer.h"

#include <algorithm>
#include <cstring>

namespace quorumfs {
namespace {

// Bounds how long an unavailable stripe delays the reads that were merged with it.
constexpr Duration kMergedReadTimeout = 1s;

}  // namespace

Task<Result<void>> ReadCoalescer::read_slices(std::vector<StripeSlice> slices, char* output,
                                              ReadDeadline deadline) {
  const SegmentId segment_id = slices.front().segment_id;
  uint64_t length = 0;
  bool has_one_segment = true;
  for (const StripeSlice& slice : slices) {
    length += slice.data_range.get_length();
    has_one_segment &= slice.segment_id == segment_id;
  }
  if (!has_one_segment || length >= kLargeTransferBytes / 2) {
    co_return co_await reader_.read_slices(std::move(slices), output, deadline);
  }

  std::shared_ptr<MergedRead>& open_read = open_reads_[segment_id];
  // A merged read stays on the latency lane.
  if (open_read && open_read->length + length >= kLargeTransferBytes) {
    start_merged_read(std::exchange(open_read, nullptr));
  }
  if (!open_read) open_read = std::make_shared<MergedRead>();
  const std::shared_ptr<MergedRead> read = open_read;
  uint64_t merged_offset = read->length;
  for (StripeSlice slice : slices) {
    slice.output_offset = read->length;
    read->length += slice.data_range.get_length();
    read->slices.push_back(slice);
  }
  ++read->part_count;
  const TimePoint now = context_.runtime.get_time();
  read->deadline =
      std::min(read->deadline, now + std::min(kMergedReadTimeout, (deadline.get_time() - now) / 2));
  context_.runtime.schedule_when_idle(start_callback_);

  co_await read->finished.wait();
  if (read->output.empty()) {
    deadline.extend_from(reader_.get_window().get_slow_progress_time());
    co_return co_await reader_.read_slices(std::move(slices), output, deadline);
  }
  for (const StripeSlice& slice : slices) {
    std::memcpy(output + slice.output_offset, read->output.data() + merged_offset,
                slice.data_range.get_length());
    merged_offset += slice.data_range.get_length();
  }
  co_return Result<void>();
}

void ReadCoalescer::start_open_reads() {
  for (auto& [segment_id, read] : std::exchange(open_reads_, {}))
    start_merged_read(std::move(read));
}

void ReadCoalescer::start_merged_read(std::shared_ptr<MergedRead> read) {
  if (read->part_count == 1) return read->finished.set();
  scope_.spawn(run_merged_read(std::move(read)));
}

Task<void> ReadCoalescer::run_merged_read(std::shared_ptr<MergedRead> read) {
  Buffer output = Buffer::allocate(read->length);
  if (co_await reader_.read_slices(std::move(read->slices), output.get_mutable_data(),
                                   {context_.runtime.get_time(), read->deadline})) {
    read->output = std::move(output);
  }
  read->finished.set();
}

}  // namespace quorumfs
