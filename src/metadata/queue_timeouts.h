// How long the requests that decide a write may wait in the queue of a busy leader.
#pragma once

#include <algorithm>

#include "protocol/metadata_methods.h"
#include "rpc/rpc_server.h"

namespace quorumfs {

inline void set_write_queue_timeouts(RpcServer& rpc_server) {
  // If this leader fails, the commits in its queue need an election and a repetition.
  rpc_server.set_queue_timeout(kCommit.id, [](Duration timeout) {
    constexpr Duration kFailoverReserve = 800ms;
    return std::clamp(timeout - kFailoverReserve, timeout / 8, timeout / 2);
  });
  // A refusal of these decides nothing, and its retry would start at the end of the queue.
  for (const uint16_t method_id : {kRepeatMutation.id, kAbort.id})
    rpc_server.set_queue_timeout(method_id, [](Duration timeout) { return timeout; });
}

}  // namespace quorumfs
