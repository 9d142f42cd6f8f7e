#include "protocol/routing/routing_header.h"

#include "common/key_encoding.h"

namespace quorumfs {
namespace {

constexpr uint8_t kForwardedFlag = 1;
constexpr uint8_t kRelayedFlag = 2;
constexpr uint8_t kNodePrincipalFlag = 4;

}  // namespace

Result<Duration> RoutingHeader::get_remaining_time(TimePoint connection_start_time,
                                                   TimePoint now) const {
  const Duration age = now - (is_relayed ? TimePoint() : connection_start_time);
  if (age < max_connection_age) return max_connection_age - age;
  return make_error(ErrorCode::kUnavailable, "the request arrived after its deadline");
}

Buffer encode_routing_header(RoutingHeader header) {
  const uint8_t flags = (header.is_forwarded ? kForwardedFlag : 0) |
                        (header.is_relayed ? kRelayedFlag : 0) |
                        (header.principal.access == Access::kNode ? kNodePrincipalFlag : 0);
  const uint64_t max_age_ns = header.max_connection_age / 1ns;
  return Buffer::copy_from(
      encode_key(header.group_id, header.term, max_age_ns, header.principal.credential_id, flags));
}

Result<RoutingHeader> decode_routing_header(const Buffer& payload) {
  constexpr size_t kMaxAgeOffset = sizeof(GroupId) + sizeof(uint64_t);
  constexpr size_t kCredentialOffset = kMaxAgeOffset + sizeof(uint64_t);
  constexpr size_t kHeaderBytes = kCredentialOffset + sizeof(CredentialId) + 1;
  if (payload.size() != kHeaderBytes) {
    return make_error(ErrorCode::kProtocolError, "routing header: expected {} bytes, actual {}",
                      kHeaderBytes, payload.size());
  }
  const uint8_t flags = payload.get_view().back();
  if (flags > (kForwardedFlag | kRelayedFlag | kNodePrincipalFlag)) {
    return make_error(ErrorCode::kProtocolError, "routing header: unknown flags {:#x}", flags);
  }
  return RoutingHeader{
      decode_key_integer<GroupId>(payload.get_view(), 0),
      decode_key_integer<uint64_t>(payload.get_view(), sizeof(GroupId)),
      (flags & kForwardedFlag) != 0,
      Duration(decode_key_integer<uint64_t>(payload.get_view(), kMaxAgeOffset)),
      (flags & kRelayedFlag) != 0,
      Principal{(flags & kNodePrincipalFlag) != 0 ? Access::kNode : Access::kClient,
                decode_key_integer<CredentialId>(payload.get_view(), kCredentialOffset)}};
}

Buffer encode_leadership(const Leadership& leadership) {
  return Buffer::copy_from(encode_key(leadership.lineage, leadership.term, leadership.leader_id));
}

Leadership decode_leadership(const Buffer& payload) {
  if (payload.size() != sizeof(Leadership)) return {};
  const auto decode_field = [&](size_t index) {
    return decode_key_integer<uint64_t>(payload.get_view(), index * sizeof(uint64_t));
  };
  return {decode_field(0), decode_field(1), decode_field(2)};
}

}  // namespace quorumfs
