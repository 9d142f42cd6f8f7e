#include "admin/replica_verification.h"

#include "admin/backup/backup_completeness.h"
#include "admin/group_replicas.h"
#include "admin/replica_snapshot.h"
#include "io/runtime/concurrent_loop.h"
#include "protocol/replication_methods.h"
#include "replication/record_digest.h"

namespace quorumfs {
namespace {

constexpr size_t kConcurrentGroupCount = 8;
constexpr Duration kRetryDelay = 1s;
// A copy comes from the leader, which may be another replica that differs. Its own replacement
// causes an election, which the only correct replica may have to win.
constexpr int kMaxReplacementCount = kVoterCount * kVoterCount;

// Compares the records that the replicas of one group have at one log index.
class GroupVerification {
 public:
  GroupVerification(AdminContext& cluster, GroupId group_id, NodeId source_id)
      : cluster_(cluster),
        group_id_(group_id),
        source_id_(source_id),
        group_name_(group_id == kControllerGroupId ? "controller"
                                                   : fmt::format("partition {}", group_id)) {}

  // Prints the outcome. Returns true if all replicas are equal in the end.
  Task<bool> verify_group(bool replaces_replicas) {
    const Result<void> result = co_await compare_and_replace(replaces_replicas);
    if (result) {
      cluster_.report_progress("{}: {} replicas have the same {} records", group_name_,
                               snapshots_.size(), snapshots_.front().get_digest().record_count());
    } else {
      cluster_.report_progress("{}: {}", group_name_, result.error().message);
    }
    co_return result.has_value();
  }

 private:
  Task<Result<void>> compare_and_replace(bool replaces_replicas) {
    for (int replacement_count = 0;; ++replacement_count) {
      QFS_CO_RETURN_IF_ERROR(co_await read_digests_with_retries());
      QFS_CO_RETURN_IF_ERROR(co_await find_incomplete_replicas());
      QFS_CO_ASSIGN_OR_RETURN(const std::vector<NodeId> differing_ids, report_differences());
      QFS_CO_RETURN_IF_ERROR(check_all_members_compared());
      if (differing_ids.empty()) co_return {};
      if (!replaces_replicas || replacement_count == kMaxReplacementCount) {
        co_return make_error(ErrorCode::kCorruption,
                             "{} of {} replicas differ; --replace copies them again",
                             differing_ids.size(), snapshots_.size());
      }
      QFS_CO_RETURN_IF_ERROR(co_await replace_replica(differing_ids.front()));
    }
  }

  Task<Result<void>> read_digests_with_retries() {
    for (int attempt = 1;; ++attempt) {
      const Result<void> result = co_await read_digests();
      std::ignore = co_await run_for_snapshots(snapshots_, &ReplicaSnapshot::release_snapshot);
      if (result || attempt == kMaxRecoveryAttemptCount) co_return result;
      co_await cluster_.runtime.sleep_for(kRetryDelay);
    }
  }

  Task<std::vector<ReachableReplica>> query_replicas() {
    const NodeObservations observations = co_await survey_nodes(cluster_);
    co_return list_reachable_replicas(cluster_.view, group_id_, observations);
  }

  // The leader's snapshot is the first, so that it is replaced before others are copied from it.
  Task<Result<void>> read_digests() {
    std::vector<ReachableReplica> replicas = co_await query_replicas();
    std::ranges::partition(replicas,
                           [](const auto& replica) { return replica.status.role() == "leader"; });
    snapshots_.clear();
    for (const ReachableReplica& replica : replicas) {
      if (!replica.is_active_voter()) continue;
      snapshots_.emplace_back(cluster_, replica.peer, group_id_,
                              ReplicaSnapshot::Contents::kDigestOnly);
    }
    if (snapshots_.empty()) co_return make_error(ErrorCode::kUnavailable, "no voter answers");
    QFS_CO_RETURN_IF_ERROR(co_await pause_group(cluster_, group_id_));
    const Result<void> created =
        co_await run_for_snapshots(snapshots_, &ReplicaSnapshot::read_next_page);
    std::ignore = co_await resume_group(cluster_, group_id_);
    QFS_CO_RETURN_IF_ERROR(Result<void>(created));
    const auto [earliest, latest] =
        std::ranges::minmax_element(snapshots_, {}, &ReplicaSnapshot::get_last_index);
    if (earliest->get_last_index() != latest->get_last_index()) {
      co_return make_error(ErrorCode::kConflict, "{} created no snapshot within {} ms",
                           get_node_name(cluster_.view, latest->get_node_id()),
                           kGroupPauseDuration / 1ms);
    }
    co_return co_await run_for_snapshots(snapshots_, &ReplicaSnapshot::read_remaining_pages);
  }

