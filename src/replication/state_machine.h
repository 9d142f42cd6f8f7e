#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

namespace quorumfs {

class PrefetchReader;
// It may run twice, on any thread, so it must own all that it uses.
using PrefetchFunction = std::function<void(const PrefetchReader&)>;

struct ApplyContext {
  // Increases with every command, with gaps. The same on every replica.
  uint64_t log_index = 0;
  // False if no proposer waits on this replica, so that the result will be discarded.
  bool is_result_needed = true;
};

// The replicated logic of one group. All replicated state is in the replica's GroupStore, which the
// replication layer persists and copies to other replicas; members may only cache it. The store
// already holds the recovered state when the state machine is constructed.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Applies a committed command and returns the result for its proposer. The changes to the store
  // are atomic, and must depend only on the store, `command` and `context.log_index`. It blocks
  // the event loop, so its work must be bounded.
  virtual std::string apply_command(std::string_view command, const ApplyContext& context) = 0;

  // True if, on a follower, apply_command() uses nothing but the store, the members that only the
  // strand uses, and the notification of WaitQueues. It may then run on another thread.
  virtual bool is_apply_isolated() const { return false; }
  // Reads the records that applying `command` will probably read.
  using CommandPrefetcher = void (*)(std::string_view command, const PrefetchReader& reader);
  virtual CommandPrefetcher get_command_prefetcher() const { return nullptr; }

  // Puts the changes that apply_command() has kept in memory into the store. Called between
  // commands, before the store is persisted or copied.
  virtual void flush_to_store() {}
  // The store's contents were replaced by a snapshot. Cached state, unflushed changes included,
  // must be dropped.
  virtual void handle_snapshot_installed() {}
  // This replica leads, and has applied every command of earlier leaders.
  virtual void handle_leadership_gained() {}
  // Called after the leader tasks (GroupHost::add_leader_task) were cancelled, but not on shutdown.
  virtual void handle_leadership_lost() {}
};

}  // namespace quorumfs
