#include <gmock/gmock.h>

#include <deque>

#include "io/runtime/event_loop.h"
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
constexpr Method<proto::Extent, proto::Extent> kStore{3, "store", Access::kClient,
                                                      Queueing::kBeforeReading};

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

TEST_P(SecureRpcTest, ScheduledReadsReceiveLargeRequestsAndTheEndOfTheConnection) {
  server.register_handler(kStore, handle_echo);
  {
    RpcClient client(loop, *server_network);
    for (const size_t size : {1UL, kMaxPayloadBytes, 1UL}) {
      const Buffer payload = make_random_payload(size);
      const auto response = get_value(loop.run_task(
          client.call_with_payload(peer, kStore, {}, payload, loop.get_time() + 30s)));
      EXPECT_TRUE(response.payload.get_view() == payload.get_view()) << size;
    }
    // The last request and the end of the stream cause one event.
    ASSERT_TRUE(client.send(peer, kStore, {}));
    loop.run_task([]() -> Task<void> { co_return; }());
  }
  const auto is_connected = [&] { return loop.get_metrics().get_values()["rpc_connections"] > 0; };
  for (int i = 0; i < 3000 && is_connected(); ++i)
    loop.run_task(Event().wait(loop.get_time() + 10ms));
  EXPECT_FALSE(is_connected());
}

// A server that needs 1 ms for each request, and 0.5 ms for each receive and send.
class BusyServerTest : public testing::Test {
 protected:
  BusyServerTest() {
    server_host.get_processor_costs().system_call = 500us;
    for (const auto& method : {kEcho, kEchoForNodes, kStore}) {
      server.register_handler(method, [this](proto::Extent request, RequestContext context) {
        server_host.consume_processor_time(1ms);
        ++handled_count;
        return handle_echo(std::move(request), std::move(context));
      });
    }
  }

  RpcClient& add_client() { return clients.emplace_back(client_host, client_host.get_network()); }

  Task<void> count_result(Task<Result<proto::Extent>> call) {
    const Result<proto::Extent> result = co_await call;
    ++result_counts[result ? "success" : get_error_name(result.error().code)];
  }

  void start_calls(RpcClient& client, Method<proto::Extent, proto::Extent> method, int call_count) {
    for (int i = 0; i < call_count; ++i) {
      calls.spawn(count_result(client.call(peer, method, {}, simulator.get_time() + 1s)));
    }
  }

  Duration measure_call(RpcClient& client, Method<proto::Extent, proto::Extent> method) {
    const TimePoint start_time = simulator.get_time();
    EXPECT_TRUE(
        is_ok(simulator.run_task(client_host, client.call(peer, method, {}, start_time + 1s))));
    return simulator.get_time() - start_time;
  }

  Simulator simulator{1};
  SimulatedHost& server_host = simulator.get_host("server");
  SimulatedHost& client_host = simulator.get_host("client");
  RpcServer server{server_host, server_host.get_network(), kServerId};
  const Peer peer{get_value(server.listen("server:1")), kServerId};
  std::deque<RpcClient> clients;
  int handled_count = 0;
  std::map<std::string_view, int> result_counts;
  TaskScope calls{client_host};
};

TEST_F(BusyServerTest, BacklogDelaysOtherConnectionsAndMethodsByOneTurn) {
  RpcClient& busy_client = add_client();
  start_calls(busy_client, kEcho, 400);
  simulator.run_for(10ms);
  EXPECT_LT(measure_call(add_client(), kEcho), 30ms);
  EXPECT_LT(measure_call(busy_client, kEchoForNodes), 30ms);
  EXPECT_GT(measure_call(busy_client, kEcho), 300ms);
}

TEST_F(BusyServerTest, RequestOvertakesConnectionsThatWaitUnread) {
  for (int i = 0; i < 200; ++i) start_calls(add_client(), kStore, 1);
  simulator.run_for(1s);
  for (RpcClient& client : clients) start_calls(client, kStore, 1);
  simulator.run_for(10ms);
  EXPECT_LT(measure_call(add_client(), kEcho), 30ms);
  simulator.run_for(1s);
  EXPECT_EQ(result_counts["success"], 400);
}

TEST_F(BusyServerTest, RequestsThatCannotStartInTimeAreRefusedWithoutRunning) {
  start_calls(add_client(), kEcho, 3000);
  simulator.run_for(5s);
  EXPECT_NEAR(handled_count, 333, 5);
  EXPECT_EQ(result_counts["success"], handled_count);
  EXPECT_EQ(result_counts["overloaded"], 3000 - handled_count);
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
  ClusterKey key_with_other_id = derive_client_key(node_key, 1);
  key_with_other_id.credential_id = 2;
  for (const ClusterKey& key : {generate_node_key(), relabelled_client_key, key_with_other_id}) {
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
