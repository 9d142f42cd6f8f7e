#include "maintenance/repair/segment_monitor.h"

#include "protocol/segment_methods.h"
#include "simulation/maintenance/maintenance_fixture.h"

namespace quorumfs {
namespace {

// A second monitor on the leader of partition 0, which has kSegmentCount open segments.
class SegmentMonitorTest : public MaintenanceFixture {
 protected:
  static constexpr int kSegmentCount = 200;

  struct Counts {
    int started_count = 0;
    int assessed_count = 0;
  };

  struct Monitor {
    const LeaderContext context;
    SpaceMonitor space{context.runtime, context.view};
    EpochTracker epochs{context, space};
    FragmentSweeper sweeper{context};
    SegmentMonitor segments{context, epochs, sweeper};
  };

  SegmentMonitorTest() {
    start_cluster(kShardCount);
    proto::OpenSegmentRequest request;
    for (int i = 0; i < kShardCount; ++i) request.add_node_ids(get_node_id(kMetadataNodeCount + i));
    for (int i = 0; i < kSegmentCount; ++i) call_group(0, kOpenSegment, request);
  }

  // Runs a monitor until it has assessed `assessed_count` segments, and then destroys it. Returns
  // the most checks that started, and that were assessed, in one iteration of the loop.
  Counts run_monitor(Duration work_item_cost, int assessed_count) {
    const int leader_index = get_leader_index(0);
    SimulatedHost& host = cluster_->get_host(leader_index);
    host.get_processor_costs().work_item = work_item_cost;
    const auto replica = cluster_->find_node(leader_index)->find_group_host()->find_replica(0);
    auto& partition = dynamic_cast<Partition&>(replica->get_state_machine());
    const auto client = cluster_->connect_client(host.get_name());
    GroupClient group_client(client->get_rpc_client(), client->get_cluster_view());
    SharedMaintenance shared(host, group_client, client->get_cluster_view());
    const Monitor monitor{{host, client->get_rpc_client(), group_client, client->get_cluster_view(),
                           options_.node.maintenance, shared, *replica, partition,
                           partition.get_segment_table()}};
    Counts totals;
    Counts peaks;
    const auto update_counts = [&] {
      const Counts previous = std::exchange(totals, {});
      for (const auto& [segment_id, segment] : monitor.segments.get_tracked_segments()) {
        totals.started_count += !segment.is_check_requested;
        totals.assessed_count += segment.health.has_been_checked;
      }
      peaks = {std::max(peaks.started_count, totals.started_count - previous.started_count),
               std::max(peaks.assessed_count, totals.assessed_count - previous.assessed_count)};
      return totals.assessed_count >= assessed_count;
    };
    EXPECT_TRUE(simulator_.run_until(update_counts, 1s));
    return peaks;
  }
};

TEST_F(SegmentMonitorTest, ChecksShareAnIterationOnAFastProcessor) {
  const Counts peaks = run_monitor(/*work_item_cost=*/0us, kSegmentCount);
  EXPECT_EQ(peaks.started_count, kSegmentCount);
  EXPECT_EQ(peaks.assessed_count, kSegmentCount);
}

TEST_F(SegmentMonitorTest, ChecksSpreadOverIterationsOnASlowProcessor) {
  const Counts peaks = run_monitor(/*work_item_cost=*/50us, kSegmentCount);
  EXPECT_LT(peaks.started_count, kSegmentCount / 4);
  EXPECT_LT(peaks.assessed_count, kSegmentCount / 4);
}

TEST_F(SegmentMonitorTest, DestructionCancelsChecksThatWaitForAnIteration) {
  run_monitor(/*work_item_cost=*/50us, /*assessed_count=*/1);
  EXPECT_TRUE(is_ok(wait_for_backfill(1min)));
}

}  // namespace
}  // namespace quorumfs
