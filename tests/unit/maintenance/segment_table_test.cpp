#include "metadata/segments/segment_table.h"

#include <gmock/gmock.h>

#include "common/range_set.h"
#include "common/stripe_geometry.h"
#include "maintenance/health/suspect_node_index.h"
#include "metadata/segments/segment_layout.h"
#include "metadata/segments/segment_service.h"
#include "replication/memory_group_store.h"

namespace quorumfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr PartitionId kPartitionId = 3;
constexpr NodeId kSpareNodeId = 100;

class SegmentTableTest : public testing::Test {
 protected:
  // Shard index i is on node i + 1.
  SegmentId open_segment(Epoch epoch) {
    proto::SegmentCommand command;
    command.mutable_open_segment()->set_min_epoch(epoch);
    for (NodeId node_id = 1; node_id <= kShardCount; ++node_id) {
      command.mutable_open_segment()->add_node_ids(node_id);
    }
    proto::OpenSegmentResponse response;
    response.ParseFromString(table_.apply_command(command.SerializeAsString(), {++log_index_}));
    return response.segment_id();
  }

  void apply_update(SegmentId segment_id,
                    const std::function<void(proto::SegmentUpdate&)>& set_change) {
    proto::SegmentCommand command;
    set_change(*command.add_updates() = make_segment_update(segment_id));
    table_.apply_command(command.SerializeAsString(), {++log_index_});
  }

  void add_location(SegmentId segment_id, uint32_t shard_index, NodeId node_id) {
    apply_update(segment_id, [&](auto& update) {
      *update.mutable_add_location() = make_location(shard_index, node_id);
    });
  }

  void seal_segment(const proto::SegmentRecord& checked) {
    apply_update(checked.layout().segment_id(), [&](auto& update) {
      *update.mutable_seal()->mutable_ranges() = RangeSet({0, 100}).to_proto();
      *update.mutable_seal()->mutable_checked_locations() = checked.layout().locations();
      update.mutable_seal()->set_resolved_damage_stamp(checked.damage_stamp());
    });
  }

  void record_usage(SegmentId segment_id, uint64_t live_bytes, uint64_t mark_stamp) {
    apply_update(segment_id, [&](auto& update) {
      update.mutable_record_usage()->set_live_bytes(live_bytes);
      update.mutable_record_usage()->set_mark_stamp(mark_stamp);
      update.mutable_record_usage()->set_is_compaction_candidate(live_bytes > 0);
    });
  }

  proto::SegmentRecord get_record(SegmentId segment_id) {
    return table_.find_segment(segment_id).value();
  }

  MemoryGroupStore store_;
  SegmentTable table_{kPartitionId, store_};
  uint64_t log_index_ = 0;
};

TEST_F(SegmentTableTest, IdsIncreaseEvenIfARequestHasAnOlderEpoch) {
  EXPECT_EQ(open_segment(5), make_segment_id(kPartitionId, 5, 0));
  EXPECT_EQ(open_segment(4), make_segment_id(kPartitionId, 5, 1));
  table_.raise_epoch(9);
  EXPECT_EQ(open_segment(6), make_segment_id(kPartitionId, 9, 0));
}

TEST_F(SegmentTableTest, AbsenceProvesDeletionOnlyForAllocatedIds) {
  const SegmentId segment_id = open_segment(2);
  EXPECT_FALSE(table_.is_reclaimed(segment_id));
  apply_update(segment_id, [](auto& update) { update.mutable_delete_segment(); });
  EXPECT_TRUE(table_.is_reclaimed(segment_id));
  EXPECT_FALSE(table_.is_reclaimed(segment_id + 1));
  EXPECT_FALSE(table_.is_reclaimed(make_segment_id(kPartitionId, 3, 0)));
  EXPECT_FALSE(table_.is_reclaimed(make_segment_id(kPartitionId - 1, 1, 0)));
}

TEST_F(SegmentTableTest, DeletionLeavesOnlyTheHeader) {
  const SegmentId segment_id = open_segment(1);
  add_location(segment_id, 0, kSpareNodeId);
  record_usage(segment_id, 10, 0);
  apply_update(segment_id, [](auto& update) { update.mutable_delete_segment(); });
  apply_update(segment_id, [](auto& update) { update.mutable_request_mark(); });
  EXPECT_EQ(store_.get_records().size(), 1);
  EXPECT_EQ(table_.get_header().segment_count(), 0);
}

TEST_F(SegmentTableTest, NodeNeverGetsASecondShardIndex) {
  const SegmentId segment_id = open_segment(1);
  add_location(segment_id, 0, 2);
  EXPECT_EQ(get_record(segment_id).layout().locations_size(), kShardCount);
}

TEST_F(SegmentTableTest, OldLocationStaysUntilTheSealAndIsNeverUsedAgain) {
  const SegmentId segment_id = open_segment(1);
  add_location(segment_id, 0, kSpareNodeId);
  EXPECT_EQ(get_primary_node(get_record(segment_id).layout(), 0), kSpareNodeId);
  EXPECT_THAT(table_.list_node_segments(1, 0, 10), ElementsAre(segment_id));

  seal_segment(get_record(segment_id));
  EXPECT_THAT(table_.list_node_segments(1, 0, 10), IsEmpty());
  EXPECT_THAT(table_.list_pending_segments(0, 10), IsEmpty());
  add_location(segment_id, 0, 1);
  EXPECT_EQ(get_primary_node(get_record(segment_id).layout(), 0), kSpareNodeId);
  add_location(segment_id, 5, 1);
  EXPECT_EQ(get_primary_node(get_record(segment_id).layout(), 5), 1);
  EXPECT_THAT(table_.list_pending_segments(0, 10), ElementsAre(segment_id));
}

