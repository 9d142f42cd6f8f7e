#include <absl/strings/numbers.h>

#include "cli/recovery/group_recovery.h"
#include "cli/recovery/link_count_repair.h"
#include "cluster/map_records.h"

namespace quorumfs {
namespace {

class AdminRecoverCommand final : public ClusterCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("GROUP", group_text_, "\"controller\" or the number of a partition")->required();
    app.add_flag("--yes", is_confirmed_, "Confirm that the missing members will never return");
    app.add_flag("--discard-unresponsive", discards_unresponsive_members_,
                 "For a partition: also discard members that may be running but do not answer");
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
      std::string effect = "The recovery loses the changes that only the missing members have";
      if (group_id != kControllerGroupId) {
        QFS_CO_ASSIGN_OR_RETURN(effect, co_await describe_partition_recovery(cluster, group_id));
      }
      co_return make_error(
          ErrorCode::kNotPermitted,
          "{}. If missing members can be started, do that instead; otherwise confirm with --yes",
          effect);
    }
    if (group_id == kControllerGroupId) {
      QFS_CO_RETURN_IF_ERROR(co_await recover_controller(cluster, new_node_address_));
    } else {
      QFS_CO_RETURN_IF_ERROR(
          co_await recover_partition(cluster, group_id, discards_unresponsive_members_));
      // This fails for all but the last of several partitions that need a recovery.
      if (const Result<void> repaired = co_await repair_link_counts(cluster, group_id); !repaired) {
        fmt::print(stderr,
                   "The link counts are not corrected: {}. Recover any other partition without a "
                   "leader, and run `quorumfs fsck` before files are removed.\n",
                   repaired.error().message);
      }
    }
    fmt::print("Recovered {}.\n", get_group_name(group_id));
    co_return {};
  }

  std::string group_text_;
  std::string new_node_address_;
  bool is_confirmed_ = false;
  bool discards_unresponsive_members_ = false;
};

const CommandRegistration<AdminRecoverCommand> kRegistration{
    "admin recover", "Restart a Raft group that has lost its majority for good"};

}  // namespace
}  // namespace quorumfs
