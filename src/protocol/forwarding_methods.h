// The methods and timing with which relays forward changes (docs/design/file-watches.md).
#pragma once

#include "common/time.h"
#include "proto/common.pb.h"
#include "proto/forwarded_change.pb.h"
#include "rpc/method.h"

namespace quorumfs {

// A relay waits this long for the acknowledgements of its clients.
inline constexpr Duration kForwardedAcknowledgementTimeout = 40ms;

// From a leader to each relay. Heartbeats have a higher weight, so changes cannot displace them.
inline constexpr Method<proto::ForwardChangeRequest, proto::ForwardChangeResponse> kForwardChange{
    447, "forward_change", Access::kNode};
// A notification from a relay to a client.
inline constexpr Method<proto::ForwardedChange, proto::Empty> kNotifyChange{448, "notify_change",
                                                                            Access::kNode};
// From the client to that relay, without a response.
inline constexpr Method<proto::ChangeAcknowledgement, proto::Empty> kAcknowledgeChange{
    449, "acknowledge_change", Access::kClient};

}  // namespace quorumfs