TEST_F(SegmentTableTest, SealOfAnOlderLayoutDoesNothing) {
  const SegmentId segment_id = open_segment(1);
  const proto::SegmentRecord checked = get_record(segment_id);
  add_location(segment_id, 0, kSpareNodeId);
  seal_segment(checked);
  EXPECT_FALSE(get_record(segment_id).is_sealed());
  EXPECT_EQ(get_record(segment_id).layout().locations_size(), kShardCount + 1);
}

TEST_F(SegmentTableTest, DamageReportedDuringACheckSurvivesItsSeal) {
  const SegmentId segment_id = open_segment(1);
  const proto::SegmentRecord checked = get_record(segment_id);
  apply_update(segment_id, [](auto& update) { update.mutable_report_damage(); });
  seal_segment(checked);
  EXPECT_THAT(table_.list_pending_segments(0, 10), ElementsAre(segment_id));
  seal_segment(get_record(segment_id));
  EXPECT_THAT(table_.list_pending_segments(0, 10), IsEmpty());
}

TEST_F(SegmentTableTest, MarkRequestedDuringAMarkSurvivesItsResult) {
  const SegmentId segment_id = open_segment(1);
  const uint64_t first_stamp = table_.list_mark_requests(0, 10).at(0).stamp;
  apply_update(segment_id, [](auto& update) { update.mutable_request_mark(); });
  record_usage(segment_id, 10, first_stamp);
  record_usage(segment_id, 10, table_.list_mark_requests(0, 10).at(0).stamp);
  EXPECT_THAT(table_.list_mark_requests(0, 10), IsEmpty());
}

TEST_F(SegmentTableTest, AdoptionFollowsTwoNodesThatExchangedShardIndexes) {
  const SegmentId segment_id = open_segment(1);
  seal_segment(get_record(segment_id));
  apply_update(segment_id,
               [](auto& update) { *update.mutable_adopt_location() = make_location(0, 2); });
  EXPECT_GT(get_primary_node(get_record(segment_id).layout(), 1), kSpareNodeId);
  apply_update(segment_id,
               [](auto& update) { *update.mutable_adopt_location() = make_location(1, 1); });

  const proto::SegmentLayout layout = get_record(segment_id).layout();
  EXPECT_EQ(layout.locations_size(), kShardCount);
  EXPECT_EQ(get_primary_node(layout, 0), 2);
  EXPECT_EQ(get_primary_node(layout, 1), 1);
  EXPECT_EQ(table_.get_nodes().size(), kShardCount);
  EXPECT_THAT(table_.list_pending_segments(0, 10), ElementsAre(segment_id));
}

TEST_F(SegmentTableTest, RetiredLocationIsNotAdopted) {
  const SegmentId segment_id = open_segment(1);
  add_location(segment_id, 0, kSpareNodeId);
  seal_segment(get_record(segment_id));
  apply_update(segment_id,
               [](auto& update) { *update.mutable_adopt_location() = make_location(0, 1); });
  EXPECT_EQ(get_primary_node(get_record(segment_id).layout(), 0), kSpareNodeId);
}

TEST_F(SegmentTableTest, SuspectNodeIndexFollowsChangesDuringAndAfterItsLoad) {
  constexpr size_t kSegmentCount = 5000;
  std::vector<SegmentId> segment_ids(kSegmentCount);
  for (SegmentId& segment_id : segment_ids) segment_id = open_segment(1);
  SuspectNodeIndex index(table_);
  index.select_nodes({1, 2, kSpareNodeId});
  ASSERT_FALSE(index.load_entries());
  for (const SegmentId segment_id : {segment_ids.front(), segment_ids.back()}) {
    apply_update(segment_id, [](auto& update) { update.mutable_delete_segment(); });
  }
  add_location(segment_ids[1], 0, kSpareNodeId);
  while (!index.load_entries()) continue;
  EXPECT_EQ(index.get_entries().at(segment_ids[1]).primary_nodes,
            index.get_node_mask(2) | index.get_node_mask(kSpareNodeId));
  seal_segment(*table_.find_segment(segment_ids[1]));

  const auto& entries = index.get_entries();
  EXPECT_EQ(entries.size(), kSegmentCount - 2);
  EXPECT_EQ(entries.at(segment_ids[1]).nodes,
            index.get_node_mask(2) | index.get_node_mask(kSpareNodeId));
  EXPECT_EQ(entries.at(segment_ids[4500]).nodes, index.get_node_mask(1) | index.get_node_mask(2));

  index.select_nodes({kSpareNodeId, kSpareNodeId + 1});
  EXPECT_TRUE(index.load_entries());
  EXPECT_EQ(entries.size(), 1);
  EXPECT_EQ(entries.at(segment_ids[1]).nodes, index.get_node_mask(kSpareNodeId));
}

}  // namespace
}  // namespace quorumfs
