#include "replication/routing_header.h"

#include "common/key_encoding.h"

namespace quorumfs {

Buffer encode_routing_header(RoutingHeader header) {
  return Buffer::copy_from(encode_key(header.group_id, static_cast<uint8_t>(header.is_forwarded)));
}

Result<RoutingHeader> decode_routing_header(const Buffer& payload) {
  constexpr size_t kHeaderBytes = sizeof(GroupId) + 1;
  if (payload.size() != kHeaderBytes) {
    return make_error(ErrorCode::kProtocolError, "routing header: expected {} bytes, actual {}",
                      kHeaderBytes, payload.size());
  }
  return RoutingHeader{decode_key_integer<GroupId>(payload.get_view(), 0),
                       payload.get_view().back() != 0};
}

Buffer encode_leader_hint(NodeId leader_id) {
  return leader_id == 0 ? Buffer() : Buffer::copy_from(encode_key(leader_id));
}

NodeId decode_leader_hint(const Buffer& payload) {
  return payload.size() == sizeof(NodeId) ? decode_key_integer<NodeId>(payload.get_view(), 0) : 0;
}

}  // namespace quorumfs
