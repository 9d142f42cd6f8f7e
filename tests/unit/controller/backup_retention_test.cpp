#include "cluster/backup_retention.h"

#include <gmock/gmock.h>

#include "controller/retention_planning.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

using testing::ElementsAre;

class BackupRetentionTest : public testing::Test {
 protected:
  Result<void> retain_data(uint64_t backup_id, uint64_t duration_seconds, bool follows_snapshots) {
    proto::RetainDataRequest request;
    request.set_backup_id(backup_id);
    request.set_duration_seconds(duration_seconds);
    request.set_follows_snapshots(follows_snapshots);
    proto::MapChange change;
    QFS_RETURN_IF_ERROR(plan_retention(map_, request, change));
    apply_change(change);
    if (!follows_snapshots) start_versions_[backup_id] = map_.version();
    return {};
  }

  void create_backup(uint64_t backup_id, uint64_t duration_seconds = 60) {
    for (const bool follows_snapshots : {false, true}) {
      EXPECT_TRUE(is_ok(retain_data(backup_id, duration_seconds, follows_snapshots)));
    }
  }

  void restore_backup(uint64_t backup_id) {
    proto::MapChange change;
    plan_restoration(map_, backup_id, start_versions_.at(backup_id), change);
    apply_change(change);
  }

  void advance_clock(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += 1s;
      proto::MapChange change;
      plan_retention_clock(map_, now_, step_start_time_, change);
      if (change.has_backup_retention()) apply_change(change);
    }
  }

  std::vector<uint64_t> list_backup_ids() const {
    std::vector<uint64_t> backup_ids;
    for (const auto& backup : list_retained_backups(map_.backup_retention()))
      backup_ids.push_back(backup.backup_id());
    return backup_ids;
  }

  proto::ClusterMap map_;
  // BackupHeader.map_version by backup id.
  std::map<uint64_t, uint64_t> start_versions_;

 private:
  void apply_change(const proto::MapChange& change) {
    map_.set_version(map_.version() + 1);
    *map_.mutable_backup_retention() = change.backup_retention();
  }

  TimePoint now_;
  TimePoint step_start_time_;
};

TEST_F(BackupRetentionTest, EachBackupExpiresAfterItsOwnDuration) {
  create_backup(1, 100);
  create_backup(2, 10);
  advance_clock(10s);
  EXPECT_THAT(list_backup_ids(), ElementsAre(1, 2));
  advance_clock(90s);
  create_backup(3, 10);
  EXPECT_THAT(list_backup_ids(), ElementsAre(1, 3));
  EXPECT_EQ(map_.backup_retention().duration_seconds(), 100);
  advance_clock(10s);
  EXPECT_THAT(list_backup_ids(), ElementsAre(3));
  EXPECT_EQ(map_.backup_retention().duration_seconds(), 10);
  advance_clock(10s);
  EXPECT_EQ(map_.backup_retention().epoch(), 0);
}

TEST_F(BackupRetentionTest, ReleaseOfTheVersion1BackupsKeepsTheOthers) {
  for (const uint64_t backup_id : {0, 1}) create_backup(backup_id);
  ASSERT_TRUE(is_ok(retain_data(0, 0, /*follows_snapshots=*/false)));
  EXPECT_THAT(list_backup_ids(), ElementsAre(1));
}

TEST_F(BackupRetentionTest, RestoreRemovesOnlyLaterBackups) {
  for (const uint64_t backup_id : {1, 2, 3}) create_backup(backup_id);
  restore_backup(2);
  create_backup(4);
  EXPECT_THAT(list_backup_ids(), ElementsAre(1, 2, 4));
  restore_backup(1);
  EXPECT_THAT(list_backup_ids(), ElementsAre(1));
}

TEST_F(BackupRetentionTest, RestoreRemovesBackupsThatStartedEarlierAndEndedLater) {
  ASSERT_TRUE(is_ok(retain_data(1, 60, /*follows_snapshots=*/false)));
  ASSERT_TRUE(is_ok(retain_data(2, 60, /*follows_snapshots=*/false)));
  create_backup(3);
  ASSERT_TRUE(is_ok(retain_data(1, 60, /*follows_snapshots=*/true)));
  restore_backup(3);
  EXPECT_THAT(list_backup_ids(), ElementsAre(3));
  EXPECT_TRUE(is_error(retain_data(2, 60, /*follows_snapshots=*/true), ErrorCode::kConflict));
}

TEST_F(BackupRetentionTest, FailedBackupReleasesOnlyItsOwnData) {
  for (const uint64_t backup_id : {1, 2}) create_backup(backup_id);
  ASSERT_TRUE(is_ok(retain_data(2, 0, /*follows_snapshots=*/false)));
  EXPECT_THAT(list_backup_ids(), ElementsAre(1));
}

TEST_F(BackupRetentionTest, PeriodOfAnEarlierReleaseEndsAtItsOwnExpiry) {
  proto::BackupRetention& retention = *map_.mutable_backup_retention();
  retention.set_epoch(3);
  retention.set_duration_seconds(100);
  retention.set_start_version(5);
  retention.set_expiry_clock_ms(100'000);
  map_.set_version(10);
  start_versions_[0] = 7;
  create_backup(1);
  restore_backup(0);
  create_backup(2, 199);
  restore_backup(2);
  advance_clock(100s);
  EXPECT_THAT(list_backup_ids(), ElementsAre(0, 2));
  EXPECT_EQ(retention.start_version(), 5);
  ASSERT_EQ(retention.discarded_versions_size(), 1);
  EXPECT_EQ(retention.discarded_versions(0).begin(), 8);
  advance_clock(10s);
  EXPECT_THAT(list_backup_ids(), ElementsAre(2));
}

}  // namespace
}  // namespace quorumfs
