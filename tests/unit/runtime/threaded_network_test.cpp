#include "io/network/threaded_network.h"

#include <atomic>
#include <thread>

#include "rpc/frame_connection.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

constexpr Duration kTimeout = 20s;

// Collects the input of a stream.
struct Endpoint final : Stream::Receiver {
  explicit Endpoint(std::unique_ptr<Stream> new_stream) : stream(std::move(new_stream)) {}

  void handle_bytes(std::string_view bytes) override { input += bytes; }
  void handle_close(const Error&) override { is_closed = true; }
  void send_text(std::string_view text) const { stream->send(std::array{Buffer::copy_from(text)}); }

  std::string input;
  bool is_closed = false;
  std::unique_ptr<Stream> stream;
};

// Forwards to the TCP network of a loop.
struct PlainNetwork final : Network {
  explicit PlainNetwork(EventLoop& loop) : transport(loop.get_network()) {}

  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override {
    return transport.connect(std::move(address));
  }
  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler handler) override {
    return transport.listen(address, std::move(handler));
  }

  Network& transport;
};

class ThreadedNetworkTest : public testing::Test {
 protected:
  Task<bool> poll_condition(std::function<bool()> condition) {
    const Deadline deadline = loop.get_time() + kTimeout;
    while (!condition() && loop.get_time() < deadline) co_await loop.sleep_for(1ms);
    co_return condition();
  }

  bool wait_until(std::function<bool()> condition) {
    return loop.run_task(poll_condition(std::move(condition)));
  }

  void connect_client() {
    server.reset();
    client.emplace(get_value(loop.run_task(network->connect_for_bulk(listener->get_address()))));
    client->stream->start_receiving(*client);
    ASSERT_TRUE(wait_until([&] { return server.has_value(); }));
  }

  std::string generate_text(size_t length) {
    std::string text(length, 0);
    for (char& byte : text) byte = static_cast<char>(loop.get_random());
    return text;
  }

  EventLoop loop;
  int network_count = 0;
  std::unique_ptr<Network> network =
      create_threaded_network(loop, 2, [this](EventLoop& network_loop) {
        ++network_count;
        return std::make_unique<PlainNetwork>(network_loop);
      });
  std::optional<Endpoint> client;
  std::optional<Endpoint> server;
  std::unique_ptr<Listener> listener =
      get_value(network->listen("127.0.0.1:0", [this](std::unique_ptr<Stream> stream) {
        server.emplace(std::move(stream));
      }));
};

TEST_F(ThreadedNetworkTest, ThreadsStartOnDemandUpToTheLimit) {
  // The networks of `loop` and of the listener's thread.
  EXPECT_EQ(network_count, 2);
  for (int i = 0; i < 4; ++i) connect_client();
  EXPECT_EQ(network_count, 4);
}

TEST_F(ThreadedNetworkTest, OrdinaryStreamUsesAThreadOnlyIfAllStreamsAreThreaded) {
  const auto count_threads = [this](size_t thread_count, ThreadedStreams threaded_streams) {
    int worker_count = 0;
    const std::unique_ptr<Network> other_network = create_threaded_network(
        loop, thread_count,
        [&](EventLoop& network_loop) {
          worker_count += &network_loop != &loop;
          return std::make_unique<PlainNetwork>(network_loop);
        },
        threaded_streams);
    EXPECT_TRUE(is_ok(loop.run_task(other_network->connect(listener->get_address()))));
    return worker_count;
  };
  EXPECT_EQ(count_threads(2, ThreadedStreams::kBulk), 0);
  EXPECT_EQ(count_threads(2, ThreadedStreams::kAll), 1);
  EXPECT_EQ(count_threads(0, ThreadedStreams::kAll), 0);
}

TEST_F(ThreadedNetworkTest, InputArrivesInOrderBeforeTheClose) {
  connect_client();
  const std::string text = generate_text(3'000'000);
  server->send_text(text);
  ASSERT_TRUE(wait_until([&] { return server->stream->get_queued_bytes() == 0; }));
  server.reset();
  ASSERT_TRUE(wait_until([&] { return client->is_closed; }));
  EXPECT_TRUE(client->input == text);
}

TEST_F(ThreadedNetworkTest, QueuedBytesFallToZeroOnceThePeerReads) {
  connect_client();
  const std::string text = generate_text(1'000'000);
  std::string expected_input;
  for (int i = 0; i < 40; ++i) expected_input += text;
  // Nothing is copied while the peer does not read, because 3 s of that close the connection.
  const std::array buffers{Buffer::copy_from(text)};
  for (int i = 0; i < 40; ++i) client->stream->send(buffers);
  loop.run_task(
      poll_condition([&, end = loop.get_time() + 50ms] { return loop.get_time() > end; }));
  EXPECT_GT(client->stream->get_queued_bytes(), 0);
  server->stream->start_receiving(*server);
  ASSERT_TRUE(wait_until([&] { return server->input.size() == expected_input.size(); }));
  EXPECT_TRUE(server->input == expected_input);
  EXPECT_TRUE(wait_until([&] { return client->stream->get_queued_bytes() == 0; }));
}

TEST_F(ThreadedNetworkTest, DestroyingAStreamWithUndeliveredInputClosesIt) {
  connect_client();
  server->stream->start_receiving(*server);
  server->send_text(generate_text(1'000'000));
  client.reset();
  EXPECT_TRUE(wait_until([&] { return server->is_closed; }));
}

TEST_F(ThreadedNetworkTest, FramesArriveUntilOneHasAWrongChecksum) {
  std::vector<std::string> payloads;
  std::optional<Error> close_error;
  FrameConnection connection(
      loop, [&](const Frame& frame) { payloads.emplace_back(frame.payload.get_view()); },
      [&](const Error& error) { close_error = error; });
  connection.attach_stream(
      get_value(loop.run_task(network->connect_for_bulk(listener->get_address()))));
  ASSERT_TRUE(wait_until([&] { return server.has_value(); }));
  const std::string text = generate_text(1'000'000);
  std::vector<Buffer> output;
  for (int i = 0; i < 4; ++i) {
    append_frame({.kind = FrameKind::kResponse}, "", Buffer::copy_from(text), output);
  }
  set_frame_checksums(output);
  // The payload of the third frame.
  output[5].get_mutable_data()[0] ^= 1;
  server->stream->send(output);
  ASSERT_TRUE(wait_until([&] { return close_error.has_value(); }));
  EXPECT_EQ(close_error->code, ErrorCode::kProtocolError);
  EXPECT_TRUE(payloads == std::vector(2, text));
}

TEST_F(ThreadedNetworkTest, OutputEncoderRunsOnTheWorkerBeforeTheBytesAreSent) {
  connect_client();
  server->stream->start_receiving(*server);
  static std::atomic<std::thread::id> encoder_thread_id;
  std::array buffers{Buffer::copy_from("-b")};
  client->stream->encode_and_send(buffers, [](std::span<Buffer> output) {
    encoder_thread_id = std::this_thread::get_id();
    output.front().get_mutable_data()[0] = 'a';
  });
  client->send_text("c");
  ASSERT_TRUE(wait_until([&] { return server->input.size() == 3; }));
  EXPECT_EQ(server->input, "abc");
  EXPECT_NE(encoder_thread_id.load(), std::this_thread::get_id());
}

TEST_F(ThreadedNetworkTest, ConnectErrorReachesTheCaller) {
  EXPECT_TRUE(
      is_error(loop.run_task(network->connect_for_bulk("no port")), ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace quorumfs
