#include "client/client.h"
#include "cluster/map_records.h"
#include "protocol/controller_methods.h"
#include "protocol/routing/group_client.h"
#include "support/result_assertions.h"
#include "support/simulated_cluster.h"

namespace quorumfs {
namespace {

// At one page per round trip, the slow member would need over 30 s.
TEST(ReplicaMoveTest, LeaderIsCopiedInsteadOfASlowDrainedMember) {
  constexpr int kMetadataNodeCount = 10;
  constexpr int kFileCount = 512;
  constexpr size_t kValueBytes = 32 << 10;
  Simulator simulator{1};
  SimulatedCluster cluster(
      simulator,
      {.node_count = 24, .metadata_node_count = kMetadataNodeCount, .partition_count = 1});
  const std::unique_ptr<Client> client = cluster.connect_client("client");
  SimulatedHost& host = simulator.get_host("client");
  for (int index = 0; index < kFileCount; ++index) {
    const FileAttributes file = get_value(simulator.run_task(
        host, client->create_file(kRootInodeId, std::to_string(index), CreateMode::kExclusive)));
    get_value(simulator.run_task(host, client->set_extended_attribute(
                                           file.handle, "user.a", std::string(kValueBytes, 'a'))));
  }
  const auto is_member = [&](int index) {
    return is_group_member(*client->get_cluster_view().find_group(0),
                           cluster.find_node(index)->get_node_id());
  };
  int drained_index = 0;
  while (!is_member(drained_index) || drained_index == cluster.get_leader_indexes()[0])
    ++drained_index;
  for (int index = 0; index < kMetadataNodeCount; ++index)
    cluster.get_host(drained_index).set_link_delay(cluster.get_host(index), 500ms);

  proto::DrainNodeRequest drain;
  drain.set_node_id(cluster.find_node(drained_index)->get_node_id());
  drain.set_is_draining(true);
  get_value(simulator.run_task(
      host, client->get_group_client().call(kControllerGroupId, kDrainNode, drain,
                                            client->get_operation_deadline())));
  EXPECT_TRUE(simulator.run_until([&] { return !is_member(drained_index); }, 15s));
}

}  // namespace
}  // namespace quorumfs
