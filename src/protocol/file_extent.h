#pragma once

#include <algorithm>
#include <cstdint>

#include "common/ids.h"
#include "common/range_set.h"
#include "common/stripe_geometry.h"
#include "proto/common.pb.h"

namespace quorumfs {

// proto::Extent as a plain value.
struct FileExtent {
  uint64_t file_offset = 0;
  uint32_t length = 0;
  SegmentId segment_id = 0;
  uint32_t fragment_offset = 0;
  uint32_t stripe_length = 0;
  uint32_t stripe_data_offset = 0;

  static FileExtent from_proto(const proto::Extent& extent) {
    return {extent.file_offset(),   extent.length(),
            extent.segment_id(),    static_cast<uint32_t>(extent.fragment_offset()),
            extent.stripe_length(), extent.stripe_data_offset()};
  }

  void copy_to_proto(proto::Extent& extent) const {
    extent.set_file_offset(file_offset);
    extent.set_length(length);
    extent.set_segment_id(segment_id);
    extent.set_fragment_offset(fragment_offset);
    extent.set_stripe_length(stripe_length);
    extent.set_stripe_data_offset(stripe_data_offset);
  }

  uint64_t get_end() const { return file_offset + length; }
  Range get_range() const { return {file_offset, get_end()}; }
  // Returns the range of each fragment that holds the extent's stripe.
  Range get_stripe_range() const {
    return {fragment_offset, fragment_offset + get_shard_length(stripe_length)};
  }

  // Returns the part that lies in `range`, with length 0 if there is none.
  FileExtent get_slice(Range range) const {
    const uint64_t begin = std::max(range.begin, file_offset);
    const uint64_t end = std::min(range.end, get_end());
    if (begin >= end) return {};
    FileExtent slice = *this;
    slice.file_offset = begin;
    slice.length = end - begin;
    slice.stripe_data_offset += begin - file_offset;
    return slice;
  }

  bool operator==(const FileExtent&) const = default;
};

}  // namespace quorumfs
