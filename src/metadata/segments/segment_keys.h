// The keys of the segment table that are also read from snapshots.
#pragma once

namespace quorumfs::keys {

inline constexpr char kSegmentTag = 's';        // segment id -> SegmentRecord
inline constexpr char kSegmentHeaderTag = 'h';  // -> SegmentTableHeader
inline constexpr char kNodeTag = 'n';           // node id -> StorageNodeRecord
inline constexpr char kFragmentTag = 'f';       // node id, segment id -> empty
inline constexpr char kPendingTag = 'p';        // segment id -> empty

}  // namespace quorumfs::keys
