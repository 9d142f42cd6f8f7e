#pragma once

#include "metadata/queries/read_admission.h"
#include "replication/group_host.h"

namespace quorumfs {

// Answers with query(tables, request[, time_slice]) after a read barrier and a turn, on any
// replica.
template <typename Request, typename Response, typename Query>
void register_query(GroupHost& group_host, GroupMethod<Request, Response> method, Query query) {
  group_host.register_read_handler<PartitionService>(
      method,
      [query, method_id = method.id](Replica& replica, PartitionService& partition, Request request,
                                     RequestContext request_context) -> Task<Result<Response>> {
        QFS_CO_RETURN_IF_ERROR(
            co_await wait_for_read_turn(partition, method_id, ReadWeight::kQuery, request_context));
        if constexpr (std::is_invocable_v<Query, const PartitionTables&, Request, TimeSlice>) {
          co_return query(partition.get_tables(), request, TimeSlice(replica.get_runtime()));
        } else {
          co_return query(partition.get_tables(), request);
        }
      });
}

}  // namespace quorumfs
