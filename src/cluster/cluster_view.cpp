#include "cluster/cluster_view.h"

#include <algorithm>

#include "cluster/map_records.h"

namespace quorumfs {

FeatureVersion get_cluster_version(const proto::ClusterMap& map) {
  return std::max(map.cluster_version(), kInitialFeatureVersion);
}

bool ClusterView::update_map(proto::ClusterMap map) {
  if (map.version() <= map_->version()) return false;
  const FeatureVersion cluster_version = quorumfs::get_cluster_version(map);
  if (cluster_version_handler_ &&
      (map_->version() == 0 || cluster_version != get_cluster_version())) {
    cluster_version_handler_(cluster_version);
  }
  map_ = std::make_shared<proto::ClusterMap>(std::move(map));
  nodes_by_id_.clear();
  for (const proto::NodeRecord& node : map_->nodes()) nodes_by_id_[node.node_id()] = &node;
  changed_.notify_all();
  return true;
}

const proto::NodeRecord* ClusterView::find_node(NodeId node_id) const {
  const auto found = nodes_by_id_.find(node_id);
  return found == nodes_by_id_.end() ? nullptr : found->second;
}

const proto::GroupRecord* ClusterView::find_group(GroupId group_id) const {
  return find_group_record(*map_, group_id);
}

std::optional<Peer> ClusterView::find_peer(NodeId node_id) const {
  const proto::NodeRecord* node = find_node(node_id);
  if (node == nullptr) return std::nullopt;
  return Peer{node->address(), node_id};
}

}  // namespace quorumfs
