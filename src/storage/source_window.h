#pragma once

#include <optional>

#include "io/runtime/sync.h"

namespace quorumfs {

// Limits the length that a node's rebuilds read from their sources at once, after reads have timed
// out. Without it, the reads on a slow link all time out together, and nothing is stored.
class SourceWindow {
 public:
  // One call of SourceReader::read_ranges().
  class Read {
   public:
    Read(SourceWindow& window, uint64_t length);
    Read(const Read&) = delete;
    ~Read();

    void record_outcome(bool has_succeeded);

   private:
    SourceWindow& window_;
    uint64_t length_;
    TimePoint start_time_;
  };

  explicit SourceWindow(Runtime& runtime) : runtime_(runtime) {}

  // Several reads fit, so that one whose sources hang does not stop the others.
  uint64_t get_max_read_length() const;
  // Returns false if no further Read may start by `deadline`.
  Task<bool> wait_for_space(Deadline deadline);

 private:
  Runtime& runtime_;
  // Absent while there is no limit.
  std::optional<uint64_t> length_limit_;
  uint64_t pending_length_ = 0;
  TimePoint decrease_time_;
  WaitQueue read_finished_;
};

}  // namespace quorumfs
