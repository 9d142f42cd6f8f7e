// Calls from background work to partitions.
#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "io/runtime/task_scope.h"
#include "protocol/routing/group_client.h"

namespace quorumfs {

inline constexpr Duration kPartitionCallTimeout = 5s;
// Of one node's pass over all partitions. The pass thus slows down when the partitions do.
inline constexpr size_t kMaxConcurrentPartitionCalls = 8;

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

// Each message names its partition.
using PartitionErrors = std::map<PartitionId, Error>;

inline Error make_partition_error(PartitionId partition_id, const Error& error) {
  return {error.code, fmt::format("partition {}: {}", partition_id, error.message)};
}

inline Result<void> get_first_error(const PartitionErrors& errors) {
  if (errors.empty()) return {};
  return Failure(errors.begin()->second);
}

inline bool has_failed_partition(const std::set<PartitionId>& partition_ids,
                                 const PartitionErrors& errors) {
  return std::ranges::any_of(
      errors, [&](const auto& entry) { return partition_ids.contains(entry.first); });
}

inline std::set<PartitionId> list_first_partitions(uint32_t partition_count) {
  std::set<PartitionId> partition_ids;
  for (PartitionId id = 0; id < partition_count; ++id) partition_ids.insert(id);
  return partition_ids;
}

inline std::set<PartitionId> list_all_partitions(const proto::ClusterMap& map) {
  return list_first_partitions(map.partition_count());
}

// Runs `function(partition_id)`, which returns Task<Result<void>>, for `partition_ids` at once, and
// adds the failures to `errors`. It skips the partitions that are in `errors` already.
template <typename Function>
Task<void> run_for_partitions(std::set<PartitionId> partition_ids, PartitionErrors& errors,
                              Function function) {
  const auto run_function = [&](PartitionId partition_id) -> Task<void> {
    const Result<void> result = co_await function(partition_id);
    if (!result) errors[partition_id] = make_partition_error(partition_id, result.error());
  };
  TaskScope scope(Runtime::get_current());
  for (const PartitionId partition_id : partition_ids) {
    if (!errors.contains(partition_id)) scope.spawn(run_function(partition_id));
  }
  co_await scope.join();
}

// Like run_for_partitions(). Returns the first error.
template <typename Function>
Task<Result<void>> run_for_first_partitions(uint32_t partition_count, Function function) {
  if (partition_count == 0) co_return make_error(ErrorCode::kUnavailable, "no cluster map yet");
  PartitionErrors errors;
  co_await run_for_partitions(list_first_partitions(partition_count), errors, std::move(function));
  co_return get_first_error(errors);
}

template <typename Function>
Task<Result<void>> run_for_all_partitions(const ClusterView& cluster_view, Function function) {
  return run_for_first_partitions(cluster_view.get_map()->partition_count(), std::move(function));
}

}  // namespace quorumfs
