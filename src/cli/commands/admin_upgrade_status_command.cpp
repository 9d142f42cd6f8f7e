#include <fmt/format.h>

#include <map>

#include "admin/upgrade.h"
#include "cli/cluster_command.h"
#include "cli/version_report.h"
#include "cluster/map_records.h"
#include "controller/upgrade_planning.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxNameCount = 8;

// `names_by_version` becomes one row for each version.
void add_rows(const std::string& kind,
              const std::map<std::string, std::vector<std::string>>& names_by_version,
              bool shows_all, std::vector<std::vector<std::string>>& rows) {
  for (const auto& [version, names] : names_by_version) {
    const size_t shown_count = shows_all ? names.size() : std::min(names.size(), kMaxNameCount);
    rows.push_back({kind, version, std::to_string(names.size()),
                    fmt::format("{}{}", fmt::join(std::span(names).first(shown_count), ", "),
                                shown_count < names.size() ? ", ... (see --all)" : "")});
  }
}

void print_report(const Json& report, bool shows_all) {
  std::string state = report["is_finalized"] ? "finalized" : "can be finalized";
  if (!report["finalization_error"].is_null()) state = report["finalization_error"];
  print_table({{"Cluster version", report["cluster_version"].dump()},
               {"Target version", report["target_version"].dump()},
               {"Upgrade", state}});
  std::vector<std::vector<std::string>> rows{{"KIND", "VERSION", "COUNT", "NAMES"}};
  for (const std::string kind : {"nodes", "clients"}) {
    std::map<std::string, std::vector<std::string>> names;
    for (const Json& program : report[kind]) {
      names[format_program_version(program["version"])].push_back(program["name"]);
    }
    add_rows(kind, names, shows_all, rows);
  }
  std::map<std::string, std::vector<std::string>> partition_ids;
  for (const Json& partition : report["partitions"]) {
    const Json& version = partition["format_version"];
    partition_ids[version.is_null() ? "unknown" : version.dump()].push_back(partition["id"].dump());
  }
  add_rows("partitions", partition_ids, shows_all, rows);
  fmt::print("\n");
  print_table(rows);
}

Task<Json> collect_report(ClusterConnection& cluster) {
  const ClientSurvey survey = co_await survey_clients(cluster);
  const auto format_versions = co_await survey_format_versions(cluster);
  const proto::ClusterMap& map = *cluster.view.get_map();
  const FeatureVersion target_version =
      get_target_version(map, cluster.rpc_client.get_program_version());
  const bool is_finalized = get_cluster_version(map) >= target_version;
  const Result<void> readiness = check_nodes_support_version(map, target_version).and_then([&] {
    return check_clients_support_version(survey, target_version);
  });
  Json report = {{"cluster_version", get_cluster_version(map)},
                 {"target_version", target_version},
                 {"is_finalized", is_finalized},
                 {"finalization_error",
                  is_finalized || readiness ? Json() : Json(format_error(readiness.error()))},
                 {"nodes", Json::array()},
                 {"clients", Json::array()},
                 {"unresponsive_nodes", survey.unresponsive_node_names},
                 {"partitions", Json::array()}};
  for (const proto::NodeRecord& node : sort_nodes_by_name(map)) {
    report["nodes"].push_back({{"name", node.name()},
                               {"state", get_node_state_name(node.state())},
                               {"version", describe_program_version(node.program_version())}});
  }
  for (const proto::ConnectedClient& client : survey.clients) {
    report["clients"].push_back({{"name", client.hello().client_name()},
                                 {"host", client.host()},
                                 {"version", describe_program_version(client.hello().version())}});
  }
  for (PartitionId id = 0; id < format_versions.size(); ++id) {
    const std::optional<FeatureVersion>& version = format_versions[id];
    report["partitions"].push_back(
        {{"id", id}, {"format_version", version ? Json(*version) : Json()}});
  }
  co_return report;
}

class AdminUpgradeStatusCommand final : public ClusterCommand {
  void add_command_options(CLI::App& app) override {
    add_json_flag(app, is_json_);
    app.add_flag("--all", shows_all_, "Name every node, client and partition");
  }

  Access get_required_access() const override { return Access::kNode; }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    const Json report = co_await collect_report(cluster);
    if (is_json_) {
      print_json(report);
    } else {
      print_report(report, shows_all_);
    }
    co_return {};
  }

  bool is_json_ = false;
  bool shows_all_ = false;
};

const CommandRegistration<AdminUpgradeStatusCommand> kRegistration{
    "admin upgrade status", "Show the versions of the cluster, nodes, clients and partitions"};

}  // namespace
}  // namespace quorumfs
