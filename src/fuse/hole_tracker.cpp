#include "fuse/hole_tracker.h"

#include <utility>

namespace quorumfs {

void HoleTracker::record_hole(const SystemCall& call, Range range, TimePoint reply_time) {
  hole_ = std::make_shared<Hole>(call, RangeSet(range), reply_time);
}

Task<RangeSet> HoleTracker::find_uncleared_ranges(CallerInspector& inspector, Range pages,
                                                  TimePoint inode_lock_time) {
  const std::shared_ptr<Hole> hole = hole_;
  if (!hole || inode_lock_time > hole->reply_time) co_return RangeSet();
  RangeSet ranges = hole->ranges.get_intersection(pages);
  if (ranges.empty()) co_return ranges;
  const SystemCall call = co_await inspector.read_system_call(hole->call.thread_id);
  if (call != hole->call) co_return hole->ranges = {};
  hole->has_omitted_bytes = true;
  co_return ranges;
}

bool HoleTracker::remove_hole(const SystemCall& call) {
  const std::shared_ptr<Hole> hole = std::exchange(hole_, nullptr);
  return hole && hole->has_omitted_bytes && hole->call == call;
}

}  // namespace quorumfs
