// The partitions of a cluster map during and after an addition (docs/design/adding-partitions.md).
#pragma once

#include "common/ids.h"
#include "proto/cluster.pb.h"

namespace quorumfs {

// Only the partitions with lower ids get inodes and segments.
inline uint32_t get_allocatable_partition_count(const proto::ClusterMap& map) {
  return map.partition_count() - map.partition_addition().pending_count();
}

// The controller may still discard the state of the partitions with higher ids.
inline uint32_t get_started_partition_count(const proto::ClusterMap& map) {
  return map.partition_addition().are_groups_started() ? map.partition_count()
                                                       : get_allocatable_partition_count(map);
}

inline bool is_group_starting(const proto::ClusterMap& map, GroupId group_id) {
  return group_id != kControllerGroupId && group_id >= get_started_partition_count(map);
}

// A partition that `map` lacks refuses commits into the segments of all lower epochs. Those include
// the epoch after the map's, in which a segment may already have been opened.
inline Epoch get_watermark_of_unknown_partitions(const proto::ClusterMap& map) {
  return map.epoch() + 2;
}

// Returns whether `map` has every partition that can ever refer to the segment.
inline bool has_all_referring_partitions(const proto::ClusterMap& map, SegmentId segment_id) {
  return get_segment_epoch(segment_id) < get_watermark_of_unknown_partitions(map);
}

}  // namespace quorumfs
