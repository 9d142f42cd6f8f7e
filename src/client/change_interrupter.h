#pragma once

#include <functional>

#include "io/runtime/sync.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {

// Lets mutations end before their deadline. A cancelled mutation could still start until then, and
// so follow a later change of another client. These are therefore sent in short attempts, and end
// only at the deadline of one.
class ChangeInterrupter {
 public:
  // The attempt starts no later than its argument, and may wait longer for its settlement.
  using Attempt = std::function<Task<Result<proto::MutationResponse>>(Deadline)>;

  ChangeInterrupter(Runtime& runtime, Duration attempt_timeout)
      : runtime_(runtime), attempt_timeout_(attempt_timeout) {}

  // Repeats `attempt` after each definite refusal, until `deadline` or an interruption.
  Task<Result<proto::MutationResponse>> run_change(Attempt attempt, Deadline deadline);
  bool has_running_changes() const { return running_count_ > 0; }
  // Waits until the running changes have ended. Returns whether one of them has failed early.
  Task<bool> interrupt_changes();

 private:
  Runtime& runtime_;
  const Duration attempt_timeout_;
  int running_count_ = 0;
  bool is_interrupted_ = false;
  uint64_t failure_count_ = 0;
  WaitQueue state_changed_;
};

}  // namespace quorumfs
