#pragma once

#include <algorithm>

#include "common/time.h"

namespace quorumfs {

// The deadline of a read. It limits the time without progress, so load only slows a read down.
class ReadDeadline {
 public:
  ReadDeadline(TimePoint now, Deadline deadline)
      : deadline_(deadline), timeout_(deadline == kNoDeadline ? 0s : deadline - now) {}

  Deadline get_time() const { return deadline_; }
  // Restarts the timeout at `progress_time`, unless that shortens it.
  void extend_from(TimePoint progress_time) {
    deadline_ = std::max(deadline_, progress_time + timeout_);
  }

 private:
  Deadline deadline_;
  Duration timeout_;
};

}  // namespace quorumfs
