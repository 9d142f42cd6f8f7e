#include "fuse/write_call_tracker.h"

#include <unistd.h>

#include <vector>

namespace quorumfs {
namespace {

// Limits the delay of a read whose overlapping write cannot commit.
constexpr Duration kReturnTimeout = 2s;
constexpr Duration kReturnPollInterval = 500us;

}  // namespace

void WriteCallTracker::record_call(const SystemCall& call, Range range) {
  if (entries_.insert_or_assign(call.thread_id, Entry{call, range, ++sequence_number_}).second) {
    // Removes the entries of threads that have exited.
    std::erase_if(entries_, [](const auto& entry) { return getpgid(entry.first) < 0; });
  }
}

Task<void> WriteCallTracker::wait_for_calls(CallerInspector& inspector, Range range) {
  Runtime& runtime = Runtime::get_current();
  const Deadline deadline = runtime.get_time() + kReturnTimeout;
  std::vector<Entry> overlapping_entries;
  for (const auto& [thread_id, entry] : entries_) {
    if (entry.range.begin < range.end && range.begin < entry.range.end) {
      overlapping_entries.push_back(entry);
    }
  }
  for (const Entry& entry : overlapping_entries) {
    while (has_entry(entry) && runtime.get_time() < deadline) {
      const SystemCall call = co_await inspector.read_system_call(entry.call.thread_id);
      if (call == entry.call) {
        co_await runtime.sleep_for(kReturnPollInterval);
      } else if (has_entry(entry)) {
        entries_.erase(entry.call.thread_id);
      }
    }
  }
}

bool WriteCallTracker::has_entry(const Entry& entry) const {
  const auto found = entries_.find(entry.call.thread_id);
  return found != entries_.end() && found->second.sequence_number == entry.sequence_number;
}

}  // namespace quorumfs
