#include <gmock/gmock.h>

#include <deque>

#include "io/event_loop.h"
#include "proto/common.pb.h"
#include "rpc/frame.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "rpc/secure_network.h"
#include "simulation/simulator.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

using testing::HasSubstr;

constexpr NodeId kServerId = 7;
constexpr Method<proto::Extent, proto::Extent> kEcho{1, "echo", Access::kClient};
constexpr Method<proto::Extent, proto::Extent> kEchoForNodes{2, "echo_for_nodes", Access::kNode};

Task<Result<Envelope<proto::Extent>>> handle_echo(proto::Extent request, RequestContext context) {
  co_return Envelope<proto::Extent>{std::move(request), std::move(context.payload)};
}

Buffer make_random_payload(size_t size) {
  Buffer payload = Buffer::allocate(size);
  std::generate_n(payload.get_mutable_data(), size, std::mt19937(size));
  return payload;
}

struct RecordingReceiver : Stream::Receiver {
  void handle_bytes(std::string_view bytes) override { received += bytes; }
  void handle_close(const Error&) override { closed.set(); }

  std::string received;
  Event closed;
};

// A server on loopback TCP. The parameter is `encrypt`.
class SecureRpcTest : public testing::TestWithParam<bool> {
 protected:
  SecureRpcTest() {
    server.register_handler(kEcho, handle_echo);
    server.register_handler(kEchoForNodes, handle_echo);
    peer = {get_value(server.listen("127.0.0.1:0")), kServerId};
  }

  Result<Envelope<proto::Extent>> call_with_key(const ClusterKey& key,
                                                Method<proto::Extent, proto::Extent> method,
                                                Buffer payload = {}) {
    const auto network = create_secure_network(loop, loop.get_network(), key, GetParam());
    RpcClient client(loop, *network);
    return loop.run_task(
        client.call_with_payload(peer, method, {}, std::move(payload), loop.get_time() + 30s));
  }

  // Returns what the server sends before it closes the connection.
  std::string send_raw_bytes(Network& network, std::string_view bytes) {
    RecordingReceiver receiver;
    const auto stream = get_value(loop.run_task(network.connect(peer.address)));
    stream->start_receiving(receiver);
    stream->send(std::vector{Buffer::copy_from(bytes)});
    EXPECT_TRUE(loop.run_task(receiver.closed.wait(loop.get_time() + 30s)));
    return receiver.received;
  }

  std::string send_header(const FrameHeader& header) {
    return send_raw_bytes(*server_network, {reinterpret_cast<const char*>(&header), sizeof header});
  }

  EventLoop loop;
  ClusterKey node_key = generate_node_key();
  std::unique_ptr<Network> server_network =
      create_secure_network(loop, loop.get_network(), node_key, GetParam());
  RpcServer server{loop, *server_network, kServerId};
  Peer peer;
};

INSTANTIATE_TEST_SUITE_P(Encrypt, SecureRpcTest, testing::Bool());

