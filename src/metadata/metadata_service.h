#pragma once

#include <memory>

#include "cluster/cluster_view.h"
#include "metadata/options.h"
#include "protocol/routing/group_client.h"
#include "replication/group_host.h"

namespace quorumfs {

struct ServiceContext;

// Serves protocol/metadata_methods.h for every partition replica of a node, and runs the
// partitions' leader tasks. It must outlive the GroupHost.
class MetadataService {
 public:
  // `group_client` must outlive the GroupHost too.
  MetadataService(GroupClient& group_client, ClusterView& cluster_view, MetadataOptions options);
  ~MetadataService();

  // For the GroupHost's factory, for every group but the controller. The result is a
  // PartitionService. A partition needs no initial command.
  std::unique_ptr<StateMachine> create_partition(Replica& replica,
                                                 FeatureVersion max_version = kMaxFeatureVersion);

  // Registers the handlers and the leader task. Call it before GroupHost::start().
  void register_with(GroupHost& group_host);

 private:
  std::unique_ptr<const ServiceContext> context_;
};

}  // namespace quorumfs
