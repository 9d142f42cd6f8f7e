#pragma once

#include "maintenance/partition_calls.h"
#include "protocol/write_lease_methods.h"

namespace quorumfs {

// Succeeds once every write that was acknowledged under a write lease before the call is committed.
inline Task<Result<void>> settle_write_leases(GroupClient& group_client, const ClusterView& view,
                                              bool suspends_grants = false) {
  proto::SettleWriteLeasesRequest request;
  request.set_suspends_grants(suspends_grants);
  const auto settle_partition = [&](PartitionId partition_id) -> Task<Result<void>> {
    QFS_CO_RETURN_IF_ERROR(
        co_await group_client.call(partition_id, kSettleWriteLeases, request,
                                   Runtime::get_current().get_time() + kPartitionCallTimeout,
                                   {.is_read_only = true, .is_long_running = true}));
    co_return Result<void>();
  };
  co_return co_await run_for_all_partitions(view, settle_partition);
}

}  // namespace quorumfs
