#include "cluster/map_subscriber.h"
#include "cluster/map_update.h"
#include "cluster/methods.h"
#include "protocol/controller_methods.h"
#include "rpc/rpc_server.h"
#include "support/result_assertions.h"
#include "support/simulated_cluster.h"

namespace quorumfs {
namespace {

struct Subscriber {
  Subscriber(SimulatedHost& host, std::vector<std::string> seeds)
      : rpc_client(host, host.get_network()), subscriber(rpc_client, view, std::move(seeds)) {}

  ClusterView view;
  RpcClient rpc_client;
  MapSubscriber subscriber;
};

class MapDistributionTest : public testing::Test {
 protected:
  void start_cluster(int node_count, int subscriber_count) {
    cluster_.emplace(simulator_,
                     SimulatedCluster::Options{.node_count = node_count, .metadata_node_count = 9});
    std::vector<std::string> seeds(14);
    for (size_t i = 0; i < seeds.size(); ++i) seeds[i] = fmt::format("node.{}:7400", i);
    for (int i = 0; i < subscriber_count; ++i) {
      SimulatedHost& host = simulator_.get_host(fmt::format("client.{}", i));
      subscribers_.push_back(std::make_unique<Subscriber>(host, seeds));
    }
    simulator_.run_for(2s);
  }

  Epoch raise_epoch() {
    Subscriber& caller = *subscribers_.front();
    GroupClient group_client(caller.rpc_client, caller.view);
    return get_value(simulator_.run_task(simulator_.get_host("client.0"),
                                         group_client.call(kControllerGroupId, kRaiseEpoch, {},
                                                           simulator_.get_time() + 10s)))
        .epoch();
  }

  int count_subscribers_below(Epoch epoch) {
    return std::ranges::count_if(
        subscribers_, [&](const auto& entry) { return entry->view.get_map()->epoch() < epoch; });
  }

  Simulator simulator_{1};
  std::optional<SimulatedCluster> cluster_;
  std::vector<std::unique_ptr<Subscriber>> subscribers_;
};

TEST_F(MapDistributionTest, ChangeReachesEverySubscriberWithoutWaitingForAPoll) {
  start_cluster(250, 750);
  const Epoch epoch = raise_epoch();
  simulator_.run_for(100ms);
  EXPECT_EQ(count_subscribers_below(epoch), 0);
  for (const proto::NodeRecord& node : subscribers_.back()->view.get_map()->nodes()) {
    EXPECT_EQ(node.modified_version(), 1) << node.name();
  }
}

TEST_F(MapDistributionTest, SubscribersOfPausedNodesMoveOn) {
  start_cluster(30, 100);
  for (int i = 9; i < 25; ++i) cluster_->get_host(i).set_paused(true);
  const Epoch epoch = raise_epoch();
  simulator_.run_for(100ms);
  ASSERT_GT(count_subscribers_below(epoch), 0);
  for (int step = 0; step < 20; ++step) {
    for (const auto& entry : subscribers_) entry->view.request_refresh();
    simulator_.run_for(300ms);
  }
  EXPECT_EQ(count_subscribers_below(epoch), 0);

  // Without refresh requests, the long polls time out.
  const Epoch next_epoch = raise_epoch();
  simulator_.run_for(60s);
  EXPECT_EQ(count_subscribers_below(next_epoch), 0);
}

TEST_F(MapDistributionTest, NodeOfRelease06RefusesAConnectionOnlyWhileItIsConfirmedAsUp) {
  start_cluster(30, 1);
  proto::ClusterMapUpdate update = create_map_update(*subscribers_[0]->view.get_map(), 0);
  proto::NodeRecord& old_node = *update.mutable_map()->mutable_nodes(3);
  old_node.mutable_program_version()->set_release("0.6.0");
  SimulatedHost& host = simulator_.get_host("seed");
  RpcServer server(host, host.get_network(), 7);
  server.register_handler(kGetClusterMap,
                          [&](proto::GetClusterMapRequest request,
                              RequestContext) -> Task<Result<proto::ClusterMapUpdate>> {
                            co_await host.sleep_for(request.wait_ms() * 1ms);
                            co_return update;
                          });
  const std::string address = get_value(server.listen("seed:1"));
  const auto connect = [&](bool is_confirmed, proto::NodeState state) {
    update.set_is_confirmed(is_confirmed);
    old_node.set_state(state);
    Subscriber client(host, {address});
    return simulator_.run_task(host, client.subscriber.wait_for_map(host.get_time() + 1s));
  };
  EXPECT_TRUE(is_error(connect(true, proto::NODE_STATE_UP), ErrorCode::kUnsupportedVersion));
  EXPECT_TRUE(is_ok(connect(false, proto::NODE_STATE_UP)));
  EXPECT_TRUE(is_ok(connect(true, proto::NODE_STATE_DOWN)));
}

TEST_F(MapDistributionTest, NodeWhoseOnlyDiskFailsIsReportedDown) {
  start_cluster(30, 1);
  const NodeId node_id = cluster_->find_node(0)->get_node_id();
  cluster_->get_host(0).get_disk().fail_after(0);
  raise_epoch();
  simulator_.run_for(3s);
  EXPECT_EQ(subscribers_[0]->view.find_node(node_id)->state(), proto::NODE_STATE_DOWN);
}

}  // namespace
}  // namespace quorumfs
