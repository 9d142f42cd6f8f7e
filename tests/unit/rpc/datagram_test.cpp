#include <gmock/gmock.h>

#include "io/runtime/event_loop.h"
#include "proto/common.pb.h"
#include "rpc/frame_connection.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "rpc/secure_network.h"
#include "simulation/simulator.h"
#include "support/result_assertions.h"
#include "support/skip.h"

namespace quorumfs {
namespace {

constexpr NodeId kServerId = 7;
constexpr Lane kLane = Lane::kSmallData;
constexpr Method<proto::Extent, proto::Extent> kStore{.id = 1,
                                                      .name = "store",
                                                      .required_access = Access::kClient,
                                                      .queueing = Queueing::kBeforeReading,
                                                      .allows_datagrams = true};
constexpr Method<proto::Extent, proto::Extent> kStoreOnConnection{2, "store_on_connection",
                                                                  Access::kClient};
constexpr Method<proto::Extent, proto::Extent> kStoreForNodes{
    .id = 3, .name = "store_for_nodes", .required_access = Access::kNode, .allows_datagrams = true};

Task<Result<proto::Extent>> handle_store(proto::Extent request, RequestContext context) {
  request.set_length(context.payload.size());
  co_return request;
}

// Also verifies that the response belongs to the request.
Task<Result<void>> call_store(RpcClient& client, Peer peer, size_t payload_length,
                              Duration timeout = 30s) {
  proto::Extent request;
  request.set_segment_id(client.get_runtime().get_random());
  QFS_CO_ASSIGN_OR_RETURN(
      const auto response,
      co_await client.call_with_payload(peer, kStore, request,
                                        Buffer::copy_from(std::string(payload_length, 'x')),
                                        client.get_runtime().get_time() + timeout, kLane));
  EXPECT_EQ(response.message.segment_id(), request.segment_id());
  EXPECT_EQ(response.message.length(), payload_length);
  co_return Result<void>();
}

struct FrameRecorder : DatagramSocket::Receiver {
  void handle_datagram(std::string_view bytes, const ReturnPath&) override {
    EXPECT_TRUE(
        FrameParser().parse_bytes(bytes, [&](const Frame& frame) { frames.push_back(frame); }));
  }

  std::vector<Frame> frames;
};

class SimulatedDatagramTest : public testing::Test {
 protected:
  SimulatedDatagramTest() {
    for (const auto& method : {kStore, kStoreOnConnection, kStoreForNodes}) {
      server.register_handler(method,
                              std::bind_front(&SimulatedDatagramTest::handle_request, this));
    }
    QFS_CHECK(server.listen_for_datagrams(peer.address).has_value());
    client.enable_datagrams(kLane);
  }

  Task<Result<proto::Extent>> handle_request(proto::Extent request, RequestContext context) {
    ++handled_count;
    queue_end_time = std::max(queue_end_time, server_host.get_time()) + service_time;
    co_await server_host.sleep_until(queue_end_time);
    co_return co_await handle_store(std::move(request), std::move(context));
  }

  Task<void> run_call(size_t payload_length) {
    const TimePoint start_time = client_host.get_time();
    EXPECT_TRUE(co_await call_store(client, peer, payload_length));
    max_latency = std::max(max_latency, client_host.get_time() - start_time);
  }

  // Starts a call every `interval`, and returns the longest latency.
  Duration run_calls(int call_count, Duration interval, size_t payload_length = 1000) {
    max_latency = 0s;
    TaskScope calls(client_host);
    for (int i = 0; i < call_count; ++i) {
      calls.spawn(run_call(payload_length));
      if (interval > 0s) simulator.run_for(interval);
    }
    simulator.run_task(client_host, calls.join());
    return max_latency;
  }

  std::vector<Frame> send_raw_datagram(std::string_view bytes) {
    FrameRecorder recorder;
    const auto socket = get_value(simulator.run_task(
        client_host, client_host.get_network().connect_datagram_socket(peer.address, recorder)));
    socket->send(bytes, {});
    simulator.run_for(1s);
    return recorder.frames;
  }

  std::vector<Frame> send_raw_frame(const FrameHeader& header) {
    std::string datagram;
    append_encoded_frame(header, {}, {}, datagram);
    return send_raw_datagram(datagram);
  }

  double get_datagram_count() {
    return server_host.get_metrics().get_values()["rpc_datagram_requests_total"];
  }

