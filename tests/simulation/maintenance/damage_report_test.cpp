#include "client/data/segment_damage_reporter.h"
#include "protocol/segment_methods.h"
#include "simulation/maintenance/maintenance_fixture.h"

namespace quorumfs {
namespace {

using DamageReportTest = MaintenanceFixture;

TEST_F(DamageReportTest, ReportBehindMoreThanOneBatchIsDelivered) {
  shorten_reclamation_delays();
  start_cluster(kShardCount);
  append_to_file("file", 200'000);
  const auto get_segment_id = [&] { return get_inspection("file").extents[0].segment_id(); };
  const SegmentId segment_id = get_segment_id();
  SegmentDamageReporter reporter(simulator_.get_host("administrator"), *group_client_);
  for (int offset = 2 * kMaxSegmentBatchLength; offset >= 0; --offset) {
    reporter.report_damage(segment_id + offset, /*needs_rewrite=*/true);
  }
  EXPECT_TRUE(wait_until([&] { return get_segment_id() != segment_id; }, 1min));
}

TEST_F(DamageReportTest, DebtIsPaidWhileTheLeadersCannotReachTwoNodesThatAreUp) {
  start_cluster(kShardCount + 2);
  append_to_file("file", 200'000);
  const std::vector<int> nodes = get_shard_nodes("file");
  for (PartitionId partition_id = 0; partition_id < kPartitionCount; ++partition_id) {
    for (const int node : {nodes[0], nodes[1]}) {
      simulator_.block_both_directions(fmt::format("node.{}", get_leader_index(partition_id)),
                                       fmt::format("node.{}", node));
    }
  }
  for (int step = 0; step < 40; ++step) {
    append_to_file("file", 200'000);
    simulator_.run_for(20s);
    ASSERT_LT(get_status().oldest_debt_age_ms(), 10min / 1ms);
  }
}

}  // namespace
}  // namespace quorumfs
