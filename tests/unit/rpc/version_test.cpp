#include <gmock/gmock.h>

#include "proto/common.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "simulation/simulator.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

constexpr Method<proto::Empty, proto::Empty> kFinalize{1, "finalize", Access::kClient};

class RpcVersionTest : public testing::Test {
 protected:
  RpcVersionTest() {
    server.set_cluster_version(1);
    server.register_handler(kFinalize,
                            [this](proto::Empty, RequestContext) -> Task<Result<proto::Empty>> {
                              server.set_cluster_version(2);
                              co_return proto::Empty();
                            });
    peer = {get_value(server.listen("server:1"))};
  }

  Result<proto::Empty> call_server(RpcClient& client) {
    return simulator.run_task(host, client.call(peer, kFinalize, {}, host.get_time() + 1s));
  }

  Simulator simulator{1};
  SimulatedHost& host = simulator.get_host("client");
  SimulatedHost& server_host = simulator.get_host("server");
  RpcServer server{server_host, server_host.get_network(), 7};
  Peer peer;
};

TEST_F(RpcVersionTest, OlderPeerGetsItsRunningRequestsResultAndIsThenRefused) {
  RpcClient old_client(host, host.get_network(), make_client_hello("old", 1));
  EXPECT_TRUE(is_ok(call_server(old_client)));
  EXPECT_TRUE(is_error(call_server(old_client), ErrorCode::kUnsupportedVersion));
  RpcClient old_node(host, host.get_network(), make_node_hello(1));
  EXPECT_TRUE(is_error(call_server(old_node), ErrorCode::kUnsupportedVersion));
}

TEST_F(RpcVersionTest, PeerIsRefusedUnlessItsReleaseIsAtLeast070) {
  for (const auto& [release, is_accepted] : {std::pair("0.6.0", false),
                                             {"0.6.12", false},
                                             {"", false},
                                             {"0.7.0", true},
                                             {"0.10.0", true},
                                             {"1.0.0", true}}) {
    proto::ConnectionHello hello = make_client_hello("render7", 2);
    hello.mutable_version()->set_release(release);
    RpcClient client(host, host.get_network(), hello);
    const Result<proto::Empty> result = call_server(client);
    EXPECT_TRUE(is_accepted ? is_ok(result) : is_error(result, ErrorCode::kUnsupportedVersion))
        << release;
  }
}

TEST_F(RpcVersionTest, ListHasEachClientOnceWhileItIsConnectedAndNoNode) {
  RpcClient node(host, host.get_network());
  get_value(call_server(node));
  {
    RpcClient client(host, host.get_network(), make_client_hello("render7", 2));
    get_value(call_server(client));
    get_value(simulator.run_task(host, client.call(peer, kFinalize, {}, kNoDeadline, Lane::kBulk)));
    const proto::ConnectedClientList list = server.list_connected_clients();
    ASSERT_EQ(list.clients_size(), 1);
    EXPECT_EQ(list.clients(0).hello().client_name(), "render7");
    EXPECT_EQ(list.clients(0).host(), "client");
  }
  simulator.run_for(1s);
  EXPECT_EQ(server.list_connected_clients().clients_size(), 0);
}

TEST_F(RpcVersionTest, OversizedHelloClosesTheConnection) {
  proto::ConnectionHello hello = make_node_hello();
  hello.set_client_name(std::string(5000, 'a'));
  RpcClient client(host, host.get_network(), hello);
  EXPECT_TRUE(is_error(call_server(client), ErrorCode::kNoResponse));
}

}  // namespace
}  // namespace quorumfs