TEST_P(SecureRpcTest, PayloadsOfAllSizesReturnUnchanged) {
  for (const size_t size : {0UL, 1UL, 16344UL, 16384UL, 100'000UL, kMaxPayloadBytes}) {
    const Buffer payload = make_random_payload(size);
    const auto response = get_value(call_with_key(node_key, kEcho, payload));
    EXPECT_TRUE(response.payload.get_view() == payload.get_view()) << size;
  }
}

TEST(InputClassTest, ControlRequestsOvertakeABacklogOfDefaultRequests) {
  constexpr Method<proto::Extent, proto::Extent> kStore{3, "store", Access::kClient,
                                                        InputClass::kDefault};
  constexpr int kClientCount = 200;
  EventLoop loop(/*backlog_event_count=*/8);
  const auto network =
      create_secure_network(loop, loop.get_network(), generate_node_key(), /*encrypt=*/true);
  RpcServer server(loop, *network, kServerId);
  std::vector<uint16_t> handled_ids;
  for (const auto& method : {kStore, kEcho}) {
    server.register_handler(method, [&, id = method.id](auto request, RequestContext context) {
      handled_ids.push_back(id);
      return handle_echo(std::move(request), std::move(context));
    });
  }
  const Peer peer{get_value(server.listen("127.0.0.1:0")), kServerId};
  std::deque<RpcClient> clients;
  for (int i = 0; i < kClientCount; ++i) clients.emplace_back(loop, *network);

  // The first round opens the connections.
  for (int round = 0; round < 2; ++round) {
    handled_ids.clear();
    std::vector<Task<Result<proto::Extent>>> calls;
    calls.reserve(kClientCount);
    for (int i = 0; i < kClientCount; ++i) {
      calls.push_back(
          clients[i].call(peer, i % 20 == 19 ? kEcho : kStore, {}, loop.get_time() + 30s));
    }
    for (const auto& result : loop.run_task(run_all(std::move(calls)))) ASSERT_TRUE(is_ok(result));
  }
  EXPECT_EQ(std::ranges::count(std::span(handled_ids).first(kClientCount / 2), kEcho.id),
            kClientCount / 20);
}

TEST(InputClassTest, UrgentRequestsOvertakeDeferredOnesOnTheSameConnections) {
  constexpr Method<proto::Extent, proto::Extent> kUpdate{
      3, "update", Access::kClient, InputClass::kControl,
      [](const proto::Extent& request) { return request.length() > 0; }};
  constexpr int kClientCount = 300;
  EventLoop loop(/*backlog_event_count=*/8);
  RpcServer server(loop, loop.get_network(), kServerId);
  std::vector<bool> urgency_flags;
  server.register_handler(kUpdate, [&](proto::Extent request, RequestContext context) {
    urgency_flags.push_back(kUpdate.is_urgent(request));
    return handle_echo(std::move(request), std::move(context));
  });
  const Peer peer{get_value(server.listen("127.0.0.1:0")), kServerId};
  std::deque<RpcClient> clients;
  for (int i = 0; i < kClientCount; ++i) clients.emplace_back(loop, loop.get_network());

  // The first round opens the connections.
  for (int round = 0; round < 2; ++round) {
    urgency_flags.clear();
    std::vector<Task<Result<proto::Extent>>> calls;
    for (RpcClient& client : clients) {
      for (const int length : {0, 0, 0, 1}) {
        proto::Extent request;
        request.set_length(length);
        calls.push_back(client.call(peer, kUpdate, request, loop.get_time() + 30s));
      }
    }
    for (const auto& result : loop.run_task(run_all(std::move(calls)))) ASSERT_TRUE(is_ok(result));
  }
  ASSERT_EQ(urgency_flags.size(), 4 * kClientCount);
  EXPECT_EQ(std::count(urgency_flags.end() - kClientCount, urgency_flags.end(), true), 0);
}

TEST_P(SecureRpcTest, OversizedRequestIsRefusedLocally) {
  EXPECT_TRUE(is_error(call_with_key(node_key, kEcho, Buffer::allocate(kMaxPayloadBytes + 1)),
                       ErrorCode::kTooLarge));
}

TEST_P(SecureRpcTest, ClientKeyCannotCallNodeMethod) {
  const ClusterKey client_key = derive_client_key(node_key);
  EXPECT_TRUE(is_ok(call_with_key(client_key, kEcho)));
  EXPECT_TRUE(is_error(call_with_key(client_key, kEchoForNodes), ErrorCode::kUnauthenticated));
  EXPECT_TRUE(is_ok(call_with_key(node_key, kEchoForNodes)));
}

TEST_P(SecureRpcTest, WrongKeyIsRefusedWithCause) {
  ClusterKey relabelled_client_key = derive_client_key(node_key);
  relabelled_client_key.access = Access::kNode;
  for (const ClusterKey& key : {generate_node_key(), relabelled_client_key}) {
    const auto result = call_with_key(key, kEcho);
    ASSERT_TRUE(is_error(result, ErrorCode::kNotSent));
    EXPECT_THAT(result.error().message, HasSubstr("key_file"));
  }
}

TEST_P(SecureRpcTest, RequestForAnotherNodeIdIsNotExecuted) {
  peer.node_id = kServerId + 1;
  EXPECT_TRUE(is_error(call_with_key(node_key, kEcho), ErrorCode::kNotSent));
}

TEST_P(SecureRpcTest, BadFramesGetErrorAndServerKeepsWorking) {
  EXPECT_THAT(send_header({.magic = 1}), HasSubstr("malformed frame: magic"));
  EXPECT_THAT(send_header({.version = 99}), HasSubstr("protocol version 99"));
  EXPECT_THAT(send_header({.payload_length = UINT32_MAX}), HasSubstr("oversized frame"));
  EXPECT_THAT(send_header({.checksum = 1}), HasSubstr("expected checksum"));
  send_raw_bytes(loop.get_network(), "GET / HTTP/1.1\r\n\r\n");
  EXPECT_TRUE(is_ok(call_with_key(node_key, kEcho)));
}

TEST_P(SecureRpcTest, PortInUseIsNamed) {
  RpcServer second_server(loop, *server_network, kServerId);
  const Result<std::string> result = second_server.listen(peer.address);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr(peer.address + ": Address already in use"));
}

class SimulatedRpcTest : public testing::Test {
 protected:
  SimulatedRpcTest() {
    server.register_handler(kEcho, handle_echo);
    get_value(server.listen("server:1"));
  }

