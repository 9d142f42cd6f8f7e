#include "maintenance/operations/voter_wait.h"

#include <fmt/ranges.h>

#include "cluster/map_records.h"
#include "common/stripe_geometry.h"
#include "maintenance/partition_calls.h"
#include "protocol/controller_methods.h"
#include "protocol/replication_methods.h"

namespace quorumfs {
namespace {

constexpr int kRequiredLossCount = kShardCount - kDataShardCount;
// Voters confirm a mark with their next heartbeat.
constexpr Duration kFirstPollInterval = 60ms;
constexpr Duration kMaxPollInterval = 250ms;
// Long enough for a node to restart.
constexpr Duration kReplacementDelay = 5s;

struct PendingGroup {
  GroupId group_id = 0;
  proto::ReplicationMark mark;
  std::string reason;
};

std::string describe_shortfall(const ClusterView& view,
                               const proto::CheckReplicationResponse& response) {
  if (response.lagging_voter_ids().empty()) {
    return fmt::format("has {} voters, expected {}", response.voter_count(), kVoterCount);
  }
  std::vector<std::string> names;
  for (const NodeId node_id : response.lagging_voter_ids()) {
    const proto::NodeRecord* node = view.find_node(node_id);
    names.push_back(node != nullptr ? node->name() : fmt::format("{:016x}", node_id));
  }
  return fmt::format("the metadata is not confirmed on {}", fmt::join(names, ", "));
}

Task<bool> poll_group(GroupClient& group_client, const ClusterView& view, PendingGroup& group) {
  const Result<proto::CheckReplicationResponse> response =
      co_await call_partition(group_client, group.group_id, kCheckReplication, group.mark);
  if (!response) {
    group.reason = response.error().message;
    co_return false;
  }
  group.mark = response->mark();
  group.reason = describe_shortfall(view, *response);
  co_return response->tolerated_loss_count() >= kRequiredLossCount;
}

// Returns the groups that are still incomplete.
Task<std::vector<PendingGroup>> poll_groups(GroupClient& group_client, const ClusterView& view,
                                            std::vector<PendingGroup> groups) {
  std::vector<Task<bool>> polls;
  polls.reserve(groups.size());
  for (PendingGroup& group : groups) polls.push_back(poll_group(group_client, view, group));
  const std::vector<bool> is_complete = co_await run_all(std::move(polls));
  std::vector<PendingGroup> remaining_groups;
  for (size_t index = 0; index < groups.size(); ++index) {
    if (!is_complete[index]) remaining_groups.push_back(std::move(groups[index]));
  }
  co_return remaining_groups;
}

}  // namespace

Task<void> wait_for_voters(GroupClient& group_client, ClusterView& cluster_view,
                           std::function<void(std::string)> report_reason) {
  Runtime& runtime = Runtime::get_current();
  const TimePoint replacement_time = runtime.get_time() + kReplacementDelay;
  std::vector<PendingGroup> groups;
  for (const proto::GroupRecord& group : cluster_view.get_map()->groups()) {
    groups.push_back({group.group_id()});
  }
  for (Duration interval = kFirstPollInterval;;
       interval = std::min(2 * interval, kMaxPollInterval)) {
    groups = co_await poll_groups(group_client, cluster_view, std::move(groups));
    if (groups.empty()) co_return;
    report_reason(
        fmt::format("{}: {}", get_group_name(groups.front().group_id), groups.front().reason));
    if (runtime.get_time() >= replacement_time) {
      // The next iteration repeats a failed request.
      std::ignore = co_await call_partition(group_client, kControllerGroupId, kReplaceDownVoters);
    }
    co_await runtime.sleep_for(interval);
  }
}

}  // namespace quorumfs
