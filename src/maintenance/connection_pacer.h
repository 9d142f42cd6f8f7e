#pragma once

#include <map>
#include <vector>

#include "common/token_bucket.h"
#include "io/runtime/sync.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

// Limits the rate at which background work opens connections. Their handshakes run on the loop that
// commits, and hundreds at once would block it for longer than the takeover timeout. See
// journal/decisions/connection-bursts.md.
class ConnectionPacer {
 public:
  static constexpr double kConnectionsPerSecond = 200;
  static constexpr int kBurstCount = 20;

  explicit ConnectionPacer(RpcClient& rpc_client) : rpc_client_(rpc_client) {}

  // Returns once the caller may send to all `peers` on Lane::kLatency. It opens the connections
  // that exceed the burst. Calls that wait return together, so that their requests share batches.
  Task<void> admit_peers(std::vector<Peer> peers);

 private:
  bool try_admit_peer(const Peer& peer);

  RpcClient& rpc_client_;
  TokenBucket tokens_{kConnectionsPerSecond, kBurstCount};
  std::map<NodeId, Peer> queued_peers_;
  // The time until which a node needs no further token.
  std::map<NodeId, TimePoint> admission_end_times_;
  Semaphore dequeue_mutex_{1};
};

}  // namespace quorumfs
