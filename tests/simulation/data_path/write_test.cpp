// Latencies are in virtual time, so they are exact and independent of the machine.
#include <gmock/gmock.h>

#include "protocol/fragment_layout.h"
#include "simulation/data_path/fake_cluster.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

SegmentId write_small_stripe(FakeCluster& cluster) {
  return get_value(cluster.write_data(cluster.generate_data(13'000))).front().segment_id();
}

TEST(WriteTest, EveryLengthReadsBack) {
  FakeCluster cluster(18);
  for (const size_t length : {1, 9, 11, 13'000, 40'921, 1 << 20, (8 << 20) + 1}) {
    const std::string data = cluster.generate_data(length);
    const Extents extents = get_value(cluster.write_data(data));
    EXPECT_EQ(extents.size(), (length - 1) / kMaxStripeLength + 1);
    EXPECT_TRUE(get_value(cluster.read_data(extents)) == data) << "length=" << length;
  }
  EXPECT_TRUE(get_value(cluster.write_data("")).empty());
  EXPECT_TRUE(
      is_error(cluster.write_data(std::string(kMaxWriteLength + 1, 0)), ErrorCode::kTooLarge));
}

TEST(WriteTest, SmallLargeAndCompactedStripesHaveSeparateSegments) {
  FakeCluster cluster(18);
  const Extents compacted = get_value(cluster.write_data("data", WriteMode::kCompaction));
  EXPECT_EQ((std::set{cluster.warm_up(100).segment_id(), cluster.warm_up(1 << 20).segment_id(),
                      compacted.front().segment_id()}
                 .size()),
            3);
}

TEST(WriteTest, LargeShardIsPaddedToABlockBoundaryOnlyIfThatAddsLittle) {
  const auto get_stored_length = [](size_t length, const DataPathOptions& options, WriteMode mode) {
    FakeCluster cluster(14, options);
    const Extents extents = get_value(cluster.write_data(cluster.generate_data(length), mode));
    cluster.simulator.run_for(1s);
    return cluster.get_fragment(extents[0].segment_id(), 0).durable_ranges.get_total_length();
  };
  EXPECT_EQ(get_stored_length(1 << 20, {}, WriteMode::kQuorum), 26 * kBlockLength);
  EXPECT_EQ(get_stored_length(1 << 20, {}, WriteMode::kCompaction), get_shard_length(1 << 20));
  EXPECT_EQ(get_stored_length(1 << 20, {.pad_large_shards = false}, WriteMode::kQuorum),
            get_shard_length(1 << 20));
  // A journaled shard that ends just before a boundary, and a large one that ends just after one.
  for (const size_t length : {10 * (10 * kBlockLength - 100), 10 * 20 * kBlockLength}) {
    EXPECT_EQ(get_stored_length(length, {}, WriteMode::kQuorum), get_shard_length(length));
  }
}

TEST(WriteTest, ConcurrentStripesShareRequestsUpToTheLimit) {
  constexpr int kWriteCount = 20;
  constexpr size_t kLength = 13'000;
  for (const auto [stripes_per_request, expected_request_count] : {std::pair{0, 20}, {8, 3}}) {
    FakeCluster cluster(
        14, {.max_coalesced_shard_bytes = get_shard_length(kLength) * stripes_per_request});
    cluster.warm_up();
    const uint64_t old_request_count = cluster.nodes[0]->write_request_count;
    std::array<std::string, kWriteCount> contents;
    std::vector<Task<Result<Extents>>> writes;
    for (std::string& data : contents) {
      data = cluster.generate_data(kLength);
      writes.push_back(cluster.data_path->write_data(Buffer::copy_from(data),
                                                     cluster.simulator.get_time() + 1s));
    }
    const auto results =
        cluster.simulator.run_task(cluster.client_host, run_all(std::move(writes)));
    for (int i = 0; i < kWriteCount; ++i) {
      EXPECT_TRUE(get_value(cluster.read_data(get_value(results[i]))) == contents[i]) << "i=" << i;
    }
    EXPECT_EQ(cluster.nodes[0]->write_request_count - old_request_count, expected_request_count);
  }
}

TEST(WriteTest, ConcurrentLargeStripesReadBackFromParity) {
  FakeCluster cluster(14);
  std::vector<std::string> contents;
  std::vector<Task<Result<Extents>>> writes;
  // The first two share a transfer.
  for (const size_t length : {300'000, 400'000, 1 << 20, 4 << 20}) {
    const Buffer data = Buffer::copy_from(contents.emplace_back(cluster.generate_data(length)));
    writes.push_back(cluster.data_path->write_data(data, cluster.simulator.get_time() + 1s));
  }
  const auto results = cluster.simulator.run_task(cluster.client_host, run_all(std::move(writes)));
  cluster.simulator.run_for(1s);
  for (int i = 0; i < kParityShardCount; ++i) cluster.nodes[i]->host.set_paused(true);
  for (size_t i = 0; i < contents.size(); ++i) {
    EXPECT_TRUE(get_value(cluster.read_data(get_value(results[i]))) == contents[i]) << "i=" << i;
  }
}

TEST(WriteTest, StripesThatArriveWhileOthersAreInFlightShareRequests) {
  constexpr int kWriteCount = 200;
  const auto count_requests = [](const DataPathOptions& options) {
    FakeCluster cluster(14, options);
    cluster.warm_up();
    for (const auto& node : cluster.nodes) node->disk_delay = 2ms;
    cluster.nodes[1]->host.set_paused(true);
    const uint64_t old_request_count = cluster.nodes[0]->write_request_count;
    const auto write_after = [&](Duration delay) -> Task<bool> {
      co_await cluster.client_host.sleep_for(delay);
      const Deadline deadline = cluster.simulator.get_time() + 7ms;
      co_return (co_await cluster.data_path->write_data(Buffer::copy_from("data"), deadline))
          .has_value();
    };
    std::vector<Task<bool>> writes;
    writes.reserve(kWriteCount);
    for (int i = 0; i < kWriteCount; ++i) writes.push_back(write_after(i * 100us));
    EXPECT_THAT(cluster.simulator.run_task(cluster.client_host, run_all(std::move(writes))),
                testing::Each(true));
    return cluster.nodes[0]->write_request_count - old_request_count;
  };
  EXPECT_EQ(count_requests({.max_batch_delay = 0s}), kWriteCount);
  EXPECT_LT(count_requests({}), kWriteCount / 8);
}

TEST(WriteTest, TwoPausedNodesDelayNothingAndReceiveTheirShardsLater) {
  FakeCluster cluster(14);
  cluster.warm_up();
  for (const int i : {2, 9}) cluster.nodes[i]->host.set_paused(true);
  const Extents extents = get_value(cluster.write_data(cluster.generate_data(13'000)));
  EXPECT_LT(cluster.last_latency, 1ms);
  cluster.simulator.run_for(2s);
  EXPECT_EQ(cluster.count_durable_shards(extents.front()), 12);
  for (const int i : {2, 9}) cluster.nodes[i]->host.set_paused(false);
  EXPECT_TRUE(cluster.simulator.run_task(
      cluster.client_host,
      cluster.data_path->wait_for_late_shards(cluster.simulator.get_time() + 1s)));
  EXPECT_EQ(cluster.count_durable_shards(extents.front()), 14);
}

TEST(WriteTest, ThreePausedNodesOfFourteenRefuseWritesUntilOneReturns) {
  FakeCluster cluster(14);
  cluster.warm_up();
  for (const int i : {0, 1, 2}) cluster.nodes[i]->host.set_paused(true);
  EXPECT_TRUE(is_error(cluster.write_data("data"), ErrorCode::kUnavailable));
  for (const Duration pause : {0s, 30s, 90s}) {
    cluster.simulator.run_for(pause);
    const TimePoint start_time = cluster.simulator.get_time();
    for (int i = 0; i < 100; ++i) {
      EXPECT_TRUE(is_error(cluster.write_data("data"), ErrorCode::kUnavailable));
    }
    // After a minute without writes the client forgets the failure, and one write times out again.
    EXPECT_LE(cluster.simulator.get_time() - start_time, pause < 1min ? 100ms : 1100ms);
  }
  cluster.nodes[1]->host.set_paused(false);
  cluster.simulator.run_for(1s);
  EXPECT_TRUE(is_ok(cluster.write_data("data")));
}

TEST(WriteTest, FirstWriteAfterRestartOfAllNodesSucceeds) {
  FakeCluster cluster(14);
  cluster.warm_up();
  for (const auto& node : cluster.nodes) node->stop();
  EXPECT_TRUE(is_error(cluster.write_data("data"), ErrorCode::kUnavailable));
  cluster.simulator.run_for(10s);
  for (const auto& node : cluster.nodes) node->start();
  EXPECT_TRUE(is_ok(cluster.write_data("data")));
}

TEST(WriteTest, FourLostNodesOfEighteenFailNoWrite) {
  for (const bool is_paused : {false, true}) {
    FakeCluster cluster(18);
    const SegmentId segment_id = cluster.warm_up().segment_id();
    for (int i = 0; i < 4; ++i) {
      FakeStorageNode& node = cluster.get_holder(segment_id, i);
      is_paused ? node.host.set_paused(true) : node.stop();
    }
    EXPECT_NE(write_small_stripe(cluster), segment_id);
    EXPECT_LT(cluster.last_latency, 100ms);
    write_small_stripe(cluster);
    EXPECT_LT(cluster.last_latency, 1ms);
  }
}

TEST(WriteTest, FullClusterGivesNoSpaceButAcceptsCompaction) {
  FakeCluster cluster(18);
  const SegmentId segment_id = cluster.warm_up().segment_id();
  for (int i = 0; i < 4; ++i) cluster.get_holder(segment_id, i).write_error = ErrorCode::kNoSpace;
  EXPECT_NE(write_small_stripe(cluster), segment_id);
  for (const auto& node : cluster.nodes) node->write_error = ErrorCode::kNoSpace;
  for (int i = 0; i < 3; ++i) {
    EXPECT_TRUE(is_error(cluster.write_data("data"), ErrorCode::kNoSpace));
    EXPECT_LT(cluster.last_latency, 100ms);
  }
  EXPECT_TRUE(is_ok(cluster.write_data("data", WriteMode::kCompaction)));
  cluster.simulator.run_for(5s);
  for (const auto& node : cluster.nodes) node->write_error.reset();
  EXPECT_TRUE(is_ok(cluster.write_data("data")));
}

TEST(WriteTest, OverloadedNodesGiveOverloadedWithoutMoreSegments) {
  FakeCluster cluster(18);
  cluster.warm_up();
  for (const auto& node : cluster.nodes) node->write_error = ErrorCode::kOverloaded;
  EXPECT_TRUE(is_error(cluster.write_data("data"), ErrorCode::kOverloaded));
  EXPECT_EQ(cluster.directory.open_count, 1);
}

TEST(WriteTest, CompactionNeedsAllFourteenShards) {
  FakeCluster cluster(14);
  cluster.nodes[5]->disk_delay = 200ms;
  const Extents extents = get_value(cluster.write_data("data", WriteMode::kCompaction));
  EXPECT_EQ(cluster.count_durable_shards(extents.front()), 14);
  cluster.nodes[5]->stop();
  EXPECT_TRUE(
      is_error(cluster.write_data("data", WriteMode::kCompaction), ErrorCode::kUnavailable));
}

TEST(WriteTest, PausedNodeGetsNoMoreThanItsShareOfTheChaseBuffer) {
  FakeCluster cluster(14, {.chase_buffer_bytes = 4 << 20});
  const SegmentId segment_id = cluster.warm_up(1 << 20).segment_id();
  FakeStorageNode& paused_node = cluster.get_holder(segment_id, 0);
  paused_node.host.set_paused(true);
  const std::string data = cluster.generate_data(1 << 20);
  for (int i = 0; i < 40; ++i) ASSERT_TRUE(is_ok(cluster.write_data(data)));
  paused_node.host.set_paused(false);
  cluster.simulator.run_for(1s);
  // 10 shards of 105 KB exceed a quarter of the buffer; the first shard is from warm_up().
  EXPECT_EQ(cluster.get_fragment(segment_id, 0).durable_ranges.get_total_length(),
            11 * round_up_to_block(get_shard_length(data.size())));
  const Extents extents = get_value(cluster.write_data(data));
  cluster.simulator.run_for(1s);
  EXPECT_EQ(cluster.count_durable_shards(extents.front()), 14);
}

TEST(RotationTest, SegmentsRotateOnSizeAgeAndEpochOffTheWritePath) {
  FakeCluster cluster(18, {.segment_bytes = 1 << 20, .segment_age = 40s});
  std::set<SegmentId> segment_ids{cluster.warm_up().segment_id()};
  cluster.directory.latency = 50ms;
  const auto write_for = [&](Duration duration, Duration interval) {
    const size_t old_count = segment_ids.size();
    for (Duration time{0}; time < duration; time += interval) {
      segment_ids.insert(write_small_stripe(cluster));
      EXPECT_LT(cluster.last_latency, 1ms);
      cluster.simulator.run_for(interval);
    }
    return segment_ids.size() - old_count;
  };
  EXPECT_THAT(write_for(4s, 10ms), testing::AnyOf(4, 5));
  EXPECT_THAT(write_for(80s, 2s), testing::AllOf(testing::Ge(2), testing::Le(4)));
  cluster.map.set_epoch(2);
  cluster.publish_map();
  write_for(7s, 1s);
  EXPECT_EQ(get_segment_epoch(write_small_stripe(cluster)), 2);
}

TEST(RotationTest, SegmentLastsAsLongAsItsEpoch) {
  FakeCluster cluster(18);
  for (int i = 0; i < 12; ++i) {
    write_small_stripe(cluster);
    cluster.simulator.run_for(30s);
  }
  EXPECT_EQ(cluster.directory.open_count, 1);
}

TEST(RotationTest, OnlyLargeStripesMoveToAnotherCopysetAfter256MiB) {
  FakeCluster cluster(60, {.segment_bytes = 48 << 20});
  const auto get_node_set = [&](SegmentId segment_id) {
    std::set<NodeId> node_ids;
    for (int i = 0; i < kShardCount; ++i)
      node_ids.insert(cluster.get_holder(segment_id, i).node_id);
    return node_ids;
  };
  const std::set<NodeId> first_node_set = get_node_set(write_small_stripe(cluster));
  const std::string data = cluster.generate_data(kMaxStripeLength);
  std::set<std::set<NodeId>> node_sets{first_node_set};
  for (size_t byte_count = 0; byte_count < 600 << 20; byte_count += data.size()) {
    node_sets.insert(get_node_set(get_value(cluster.write_data(data)).front().segment_id()));
    for (const auto& node : cluster.nodes) node->fragments.clear();
  }
  EXPECT_EQ(node_sets.size(), 3);
  EXPECT_EQ(get_node_set(write_small_stripe(cluster)), first_node_set);
}

TEST(RotationTest, AbandonedEpochIsNeverWrittenAgain) {
  FakeCluster cluster(18);
  cluster.data_path->abandon_segments(cluster.warm_up().segment_id());
  EXPECT_EQ(get_segment_epoch(write_small_stripe(cluster)), 2);
  EXPECT_EQ(get_segment_epoch(cluster.warm_up(1 << 20).segment_id()), 2);
}

TEST(RotationTest, DrainingOrDownMemberIsReplaced) {
  FakeCluster cluster(18);
  const SegmentId segment_id = cluster.warm_up().segment_id();
  const NodeId draining_node = cluster.get_holder(segment_id, 0).node_id;
  const NodeId down_node = cluster.get_holder(segment_id, 1).node_id;
  cluster.map.mutable_nodes(draining_node - 1)->set_is_draining(true);
  cluster.map.mutable_nodes(down_node - 1)->set_state(proto::NODE_STATE_DOWN);
  cluster.publish_map();
  cluster.simulator.run_for(100ms);
  for (const auto& location : cluster.directory.layouts[write_small_stripe(cluster)].locations()) {
    EXPECT_THAT(location.node_id(), testing::Not(testing::AnyOf(draining_node, down_node)));
  }
}

TEST(RotationTest, IdleClientOpensAndSendsNothing) {
  FakeCluster cluster(18);
  cluster.simulator.run_for(1min);
  EXPECT_EQ(cluster.directory.open_count, 0);
  cluster.warm_up();
  cluster.simulator.run_for(2min);
  const uint64_t probe_count = cluster.sum_over_nodes(&FakeStorageNode::probe_count);
  cluster.map.set_epoch(2);
  cluster.publish_map();
  cluster.simulator.run_for(30min);
  EXPECT_EQ(cluster.directory.open_count, 1);
  EXPECT_EQ(cluster.sum_over_nodes(&FakeStorageNode::probe_count), probe_count);
  EXPECT_EQ(get_segment_epoch(write_small_stripe(cluster)), 2);
}

TEST(RotationTest, UnavailableDirectoryStopsOnlyClientsWithoutSegment) {
  FakeCluster cluster(18, {.segment_age = 1s});
  cluster.warm_up();
  cluster.directory.is_available = false;
  cluster.simulator.run_for(5s);
  EXPECT_TRUE(is_ok(cluster.write_data("data")));
  cluster.restart_client();
  EXPECT_TRUE(is_error(cluster.write_data("data"), ErrorCode::kUnavailable));
  cluster.directory.is_available = true;
  EXPECT_TRUE(is_ok(cluster.write_data("data")));
}

TEST(AdmissionTest, OnlyWriterWithMissedShardsIsRestricted) {
  FakeCluster cluster(14);
  cluster.directory.admission.set_is_refused(true);
  cluster.warm_up();
  write_small_stripe(cluster);
  EXPECT_EQ(cluster.directory.admission_request_count, 0);

  cluster.nodes[0]->stop();
  cluster.warm_up();
  EXPECT_TRUE(is_error(cluster.write_data("data"), ErrorCode::kOverloaded));
  cluster.directory.admission.Clear();
  cluster.directory.admission.set_delay_ms(30);
  cluster.simulator.run_for(4s);
  write_small_stripe(cluster);
  EXPECT_GE(cluster.last_latency, 30ms);
  cluster.directory.admission.Clear();
  cluster.simulator.run_for(4s);
  write_small_stripe(cluster);
  EXPECT_LT(cluster.last_latency, 1ms);
}

}  // namespace
}  // namespace quorumfs
