#pragma once

#include <map>

#include "common/range_set.h"
#include "fuse/caller_inspector.h"

namespace quorumfs {

// The last synchronous call with which each thread has changed the contents of one file.
//
// Until such a call returns, the kernel can have a page with the old contents, and page writes omit
// the call's bytes (see PageAccessQueue). A read must not return those bytes earlier, because a
// store that follows it would be omitted too.
class WriteCallTracker {
 public:
  // Call it before the change of `range` is sent.
  void record_call(const SystemCall& call, Range range);
  // Waits until the recorded calls that overlap `range` have returned, for at most 2 s.
  Task<void> wait_for_calls(CallerInspector& inspector, Range range);

 private:
  struct Entry {
    SystemCall call;
    Range range;
    uint64_t sequence_number = 0;
  };

  bool has_entry(const Entry& entry) const;

  std::map<pid_t, Entry> entries_;
  uint64_t sequence_number_ = 0;
};

}  // namespace quorumfs
