#pragma once

#include <map>
#include <memory>
#include <string>

#include "common/ids.h"
#include "common/result.h"
#include "io/runtime/sync.h"
#include "proto/metadata.pb.h"

namespace quorumfs {

// Makes mutations that need the same lock start in arrival order, outside the log. Each attempt
// that meets the lock costs log entries that delay its holder. Safety does not depend on the queue.
class ConflictQueue {
 public:
  // Returns once the preceding mutation has ended, or after `max_turn_duration` at the head of the
  // queue. The mutation lasts until the result is destroyed. Errors: kOverloaded.
  Task<Result<std::shared_ptr<void>>> admit_mutation(Runtime& runtime, Duration max_turn_duration,
                                                     Deadline deadline);

 private:
  Semaphore admission_mutex_{1};
  std::shared_ptr<Event> last_mutation_ended_;
};

// One queue for each contended entry that is created or replaced, and each inode that is linked.
class ConflictQueueTable {
 public:
  // Returns null if `request` has no queue. With `has_conflicted`, a missing one is created. It
  // exists as long as a result refers to it.
  std::shared_ptr<ConflictQueue> find_queue(PartitionId partition_id,
                                            const proto::MutationRequest& request,
                                            bool has_conflicted);

 private:
  std::map<std::pair<PartitionId, std::string>, std::weak_ptr<ConflictQueue>> queues_;
};

}  // namespace quorumfs
