// Reads and writes while a few disks or nodes take longer than a deadline allows.
#include <gtest/gtest.h>

#include "simulation/data_path/fake_cluster.h"
#include "support/known_issue.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

TEST(StalledNodeTest, ReadUsesParityForAHungDiskWhoseNodeAnswersWrites) {
  FakeCluster cluster(kShardCount);
  const std::string data = cluster.generate_data(13'000);
  const Extents extents = get_value(cluster.write_data(data));
  cluster.simulator.run_for(1s);
  cluster.restart_client();
  const SegmentId segment_id = extents[0].segment_id();
  cluster.get_holder(segment_id, 0).hung_segment_ids = {segment_id};
  const auto write_continuously = [&]() -> Task<void> {
    while (co_await cluster.data_path->write_data(Buffer::copy_from("data"), kNoDeadline)) {
      co_await cluster.client_host.sleep_for(100ms);
    }
  };
  TaskScope writer(cluster.client_host);
  writer.spawn(write_continuously());
  // More reads than there are hedge tokens.
  for (int i = 0; i < 100; ++i) {
    const Result<std::string> result = cluster.read_range(extents, 0, 10);
    ASSERT_TRUE(is_ok(result));
    EXPECT_EQ(*result, data.substr(0, 10));
    EXPECT_LT(cluster.last_latency, 1s);
  }
}

Extents write_small_stripes(FakeCluster& cluster, const std::string& data) {
  Extents extents;
  for (size_t offset = 0; offset < data.size(); offset += 1000) {
    extents.push_back(get_value(cluster.write_data(data.substr(offset, 1000))).front());
    extents.back().set_file_offset(offset);
  }
  cluster.simulator.run_for(1s);
  return extents;
}

TEST(StalledNodeTest, StripesThatAllNeedASlowDiskAreNotReadOneByOne) {
  FakeCluster cluster(kShardCount);
  const std::string data = cluster.generate_data(400'000);
  const Extents extents = write_small_stripes(cluster, data);
  const SegmentId segment_id = extents[0].segment_id();
  for (const int index : {0, 1}) cluster.get_fragment(segment_id, index).durable_ranges = {};
  for (const int index : {2, 3, 4}) cluster.get_holder(segment_id, index).disk_delay = 1500ms;
  EXPECT_TRUE(get_value(cluster.read_data(extents)) == data);
  EXPECT_LT(cluster.last_latency, 3s);
  EXPECT_LT(cluster.get_holder(segment_id, 2).read_request_count, 20);
}

TEST(StalledNodeTest, StripesThatLackDifferentShardsAreReadWithTwoSilentNodes) {
  FakeCluster cluster(kShardCount);
  const std::string data = cluster.generate_data(400'000);
  const Extents extents = write_small_stripes(cluster, data);
  const SegmentId segment_id = extents[0].segment_id();
  for (int i = 0; i < 3; ++i) {
    const uint64_t offset = extents[300 + i].fragment_offset();
    cluster.get_fragment(segment_id, i)
        .durable_ranges.remove(Range{offset, offset + get_shard_length(1000)});
  }
  for (const int index : {3, 4}) cluster.get_holder(segment_id, index).host.set_paused(true);
  const Result<std::string> result = cluster.read_data(extents);
  ASSERT_TRUE(is_ok(result));
  EXPECT_TRUE(*result == data);
  EXPECT_LT(cluster.last_latency, 2s);
}

TEST(StalledNodeTest, SegmentOnThreeDisksWithFullQueuesIsReplaced) {
  for (const Duration peer_delay : {100us, 20'000us, 100'000us}) {
    FakeCluster cluster(18);
    for (const auto& node : cluster.nodes) node->disk_delay = peer_delay;
    const SegmentId segment_id = cluster.warm_up().segment_id();
    for (const int index : {0, 1, 2}) {
      FakeStorageNode& node = cluster.get_holder(segment_id, index);
      node.disk_delay = 0s;
      node.write_error = ErrorCode::kOverloaded;
    }
    for (int i = 0; i < 20; ++i) {
      ASSERT_TRUE(is_ok(cluster.write_data("data"))) << "peer_delay_us=" << peer_delay / 1us;
      cluster.simulator.run_for(1s);
    }
  }
}

TEST(StalledNodeTest, SegmentOnAHungDiskIsReplacedWithoutASpareNode) {
  FakeCluster cluster(kShardCount);
  const SegmentId segment_id = cluster.warm_up().segment_id();
  for (const int index : {0, 1}) cluster.nodes[index]->stop();
  cluster.nodes[2]->hung_segment_ids = {segment_id};
  for (int i = 0; i < 5; ++i) EXPECT_TRUE(is_ok(cluster.write_data("data")));
  EXPECT_EQ(cluster.directory.open_count, 2);
}

TEST(StalledNodeTest, SegmentOnAHungDiskIsReplacedAfterTheRateLimitIsExhausted) {
  FakeCluster cluster(kShardCount);
  cluster.warm_up();
  for (const int index : {0, 1}) cluster.nodes[index]->stop();
  cluster.nodes[2]->disk_delay = 800ms;
  for (int i = 0; i < 3; ++i) ASSERT_TRUE(is_ok(cluster.write_data("data")));
  // The third write found no token for another segment.
  ASSERT_EQ(cluster.directory.open_count, 3);
  cluster.nodes[2]->disk_delay = 100us;
  cluster.nodes[2]->hung_segment_ids = {get_value(cluster.write_data("data"))[0].segment_id()};

  int error_count = 0;
  for (int i = 0; i < 10; ++i) error_count += !cluster.write_data("data");
  EXPECT_LE(error_count, 1);
  EXPECT_EQ(cluster.directory.open_count, 4);
  check_known_issue(error_count == 0, "the first write to a hung disk is refused", error_count);
}

// The probes take longer than a write without a quorum waits for them.
TEST(StalledNodeTest, RollingRestartOfNodesWithSlowDisksRefusesNoWrite) {
  FakeCluster cluster(kShardCount);
  for (const auto& node : cluster.nodes) node->disk_delay = 80ms;
  cluster.warm_up();
  for (int index = 0; index < kShardCount; ++index) {
    SCOPED_TRACE(index);
    cluster.nodes[index]->stop();
    EXPECT_TRUE(is_ok(cluster.write_data("data")));
    // The interval of a node's probes grows with its downtime.
    cluster.simulator.run_for(index % 3 == 0 ? 3s : 200ms);
    cluster.nodes[index]->start();
  }
}

TEST(StalledNodeTest, NodeThatIsAlsoSlowForProbesCausesNoSegmentsBeyondTheRateLimit) {
  FakeCluster cluster(kShardCount);
  cluster.warm_up();
  for (const int index : {0, 1}) cluster.nodes[index]->stop();
  cluster.nodes[2]->disk_delay = 3s;
  const TimePoint end_time = cluster.simulator.get_time() + 25s;
  while (cluster.simulator.get_time() < end_time) {
    EXPECT_FALSE(cluster.write_data("data"));
    cluster.simulator.run_for(100ms);
  }
  // The first segment, a burst of two, and one per 10 s.
  EXPECT_LE(cluster.directory.open_count, 5);
}

TEST(StalledNodeTest, RecentPeerLagDoesNotDelayTheReplacementOfASegmentOnAHungDisk) {
  for (const Duration peer_lag : {0ms, 100ms, 200ms, 400ms}) {
    SCOPED_TRACE(testing::Message() << "peer_lag is " << peer_lag / 1ms << " ms");
    FakeCluster cluster(kShardCount);
    const SegmentId segment_id = cluster.warm_up().segment_id();
    for (const auto& node : cluster.nodes) {
      node->disk_delay = 20ms + peer_lag;
      ASSERT_TRUE(is_ok(cluster.write_data("data")));
      node->disk_delay = 20ms;
    }
    cluster.simulator.run_for(500ms);
    cluster.directory.latency = 50ms;
    for (const int index : {0, 1}) cluster.nodes[index]->stop();
    cluster.nodes[2]->hung_segment_ids = {segment_id};
    // The writes continue beyond the timeout of the hung shard.
    for (int i = 0; i < 30; ++i) {
      EXPECT_TRUE(is_ok(cluster.write_data("data"))) << "write " << i;
      cluster.simulator.run_for(300ms);
    }
    EXPECT_EQ(cluster.directory.open_count, 2);
  }
}

TEST(StalledNodeTest, WritesSucceedWhileThreeStalledDisksChangeEveryThreeSeconds) {
  FakeCluster cluster(18);
  for (int round = 0; round < 18; ++round) {
    for (int i = 0; i < 18; ++i) cluster.nodes[i]->disk_delay = i / 3 == round % 6 ? 1500ms : 100us;
    for (int i = 0; i < 30; ++i) {
      ASSERT_TRUE(is_ok(cluster.write_data("data"))) << "round " << round;
      cluster.simulator.run_for(100ms);
    }
  }
}

TEST(StalledNodeTest, NodeThatAnswersOnlyDatagramsStaysAvoided) {
  FakeCluster cluster(18);
  const SegmentId segment_id = cluster.warm_up(1 << 20).segment_id();
  FakeStorageNode& node = cluster.get_holder(segment_id, 0);
  node.ignores_connections = true;
  cluster.warm_up(1 << 20);
  cluster.simulator.run_for(10s);
  EXPECT_EQ(cluster.data_path->get_slow_nodes(), std::vector{node.node_id});
  EXPECT_EQ(cluster.count_durable_shards(cluster.warm_up(1 << 20)), kShardCount);
}

// 18 nodes in 7 racks. Nodes 4, 5 and 6 are in the racks that have only 2.
class StalledRackTest : public testing::Test {
 protected:
  static constexpr int kRackCount = 7;

  StalledRackTest() {
    for (int i = 0; i < 18; ++i)
      cluster.map.mutable_nodes(i)->set_rack(std::to_string(i % kRackCount));
    cluster.publish_map();
    cluster.warm_up();
    for (const int index : {4, 5, 6}) cluster.nodes[index]->disk_delay = 3s;
  }

  int get_rack(SegmentId segment_id, int shard_index) {
    return static_cast<int>(cluster.get_holder(segment_id, shard_index).node_id - 1) % kRackCount;
  }

  int count_shards_after_worst_rack_loss(const proto::Extent& extent) {
    std::array<int, kRackCount> counts{};
    const Range range{extent.fragment_offset(), extent.fragment_offset() + 1};
    for (int i = 0; i < kShardCount; ++i) {
      counts[get_rack(extent.segment_id(), i)] +=
          cluster.get_fragment(extent.segment_id(), i).durable_ranges.contains(range);
    }
    return cluster.count_durable_shards(extent) - std::ranges::max(counts);
  }

  FakeCluster cluster{18};
};

TEST_F(StalledRackTest, WritesSucceedAndSurviveTheLossOfAnyRack) {
  for (int i = 0; i < 600; ++i) {
    const Result<Extents> extents = cluster.write_data("data");
    ASSERT_TRUE(is_ok(extents));
    ASSERT_GE(count_shards_after_worst_rack_loss(extents->front()), kDataShardCount);
    cluster.simulator.run_for(100ms);
  }
  EXPECT_EQ(cluster.get_metric("client_rack_exposed_stripes_total"), 0);
}

TEST_F(StalledRackTest, WriteWaitsForAThirteenthShardButNotBeyondItsDeadline) {
  ASSERT_TRUE(is_ok(cluster.write_data("data")));
  for (const int index : {11, 12}) cluster.nodes[index]->disk_delay = 200ms;
  EXPECT_GE(count_shards_after_worst_rack_loss(get_value(cluster.write_data("data")).front()),
            kDataShardCount);

  for (const int index : {11, 12}) cluster.nodes[index]->disk_delay = 3s;
  EXPECT_TRUE(is_ok(cluster.write_data("data")));
  EXPECT_LT(cluster.last_latency, 600ms);
  EXPECT_EQ(cluster.get_metric("client_rack_exposed_stripes_total"), 1);
}

TEST_F(StalledRackTest, WriteToTwelveNodesWithThreeInOneRackSurvivesThatRack) {
  for (const int index : {11, 12, 13}) cluster.nodes[index]->stop();
  const int shard_count =
      count_shards_after_worst_rack_loss(get_value(cluster.write_data("data")).front());
  check_known_issue(shard_count >= kDataShardCount, "a rack holds 3 of a write's 12 shards",
                    shard_count);
}

}  // namespace
}  // namespace quorumfs
