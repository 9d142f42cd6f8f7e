#include "metadata/volumes/usage_aggregator.h"

#include <absl/strings/escaping.h>
#include <google/protobuf/stubs/common.h>

#include "io/runtime/task_scope.h"
#include "metadata/snapshots/snapshot_schedule.h"
#include "protocol/directory_path_finder.h"

namespace quorumfs {
namespace {

// How long a new leader waits for the first report of every partition.
constexpr Duration kFirstReportTimeout = 10s;
constexpr Duration kExportInterval = 1s;
// A rename of a volume's ancestor does not change the catalog.
constexpr Duration kPathLifetime = 30s;

// One label that is not UTF-8 would make Prometheus reject the whole scrape.
std::string make_path_label(const std::string& path) {
  return google::protobuf::internal::IsStructurallyValidUTF8(path) ? path : absl::CHexEscape(path);
}

}  // namespace

UsageAggregator::UsageAggregator(PartitionService& partition)
    : partition_(partition),
      runtime_(partition.get_runtime()),
      start_time_(runtime_.get_time()),
      catalog_token_(runtime_.get_random() | 1) {}

UsageAggregator::~UsageAggregator() { replace_gauges({}); }

Task<void> UsageAggregator::run_background_work() {
  TaskScope tasks(runtime_);
  tasks.spawn(track_paths());
  while (true) {
    co_await runtime_.sleep_for(kExportInterval);
    export_metrics();
  }
}

Result<proto::ReportUsageResponse> UsageAggregator::add_report(
    const proto::ReportUsageRequest& request) {
  if (request.partition_id() >= kMaxPartitionCount || request.report_id() == 0) {
    return make_error(ErrorCode::kInvalidArgument, "invalid report: partition_id={} report_id={}",
                      request.partition_id(), request.report_id());
  }
  load_limits();
  proto::ReportUsageResponse response;
  response.set_catalog_token(catalog_token_);
  if (request.catalog_token() != catalog_token_) {
    for (const UsageKey& key : limited_users_) key.copy_to_proto(*response.add_limited_users());
    return response;
  }
  const auto previous = reports_.find(request.partition_id());
  if (request.base_report_id() != 0 &&
      (previous == reports_.end() || previous->second.report_id != request.base_report_id())) {
    return response;
  }

  Report& report = reports_[request.partition_id()];
  report.report_id = request.report_id();
  while (request.base_report_id() == 0 && !report.counters.empty()) {
    set_counters(report, report.counters.begin()->first, {});
  }
  for (const proto::UsageRow& row : request.rows()) {
    set_counters(report, UsageKey::from_proto(row), UsageCounters::from_proto(row));
  }
  report.preserved_bytes.clear();
  for (const proto::UsageRow& row : request.preserved_rows()) {
    report.preserved_bytes[row.volume_id()] = row.byte_count();
  }
  response.set_is_accepted(true);
  response.set_is_partial(is_partial());
  *response.mutable_exceeded_quotas() = make_exceeded_quota_list(exceeded_quotas_);
  return response;
}

Result<proto::VolumeStatusList> UsageAggregator::get_status(
    const proto::ListVolumesRequest& request) const {
  QFS_RETURN_IF_ERROR(partition_.get_tables().check_feature(kVolumesFeature));
  if (is_partial()) {
    return make_error(ErrorCode::kUnavailable, "only {} partitions have reported their usage",
                      reports_.size());
  }
  proto::VolumeStatusList list;
  list.set_total_inode_count(total_inode_count_);
  std::map<VolumeId, uint64_t> preserved_bytes;
  for (const auto& [partition_id, report] : reports_) {
    for (const auto& [volume_id, byte_count] : report.preserved_bytes)
      preserved_bytes[volume_id] += byte_count;
  }
  for (const proto::VolumeRecord* record :
       partition_.get_tables().catalog.select_records(request)) {
    proto::VolumeStatus& status = *list.add_volumes();
    *status.mutable_record() = *record;
    status.mutable_record()->clear_user_limits();
    get_sum({record->volume_id()}).copy_to_proto(status);
    summarize_snapshots(partition_.get_tables().snapshot_catalog.get_list(record->volume_id()),
                        status);
    status.set_preserved_bytes(preserved_bytes[record->volume_id()]);
    if (const auto path = paths_.find(record->volume_id()); path != paths_.end()) {
      status.set_path(path->second);
    }
  }
  return list;
}

bool UsageAggregator::is_partial() const {
  const uint32_t partition_count =
      partition_.get_context().cluster_view.get_map()->partition_count();
  return (partition_count == 0 || reports_.size() < partition_count) &&
         runtime_.get_time() < start_time_ + kFirstReportTimeout;
}

void UsageAggregator::load_limits() {
  const VolumeCatalog& catalog = partition_.get_tables().catalog;
  if (catalog_change_count_ == catalog.get_change_count()) return;
  catalog_change_count_ = catalog.get_change_count();
  limits_.clear();
  exceeded_quotas_.clear();
  const std::set<UsageKey> previous_users = std::exchange(limited_users_, {});
  for (const auto& [volume_id, record] : catalog.get_records()) {
    limits_[{volume_id}] = record.limits();
    for (const proto::UserLimits& user : record.user_limits()) {
      limits_[{volume_id, user.uid()}] = user.limits();
      limited_users_.insert({volume_id, user.uid()});
    }
  }
  for (const auto& [key, limits] : limits_) compare_with_limits(key);
  if (limited_users_ != previous_users) catalog_token_ = runtime_.get_random() | 1;
}

void UsageAggregator::set_counters(Report& report, UsageKey key, UsageCounters counters) {
  UsageCounters difference = counters;
  difference -= std::exchange(report.counters[key], counters);
  if (counters == UsageCounters()) report.counters.erase(key);
  UsageCounters& sum = sums_[key];
  sum += difference;
  if (sum == UsageCounters()) sums_.erase(key);
  if (!key.uid) total_inode_count_ += difference.inode_count;
  compare_with_limits(key);
}

UsageCounters UsageAggregator::get_sum(UsageKey key) const {
  const auto found = sums_.find(key);
  return found == sums_.end() ? UsageCounters() : found->second;
}

void UsageAggregator::compare_with_limits(UsageKey key) {
  const auto found = limits_.find(key);
  if (found == limits_.end()) return;
  const proto::QuotaLimits& limits = found->second;
  const UsageCounters sum = get_sum(key);
  const bool is_byte_limit = limits.has_byte_count() && sum.byte_count >= limits.byte_count();
  if (is_byte_limit || (limits.has_inode_count() && sum.inode_count >= limits.inode_count())) {
    exceeded_quotas_[key] = is_byte_limit;
  } else {
    exceeded_quotas_.erase(key);
  }
}

Task<void> UsageAggregator::track_paths() {
  DirectoryPathFinder finder(partition_.get_context().group_client);
  while (true) {
    const uint64_t change_count = partition_.get_tables().catalog.get_change_count();
    std::vector<VolumeId> volume_ids;
    for (const auto& [volume_id, record] : partition_.get_tables().catalog.get_records()) {
      if (volume_id != kRootVolumeId) volume_ids.push_back(volume_id);
    }
    const Result<std::vector<std::string>> paths = co_await finder.find_paths(volume_ids);
    if (paths) {
      paths_.erase(paths_.upper_bound(kRootVolumeId), paths_.end());
      for (size_t index = 0; index < paths->size(); ++index)
        paths_[volume_ids[index]] = (*paths)[index];
    }
    const TimePoint expiry_time = runtime_.get_time() + kPathLifetime;
    do {
      co_await runtime_.sleep_for(kExportInterval);
    } while (paths && runtime_.get_time() < expiry_time &&
             partition_.get_tables().catalog.get_change_count() == change_count);
  }
}

void UsageAggregator::export_metrics() {
  GaugeSet gauges;
  const proto::VolumeStatusList list = get_status({}).value_or(proto::VolumeStatusList());
  for (const proto::VolumeStatus& status : list.volumes()) {
    const prometheus::Labels labels{{"volume_id", std::to_string(status.record().volume_id())},
                                    {"path", make_path_label(status.path())}};
    const auto set_gauge = [&](const char* name, const char* help, uint64_t value) {
      prometheus::Gauge& gauge = runtime_.get_metrics().get_gauge(name, help, labels);
      gauge.Set(static_cast<double>(value));
      gauges[&gauge] = name;
    };
    set_gauge("volume_used_bytes", "Allocated bytes of the volume's files", status.byte_count());
    set_gauge("volume_used_inodes", "Inodes of the volume", status.inode_count());
    set_gauge("volume_preserved_bytes", "File data that only the volume's snapshots have",
              status.preserved_bytes());
    set_gauge("volume_snapshots", "Listed snapshots of the volume", status.snapshot_count());
    set_gauge("volume_damaged_snapshots",
              "Snapshots of the volume that a restore or recovery has damaged",
              status.damaged_snapshot_count());
    set_gauge("volume_newest_snapshot_time_seconds",
              "Unix time of the volume's newest snapshot, or 0",
              status.newest_snapshot_time_ns() / 1'000'000'000);
    set_gauge("volume_snapshot_interval_seconds",
              "Interval of the volume's most frequent schedule, or 0",
              status.snapshot_interval_seconds());
    const proto::QuotaLimits& limits = status.record().limits();
    if (limits.has_byte_count()) {
      set_gauge("volume_limit_bytes", "The volume's byte limit", limits.byte_count());
    }
    if (limits.has_inode_count()) {
      set_gauge("volume_limit_inodes", "The volume's inode limit", limits.inode_count());
    }
  }
  replace_gauges(std::move(gauges));
}

void UsageAggregator::replace_gauges(GaugeSet gauges) {
  for (const auto& [gauge, name] : gauges_) {
    if (!gauges.contains(gauge)) runtime_.get_metrics().remove_gauge(name, *gauge);
  }
  gauges_ = std::move(gauges);
}

}  // namespace quorumfs
