#include "rpc/secure_network.h"

#include <gmock/gmock.h>
#include <openssl/err.h>
#include <sys/resource.h>

#include <deque>

#include "io/network/threaded_network.h"
#include "rpc/tls_stream.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

constexpr Duration kTimeout = 20s;
constexpr size_t kHandshakeLimit = 16;

// Collects the input of a stream.
struct Endpoint final : Stream::Receiver {
  explicit Endpoint(std::unique_ptr<Stream> new_stream) : stream(std::move(new_stream)) {
    stream->start_receiving(*this);
  }

  void handle_bytes(std::string_view bytes) override { input += bytes; }
  void handle_close(const Error&) override { is_closed = true; }
  void send_text(std::string_view text) const { stream->send(std::array{Buffer::copy_from(text)}); }

  std::string input;
  bool is_closed = false;
  std::unique_ptr<Stream> stream;
};

Task<bool> poll_condition(EventLoop& loop, std::function<bool()> condition, Deadline deadline) {
  while (!condition() && loop.get_time() < deadline) co_await loop.sleep_for(1ms);
  co_return condition();
}

class SecureNetworkTest : public testing::Test {
 protected:
  bool wait_until(std::function<bool()> condition, Duration timeout = kTimeout) {
    return loop.run_task(poll_condition(loop, std::move(condition), loop.get_time() + timeout));
  }

  std::unique_ptr<Network> create_network(EventLoop& network_loop) const {
    return create_secure_network(network_loop, network_loop.get_network(), key, /*encrypt=*/true);
  }

  void start_listening(Network& listening_network) {
    listener = get_value(listening_network.listen(
        "127.0.0.1:0", [this](auto stream) { servers.emplace_back(std::move(stream)); }));
  }

  void start_listening_with_handshake_limit() {
    rlimit limit{};
    ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
    const rlimit reduced_limit{4 * kHandshakeLimit, limit.rlim_max};
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &reduced_limit), 0);
    start_listening(*network);
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  }

  std::unique_ptr<Stream> connect_without_handshake(const std::string& address) {
    return get_value(loop.run_task(loop.get_network().connect(address)));
  }

  std::unique_ptr<TlsStream> start_handshake(std::unique_ptr<Stream> transport,
                                             const TlsSettings& settings) {
    return std::make_unique<TlsStream>(loop, std::move(transport), TlsStream::Role::kConnecting,
                                       settings);
  }

  Result<void> complete_handshake(TlsStream& stream) {
    return loop.run_task(stream.complete_handshake(loop.get_time() + kTimeout));
  }

  // Connects, sends `text` and closes the connection, while `loop` does not run.
  void send_from_other_loop(std::string_view text) const {
    EventLoop client_loop;
    const auto client_network = create_network(client_loop);
    auto stream = client_loop.run_task(run_with_deadline(
        client_network->connect(listener->get_address()), client_loop.get_time() + kTimeout));
    ASSERT_TRUE(stream);
    Endpoint(get_value(std::move(*stream))).send_text(text);
  }

  EventLoop loop;
  const ClusterKey key = generate_node_key();
  std::unique_ptr<Network> network = create_network(loop);
  std::unique_ptr<Network> threaded_network = create_threaded_network(
      loop, 0, [this](EventLoop& network_loop) { return create_network(network_loop); });
  std::deque<Endpoint> servers;
  std::unique_ptr<Listener> listener;
};

TEST_F(SecureNetworkTest, HandshakesCompleteWhileTheListenersOwnerIsBlocked) {
  constexpr size_t kClientCount = 50;
  start_listening(*threaded_network);
  for (size_t i = 0; i < kClientCount; ++i) ASSERT_NO_FATAL_FAILURE(send_from_other_loop("text"));
  ASSERT_TRUE(wait_until(
      [&] { return std::ranges::count_if(servers, &Endpoint::is_closed) == kClientCount; }));
  for (const Endpoint& server : servers) {
    EXPECT_EQ(server.input, "text");
    EXPECT_EQ(server.stream->get_peer_principal().access, Access::kNode);
  }
}

TEST_F(SecureNetworkTest, DestroyedListenerReportsNoFurtherStream) {
  start_listening(*threaded_network);
  for (int i = 0; i < 3; ++i) ASSERT_NO_FATAL_FAILURE(send_from_other_loop("text"));
  listener.reset();
  EXPECT_FALSE(wait_until([&] { return !servers.empty(); }, 20ms));
}

