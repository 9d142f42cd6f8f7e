#include "simulation/maintenance/disk_census.h"

#include "metadata/segments/segment_layout.h"
#include "storage/fragment_store.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

Task<void> read_store(FragmentStore& store, NodeId node_id,
                      std::map<SegmentId, std::vector<FragmentState>>& segments) {
  const auto keys = get_value(co_await store.list_fragments(0, UINT64_MAX, SIZE_MAX));
  for (const FragmentPointer& fragment : get_value(co_await store.load_fragments(keys))) {
    RangeSet readable_ranges;
    for (const RangeSet& block : split_ranges(fragment->get_ranges(), kBlockLength, 1)) {
      if (co_await store.read_ranges(fragment, block, CacheMode::kBypassPageCache)) {
        readable_ranges.add(block);
      }
    }
    const FragmentKey key = fragment->get_key();
    segments[key.segment_id].push_back({make_location(key.shard_index, node_id), readable_ranges});
  }
}

}  // namespace

std::map<SegmentId, std::vector<FragmentState>> read_all_fragments(SimulatedCluster& cluster) {
  std::map<SegmentId, std::vector<FragmentState>> segments;
  for (int index = 0; index < cluster.get_node_count(); ++index) {
    if (cluster.find_node(index) == nullptr) continue;
    const NodeId node_id = cluster.find_node(index)->get_node_id();
    for (int disk_index = 0; disk_index < cluster.get_disk_count(); ++disk_index) {
      Simulator simulator(1);
      SimulatedHost& host = simulator.get_host("copy");
      host.get_disk().restore_contents(
          cluster.get_host(index).get_disk(disk_index).copy_durable_contents());
      FragmentDirectory directory;
      const auto store = get_value(FragmentStore::open(
          host, host.get_disk(), 0, node_id, SimulatedCluster::get_default_node_options().storage,
          directory, [](SegmentId, bool) {}));
      simulator.run_task(host, read_store(*store, node_id, segments));
    }
  }
  return segments;
}

}  // namespace quorumfs
