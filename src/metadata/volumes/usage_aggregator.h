#pragma once

#include <map>
#include <set>

#include "metadata/partition_service.h"

namespace quorumfs {

// Sums the usage reports of all partitions on the leader of kCatalogPartitionId, and compares the
// sums with the limits. A silent partition counts with its last report, or as 0.
class UsageAggregator {
 public:
  explicit UsageAggregator(PartitionService& partition);
  UsageAggregator(const UsageAggregator&) = delete;
  ~UsageAggregator();

  // Keeps the volumes' paths and metrics current. Runs until it is cancelled.
  Task<void> run_background_work();

  // Errors: kInvalidArgument.
  Result<proto::ReportUsageResponse> add_report(const proto::ReportUsageRequest& request);
  // Errors: kUnavailable while the first reports are outstanding.
  Result<proto::VolumeStatusList> get_status(const proto::ListVolumesRequest& request) const;

 private:
  using CounterMap = std::map<UsageKey, UsageCounters>;
  // The value is the gauge's name.
  using GaugeSet = std::map<prometheus::Gauge*, const char*>;

  struct Report {
    uint64_t report_id = 0;
    CounterMap counters;
    std::map<VolumeId, uint64_t> preserved_bytes;
  };

  bool is_partial() const;
  // Has no effect unless the catalog has changed.
  void load_limits();
  void set_counters(Report& report, UsageKey key, UsageCounters counters);
  UsageCounters get_sum(UsageKey key) const;
  void compare_with_limits(UsageKey key);
  Task<void> track_paths();
  void export_metrics();
  void replace_gauges(GaugeSet gauges);

  PartitionService& partition_;
  Runtime& runtime_;
  const TimePoint start_time_;
  std::optional<uint64_t> catalog_change_count_;
  std::map<UsageKey, proto::QuotaLimits> limits_;
  std::set<UsageKey> limited_users_;
  // Identifies `limited_users_`.
  uint64_t catalog_token_;
  std::map<PartitionId, Report> reports_;
  CounterMap sums_;
  uint64_t total_inode_count_ = 0;
  ExceededQuotas exceeded_quotas_;
  std::map<VolumeId, std::string> paths_{{kRootVolumeId, "/"}};
  GaugeSet gauges_;
};

}  // namespace quorumfs
