#include "cli/status_report.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/recovery/recovery_survey.h"
#include "cli/group_diagnosis.h"
#include "cli/identity_problems.h"
#include "cli/retention_report.h"
#include "cli/version_report.h"
#include "cluster/capacity.h"
#include "cluster/map_records.h"
#include "cluster/namespace_repair_state.h"
#include "cluster/placement.h"
#include "common/stripe_geometry.h"
#include "config/experiments.h"
#include "maintenance/operations/maintenance_summary.h"
#include "replication/lineage.h"

namespace quorumfs {
namespace {

constexpr Duration kPartitionTimeout = 1500ms;
// The threshold of the alert QuorumfsCapacityLow.
constexpr uint64_t kLowSpacePercent = 15;

Json to_milliseconds(Duration latency) {
  return latency == Duration::max() ? Json() : Json(std::round(to_seconds(latency) * 1e5) / 100);
}

Json describe_disks(const proto::NodeStatus& status) {
  Json disks = Json::array();
  for (const proto::DiskStatus& disk : status.disks()) {
    const Duration latency = from_seconds(disk.latency_seconds());
    disks.push_back(
        {{"directory", disk.directory()},
         {"latency_ms", latency == Duration::zero() ? Json() : to_milliseconds(latency)},
         {"is_stalled", disk.is_probe_running()},
         {"error", disk.error().empty() ? Json() : Json(disk.error())}});
    disks.back()["is_fast"] = disk.is_fast();
    if (!disk.is_fast()) continue;
    disks.back()["capacity_bytes"] = disk.capacity_bytes();
    disks.back()["used_bytes"] = disk.used_bytes();
  }
  return disks;
}

Json describe_node(const proto::NodeRecord& node, const NodeObservation& observation) {
  const proto::NodeStatus& status =
      observation.status ? *observation.status : proto::NodeStatus::default_instance();
  Json slow_causes = Json::array();
  if (observation.is_network_slow) slow_causes.push_back("network");
  if (observation.is_disk_slow) slow_causes.push_back("disk");
  Json roles = Json::array();
  if (node.has_storage_role()) roles.push_back("storage");
  if (node.has_metadata_role()) roles.push_back("metadata");
  const auto failed_disk_count = std::ranges::count_if(
      status.disks(), [](const proto::DiskStatus& disk) { return !disk.error().empty(); });
  const auto if_known = [&](uint64_t value) { return observation.status ? Json(value) : Json(); };
  return {{"name", node.name()},
          {"id", format_id(node.node_id())},
          {"address", node.address()},
          {"rack", node.rack()},
          {"roles", roles},
          {"version", describe_program_version(node.program_version())},
          {"state", get_node_state_name(node.state())},
          {"is_responding", observation.status.has_value()},
          {"is_slow", observation.is_slow || (node.is_slow() && observation.status.has_value())},
          {"slow_causes", slow_causes},
          {"is_draining", node.is_draining()},
          {"is_in_maintenance", node.is_in_maintenance()},
          {"is_full", node.is_full()},
          {"round_trip_ms", to_milliseconds(observation.round_trip)},
          {"disk_latency_ms", to_milliseconds(observation.disk_latency)},
          {"is_disk_latency_exact",
           std::ranges::none_of(status.disks(), &proto::DiskStatus::is_probe_running)},
          {"failed_disk_count", failed_disk_count},
          {"disks", describe_disks(status)},
          {"capacity_bytes", node.capacity_bytes()},
          {"used_bytes", if_known(status.usage().used_bytes())},
          {"available_bytes", if_known(status.usage().available_bytes())},
          {"fragment_count", if_known(status.usage().fragment_count())},
          {"replica_count", if_known(status.replicas_size())},
          {"leader_count",
           std::ranges::count(status.replicas(), "leader", &proto::ReplicaStatus::role)}};
}

Json describe_nodes(const proto::ClusterMap& map, NodeObservations& observations) {
  Json nodes = Json::array();
  for (const proto::NodeRecord& node : sort_nodes_by_name(map)) {
    nodes.push_back(describe_node(node, observations[node.node_id()]));
  }
  return nodes;
}

Json describe_group(const proto::ClusterMap& map, const proto::GroupRecord& group,
                    NodeObservations& observations) {
  const auto get_name = [&](NodeId node_id) {
    const proto::NodeRecord* node = find_node_record(map, node_id);
    return node == nullptr ? format_id(node_id) : node->name();
  };
  Json members = Json::array();
  Json leader;
  proto::ReplicaStatus leader_status;
  for (const NodeId node_id : group.member_ids()) {
    members.push_back(get_name(node_id));
    if (!observations[node_id].status) continue;
    for (const proto::ReplicaStatus& replica : observations[node_id].status->replicas()) {
      if (replica.group_id() == group.group_id() && replica.role() == "leader" &&
          replica.term() >= leader_status.term()) {
        leader = get_name(node_id);
        leader_status = replica;
      }
    }
  }
  const auto healthy_count = std::ranges::count_if(
      leader_status.healthy_voter_ids(),
      [&](NodeId node_id) { return observations[node_id].status.has_value(); });
  // The tenth voter during a replacement raises the majority, so it adds no redundancy.
  const int extra_voter_count =
      std::max(0, leader_status.membership().voter_ids_size() - int{kVoterCount});
  return {{"id", group.group_id()},
          {"name", get_group_name(group.group_id())},
          {"leader", leader},
          {"term", leader_status.term()},
          {"commit_index", leader_status.commit_index()},
          {"healthy_voter_count", healthy_count - extra_voter_count},
          {"is_changing_members", group.joining_node_id() != 0 || group.leaving_node_id() != 0},
          {"members", members}};
}

Json sum_capacity(const Json& nodes, const ClusterSpace& space) {
  Json capacity = {{"capacity_bytes", 0U}, {"used_bytes", 0U}, {"available_bytes", 0U}};
  for (const Json& node : nodes) {
    if (!node["is_responding"]) continue;
    for (const auto& item : capacity.items()) {
      item.value() = item.value().get<uint64_t>() + node[item.key()].get<uint64_t>();
    }
  }
  capacity["writable_bytes"] = space.writable_bytes;
  capacity["silent_node_count"] = std::ranges::count_if(nodes, [](const Json& node) {
    return !node["is_responding"] && node["capacity_bytes"] != 0;
  });
  return capacity;
}

Json describe_maintenance(const MaintenanceSummary& summary, bool covers_latest_writes) {
  const proto::MaintenanceStatus& total = summary.total;
  const bool are_segments_checked =
      total.is_redundancy_known() && total.unchecked_segment_count() == 0;
  const uint32_t shard_count =
      covers_latest_writes ? total.lowest_shard_count() : total.guaranteed_shard_count();
  return {
      {"are_byte_counts_exact", are_segments_checked && total.unreachable_fragment_count() == 0},
      {"is_shard_count_exact", are_segments_checked && shard_count == total.lowest_shard_count()},
      {"debt_bytes", total.debt_bytes()},
      {"debt_segment_count", total.debt_segment_count()},
      {"oldest_debt_age_seconds", total.oldest_debt_age_ms() / 1000.0},
      {"repair_bytes", total.repair_bytes()},
      {"repair_segment_count", total.repair_segment_count()},
      {"oldest_repair_age_seconds", total.oldest_repair_age_ms() / 1000.0},
      {"unavailable_bytes", total.unavailable_bytes() * kDataShardCount},
      {"unavailable_segment_count", total.unavailable_segment_count()},
      {"is_redundancy_known", total.is_redundancy_known()},
      {"lowest_shard_count", shard_count},
      {"misplaced_segment_count", total.misplaced_segment_count()},
      {"unreachable_fragment_count", total.unreachable_fragment_count()},
      {"segment_count", total.segment_count()},
      {"unchecked_segment_count", total.unchecked_segment_count()},
      {"unknown_partition_count", summary.unknown_partition_count}};
}

int64_t count_writable_nodes(const Json& nodes) {
  return std::ranges::count_if(nodes, [](const Json& node) {
    return node["is_responding"] && !node["is_full"] && node["capacity_bytes"] != 0;
  });
}

bool are_partitions_writable(const ClusterView& view, const NodeObservations& observations) {
  for (PartitionId id = 0; id < view.get_map()->partition_count(); ++id) {
    const std::vector<ReachableReplica> replicas = list_reachable_replicas(view, id, observations);
    const ReachableReplica* leader = find_leader(*view.find_group(id), replicas);
    if (leader == nullptr ||
        is_awaiting_voters(id, leader->status.lineage(), leader->status.membership()))
      return false;
  }
  return !view.get_map()->are_partitions_suspended() &&
         !is_repair_pending(view.get_map()->namespace_repair());
}

// Each of them makes writes fail.
std::vector<std::string> list_space_problems(const proto::ClusterMap& map) {
  std::vector<std::string> problems;
  if (const Result<SegmentNodes> placement = choose_segment_nodes(map, {}); !placement)
    problems.push_back(placement.error().message);
  for (PartitionId id = 0; id < map.partition_count(); ++id) {
    if (lacks_metadata_space(map, id))
      problems.push_back(fmt::format("the metadata disks of partition {} are nearly full", id));
  }
  return problems;
}

std::vector<std::string> list_problems(const Json& report) {
  std::vector<std::string> problems;
  if (report["are_partitions_suspended"]) {
    problems.emplace_back("a restore is running, or was interrupted and must be repeated");
  }
  if (const uint32_t pending_count = report["pending_partition_count"]; pending_count > 0) {
    problems.push_back(fmt::format("the addition of {} partitions is unfinished", pending_count));
  }
  for (const Json& node : report["nodes"]) {
    const std::string name = node["name"];
    if (node["state"] != "up") {
      problems.push_back(fmt::format("{} is {}", name, node["state"].get<std::string>()));
    } else if (!node["is_responding"]) {
      problems.push_back(name + " does not respond");
    }
    for (const Json& cause : node["slow_causes"]) {
      problems.push_back(fmt::format(
          "{} of {} is slow", cause == "disk" ? "a disk" : "the network or processor", name));
    }
    if (node["is_full"]) problems.push_back(name + " is full");
    for (const Json& disk : node["disks"]) {
      const std::string directory = disk["directory"];
      if (!disk["error"].is_null()) {
        problems.push_back(fmt::format("{} has a failed disk: {}", name, directory));
      } else if (disk["is_stalled"]) {
        problems.push_back(fmt::format("{} has a slow or hung disk: {}", name, directory));
      }
    }
  }
  if (const auto writable_count = count_writable_nodes(report["nodes"]);
      writable_count < kWriteQuorum) {
    problems.push_back(fmt::format("{} storage nodes accept writes, and a write needs {}",
                                   writable_count, kWriteQuorum));
  }
  Json groups = report["partitions"];
  groups.push_back(report["controller"]);
  for (const Json& group : groups) {
    const std::string name = group["name"];
    const int voter_count = group["healthy_voter_count"];
    if (group["leader"].is_null()) {
      problems.push_back(name + " has no leader");
    } else if (voter_count < kVoterCount) {
      problems.push_back(fmt::format("{} has {} of {} voters", name, voter_count, kVoterCount));
    }
  }
  const Json& backfill = report["backfill"];
  const int shard_count = backfill["lowest_shard_count"];
  if (!backfill["is_redundancy_known"]) {
    problems.emplace(problems.begin(), "the redundancy of some data is unknown");
  } else if (shard_count < kWriteQuorum) {
    problems.insert(problems.begin(), fmt::format("some data has only {} of {} confirmed shards",
                                                  shard_count, kShardCount));
  }
  for (const auto& [key, text] :
       {std::pair{"unknown_partition_count", "partitions did not report their backfill debt"},
        {"unavailable_segment_count", "segments have data with fewer than 10 reachable shards"},
        {"unchecked_segment_count", "segments have not been checked since a fault or restart"},
        {"misplaced_segment_count", "segments have too many fragments in one rack"},
        {"repair_segment_count", "segments await repair"}}) {
    if (backfill[key] != 0) problems.push_back(fmt::format("{} {}", backfill[key].dump(), text));
  }
  return problems;
}

std::vector<std::string> list_warnings(const proto::ClusterMap& map, const Json& nodes) {
  std::vector<std::string> warnings = diagnose_rack_layout(map);
  const auto fast_node_count = std::ranges::count_if(nodes, [](const Json& node) {
    return std::ranges::any_of(node["disks"],
                               [](const Json& disk) { return disk["is_fast"] == true; });
  });
  if (fast_node_count > 0 && !check_feature(kFastDirectoryFeature, get_cluster_version(map))) {
    warnings.push_back(fmt::format(
        "{} nodes do not use their storage.fast_directory before `admin upgrade finalize`",
        fast_node_count));
  }
  return warnings;
}

// Maps each key of the [experiment] section that is false to the names of those who have set it.
Json describe_experiments(const ClusterConnection& cluster, const NodeObservations& observations) {
  Json experiments = Json::object();
  for (const std::string& key : list_disabled_features(cluster.config.options)) {
    experiments[key].push_back("this client");
  }
  for (const auto& [node_id, observation] : observations) {
    if (!observation.status) continue;
    for (const std::string& key : observation.status->disabled_features()) {
      experiments[key].push_back(observation.status->node().name());
    }
  }
  return experiments;
}

// The survey finds a failure or restart seconds before the cluster map has it.
Task<MaintenanceSummary> fetch_maintenance_summary(ClusterConnection& cluster,
                                                   const NodeObservations& observations,
                                                   bool covers_latest_writes) {
  proto::GetMaintenanceStatusRequest request;
  for (const auto& [node_id, observation] : observations) {
    const proto::NodeRecord* node = cluster.view.find_node(node_id);
    if (observation.status && node != nullptr && node->state() == proto::NODE_STATE_UP) {
      (*request.mutable_incarnations())[node_id] = observation.status->node().incarnation();
    }
  }
  const Duration timeout = kPartitionTimeout + 5ms * cluster.view.get_map()->partition_count();
  return collect_maintenance_summary(cluster.group_client, cluster.view, std::move(request),
                                     cluster.get_deadline(timeout), covers_latest_writes);
}

}  // namespace

Task<Json> collect_status_report(ClusterConnection& cluster, bool covers_latest_writes) {
  NodeObservations observations = co_await survey_nodes(cluster);
  const std::shared_ptr<const proto::ClusterMap> map = cluster.view.get_map();
  std::optional<std::vector<std::string>> identity_problems;
  TaskScope scope(cluster.loop);
  scope.spawn(
      detail::store_result(list_identity_problems(cluster, observations), identity_problems));
  const MaintenanceSummary maintenance =
      co_await fetch_maintenance_summary(cluster, observations, covers_latest_writes);
  co_await scope.join();

  const Json nodes = describe_nodes(*map, observations);
  Json slow_nodes = Json::array();
  for (const Json& node : nodes) {
    if (node["is_slow"] || (node["state"] == "up" && !node["is_responding"])) {
      slow_nodes.push_back(node["name"]);
    }
  }
  Json partitions = Json::array();
  for (const proto::GroupRecord& group : map->groups()) {
    partitions.push_back(describe_group(*map, group, observations));
  }
  const Json controller = partitions.back();
  partitions.erase(partitions.size() - 1);
  const std::vector<std::string> space_problems = list_space_problems(*map);
  const ClusterSpace space = estimate_cluster_space(*map, [&](NodeId node_id) {
    const auto& status = observations[node_id].status;
    return status ? &status->usage() : nullptr;
  });
  Json report = {
      {"cluster_id", format_id(map->cluster_id())},
      {"map_version", map->version()},
      {"cluster_version", get_cluster_version(*map)},
      {"epoch", map->epoch()},
      {"are_partitions_suspended", map->are_partitions_suspended()},
      {"pending_partition_count", map->partition_addition().pending_count()},
      {"backup_retention_seconds", map->backup_retention().duration_seconds()},
      {"maintenance", nullptr},
      {"is_healthy", nullptr},
      {"is_writable", space_problems.empty() && count_writable_nodes(nodes) >= kWriteQuorum &&
                          are_partitions_writable(cluster.view, observations)},
      {"problems", nullptr},
      {"warnings", list_warnings(*map, nodes)},
      {"experiments", describe_experiments(cluster, observations)},
      {"capacity", sum_capacity(nodes, space)},
      {"retention",
       describe_retention(map->backup_retention(), maintenance.total.retention_usage())},
      {"backfill", describe_maintenance(maintenance, covers_latest_writes)},
      {"slow_nodes", slow_nodes},
      {"nodes", nodes},
      {"controller", controller},
      {"partitions", partitions}};
  if (!space_problems.empty() || count_writable_nodes(nodes) < kWriteQuorum)
    report["capacity"]["writable_bytes"] = 0U;
  report["problems"] = list_problems(report);
  if (const proto::RackMaintenance& record = map->rack_maintenance(); !record.rack().empty()) {
    report["maintenance"] = {{"rack", record.rack()},
                             {"remaining_seconds", record.remaining_ms() / 1000}};
    report["problems"].insert(
        report["problems"].begin(),
        fmt::format("rack '{}' is in maintenance for {:.1f} more hours", record.rack(),
                    to_seconds(record.remaining_ms() * 1ms) / 3600));
  }
  if (is_repair_pending(map->namespace_repair())) {
    report["problems"].insert(
        report["problems"].begin(),
        fmt::format("removals, renames and hard links are refused until a recovery has corrected "
                    "the link counts. The controller or `quorumfs admin recover {} --yes` does "
                    "that once every partition has a leader and {} voters",
                    map->namespace_repair().partition_id(), kMinWritableVoterCount));
  }
  for (const std::string& problem : space_problems) report["problems"].push_back(problem);
  if (space.writable_bytes < space.capacity_bytes / 100 * kLowSpacePercent) {
    report["problems"].push_back(
        fmt::format("less than {}% of the capacity is writable", kLowSpacePercent));
    if (const uint64_t retained_bytes = report["retention"]["retained_bytes"]; retained_bytes > 0) {
      report["problems"].push_back(fmt::format(
          "backups retain {} that no file uses; `quorumfs admin backup --release ID` releases one",
          format_byte_count(retained_bytes)));
    }
  }
  if (map->space_limits().is_repair_deferred() && maintenance.total.repair_segment_count() > 0) {
    report["problems"].push_back(fmt::format(
        "repair beyond {} shards is deferred for lack of space; start or remove the absent nodes, "
        "add nodes, or delete files",
        kWriteQuorum));
  }
  if (const proto::WriteAdmission& admission = maintenance.total.admission();
      admission.delay_ms() > 0) {
    report["problems"].push_back(fmt::format("backfill is late, so writers that miss shards are {}",
                                             admission.is_refused() ? "refused" : "delayed"));
  }
  for (const InodeId inode_id : maintenance.total.blocked_inode_ids()) {
    report["problems"].push_back(fmt::format(
        "the file with inode {} is blocked until the nodes of its write lease return", inode_id));
  }
  for (const std::string& problem : diagnose_slow_nodes(*map))
    report["problems"].push_back(problem);
  for (const std::string& problem : *identity_problems) report["problems"].push_back(problem);
  for (const proto::GroupRecord& group : map->groups()) {
    for (const std::string& fault : diagnose_group(cluster.view, group.group_id(), observations)) {
      report["problems"].push_back(fault);
    }
  }
  report["is_healthy"] = report["problems"].empty();
  co_return report;
}

}  // namespace quorumfs
