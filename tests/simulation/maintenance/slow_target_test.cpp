// Backfill onto one of 14 storage nodes whose link or disk has little throughput.
#include "simulation/maintenance/maintenance_fixture.h"

namespace quorumfs {
namespace {

class SlowTargetTest : public MaintenanceFixture {
 protected:
  static constexpr int kNodeIndex = kMetadataNodeCount;

  // Returns the time by which backfill must have finished.
  TimePoint write_segments_while_node_is_down(int segment_count, size_t length, int write_count) {
    // A rewrite would complete the files without backfill.
    options_.node.maintenance.is_compaction_enabled = false;
    start_cluster(kShardCount);
    crash_nodes({kNodeIndex});
    for (int index = 0; index < segment_count; ++index) {
      // Each client opens its own segment.
      writer_.reset();
      writer_ = cluster_->connect_client("writer");
      append_to_file(std::to_string(index % 8), length, write_count);
    }
    const TimePoint deadline = simulator_.get_time() + 10min;
    start_nodes({kNodeIndex});
    return deadline;
  }

  void expect_four_losses_survived_at(TimePoint time) {
    simulator_.run_for(time - simulator_.get_time());
    crash_nodes({kNodeIndex + 1, kNodeIndex + 2, kNodeIndex + 3, kNodeIndex + 4});
    cluster_->get_host(kNodeIndex).get_inbound_link().set_limits({});
    SimulatedResource& queue = cluster_->get_host(kNodeIndex).get_disk().get_queue();
    const Duration backlog = queue.enqueue_operation(simulator_.get_time(), 0);
    queue.set_limits({});
    // Reads need this disk to be idle. Nine nodes cannot rebuild anything meanwhile.
    simulator_.run_for(backlog + 20s);
    EXPECT_TRUE(are_files_intact());
  }
};

TEST_F(SlowTargetTest, BackfillUsesALinkOfFiveMegabitsPerSecond) {
  const TimePoint deadline = write_segments_while_node_is_down(8, 4 << 20, /*write_count=*/4);
  cluster_->get_host(kNodeIndex).get_inbound_link().set_limits({.bytes_per_second = 5e6 / 8});
  expect_four_losses_survived_at(deadline);
}

TEST_F(SlowTargetTest, BackfillUsesADiskThatServesOneOperationAtATime) {
  const TimePoint deadline = write_segments_while_node_is_down(800, 1000, /*write_count=*/1);
  SimulatedResource& queue = cluster_->get_host(kNodeIndex).get_disk().get_queue();
  queue.set_limits({.operation_duration = 1500ms});
  simulator_.run_for(deadline - simulator_.get_time());
  // Later backfill waits for this backlog in each of its disk operations.
  EXPECT_LT(to_seconds(queue.enqueue_operation(simulator_.get_time(), 0)), 120);
  expect_four_losses_survived_at(deadline);
}

}  // namespace
}  // namespace quorumfs
