// The methods and timing of heartbeats through relays (docs/design/heartbeats.md).
#pragma once

#include "common/time.h"
#include "proto/common.pb.h"
#include "proto/heartbeat.pb.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {

// No part of the response follows later than this after its request.
inline constexpr Duration kConfirmationTimeout = 2s;
// A relay sends the first part of its response within this time.
inline constexpr Duration kRelayResponseDelay = 40ms;

// From a client to a relay.
inline constexpr Method<proto::ConfirmationRequest, proto::ConfirmationResponse> kConfirmSessions{
    441, "confirm_sessions", Access::kClient, Queueing::kAfterReading, kCommitWeight};
// From a relay to a node with leaders. It does not queue, because the number of relays bounds its
// rate, and the leases of all clients depend on it.
inline constexpr Method<proto::ConfirmationRequest, proto::ConfirmationResponse> kConfirmPartitions{
    442, "confirm_partitions", Access::kNode, Queueing::kNone};
// A notification with a further part of the response to either method.
inline constexpr Method<proto::ConfirmationResponse, proto::Empty> kNotifyConfirmations{
    443, "notify_confirmations", Access::kNode};

}  // namespace quorumfs
