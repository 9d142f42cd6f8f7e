#pragma once

#include "metadata/partition_service.h"
#include "replication/group_host.h"

namespace quorumfs {

// Answers with query(tables, request[, time_slice]) after a read barrier, on any replica.
template <typename Request, typename Response, typename Query>
void register_query(GroupHost& group_host, GroupMethod<Request, Response> method, Query query) {
  group_host.register_read_handler<PartitionService>(
      method,
      [query](Replica& replica, Partition& partition, Request request,
              RequestContext) -> Task<Result<Response>> {
        if constexpr (std::is_invocable_v<Query, const PartitionTables&, Request, TimeSlice>) {
          co_return query(partition.get_tables(), request, TimeSlice(replica.get_runtime()));
        } else {
          co_return query(partition.get_tables(), request);
        }
      });
}

}  // namespace quorumfs
