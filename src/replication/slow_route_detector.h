#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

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

  // Returns true, and forgets the reports, if enough of the recent clients have sent one.
  bool record_report(uint64_t reporter_id, TimePoint now) {
    report_times_[reporter_id] = now;
    if (now - expiry_time_ >= kWindow / 8) erase_expired_entries(now);
    if (report_times_.size() <
        std::max(kMinReporterCount, request_times_.size() / kClientsPerReporter)) {
      return false;
    }
    report_times_.clear();
    return true;
  }

 private:
  static constexpr Duration kWindow = 100ms;
  static constexpr size_t kMinReporterCount = 3;
  static constexpr size_t kClientsPerReporter = 6;

  void erase_expired_entries(TimePoint now) {
    expiry_time_ = now;
    const auto is_expired = [&](const auto& item) { return now - item.second > kWindow; };
    absl::erase_if(request_times_, is_expired);
    absl::erase_if(report_times_, is_expired);
  }

  absl::flat_hash_map<uint64_t, TimePoint> request_times_;
  absl::flat_hash_map<uint64_t, TimePoint> report_times_;
  TimePoint expiry_time_;
};

}  // namespace quorumfs
