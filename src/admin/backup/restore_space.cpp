#include "admin/backup/restore_space.h"

#include <fmt/ranges.h>

#include "admin/group_replicas.h"
#include "cluster/methods.h"
#include "io/runtime/concurrent_loop.h"

namespace quorumfs {
namespace {

constexpr char kSpaceMetricName[] = "raft_available_bytes";
constexpr Duration kStatusTimeout = 2s;
// A partition with the others still survives two losses.
constexpr size_t kMaxFullMemberCount = 2;
// As in MetadataSpaceMonitor, a node that lacks the space for two compactions refuses changes.
constexpr uint64_t kMaxCompactionBytes = uint64_t{2} << 30;

// Returns an empty text unless the node reports too little space.
Task<std::string> describe_shortage(AdminContext& cluster, NodeId node_id, uint64_t record_bytes) {
  const std::optional<Peer> peer = cluster.view.find_peer(node_id);
  if (!peer) co_return "";
  proto::GetNodeStatusRequest request;
  request.add_metric_prefixes(kSpaceMetricName);
  const Result<proto::NodeStatus> status = co_await cluster.rpc_client.call(
      *peer, kGetNodeStatus, request, cluster.get_deadline(kStatusTimeout));
  if (!status || !status->metric_values().contains(kSpaceMetricName)) co_return "";
  const auto available_bytes = static_cast<uint64_t>(status->metric_values().at(kSpaceMetricName));
  const uint64_t required_bytes = record_bytes + 2 * std::min(record_bytes, kMaxCompactionBytes);
  if (available_bytes >= required_bytes) co_return "";
  co_return fmt::format("{} has {} of {} bytes", get_node_name(cluster.view, node_id),
                        available_bytes, required_bytes);
}

}  // namespace

Task<Result<void>> check_restore_space(AdminContext& cluster, std::vector<uint64_t> byte_counts) {
  const std::shared_ptr<const proto::ClusterMap> map = cluster.view.get_map();
  std::map<NodeId, uint64_t> bytes_by_node;
  for (const proto::GroupRecord& group : map->groups()) {
    if (group.group_id() >= byte_counts.size()) continue;
    for (const NodeId node_id : group.member_ids())
      bytes_by_node[node_id] += byte_counts[group.group_id()];
  }
  const std::vector<std::pair<NodeId, uint64_t>> nodes(bytes_by_node.begin(), bytes_by_node.end());
  std::map<NodeId, std::string> shortages;
  co_await run_concurrently(nodes.size(), [&](size_t index) -> Task<void> {
    std::string shortage =
        co_await describe_shortage(cluster, nodes[index].first, nodes[index].second);
    if (!shortage.empty()) shortages[nodes[index].first] = std::move(shortage);
  });
  for (const proto::GroupRecord& group : map->groups()) {
    std::vector<std::string> group_shortages;
    for (const NodeId node_id : group.member_ids()) {
      if (shortages.contains(node_id)) group_shortages.push_back(shortages[node_id]);
    }
    if (group.group_id() >= byte_counts.size() || group_shortages.size() <= kMaxFullMemberCount)
      continue;
    co_return make_error(ErrorCode::kNoSpace,
                         "the members of partition {} lack free space for the backup: {}. Free or "
                         "enlarge their disks; --allow-low-space accepts the risk of an outage",
                         group.group_id(), fmt::join(group_shortages, ", "));
  }
  co_return {};
}

}  // namespace quorumfs
