#include <gmock/gmock.h>

#include "controller/node_administration.h"

namespace quorumfs {
namespace {

using testing::ElementsAre;
using testing::Pair;

class BackupRetentionTest : public testing::Test {
 protected:
  // Returns the map version of the backup.
  uint64_t create_backup() {
    proto::MapChange change;
    EXPECT_TRUE(plan_retention(map_, /*duration_seconds=*/60, change));
    apply_change(change);
    return map_.version();
  }

  void restore_backup(uint64_t map_version) {
    proto::MapChange change;
    plan_restoration(map_, map_version, change);
    apply_change(change);
  }

  std::vector<std::pair<uint64_t, uint64_t>> list_discarded_ranges() const {
    std::vector<std::pair<uint64_t, uint64_t>> ranges;
    for (const proto::VersionRange& range : map_.backup_retention().discarded_versions()) {
      ranges.emplace_back(range.begin(), range.end());
    }
    return ranges;
  }

 private:
  void apply_change(const proto::MapChange& change) {
    map_.set_version(map_.version() + 1);
    *map_.mutable_backup_retention() = change.backup_retention();
  }

  proto::ClusterMap map_;
};

TEST_F(BackupRetentionTest, RestoreOfOlderBackupReplacesLaterRanges) {
  const uint64_t first = create_backup();
  const uint64_t second = create_backup();
  const uint64_t third = create_backup();
  restore_backup(second);
  const uint64_t fourth = create_backup();
  EXPECT_THAT(list_discarded_ranges(), ElementsAre(Pair(third, third + 1)));
  restore_backup(first);
  EXPECT_THAT(list_discarded_ranges(), ElementsAre(Pair(second, fourth + 1)));
}

TEST_F(BackupRetentionTest, RangeLimitKeepsEveryDiscardedBackupDiscarded) {
  std::vector<uint64_t> discarded_versions;
  for (int i = 0; i < 2 * kMaxDiscardedRangeCount; ++i) {
    const uint64_t restored_version = create_backup();
    discarded_versions.push_back(create_backup());
    restore_backup(restored_version);
  }
  const auto ranges = list_discarded_ranges();
  EXPECT_EQ(ranges.size(), kMaxDiscardedRangeCount);
  for (const uint64_t version : discarded_versions) {
    EXPECT_THAT(ranges, testing::Contains(Pair(testing::Le(version), testing::Gt(version))));
  }
}

}  // namespace
}  // namespace quorumfs
