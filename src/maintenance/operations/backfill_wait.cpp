#include "maintenance/operations/backfill_wait.h"

#include <algorithm>
#include <set>

#include "cluster/map_update.h"
#include "cluster/methods.h"
#include "io/runtime/concurrent_loop.h"
#include "maintenance/operations/lease_migration_check.h"
#include "maintenance/operations/storage_survey.h"
#include "maintenance/operations/voter_wait.h"
#include "maintenance/partition_calls.h"
#include "protocol/maintenance_methods.h"
#include "protocol/storage_methods.h"

namespace quorumfs {

namespace {

constexpr Duration kFirstPollInterval = 10ms;
constexpr Duration kMaxPollInterval = 250ms;

// True if a node that was up in `earlier_map` has failed or restarted since.
bool has_lost_node(const proto::ClusterMap& earlier_map, const ClusterView& view) {
  return std::ranges::any_of(earlier_map.nodes(), [&](const proto::NodeRecord& earlier) {
    const proto::NodeRecord* node = view.find_node(earlier.node_id());
    return earlier.state() == proto::NODE_STATE_UP &&
           (node == nullptr || node->state() != proto::NODE_STATE_UP ||
            node->incarnation() != earlier.incarnation());
  });
}

bool continue_survey(const proto::SurveyDamageResponse& response,
                     proto::SurveyDamageRequest& request) {
  request.set_start_segment_id(response.next_segment_id());
  return response.next_segment_id() != 0;
}

class BackfillWait {
 public:
  BackfillWait(GroupClient& group_client, ClusterView& view,
               std::function<void(const BackfillProgress&)> report_progress)
      : group_client_(group_client), view_(view), report_progress_(std::move(report_progress)) {}

  Task<void> run() {
    co_await wait_for_lease_migration();
    // A segment or group that was complete early in a long wait may have lost a node since.
    std::shared_ptr<const proto::ClusterMap> map;
    do {
      map = view_.get_map();
      while (!co_await wait_for_all_partitions()) {
      }
      // Second, so that it covers the records of relocated fragments.
      co_await wait_for_voters(group_client_, view_, [this](std::string reason) {
        progress_ = {0, std::move(reason)};
        report_progress_(progress_);
      });
    } while (has_lost_node(*map, view_));
  }

  const BackfillProgress& get_progress() const { return progress_; }

 private:
  Task<void> wait_for_lease_migration() {
    while (true) {
      const Result<void> result = co_await check_leases_migrated(group_client_, view_);
      if (result) co_return;
      progress_ = {0, result.error().message};
      report_progress_(progress_);
      co_await runtime_.sleep_for(kMaxPollInterval);
    }
  }

  // Returns the request for each partition.
  Task<std::vector<proto::WaitForBackfillRequest>> survey_damage() {
    RpcClient& rpc_client = group_client_.get_rpc_client();
    std::map<NodeId, proto::SurveyDamageResponse> responses;
    std::vector<proto::FragmentCounts> counts;
    // A node that does not answer then costs only one timeout.
    co_await run_concurrently(2, [&](size_t index) -> Task<void> {
      if (index == 0) {
        responses =
            co_await survey_storage_nodes(rpc_client, view_, kSurveyDamage, {}, &continue_survey);
      } else {
        counts = co_await survey_fragment_counts(rpc_client, view_, view_.get_map()->epoch());
      }
    });
    proto::WaitForBackfillRequest request;
    request.set_wait_id(runtime_.get_random());
    for (const auto& [node_id, response] : responses) {
      (*request.mutable_incarnations())[node_id] = response.incarnation();
    }
    std::vector requests(counts.size(), request);
    for (size_t i = 0; i < counts.size(); ++i)
      requests[i].mutable_fragment_counts()->Swap(&counts[i]);
    for (const auto& [node_id, response] : responses) {
      for (const SegmentId segment_id : response.damaged_segment_ids()) {
        const PartitionId owner = get_segment_owner(segment_id);
        if (owner < requests.size()) requests[owner].add_damaged_segment_ids(segment_id);
      }
    }
    co_return requests;
  }

