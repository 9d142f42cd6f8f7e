#pragma once

#include "maintenance/health/redundancy_counter.h"
#include "maintenance/rebalancing/rack_balancer.h"

namespace quorumfs {

// Returns what writers must do while the oldest payable debt has the age `debt_age`.
proto::WriteAdmission compute_admission(const MaintenanceOptions& options, Duration debt_age);

// Sums the health of the partition's segments for `status`, the gauges and admission control.
class StatusReporter {
 public:
  StatusReporter(const LeaderContext& context, const EpochTracker& epochs,
                 const SegmentMonitor& segments, const NodeFragmentMonitor& nodes,
                 const RackBalancer& racks);
  // Sets the gauges to 0, because another node reports the partition from now on.
  ~StatusReporter();

  proto::MaintenanceStatus compute_status(const proto::GetMaintenanceStatusRequest& request);
  // Both are at most kRefreshInterval old.
  const proto::WriteAdmission& get_admission() const { return admission_; }
  Duration get_payable_debt_age() const { return payable_debt_age_; }

 private:
  static constexpr Duration kRefreshInterval = 500ms;

  Task<void> refresh_periodically();
  void refresh_admission();

  const LeaderContext& context_;
  const EpochTracker& epochs_;
  const SegmentMonitor& segments_;
  const NodeFragmentMonitor& nodes_;
  const RackBalancer& racks_;
  RedundancyCounter redundancy_counter_;
  proto::WriteAdmission admission_;
  Duration payable_debt_age_{0};
  std::vector<prometheus::Gauge*> gauges_;
  TaskScope tasks_;
};

}  // namespace quorumfs
