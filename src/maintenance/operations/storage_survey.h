#pragma once

#include <map>

#include "cluster/cluster_view.h"
#include "io/runtime/concurrent_loop.h"
#include "proto/segments.pb.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

// Sends `request` to each storage node that is not dead. Returns the responses that arrive in time.
// The request is repeated while `prepare_next_request(response, request)` returns true.
template <typename Request, typename Response>
Task<std::map<NodeId, Response>> survey_storage_nodes(
    RpcClient& rpc_client, const ClusterView& view, Method<Request, Response> method,
    Request request = {}, bool (*prepare_next_request)(const Response&, Request&) = nullptr) {
  const auto map = std::shared_ptr(view.get_map());
  std::map<NodeId, Response> responses;
  co_await run_concurrently(map->nodes_size(), [&](int index) -> Task<void> {
    const proto::NodeRecord& node = map->nodes(index);
    if (!node.has_storage_role() || node.state() == proto::NODE_STATE_DEAD) co_return;
    // A node that is down may have returned since this version of the map.
    const Duration timeout = node.state() == proto::NODE_STATE_UP ? 3s : 1500ms;
    for (Request node_request = request;;) {
      Result<Response> response =
          co_await rpc_client.call({node.address(), node.node_id()}, method, node_request,
                                   rpc_client.get_runtime().get_time() + timeout);
      if (!response) co_return;
      if (prepare_next_request != nullptr && prepare_next_request(*response, node_request))
        continue;
      responses[node.node_id()] = std::move(*response);
      co_return;
    }
  });
  co_return responses;
}

// Returns, by partition, the nodes' numbers of fragments of the segments below `epoch_limit`.
Task<std::vector<proto::FragmentCounts>> survey_fragment_counts(RpcClient& rpc_client,
                                                                const ClusterView& view,
                                                                Epoch epoch_limit);

}  // namespace quorumfs
