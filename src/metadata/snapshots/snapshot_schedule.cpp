#include "metadata/snapshots/snapshot_schedule.h"

#include <fmt/chrono.h>

namespace quorumfs {
namespace {

using Record = proto::SnapshotRecord;
using Changes = std::vector<proto::ChangeSnapshotsRequest>;

void plan_schedule(const proto::SnapshotList& list, uint32_t kept_count, const std::string& prefix,
                   const std::string& period_name, Changes& changes) {
  if (kept_count == 0) return;
  const auto add_change = [&](const std::string& name) -> proto::ChangeSnapshotsRequest& {
    proto::ChangeSnapshotsRequest& change = changes.emplace_back();
    change.set_volume_id(list.volume_id());
    change.set_name(name);
    change.set_is_scheduled(true);
    return change;
  };
  const std::string current_name = prefix + period_name;
  bool has_current_snapshot = false;
  uint32_t newer_count = 0;
  for (auto record = list.snapshots().rbegin(); record != list.snapshots().rend(); ++record) {
    has_current_snapshot |= record->name() == current_name && record->state() != Record::FAILED;
    if (record->state() != Record::LISTED || !record->is_scheduled() || record->is_damaged() ||
        !record->name().starts_with(prefix)) {
      continue;
    }
    if (newer_count++ >= kept_count && record->holders().empty()) {
      add_change(record->name()).mutable_delete_snapshot();
    }
  }
  if (!has_current_snapshot) add_change(current_name).mutable_create_snapshot();
}

}  // namespace

Changes plan_scheduled_changes(const proto::SnapshotList& list, int64_t time_ns) {
  const std::tm time = fmt::gmtime(time_ns / 1'000'000'000);
  Changes changes;
  plan_schedule(list, list.schedule().hourly_count(), "hourly-", fmt::format("{:%Y%m%dT%H}", time),
                changes);
  plan_schedule(list, list.schedule().daily_count(), "daily-", fmt::format("{:%Y%m%d}", time),
                changes);
  return changes;
}

void summarize_snapshots(const proto::SnapshotList& list, proto::VolumeStatus& status) {
  if (list.schedule().daily_count() > 0) status.set_snapshot_interval_seconds(24 * 3600);
  if (list.schedule().hourly_count() > 0) status.set_snapshot_interval_seconds(3600);
  for (const Record& record : list.snapshots()) {
    if (record.state() != Record::LISTED) continue;
    status.set_snapshot_count(status.snapshot_count() + 1);
    if (record.is_damaged()) {
      status.set_damaged_snapshot_count(status.damaged_snapshot_count() + 1);
    } else {
      status.set_newest_snapshot_time_ns(record.time_ns());
    }
  }
}

}  // namespace quorumfs
