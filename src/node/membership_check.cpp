#include "node/membership_check.h"

#include <set>

#include "cluster/map_subscriber.h"
#include "common/log.h"
#include "node/map_cache.h"
#include "node/record_file.h"
#include "storage/fragment_file.h"

namespace quorumfs {

bool may_hold_fragments(const std::vector<NodeDisk>& disks) {
  std::set<uint64_t> recorded_ids;
  std::set<uint64_t> empty_ids;
  for (const NodeDisk& source : disks) {
    proto::DiskIdentity identity;
    if (source.disk == nullptr || !read_record_file(*source.disk, kIdentityPath, identity))
      continue;
    const auto owners = list_fragment_directories(*source.disk);
    if (owners ? !owners->empty() : !has_error(owners, ErrorCode::kNotFound)) return true;
    recorded_ids.insert(identity.node_disk_ids().begin(), identity.node_disk_ids().end());
    empty_ids.insert(identity.disk_id());
  }
  return !std::ranges::includes(empty_ids, recorded_ids);
}

Failure make_foreign_fragments_error(NodeId node_id) {
  return make_error(ErrorCode::kInvalidArgument,
                    "node {:016x} has fragments or a missing disk, and was removed, never joined "
                    "or belongs to another cluster; erase all its directories to add a new node",
                    node_id);
}

Task<proto::ClusterMap> wait_for_membership(RpcClient& rpc_client,
                                            std::vector<std::string> seed_addresses,
                                            NodeId node_id) {
  ClusterView view;
  const MapSubscriber subscriber(rpc_client, view, std::move(seed_addresses));
  co_await view.get_change_queue().wait_until([&] { return view.get_map()->version() != 0; });
  const auto is_listed = [&] { return view.find_node(node_id) != nullptr; };
  if (!is_listed())
    QFS_LOG_ERROR("{}", Result<void>(make_foreign_fragments_error(node_id)).error().message);
  co_await view.get_change_queue().wait_until(is_listed);
  co_return *view.get_map();
}

Task<Result<void>> check_membership(RpcClient& rpc_client, std::vector<std::string> seed_addresses,
                                    std::vector<NodeDisk> disks, Deadline deadline) {
  NodeId node_id = 0;
  for (const NodeDisk& source : disks) {
    if (proto::ClusterMap map; read_record_file(*source.disk, kMapPath, map)) co_return {};
    if (proto::DiskIdentity identity; read_record_file(*source.disk, kIdentityPath, identity)) {
      node_id = identity.node_id();
    }
  }
  if (!may_hold_fragments(disks)) co_return {};
  ClusterView view;
  MapSubscriber subscriber(rpc_client, view, std::move(seed_addresses));
  const Result<void> fetched = co_await subscriber.wait_for_map(deadline);
  if (fetched && view.find_node(node_id) == nullptr)
    co_return make_foreign_fragments_error(node_id);
  co_return {};
}

}  // namespace quorumfs
