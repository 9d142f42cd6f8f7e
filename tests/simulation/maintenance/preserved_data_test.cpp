// The redundancy of file data that only a snapshot has.
#include "client/snapshots/snapshot_reader.h"
#include "client/snapshots/snapshots.h"
#include "simulation/maintenance/maintenance_fixture.h"

namespace quorumfs {
namespace {

class PreservedDataTest : public MaintenanceFixture {
 protected:
  void SetUp() override {
    shorten_reclamation_delays();
    start_cluster(kShardCount + 2);
    append_to_file("file", 200'000);
    get_value(wait_for_backfill(1min));
    nodes_ = get_shard_nodes("file");
    file_ = files_.at("file");
    get_value(run_as_administrator(create_snapshot(*administrator_, kRootVolumeId, "monday")));
    // A removed file would be retained for its readers.
    get_value(run_as_writer(writer_->set_attributes(file_.handle, {.size = 0})));
    get_value(run_reclamation());
  }

  // Only 8 of the original 14 nodes remain, so the read needs both relocated fragments.
  void expect_readable_after_four_more_losses() {
    get_value(wait_for_backfill(5min));
    crash_nodes({nodes_.begin() + 2, nodes_.begin() + 6});
    const SnapshotId snapshot_id = get_value(
        run_as_administrator(find_intact_snapshot(*administrator_, kRootVolumeId, "monday")));
    const SnapshotReader reader(*administrator_);
    const Buffer data = get_value(run_as_administrator(
        reader.read_file({{kRootVolumeId, snapshot_id}, file_.handle.inode_id}, 0, 1 << 20)));
    EXPECT_TRUE(data.get_view() == file_.contents);
  }

  std::vector<int> nodes_;
  ExpectedFile file_;
};

TEST_F(PreservedDataTest, DrainMovesItsFragments) {
  for (const int node : {nodes_[0], nodes_[1]}) {
    start_drain(node);
    ASSERT_TRUE(wait_until([&] { return count_segments(node) == 0; }, 5min));
    crash_nodes({node});
  }
  expect_readable_after_four_more_losses();
}

TEST_F(PreservedDataTest, RepairRebuildsItsLostFragments) {
  crash_nodes({nodes_[0], nodes_[1]});
  expect_readable_after_four_more_losses();
}

TEST_F(PreservedDataTest, ItsLossIsNotReportedAsThatOfTheLiveFile) {
  crash_nodes({nodes_.begin(), nodes_.begin() + 5});
  std::set<std::string> kinds;
  for (const auto& [identity, problem] : check_consistency().problems) kinds.insert(problem.kind);
  EXPECT_EQ(kinds, (std::set<std::string>{"unavailable_range", "unreadable_snapshot_file"}));
}

}  // namespace
}  // namespace quorumfs
