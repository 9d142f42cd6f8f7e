// Accepted TLS streams that move between a server's loop and its network threads.
#include <atomic>
#include <set>
#include <thread>

#include "io/network/threaded_network.h"
#include "proto/common.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "rpc/secure_network.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

constexpr Duration kTimeout = 120s;
constexpr size_t kThreadCount = 3;

using EchoMethod = Method<proto::Empty, proto::Empty>;
constexpr EchoMethod kEcho{900, "echo", Access::kClient};
constexpr EchoMethod kEchoWithScheduledReads{901, "echo_with_scheduled_reads", Access::kClient,
                                             Queueing::kBeforeReading};

struct CountingReceiver final : Stream::Receiver {
  void handle_bytes(std::string_view bytes) override { delivered_bytes += bytes.size(); }
  Stream::InputDecoder create_input_decoder() override {
    return [this](std::string_view bytes) {
      decoded_bytes += bytes.size();
      return [this, byte_count = bytes.size()] { delivered_bytes += byte_count; };
    };
  }
  void handle_close(const Error&) override { ++close_count; }

  std::atomic<size_t> decoded_bytes = 0;
  size_t delivered_bytes = 0;
  int close_count = 0;
};

class MovableStreamTest : public testing::Test {
 protected:
  std::unique_ptr<Network> create_network(EventLoop& network_loop) const {
    return create_secure_network(network_loop, network_loop.get_network(), key, /*encrypt=*/true);
  }

  bool run_until(const std::function<bool()>& condition) {
    const auto run_briefly = [this]() -> Task<void> { co_await loop.sleep_for(1ms); };
    const Deadline deadline = loop.get_time() + kTimeout;
    while (!condition() && loop.get_time() < deadline) loop.run_task(run_briefly());
    return loop.get_time() < deadline;
  }

  void open_streams() {
    accepted.reset();
    const auto listener = get_value(
        network->listen("127.0.0.1:0", [this](auto stream) { accepted = std::move(stream); }));
    connected = get_value(loop.run_task(client_network->connect_for_bulk(listener->get_address())));
    ASSERT_TRUE(run_until([this] { return accepted != nullptr; }));
    accepted->start_receiving(server_receiver);
    connected->start_receiving(client_receiver);
  }

  // Sends a byte to the client, and returns the thread that wrote it to the transport.
  std::thread::id find_sending_thread() {
    static std::atomic<std::thread::id> thread_id;
    const size_t expected_bytes = client_receiver.delivered_bytes + 1;
    std::array buffers{Buffer::copy_from("x")};
    accepted->encode_and_send(buffers, [](auto) { thread_id = std::this_thread::get_id(); });
    EXPECT_TRUE(run_until([&] { return client_receiver.delivered_bytes == expected_bytes; }));
    return thread_id;
  }

  bool wait_for_placement(bool expects_worker) {
    return run_until(
        [&] { return (find_sending_thread() != std::this_thread::get_id()) == expects_worker; });
  }