  // Returns whether the replica has all the rows that its other rows count.
  Task<Result<bool>> check_completeness(NodeId node_id) {
    const std::optional<Peer> peer = cluster_.view.find_peer(node_id);
    if (!peer) co_return make_error(ErrorCode::kNotFound, "node_id={:016x} was removed", node_id);
    ReplicaSnapshot snapshot(cluster_, *peer, group_id_, ReplicaSnapshot::Contents::kRecords);
    BackupCompleteness completeness;
    do {
      QFS_CO_RETURN_IF_ERROR(co_await snapshot.read_next_page());
      proto::KeyValueRecordList list;
      if (!list.ParseFromString(snapshot.get_page().encoded_records()))
        co_return make_error(ErrorCode::kProtocolError, "malformed encoded_records");
      proto::BackupPage page;
      page.set_partition_id(group_id_);
      page.set_last_index(snapshot.get_last_index());
      page.mutable_records()->Swap(list.mutable_records());
      completeness.add_page(page);
    } while (snapshot.has_next_page());
    std::ignore = co_await snapshot.release_snapshot();
    co_return completeness.check_partition(group_id_).has_value();
  }

  // An incomplete replica can have the most records, because it misses deletions. A check that all
  // replicas fail decides nothing, because an old recovery can have left wrong counts.
  Task<Result<void>> find_incomplete_replicas() {
    incomplete_ids_.clear();
    std::map<std::pair<uint64_t, uint64_t>, std::vector<NodeId>> node_ids_by_digest;
    for (const ReplicaSnapshot& snapshot : snapshots_) {
      const proto::RecordDigest& digest = snapshot.get_digest();
      node_ids_by_digest[{digest.record_count(), digest.checksum_sum()}].push_back(
          snapshot.get_node_id());
    }
    if (group_id_ == kControllerGroupId || node_ids_by_digest.size() == 1) co_return {};
    for (const auto& [digest, node_ids] : node_ids_by_digest) {
      QFS_CO_ASSIGN_OR_RETURN(const bool is_complete, co_await check_completeness(node_ids.back()));
      if (!is_complete) incomplete_ids_.insert(node_ids.begin(), node_ids.end());
    }
    if (incomplete_ids_.size() == snapshots_.size()) incomplete_ids_.clear();
    co_return {};
  }

  bool is_incomplete(const ReplicaSnapshot& snapshot) const {
    return incomplete_ids_.contains(snapshot.get_node_id());
  }

