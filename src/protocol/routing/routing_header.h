// The frame payloads of group requests and their responses. They keep routing out of the services'
// messages.
#pragma once

#include "common/buffer.h"
#include "common/ids.h"
#include "common/result.h"
#include "common/time.h"
#include "io/network/principal.h"

namespace quorumfs {

struct RoutingHeader {
  GroupId group_id = 0;
  // The latest term whose leader the client knows, or 0.
  uint64_t term = 0;
  // A replica has forwarded the request already, so it is not forwarded again.
  bool is_forwarded = false;
  // The deadline of a call to the leader, from RpcClient::get_connection_age_at().
  Duration max_connection_age = Duration::max();
  // The client has sent the request to a follower, for the leader of `term`. `max_connection_age`
  // is then a time of that leader's clock, so that no delay on the follower can extend it.
  bool is_relayed = false;
  // With `is_forwarded`, the original caller. It is ignored unless the sender is a node.
  Principal principal;

  // Returns the time that the call has left, on its leader. Errors: kUnavailable if there is none.
  Result<Duration> get_remaining_time(TimePoint connection_start_time, TimePoint now) const;
};

Buffer encode_routing_header(RoutingHeader header);
// Errors: kProtocolError.
Result<RoutingHeader> decode_routing_header(const Buffer& payload);

struct Leadership {
  uint64_t lineage = 0;
  uint64_t term = 0;
  NodeId leader_id = 0;

  bool operator==(const Leadership&) const = default;
  bool is_later_than(const Leadership& other) const {
    return std::pair(lineage, term) > std::pair(other.lineage, other.term);
  }
};

// A response names the leadership if the request's term was not the current one. An empty payload
// decodes to the earliest possible leadership.
Buffer encode_leadership(const Leadership& leadership);
Leadership decode_leadership(const Buffer& payload);

}  // namespace quorumfs
