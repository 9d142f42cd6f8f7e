#pragma once

#include "proto/cluster.pb.h"
#include "proto/common.pb.h"
#include "proto/node.pb.h"
#include "proto/node_clock.pb.h"
#include "rpc/method.h"

namespace quorumfs {

// Also served to a program that does not support the cluster version, which thereby learns that.
inline constexpr Method<proto::GetClusterMapRequest, proto::ClusterMapUpdate> kGetClusterMap{
    100, "get_cluster_map", Access::kClient};
// Answered also before the node has joined a cluster.
inline constexpr Method<proto::GetNodeStatusRequest, proto::NodeStatus> kGetNodeStatus{
    101, "get_node_status", Access::kClient};
// Hands a node the first map of its cluster. Idempotent.
// Errors: kAlreadyExists if the node belongs to another cluster.
inline constexpr Method<proto::BootstrapNodeRequest, proto::Empty> kBootstrapNode{
    102, "bootstrap_node", Access::kNode};
// Errors: kNotPermitted unless the node is configured with allow_fault_injection.
inline constexpr Method<proto::InjectFaultRequest, proto::Empty> kInjectFault{103, "inject_fault",
                                                                              Access::kNode};

// Hands a node a newer map of its cluster, when a lost controller is rebuilt.
inline constexpr Method<proto::ClusterMapUpdate, proto::Empty> kInstallMap{104, "install_map",
                                                                           Access::kNode};
inline constexpr Method<proto::Empty, proto::NodeTime> kGetNodeTime{
    105, "get_node_time", Access::kClient, Queueing::kNone};
inline constexpr Method<proto::Empty, proto::ConnectedClientList> kListConnectedClients{
    180, "list_connected_clients", Access::kNode};

}  // namespace quorumfs