  Task<void> verify_echoes(RpcClient& client, Peer peer, EchoMethod method) {
    for (int i = 0; i < 30; ++i) {
      std::string text(loop.get_random_below(i % 5 == 0 ? 600'000 : 300), 0);
      for (size_t offset = 0; offset < text.size(); offset += 61) text[offset] = loop.get_random();
      const auto response = co_await client.call_with_payload(
          peer, method, {}, Buffer::copy_from(text), loop.get_time() + kTimeout);
      EXPECT_TRUE(is_ok(response));
      EXPECT_TRUE(response && response->payload.get_view() == text);
    }
  }

  EventLoop loop;
  const ClusterKey key = generate_node_key();
  CountingReceiver server_receiver;
  CountingReceiver client_receiver;
  // The probability that the server counts as busy at a placement check.
  uint64_t busy_percent = 0;
  const NetworkFactory factory = [this](EventLoop& other) { return create_network(other); };
  std::unique_ptr<Network> network =
      create_threaded_network(loop, kThreadCount, factory, ThreadedStreams::kBulk,
                              [this] { return loop.get_random_below(100) < busy_percent; });
  std::unique_ptr<Network> client_network = create_threaded_network(loop, 1, factory);
  std::unique_ptr<Stream> accepted;
  std::unique_ptr<Stream> connected;
};

TEST_F(MovableStreamTest, StreamIsOnAWorkerOnlyWhileTheServerIsBusy) {
  open_streams();
  for (int i = 0; i < 3; ++i) EXPECT_EQ(find_sending_thread(), std::this_thread::get_id());
  for (const bool is_busy : {true, false, true, false}) {
    busy_percent = is_busy ? 100 : 0;
    ASSERT_TRUE(wait_for_placement(/*expects_worker=*/is_busy));
  }
}

TEST_F(MovableStreamTest, StreamsOfABusyServerSpreadOverAllWorkers) {
  busy_percent = 100;
  std::set<std::thread::id> thread_ids;
  for (size_t i = 0; i < 2 * kThreadCount; ++i) {
    open_streams();
    ASSERT_TRUE(wait_for_placement(/*expects_worker=*/true));
    thread_ids.insert(find_sending_thread());
  }
  EXPECT_EQ(thread_ids.size(), kThreadCount);
}

TEST_F(MovableStreamTest, PinnedStreamReturnsToTheLoopOfABusyServer) {
  busy_percent = 100;
  open_streams();
  ASSERT_TRUE(wait_for_placement(/*expects_worker=*/true));
  accepted->pin_to_loop();
  ASSERT_TRUE(wait_for_placement(/*expects_worker=*/false));
  for (int i = 0; i < 3; ++i) EXPECT_EQ(find_sending_thread(), std::this_thread::get_id());
}

TEST_F(MovableStreamTest, WorkerLeavesScheduledInputInTheSocketWhileTheLoopIsBlocked) {
  constexpr size_t kSentBytes = 8 << 20;
  busy_percent = 100;
  open_streams();
  accepted->enable_scheduled_reads();
  ASSERT_TRUE(wait_for_placement(/*expects_worker=*/true));
  connected->send(std::array{Buffer::copy_from(std::string(kSentBytes, 'x'))});
  ASSERT_TRUE(run_until([&] { return server_receiver.decoded_bytes > 0; }));
  std::this_thread::sleep_for(100ms);
  EXPECT_LE(server_receiver.decoded_bytes - server_receiver.delivered_bytes, 1 << 20);
  EXPECT_TRUE(run_until([&] { return server_receiver.delivered_bytes == kSentBytes; }));
}

TEST_F(MovableStreamTest, CloseDuringMovesIsReportedOnceAfterAllInput) {
  constexpr size_t kSentBytes = 1'000'000;
  busy_percent = 50;
  for (int stream_count = 1; stream_count <= 10; ++stream_count) {
    open_streams();
    if (stream_count % 2 == 0) accepted->enable_scheduled_reads();
    connected->send(std::array{Buffer::copy_from(std::string(kSentBytes, 'x'))});
    ASSERT_TRUE(run_until([&] { return connected->get_queued_bytes() == 0; }));
    connected.reset();
    ASSERT_TRUE(run_until([&] { return server_receiver.close_count >= stream_count; }));
    ASSERT_EQ(server_receiver.close_count, stream_count);
    ASSERT_EQ(server_receiver.delivered_bytes, stream_count * kSentBytes);
  }
}

TEST_F(MovableStreamTest, ConcurrentCallsAreAnsweredCorrectlyDuringRandomMoves) {
  busy_percent = 50;
  RpcServer server(loop, *network, /*node_id=*/1);
  for (const EchoMethod& method : {kEcho, kEchoWithScheduledReads}) {
    server.register_handler(
        method, [](auto, RequestContext context) -> Task<Result<Envelope<proto::Empty>>> {
          co_return Envelope<proto::Empty>{{}, std::move(context.payload)};
        });
  }
  const Peer peer{get_value(server.listen("127.0.0.1:0"))};
  std::vector<std::unique_ptr<RpcClient>> clients;
  TaskScope calls(loop);
  for (int client_index = 0; client_index < 4; ++client_index) {
    RpcClient& client = *clients.emplace_back(std::make_unique<RpcClient>(loop, *client_network));
    for (int i = 0; i < 4; ++i) {
      calls.spawn(verify_echoes(client, peer, client_index < 2 ? kEcho : kEchoWithScheduledReads));
    }
  }
  loop.run_task(calls.join());
  EXPECT_EQ(server.get_accepted_connection_count(), clients.size());
  server.stop();
}

}  // namespace
}  // namespace quorumfs
