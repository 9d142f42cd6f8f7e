// Unencrypted messages over TCP and UDP, without retransmission. A failed call ends the process.
#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

namespace quorumfs::night_floor {

enum class MessageType : uint32_t { kStore, kCommit, kStored, kCommitted };

struct Header {
  // Of the payload, whose bytes are random.
  uint32_t length = 0;
  MessageType type = MessageType::kStore;
  uint64_t id = 0;
};

struct Peer {
  int socket = -1;
  // Its port is 0 for a TCP connection.
  sockaddr_in address{};
};

inline constexpr uint32_t kMaxPayloadBytes = 1 << 19;
inline constexpr uint32_t kCommitBytes = 80;

// Unix time.
double get_seconds();
// Returns `result`, unless it is negative.
ssize_t check_call(ssize_t result, std::string_view call);
// Each text is HOST:PORT.
std::vector<sockaddr_in> resolve_addresses(const std::vector<std::string>& texts);

// Not thread-safe. Its sockets stay open until the process ends.
class Transport {
 public:
  using MessageHandler = std::function<void(const Peer&, const Header&)>;

  Transport();

  void listen_at(const sockaddr_in& address);
  Peer connect_stream(const sockaddr_in& address);
  int open_datagram_socket();
  void send_message(const Peer& peer, const Header& header);
  // Waits for at most `timeout_seconds`, and handles all messages that have arrived.
  void receive_messages(double timeout_seconds, const MessageHandler& handle_message);

 private:
  enum class SocketKind : uint32_t { kListener, kStream, kDatagram };

  int watch_socket(int socket, SocketKind kind);
  void receive_datagrams(int socket, const MessageHandler& handle_message);
  void receive_stream(int socket, const MessageHandler& handle_message);

  int poller_;
  std::vector<char> input_;
  std::vector<char> output_;
  std::unordered_map<int, std::string> partial_inputs_;
};

}  // namespace quorumfs::night_floor
