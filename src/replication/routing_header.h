// The frame payloads of group requests and their responses. They keep routing out of the services'
// messages.
#pragma once

#include "common/buffer.h"
#include "common/ids.h"
#include "common/result.h"

namespace quorumfs {

struct RoutingHeader {
  GroupId group_id = 0;
  // A replica has forwarded the request already, so it is not forwarded again.
  bool is_forwarded = false;
};

Buffer encode_routing_header(RoutingHeader header);
// Errors: kProtocolError.
Result<RoutingHeader> decode_routing_header(const Buffer& payload);

// A response names the leader if that is another node than the responder. 0 is no hint.
Buffer encode_leader_hint(NodeId leader_id);
NodeId decode_leader_hint(const Buffer& payload);

}  // namespace quorumfs
