#pragma once

#include <string>

#include "common/ids.h"
#include "common/result.h"
#include "io/runtime/strand.h"
#include "proto/replication.pb.h"
#include "replication/group_store.h"
#include "replication/state_machine.h"

namespace quorumfs {

inline constexpr size_t kMaxCommandBytes = 4 << 20;

// Background proposals are appended only while few of them are uncommitted, and are refused first.
enum class Priority { kForeground, kBackground };

// This node's member of one Raft group. It outlives its state machine, its leader tasks and the
// handlers that received it.
class Replica {
 public:
  virtual ~Replica() = default;

  virtual GroupId get_group_id() const = 0;
  // Commands, handlers and leader tasks run in this strand, which a read of the store blocks on a
  // cache miss. Any other task that uses the store or the state machine must also run in it.
  virtual Strand& get_runtime() = 0;
  // Holds a prefix of the committed commands, which may be old until wait_for_read_barrier().
  virtual GroupStore& get_store() = 0;
  virtual StateMachine& get_state_machine() = 0;

  // Replicates `command` and returns the result of applying it. It appends `command` at most
  // once, and not after `deadline`. Cancellation does not withdraw it.
  // Errors: kNotLeader, kUnavailable, kOverloaded, kTooLarge (never applied); kOutcomeUnknown.
  virtual Task<Result<std::string>> propose(std::string command, Deadline deadline,
                                            Priority priority = Priority::kForeground) = 0;

  // Returns when a command that this leader appended now would be committed, if the group is slow.
  // Otherwise returns the present time.
  virtual TimePoint estimate_commit_time() const = 0;

  // Returns once the store contains every command that was committed before the call, on a leader
  // or a follower. Concurrent calls share one round of messages.
  // Errors: kUnavailable.
  virtual Task<Result<void>> wait_for_read_barrier(Deadline deadline) = 0;

  // True between StateMachine::handle_leadership_gained() and handle_leadership_lost(). Another
  // replica may lead already; only a proposal or a read barrier proves otherwise.
  virtual bool is_leader() const = 0;
  // 0 if unknown.
  virtual NodeId get_leader_id() const = 0;
  virtual uint64_t get_term() const = 0;
  virtual proto::ReplicaStatus get_status() const = 0;
};

}  // namespace quorumfs
