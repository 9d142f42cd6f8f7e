// The keys of the segment table that are also read from snapshots.
#pragma once

namespace quorumfs::keys {

inline constexpr char kSegmentTag = 's';        // segment id -> SegmentRecord
inline constexpr char kSegmentHeaderTag = 'h';  // -> SegmentTableHeader

}  // namespace quorumfs::keys
