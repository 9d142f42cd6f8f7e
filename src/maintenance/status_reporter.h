#pragma once

#include "maintenance/node_fragment_monitor.h"

namespace quorumfs {

// Returns what writers must do while the oldest payable debt has the age `debt_age`.
proto::WriteAdmission compute_admission(const MaintenanceOptions& options, Duration debt_age);

// Sums the health of the partition's segments for `status`, the gauges and admission control.
class StatusReporter {
 public:
  StatusReporter(const LeaderContext& context, const EpochTracker& epochs,
                 const SegmentMonitor& segments, const NodeFragmentMonitor& nodes);
  // Sets the gauges to 0, because another node reports the partition from now on.
  ~StatusReporter();

  // Both are at most kRefreshInterval old.
  const proto::MaintenanceStatus& get_status() const { return status_; }
  Duration get_payable_debt_age() const { return payable_debt_age_; }

 private:
  static constexpr Duration kRefreshInterval = 500ms;

  Task<void> refresh_periodically();
  void refresh_status();

  const LeaderContext& context_;
  const EpochTracker& epochs_;
  const SegmentMonitor& segments_;
  const NodeFragmentMonitor& nodes_;
  proto::MaintenanceStatus status_;
  Duration payable_debt_age_{0};
  std::vector<prometheus::Gauge*> gauges_;
  TaskScope tasks_;
};

}  // namespace quorumfs
