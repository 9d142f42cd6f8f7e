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

  void run_with_context(const std::function<void(const LeaderContext&, SimulatedHost&)>& function) {
    const int leader_index = get_leader_index(0);
    SimulatedHost& host = cluster_->get_host(leader_index);
    const auto replica = cluster_->find_node(leader_index)->find_group_host()->find_replica(0);
    auto& partition = dynamic_cast<Partition&>(replica->get_state_machine());
    const auto client = cluster_->connect_client(host.get_name());
    GroupClient group_client(client->get_rpc_client(), client->get_cluster_view());
    SharedMaintenance shared(host, group_client, client->get_cluster_view());
    function(
        {host, client->get_rpc_client(), group_client, client->get_cluster_view(),
         options_.node.maintenance, shared, *replica, partition, partition.get_segment_table()},
        host);
  }

  // Runs a monitor until it has assessed `assessed_count` segments, and then destroys it. Returns
  // the most checks that started, and that were assessed, in one iteration of the loop.
  Counts run_monitor(Duration work_item_cost, int assessed_count) {
    Counts peaks;
    run_with_context([&](const LeaderContext& context, SimulatedHost& host) {
      host.get_processor_costs().work_item = work_item_cost;
      const Monitor monitor{context};
      Counts totals;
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
    });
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

// A new leader lists the segments of all unverified nodes at once.
TEST_F(SegmentMonitorTest, ConcurrentScansDelayOtherWorkByOnePage) {
  constexpr int kScanCount = 600;
  constexpr Duration kPageCost = 2ms;
  run_with_context([&](const LeaderContext& context, SimulatedHost& host) {
    int page_count = 0;
    const auto run_scan = [&]() -> Task<void> {
      co_await context.list_all_segments([&](SegmentId, size_t) {
        host.consume_processor_time(kPageCost);
        ++page_count;
        return std::vector<SegmentId>();
      });
    };
    TaskScope scans(host);
    for (int i = 0; i < kScanCount; ++i) scans.spawn(run_scan());
    int max_page_count = 0;
    int previous_count = 0;
    const auto have_scans_ended = [&] {
      max_page_count =
          std::max(max_page_count, page_count - std::exchange(previous_count, page_count));
      return page_count == kScanCount;
    };
    EXPECT_TRUE(simulator_.run_until(have_scans_ended, 10s));
    EXPECT_EQ(max_page_count, 1);
  });
}

}  // namespace
}  // namespace quorumfs
