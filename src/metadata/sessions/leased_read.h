// Grants read leases on what a read returns.
#pragma once

#include "metadata/partition_leader.h"

namespace quorumfs {

// These return the directories of a response that the client may cache. `tables` must not have
// changed since the query.
std::vector<LeaseCandidate> list_lease_candidates(const PartitionTables& tables,
                                                  const proto::LookupRequest& request,
                                                  const proto::LookupResponse& response);
std::vector<LeaseCandidate> list_lease_candidates(const PartitionTables& tables,
                                                  const proto::GetAttributesRequest& request,
                                                  const proto::GetAttributesResponse& response);

inline int count_requested_inodes(const proto::LookupRequest&) { return 1; }
inline int count_requested_inodes(const proto::GetAttributesRequest& request) {
  return request.inode_ids_size();
}

// Like a read barrier followed by `run_query`. On the leader, it also answers
// `request.read_leases()`.
template <typename Response, typename Request, typename Query>
Task<Result<Response>> run_leased_read(Replica& replica, PartitionService& partition,
                                       Request request, RequestContext request_context,
                                       Query run_query) {
  const Deadline deadline = request_context.deadline;
  const auto find_grantor = [&] {
    PartitionLeader* leader = request.has_read_leases() ? partition.find_leader() : nullptr;
    return leader != nullptr ? &leader->get_read_lease_grantor() : nullptr;
  };
  const auto list_candidates = [&](const Response& response) {
    return list_lease_candidates(partition.get_tables(), request, response);
  };
  const auto grant_leases = [&](ReadLeaseGrantor& grantor, Response& response) {
    if (auto status = grantor.grant_leases(request.read_leases(), list_candidates(response),
                                           request_context.connection_id)) {
      *response.mutable_read_leases() = std::move(*status);
    }
  };

  const TimePoint start_time = partition.get_runtime().get_time();
  bool has_passed_barrier = false;
  if (find_grantor() != nullptr) {
    Result<Response> preview = co_await run_query(partition, request, deadline);
    if (ReadLeaseGrantor* grantor = find_grantor(); grantor != nullptr && preview) {
      const std::vector<LeaseCandidate> candidates = list_candidates(*preview);
      if (std::ssize(candidates) == count_requested_inodes(request) &&
          grantor->are_current(candidates)) {
        grant_leases(*grantor, *preview);
        co_return preview;
      }
      has_passed_barrier = co_await grantor->add_to_table(candidates);
    }
  }
  if (!has_passed_barrier) QFS_CO_RETURN_IF_ERROR(co_await replica.wait_for_read_barrier(deadline));

  Result<Response> response = co_await run_query(partition, request, deadline);
  if (ReadLeaseGrantor* grantor = find_grantor(); grantor != nullptr && response) {
    grantor->record_barrier(start_time);
    grant_leases(*grantor, *response);
  }
  co_return response;
}

}  // namespace quorumfs
