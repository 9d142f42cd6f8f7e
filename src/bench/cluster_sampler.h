#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/cluster_view.h"
#include "rpc/rpc_client.h"

namespace quorumfs::bench {

// Aggregates metrics over the nodes of a cluster and over their labels: the increase since the
// first sample for names that end in "_total", the maximum for "_seconds", otherwise the sum.
// The prefix "process_" of a name is reported as "server_".
class ClusterSampler {
 public:
  ClusterSampler(RpcClient& rpc_client, ClusterView& view, std::vector<std::string> metric_names)
      : rpc_client_(rpc_client), view_(view), metric_names_(std::move(metric_names)) {}

  // Leaves out the nodes that are down or do not answer. Calls must not overlap.
  Task<std::map<std::string, double>> take_sample();

 private:
  RpcClient& rpc_client_;
  ClusterView& view_;
  std::vector<std::string> metric_names_;
  std::map<std::pair<NodeId, std::string>, double> previous_counter_values_;
  std::map<std::string, double> counter_increases_;
};

}  // namespace quorumfs::bench
