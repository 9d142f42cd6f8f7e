#include <fmt/format.h>

#include "cli/credential_checks.h"
#include "cli/retention_report.h"
#include "cli/status_report.h"
#include "cli/version_report.h"
#include "cli/volume_report.h"
#include "common/stripe_geometry.h"

namespace quorumfs {
namespace {

// Longer tables show only the rows that need attention, unless --all is given.
constexpr size_t kMaxFullTableLength = 40;
constexpr size_t kMaxProblemCount = 20;

std::string format_cell(const Json& value) {
  if (value.is_null()) return "-";
  const std::string text = value.is_string() ? value.get<std::string>() : value.dump();
  return text.empty() ? "-" : text;
}

std::string format_bytes(const Json& value) {
  return value.is_null() ? "-" : format_byte_count(value);
}

std::string format_node_state(const Json& node) {
  std::string state = node["state"];
  if (state == "up" && !node["is_responding"]) state += ",unresponsive";
  for (const Json& cause : node["slow_causes"]) state += ",slow-" + cause.get<std::string>();
  for (const std::string flag : {"draining", "in_maintenance", "full"}) {
    if (node["is_" + flag]) state += "," + flag;
  }
  if (node["failed_disk_count"] != 0) state += ",disk-failed";
  return state;
}

std::string format_capacity(const Json& capacity) {
  if (capacity["capacity_bytes"] == 0) return "unknown";
  return fmt::format("{} used of {} raw{}; room for {} of file data",
                     format_bytes(capacity["used_bytes"]), format_bytes(capacity["capacity_bytes"]),
                     capacity["silent_node_count"] == 0 ? "" : " on the responding nodes",
                     format_bytes(capacity["writable_bytes"]));
}

// `kind` is "debt" or "repair".
std::string format_missing_bytes(const Json& report, const std::string& kind,
                                 std::string_view suffix) {
  const Json& backfill = report["backfill"];
  if (backfill["unknown_partition_count"] == report["partitions"].size()) return "unknown";
  return fmt::format("{}{} {}, oldest {:.1f} s",
                     backfill["are_byte_counts_exact"] ? "" : "at least ",
                     format_bytes(backfill[kind + "_bytes"]), suffix,
                     backfill["oldest_" + kind + "_age_seconds"].get<double>());
}

std::string format_redundancy(const Json& backfill) {
  if (!backfill["is_redundancy_known"]) return "unknown";
  const int shard_count = backfill["lowest_shard_count"];
  return fmt::format(
      "lowest {}{} of {} shards: {}", backfill["is_shard_count_exact"] ? "" : "at least ",
      shard_count, kShardCount,
      shard_count < kDataShardCount
          ? "UNAVAILABLE"
          : fmt::format("checked data survives {} node losses", shard_count - kDataShardCount));
}

std::string_view format_verdict(const Json& report) {
  if (!report["is_writable"]) return "degraded, WRITES FAIL";
  return report["is_healthy"] ? "healthy" : "degraded";
}

// Returns null if `volumes` is null.
Json sum_snapshots(const Json& volumes) {
  Json sums;
  for (const Json& volume : volumes) {
    for (const char* key : {"snapshot_count", "damaged_snapshot_count", "preserved_bytes"}) {
      const uint64_t sum = sums.contains(key) ? sums[key].get<uint64_t>() : 0;
      sums[key] = sum + volume[key].get<uint64_t>();
    }
  }
  return sums;
}

std::string format_snapshots(const Json& sums) {
  if (sums.is_null()) return "unknown";
  if (sums["snapshot_count"] == 0 && sums["preserved_bytes"] == 0) return "none";
  return fmt::format(
      "{} listed, {} damaged; {} of file data preserved", format_cell(sums["snapshot_count"]),
      format_cell(sums["damaged_snapshot_count"]), format_bytes(sums["preserved_bytes"]));
}

void print_summary(const Json& report) {
  const Json& nodes = report["nodes"];
  const auto count_state = [&](const char* state) {
    return std::ranges::count_if(nodes, [&](const Json& node) { return node["state"] == state; });
  };
  print_table(
      {{"Cluster", fmt::format("{}, {}; feature version {}, map version {}, epoch {}",
                               format_cell(report["cluster_id"]), format_verdict(report),
                               format_cell(report["cluster_version"]),
                               format_cell(report["map_version"]), format_cell(report["epoch"]))},
       {"Nodes",
        fmt::format("{} up, {} down, {} dead; {} slow", count_state("up"), count_state("down"),
                    count_state("dead"), report["slow_nodes"].size())},
       {"Capacity", format_capacity(report["capacity"])},
       {"Backups", format_retention_summary(report["retention"])},
       {"Snapshots", format_snapshots(report["snapshots"])},
       {"Redundancy", format_redundancy(report["backfill"])},
       {"Backfill", format_missing_bytes(report, "debt", "of debt")},
       {"Repair", format_missing_bytes(report, "repair", "to rebuild")}});
}

void print_problems(std::string_view heading, const Json& problems, bool shows_all) {
  if (problems.empty()) return;
  fmt::print("\n{}\n", heading);
  const size_t count = shows_all ? problems.size() : std::min(problems.size(), kMaxProblemCount);
  for (size_t i = 0; i < count; ++i) fmt::print("  {}\n", format_cell(problems[i]));
  if (count < problems.size()) fmt::print("  and {} more; see --all\n", problems.size() - count);
}

void print_experiments(const Json& experiments) {
  if (!experiments.empty()) fmt::print("\nExperiments\n");
  for (const auto& [key, names] : experiments.items()) {
    fmt::print("  {} is off on {}\n", key,
               names.size() == 1 ? format_cell(names[0]) : fmt::format("{} nodes", names.size()));
  }
}

void print_rows(const std::vector<std::vector<std::string>>& rows, size_t total_count,
                std::string_view noun) {
  fmt::print("\n");
  if (rows.size() > 1) print_table(rows);
  const size_t hidden_count = total_count + 1 - rows.size();
  if (hidden_count > 0) fmt::print("{} healthy {} are not shown; see --all\n", hidden_count, noun);
}

// Returns an empty string for a node without a fast directory.
std::string format_fast_usage(const Json& node) {
  for (const Json& disk : node["disks"]) {
    if (disk["is_fast"] != true) continue;
    if (!disk["error"].is_null()) return "failed";
    return format_bytes(disk["used_bytes"]) + " of " + format_bytes(disk["capacity_bytes"]);
  }
  return "";
}

void print_nodes(const Json& nodes, bool shows_all) {
  std::vector<std::vector<std::string>> rows{{"NODE", "ID", "ADDRESS", "RACK", "STATE", "USED",
                                              "RTT_MS", "DISK_MS", "REPLICAS", "LEADS", "VERSION"}};
  const bool has_fast_column =
      std::ranges::any_of(nodes, [](const Json& node) { return !format_fast_usage(node).empty(); });
  if (has_fast_column) rows.front().emplace_back("FAST_USED");
  for (const Json& node : nodes) {
    const std::string state = format_node_state(node);
    if (state == "up" && nodes.size() > kMaxFullTableLength && !shows_all) continue;
    rows.push_back(
        {node["name"], node["id"], node["address"], format_cell(node["rack"]), state,
         format_bytes(node["used_bytes"]), format_cell(node["round_trip_ms"]),
         (node["is_disk_latency_exact"] ? "" : ">") + format_cell(node["disk_latency_ms"]),
         format_cell(node["replica_count"]), format_cell(node["leader_count"]),
         format_program_version(node["version"])});
    if (has_fast_column) rows.back().push_back(format_cell(format_fast_usage(node)));
  }
  print_rows(rows, nodes.size(), "nodes");
}

void print_groups(const Json& report, bool shows_all) {
  Json groups = report["partitions"];
  groups.insert(groups.begin(), report["controller"]);
  std::vector<std::vector<std::string>> rows{{"GROUP", "LEADER", "TERM", "HEALTHY_VOTERS"}};
  for (const Json& group : groups) {
    const bool is_changing = group["is_changing_members"];
    const bool is_healthy = group["healthy_voter_count"] == kVoterCount && !is_changing;
    if (is_healthy && groups.size() > kMaxFullTableLength && !shows_all) continue;
    rows.push_back(
        {group["name"], format_cell(group["leader"]), format_cell(group["term"]),
         format_cell(group["healthy_voter_count"]) + (is_changing ? ", changing members" : "")});
  }
  print_rows(rows, groups.size(), "groups");
}

class StatusCommand final : public ClusterCommand {
  void add_command_options(CLI::App& app) override {
    add_json_flag(app, is_json_);
    app.add_flag("--all", shows_all_, "List healthy nodes and groups of a large cluster too");
  }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    QFS_CO_RETURN_IF_ERROR(check_cluster_wide_credential(cluster.view));
    std::optional<Json> volumes;
    TaskScope scope(cluster.loop);
    scope.spawn(detail::store_result(collect_volumes(cluster), volumes));
    Json report = co_await collect_status_report(cluster, /*covers_latest_writes=*/true);
    co_await scope.join();
    report["snapshots"] = sum_snapshots(volumes.value_or(Json()));
    if (is_json_) {
      print_json(report);
      co_return {};
    }
    print_summary(report);
    print_problems("Problems", report["problems"], shows_all_);
    print_problems("Warnings", report["warnings"], shows_all_);
    print_experiments(report["experiments"]);
    print_retained_backups(report["retention"], shows_all_);
    print_nodes(report["nodes"], shows_all_);
    print_groups(report, shows_all_);
    co_return {};
  }

  bool is_json_ = false;
  bool shows_all_ = false;
};

const CommandRegistration<StatusCommand> kRegistration{
    "status", "Show nodes, partitions, capacity and backfill debt"};

}  // namespace
}  // namespace quorumfs
