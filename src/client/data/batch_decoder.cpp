#include "client/data/batch_decoder.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <ranges>

namespace quorumfs {

BatchDecoder::BatchDecoder(ComputePool& compute_pool, std::span<const StripeSlice> slices,
                           char* output)
    : compute_pool_(compute_pool), segment_id_(slices.front().segment_id) {
  for (const StripeSlice& slice : slices) {
    data_length_ += slice.data_range.get_length();
    char* position = output + slice.output_offset;
    for (const CellRun& run :
         locate_cells(slice.fragment_offset, slice.stripe_length, slice.data_range)) {
      pending_parts_[run.shard_index].push_back({run, position});
      direct_ranges_[run.shard_index].add(run.fragment_range);
      all_ranges_.add(run.fragment_range);
      position += run.data_length;
    }
  }
  for (std::vector<Part>& parts : pending_parts_) {
    std::ranges::sort(parts, {}, [](const Part& part) { return part.run.fragment_range.begin; });
  }
}

bool BatchDecoder::is_complete() const {
  return std::ranges::all_of(pending_parts_, &std::vector<Part>::empty);
}

std::vector<BatchDecoder::Part> BatchDecoder::extract_parts(int shard_index, const RangeSet& ranges,
                                                            std::string_view bytes) const {
  auto range = ranges.begin();
  size_t range_offset = 0;
  std::vector<Part> failed_parts;
  for (const Part& part : pending_parts_[shard_index]) {
    const Range cells = part.run.fragment_range;
    for (; range->end <= cells.begin; ++range) range_offset += range->get_length();
    if (!extract_cell_data(
            part.run, segment_id_,
            bytes.substr(range_offset + cells.begin - range->begin, cells.get_length()),
            part.output)) {
      failed_parts.push_back(part);
    }
  }
  return failed_parts;
}

Task<bool> BatchDecoder::add_shard(int shard_index, const RangeSet& ranges,
                                   std::string_view bytes) {
  while (is_extracting_[shard_index]) co_await extraction_ended_.wait();
  if (!is_shard_pending(shard_index)) co_return true;
  is_extracting_[shard_index] = true;
  const absl::Cleanup end_extraction = [&] {
    is_extracting_[shard_index] = false;
    extraction_ended_.notify_all();
  };
  std::vector<Part> failed_parts;
  co_await compute_pool_.run_computation(
      bytes.size(), [&] { failed_parts = extract_parts(shard_index, ranges, bytes); });
  pending_parts_[shard_index] = std::move(failed_parts);
  co_return !is_shard_pending(shard_index);
}

bool BatchDecoder::is_shard_decodable(int shard_index, const RangeSet& ranges) const {
  return is_shard_pending(shard_index) &&
         direct_ranges_[shard_index].get_difference(ranges).empty();
}

bool BatchDecoder::can_decode_from(const RangeSet& ranges) const {
  return std::ranges::any_of(std::views::iota(0, kDataShardCount), [&](int shard_index) {
    return is_shard_decodable(shard_index, ranges);
  });
}

Task<bool> BatchDecoder::decode_from(const RangeSet& ranges, std::span<const ShardView> sources) {
  for (int shard_index = 0; shard_index < kDataShardCount; ++shard_index) {
    if (!is_shard_decodable(shard_index, ranges)) continue;
    Buffer shard;
    co_await compute_pool_.run_computation(kDataShardCount * ranges.get_total_length(),
                                           [&] { shard = rebuild_shard(sources, shard_index); });
    co_await add_shard(shard_index, ranges, shard.get_view());
  }
  co_return !can_decode_from(ranges);
}

}  // namespace quorumfs
