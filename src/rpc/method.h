#pragma once

#include <cstdint>
#include <string>

#include "common/buffer.h"
#include "common/ids.h"
#include "io/network.h"

namespace quorumfs {

// Limits of one request or response.
inline constexpr size_t kMaxMessageBytes = 16 << 20;
inline constexpr size_t kMaxPayloadBytes = 16 << 20;

// Declares an RPC. Each service lists its methods in its methods.h, with ids from its own block:
// 1xx node and cluster map, 2xx storage, 3xx replication, 4xx metadata, 5xx segments and
// maintenance, 6xx controller. Ids never change.
template <typename RequestType, typename ResponseType>
struct Method {
  using Request = RequestType;
  using Response = ResponseType;

  bool is_urgent_request(const Request& request) const {
    return is_urgent != nullptr && is_urgent(request);
  }

  uint16_t id;
  const char* name;
  Access required_access;
  // A connection has the highest class of the requests that it has carried.
  InputClass input_class = InputClass::kControl;
  // During a backlog, a request on a connection of kControl is deferred unless this returns true.
  bool (*is_urgent)(const Request&) = nullptr;
};

// For Method::is_urgent.
inline constexpr auto kAlwaysUrgent = [](const auto&) { return true; };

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
