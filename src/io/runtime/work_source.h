// Attributes the time of an event loop to the sources of its work. See LoopProfiler.
#pragma once

#include <cstddef>
#include <cstdint>

namespace quorumfs {

enum class WorkSource : uint8_t {
  kOther,
  kNetwork,
  kRequests,
  kReads,
  kRaft,
  kApply,
  kStoreFlush,
  kMaintenance,
};
inline constexpr size_t kWorkSourceCount = 8;

// Returns the source of the work that this thread is running.
WorkSource get_work_source();
// Applies to the rest of the running work item. A coroutine keeps its source across suspensions,
// and the tasks that it spawns inherit it.
void set_work_source(WorkSource source);

// Sets the source, and restores the previous one at its destruction. It must not exist across a
// co_await.
class WorkSourceGuard {
 public:
  explicit WorkSourceGuard(WorkSource source) { set_work_source(source); }
  WorkSourceGuard(const WorkSourceGuard&) = delete;
  ~WorkSourceGuard() { set_work_source(previous_source_); }

 private:
  const WorkSource previous_source_ = get_work_source();
};

}  // namespace quorumfs
