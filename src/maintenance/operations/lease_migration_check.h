#pragma once

#include "maintenance/partition_calls.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {

// Succeeds if every write that an earlier version acknowledged under a write lease is committed.
inline Task<Result<void>> check_leases_migrated(GroupClient& group_client,
                                                const ClusterView& view) {
  const auto check_partition = [&](PartitionId partition_id) -> Task<Result<void>> {
    QFS_CO_ASSIGN_OR_RETURN(
        const proto::PartitionStatistics statistics,
        co_await query_partition(group_client, partition_id, kGetPartitionStatistics));
    if (statistics.unmigrated_file_count() == 0) co_return Result<void>();
    co_return make_error(ErrorCode::kUnavailable,
                         "partition {} has not migrated the write leases of {} files yet",
                         partition_id, statistics.unmigrated_file_count());
  };
  co_return co_await run_for_all_partitions(view, check_partition);
}

}  // namespace quorumfs
