#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <optional>

#include "common/feature_version.h"
#include "common/ids.h"
#include "io/runtime/sync.h"
#include "proto/cluster.pb.h"
#include "rpc/method.h"

namespace quorumfs {

FeatureVersion get_cluster_version(const proto::ClusterMap& map);

// A process's newest copy of the cluster map. Returned pointers and references are valid until the
// caller next suspends; hold get_map() to keep a version for longer.
class ClusterView {
 public:
  // Installs `map` if its version is higher, and then wakes the waiters of get_change_queue().
  bool update_map(proto::ClusterMap map);

  // Before the first update the map is empty, with version 0.
  const std::shared_ptr<const proto::ClusterMap>& get_map() const { return map_; }
  // These return null or nullopt for an id that this version of the map does not have.
  const proto::NodeRecord* find_node(NodeId node_id) const;
  const proto::GroupRecord* find_group(GroupId group_id) const;
  std::optional<Peer> find_peer(NodeId node_id) const;

  WaitQueue& get_change_queue() { return changed_; }

  FeatureVersion get_cluster_version() const { return quorumfs::get_cluster_version(*map_); }
  // For all code but a partition's (see metadata/format_version.h). Errors: kNotSupported.
  Result<void> check_feature(Feature feature) const {
    return quorumfs::check_feature(feature, get_cluster_version());
  }
  // update_map() calls `handler` before it installs the first map, or one with another cluster
  // version.
  void set_cluster_version_handler(std::function<void(FeatureVersion)> handler) {
    cluster_version_handler_ = std::move(handler);
  }

  // True if the controller's leader accepted this node's last heartbeat. Otherwise, any node that
  // the map calls up may have failed long ago.
  bool is_confirmed() const { return is_confirmed_; }
  void set_confirmed(bool is_confirmed) { is_confirmed_ = is_confirmed; }

  // True from a node's start until it has compared its stored map with those of other nodes.
  bool is_unverified() const { return is_unverified_; }
  void set_unverified(bool is_unverified) { is_unverified_ = is_unverified; }

  // Present once a node has reported that the credential of this client is revoked.
  const std::optional<Error>& get_revocation() const { return revocation_; }
  void set_revocation(Error refusal) {
    revocation_ = std::move(refusal);
    changed_.notify_all();
  }

  // Reports evidence that the map is old. Whatever feeds this view then fetches it early.
  void request_refresh() { refresh_requested_.notify_all(); }
  WaitQueue& get_refresh_queue() { return refresh_requested_; }

 private:
  std::shared_ptr<const proto::ClusterMap> map_ = std::make_shared<proto::ClusterMap>();
  absl::flat_hash_map<NodeId, const proto::NodeRecord*> nodes_by_id_;
  std::function<void(FeatureVersion)> cluster_version_handler_;
  std::optional<Error> revocation_;
  bool is_confirmed_ = false;
  bool is_unverified_ = false;
  WaitQueue changed_;
  WaitQueue refresh_requested_;
};

}  // namespace quorumfs
