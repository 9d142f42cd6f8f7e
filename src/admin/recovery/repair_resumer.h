#pragma once

#include "admin/admin_context.h"
#include "replication/group_host.h"

namespace quorumfs {

// Has the controller's leader run a pending namespace repair for which no command has been running
// for kTakeoverTimeout, once all partitions are writable. The timeout only avoids duplicate scans;
// repair ids fence concurrent repairs.
class RepairResumer {
 public:
  static constexpr Duration kTakeoverTimeout = 30s;

  RepairResumer(RpcClient& rpc_client, GroupClient& group_client, ClusterView& view);

  // It must outlive `group_host`.
  void register_with(GroupHost& group_host);

 private:
  Task<void> resume_repairs(Replica& replica);
  bool is_repair_abandoned();

  AdminContext cluster_;
  uint64_t observed_repair_id_ = 0;
  TimePoint last_activity_time_;
};

// Postpones that takeover until the task is cancelled.
Task<void> postpone_repair_takeover(AdminContext& cluster);

}  // namespace quorumfs
