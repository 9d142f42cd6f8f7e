// One rack has 6 storage nodes, and six racks have 2 each.
#include "simulation/maintenance/maintenance_fixture.h"

namespace quorumfs {
namespace {

class RackTest : public MaintenanceFixture {
 protected:
  // Writes "file" while three nodes of small racks are down.
  RackTest() {
    options_.node.maintenance.is_compaction_enabled = false;
    options_.racks.resize(kMetadataNodeCount);
    for (int i = 0; i < 18; ++i) options_.racks.push_back(std::to_string(std::max(i / 2 - 2, 0)));
    start_cluster(18);
    crash_nodes(stopped_nodes_);
    simulator_.run_for(15s);
    append_to_file("file", 100'000);
  }

  int count_fragments_in_fullest_rack(const std::string& name) {
    std::map<std::string, int> counts;
    int highest_count = 0;
    for (const int node : get_shard_nodes(name)) {
      highest_count = std::max(highest_count, ++counts[options_.racks[node]]);
    }
    return highest_count;
  }

  void expect_report_and_correction() {
    simulator_.run_for(10s);
    ASSERT_EQ(count_fragments_in_fullest_rack("file"), 5);
    EXPECT_GT(get_status().misplaced_segment_count(), 0);
    start_nodes(stopped_nodes_);
    EXPECT_TRUE(wait_until([&] { return get_status().misplaced_segment_count() == 0; }, 2min));
    EXPECT_EQ(count_fragments_in_fullest_rack("file"), 2);
    ASSERT_TRUE(is_ok(wait_for_backfill(1min)));
    crash_nodes({9, 10, 11, 12, 13, 14});
    EXPECT_TRUE(are_files_intact());
  }

  const std::vector<int> stopped_nodes_{15, 17, 19};
};

TEST_F(RackTest, WriterLeavesAMisplacedSegmentWhenNodesReturn) {
  start_nodes(stopped_nodes_);
  simulator_.run_for(5s);
  append_to_file("new", 100'000);
  EXPECT_NE(get_inspection("new").extents[0].segment_id(),
            get_inspection("file").extents[0].segment_id());
  EXPECT_EQ(count_fragments_in_fullest_rack("new"), 2);
}

TEST_F(RackTest, OpenSegmentIsReportedAndCorrected) { expect_report_and_correction(); }

TEST_F(RackTest, SealedSegmentIsReportedAndCorrectedByANewLeader) {
  get_value(run_reclamation());
  const int leader =
      get_leader_index(get_segment_owner(get_inspection("file").extents[0].segment_id()));
  crash_nodes({leader});
  start_nodes({leader});
  expect_report_and_correction();
}

}  // namespace
}  // namespace quorumfs
