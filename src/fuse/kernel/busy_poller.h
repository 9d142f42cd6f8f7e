#pragma once

#include <functional>

#include "io/runtime/runtime.h"

namespace quorumfs {

// Returns whether at most half of this process's cores could be occupied by runnable threads.
bool has_idle_cores();

// Keeps an event loop from sleeping for a short period. A serial reader wakes the mount several
// times per call, and waking a halted core takes longer than handling the request. It polls only
// while cores are idle. See journal/decisions/read-validation.md.
class BusyPoller {
 public:
  // A `period` of 0 never polls. `check_idle_cores` is called at most ten times a second.
  BusyPoller(Runtime& runtime, Duration period,
             std::function<bool()> check_idle_cores = has_idle_cores)
      : runtime_(runtime), period_(period), check_idle_cores_(std::move(check_idle_cores)) {}

  // Polls for the period, from now.
  void start_polling();
  bool is_polling() const { return poll_callback_.is_scheduled(); }

 private:
  void continue_polling();

  Runtime& runtime_;
  const Duration period_;
  const std::function<bool()> check_idle_cores_;
  bool has_idle_cores_ = false;
  TimePoint next_check_time_;
  TimePoint end_time_;
  Callback poll_callback_{[this] { continue_polling(); }};
};

}  // namespace quorumfs
