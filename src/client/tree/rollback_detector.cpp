#include "client/tree/rollback_detector.h"

#include "cluster/methods.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {
namespace {

// Two nodes may have an old disk, and with it an old map.
constexpr size_t kAwaitedAnswerCount = 3;

}  // namespace

// The client's own map can be older than a rollback, for example if its process was paused.
Task<Result<void>> RollbackDetector::check_no_rollback(std::optional<InodeId> inode_id) const {
  const std::shared_ptr<const proto::ClusterMap> map = client_.get_cluster_view().get_map();
  std::map<GroupId, uint64_t> lineages;
  const auto add_lineages = [&](const proto::ClusterMap& source) {
    for (const proto::GroupRecord& group : source.groups())
      lineages[group.group_id()] = std::max(lineages[group.group_id()], group.lineage());
  };
  add_lineages(*map);

  const Deadline deadline = client_.get_operation_deadline();
  size_t answer_count = 0;
  size_t pending_count = 0;
  WaitQueue request_ended;
  const auto fetch_changes = [&](Peer peer) -> Task<void> {
    proto::GetClusterMapRequest request;
    request.set_known_version(map->version());
    const auto update =
        co_await client_.get_rpc_client().call(peer, kGetClusterMap, request, deadline);
    if (update) add_lineages(update->map());
    answer_count += update ? 1 : 0;
    --pending_count;
    request_ended.notify_all();
  };
  TaskScope requests(client_.get_runtime());
  for (const NodeId node_id : map->groups(0).member_ids()) {
    const std::optional<Peer> peer = client_.get_cluster_view().find_peer(node_id);
    if (!peer) continue;
    ++pending_count;
    requests.spawn(fetch_changes(*peer));
  }
  co_await request_ended.wait_until(
      [&] { return answer_count >= kAwaitedAnswerCount || pending_count == 0; });

  for (const proto::GroupRecord& group : initial_map_->groups()) {
    if (group.group_id() == kControllerGroupId || lineages[group.group_id()] <= group.lineage())
      continue;
    if (inode_id && get_inode_partition(*inode_id) != group.group_id()) continue;
    co_return make_error(ErrorCode::kAborted,
                         "partition {} was restored or recovered meanwhile, which may have undone "
                         "a part of this operation",
                         group.group_id());
  }
  if (answer_count > 0) co_return {};
  co_return make_error(ErrorCode::kUnavailable,
                       "no member of partition 0 confirms that the cluster was not restored");
}

}  // namespace quorumfs
