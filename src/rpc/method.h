#pragma once

#include <cstdint>
#include <string>

#include "common/buffer.h"
#include "common/ids.h"
#include "io/network/network.h"

namespace quorumfs {

// Limits of one request or response.
inline constexpr size_t kMaxMessageBytes = 16 << 20;
inline constexpr size_t kMaxPayloadBytes = 16 << 20;

// Where the requests of a method wait while their server is busy.
enum class Queueing {
  // In Runtime::get_request_queue(), with a class per method and a flow per connection. A request
  // that
  // has waited for half of its timeout is refused with kOverloaded.
  kAfterReading,
  // In the socket, for methods whose main cost is their transfer. That applies to all further input
  // of the connection, so they need one of their own.
  kBeforeReading,
  // Nowhere. With Access::kNode, the connection also stays off the node's network threads.
  kNone,
};

// Declares an RPC. Each service lists its methods in its methods.h, with ids from its own block:
// 1xx node and cluster map, 2xx storage, 3xx replication, 4xx metadata, 5xx segments and
// maintenance, 6xx controller. Ids never change.
template <typename RequestType, typename ResponseType>
struct Method {
  using Request = RequestType;
  using Response = ResponseType;

  uint16_t id;
  const char* name;
  Access required_access;
  Queueing queueing = Queueing::kAfterReading;
  // The share of a busy server, relative to that of other methods.
  int weight = 1;
  // A request may travel as a datagram, with Access::kClient. Anyone who has recorded it can replay
  // it, so executing it again at any later time must be harmless, and its response must be short.
  bool allows_datagrams = false;
};

// A Protocol Buffers message and raw bytes that travel beside it without being parsed.
template <typename Message>
struct Envelope {
  Message message;
  Buffer payload;
};

struct Peer {
  // host:port
  std::string address;
  // A node with another id refuses the request. 0 accepts whichever node has the address.
  NodeId node_id = 0;
};

}  // namespace quorumfs
