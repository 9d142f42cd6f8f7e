// Makes mutations that need the same lock start in arrival order, outside the log. Each attempt
// that meets the lock costs log entries that delay its holder. Safety does not depend on the
// queues.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "common/result.h"
#include "io/runtime/sync.h"
#include "proto/partition.pb.h"

namespace quorumfs {

class Partition;

class ConflictQueue {
 public:
  // Returns once the preceding mutation has ended, or after `max_turn_duration` at the head of the
  // queue for each unfinished mutation, up to `max_turn_count`. The mutation lasts until the result
  // is destroyed. Errors: kOverloaded.
  Task<Result<std::shared_ptr<void>>> admit_mutation(Runtime& runtime, Duration max_turn_duration,
                                                     Deadline deadline, int max_turn_count = 1);

 private:
  Semaphore admission_mutex_{1};
  std::shared_ptr<Event> last_mutation_ended_;
  // Each unfinished mutation has a copy.
  const std::shared_ptr<void> mutation_reference_ = std::make_shared<bool>();
};

// One queue for each contended entry that is created or replaced, and each inode that is linked.
class ConflictQueueTable {
 public:
  // Returns null if `request` has no queue. With `has_conflicted`, a missing one is created. It
  // exists as long as a result refers to it.
  std::shared_ptr<ConflictQueue> find_queue(const proto::MutationRequest& request,
                                            bool has_conflicted);

 private:
  std::map<std::string, std::weak_ptr<ConflictQueue>> queues_;
};

// The directory moves at a partition's leader, which all need one lock.
class DirectoryMoveQueue {
 public:
  using Turn = std::optional<Semaphore::Permit>;

  // At the coordinator: returns once the preceding move has ended or seems to be blocked. The move
  // lasts until the result is destroyed, which is null for any other mutation. Errors: kOverloaded.
  Task<Result<std::shared_ptr<void>>> admit_move(Runtime& runtime, Partition& partition,
                                                 const proto::MutationRequest& request,
                                                 Deadline deadline);

  // If `command` would take the lock, waits until that is free or `deadline` has passed. Keep the
  // result until the command is applied.
  Task<Turn> wait_for_move_lock(Partition& partition, const proto::PartitionCommand& command,
                                Deadline deadline);

 private:
  ConflictQueue admission_queue_;
  Semaphore lock_mutex_{1};
};

}  // namespace quorumfs