  Result<proto::Extent> call_echo() {
    return simulator.run_task(client_host,
                              client.call({"server:1"}, kEcho, {}, simulator.get_time() + 1s));
  }

  Simulator simulator{1};
  SimulatedHost& server_host = simulator.get_host("server");
  SimulatedHost& client_host = simulator.get_host("client");
  RpcServer server{server_host, server_host.get_network(), kServerId};
  RpcClient client{client_host, client_host.get_network()};
};

TEST_F(SimulatedRpcTest, ResponsesReportSaturationForTheirLaneUntilItExpires) {
  server.enable_saturation_reports();
  const SaturationEstimate& saturation = client.get_saturation(Lane::kLatency);
  for (const bool is_saturated : {false, true, false, true}) {
    server_host.set_saturated(is_saturated);
    for (int i = 0; i < 20; ++i) ASSERT_TRUE(is_ok(call_echo()));
    EXPECT_EQ(saturation.is_saturated(), is_saturated);
    EXPECT_FALSE(client.get_saturation(Lane::kSmallData).is_saturated());
  }
  simulator.run_for(6s);
  EXPECT_FALSE(saturation.is_saturated());
  for (const bool is_saturated : {false, true}) {
    server_host.set_saturated(is_saturated);
    ASSERT_TRUE(is_ok(call_echo()));
    EXPECT_FALSE(saturation.is_saturated());
  }
}

TEST_F(SimulatedRpcTest, TwoSaturatedRespondersInFourteenAreNoSaturation) {
  server.enable_saturation_reports();
  for (int i = 0; i < 140; ++i) {
    server_host.set_saturated(i % 14 < 2);
    ASSERT_TRUE(is_ok(call_echo()));
    EXPECT_FALSE(client.get_saturation(Lane::kLatency).is_saturated());
  }
}

TEST_F(SimulatedRpcTest, PausedServerGivesNoResponseAtDeadline) {
  server_host.set_paused(true);
  const TimePoint start_time = simulator.get_time();
  EXPECT_TRUE(is_error(call_echo(), ErrorCode::kNoResponse));
  EXPECT_EQ(simulator.get_time() - start_time, 1s);
  server_host.set_paused(false);
  EXPECT_TRUE(is_ok(call_echo()));
}

TEST_F(SimulatedRpcTest, StoppedServerGivesNotSentUntilItListensAgain) {
  ASSERT_TRUE(is_ok(call_echo()));
  server.stop();
  simulator.run_for(1s);
  EXPECT_TRUE(is_error(call_echo(), ErrorCode::kNotSent));
  get_value(server.listen("server:1"));
  simulator.run_for(1s);
  EXPECT_TRUE(is_ok(call_echo()));
}

TEST_F(SimulatedRpcTest, CallsSucceedAfterLongPartitionHeals) {
  ASSERT_TRUE(is_ok(call_echo()));
  simulator.isolate_host("server");
  for (int i = 0; i < 10; ++i) EXPECT_FALSE(call_echo());
  simulator.unblock_all_links();
  simulator.run_for(2s);
  EXPECT_TRUE(is_ok(call_echo()));
}

TEST_F(SimulatedRpcTest, NotificationReachesSubscriberWhileTheConnectionIsOpen) {
  uint64_t connection_id = 0;
  server.register_handler(kEchoForNodes, [&](proto::Extent request, RequestContext context) {
    connection_id = context.connection_id;
    return handle_echo(std::move(request), std::move(context));
  });
  std::vector<uint64_t> received_lengths;
  auto subscription = client.subscribe_to_notifications(
      kEcho, [&](const proto::Extent& extent) { received_lengths.push_back(extent.length()); });
  const auto send_notification = [&](uint32_t length) {
    proto::Extent extent;
    extent.set_length(length);
    const bool is_sent = server.send_notification(connection_id, kEcho, extent);
    simulator.run_for(1s);
    return is_sent;
  };
  client.send({"server:1"}, kEchoForNodes, {});
  simulator.run_for(1s);
  EXPECT_TRUE(send_notification(1));
  subscription.reset();
  EXPECT_TRUE(send_notification(2));
  simulator.run_for(2min);
  EXPECT_FALSE(send_notification(3));
  EXPECT_THAT(received_lengths, testing::ElementsAre(1));
}

TEST_F(SimulatedRpcTest, IdleConnectionIsClosed) {
  ASSERT_TRUE(is_ok(call_echo()));
  EXPECT_EQ(server_host.get_metrics().get_values().at("rpc_connections"), 1);
  simulator.run_for(2min);
  EXPECT_EQ(server_host.get_metrics().get_values().at("rpc_connections"), 0);
}

}  // namespace
}  // namespace quorumfs
