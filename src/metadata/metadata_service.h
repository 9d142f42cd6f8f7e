#pragma once

#include <memory>

#include "cluster/cluster_view.h"
#include "metadata/options.h"
#include "protocol/routing/group_client.h"
#include "replication/group_host.h"

namespace quorumfs {

// Serves protocol/metadata_methods.h for every partition replica of a node, and runs the
// partitions' leader tasks. It must outlive the GroupHost.
class MetadataService {
 public:
  // `group_client` must outlive the GroupHost too.
  MetadataService(Runtime& runtime, GroupClient& group_client, ClusterView& cluster_view,
                  MetadataOptions options);
  ~MetadataService();

  // For the GroupHost's factory, for every group but the controller. The result is a Partition. A
  // partition needs no initial command.
  std::unique_ptr<StateMachine> create_partition(Replica& replica,
                                                 FeatureVersion max_version = kMaxFeatureVersion);

  // Registers the handlers and the leader task. Call it before GroupHost::start().
  void register_with(GroupHost& group_host);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace quorumfs
