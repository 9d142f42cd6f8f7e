#include <gmock/gmock.h>

#include "simulation/data_path/fake_cluster.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

class ReadTest : public testing::Test {
 protected:
  // Appends one write to the file, and waits for all 14 shards.
  void append_data(size_t length) {
    const std::string data = cluster.generate_data(length);
    for (proto::Extent extent : get_value(cluster.write_data(data))) {
      extent.set_file_offset(extent.file_offset() + contents.size());
      extents.push_back(extent);
    }
    contents += data;
    cluster.simulator.run_for(10ms);
  }

  SegmentId get_segment_id() const { return extents.front().segment_id(); }
  FakeStorageNode& get_holder(int index) { return cluster.get_holder(get_segment_id(), index); }
  FakeStorageNode::Fragment& get_fragment(int index) {
    return cluster.get_fragment(get_segment_id(), index);
  }
  uint64_t get_request_count() {
    return cluster.sum_over_nodes(&FakeStorageNode::read_request_count);
  }
  uint64_t get_read_bytes() { return cluster.sum_over_nodes(&FakeStorageNode::read_bytes); }
  bool has_expected_contents(ReadMode mode = ReadMode::kUncached) {
    return get_value(cluster.read_data(extents, mode)) == contents;
  }

  // Starts one read of each extent in the same iteration of the event loop.
  std::vector<Result<Buffer>> read_extents_concurrently() {
    std::vector<Task<Result<Buffer>>> reads;
    for (const proto::Extent& extent : extents) {
      reads.push_back(cluster.data_path->read_data(
          {extent}, extent.file_offset(), extent.length(),
          cluster.simulator.get_time() + FakeCluster::kReadTimeout, ReadMode::kUncached));
    }
    return cluster.simulator.run_task(cluster.client_host, run_all(std::move(reads)));
  }

  FakeCluster cluster{20, {.use_hedged_reads = false, .read_cache_bytes = 4 << 20}};
  Extents extents;
  std::string contents;
};

TEST_F(ReadTest, SmallReadOfLargeStripeFetchesOneCell) {
  append_data(4 << 20);
  EXPECT_EQ(get_value(cluster.read_range(extents, 1'000'000, 100)),
            contents.substr(1'000'000, 100));
  EXPECT_EQ(get_request_count(), 1);
  EXPECT_EQ(get_read_bytes(), kCellLength);
}

TEST_F(ReadTest, ManySmallExtentsShareRequests) {
  for (int i = 0; i < 500; ++i) append_data(100);
  cluster.restart_client();
  EXPECT_TRUE(has_expected_contents());
  EXPECT_EQ(get_request_count(), kDataShardCount);
  EXPECT_EQ(cluster.directory.fetch_count, 1);
}

