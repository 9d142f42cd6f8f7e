#include "client/leader_connector.h"

#include "cluster/partition_counts.h"

namespace quorumfs {
namespace {

constexpr Duration kMinConnectDelay = 10ms;
constexpr Duration kConnectTimeout = 2s;

}  // namespace

LeaderConnector::LeaderConnector(GroupClient& group_client, ClusterView& cluster_view,
                                 IdleConnections idle_connections)
    : group_client_(group_client),
      cluster_view_(cluster_view),
      scope_(group_client.get_rpc_client().get_runtime()) {
  scope_.spawn(connect_to_leaders(idle_connections));
}

Task<void> LeaderConnector::connect_to_leaders(IdleConnections idle_connections) {
  RpcClient& rpc_client = group_client_.get_rpc_client();
  Runtime& runtime = rpc_client.get_runtime();
  while (cluster_view_.get_map()->version() == 0) co_await cluster_view_.get_change_queue().wait();
  const uint32_t partition_count = get_allocatable_partition_count(*cluster_view_.get_map());
  // Clients that start together then connect to different nodes.
  const uint64_t first_index = runtime.get_random() >> 1;
  Duration connect_duration{0};
  for (uint32_t i = 0; i < partition_count; ++i) {
    // A busy client or node lowers the rate.
    co_await runtime.sleep_for(std::max(kMinConnectDelay, connect_duration));
    const TimePoint start_time = runtime.get_time();
    const Deadline deadline = start_time + kConnectTimeout;
    const std::optional<Peer> leader =
        co_await group_client_.find_leader((first_index + i) % partition_count, deadline);
    if (leader) {
      if (idle_connections == IdleConnections::kKeepOpen)
        held_connections_.push_back(rpc_client.hold_connection(*leader, Lane::kLatency));
      std::ignore = co_await rpc_client.wait_until_connected(*leader, Lane::kLatency, deadline);
    }
    connect_duration = runtime.get_time() - start_time;
  }
}

}  // namespace quorumfs