TEST_F(SecureNetworkTest, HandshakesAboveTheLimitCompleteInArrivalOrder) {
  start_listening_with_handshake_limit();
  std::vector<std::unique_ptr<Stream>> transports(3 * kHandshakeLimit);
  for (auto& transport : transports) transport = connect_without_handshake(listener->get_address());
  std::vector<std::unique_ptr<TlsStream>> streams(transports.size());
  for (size_t i = 0; i < streams.size(); ++i) {
    streams[i] = start_handshake(std::move(transports[i]), {key});
  }
  for (size_t i = 0; i < streams.size(); ++i) {
    ASSERT_TRUE(is_ok(complete_handshake(*streams[i]))) << i;
    Endpoint(std::move(streams[i])).send_text(std::to_string(i));
  }
  ASSERT_TRUE(wait_until(
      [&] { return std::ranges::count_if(servers, &Endpoint::is_closed) == streams.size(); }));
  for (size_t i = 0; i < servers.size(); ++i) EXPECT_EQ(servers[i].input, std::to_string(i));
}

TEST_F(SecureNetworkTest, AuthenticatedPeerReplacesOnlyTheOldestSilentConnection) {
  start_listening_with_handshake_limit();
  std::deque<Endpoint> silent_peers;
  for (size_t i = 0; i < kHandshakeLimit; ++i) {
    silent_peers.emplace_back(connect_without_handshake(listener->get_address()));
  }
  const auto stream = start_handshake(connect_without_handshake(listener->get_address()), {key});
  EXPECT_TRUE(wait_until([&] { return silent_peers.front().is_closed && !servers.empty(); }, 5s));
  EXPECT_EQ(std::ranges::count_if(silent_peers, &Endpoint::is_closed), 1);
}

// Relays the ciphertext between a client and the listener.
class TlsRecordTest : public SecureNetworkTest {
 protected:
  void connect_client(const TlsSettings& settings) {
    start_listening(*network);
    const auto relay = get_value(loop.get_network().listen(
        "127.0.0.1:0", [this](auto stream) { client_side.emplace(std::move(stream)); }));
    server_side.emplace(connect_without_handshake(listener->get_address()));
    auto stream = start_handshake(connect_without_handshake(relay->get_address()), settings);
    ASSERT_TRUE(wait_until([&] { return client_side.has_value(); }));
    ASSERT_TRUE(relay_until([&] { return !servers.empty(); }));
    client.emplace(std::move(stream));
    client_byte_count = 0;
  }

  // Passes on a few bytes at a time, so that the server receives partial records.
  bool relay_until(const std::function<bool()>& condition) {
    return wait_until([&] {
      const std::string bytes = client_side->input.substr(0, 16);
      client_side->input.erase(0, bytes.size());
      client_byte_count += bytes.size();
      server_side->send_text(bytes);
      client_side->send_text(std::exchange(server_side->input, {}));
      return condition();
    });
  }

  std::optional<Endpoint> client;
  std::optional<Endpoint> client_side;
  std::optional<Endpoint> server_side;
  size_t client_byte_count = 0;
};

TEST_F(TlsRecordTest, KeyIsUpdatedAfterMaxRecordsPerKey) {
  constexpr size_t kRecordOverheadBytes = 22;
  constexpr size_t kKeyUpdateBytes = kRecordOverheadBytes + 5;
  connect_client({.key = key, .max_records_per_key = 3});
  const std::string text = "0123456789";
  for (const char& byte : text) client->send_text({&byte, 1});
  ASSERT_TRUE(relay_until([&] { return servers.front().input == text; }));
  EXPECT_EQ(client_byte_count, text.size() * (1 + kRecordOverheadBytes) + 3 * kKeyUpdateBytes);
}

TEST_F(TlsRecordTest, UnrelatedOpenSslErrorDoesNotCloseTheConnection) {
  connect_client({key});
  client->send_text("text");
  ERR_raise(ERR_LIB_USER, ERR_R_INTERNAL_ERROR);
  const Endpoint& server = servers.front();
  ASSERT_TRUE(relay_until([&] { return !server.input.empty() || server.is_closed; }));
  EXPECT_EQ(server.input, "text");
}

}  // namespace
}  // namespace quorumfs
