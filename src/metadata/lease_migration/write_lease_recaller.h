#pragma once

#include <map>
#include <set>

#include "metadata/lease_migration/write_lease_recovery_plan.h"
#include "metadata/service_context.h"
#include "metadata/state/partition.h"
#include "replication/group_host.h"

namespace quorumfs {

// Ends the write leases of one partition: by a recall, or else by revocation and recovery. It
// exists for one term of the partition's leader.
class WriteLeaseRecaller {
 public:
  WriteLeaseRecaller(ServiceContext& context, GroupHost& group_host, Replica& replica,
                     Partition& partition);

  // Recalls the leases that are contended, revoked or not renewed, until it is cancelled.
  Task<void> watch_leases();

  void suspend_grants(Duration duration) { grant_resume_time_ = runtime_.get_time() + duration; }
  bool are_grants_suspended() const { return runtime_.get_time() < grant_resume_time_; }
  // Returns false if a lease would probably be recalled at once.
  bool should_grant(InodeId inode_id) const;
  // Call it before proposing a grant or a renewal. A recall goes to `connection_id`.
  void record_holder_request(uint64_t lease_id, uint64_t connection_id);
  // Does nothing if the lease is being recalled already.
  void start_recall(const proto::WriteLeaseRecord& record);

 private:
  struct Holder {
    TimePoint request_time;
    std::optional<uint64_t> connection_id;
  };

  // What the attempts to recover one lease share.
  struct RecoveryProgress {
    std::vector<FencedSegment> segments;
    // By file offset, when an attempt first found a write with few shards.
    std::map<uint64_t, TimePoint> discovery_times;
  };

  const WriteLeaseTable& get_table() const { return partition_.get_tables().write_leases; }
  Task<void> expire_leases();
  Task<void> end_lease(proto::WriteLeaseId id);
  Task<Result<void>> revoke_and_recover(proto::WriteLeaseId id, Duration timeout,
                                        RecoveryProgress& progress);

  ServiceContext& context_;
  Runtime& runtime_;
  GroupHost& group_host_;
  Replica& replica_;
  Partition& partition_;
  // By lease id.
  std::map<uint64_t, Holder> holders_;
  std::set<uint64_t> recalled_lease_ids_;
  std::map<InodeId, TimePoint> backoff_end_times_;
  TimePoint grant_resume_time_;
  prometheus::Counter& recall_counter_;
  prometheus::Counter& recovery_counter_;
  prometheus::Counter& recovered_write_counter_;
  prometheus::Counter& dropped_write_counter_;
  Semaphore recovery_slots_;
  TaskScope tasks_;
};

}  // namespace quorumfs
