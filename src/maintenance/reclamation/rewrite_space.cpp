#include "maintenance/reclamation/rewrite_space.h"

#include <algorithm>

#include "cluster/capacity.h"
#include "cluster/placement.h"
#include "common/saturating_arithmetic.h"
#include "common/stripe_geometry.h"

namespace quorumfs {
namespace {

// Of the capacity. The first exceeds the error of the usage in the map.
constexpr uint64_t kMinWritablePercent = 5;
constexpr uint64_t kMinWritablePercentForRetainedData = 33;
// The map may not show the copies of the last passes yet.
constexpr uint64_t kPassDivisor = 4;

// A segment has one fragment on each of 14 nodes, so the 14th emptiest node limits it.
uint64_t get_max_segment_bytes(const proto::ClusterMap& map, RewritePurpose purpose) {
  std::vector<uint64_t> free_bytes;
  for (const proto::NodeRecord& node : map.nodes()) {
    if (purpose == RewritePurpose::kFreeSpace ? is_node_writable(node, /*may_use_reserve=*/true)
                                              : can_receive_fragment(node)) {
      free_bytes.push_back(subtract_saturating(node.capacity_bytes(), estimate_used_bytes(node)));
    }
  }
  if (free_bytes.size() < kShardCount) return 0;
  std::ranges::sort(free_bytes, std::greater());
  return free_bytes[kShardCount - 1] * kDataShardCount;
}

}  // namespace

uint64_t get_rewrite_byte_limit(const proto::ClusterMap& map, RewritePurpose purpose) {
  if (purpose == RewritePurpose::kFreeSpace || purpose == RewritePurpose::kRestoreRedundancy)
    return get_max_segment_bytes(map, purpose);
  const uint64_t min_percent =
      purpose == RewritePurpose::kMerge ? kMinWritablePercent : kMinWritablePercentForRetainedData;
  const ClusterSpace space = estimate_cluster_space(map);
  return subtract_saturating(space.writable_bytes, space.capacity_bytes / 100 * min_percent) /
         kPassDivisor / map.partition_count();
}

MergeBudget::MergeBudget(const proto::ClusterMap& map)
    : byte_limit_(get_rewrite_byte_limit(map, RewritePurpose::kMerge)),
      retained_byte_limit_(get_rewrite_byte_limit(map, RewritePurpose::kMergeRetainedData)) {}

bool MergeBudget::try_acquire_run(const proto::ClusterMap& map, std::span<const FileExtent> run) {
  if (run.empty() || is_exhausted_) return false;
  // Clients can fill the cluster during a pass.
  if (map.version() != std::exchange(map_version_, map.version())) {
    const MergeBudget current(map);
    byte_limit_ = std::min(byte_limit_, copied_bytes_ + current.byte_limit_);
    retained_byte_limit_ =
        std::min(retained_byte_limit_, copied_bytes_ + current.retained_byte_limit_);
  }
  const Epoch retained_epoch = map.backup_retention().epoch();
  const bool may_be_retained =
      retained_epoch != 0 && std::ranges::any_of(run, [&](const FileExtent& extent) {
        return get_segment_epoch(extent.segment_id) <= retained_epoch;
      });
  const uint64_t length = run.back().get_end() - run.front().file_offset;
  if (may_be_retained && length > retained_byte_limit_ && byte_limit_ > 0) {
    has_refused_retained_run_ = true;
    return false;
  }
  is_exhausted_ = copied_bytes_ + length > (may_be_retained ? retained_byte_limit_ : byte_limit_);
  if (!is_exhausted_) copied_bytes_ += length;
  return !is_exhausted_;
}

}  // namespace quorumfs
