#include "cli/cluster_readiness.h"

#include "cluster/map_records.h"
#include "cluster/methods.h"
#include "common/stripe_geometry.h"
#include "io/runtime/run_all_to_completion.h"
#include "protocol/replication_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kRequestTimeout = 3s;

Task<Result<void>> check_node(ClusterConnection& cluster, std::string address,
                              uint64_t required_version) {
  const Result<proto::NodeStatus> status = co_await cluster.rpc_client.call(
      {address}, kGetNodeStatus, {}, cluster.get_deadline(kRequestTimeout));
  if (!status) {
    co_return make_error(ErrorCode::kUnavailable, "the node at {} does not answer: {}", address,
                         status.error().message);
  }
  const proto::NodeRecord& node = status->node();
  const proto::NodeRecord* record = cluster.view.find_node(node.node_id());
  const bool is_removed = record == nullptr && !status->refusal().empty();
  if (is_removed || node.state() != proto::NODE_STATE_UP) co_return {};
  if (record == nullptr || record->state() != proto::NODE_STATE_UP ||
      record->incarnation() != node.incarnation() || status->map_version() < required_version ||
      record->modified_version() > required_version) {
    co_return make_error(ErrorCode::kUnavailable, "{} has not registered with the controller",
                         node.name());
  }
  for (const proto::ReplicaStatus& replica : status->replicas()) {
    if (replica.role() == "recovering" && !replica.membership().voter_ids().empty()) {
      co_return make_error(ErrorCode::kUnavailable, "the replica of {} on {} has not caught up",
                           get_group_name(replica.group_id()), node.name());
    }
  }
  co_return {};
}

// A request that changes no voter passes a read barrier on the leader.
Task<Result<void>> check_group(ClusterConnection& cluster, GroupId group_id) {
  if (co_await cluster.group_client.call(group_id, kReplaceVoter, {},
                                         cluster.get_deadline(kRequestTimeout),
                                         {.is_read_only = true})) {
    co_return {};
  }
  co_return make_error(ErrorCode::kUnavailable, "{} has no leader", get_group_name(group_id));
}

}  // namespace

Task<Result<void>> check_readiness(ClusterConnection& cluster,
                                   const std::vector<std::string>& addresses) {
  const std::shared_ptr<const proto::ClusterMap> map = cluster.view.get_map();
  std::vector<Task<Result<void>>> checks;
  checks.reserve(addresses.size());
  for (const std::string& address : addresses) {
    checks.push_back(check_node(cluster, address, map->version()));
  }
  QFS_CO_RETURN_IF_ERROR(co_await run_all_to_completion(std::move(checks)));
  const auto up_count = std::ranges::count_if(map->nodes(), [](const proto::NodeRecord& node) {
    return node.has_storage_role() && node.state() == proto::NODE_STATE_UP;
  });
  if (map->version() < 2) co_return make_error(ErrorCode::kUnavailable, "controller has no leader");
  if (up_count < kWriteQuorum) {
    co_return make_error(ErrorCode::kUnavailable, "{} storage nodes are up, and a write needs {}",
                         up_count, kWriteQuorum);
  }
  std::vector<Task<Result<void>>> group_checks;
  for (const proto::GroupRecord& group : map->groups()) {
    group_checks.push_back(check_group(cluster, group.group_id()));
  }
  co_return co_await run_all_to_completion(std::move(group_checks));
}

}  // namespace quorumfs
