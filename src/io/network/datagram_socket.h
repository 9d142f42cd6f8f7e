#pragma once

#include <array>
#include <cstddef>
#include <string_view>
#include <utility>

#include "common/time.h"
#include "io/network/principal.h"

namespace quorumfs {

// The limit of UDP over IPv4.
inline constexpr size_t kMaxDatagramBytes = 65'507;
// Fits in the minimum MTU of IPv6.
inline constexpr size_t kMaxReplyDatagramBytes = 1232;

// Where the reply to a datagram goes.
struct ReturnPath {
  using AddressBytes = std::array<char, 48>;

  bool operator==(const ReturnPath&) const = default;
  template <typename State>
  // NOLINTNEXTLINE(readability-identifier-naming): Abseil looks this name up.
  friend State AbslHashValue(State state, const ReturnPath& path) {
    return State::combine(std::move(state), path.addresses);
  }

  // Only the network that received the datagram interprets them.
  AddressBytes addresses{};
  // Whose key has authenticated the datagram, and encrypts the reply.
  CredentialId credential_id = kDefaultCredentialId;
};

// Sends and receives messages that may be lost, duplicated or reordered. It is either connected to
// one peer, or listens and replies. Destroying it closes it.
class DatagramSocket {
 public:
  // Called from the event loop, never from inside a method of the socket. A receiver must not
  // destroy the socket during these calls.
  class Receiver {
   public:
    virtual ~Receiver() = default;
    // `bytes` is valid during the call only.
    virtual void handle_datagram(std::string_view bytes, const ReturnPath& return_path) = 0;
    // The network reports that a datagram of a connected socket was not delivered.
    virtual void handle_delivery_error() {}
  };

  virtual ~DatagramSocket() = default;

  // Returns the limit for send(). Such a datagram needs no IP fragmentation.
  virtual size_t get_max_length() const = 0;
  // A connected socket ignores `return_path`. Returns false if the datagram was dropped at once.
  virtual bool send(std::string_view bytes, const ReturnPath& return_path) = 0;
  // Until `resume_time`, arriving datagrams do not wake the event loop of a listening socket.
  virtual void defer_receiving(TimePoint resume_time) {}
};

}  // namespace quorumfs
