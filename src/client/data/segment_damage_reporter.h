#pragma once

#include <map>
#include <set>

#include "io/runtime/sync.h"
#include "io/runtime/task_scope.h"
#include "protocol/routing/group_client.h"

namespace quorumfs {

// Delivers the damage reports of a storage node or a reader to the segments' owners, in batches
// and with retries. Its arguments must outlive it.
class SegmentDamageReporter {
 public:
  SegmentDamageReporter(Runtime& runtime, GroupClient& group_client);

  // Returns at once. `needs_rewrite` is as in ReportDamageRequest.
  void report_damage(SegmentId segment_id, bool needs_rewrite = false);
  // Waits for the reports with `needs_rewrite`. The storage nodes also make the others.
  Task<void> wait_for_rewrite_reports(Deadline deadline);

 private:
  // The owner, and `needs_rewrite`.
  using QueueKey = std::pair<PartitionId, bool>;

  Task<void> deliver_reports(QueueKey key);

  Runtime& runtime_;
  GroupClient& group_client_;
  std::map<QueueKey, std::set<SegmentId>> queues_;
  std::set<QueueKey> sending_keys_;
  WaitQueue report_sent_;
  TaskScope tasks_;
};

}  // namespace quorumfs
