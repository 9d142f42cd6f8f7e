#include "controller/retention_planning.h"

#include <utility>

#include "cluster/backup_retention.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxBackupNameLength = 40;

// Returns at most kMaxBackupNameLength bytes, and splits no UTF-8 character.
std::string truncate_backup_name(const std::string& name) {
  if (name.size() <= kMaxBackupNameLength) return name;
  constexpr std::string_view kEllipsis = "...";
  constexpr int kMaxContinuationByteCount = 3;
  size_t length = kMaxBackupNameLength - kEllipsis.size();
  for (int i = 0; i < kMaxContinuationByteCount && (name[length] & 0xc0) == 0x80; ++i) --length;
  return name.substr(0, length).append(kEllipsis);
}

proto::BackupRetention& plan_retained_backups(const proto::ClusterMap& map,
                                              const std::vector<proto::RetainedBackup>& backups,
                                              proto::MapChange& change) {
  const proto::BackupRetention& current = map.backup_retention();
  proto::BackupRetention& retention = *change.mutable_backup_retention() = {};
  retention.set_clock_ms(current.clock_ms());
  for (const proto::RetainedBackup& backup : backups) {
    *retention.add_backups() = backup;
    retention.set_epoch(std::max(retention.epoch(), backup.epoch()));
    retention.set_duration_seconds(
        std::max(retention.duration_seconds(), backup.duration_seconds()));
    if (backup.backup_id() != 0) continue;
    retention.set_start_version(current.start_version());
    *retention.mutable_discarded_versions() = current.discarded_versions();
  }
  return retention;
}

}  // namespace

Result<void> plan_retention(const proto::ClusterMap& map, const proto::RetainDataRequest& request,
                            proto::MapChange& change) {
  const uint64_t duration_seconds = request.duration_seconds();
  if (duration_seconds > kMaxRetentionSeconds) {
    return make_error(ErrorCode::kInvalidArgument, "duration_seconds={} exceeds {}",
                      duration_seconds, kMaxRetentionSeconds);
  }
  const proto::BackupRetention& current = map.backup_retention();
  std::vector<proto::RetainedBackup> backups = list_retained_backups(current);
  auto backup = std::ranges::find(backups, request.backup_id(), &proto::RetainedBackup::backup_id);
  if (duration_seconds == 0) {
    if (backup != backups.end()) backups.erase(backup);
    if (!request.has_backup_id()) backups.clear();
    plan_retained_backups(map, backups, change);
    return {};
  }
  if (backup == backups.end()) {
    if (request.follows_snapshots()) {
      return make_error(ErrorCode::kConflict, "the retention ended during the backup");
    }
    if (backups.size() >= kMaxRetainedBackupCount) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "{} backups are retained, which is the limit; wait until one expires, or release them",
          backups.size());
    }
    backup = backups.emplace(backups.end());
    backup->set_backup_id(request.backup_id());
    backup->set_start_clock_ms(current.clock_ms());
  }
  // A segment may be opened one epoch ahead, and the epoch may advance before the snapshots.
  backup->set_epoch(map.epoch() + 2);
  backup->set_duration_seconds(duration_seconds);
  backup->set_name(truncate_backup_name(request.name()));
  backup->set_creation_time_ns(request.creation_time_ns());
  backup->set_expiry_clock_ms(current.clock_ms() + get_max_retention_clock_lag(current) / 1ms +
                              duration_seconds * 1000);
  backup->set_map_version(request.follows_snapshots() ? map.version() + 1 : UINT64_MAX);
  plan_retained_backups(map, backups, change);
  return {};
}

void plan_retention_clock(const proto::ClusterMap& map, TimePoint now, TimePoint& step_start_time,
                          proto::MapChange& change) {
  const proto::BackupRetention& current = map.backup_retention();
  const Duration step = get_retention_clock_step(current);
  if (current.epoch() == 0) step_start_time = now;
  if (now - step_start_time < step) return;
  const Duration elapsed = std::min<Duration>(now - std::exchange(step_start_time, now), 2 * step);
  const uint64_t clock_ms = current.clock_ms() + elapsed / 1ms;
  std::vector<proto::RetainedBackup> backups = list_retained_backups(current);
  std::erase_if(backups, [&](const auto& backup) { return backup.expiry_clock_ms() <= clock_ms; });
  plan_retained_backups(map, backups, change).set_clock_ms(clock_ms);
}

void plan_restoration(const proto::ClusterMap& map, uint64_t restored_backup_id,
                      uint64_t restored_map_version, proto::MapChange& change) {
  std::vector<proto::RetainedBackup> backups = list_retained_backups(map.backup_retention());
  std::erase_if(backups, [&](const proto::RetainedBackup& backup) {
    return backup.backup_id() != restored_backup_id && backup.map_version() > restored_map_version;
  });
  auto& ranges = *plan_retained_backups(map, backups, change).mutable_discarded_versions();
  if (restored_backup_id != 0) return;
  while (!ranges.empty() && ranges.rbegin()->begin() > restored_map_version) ranges.RemoveLast();
  proto::VersionRange& range = *ranges.Add();
  range.set_begin(restored_map_version + 1);
  range.set_end(map.version() + 1);
}

void plan_retention_for_recovery(const proto::ClusterMap& map, proto::MapChange& change) {
  std::vector<proto::RetainedBackup> backups = list_retained_backups(map.backup_retention());
  for (proto::RetainedBackup& backup : backups) backup.set_precedes_recovery(true);
  plan_retained_backups(map, backups, change);
}

}  // namespace quorumfs
