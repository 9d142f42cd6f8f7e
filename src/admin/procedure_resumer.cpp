#include "admin/procedure_resumer.h"

#include "admin/backup/restore_switch.h"
#include "admin/group_replicas.h"
#include "admin/recovery/group_recovery.h"
#include "admin/recovery/link_count_repair.h"
#include "cluster/namespace_repair_state.h"
#include "common/log.h"
#include "controller/controller.h"
#include "maintenance/partition_calls.h"
#include "protocol/controller_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kPollInterval = ProcedureResumer::kTakeoverTimeout / 6;

void log_progress(std::string_view message) { QFS_LOG_WARNING("{}", message); }

}  // namespace

ProcedureResumer::ProcedureResumer(RpcClient& rpc_client, GroupClient& group_client,
                                   ClusterView& view)
    : cluster_{rpc_client.get_runtime(), rpc_client, view, group_client, log_progress} {}

void ProcedureResumer::register_with(GroupHost& group_host) {
  group_host.add_leader_task(std::bind_front(&ProcedureResumer::resume_procedures, this));
  group_host.register_handler<Controller>(
      kPostponeProcedureTakeover,
      [this](Replica&, Controller&, proto::Empty, RequestContext) -> Task<Result<proto::Empty>> {
        last_activity_time_ = cluster_.runtime.get_time();
        co_return proto::Empty();
      });
}

Task<void> ProcedureResumer::resume_procedures(Replica& replica) {
  if (replica.get_group_id() != kControllerGroupId) co_return;
  last_activity_time_ = cluster_.runtime.get_time();
  while (true) {
    co_await cluster_.runtime.sleep_for(kPollInterval);
    if (!is_procedure_abandoned()) continue;
    if (cluster_.view.get_map()->are_partitions_suspended()) {
      co_await resume_restore();
    } else {
      co_await resume_recovery();
    }
  }
}

Task<void> ProcedureResumer::resume_restore() {
  const proto::SuspensionOwner owner = cluster_.view.get_map()->suspension_owner();
  const auto end_restore = owner.is_old_state_intact() ? &cancel_restore : &finish_restore_switch;
  const Result<void> result = co_await end_restore(cluster_, owner.restore_id());
  cluster_.report_progress("{} an interrupted `admin restore`: {}",
                           owner.is_old_state_intact() ? "cancelling" : "finishing",
                           result ? "complete" : format_error(result.error()));
}

Task<void> ProcedureResumer::resume_recovery() {
  const PartitionId partition_id = cluster_.view.get_map()->namespace_repair().partition_id();
  if (const Result<void> result = co_await resume_partition_recovery(cluster_, partition_id);
      !result) {
    cluster_.report_progress("recovering partition {}: {}", partition_id,
                             format_error(result.error()));
  }
  const auto read_only_ids =
      co_await list_read_only_partitions(cluster_, list_all_partitions(*cluster_.view.get_map()));
  if (!read_only_ids || !read_only_ids->empty() || !is_procedure_abandoned()) co_return;
  cluster_.report_progress("namespace repair: starting, because no `admin recover` is running");
  const Result<void> result = co_await repair_link_counts(cluster_, partition_id);
  cluster_.report_progress("namespace repair: {}",
                           result ? "complete" : format_error(result.error()));
}

bool ProcedureResumer::is_procedure_abandoned() {
  const proto::ClusterMap& map = *cluster_.view.get_map();
  const TimePoint now = cluster_.runtime.get_time();
  const std::pair ids(map.suspension_owner().restore_id(), map.namespace_repair().repair_id());
  if (std::exchange(observed_ids_, ids) != ids) last_activity_time_ = now;
  return (map.are_partitions_suspended() || is_repair_pending(map.namespace_repair())) &&
         now >= last_activity_time_ + kTakeoverTimeout;
}

Task<void> postpone_procedure_takeover(AdminContext& cluster) {
  while (true) {
    // The next iteration repeats a failed request.
    std::ignore = co_await call_partition(cluster.group_client, kControllerGroupId,
                                          kPostponeProcedureTakeover);
    co_await cluster.runtime.sleep_for(kPollInterval);
  }
}

}  // namespace quorumfs
