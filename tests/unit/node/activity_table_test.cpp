#include "node/activity_table.h"

#include "rpc/rpc_client.h"
#include "simulation/simulator.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

// The dashboard divides a report's counts by kActivityInterval.
TEST(ActivityTableTest, FinalReportIsListedForExactlyOneInterval) {
  Simulator simulator(1);
  SimulatedHost& host = simulator.get_host("node");
  const Peer peer{"node:1", 1};
  ActivityTable table(host);
  RpcServer server(host, host.get_network(), peer.node_id);
  table.register_with(server);
  get_value(server.listen(peer.address));
  RpcClient client(host, host.get_network());
  const auto count_clients = [&] {
    return get_value(
               simulator.run_task(host, client.call(peer, kGetActivity, {}, host.get_time() + 1s)))
        .clients_size();
  };
  for (const bool is_final : {false, true}) {
    proto::ClientActivity activity;
    activity.set_client_id(is_final ? 1 : 2);
    activity.set_interval_ms(kActivityInterval / 1ms);
    activity.set_is_final(is_final);
    get_value(simulator.run_task(
        host, client.call(peer, kReportActivity, activity, host.get_time() + 1s)));
  }
  simulator.run_for(kActivityInterval - 200ms);
  EXPECT_EQ(count_clients(), 2);
  simulator.run_for(400ms);
  EXPECT_EQ(count_clients(), 1);
}

}  // namespace
}  // namespace quorumfs
