// Calls from background work to partitions.
#pragma once

#include "io/task_scope.h"
#include "replication/group_client.h"

namespace quorumfs {

inline constexpr Duration kPartitionCallTimeout = 5s;

// Calls a method that is idempotent, without hedging and with kPartitionCallTimeout.
template <typename Request, typename Response>
Task<Result<Response>> call_partition(GroupClient& group_client, PartitionId partition_id,
                                      GroupMethod<Request, Response> method, Request request = {}) {
  co_return co_await group_client.call(partition_id, method, std::move(request),
                                       Runtime::get_current().get_time() + kPartitionCallTimeout,
                                       {.is_long_running = true});
}

// Like call_partition(), for a method that changes nothing and that any replica serves.
template <typename Request, typename Response>
Task<Result<Response>> query_partition(GroupClient& group_client, PartitionId partition_id,
                                       GroupMethod<Request, Response> method,
                                       Request request = {}) {
  co_return co_await group_client.call(
      partition_id, method, std::move(request),
      Runtime::get_current().get_time() + kPartitionCallTimeout,
      {.is_read_only = true, .prefers_any_replica = true, .is_long_running = true});
}

// Runs `function(partition_id)`, which returns Task<Result<void>>, for all partitions at once.
// Returns the first error, with its partition.
template <typename Function>
Task<Result<void>> run_for_all_partitions(const ClusterView& cluster_view, Function function) {
  const uint32_t partition_count = cluster_view.get_map()->partition_count();
  if (partition_count == 0) co_return make_error(ErrorCode::kUnavailable, "no cluster map yet");
  std::vector<Task<Result<void>>> tasks;
  tasks.reserve(partition_count);
  for (PartitionId partition_id = 0; partition_id < partition_count; ++partition_id) {
    tasks.push_back(function(partition_id));
  }
  const std::vector<Result<void>> results = co_await run_all(std::move(tasks));
  for (PartitionId partition_id = 0; partition_id < partition_count; ++partition_id) {
    if (const Result<void>& result = results[partition_id]; !result) {
      co_return make_error(result.error().code, "partition {}: {}", partition_id,
                           result.error().message);
    }
  }
  co_return Result<void>();
}

}  // namespace quorumfs
