#include "cluster/foreign_seeds.h"

#include "cluster/methods.h"
#include "io/runtime/concurrent_loop.h"

namespace quorumfs {

Task<std::vector<std::string>> describe_foreign_seeds(RpcClient& rpc_client,
                                                      std::vector<std::string> addresses,
                                                      uint64_t cluster_id) {
  const Deadline deadline = rpc_client.get_runtime().get_time() + 1s;
  std::vector<std::string> descriptions(addresses.size());
  co_await run_concurrently(addresses.size(), [&](size_t index) -> Task<void> {
    const Result<proto::NodeStatus> status =
        co_await rpc_client.call({addresses[index]}, kGetNodeStatus, {}, deadline);
    if (!status || status->cluster_id() == 0 || status->cluster_id() == cluster_id) co_return;
    descriptions[index] =
        fmt::format("the seed {} at {} belongs to cluster {:016x}", status->node().name(),
                    addresses[index], status->cluster_id());
  });
  std::erase(descriptions, "");
  co_return descriptions;
}

}  // namespace quorumfs
