#include "controller/controller.h"

#include "cluster/map_records.h"
#include "cluster/namespace_repair_state.h"
#include "common/key_encoding.h"
#include "common/log.h"

namespace quorumfs {
namespace {

constexpr std::string_view kMapKey = "m";
// Its value is the last MapChange.epoch_start_time_ns, as a big-endian integer.
constexpr std::string_view kEpochStartTimeKey = "e";
// Releases up to 0.4 stored ClusterMap.banned_node_ids under this tag.
constexpr char kBannedNodeTag = 'b';
constexpr std::string_view kAppliedResult = "applied";

}  // namespace

Controller::Controller(Replica& replica, ClusterView& view, const ControllerOptions& options)
    : replica_(replica), view_(view), monitor_(options) {
  load_map();
}

void Controller::load_map() {
  map_.Clear();
  epoch_start_time_ = replica_.get_runtime().get_time();
  load_epoch_start_time();
  if (!replica_.get_store().get_record(kMapKey, map_)) return;
  const std::string prefix = encode_key(kBannedNodeTag);
  replica_.get_store().scan(prefix, get_prefix_end(prefix),
                            [&](std::string_view key, std::string_view) {
                              const auto node_id = decode_key_integer<NodeId>(key, prefix.size());
                              if (!is_node_banned(node_id)) map_.add_banned_node_ids(node_id);
                              return true;
                            });
  publish_map();
}

// A wrong wall clock starts one epoch early, or late by at most one interval. Both are safe.
void Controller::load_epoch_start_time() {
  const std::optional<std::string> value = replica_.get_store().get(kEpochStartTimeKey);
  if (!value) return;
  const Runtime& runtime = replica_.get_runtime();
  const Duration start_time(decode_key_integer<uint64_t>(*value, 0));
  const Duration age = Duration(runtime.get_wall_time_ns()) - start_time;
  epoch_start_time_ = runtime.get_time() - std::max(age, Duration::zero());
}

void Controller::plan_epoch_start_time(proto::MapChange& change) const {
  if (get_cluster_version(map_) < kCorrectionsFeature.version) return;
  const Runtime& runtime = replica_.get_runtime();
  if (change.epoch() > map_.epoch()) {
    change.set_epoch_start_time_ns(runtime.get_wall_time_ns());
  } else if (!replica_.get_store().get(kEpochStartTimeKey)) {
    const Duration age = runtime.get_time() - epoch_start_time_;
    change.set_epoch_start_time_ns(runtime.get_wall_time_ns() - age / 1ns);
  }
}

void Controller::publish_map() {
  monitor_.observe_map(map_, replica_.get_runtime().get_time());
  view_.update_map(map_);
}

void Controller::handle_leadership_gained() { monitor_.reset(replica_.get_runtime().get_time()); }

std::string Controller::apply_command(std::string_view bytes, const ApplyContext& context) {
  proto::ControllerCommand command;
  if (!command.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return {};
  if (command.has_initial_map() && map_.version() == 0) {
    map_ = std::move(*command.mutable_initial_map());
  } else if (!command.has_change() || !apply_change(*command.mutable_change())) {
    return {};
  }
  replica_.get_store().put_record(kMapKey, map_);
  publish_map();
  return std::string(kAppliedResult);
}

bool Controller::apply_change(proto::MapChange& change) {
  if (map_.version() == 0 || change.base_version() != map_.version()) return false;
  if (replica_.is_leader()) log_change(change);
  map_.set_version(map_.version() + 1);
  if (change.epoch() > map_.epoch()) {
    map_.set_epoch(change.epoch());
    epoch_start_time_ = replica_.get_runtime().get_time();
  }
  if (change.epoch_start_time_ns() != 0) {
    replica_.get_store().put(kEpochStartTimeKey, encode_key(change.epoch_start_time_ns()));
    load_epoch_start_time();
  }
  if (change.cluster_version() != 0) map_.set_cluster_version(change.cluster_version());
  if (change.announces_rollback()) map_.set_rollback_epoch(map_.epoch());
  if (change.has_backup_retention()) *map_.mutable_backup_retention() = change.backup_retention();
  if (change.has_are_partitions_suspended()) {
    map_.set_are_partitions_suspended(change.are_partitions_suspended());
    map_.set_allocated_suspension_owner(change.release_suspension_owner());
  }
  if (change.has_credentials()) *map_.mutable_credentials() = change.credentials();
  if (change.has_space_limits()) *map_.mutable_space_limits() = change.space_limits();
  if (change.has_namespace_repair()) {
    merge_repair_state(*map_.mutable_namespace_repair(), change.namespace_repair());
  }
  for (proto::NodeRecord& node : *change.mutable_nodes()) {
    node.set_modified_version(map_.version());
    put_node_record(map_, std::move(node));
  }
  if (change.has_rack_maintenance()) *map_.mutable_rack_maintenance() = change.rack_maintenance();
  for (proto::NodeRecord& node : *map_.mutable_nodes()) {
    const bool is_in_maintenance =
        !node.rack().empty() && node.rack() == map_.rack_maintenance().rack();
    if (node.is_in_maintenance() != is_in_maintenance) node.set_modified_version(map_.version());
    node.set_is_in_maintenance(is_in_maintenance);
  }
  for (proto::GroupRecord& group : *change.mutable_groups()) {
    group.set_modified_version(map_.version());
    replace_group_record(map_, std::move(group));
  }
  for (proto::GroupRecord& group : *change.mutable_added_groups()) {
    group.set_modified_version(map_.version());
    append_partition_record(map_, std::move(group));
    map_.set_oldest_delta_base_version(map_.version());
  }
  if (change.has_partition_addition()) {
    *map_.mutable_partition_addition() = change.partition_addition();
  }
  if (const NodeId node_id = change.removed_node_id(); node_id != 0) {
    monitor_.forget_node(map_, node_id);
    erase_node_record(map_, node_id);
    map_.set_oldest_delta_base_version(map_.version());
    if (change.is_removal_final()) map_.add_banned_node_ids(node_id);
  }
  return true;
}

void Controller::log_change(const proto::MapChange& change) const {
  for (const proto::NodeRecord& node : change.nodes()) {
    const proto::NodeRecord* previous = find_node_record(map_, node.node_id());
    if (previous == nullptr || previous->state() != node.state() ||
        previous->is_draining() != node.is_draining() || previous->is_full() != node.is_full()) {
      QFS_LOG_INFO("node {} ({:016x}) is {}{}{}", node.name(), node.node_id(),
                   get_node_state_name(node.state()), node.is_draining() ? ", draining" : "",
                   node.is_full() ? ", full" : "");
    }
  }
  for (const proto::GroupRecord& group : change.groups()) {
    QFS_LOG_INFO("{} has {} members, joining_node_id={:016x} leaving_node_id={:016x}",
                 get_group_name(group.group_id()), group.member_ids_size(), group.joining_node_id(),
                 group.leaving_node_id());
  }
  if (const std::string& rack = change.rack_maintenance().rack();
      change.has_rack_maintenance() && rack != map_.rack_maintenance().rack()) {
    QFS_LOG_INFO("rack '{}' is in {}", rack.empty() ? map_.rack_maintenance().rack() : rack,
                 rack.empty() ? "service" : "maintenance");
  }
  if (change.cluster_version() != 0) {
    QFS_LOG_INFO("finalized the upgrade to feature version {}", change.cluster_version());
  }
  if (const bool is_deferred = change.space_limits().is_repair_deferred();
      change.has_space_limits() && is_deferred != map_.space_limits().is_repair_deferred()) {
    QFS_LOG_WARNING("the repair of absent nodes is {}",
                    is_deferred ? "deferred for lack of space" : "no longer deferred");
  }
  if (change.removed_node_id() != 0) QFS_LOG_INFO("removed node {:016x}", change.removed_node_id());
}

bool Controller::is_node_banned(NodeId node_id) const {
  return std::ranges::count(map_.banned_node_ids(), node_id) > 0;
}

Task<Result<void>> Controller::change_map(ChangePlanner planner, Deadline deadline) {
  const std::optional<Semaphore::Permit> permit = co_await change_mutex_.acquire(1, deadline);
  if (!permit) co_return make_error(ErrorCode::kOverloaded, "earlier map changes are uncommitted");
  if (!replica_.is_leader()) co_return make_error(ErrorCode::kNotLeader, "leadership has ended");

  proto::ControllerCommand command;
  proto::MapChange& change = *command.mutable_change();
  QFS_CO_RETURN_IF_ERROR(planner(map_, change));
  if (change.ByteSizeLong() == 0) co_return {};
  change.set_base_version(map_.version());
  plan_epoch_start_time(change);
  QFS_CO_ASSIGN_OR_RETURN(const std::string result,
                          co_await replica_.propose(command.SerializeAsString(), deadline));
  if (result == kAppliedResult) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "map version {} was superseded concurrently",
                       change.base_version());
}

std::string encode_initial_command(const proto::ClusterMap& map) {
  proto::ControllerCommand command;
  *command.mutable_initial_map() = map;
  return command.SerializeAsString();
}

}  // namespace quorumfs
