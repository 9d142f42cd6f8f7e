#pragma once

#include "admin/procedure_resumer.h"
#include "config/node_config.h"
#include "controller/clone_detector.h"
#include "controller/controller_service.h"
#include "maintenance/maintenance_service.h"
#include "metadata/metadata_service.h"
#include "metadata/sessions/confirmation_service.h"
#include "replication/group_host.h"

namespace quorumfs {

// A node's replicas of partitions and of the controller, with the services that run on them.
class MetadataRole {
 public:
  // The arguments, except `options`, must outlive it. Call get_host().start() next.
  MetadataRole(Disk& disk, RpcClient& rpc_client, RpcServer& rpc_server, GroupClient& group_client,
               Network& maintenance_network, ClusterView& view, NodeId node_id,
               const NodeOptions& options);

  GroupHost& get_host() { return host_; }
  CloneDetector& get_clone_detector() { return clone_detector_; }
  const MaintenanceService& get_maintenance_service() const { return maintenance_service_; }
  // Creates the replicas that version 1 of the map gives this node.
  Task<Result<void>> bootstrap_groups(const proto::BootstrapNodeRequest& request);

 private:
  const NodeId node_id_;
  CloneDetector clone_detector_;
  ControllerService controller_service_;
  MetadataService metadata_service_;
  MaintenanceService maintenance_service_;
  ProcedureResumer procedure_resumer_;
  GroupHost host_;
  ConfirmationService confirmation_service_;
  TaskScope map_verification_;
};

}  // namespace quorumfs
