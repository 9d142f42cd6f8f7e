#include <gtest/gtest.h>

#include <random>

#include "maintenance/operations/backup_references.h"
#include "metadata/segments/retention_scope_table.h"
#include "metadata/segments/segment_keys.h"
#include "metadata/state/keys.h"
#include "replication/memory_group_store.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

constexpr uint64_t kBackupId = 7;
constexpr PartitionId kOwner = 1;

class RetentionScopeTest : public testing::Test {
 protected:
  // Stores the scope of a backup that refers to a random half of `segment_count` segments. Returns
  // the number of unreferenced segments in the scope.
  int store_and_check_random_scope(uint32_t segment_count) {
    proto::KeyValueRecordList page;
    std::set<SegmentId> referenced_ids;
    for (uint32_t counter = 0; counter < segment_count; ++counter) {
      const SegmentId segment_id = make_segment_id(kOwner, 1, counter);
      proto::SegmentRecord segment;
      segment.mutable_layout()->set_segment_id(segment_id);
      proto::KeyValueRecord& record = *page.add_records();
      record.set_key(encode_key(keys::kSegmentTag, segment_id));
      record.set_value(segment.SerializeAsString());
      if (random_engine_() % 2 == 0) continue;
      page.add_records()->set_key(encode_key(keys::kReferenceTag, segment_id));
      referenced_ids.insert(segment_id);
    }
    BackupReferences references;
    references.add_page(page.records());
    const proto::RetentionScope scope = references.make_scope(kBackupId, kOwner);
    EXPECT_TRUE(is_ok(RetentionScopeTable::validate_scope(scope)));
    table_.put_scope(scope);
    int unreferenced_count = 0;
    // The last ids belong to segments that are opened after the backup.
    for (uint32_t counter = 0; counter < segment_count + 3; ++counter) {
      const SegmentId segment_id = make_segment_id(kOwner, 1, counter);
      const bool is_in_scope = table_.may_refer_to_segment(kBackupId, segment_id);
      EXPECT_TRUE(is_in_scope || !referenced_ids.contains(segment_id)) << counter;
      if (is_in_scope && !referenced_ids.contains(segment_id)) ++unreferenced_count;
    }
    return unreferenced_count;
  }

  std::mt19937 random_engine_{1};
  MemoryGroupStore store_;
  RetentionScopeTable table_{store_};
};

TEST_F(RetentionScopeTest, ScopeHasExactlyTheReferencedSegments) {
  for (uint32_t i = 0; i < 500; ++i) EXPECT_EQ(store_and_check_random_scope(i % 20), 0);
}

TEST_F(RetentionScopeTest, ScopeAtTheRangeLimitHasAllReferencedSegments) {
  EXPECT_GT(store_and_check_random_scope(8 * RetentionScopeTable::kMaxRangeCount), 0);
}

TEST_F(RetentionScopeTest, HolderWithoutAScopeMayReferToEverySegment) {
  store_and_check_random_scope(0);
  EXPECT_TRUE(table_.may_refer_to_segment(kBackupId + 1, 1));
  table_.erase_scope(kBackupId);
  EXPECT_TRUE(table_.may_refer_to_segment(kBackupId, 1));
  EXPECT_TRUE(table_.list_holder_ids().empty());
}

TEST_F(RetentionScopeTest, MalformedScopeIsRefused) {
  proto::RetentionScope scope;
  EXPECT_FALSE(RetentionScopeTable::validate_scope(scope));
  scope.set_holder_id(kBackupId);
  scope.add_first_segment_ids(5);
  EXPECT_FALSE(RetentionScopeTable::validate_scope(scope));
  scope.add_last_segment_ids(4);
  EXPECT_FALSE(RetentionScopeTable::validate_scope(scope));
}

}  // namespace
}  // namespace quorumfs
