#pragma once

#include <set>

#include "metadata/partition_service.h"
#include "metadata/sessions/file_watch_table.h"
#include "metadata/sessions/holder_timers.h"
#include "metadata/sessions/read_lease_grantor.h"
#include "metadata/spill_policy.h"
#include "metadata/transactions/transaction_driver.h"
#include "metadata/volumes/usage_aggregator.h"

namespace quorumfs {

// The unreplicated state and the background work of a partition's leader. It exists for one term,
// during which PartitionService::find_leader() returns it.
class PartitionLeader {
 public:
  PartitionLeader(PartitionService& partition, RpcServer& rpc_server);
  PartitionLeader(const PartitionLeader&) = delete;

  // Runs until it is cancelled.
  Task<void> run_background_work(RpcClient& rpc_client);

  // Returns null except in kCatalogPartitionId.
  UsageAggregator* find_usage_aggregator() { return usage_aggregator_.get(); }
  SpillPolicy& get_spill_policy() { return spill_policy_; }
  FileWatchTable& get_file_watch_table() { return file_watch_table_; }
  ReadLeaseGrantor& get_read_lease_grantor() { return read_lease_grantor_; }
  ClientSessionTable& get_sessions() { return sessions_; }
  // Returns whether a release of the holder's locks or claims has been proposed and not applied.
  bool is_releasing_holder(uint64_t holder_id) const {
    return releasing_holder_ids_.contains(holder_id);
  }
  // Postpones the release of the holder's claims, whose session may not name it yet.
  void renew_claims(uint64_t holder_id) {
    claim_timers_.renew_holder(holder_id, runtime_.get_time());
  }
  // Postpones the release of the client's locks. Returns false while a later leader may still
  // continue the client's earlier silence. A call after the next commit then returns true.
  bool renew_locks(uint64_t client_id);

 private:
  Task<void> collect_garbage();
  bool has_lock_expired(uint64_t client_id) const;
  // Releases each key of the map `get_holders()` once `has_expired` holds for it, with the command
  // that `set_release_command` selects.
  template <typename GetHolders>
  Task<void> expire_holders(std::string_view resource_name, GetHolders get_holders,
                            HolderTimers& timers, std::function<bool(uint64_t)> has_expired,
                            void (proto::PartitionCommand::*set_release_command)(uint64_t));
  Task<void> record_silent_holders();
  Task<void> delete_unclaimed_files();
  Task<void> expire_sessions();
  // Sleeps for a while after a failure.
  template <typename Response = proto::Empty>
  Task<Result<Response>> propose_cleanup(proto::PartitionCommand command, Priority priority);

  const ServiceContext& context_;
  Runtime& runtime_;
  Replica& replica_;
  PartitionService& partition_;
  PartitionId partition_id_;
  SpillPolicy spill_policy_;
  std::unique_ptr<UsageAggregator> usage_aggregator_ =
      partition_id_ == kCatalogPartitionId ? std::make_unique<UsageAggregator>(partition_)
                                           : nullptr;
  TransactionDriver transaction_driver_;
  ClientSessionTable sessions_;
  FileWatchTable file_watch_table_;
  ReadLeaseGrantor read_lease_grantor_;
  HolderTimers lock_timers_;
  HolderTimers claim_timers_;
  // The lock holders in the partition's SilentHolders, or in a proposal that may replace those.
  std::set<uint64_t> recorded_client_ids_;
  WaitQueue silence_ended_;
  std::set<uint64_t> releasing_holder_ids_;
};

}  // namespace quorumfs
