#include "maintenance/operations/storage_survey.h"

#include "protocol/storage_methods.h"

namespace quorumfs {

Task<std::vector<proto::FragmentCounts>> survey_fragment_counts(RpcClient& rpc_client,
                                                                const ClusterView& view,
                                                                Epoch epoch_limit) {
  proto::CountFragmentsRequest request;
  request.set_epoch_limit(epoch_limit);
  const auto responses = co_await survey_storage_nodes(rpc_client, view, kCountFragments, request);
  std::vector<proto::FragmentCounts> counts(view.get_map()->partition_count());
  for (int owner = 0; owner < std::ssize(counts); ++owner) {
    counts[owner].set_epoch_limit(epoch_limit);
    for (const auto& [node_id, response] : responses) {
      if (owner >= response.fragment_counts_size()) continue;
      (*counts[owner].mutable_counts_by_node())[node_id] = response.fragment_counts(owner);
    }
  }
  co_return counts;
}

}  // namespace quorumfs
