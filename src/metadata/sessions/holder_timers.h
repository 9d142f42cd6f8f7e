#pragma once

#include <functional>
#include <map>

#include "common/time.h"
#include "proto/partition.pb.h"

namespace quorumfs {

// Measures for how long the holders of locks, or of claims, have not renewed them. It adds the
// silence that earlier leaders have recorded, but not the time between their terms.
class HolderTimers {
 public:
  using SilentHolderList = google::protobuf::RepeatedPtrField<proto::SilentHolder>;

  // `get_renewal_time` returns TimePoint() for a holder that this leader has not heard from.
  HolderTimers(const SilentHolderList& recorded_holders,
               std::function<TimePoint(uint64_t)> get_renewal_time);

  // Sets the time of the functions below. The keys of `holders` are the present holders.
  template <typename Holders>
  void advance_timers(const Holders& holders, TimePoint now) {
    now_ = now;
    std::erase_if(timers_, [&](const auto& entry) { return !holders.contains(entry.first); });
    for (const auto& [holder_id, holder] : holders) {
      Timer& timer = timers_[holder_id];
      timer.start_time = std::min(timer.start_time, now);
    }
  }
  // Discards the silence that this leader has measured.
  void restart_timers();
  void renew_holder(uint64_t holder_id, TimePoint now) { timers_[holder_id] = {now}; }

  bool is_expired(uint64_t holder_id, Duration timeout) const;
  // Returns a bounded number of the holders whose silence the next leader should continue.
  SilentHolderList list_silent_holders() const;

 private:
  struct Timer {
    TimePoint start_time = TimePoint::max();
    Duration inherited_silence{0};
  };

  // Returns the silence before this term, and that in it.
  std::pair<Duration, Duration> get_silences(uint64_t holder_id, const Timer& timer) const;

  std::function<TimePoint(uint64_t)> get_renewal_time_;
  std::map<uint64_t, Timer> timers_;
  TimePoint now_;
};

}  // namespace quorumfs
