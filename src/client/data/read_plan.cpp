#include "client/data/read_plan.h"

#include <algorithm>
#include <limits>

#include "common/stripe_geometry.h"

namespace quorumfs {
namespace {

bool is_extent_valid(const proto::Extent& extent) {
  return extent.stripe_length() <= kMaxStripeLength &&
         uint64_t{extent.stripe_data_offset()} + extent.length() <= extent.stripe_length() &&
         extent.fragment_offset() <=
             kMaxFragmentLength - get_shard_length(extent.stripe_length()) &&
         extent.file_offset() <= std::numeric_limits<uint64_t>::max() - extent.length();
}

}  // namespace

Result<std::vector<StripeSlice>> plan_read(std::span<const proto::Extent> extents,
                                           Range file_range) {
  std::vector<StripeSlice> slices;
  slices.reserve(extents.size());
  for (const proto::Extent& extent : extents) {
    if (!is_extent_valid(extent)) {
      return make_error(ErrorCode::kInvalidArgument, "malformed extent: {}",
                        extent.ShortDebugString());
    }
    const uint64_t begin = std::max(extent.file_offset(), file_range.begin);
    const uint64_t end = std::min(extent.file_offset() + extent.length(), file_range.end);
    if (begin >= end) continue;
    const uint64_t data_offset = extent.stripe_data_offset() + (begin - extent.file_offset());
    slices.push_back({.segment_id = extent.segment_id(),
                      .fragment_offset = extent.fragment_offset(),
                      .stripe_length = extent.stripe_length(),
                      .data_range = {data_offset, data_offset + (end - begin)},
                      .output_offset = begin - file_range.begin});
  }
  std::ranges::sort(slices, {}, &StripeSlice::output_offset);
  const auto overlap = std::ranges::adjacent_find(slices, [](const auto& left, const auto& right) {
    return left.output_offset + left.data_range.get_length() > right.output_offset;
  });
  if (overlap != slices.end()) {
    return make_error(ErrorCode::kInvalidArgument, "extents overlap at file offset {}",
                      file_range.begin + std::next(overlap)->output_offset);
  }
  return slices;
}

void fill_holes(std::span<const StripeSlice> slices, std::span<char> output) {
  auto position = output.begin();
  for (const StripeSlice& slice : slices) {
    const auto slice_begin = output.begin() + slice.output_offset;
    std::fill(position, slice_begin, 0);
    position = slice_begin + slice.data_range.get_length();
  }
  std::fill(position, output.end(), 0);
}

}  // namespace quorumfs
