// The values of the rows that store extents. docs/design/metadata.md has the format.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "protocol/file_extent.h"
#include "protocol/snapshot_methods.h"

namespace quorumfs {

// The extents that share one row. They are adjacent in their file, lie in one segment at fragment
// offsets that do not decrease, and have at most kMaxStripeLength bytes together.
struct ExtentRun {
  // Part of the replicated logic. See journal/decisions/extent-runs.md.
  static constexpr size_t kMaxExtentCount = 32;

  // Requires at least one extent.
  Range get_range() const { return {extents.front().file_offset, extents.back().get_end()}; }
  // Returns the extents that overlap `range`, untrimmed.
  std::span<const FileExtent> find_extents(Range range) const;
  // Returns the part that lies in `range`, which may have no extent.
  ExtentRun get_slice(Range range) const;

  absl::InlinedVector<FileExtent, 1> extents;
  // Snapshots with higher ids see the extents.
  SnapshotId birth_id = 0;
};

// A run of one extent has the values of all earlier releases.
std::string encode_extent_value(const ExtentRun& run);
std::string encode_reference_value(const ExtentRun& run);

// Both replace the contents of `run`. `end` is the file offset at which the run ends.
void decode_extent_value(std::string_view value, uint64_t end, ExtentRun& run);
// Leaves `run.birth_id` unspecified.
void decode_reference_value(std::string_view value, uint64_t end, SegmentId segment_id,
                            uint32_t fragment_offset, ExtentRun& run);

// Accepts any bytes.
size_t count_encoded_extents(std::string_view value);

// Adds `extent` to the run that ends at its file offset and has the extent value `value`, without
// decoding the run's extents. Sets `new_value` to the value of both new rows, and returns the run's
// first fragment offset. Returns nullopt if the run cannot take the extent.
std::optional<uint32_t> extend_encoded_run(std::string_view value, const FileExtent& extent,
                                           SnapshotId birth_id, std::string& new_value);

}  // namespace quorumfs
