// The merging of files that have too few small extents for a hint.
#include "simulation/maintenance/maintenance_fixture.h"

namespace quorumfs {
namespace {

class AgedFileTest : public MaintenanceFixture {
 protected:
  static constexpr Duration kMergeAge = 20s;

  void SetUp() override {
    shorten_reclamation_delays();
    options_.partition_count = 1;
    options_.node.maintenance.sweep_period = 2 * kMergeAge;
    // No segment closes, so compaction joins no extents.
    options_.node.controller.epoch_interval = 100h;
  }

  size_t count_extents(const std::string& name) { return get_inspection(name).extents.size(); }
};

TEST_F(AgedFileTest, OnlyAgedFilesWithSmallExtentsAreRewrittenAndOnlyOnce) {
  start_cluster(kShardCount);
  create_file("busy");
  append_to_file("cache", 20'000, 8);
  append_to_file("frame", 400'000, 4);
  for (int second = 0; second < 25; ++second) {
    if (second == 15) {
      EXPECT_EQ(count_extents("cache"), 8);
      append_to_file("young", 20'000, 8);
    }
    write_file("busy", 0, 100'000);
    simulator_.run_for(1s);
  }
  EXPECT_EQ(count_extents("cache"), 1);
  EXPECT_EQ(count_extents("young"), 8);

  crash_nodes({get_leader_index(0)});
  simulator_.run_for(kMergeAge);
  EXPECT_EQ(count_extents("young"), 1);
  EXPECT_EQ(get_metric("compaction_written_bytes_total"), 2 * 8 * 20'000);
  EXPECT_TRUE(are_files_intact());
}

}  // namespace
}  // namespace quorumfs
