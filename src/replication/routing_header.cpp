#include "replication/routing_header.h"

#include "common/key_encoding.h"

namespace quorumfs {

Buffer encode_routing_header(RoutingHeader header) {
  const uint8_t flags = static_cast<uint8_t>(header.read_proof) << 1 | header.is_forwarded;
  return Buffer::copy_from(encode_key(header.group_id, flags));
}

Result<RoutingHeader> decode_routing_header(const Buffer& payload) {
  constexpr size_t kHeaderBytes = sizeof(GroupId) + 1;
  if (payload.size() != kHeaderBytes) {
    return make_error(ErrorCode::kProtocolError, "routing header: expected {} bytes, actual {}",
                      kHeaderBytes, payload.size());
  }
  const uint8_t flags = payload.get_view().back();
  const auto read_proof = static_cast<ReadProof>(flags >> 1);
  if (read_proof > ReadProof::kWitnessed) {
    return make_error(ErrorCode::kProtocolError, "routing header: unknown flags {:#x}", flags);
  }
  return RoutingHeader{decode_key_integer<GroupId>(payload.get_view(), 0), (flags & 1) != 0,
                       read_proof};
}

Buffer encode_leader_hint(NodeId leader_id) {
  return leader_id == 0 ? Buffer() : Buffer::copy_from(encode_key(leader_id));
}

NodeId decode_leader_hint(const Buffer& payload) {
  return payload.size() == sizeof(NodeId) ? decode_key_integer<NodeId>(payload.get_view(), 0) : 0;
}

}  // namespace quorumfs