  // Returns false if the number of partitions has changed since the survey.
  Task<bool> wait_for_all_partitions() {
    progress_ = {0, "not every storage node has checked its fragment files"};
    const std::vector<proto::WaitForBackfillRequest> requests = co_await survey_damage();
    progress_ = {0, "not every partition has answered"};
    std::set<PartitionId> complete_partitions;
    for (Duration interval = kFirstPollInterval;;
         interval = std::min(2 * interval, kMaxPollInterval)) {
      uint64_t remaining_segment_count = 0;
      const auto poll_partition = [&](PartitionId partition_id) -> Task<Result<void>> {
        if (partition_id >= requests.size() || complete_partitions.contains(partition_id))
          co_return Result<void>();
        QFS_CO_ASSIGN_OR_RETURN(
            const proto::WaitForBackfillResponse response,
            co_await call_partition(group_client_, partition_id, kWaitForBackfill,
                                    requests.at(partition_id)));
        remaining_segment_count += response.remaining_segment_count();
        if (!response.is_complete()) {
          co_return make_error(ErrorCode::kBusy, "{}",
                               response.reason().empty()
                                   ? "is comparing its segments with the nodes"
                                   : response.reason());
        }
        complete_partitions.insert(partition_id);
        co_return Result<void>();
      };
      const Result<void> result = co_await run_for_all_partitions(view_, poll_partition);
      if (view_.get_map()->partition_count() != requests.size()) co_return false;
      if (result) co_return true;
      progress_ = {remaining_segment_count, result.error().message};
      report_progress_(progress_);
      co_await runtime_.sleep_for(interval);
    }
  }

  Runtime& runtime_ = Runtime::get_current();
  GroupClient& group_client_;
  ClusterView& view_;
  std::function<void(const BackfillProgress&)> report_progress_;
  BackfillProgress progress_{.reason = "not every partition has answered"};
};

// The view's map may be from a node that has just restarted, and lacks the end of its maintenance.
Task<void> fetch_controller_maps(RpcClient& rpc_client, ClusterView& view) {
  const auto map = view.get_map();
  const auto& member_ids = view.find_group(kControllerGroupId)->member_ids();
  proto::GetClusterMapRequest request;
  request.set_known_version(map->version());
  const Deadline deadline = rpc_client.get_runtime().get_time() + 1s;
  co_await run_concurrently(member_ids.size(), [&](size_t index) -> Task<void> {
    const std::optional<Peer> peer = view.find_peer(member_ids[static_cast<int>(index)]);
    if (!peer) co_return;
    auto update = co_await rpc_client.call(*peer, kGetClusterMap, request, deadline);
    if (update) std::ignore = apply_map_update(view, std::move(*update));
  });
}

}  // namespace

Task<Result<void>> wait_for_backfill(GroupClient& group_client, ClusterView& cluster_view,
                                     Deadline deadline,
                                     std::function<void(const BackfillProgress&)> report_progress) {
  if (!cluster_view.get_map()->rack_maintenance().rack().empty()) {
    co_await fetch_controller_maps(group_client.get_rpc_client(), cluster_view);
  }
  BackfillWait wait(group_client, cluster_view, std::move(report_progress));
  Runtime& runtime = Runtime::get_current();
  TaskScope scope(runtime);
  scope.spawn(wait.run());
  while (runtime.get_time() < deadline) {
    if (const std::string& rack = cluster_view.get_map()->rack_maintenance().rack();
        !rack.empty()) {
      co_return make_error(ErrorCode::kBusy, "rack '{}' is in maintenance", rack);
    }
    const bool is_finished =
        co_await scope.join(std::min(deadline, runtime.get_time() + kMaxPollInterval));
    if (is_finished) co_return Result<void>();
  }
  co_return make_error(ErrorCode::kDeadlineExceeded,
                       "backfill is incomplete, with {} known segments left; {}",
                       wait.get_progress().remaining_segment_count, wait.get_progress().reason);
}

}  // namespace quorumfs