TEST_F(ReadTest, ConcurrentSmallReadsShareRequests) {
  for (int i = 0; i < 30; ++i) append_data(13'000 + i);
  std::string actual_contents;
  for (const Result<Buffer>& data : read_extents_concurrently()) {
    actual_contents += get_value(data).get_view();
  }
  EXPECT_EQ(actual_contents, contents);
  // The reads exceed the size limit of one merged read.
  EXPECT_EQ(get_request_count(), 2 * kDataShardCount);
}

TEST_F(ReadTest, UnreadableStripeFailsOnlyItsOwnPartOfAMergedRead) {
  for (int i = 0; i < 3; ++i) append_data(5000);
  const uint64_t offset = extents[1].fragment_offset();
  for (int i = 0; i < kParityShardCount; ++i) {
    get_fragment(i).durable_ranges.remove(Range{offset, offset + 1});
  }
  get_holder(kShardCount - 1).host.set_paused(true);
  const std::vector<Result<Buffer>> results = read_extents_concurrently();
  EXPECT_EQ(get_value(results[0]).get_view(), contents.substr(0, 5000));
  EXPECT_TRUE(is_error(results[1], ErrorCode::kUnavailable));
  EXPECT_EQ(get_value(results[2]).get_view(), contents.substr(10'000));
}

TEST_F(ReadTest, HolesAreZerosAndPartialExtentsAreClipped) {
  append_data(1000);
  extents[0].set_file_offset(50);
  extents[0].set_stripe_data_offset(300);
  extents[0].set_length(200);
  EXPECT_EQ(get_value(cluster.read_range(extents, 40, 300)),
            std::string(10, 0) + contents.substr(300, 200) + std::string(90, 0));
  EXPECT_EQ(get_value(cluster.read_range({}, 7, 3)), std::string(3, 0));
}

TEST_F(ReadTest, MalformedExtentsAreRefused) {
  append_data(1000);
  EXPECT_TRUE(is_error(cluster.read_data({extents[0], extents[0]}), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(
      is_error(cluster.read_range({}, 0, kMaxWriteLength + 1), ErrorCode::kInvalidArgument));
  extents[0].set_stripe_data_offset(1);
  EXPECT_TRUE(is_error(cluster.read_data(extents), ErrorCode::kInvalidArgument));
}

TEST_F(ReadTest, FourLossesOfAnyKindAreReadableAndFiveAreAnError) {
  append_data(100'000);
  get_holder(0).stop();
  get_holder(3).host.set_paused(true);
  get_fragment(7).durable_ranges = {};
  get_holder(10).host.set_paused(true);
  EXPECT_TRUE(has_expected_contents());
  EXPECT_EQ(get_value(cluster.read_range(extents, 30'500, 10)), contents.substr(30'500, 10));
  get_holder(13).stop();
  EXPECT_TRUE(is_error(cluster.read_data(extents), ErrorCode::kUnavailable));
  EXPECT_LE(cluster.last_latency, FakeCluster::kReadTimeout);
  get_holder(0).start();
  EXPECT_TRUE(has_expected_contents());
}

TEST_F(ReadTest, StripesWithDifferentMissingShardsAreReadable) {
  for (int i = 0; i < 28; ++i) {
    append_data(5000);
    const uint64_t offset = extents.back().fragment_offset();
    for (int j = 0; j < kParityShardCount; ++j) {
      get_fragment((i + 3 * j) % kShardCount).durable_ranges.remove(Range{offset, offset + 1});
    }
  }
  EXPECT_TRUE(has_expected_contents());
  EXPECT_THAT(cluster.directory.damage_reports, testing::IsEmpty());
}

TEST_F(ReadTest, WrongBytesInFourShardsAreDecodedAroundAndReported) {
  append_data(13'000);
  for (const int i : {0, 4, 10, 12}) get_fragment(i).bytes[100] ^= static_cast<char>(1 + i);
  EXPECT_TRUE(has_expected_contents());
  EXPECT_THAT(cluster.directory.damage_reports,
              testing::ElementsAre(std::pair(get_segment_id(), true)));
  get_fragment(13).bytes[100] ^= 77;
  EXPECT_TRUE(is_error(cluster.read_data(extents), ErrorCode::kCorruption));
}

TEST_F(ReadTest, OldLayoutIsRefreshedAfterRelocation) {
  append_data(13'000);
  proto::SegmentLayout& layout = cluster.directory.layouts[get_segment_id()];
  int shard_index = 0;
  for (const auto& node : cluster.nodes) {
    if (!node->fragments.empty()) continue;
    node->fragments[{get_segment_id(), shard_index}] = get_fragment(shard_index);
    get_holder(shard_index).host.set_paused(true);
    layout.mutable_locations(shard_index++)->set_node_id(node->node_id);
  }
  ASSERT_EQ(shard_index, 6);
  EXPECT_TRUE(has_expected_contents());
}

TEST_F(ReadTest, OlderLocationServesUntilTheNewOneIsComplete) {
  append_data(13'000);
  for (int i = 1; i <= kParityShardCount; ++i) get_holder(i).stop();
  const auto empty_node =
      std::ranges::find_if(cluster.nodes, [](const auto& node) { return node->fragments.empty(); });
  cluster.directory.layouts[get_segment_id()].add_locations()->set_node_id((*empty_node)->node_id);
  cluster.restart_client();
  EXPECT_TRUE(has_expected_contents());
  EXPECT_GT((*empty_node)->read_request_count, 0);
}

TEST_F(ReadTest, ReclaimedSegmentIsReportedAsSuch) {
  append_data(13'000);
  for (const auto& node : cluster.nodes) node->fragments.clear();
  EXPECT_TRUE(is_error(cluster.read_data(extents), ErrorCode::kUnavailable));
  cluster.directory.layouts.clear();
  EXPECT_TRUE(is_error(cluster.read_data(extents), ErrorCode::kSegmentReclaimed));
  cluster.restart_client();
  EXPECT_TRUE(is_error(cluster.read_data(extents), ErrorCode::kSegmentReclaimed));
}

TEST_F(ReadTest, CacheServesRepeatedReadsAndEvictsTheLeastRecentlyUsed) {
  constexpr uint64_t kLength = 1'000'000;
  append_data(8 * kLength);
  const auto is_cached = [&](uint64_t index) {
    const uint64_t request_count = get_request_count();
    EXPECT_TRUE(
        get_value(cluster.read_range(extents, index * kLength, kLength, ReadMode::kCached)) ==
        contents.substr(index * kLength, kLength));
    return get_request_count() == request_count;
  };
  for (const int index : {0, 1, 2, 3}) EXPECT_FALSE(is_cached(index));
  EXPECT_TRUE(is_cached(0));
  EXPECT_FALSE(is_cached(4));
  EXPECT_TRUE(is_cached(0));
  EXPECT_FALSE(is_cached(1));
}

TEST_F(ReadTest, CachedRangeOfSeveralExtentsIsReturnedWithoutACopy) {
  for (int i = 0; i < 3; ++i) append_data(1000);
  const auto read_range = [&](uint64_t offset, uint64_t length) {
    return get_value(cluster.simulator.run_task(
        cluster.client_host,
        cluster.data_path->read_data(extents, offset, length, kNoDeadline, ReadMode::kCached)));
  };
  const Buffer whole_file = read_range(0, 3000);
  const Buffer part = read_range(500, 2000);
  EXPECT_EQ(static_cast<const void*>(part.data()), whole_file.data() + 500);
  EXPECT_TRUE(part.get_view() == contents.substr(500, 2000));

  // The same block, in another order.
  std::swap(extents[0], extents[1]);
  extents[0].set_file_offset(0);
  extents[1].set_file_offset(1000);
  EXPECT_TRUE(read_range(0, 2000).get_view() ==
              contents.substr(1000, 1000) + contents.substr(0, 1000));
}

TEST_F(ReadTest, ReadAheadThatEndsJustAfterTheDeadlineOfAReadCausesNoWrongBytes) {
  for (int i = 0; i < 100; ++i) append_data(1000);
  for (const auto& node : cluster.nodes) node->disk_delay = 10ms;
  std::optional<Result<Buffer>> read_ahead_result;
  std::optional<Result<Buffer>> result;
  TaskScope reads(cluster.client_host);
  reads.spawn(detail::store_result(
      cluster.data_path->read_data(extents, 0, contents.size(), kNoDeadline), read_ahead_result));
  const Deadline deadline = cluster.simulator.get_time() + 6ms;
  reads.spawn(
      detail::store_result(cluster.data_path->read_data(extents, 0, 50'000, deadline), result));
  // After the pause, the client finds the expired deadline and the responses together.
  cluster.simulator.run_for(5ms);
  cluster.client_host.set_paused(true);
  cluster.simulator.run_for(20ms);
  cluster.client_host.set_paused(false);
  cluster.simulator.run_for(1s);
  ASSERT_TRUE(result);
  EXPECT_TRUE(is_error(*result, ErrorCode::kUnavailable) ||
              get_value(*result).get_view() == contents.substr(0, 50'000));
}

TEST_F(ReadTest, ReadJoinsReadAheadAndSurvivesItsCancellation) {
  append_data(2 << 20);
  for (const auto& node : cluster.nodes) node->disk_delay = 10ms;
  for (const bool is_cancelled : {false, true}) {
    cluster.restart_client();
    const uint64_t request_count = get_request_count();
    std::optional<Result<Buffer>> read_ahead_result;
    TaskScope read_ahead(cluster.client_host);
    read_ahead.spawn(detail::store_result(
        cluster.data_path->read_data(extents, 0, contents.size(), kNoDeadline), read_ahead_result));
    cluster.simulator.run_for(5ms);
    if (is_cancelled) {
      cluster.simulator.schedule_event(cluster.simulator.get_time() + 1ms,
                                       [&] { read_ahead.cancel_all(); });
    }
    EXPECT_EQ(get_value(cluster.read_range(extents, 5000, 100, ReadMode::kCached)),
              contents.substr(5000, 100));
    EXPECT_EQ(get_request_count() - request_count, kDataShardCount + (is_cancelled ? 1 : 0));
  }
}

}  // namespace
}  // namespace quorumfs