  Simulator simulator{1};
  Simulator::NetworkOptions& network_options = simulator.get_network_options();
  SimulatedHost& server_host = simulator.get_host("server");
  SimulatedHost& client_host = simulator.get_host("client");
  RpcServer server{server_host, server_host.get_network(), kServerId};
  RpcClient client{client_host, client_host.get_network()};
  const Peer peer{get_value(server.listen("server:1")), kServerId};
  Duration service_time{0};
  TimePoint queue_end_time;
  Duration max_latency{0};
  int handled_count = 0;
};

TEST_F(SimulatedDatagramTest, SmallCallTakesOnePacketEachWayAndNoConnection) {
  const auto connection = client.hold_connection(peer, kLane);
  run_calls(100, 20ms);
  EXPECT_EQ(client_host.get_send_count(), 100);
  EXPECT_EQ(server_host.get_send_count(), 100);
  EXPECT_EQ(server.get_accepted_connection_count(), 0);
}

TEST_F(SimulatedDatagramTest, RequestAboveThePathMtuUsesAConnection) {
  run_calls(1, 0s, network_options.max_datagram_bytes);
  EXPECT_EQ(get_datagram_count(), 0);
  run_calls(1, 0s);
  EXPECT_EQ(get_datagram_count(), 1);
}

TEST_F(SimulatedDatagramTest, SmallCallsJoinTheConnectionUntilItIsIdle) {
  TaskScope long_call(client_host);
  run_calls(1, 0s, 5000);
  long_call.spawn(run_call(5000));
  run_calls(10, 0s);
  EXPECT_EQ(get_datagram_count(), 0);
  run_calls(10, 0s);
  EXPECT_EQ(get_datagram_count(), 10);
}

TEST_F(SimulatedDatagramTest, CallsSucceedUnderLossDuplicationAndReordering) {
  network_options = {.latency = 20ms, .loss_probability = 0.05, .duplication_probability = 0.1};
  for (int i = 0; i < 250; ++i) EXPECT_LT(run_calls(20, 10ms), 2s);
  EXPECT_GT(get_datagram_count(), 1000);
  EXPECT_GT(handled_count, 5000);
}

// Most of these calls use the connection, which never becomes idle after the first fallback.
TEST_F(SimulatedDatagramTest, ContinuouslyOverlappingCallsSucceedUnderLoss) {
  network_options = {.latency = 20ms, .loss_probability = 0.05, .duplication_probability = 0.1};
  EXPECT_LT(run_calls(5000, 10ms), 2s);
}

TEST_F(SimulatedDatagramTest, LostDatagramIsRetransmittedWhileLaterOnesAreAnswered) {
  simulator.block_link("client", "server");
  simulator.schedule_event(simulator.get_time() + 5ms, [this] { simulator.unblock_all_links(); });
  EXPECT_LT(run_calls(100, 10ms), 250ms);
  EXPECT_EQ(handled_count, 100);
  EXPECT_EQ(server.get_accepted_connection_count(), 0);
}

TEST_F(SimulatedDatagramTest, GrowingQueueCausesNoRetransmission) {
  service_time = 50ms;
  EXPECT_GT(run_calls(40, 1ms), 1s);
  EXPECT_EQ(handled_count, 40);
}

TEST_F(SimulatedDatagramTest, TimeoutAdaptsToASlowServer) {
  service_time = 700ms;
  run_calls(5, 2s);
  handled_count = 0;
  const double earlier_datagram_count = get_datagram_count();
  run_calls(20, 2s);
  EXPECT_EQ(handled_count, 20);
  EXPECT_EQ(get_datagram_count() - earlier_datagram_count, 20);
}

TEST_F(SimulatedDatagramTest, BurstBeyondTheWindowUsesAConnectionAndSharesReplies) {
  server_host.set_paused(true);
  simulator.schedule_event(simulator.get_time() + 10ms, [this] { server_host.set_paused(false); });
  run_calls(5000, 0s);
  EXPECT_EQ(handled_count, 5000);
  EXPECT_THAT(get_datagram_count(), testing::AllOf(testing::Ge(50), testing::Le(64)));
  EXPECT_LT(server_host.get_send_count(), 10);
}

TEST_F(SimulatedDatagramTest, PathThatDropsLongDatagramsDelaysOnlyTheFirstCalls) {
  network_options.min_dropped_datagram_bytes = 500;
  EXPECT_LT(run_calls(10, 100ms), 450ms);
  EXPECT_LT(run_calls(3000, 100ms), 5ms);
  EXPECT_EQ(get_datagram_count(), 0);

  network_options = {};
  run_calls(700, 100ms);
  EXPECT_GT(get_datagram_count(), 90);
}

TEST_F(SimulatedDatagramTest, StoppedServerFailsCallsWithoutATimeout) {
  run_calls(1, 0s);
  server.stop();
  const TimePoint start_time = simulator.get_time();
  for (const ErrorCode expected_code : {ErrorCode::kNoResponse, ErrorCode::kNotSent}) {
    EXPECT_TRUE(
        has_error(simulator.run_task(client_host, call_store(client, peer, 1)), expected_code));
  }
  EXPECT_LT(simulator.get_time() - start_time, 5ms);
}

TEST_F(SimulatedDatagramTest, ExecutedCallWithoutResponseIsNotReportedAsUnsent) {
  simulator.block_link("server", "client");
  for (const Duration timeout : {100ms, 10'000ms}) {
    EXPECT_TRUE(has_error(simulator.run_task(client_host, call_store(client, peer, 1, timeout)),
                          ErrorCode::kNoResponse));
  }
  EXPECT_EQ(handled_count, 3);
}

TEST_F(SimulatedDatagramTest, OtherMethodsAndTheNodeKeyAreRefused) {
  EXPECT_EQ(decode_error_frame(send_raw_frame({.method_id = kStoreOnConnection.id}).at(0)).code,
            ErrorCode::kProtocolError);
  EXPECT_EQ(decode_error_frame(send_raw_frame({.method_id = kStoreForNodes.id}).at(0)).code,
            ErrorCode::kUnauthenticated);
  EXPECT_EQ(decode_error_frame(send_raw_frame({.method_id = kStore.id, .node_id = 8}).at(0)).code,
            ErrorCode::kNotSent);
  EXPECT_EQ(handled_count, 0);
}

TEST_F(SimulatedDatagramTest, DatagramThatIsNoRequestGetsNoReply) {
  for (const FrameKind kind :
       {FrameKind::kOneWayRequest, FrameKind::kResponse, FrameKind::kError}) {
    EXPECT_TRUE(send_raw_frame({.kind = kind, .method_id = kStore.id}).empty());
  }
  for (const size_t size : {0, 1, 100})
    EXPECT_TRUE(send_raw_datagram(std::string(size, 'x')).empty());
  EXPECT_EQ(handled_count, 0);
}

class UdpDatagramTest : public testing::Test {
 protected:
  // Returns the port. The one that TCP assigns may be in use for UDP.
  std::string start_server(const std::string& host) {
    server.register_handler(kStore, handle_store);
    for (int attempt_count = 1;; ++attempt_count) {
      const std::string address = get_value(server.listen(host + ":0"));
      if (server.listen_for_datagrams(address)) return address.substr(address.rfind(':') + 1);
      QFS_CHECK(attempt_count < 100);
    }
  }

  Result<void> call_with_key(const ClusterKey& key, const std::string& address,
                             size_t payload_length) {
    const auto network = create_secure_network(loop, loop.get_network(), key, /*encrypt=*/true);
    RpcClient client(loop, *network);
    client.enable_datagrams(kLane);
    return loop.run_task(call_store(client, {address, kServerId}, payload_length));
  }

  EventLoop loop;
  ClusterKey node_key = generate_node_key();
  std::unique_ptr<Network> server_network =
      create_secure_network(loop, loop.get_network(), node_key, /*encrypt=*/true);
  RpcServer server{loop, *server_network, kServerId};
};

TEST_F(UdpDatagramTest, OnlyPayloadsAboveTheLimitOpenAConnection) {
  const std::string address = "127.0.0.1:" + start_server("127.0.0.1");
  for (const size_t size : {0UL, 1400UL, kMaxDatagramBytes - 100, kMaxDatagramBytes}) {
    EXPECT_TRUE(call_with_key(derive_client_key(node_key), address, size));
    EXPECT_EQ(server.get_accepted_connection_count(), size / kMaxDatagramBytes);
  }
}

TEST_F(UdpDatagramTest, AuthorizerGetsTheCredentialOfEachDatagram) {
  const std::string address = "127.0.0.1:" + start_server("127.0.0.1");
  server.set_authorizer([](CredentialId credential_id, uint16_t) -> Result<CredentialPointer> {
    if (credential_id == 1) return nullptr;
    return make_error(ErrorCode::kPermissionDenied, "refused");
  });
  for (const CredentialId credential_id : {0, 1, 2, 1}) {
    const Result<void> result =
        call_with_key(derive_client_key(node_key, credential_id), address, 1);
    EXPECT_TRUE(credential_id == 1 ? is_ok(result)
                                   : is_error(result, ErrorCode::kPermissionDenied));
  }
  EXPECT_EQ(server.get_accepted_connection_count(), 0);
}

TEST_F(UdpDatagramTest, ReplyComesFromTheAddressThatReceivedTheRequest) {
  EXPECT_TRUE(
      call_with_key(derive_client_key(node_key), "127.0.0.2:" + start_server("0.0.0.0"), 1));
  EXPECT_EQ(server.get_accepted_connection_count(), 0);
}

TEST_F(UdpDatagramTest, DualStackListenerRepliesToBothFamilies) {
  if (!loop.get_network().listen("[::1]:0", {})) return skip_outside_ci("IPv6 is unavailable");
  const std::string port = start_server("[::]");
  EXPECT_TRUE(call_with_key(derive_client_key(node_key), "[::1]:" + port, 1));
  EXPECT_TRUE(call_with_key(derive_client_key(node_key), "127.0.0.2:" + port, 1));
  EXPECT_EQ(server.get_accepted_connection_count(), 0);
}

TEST_F(UdpDatagramTest, KeyOfAnotherClusterIsReportedAsUnauthenticated) {
  const std::string address = "127.0.0.1:" + start_server("127.0.0.1");
  const Result<void> result = call_with_key(generate_node_key(), address, 1);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("key"));
  EXPECT_EQ(loop.get_metrics().get_values()["rpc_datagram_requests_total"], 0);
}

TEST_F(UdpDatagramTest, OccupiedPortIsReported) {
  const std::string address = "127.0.0.1:" + start_server("127.0.0.1");
  RpcServer second_server(loop, *server_network, kServerId);
  const Result<void> result = second_server.listen_for_datagrams(address);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::ContainsRegex(address + ".*UDP.*already in use"));
}

}  // namespace
}  // namespace quorumfs
