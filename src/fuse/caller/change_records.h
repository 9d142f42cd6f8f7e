// Makes the changes that a client makes under another mount's lock known to that mount, which
// releases the lock only once they are settled. Each change in progress is an empty file,
//   /run/quorumfs-locks/changes/CLUSTER-PID_NAMESPACE-SESSION-CLIENT-PARTITION-DEADLINE-RANDOM.
// It outlasts its client, whose last request can still be in the network.
#pragma once

#include <optional>

#include "client/lock_manager.h"

namespace quorumfs {

class Client;

// A change that may be sent while its record exists.
struct RecordedChange {
  uint32_t process_session_id = 0;
  // If it is known, a release need not wait for a whole timeout after `deadline`.
  std::optional<PartitionId> partition_id;
  // No leader proposes the change after this.
  Deadline deadline;
};

// A mount calls this before it records a lock. Every user can create files in that directory.
void create_change_directory();

// The record is removed once the result is destroyed and the change is settled.
ChangeGuard record_change(Client& client, const RecordedChange& change);

// Returns once the changes of the session that other clients have recorded so far are settled.
Task<void> wait_for_recorded_changes(Client& client, uint32_t process_session_id);

}  // namespace quorumfs
