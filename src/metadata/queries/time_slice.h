#pragma once

#include <string>

#include "io/runtime/strand.h"
#include "replication/group_store.h"

namespace quorumfs {

// Bounds how long a query blocks the event loop. Limits on the number of results are not enough,
// because a scan also passes over deleted keys, and may read from the disk.
class TimeSlice {
 public:
  static constexpr Duration kDefaultDuration = 2ms;

  // Never ends.
  TimeSlice() = default;
  // If `runtime` is a Strand, the slice also ends after a cache miss that has delayed other work.
  explicit TimeSlice(const Runtime& runtime, Duration duration = kDefaultDuration)
      : runtime_(&runtime),
        strand_(dynamic_cast<const Strand*>(&runtime)),
        end_time_(runtime.get_time() + duration) {}

  bool has_ended() const {
    return (strand_ != nullptr && strand_->has_waiting_items()) ||
           (runtime_ != nullptr && runtime_->get_time() >= end_time_);
  }

  // Scans until the slice ends, but always makes progress. After an interrupted scan of an earlier
  // slice, it starts where that one stopped instead of at `begin`.
  void scan(const GroupStore& store, std::string_view begin, std::string_view end,
            const GroupStore::Visitor& visitor) {
    const std::string previous_key = std::exchange(resume_key_, {});
    store.scan_interruptibly(
        previous_key.empty() ? begin : previous_key, end,
        [&](std::string_view key, std::string_view value) {
          if (!visitor(key, value)) return false;
          if (has_ended()) resume_key_.assign(key).push_back('\0');
          return !was_interrupted();
        },
        [&](std::string_view resume_key) {
          if (has_ended()) resume_key_ = resume_key;
          return !was_interrupted();
        });
  }

  bool was_interrupted() const { return !resume_key_.empty(); }
  // Starts the next slice.
  void renew() { end_time_ = runtime_->get_time() + kDefaultDuration; }

 private:
  const Runtime* runtime_ = nullptr;
  const Strand* strand_ = nullptr;
  TimePoint end_time_;
  std::string resume_key_;
};

}  // namespace quorumfs
