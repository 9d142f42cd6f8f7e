#include "bench/cluster_sampler.h"

#include <absl/strings/str_replace.h>

#include "cluster/methods.h"
#include "io/runtime/concurrent_loop.h"

namespace quorumfs::bench {
namespace {

// Longer than the default injected delays.
constexpr Duration kStatusTimeout = 3s;

}  // namespace

Task<std::map<std::string, double>> ClusterSampler::take_sample() {
  proto::GetNodeStatusRequest request;
  request.mutable_metric_prefixes()->Add(metric_names_.begin(), metric_names_.end());
  const Deadline deadline = rpc_client_.get_runtime().get_time() + kStatusTimeout;
  const std::shared_ptr<const proto::ClusterMap> map = view_.get_map();
  std::map<std::string, double> values;

  co_await run_concurrently(map->nodes_size(), [&](size_t index) -> Task<void> {
    const proto::NodeRecord& node = map->nodes(index);
    if (node.state() != proto::NODE_STATE_UP) co_return;
    const Peer peer{node.address(), node.node_id()};
    const auto status = co_await rpc_client_.call(peer, kGetNodeStatus, request, deadline);
    if (!status) co_return;
    for (const auto& [key, value] : status->metric_values()) {
      const std::string name =
          absl::StrReplaceAll(key.substr(0, key.find('{')), {{"process_", "server_"}});
      if (name.ends_with("_total")) {
        double& previous =
            previous_counter_values_.try_emplace({peer.node_id, key}, value).first->second;
        // A smaller value means that the node has restarted.
        counter_increases_[name] += value >= previous ? value - previous : value;
        previous = value;
      } else {
        double& total = values[name];
        total = name.ends_with("_seconds") ? std::max(total, value) : total + value;
      }
    }
  });
  values.insert(counter_increases_.begin(), counter_increases_.end());
  co_return values;
}

}  // namespace quorumfs::bench
