// Retention periods are measured on BackupRetention.clock_ms. The controller's leader advances it
// in steps, by the monotonic time for which it has led, so a wall clock that jumps ends no period.
#pragma once

#include <algorithm>
#include <vector>

#include "common/ids.h"
#include "common/time.h"
#include "proto/cluster.pb.h"
#include "proto/segments.pb.h"

namespace quorumfs {

// Returns the shortest step of the clock. The longest is twice that.
inline Duration get_retention_clock_step(const proto::BackupRetention& retention) {
  return std::chrono::seconds(std::clamp<uint64_t>(retention.duration_seconds() / 100, 1, 60));
}

// A reading of the clock lacks at most one step that is being replicated and one that has not
// ended.
inline Duration get_max_retention_clock_lag(const proto::BackupRetention& retention) {
  return 4 * get_retention_clock_step(retention);
}

// Releases up to 0.4 stored one period for all backups, which becomes the record with backup_id 0.
inline std::vector<proto::RetainedBackup> list_retained_backups(
    const proto::BackupRetention& retention) {
  if (retention.epoch() == 0 || !retention.backups().empty()) {
    return {retention.backups().begin(), retention.backups().end()};
  }
  proto::RetainedBackup backup;
  backup.set_epoch(retention.epoch());
  backup.set_duration_seconds(retention.duration_seconds());
  backup.set_expiry_clock_ms(retention.expiry_clock_ms() +
                             get_max_retention_clock_lag(retention) / 1ms);
  return {backup};
}

inline bool is_backup_retained(const proto::BackupRetention& retention, uint64_t backup_id) {
  return std::ranges::count(list_retained_backups(retention), backup_id,
                            &proto::RetainedBackup::backup_id) > 0;
}

// Returns the ids of the retained backups that may have been taken while files referred to the
// segment. list_segment_holders() narrows them down.
inline std::vector<uint64_t> list_backups_during_segment_lifetime(
    const proto::SegmentRecord& record, const proto::BackupRetention& retention,
    bool are_fragments_deleted) {
  const auto is_during_lifetime = [&](const proto::RetainedBackup& backup) {
    if (get_segment_epoch(record.layout().segment_id()) > backup.epoch()) return false;
    if (!record.is_retained()) return true;
    // Backup 0 stands for many backups, and outlives those that refer to the segment. So a restore
    // can bring back the record of a segment that an earlier release has reclaimed.
    const uint64_t expiry_clock_ms = record.retained_since_clock_ms() +
                                     backup.duration_seconds() * 1000 +
                                     get_max_retention_clock_lag(retention) / 1ms;
    if (backup.backup_id() == 0 &&
        (are_fragments_deleted || retention.clock_ms() >= expiry_clock_ms))
      return false;
    return backup.start_clock_ms() <= record.retained_since_clock_ms();
  };
  std::vector<uint64_t> backup_ids;
  for (const proto::RetainedBackup& backup : list_retained_backups(retention)) {
    if (is_during_lifetime(backup)) backup_ids.push_back(backup.backup_id());
  }
  return backup_ids;
}

// Only a recovery loses the record of a segment that a retained backup refers to, so such a segment
// has at most this epoch.
inline Epoch get_last_epoch_retained_before_recovery(const proto::BackupRetention& retention) {
  Epoch epoch = 0;
  for (const proto::RetainedBackup& backup : list_retained_backups(retention)) {
    if (backup.precedes_recovery()) epoch = std::max(epoch, backup.epoch());
  }
  return epoch;
}

}  // namespace quorumfs