  // Prints and returns the nodes whose digest is not the correct one.
  // Errors: kCorruption if one of them may have the correct records.
  Result<std::vector<NodeId>> report_differences() const {
    const auto count_equal_snapshots = [&](const ReplicaSnapshot& snapshot) {
      return std::ranges::count_if(snapshots_, [&](const ReplicaSnapshot& other) {
        return is_same_digest(snapshot.get_digest(), other.get_digest());
      });
    };
    const auto has_most_records = [&](const ReplicaSnapshot& snapshot) {
      if (is_incomplete(snapshot)) return false;
      return std::ranges::all_of(snapshots_, [&](const ReplicaSnapshot& other) {
        return is_incomplete(other) ||
               other.get_digest().record_count() <= snapshot.get_digest().record_count();
      });
    };
    auto reference = std::ranges::max_element(snapshots_, {}, count_equal_snapshots);
    bool is_decided = has_most_records(*reference) &&
                      2 * count_equal_snapshots(*reference) > std::ssize(snapshots_);
    const auto source = std::ranges::find(snapshots_, source_id_, &ReplicaSnapshot::get_node_id);
    if (source != snapshots_.end() && !is_decided && has_most_records(*source)) {
      reference = source;
      is_decided = true;
    }
    const proto::RecordDigest& expected = reference->get_digest();
    std::vector<NodeId> differing_ids;
    for (const ReplicaSnapshot& snapshot : snapshots_) {
      const proto::RecordDigest& actual = snapshot.get_digest();
      if (is_same_digest(actual, expected)) continue;
      differing_ids.push_back(snapshot.get_node_id());
      cluster_.report_progress(
          "{}: {} differs: {} records with digest {:016x}, expected {} with {:016x}", group_name_,
          get_node_name(cluster_.view, snapshot.get_node_id()), actual.record_count(),
          actual.checksum_sum(), expected.record_count(), expected.checksum_sum());
    }
    if (is_decided && std::ranges::count(differing_ids, source_id_) > 0) {
      return make_error(ErrorCode::kCorruption,
                        "the replica of --source differs from a majority that has no fewer "
                        "records, so none is replaced");
    }
    if (is_decided) return differing_ids;
    if (is_incomplete(*reference)) {
      const auto complete = std::ranges::find_if_not(
          snapshots_, [&](const ReplicaSnapshot& snapshot) { return is_incomplete(snapshot); });
      return make_error(ErrorCode::kCorruption,
                        "{} replicas lack records that their other records count, so none is "
                        "replaced unless --source names a complete one, such as {}",
                        incomplete_ids_.size(),
                        get_node_name(cluster_.view, complete->get_node_id()));
    }
    return make_error(ErrorCode::kCorruption,
                      "{}, so none is replaced unless --source names a replica with the most "
                      "records; see docs/operations.md",
                      has_most_records(*reference)
                          ? "no majority of the replicas is equal"
                          : "a replica that differs has more records than the others");
  }

  Result<void> check_all_members_compared() const {
    for (const NodeId node_id : cluster_.view.find_group(group_id_)->member_ids()) {
      if (std::ranges::count(snapshots_, node_id, &ReplicaSnapshot::get_node_id) > 0) continue;
      return make_error(ErrorCode::kUnavailable,
                        "{} was not compared, because it is down or catching up",
                        get_node_name(cluster_.view, node_id));
    }
    return {};
  }

  Task<Result<void>> replace_replica(NodeId node_id) {
    const std::string node_name = get_node_name(cluster_.view, node_id);
    const std::optional<Peer> peer = cluster_.view.find_peer(node_id);
    if (!peer) co_return make_error(ErrorCode::kNotFound, "{} was removed", node_name);
    proto::RecopyReplicaRequest request;
    request.set_group_id(group_id_);
    QFS_CO_RETURN_IF_ERROR(co_await cluster_.rpc_client.call(
        *peer, kRecopyReplica, request, cluster_.get_deadline(kRecoveryRequestTimeout)));
    cluster_.report_progress("{}: copying the replica of {} again", group_name_, node_name);
    while (true) {
      co_await cluster_.runtime.sleep_for(kRetryDelay);
      std::vector<ReachableReplica> replicas = co_await query_replicas();
      std::erase_if(replicas, [&](const auto& replica) { return replica.peer.node_id != node_id; });
      if (replicas.empty())
        co_return make_error(ErrorCode::kUnavailable, "{} stopped answering during the copy",
                             node_name);
      if (replicas.front().is_active_voter()) co_return {};
    }
  }

  AdminContext& cluster_;
  const GroupId group_id_;
  const NodeId source_id_;
  const std::string group_name_;
  std::vector<ReplicaSnapshot> snapshots_;
  std::set<NodeId> incomplete_ids_;
};

}  // namespace

Task<Result<void>> verify_replicas(AdminContext& cluster, bool replaces_replicas,
                                   NodeId source_id) {
  const std::shared_ptr<const proto::ClusterMap> map = cluster.view.get_map();
  int failed_count = 0;
  const auto verify_group = [&](size_t index) -> Task<void> {
    GroupVerification verification(cluster, map->groups(static_cast<int>(index)).group_id(),
                                   source_id);
    const bool is_verified = co_await verification.verify_group(replaces_replicas);
    if (!is_verified) ++failed_count;
  };
  co_await run_with_concurrency(map->groups_size(), kConcurrentGroupCount, verify_group);
  if (failed_count == 0) co_return {};
  co_return make_error(ErrorCode::kConflict,
                       "{} of {} groups have replicas that differ or were not compared",
                       failed_count, map->groups_size());
}

}  // namespace quorumfs
