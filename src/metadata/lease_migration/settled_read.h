// Makes a read see the writes that were acknowledged under a write lease before it started.
#pragma once

#include "metadata/service_context.h"
#include "metadata/state/partition.h"
#include "protocol/response_attributes.h"
#include "protocol/write_lease_methods.h"
#include "replication/replica.h"

namespace quorumfs {

// Call it on any replica, after a read barrier. Sets the `write_lease_id` of the response's
// attributes. Without `ignores_write_leases`, it repeats `run_query` until none of them has a lease
// that existed at its first run. The query must not suspend after it has read the tables.
template <typename Response, typename Request, typename Query>
Task<Result<Response>> run_settled_read(ServiceContext& context, Replica& replica,
                                        Partition& partition, Request request, Deadline deadline,
                                        Query run_query) {
  for (uint64_t last_grant_index = UINT64_MAX;;) {
    Result<Response> response = co_await run_query(context, partition, request, deadline);
    const WriteLeaseTable& leases = partition.get_tables().write_leases;
    if (!response || leases.get_leases().empty()) co_return response;
    last_grant_index = std::min(last_grant_index, leases.get_last_grant_index());

    proto::SettleWriteLeasesRequest settlement;
    if constexpr (std::is_same_v<Response, proto::ReadDirectoryResponse>) {
      settlement.set_skips_blocked_leases(true);
      for (proto::DirectoryEntry& entry : *response->mutable_entries()) {
        if (leases.has_blocked_lease(entry.inode_id())) entry.clear_attributes();
      }
    }
    for (proto::InodeAttributes* attributes : list_attributes(*response)) {
      // A retained generation has the inode id of the current one. Only a blocked lease outlasts a
      // deletion.
      if (attributes->link_count() == 0 && !leases.has_blocked_lease(attributes->inode_id()))
        continue;
      const proto::WriteLeaseRecord* record = leases.find_lease(attributes->inode_id());
      if (record == nullptr) continue;
      attributes->set_write_lease_id(record->lease().lease_id());
      if (!request.ignores_write_leases() && record->grant_log_index() <= last_grant_index) {
        settlement.add_inode_ids(attributes->inode_id());
      }
    }
    if (settlement.inode_ids().empty()) co_return response;
    QFS_CO_RETURN_IF_ERROR(co_await context.group_client.call(
        replica.get_group_id(), kSettleWriteLeases, std::move(settlement), deadline,
        {.is_read_only = true, .is_long_running = true}));
    QFS_CO_RETURN_IF_ERROR(co_await replica.wait_for_read_barrier(deadline));
  }
}

}  // namespace quorumfs
