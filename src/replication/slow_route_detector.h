#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <deque>

#include "common/time.h"

namespace quorumfs {

// Decides from the reports of LeaderRoute whether this node's route to its clients is slow. A few
// clients with slow routes or lost packets must not move the leaders of all others.
class SlowRouteDetector {
 public:
  void record_request(uint64_t connection_id, TimePoint now) {
    request_times_[connection_id] = now;
    if (now - expiry_time_ >= kWindow) erase_expired_entries(now);
  }

  // Returns true, and forgets the reports, if enough of the recent clients have sent one, and not
  // all at once.
  bool record_report(uint64_t reporter_id, TimePoint now) {
    if (now - expiry_time_ >= kWindow / 8) erase_expired_entries(now);
    if (reporter_ids_.insert(reporter_id).second) reports_.push_back({reporter_id, now});
    const size_t count = reports_.size();
    if (count < std::max(kMinReporterCount, request_times_.size() / kClientsPerReporter) ||
        reports_[count - 1 - count / 4].time - reports_[count / 4].time < kMinReportSpread) {
      return false;
    }
    reporter_ids_.clear();
    reports_.clear();
    return true;
  }

 private:
  struct Report {
    uint64_t reporter_id;
    TimePoint time;
  };

  static constexpr Duration kWindow = 100ms;
  static constexpr size_t kMinReporterCount = 3;
  static constexpr size_t kClientsPerReporter = 6;
  // The least interquartile range of the reports' times. A node that is preempted between two of
  // its responses gets a report from every waiting client, but all of them in one burst.
  static constexpr Duration kMinReportSpread = 1ms;

  void erase_expired_entries(TimePoint now) {
    expiry_time_ = now;
    absl::erase_if(request_times_, [&](const auto& item) { return now - item.second > kWindow; });
    for (; !reports_.empty() && now - reports_.front().time > kWindow; reports_.pop_front())
      reporter_ids_.erase(reports_.front().reporter_id);
  }

  absl::flat_hash_map<uint64_t, TimePoint> request_times_;
  // In arrival order, with one for each of `reporter_ids_`.
  std::deque<Report> reports_;
  absl::flat_hash_set<uint64_t> reporter_ids_;
  TimePoint expiry_time_;
};

}  // namespace quorumfs
