#pragma once

#include <memory>
#include <optional>

#include "common/result.h"
#include "io/runtime/sync.h"
#include "metadata/transactions/conflict_queues.h"
#include "proto/partition.pb.h"

namespace quorumfs {

class Partition;

// Makes the directory moves at a partition's leader wait in arrival order, outside the log. They
// all need one lock, and each attempt that meets it costs log entries that delay its holder. Safety
// does not depend on the queue.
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
