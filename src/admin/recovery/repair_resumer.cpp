#include "admin/recovery/repair_resumer.h"

#include "admin/group_replicas.h"
#include "admin/recovery/link_count_repair.h"
#include "cluster/namespace_repair_state.h"
#include "common/log.h"
#include "controller/controller.h"
#include "maintenance/partition_calls.h"
#include "protocol/controller_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kPollInterval = RepairResumer::kTakeoverTimeout / 6;

void log_progress(std::string_view message) { QFS_LOG_WARNING("namespace repair: {}", message); }

}  // namespace

RepairResumer::RepairResumer(RpcClient& rpc_client, GroupClient& group_client, ClusterView& view)
    : cluster_{rpc_client.get_runtime(), rpc_client, view, group_client, log_progress} {}

void RepairResumer::register_with(GroupHost& group_host) {
  group_host.add_leader_task(std::bind_front(&RepairResumer::resume_repairs, this));
  group_host.register_handler<Controller>(
      kPostponeRepairTakeover,
      [this](Replica&, Controller&, proto::Empty, RequestContext) -> Task<Result<proto::Empty>> {
        last_activity_time_ = cluster_.runtime.get_time();
        co_return proto::Empty();
      });
}

Task<void> RepairResumer::resume_repairs(Replica& replica) {
  if (replica.get_group_id() != kControllerGroupId) co_return;
  last_activity_time_ = cluster_.runtime.get_time();
  while (true) {
    co_await cluster_.runtime.sleep_for(kPollInterval);
    if (!is_repair_abandoned()) continue;
    const auto read_only_ids =
        co_await list_read_only_partitions(cluster_, list_all_partitions(*cluster_.view.get_map()));
    if (!read_only_ids || !read_only_ids->empty() || !is_repair_abandoned()) continue;
    cluster_.report_progress("starting, because no `admin recover` is running");
    const Result<void> result = co_await repair_link_counts(
        cluster_, cluster_.view.get_map()->namespace_repair().partition_id());
    cluster_.report_progress("{}", result ? "complete" : format_error(result.error()));
  }
}

bool RepairResumer::is_repair_abandoned() {
  const proto::NamespaceRepairState& state = cluster_.view.get_map()->namespace_repair();
  const TimePoint now = cluster_.runtime.get_time();
  if (std::exchange(observed_repair_id_, state.repair_id()) != state.repair_id()) {
    last_activity_time_ = now;
  }
  return is_repair_pending(state) && now >= last_activity_time_ + kTakeoverTimeout;
}

Task<void> postpone_repair_takeover(AdminContext& cluster) {
  while (true) {
    // The next iteration repeats a failed request.
    std::ignore =
        co_await call_partition(cluster.group_client, kControllerGroupId, kPostponeRepairTakeover);
    co_await cluster.runtime.sleep_for(kPollInterval);
  }
}

}  // namespace quorumfs
