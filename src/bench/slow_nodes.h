#pragma once

#include <string>

#include "cluster/cluster_view.h"
#include "rpc/rpc_client.h"

namespace quorumfs::bench {

struct SlowNodeOptions {
  // Of the nodes that are up. A positive value selects at least one.
  double percent = 0;
  // "disk", "network", or "mixed" for a random one of them per node.
  std::string kind = "mixed";
  // Each node's delay is log-uniform in this range.
  uint32_t min_delay_ms = 100;
  uint32_t max_delay_ms = 2000;
  // The time until another set of nodes is drawn.
  double period_seconds = 3;
};

// Succeeds if a node obeys fault injection requests from `rpc_client`. Changes no delay.
Task<Result<void>> check_fault_injection(RpcClient& rpc_client, ClusterView& view);

// Keeps a changing random set of nodes slow until `stop` is set, then clears the delays. It must
// not be cancelled. Returns the number of requests that the nodes did not confirm.
Task<uint64_t> inject_slow_nodes(RpcClient& rpc_client, ClusterView& view, SlowNodeOptions options,
                                 Event& stop);

}  // namespace quorumfs::bench
