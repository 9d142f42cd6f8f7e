#pragma once

#include "admin/admin_context.h"
#include "replication/group_host.h"

namespace quorumfs {

// Has the controller's leader continue a restore, a recovery or a namespace repair for which no
// command has been running for kTakeoverTimeout. The timeout only avoids duplicate work; restore
// ids, lineages and repair ids fence a command that continues.
class ProcedureResumer {
 public:
  static constexpr Duration kTakeoverTimeout = 30s;

  ProcedureResumer(RpcClient& rpc_client, GroupClient& group_client, ClusterView& view);

  // It must outlive `group_host`.
  void register_with(GroupHost& group_host);

 private:
  Task<void> resume_procedures(Replica& replica);
  Task<void> resume_restore();
  Task<void> resume_recovery();
  bool is_procedure_abandoned();

  AdminContext cluster_;
  // The restore_id and the repair_id.
  std::pair<uint64_t, uint64_t> observed_ids_;
  TimePoint last_activity_time_;
};

// Postpones that takeover until the task is cancelled.
Task<void> postpone_procedure_takeover(AdminContext& cluster);

}  // namespace quorumfs
