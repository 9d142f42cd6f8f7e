// Queries on the locations of a segment.
#pragma once

#include <algorithm>

#include "common/ids.h"
#include "proto/segments.pb.h"

namespace quorumfs {

using LocationList = google::protobuf::RepeatedPtrField<proto::FragmentLocation>;

// Of one segment, with those that relocation has added.
inline constexpr size_t kMaxLocationCount = 64;

inline proto::FragmentLocation make_location(uint32_t shard_index, NodeId node_id) {
  proto::FragmentLocation location;
  location.set_shard_index(shard_index);
  location.set_node_id(node_id);
  return location;
}

inline bool is_same_location(const proto::FragmentLocation& left,
                             const proto::FragmentLocation& right) {
  return left.shard_index() == right.shard_index() && left.node_id() == right.node_id();
}

inline bool contains_location(const LocationList& locations,
                              const proto::FragmentLocation& location) {
  return std::ranges::any_of(locations,
                             [&](const auto& other) { return is_same_location(other, location); });
}

// Returns the node of the newest location of `shard_index`, which must hold the whole fragment.
inline NodeId get_primary_node(const proto::SegmentLayout& layout, uint32_t shard_index) {
  NodeId node_id = 0;
  for (const proto::FragmentLocation& location : layout.locations()) {
    if (location.shard_index() == shard_index) node_id = location.node_id();
  }
  return node_id;
}

// Returns false if `location` was retired, or its node holds another shard index.
inline bool is_location_allowed(const proto::SegmentRecord& record,
                                const proto::FragmentLocation& location) {
  if (contains_location(record.layout().locations(), location)) return true;
  return record.layout().locations_size() < int{kMaxLocationCount} &&
         !contains_location(record.retired_locations(), location) &&
         std::ranges::none_of(
             record.layout().locations(),
             [&](const auto& other) { return other.node_id() == location.node_id(); });
}

// Every shard index needs a location. This id is in no cluster map, so it counts as a removed node.
constexpr NodeId get_placeholder_node(uint32_t shard_index) { return UINT64_MAX - shard_index; }

}  // namespace quorumfs
