// Makes a read see the writes that were acknowledged under a write lease before it started.
#pragma once

#include <vector>

#include "metadata/partition.h"
#include "metadata/service_context.h"
#include "metadata/write_lease_methods.h"
#include "replication/replica.h"

namespace quorumfs {

// Each returns the inodes for which an uncommitted append would change the response.
std::vector<InodeId> list_dependencies(const proto::LookupRequest& request,
                                       const proto::LookupResponse& response);
std::vector<InodeId> list_dependencies(const proto::GetAttributesRequest& request,
                                       const proto::GetAttributesResponse& response);
std::vector<InodeId> list_dependencies(const proto::ReadDirectoryRequest& request,
                                       const proto::ReadDirectoryResponse& response);
std::vector<InodeId> list_dependencies(const proto::ReadExtentsRequest& request,
                                       const proto::ReadExtentsResponse& response);

// Call it on any replica, after a read barrier. Repeats `run_query` until its response depends on
// no lease that existed at its first run. The query must not suspend after it has read the tables.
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
    for (const InodeId inode_id : list_dependencies(request, *response)) {
      const proto::WriteLeaseRecord* record = leases.find_lease(inode_id);
      if (record != nullptr && record->grant_log_index() <= last_grant_index) {
        settlement.add_inode_ids(inode_id);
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
