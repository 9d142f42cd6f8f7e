#pragma once

#include <memory>

#include "common/range_set.h"
#include "fuse/caller_inspector.h"

namespace quorumfs {

// The range of one file that the last fallocate(2) has cleared.
//
// The kernel clears its pages after the reply, and waits for their writes first. So a page write
// during that call can have the old bytes, and one after it cannot.
class HoleTracker {
 public:
  // Call it directly before the reply.
  void record_hole(const SystemCall& call, Range range, TimePoint reply_time);
  // Returns the part of `pages` that a page write must omit. The call has ended if another thread
  // had the inode's lock at an `inode_lock_time` after the reply.
  Task<RangeSet> find_uncleared_ranges(CallerInspector& inspector, Range pages,
                                       TimePoint inode_lock_time);
  // Call it for each FALLOCATE request. Returns whether stores to its range may have
  // been omitted, because `call` repeats the recorded one and cannot be told apart from it.
  bool remove_hole(const SystemCall& call);

 private:
  struct Hole {
    SystemCall call;
    RangeSet ranges;
    TimePoint reply_time;
    bool has_omitted_bytes = false;
  };

  std::shared_ptr<Hole> hole_;
};

}  // namespace quorumfs
