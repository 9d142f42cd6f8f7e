// The frame payloads of group requests and their responses. They keep routing out of the services'
// messages.
#pragma once

#include "common/buffer.h"
#include "common/ids.h"
#include "common/result.h"

namespace quorumfs {

// How a read proves that its result is current. See witnessed_reader.h.
enum class ReadProof : uint8_t {
  kBarrier = 0,
  // A barrier too, and the response's payload is a ReadCertificate.
  kAdmissionRequest = 1,
  // The leader skips the barrier, and the response's payload is a ReadCertificate.
  kWitnessed = 2,
};

struct RoutingHeader {
  GroupId group_id = 0;
  // A replica has forwarded the request already, so it is not forwarded again.
  bool is_forwarded = false;
  ReadProof read_proof = ReadProof::kBarrier;
};

Buffer encode_routing_header(RoutingHeader header);
// Errors: kProtocolError.
Result<RoutingHeader> decode_routing_header(const Buffer& payload);

// A response names the leader if that is another node than the responder. 0 is no hint.
Buffer encode_leader_hint(NodeId leader_id);
NodeId decode_leader_hint(const Buffer& payload);

}  // namespace quorumfs
