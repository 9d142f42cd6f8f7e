// How long the requests that decide a write may wait in the queue of a busy leader.
#pragma once

#include "protocol/metadata_methods.h"
#include "protocol/write_deadline.h"
#include "rpc/rpc_server.h"

namespace quorumfs {

inline void set_write_queue_timeouts(RpcServer& rpc_server) {
  rpc_server.set_queue_timeout(kCommit.id, &get_commit_queue_timeout);
  // A refusal of these decides nothing, and its retry would start at the end of the queue.
  for (const uint16_t method_id : {kRepeatMutation.id, kAbort.id})
    rpc_server.set_queue_timeout(method_id, [](Duration timeout) { return timeout; });
}

}  // namespace quorumfs
