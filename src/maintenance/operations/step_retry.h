#pragma once

#include <functional>

#include "common/result.h"
#include "io/runtime/task.h"

namespace quorumfs {

// Calls `attempt_step` again after a transient error, for 30 s from the first one. An increase of
// `get_progress_count()` restarts that timeout, at most 9 times. So does a change of
// `get_leader_term()`, at most 10 times. Returns the last result.
Task<Result<void>> retry_step(std::function<Task<Result<void>>()> attempt_step,
                              std::function<uint64_t()> get_progress_count,
                              std::function<uint64_t()> get_leader_term);

}  // namespace quorumfs
