#include "node/metadata_role.h"

#include "admin/partitions/partition_adder.h"
#include "cluster/map_records.h"
#include "cluster/map_verification.h"
#include "io/runtime/run_all_to_completion.h"

namespace quorumfs {

MetadataRole::MetadataRole(Disk& disk, RpcClient& rpc_client, RpcServer& rpc_server,
                           GroupClient& group_client, Network& maintenance_network,
                           ClusterView& view, NodeId node_id, const NodeOptions& options)
    : node_id_(node_id),
      clone_detector_(rpc_client, options.controller),
      controller_service_(rpc_client.get_runtime(), group_client, view, options.controller),
      metadata_service_(group_client, view, options.metadata),
      maintenance_service_(rpc_client.get_runtime(), maintenance_network,
                           make_node_hello(options.max_feature_version), view, options.maintenance),
      procedure_resumer_(rpc_client, group_client, view),
      host_(rpc_client.get_runtime(), disk, rpc_client, rpc_server, view, node_id,
            options.replication,
            [this, max_version = options.max_feature_version](Replica& replica) {
              return replica.get_group_id() == kControllerGroupId
                         ? controller_service_.create_controller(replica)
                         : metadata_service_.create_partition(replica, max_version);
            }),
      confirmation_service_(host_, view, node_id),
      map_verification_(rpc_client.get_runtime()) {
  view.set_unverified(true);
  map_verification_.spawn(verify_stored_map(rpc_client, view, node_id));
  controller_service_.register_with(host_, clone_detector_);
  metadata_service_.register_with(host_);
  maintenance_service_.register_with(host_);
  procedure_resumer_.register_with(host_);
  register_partition_adder(host_, group_client, view);
}

Task<Result<void>> MetadataRole::bootstrap_groups(const proto::BootstrapNodeRequest& request) {
  std::vector<Task<Result<void>>> tasks;
  for (const proto::GroupRecord& group : request.map().groups()) {
    const bool is_controller = group.group_id() == kControllerGroupId;
    if (is_controller != request.founds_controller() || !is_group_member(group, node_id_)) continue;
    tasks.push_back(host_.bootstrap_group(
        group.group_id(), {group.member_ids().begin(), group.member_ids().end()},
        is_controller ? encode_initial_command(request.map()) : ""));
  }
  co_return co_await run_all_to_completion(std::move(tasks));
}

}  // namespace quorumfs
