#include "admin/replica_snapshot.h"

#include "admin/group_replicas.h"
#include "io/runtime/run_all_to_completion.h"
#include "protocol/replication_methods.h"
#include "replication/record_digest.h"

namespace quorumfs {
namespace {
constexpr Duration kShortRequestTimeout = 2s;
}  // namespace

Task<Result<void>> pause_group(AdminContext& cluster, GroupId group_id) {
  proto::PauseProposalsRequest request;
  request.set_duration_ms(kGroupPauseDuration / 1ms);
  QFS_CO_RETURN_IF_ERROR(co_await cluster.group_client.call(
      group_id, kPauseProposals, request, cluster.get_deadline(kGroupPauseDuration),
      {.is_long_running = true}));
  co_return {};
}

Task<Result<uint64_t>> resume_group(AdminContext& cluster, GroupId group_id) {
  QFS_CO_ASSIGN_OR_RETURN(
      const proto::PauseProposalsResponse response,
      co_await cluster.group_client.call(group_id, kPauseProposals, {},
                                         cluster.get_deadline(kShortRequestTimeout),
                                         {.is_long_running = true}));
  co_return response.last_index();
}

ReplicaSnapshot::ReplicaSnapshot(AdminContext& cluster, Peer peer, GroupId group_id,
                                 Contents contents)
    : cluster_(cluster), peer_(std::move(peer)), group_id_(group_id), contents_(contents) {}

Task<Result<void>> ReplicaSnapshot::read_next_page() { return read_limited_page({}); }

Task<Result<void>> ReplicaSnapshot::read_limited_page(proto::ReadSnapshotRequest request) {
  const bool is_first_page = page_.snapshot_id() == 0;
  request.set_group_id(group_id_);
  request.set_snapshot_id(page_.snapshot_id());
  request.set_start_key(page_.next_key());
  request.set_is_linearizable(is_first_page);
  request.set_omits_records(contents_ == Contents::kDigestOnly);
  const Deadline deadline = cluster_.get_deadline(
      is_first_page ? kGroupPauseDuration + kShortRequestTimeout : kRecoveryRequestTimeout);
  const Lane lane = is_first_page ? Lane::kLatency : Lane::kBulk;
  QFS_CO_ASSIGN_OR_RETURN(
      page_, co_await cluster_.rpc_client.call(peer_, kReadSnapshot, request, deadline, lane));
  merge_digest(page_.digest(), digest_);
  co_return {};
}

Task<Result<void>> ReplicaSnapshot::read_remaining_pages() {
  while (has_next_page()) QFS_CO_RETURN_IF_ERROR(co_await read_next_page());
  co_return {};
}

Task<Result<void>> ReplicaSnapshot::release_snapshot() {
  if (!has_next_page()) co_return {};
  proto::ReleaseSnapshotRequest request;
  request.set_snapshot_id(page_.snapshot_id());
  QFS_CO_RETURN_IF_ERROR(co_await cluster_.rpc_client.call(
      peer_, kReleaseSnapshot, request, cluster_.get_deadline(kShortRequestTimeout)));
  co_return {};
}

Task<Result<void>> run_for_snapshots(std::span<ReplicaSnapshot> snapshots,
                                     Task<Result<void>> (ReplicaSnapshot::*step)()) {
  std::vector<Task<Result<void>>> tasks;
  for (ReplicaSnapshot& snapshot : snapshots) tasks.push_back((snapshot.*step)());
  return run_all_to_completion(std::move(tasks));
}

}  // namespace quorumfs
