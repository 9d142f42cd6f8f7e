#include "controller/replica_mover.h"

#include <map>
#include <set>

#include "cluster/map_records.h"
#include "cluster/partition_counts.h"
#include "controller/replica_placement.h"
#include "io/runtime/task_scope.h"
#include "protocol/replication_methods.h"
#include "replication/lineage.h"

namespace quorumfs {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kRequestTimeout = 2s;
constexpr Duration kAuditInterval = 2s;

using Membership = proto::Membership;

// The last state of a group that needed no correction.
struct Audit {
  uint64_t lineage = 0;
  // The members that were neither voters nor up.
  std::vector<NodeId> unpromoted_ids;
};

bool is_node_up(const proto::ClusterMap& map, NodeId node_id) {
  const proto::NodeRecord* node = find_node_record(map, node_id);
  return node != nullptr && node->state() == proto::NODE_STATE_UP;
}

// Returns a move that brings the group's membership closer to its record, if they differ. That
// follows an abandoned move, a recovery or a restore.
std::optional<proto::GroupRecord> plan_correction(const proto::ClusterMap& map,
                                                  proto::GroupRecord group,
                                                  const Membership& membership) {
  for (const NodeId node_id : group.member_ids()) {
    if (is_node_up(map, node_id) && std::ranges::count(membership.voter_ids(), node_id) == 0) {
      group.set_joining_node_id(node_id);
      return group;
    }
  }
  for (const auto* node_ids : {&membership.voter_ids(), &membership.learner_ids()}) {
    for (const NodeId node_id : *node_ids) {
      if (is_group_member(group, node_id)) continue;
      group.add_member_ids(node_id);
      group.set_leaving_node_id(node_id);
      return group;
    }
  }
  return std::nullopt;
}

// A restore has staged records on a member of each partition, which must keep its replica.
// PartitionAdder promotes the members of a starting group.
bool is_group_suspended(const proto::ClusterMap& map, GroupId group_id) {
  return (map.are_partitions_suspended() && group_id != kControllerGroupId) ||
         is_group_starting(map, group_id);
}

class ReplicaMover {
 public:
  ReplicaMover(Controller& controller, GroupClient& group_client)
      : controller_(controller), group_client_(group_client), scope_(runtime_) {}

  Task<void> run(ControllerOptions options) {
    std::pair<uint64_t, std::set<NodeId>> planned_inputs;
    TimePoint next_audit_time = runtime_.get_time() + kAuditInterval;
    for (size_t audit_count = runtime_.get_random();; co_await runtime_.sleep_for(kPollInterval)) {
      if (const std::pair inputs(controller_.get_map().version(),
                                 controller_.get_unreachable_node_ids());
          inputs != planned_inputs) {
        const Result<void> result = co_await controller_.change_map(
            [&](const proto::ClusterMap& map, proto::MapChange& change) -> Result<void> {
              for (auto& group : plan_replica_moves(map, options, inputs.second))
                *change.add_groups() = group;
              return {};
            },
            get_deadline());
        if (result) planned_inputs = inputs;
      }
      if (!blocked_group_ids_.empty()) co_await replace_down_members(options);
      const auto& groups = controller_.get_map().groups();
      for (const proto::GroupRecord& group : groups) {
        if (has_replica_move(group) || is_audit_outdated(group)) start_step(group);
      }
      if (runtime_.get_time() >= next_audit_time && !groups.empty()) {
        start_step(groups[static_cast<int>(audit_count++ % groups.size())]);
        next_audit_time = runtime_.get_time() + kAuditInterval;
      }
    }
  }

 private:
  Deadline get_deadline() const { return runtime_.get_time() + kRequestTimeout; }

  // A group needs its voters at once, even if the command that started its lineage was interrupted.
  bool is_audit_outdated(const proto::GroupRecord& group) {
    const proto::ClusterMap& map = controller_.get_map();
    const Audit& audit = audits_[group.group_id()];
    return group.lineage() != audit.lineage ||
           std::ranges::any_of(audit.unpromoted_ids, std::bind_front(is_node_up, std::cref(map)));
  }

  void record_audit(const proto::GroupRecord& group, const Membership& membership) {
    Audit& audit = audits_[group.group_id()] = {group.lineage()};
    for (const NodeId node_id : group.member_ids()) {
      if (std::ranges::count(membership.voter_ids(), node_id) == 0)
        audit.unpromoted_ids.push_back(node_id);
    }
  }

  // After a failure, the next step of each group reports it as blocked again.
  Task<void> replace_down_members(ControllerOptions options) {
    const std::set<GroupId> group_ids = std::exchange(blocked_group_ids_, {});
    std::ignore = co_await controller_.change_map(
        [&](const proto::ClusterMap& map, proto::MapChange& change) -> Result<void> {
          for (auto& group :
               plan_down_node_replacements(map, options, controller_.get_unreachable_node_ids())) {
            if (group_ids.contains(group.group_id())) *change.add_groups() = std::move(group);
          }
          return {};
        },
        get_deadline());
  }

  void start_step(const proto::GroupRecord& group) {
    if (is_group_suspended(controller_.get_map(), group.group_id())) return;
    if (busy_group_ids_.insert(group.group_id()).second) scope_.spawn(run_step(group));
  }

  // Advances the group's move by one request. Without a move, the request only reads.
  Task<void> run_step(proto::GroupRecord group) {
    proto::ReplaceVoterRequest request;
    request.set_added_node_id(group.joining_node_id());
    request.set_removed_node_id(group.leaving_node_id());
    const Result<proto::ReplaceVoterResponse> response = co_await group_client_.call(
        group.group_id(), kReplaceVoter, request, get_deadline(), {.is_long_running = true});
    const int voter_count = response ? response->membership().voter_ids_size() : 0;
    const bool needs_voters = voter_count > 0 && voter_count < kMinWritableVoterCount;
    if (voter_count > 0 && response->is_complete()) {
      const std::optional<proto::GroupRecord> updated =
          has_replica_move(group)
              ? complete_replica_move(group)
              : plan_correction(controller_.get_map(), group, response->membership());
      if (!updated && needs_voters) blocked_group_ids_.insert(group.group_id());
      if (!updated && !needs_voters) record_audit(group, response->membership());
      // After a failure the next step repeats the request.
      std::ignore = co_await controller_.change_map(
          [&](const proto::ClusterMap& map, proto::MapChange& change) -> Result<void> {
            if (updated && !is_group_suspended(map, group.group_id()) &&
                find_group_record(map, group.group_id())->modified_version() ==
                    group.modified_version()) {
              *change.add_groups() = *updated;
            }
            return {};
          },
          get_deadline());
    } else if (needs_voters) {
      const auto* node = find_node_record(controller_.get_map(), group.joining_node_id());
      if (node != nullptr && node->state() == proto::NODE_STATE_DOWN)
        blocked_group_ids_.insert(group.group_id());
    }
    busy_group_ids_.erase(group.group_id());
  }

  Runtime& runtime_ = Runtime::get_current();
  Controller& controller_;
  GroupClient& group_client_;
  std::set<GroupId> busy_group_ids_;
  std::map<GroupId, Audit> audits_;
  // Groups below kMinWritableVoterCount that gain no voter until a down member is replaced.
  std::set<GroupId> blocked_group_ids_;
  TaskScope scope_;
};

}  // namespace

Task<void> run_replica_mover(Controller& controller, GroupClient& group_client,
                             ControllerOptions options) {
  ReplicaMover mover(controller, group_client);
  co_await mover.run(options);
}

}  // namespace quorumfs
