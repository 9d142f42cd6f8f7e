#include <absl/strings/numbers.h>

#include "admin/recovery/group_recovery.h"
#include "admin/recovery/link_count_repair.h"
#include "admin/recovery/recovery_survey.h"
#include "cli/cluster_command.h"
#include "cli/credential_report.h"
#include "cluster/map_records.h"

namespace quorumfs {
namespace {

class AdminRecoverCommand final : public ClusterCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("GROUP", group_text_, "\"controller\" or the number of a partition")->required();
    app.add_flag("--yes", is_confirmed_, "Confirm that the missing members will never return");
    app.add_flag("--discard-unresponsive", discards_unresponsive_members_,
                 "Also discard members that may be running but do not answer");
    app.add_flag("--skip-repair", skips_repair_,
                 "For a partition: allow removals without correcting names and link counts. "
                 "Removing one name can then delete a file that has another");
    app.add_flag("--lost-changes", has_lost_changes_,
                 "For a group that has a leader but has lost committed changes: retire their ids "
                 "and versions, and correct the names and link counts")
        ->needs("--yes");
    app.add_option("--new-node", new_node_address_,
                   "For the controller: host:port of a metadata node that has not joined yet");
  }

  Access get_required_access() const override { return Access::kNode; }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    const uint32_t partition_count = cluster.view.get_map()->partition_count();
    GroupId group_id = kControllerGroupId;
    if (group_text_ != "controller" &&
        (!absl::SimpleAtoi(group_text_, &group_id) || group_id >= partition_count)) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           R"(expected "controller" or a partition below {}, actual "{}")",
                           partition_count, group_text_);
    }
    if (!is_confirmed_) {
      QFS_CO_ASSIGN_OR_RETURN(const std::string effect,
                              co_await describe_partition_recovery(cluster, group_id));
      co_return make_error(
          ErrorCode::kNotPermitted,
          "{}. If missing members can be started, do that instead; otherwise confirm with --yes",
          effect);
    }
    if (group_id == kControllerGroupId) {
      if (!discards_unresponsive_members_)
        QFS_CO_RETURN_IF_ERROR(
            co_await check_controller_members_stopped(cluster, has_lost_changes_));
      QFS_CO_RETURN_IF_ERROR(
          co_await recover_controller(cluster, new_node_address_, has_lost_changes_));
      if (cluster.view.check_feature(kCredentialsFeature)) {
        fmt::print("These credentials are valid. Repeat any revocation that was lost:\n");
        print_credentials(*cluster.view.get_map(), /*is_json=*/false);
      }
    } else {
      const Result<void> recovered = co_await recover_partition(
          cluster, group_id, discards_unresponsive_members_, has_lost_changes_);
      // An earlier command may have recovered the partition without correcting the link counts.
      if (has_error(recovered, ErrorCode::kBusy) &&
          cluster.view.find_group(group_id)->lineage() != 0) {
        if (skips_repair_) co_return co_await skip_link_count_repair(cluster);
        fmt::print(stderr, "Checking only the link counts, because {}.\n",
                   recovered.error().message);
        co_return co_await finish_recovery(cluster, group_id);
      }
      if (!recovered) co_return recovered;
      if (skips_repair_) {
        QFS_CO_RETURN_IF_ERROR(co_await skip_link_count_repair(cluster));
      } else if (const auto other_id = co_await find_unrecovered_partition(cluster, group_id)) {
        fmt::print(stderr,
                   "Partition {} has no leader either. Its recovery corrects the link counts; if "
                   "its members return instead, the controller does. Until then, removals, renames "
                   "and hard links are refused.\n",
                   *other_id);
      } else {
        QFS_CO_RETURN_IF_ERROR(co_await finish_recovery(cluster, group_id));
      }
    }
    fmt::print("Recovered {}.\n", get_group_name(group_id));
    co_return {};
  }

  static Task<Result<void>> finish_recovery(ClusterConnection& cluster, PartitionId partition_id) {
    const Result<void> repaired = co_await repair_link_counts(cluster, partition_id);
    if (repaired) co_return {};
    co_return make_error(ErrorCode::kUnavailable,
                         "the link counts are not corrected: {}. Removals, renames and hard links "
                         "may be refused until all partitions are writable and the controller or "
                         "`quorumfs admin recover {} --yes` has corrected them",
                         repaired.error().message, partition_id);
  }

  std::string group_text_;
  std::string new_node_address_;
  bool is_confirmed_ = false;
  bool skips_repair_ = false;
  bool has_lost_changes_ = false;
  bool discards_unresponsive_members_ = false;
};

const CommandRegistration<AdminRecoverCommand> kRegistration{
    "admin recover", "Restart a Raft group that has lost its majority for good"};

}  // namespace
}  // namespace quorumfs
