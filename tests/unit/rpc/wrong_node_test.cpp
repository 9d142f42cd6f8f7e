// An address that leads to another node, as after nodes have exchanged their IP addresses.
#include <gtest/gtest.h>

#include "proto/common.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "simulation/simulator.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

constexpr Method<proto::Empty, proto::Empty> kCount{
    .id = 1, .name = "count", .required_access = Access::kClient, .allows_datagrams = true};

// Resolves every name to `resolved_address`, when a socket is opened.
struct RedirectingNetwork final : Network {
  explicit RedirectingNetwork(Network& inner_network) : transport(inner_network) {}

  Task<Result<std::unique_ptr<Stream>>> connect(std::string) override {
    return transport.connect(resolved_address);
  }
  Task<Result<std::unique_ptr<DatagramSocket>>> connect_datagram_socket(
      std::string, DatagramSocket::Receiver& receiver) override {
    return transport.connect_datagram_socket(resolved_address, receiver);
  }
  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler handler) override {
    return transport.listen(address, std::move(handler));
  }

  Network& transport;
  std::string resolved_address = "other:1";
};

struct CountingNode {
  CountingNode(SimulatedHost& host, NodeId node_id) : server(host, host.get_network(), node_id) {
    server.register_handler(kCount,
                            [this](auto, RequestContext context) -> Task<Result<proto::Empty>> {
                              ++request_count;
                              datagram_count += context.connection_id == 0;
                              co_return proto::Empty();
                            });
    QFS_CHECK(server.listen_for_datagrams(get_value(server.listen(host.get_name() + ":1"))));
  }

  int request_count = 0;
  int datagram_count = 0;
  RpcServer server;
};

class WrongNodeTest : public testing::Test {
 protected:
  WrongNodeTest() { client.enable_datagrams(Lane::kSmallData); }

  Result<proto::Empty> call_node(const Peer& destination, Lane lane) {
    return simulator.run_task(host,
                              client.call(destination, kCount, {}, host.get_time() + 1s, lane));
  }

  void correct_address() {
    network.resolved_address = "expected:1";
    simulator.run_for(2s);
  }

  Simulator simulator{1};
  SimulatedHost& host = simulator.get_host("client");
  CountingNode expected_node{simulator.get_host("expected"), 1};
  CountingNode other_node{simulator.get_host("other"), 2};
  RedirectingNetwork network{host.get_network()};
  RpcClient client{host, network};
  const Peer peer{"name:1", 1};
};

TEST_F(WrongNodeTest, ConnectionIsReplaced) {
  EXPECT_TRUE(is_error(call_node(peer, Lane::kLatency), ErrorCode::kNotSent));
  correct_address();
  EXPECT_TRUE(is_ok(call_node(peer, Lane::kLatency)));
  EXPECT_EQ(other_node.request_count, 0);
}

TEST_F(WrongNodeTest, ConnectionWithOnlyOneWayRequestsIsReplaced) {
  client.send(peer, kCount, {});
  simulator.run_for(10ms);
  correct_address();
  client.send(peer, kCount, {});
  simulator.run_for(10ms);
  EXPECT_EQ(expected_node.request_count, 1);
  EXPECT_EQ(other_node.request_count, 0);
}

TEST_F(WrongNodeTest, DatagramSocketIsReplaced) {
  for (int i = 0; i < 2; ++i) {
    EXPECT_FALSE(call_node(peer, Lane::kSmallData));
    simulator.run_for(2s);
  }
  correct_address();
  for (int i = 0; i < 2; ++i) EXPECT_TRUE(is_ok(call_node(peer, Lane::kSmallData)));
  EXPECT_EQ(expected_node.datagram_count, 1);
  EXPECT_EQ(other_node.request_count, 0);
}

TEST_F(WrongNodeTest, RequestForAFormerNodeKeepsTheConnectionToItsSuccessor) {
  const Peer successor{peer.address, 2};
  EXPECT_TRUE(is_ok(call_node(successor, Lane::kLatency)));
  EXPECT_FALSE(call_node(peer, Lane::kLatency));
  EXPECT_TRUE(client.is_connected(successor, Lane::kLatency));
}

}  // namespace
}  // namespace quorumfs
