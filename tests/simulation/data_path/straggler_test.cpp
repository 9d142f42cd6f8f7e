// Each defence against slow nodes, by itself. Latencies are in virtual time.
#include <gmock/gmock.h>

#include "simulation/data_path/fake_cluster.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

constexpr Duration kSlowDelay = 300ms;

SegmentId slow_down_members(FakeCluster& cluster, int count) {
  const SegmentId segment_id = cluster.warm_up().segment_id();
  for (int i = 0; i < count; ++i) cluster.get_holder(segment_id, i).disk_delay = kSlowDelay;
  return segment_id;
}

Duration measure_write(FakeCluster& cluster) {
  get_value(cluster.write_data(cluster.generate_data(13'000)));
  return cluster.last_latency;
}

TEST(StragglerTest, OneSlowNodeDelaysWritesOnlyWithoutQuorum) {
  for (const bool use_write_quorum : {false, true}) {
    FakeCluster cluster(
        40,
        {.use_write_quorum = use_write_quorum, .use_avoidance = false, .use_hedged_writes = false});
    slow_down_members(cluster, 1);
    for (int i = 0; i < 3; ++i) EXPECT_EQ(measure_write(cluster) < 1ms, use_write_quorum);
  }
}

TEST(StragglerTest, AvoidanceAloneDelaysOnlyTheFirstWrite) {
  FakeCluster cluster(40, {.use_hedged_writes = false});
  slow_down_members(cluster, 3);
  EXPECT_GE(measure_write(cluster), kSlowDelay);
  EXPECT_LT(measure_write(cluster), 1ms);
  EXPECT_EQ(cluster.data_path->get_slow_nodes().size(), 3);
  for (const auto& node : cluster.nodes) node->disk_delay = 100us;
  cluster.simulator.run_for(3s);
  EXPECT_THAT(cluster.data_path->get_slow_nodes(), testing::IsEmpty());
}

TEST(StragglerTest, WriteWithThreeSlowMembersWaitsOnlyForNewSegment) {
  FakeCluster cluster(40);
  slow_down_members(cluster, 3);
  EXPECT_LT(measure_write(cluster), 60ms);
  EXPECT_EQ(cluster.get_metric("client_hedged_writes_total"), 1);
  EXPECT_EQ(cluster.get_metric("client_hedged_write_wins_total"), 1);
}

TEST(StragglerTest, OneSlowMemberIsReplacedAfterSomeSecondsAndTwoAtOnce) {
  for (const int slow_count : {1, 2}) {
    FakeCluster cluster(40);
    const SegmentId segment_id = slow_down_members(cluster, slow_count);
    const TimePoint start_time = cluster.simulator.get_time();
    while (cluster.warm_up().segment_id() == segment_id) {
      ASSERT_LT(cluster.last_latency, 1ms);
      ASSERT_LT(cluster.simulator.get_time() - start_time, slow_count == 1 ? 10s : 300ms);
    }
    EXPECT_EQ(cluster.simulator.get_time() - start_time > 2s, slow_count == 1);
    const uint64_t request_count = cluster.get_holder(segment_id, 0).write_request_count;
    for (int i = 0; i < 600; ++i) cluster.warm_up();
    EXPECT_EQ(cluster.get_holder(segment_id, 0).write_request_count, request_count);
    EXPECT_EQ(cluster.directory.open_count, 2);
  }
}

// Each of its responses is only five times as late as those of its peers.
TEST(StragglerTest, ModeratelySlowMemberOfABusyClusterIsReplaced) {
  FakeCluster cluster(40);
  const SegmentId segment_id = cluster.warm_up().segment_id();
  for (const auto& node : cluster.nodes) node->disk_delay = 30ms;
  cluster.get_holder(segment_id, 0).disk_delay = 150ms;
  for (int i = 0; i < 400; ++i) measure_write(cluster);
  EXPECT_NE(cluster.warm_up().segment_id(), segment_id);
}

TEST(StragglerTest, UniformSlownessCausesNoHedgeOrExclusion) {
  for (const Duration delay : {100ms, 400ms}) {
    FakeCluster cluster(40);
    cluster.warm_up();
    for (const auto& node : cluster.nodes) node->disk_delay = delay;
    for (int i = 0; i < 100; ++i) measure_write(cluster);
    EXPECT_EQ(cluster.get_metric("client_hedged_writes_total"), 0);
    EXPECT_EQ(cluster.get_metric("client_slow_nodes_total"), 0);
  }
}

TEST(StragglerTest, BriefDelaysOfEachMemberInTurnCauseNoHedgeOrReplacement) {
  FakeCluster cluster(40);
  const SegmentId segment_id = cluster.warm_up().segment_id();
  for (int i = 0; i < 300; ++i) {
    FakeStorageNode& node = cluster.get_holder(segment_id, i % kShardCount);
    const Duration usual_delay = std::exchange(node.disk_delay, 60ms);
    ASSERT_EQ(cluster.warm_up().segment_id(), segment_id);
    node.disk_delay = usual_delay;
  }
  EXPECT_EQ(cluster.get_metric("client_hedged_writes_total"), 0);
}

TEST(StragglerTest, ManyConcurrentWritesAreAllHedgedAroundSlowNodes) {
  FakeCluster cluster(40, {.max_coalesced_shard_bytes = 0});
  slow_down_members(cluster, 3);
  std::vector<Task<Result<Extents>>> writes;
  const TimePoint start_time = cluster.simulator.get_time();
  std::ranges::generate_n(std::back_inserter(writes), 500, [&] {
    return cluster.data_path->write_data(Buffer::copy_from("data"), start_time + 1s);
  });
  for (const auto& result :
       cluster.simulator.run_task(cluster.client_host, run_all(std::move(writes)))) {
    ASSERT_TRUE(is_ok(result));
  }
  EXPECT_LT(cluster.simulator.get_time() - start_time, 70ms);
}

TEST(StragglerTest, AfterAWinningHedgeMediumReadsFetchASpareShardForAWhile) {
  FakeCluster cluster(kShardCount, {.use_avoidance = false});
  const std::string data = cluster.generate_data(300'000);
  const Extents extents = get_value(cluster.write_data(data));
  const auto count_read_requests = [&] {
    const uint64_t previous_count = cluster.sum_over_nodes(&FakeStorageNode::read_request_count);
    EXPECT_EQ(get_value(cluster.read_data(extents)), data);
    cluster.simulator.run_for(1s);
    return cluster.sum_over_nodes(&FakeStorageNode::read_request_count) - previous_count;
  };
  EXPECT_EQ(count_read_requests(), kDataShardCount);
  FakeStorageNode& node = cluster.get_holder(extents[0].segment_id(), 0);
  const Duration usual_delay = std::exchange(node.disk_delay, kSlowDelay);
  EXPECT_EQ(count_read_requests(), kShardCount);
  EXPECT_EQ(count_read_requests(), kDataShardCount + 1);
  EXPECT_EQ(cluster.get_metric("client_hedged_reads_total"), 1);
  node.disk_delay = usual_delay;
  cluster.simulator.run_for(1min);
  EXPECT_EQ(count_read_requests(), kDataShardCount);
}

TEST(StragglerTest, TimeoutOfMostNodesMakesNoneUnreachable) {
  FakeCluster cluster(40);
  cluster.warm_up();
  for (const auto& node : cluster.nodes) node->disk_delay = 1500ms;
  EXPECT_TRUE(is_error(cluster.write_data("data"), ErrorCode::kUnavailable));
  EXPECT_EQ(cluster.get_metric("client_unreachable_nodes_total"), 0);
}

TEST(StragglerTest, ReplacementsForSlownessAreLimitedButNotThoseForFailures) {
  FakeCluster cluster(100, {.use_hedged_writes = false});
  SegmentId segment_id = cluster.warm_up().segment_id();
  const uint32_t initial_open_count = cluster.directory.open_count;
  // For 55 s, three members of whichever segment was written last are slow.
  for (const TimePoint end_time = cluster.simulator.get_time() + 55s;
       cluster.simulator.get_time() < end_time;) {
    for (const auto& node : cluster.nodes) node->disk_delay = 100us;
    for (int i = 0; i < 3; ++i) cluster.get_holder(segment_id, i).disk_delay = kSlowDelay;
    cluster.warm_up();
    segment_id = cluster.warm_up().segment_id();
  }
  // A burst of 2, and then one per 10 s.
  EXPECT_EQ(cluster.directory.open_count - initial_open_count, 2 + 5);

  const uint32_t open_count = cluster.directory.open_count;
  for (const auto& [_, layout] : cluster.directory.layouts) {
    cluster.nodes[layout.locations(0).node_id() - 1]->stop();
  }
  cluster.warm_up();
  EXPECT_GT(cluster.directory.open_count, open_count);
}

TEST(StragglerTest, ShareOfExcludedNodesIsLimited) {
  FakeCluster cluster(40);
  for (int round = 0; round < 6; ++round) {
    const SegmentId segment_id = cluster.warm_up().segment_id();
    for (int i = 10; i < kShardCount; ++i)
      cluster.get_holder(segment_id, i).disk_delay = kSlowDelay;
    measure_write(cluster);
  }
  EXPECT_EQ(cluster.data_path->get_slow_nodes().size(), 10);
}

TEST(StragglerTest, HedgedReadAvoidsWaitingForSlowNodes) {
  for (const bool use_hedged_reads : {false, true}) {
    FakeCluster cluster(18, {.use_avoidance = false, .use_hedged_reads = use_hedged_reads});
    const std::string data = cluster.generate_data(13'000);
    const Extents extents = get_value(cluster.write_data(data));
    cluster.simulator.run_for(100ms);
    for (const int slow_count : {1, 3}) {
      for (int i = 0; i < slow_count; ++i) {
        cluster.get_holder(extents[0].segment_id(), i).disk_delay = kSlowDelay;
      }
      EXPECT_EQ(get_value(cluster.read_data(extents)), data);
      EXPECT_EQ(cluster.last_latency < (slow_count == 1 ? 1ms : 10ms), use_hedged_reads);
      EXPECT_EQ(get_value(cluster.read_range(extents, 5, 10)), data.substr(5, 10));
      EXPECT_EQ(cluster.last_latency < 10ms, use_hedged_reads);
    }
  }
}

TEST(StragglerTest, ReaderLearnsToAvoidSlowNode) {
  FakeCluster cluster(18);
  const Extents extents{cluster.warm_up()};
  FakeStorageNode& slow_node = cluster.get_holder(extents[0].segment_id(), 0);
  slow_node.disk_delay = kSlowDelay;
  get_value(cluster.read_range(extents, 0, 10));
  cluster.simulator.run_for(100ms);
  const uint64_t request_count = slow_node.read_request_count;
  get_value(cluster.read_range(extents, 0, 10));
  EXPECT_LT(cluster.last_latency, 1ms);
  EXPECT_EQ(slow_node.read_request_count, request_count);
}

}  // namespace
}  // namespace quorumfs
