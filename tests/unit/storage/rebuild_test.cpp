#include <gmock/gmock.h>

#include "io/runtime/task_scope.h"
#include "maintenance/repair/segment_snapshot.h"
#include "storage/background_pacer.h"
#include "storage/fragment_fetch.h"
#include "storage_cluster.h"
#include "support/fragment_faults.h"
#include "support/known_issue.h"

namespace quorumfs {
namespace {

constexpr SegmentId kSegmentId = make_segment_id(0, 1, 1);
constexpr int kTargetNodeIndex = kShardCount;

// Node i holds shard index i. The target node is empty.
class RebuildTest : public testing::Test, public StorageCluster {
 protected:
  RebuildTest() {
    options.repair_bytes_per_second = 100'000;
    for (int i = 0; i <= kTargetNodeIndex; ++i) get_value(start_node(i));
  }

  void write_to_sources(Range range, int source_count = kShardCount) {
    for (int i = 0; i < source_count; ++i) {
      get_value(run(get_client(i).write({kSegmentId, static_cast<uint8_t>(i)}, range)));
    }
  }

  // Changes one bit of a checkpointed block and gives its page a valid checksum.
  void corrupt_source(uint8_t shard_index, uint64_t offset) {
    wait_for_checkpoint();
    flip_bit_under_valid_checksum(get_host(shard_index).get_disk(), {kSegmentId, shard_index},
                                  offset);
  }

  // Uses the first `source_count` nodes other than `shard_index` as sources.
  static proto::RebuildFragmentRequest make_request(int shard_index, const RangeSet& ranges,
                                                    int source_count = kShardCount - 1) {
    proto::RebuildFragmentRequest request;
    request.set_segment_id(kSegmentId);
    request.set_shard_index(shard_index);
    *request.mutable_ranges() = ranges.to_proto();
    for (int i = 0; request.sources_size() < source_count; ++i) {
      if (i != shard_index) add_source(request, i);
    }
    return request;
  }

  static void add_source(proto::RebuildFragmentRequest& request, int node_index) {
    proto::FragmentLocation& source = *request.add_sources();
    source.set_shard_index(node_index);
    source.set_node_id(get_node_id(node_index));
  }

  Result<proto::Empty> rebuild(const proto::RebuildFragmentRequest& request) {
    return run(rpc_client.call(target.peer, kRebuildFragment, request, target.get_deadline()));
  }

  Result<void> verify_target(uint8_t shard_index, const RangeSet& ranges) {
    return run(target.read_and_verify({kSegmentId, shard_index}, ranges));
  }

  double get_source_read_bytes() {
    double total_bytes = 0;
    for (int i = 0; i < kShardCount; ++i) total_bytes += get_metric("storage_read_bytes_total", i);
    return total_bytes;
  }

  StorageClient& target = get_client(kTargetNodeIndex);
};

class SlowTargetRebuildTest : public RebuildTest {
 protected:
  // Backfill has full urgency for the last 6 of its 10 minutes.
  static constexpr double kUrgentSeconds = 360;

  // Extrapolates from one step to a fragment of a full segment, beside 20 concurrent client writes.
  double estimate_fragment_seconds(Duration disk_delay) {
    constexpr Range kStep{0, SegmentSnapshot::kMaxStepBytes};
    constexpr double kFragmentBytes = double{1 << 30} / kDataShardCount;
    write_to_sources(kStep);
    get_host(kTargetNodeIndex).get_disk().set_injected_delay(disk_delay);
    uint64_t next_offset = 0;
    const auto append_bytes = [&]() -> Task<void> {
      while (true) {
        const uint64_t offset = next_offset++;
        std::ignore = co_await target.write(kKey, {offset, offset + 1});
      }
    };
    TaskScope writers(client_host);
    const auto start_writers = [&]() -> Task<void> {
      for (int i = 0; i < 20; ++i) writers.spawn(append_bytes());
      co_await client_host.sleep_for(4 * disk_delay);
    };
    run(start_writers());
    proto::RebuildFragmentRequest request = make_request(2, RangeSet(kStep));
    request.set_urgency(kFullUrgency);
    const TimePoint start_time = simulator.get_time();
    target.timeout = 10min;
    EXPECT_TRUE(is_ok(rebuild(request)));
    const double step_seconds = to_seconds(simulator.get_time() - start_time);
    EXPECT_TRUE(is_ok(verify_target(2, RangeSet(kStep))));
    return step_seconds * kFragmentBytes / kStep.get_length();
  }
};

TEST_F(SlowTargetRebuildTest, FragmentIsRebuiltInTimeWithADiskDelayOfTwoSeconds) {
  EXPECT_LT(estimate_fragment_seconds(2s), kUrgentSeconds);
}

TEST_F(SlowTargetRebuildTest, FragmentIsRebuiltInTimeWithADiskDelayOfEightSeconds) {
  EXPECT_LT(estimate_fragment_seconds(8s), kUrgentSeconds);
}

TEST_F(SlowTargetRebuildTest, FragmentIsRebuiltInTimeWithADiskDelayOfThirtySeconds) {
  const double seconds = estimate_fragment_seconds(30s);
  check_known_issue(seconds < kUrgentSeconds, "backfill stores one piece per disk operation",
                    seconds);
}

TEST_F(RebuildTest, UrgentPieceIsCompletedFromSlowSources) {
  const RangeSet ranges({0, 5 << 20});
  write_to_sources(*ranges.begin());
  get_host(1).set_network_delay(1s);
  proto::RebuildFragmentRequest request = make_request(0, ranges, kDataShardCount);
  request.set_urgency(kFullUrgency);
  target.timeout = 20s;
  ASSERT_TRUE(is_ok(rebuild(request)));
  EXPECT_TRUE(is_ok(verify_target(0, ranges)));
}

TEST_F(RebuildTest, RangeOnTooFewSourcesDoesNotStopOtherPartsOfAnUrgentPiece) {
  write_to_sources({0, 3 << 20});
  write_to_sources({(3 << 20) + 1, 5 << 20});
  proto::RebuildFragmentRequest request = make_request(0, RangeSet({0, 5 << 20}));
  request.set_urgency(kFullUrgency);
  EXPECT_TRUE(is_error(rebuild(request), ErrorCode::kRangeMissing));
  EXPECT_TRUE(is_ok(verify_target(0, make_range_set({{0, 1 << 20}, {4 << 20, 5 << 20}}))));
}

TEST_F(RebuildTest, DataAndParityShardsAreDecodedDurablyFromTenSources) {
  write_to_sources({0, 1'500'000});
  const RangeSet ranges = make_range_set({{3, 1000}, {2000, 1'400'000}, {1'499'999, 1'500'000}});
  for (const uint8_t shard_index : {2, 12}) {
    ASSERT_TRUE(is_ok(rebuild(make_request(shard_index, ranges))));
    restart_after_power_loss(kTargetNodeIndex);
    EXPECT_TRUE(is_ok(verify_target(shard_index, ranges)));
  }
  EXPECT_EQ(get_source_read_bytes(), 2 * kDataShardCount * ranges.get_total_length());
}

TEST_F(RebuildTest, OnlyMissingBytesAreFetched) {
  write_to_sources({0, 10'000});
  get_value(run(target.write({kSegmentId, 0}, {0, 9000})));
  for (int i = 0; i < 2; ++i) ASSERT_TRUE(is_ok(rebuild(make_request(0, RangeSet({0, 10'000})))));
  EXPECT_EQ(get_source_read_bytes(), kDataShardCount * 1000);
}

TEST_F(RebuildTest, SourceWithSameIndexIsCopiedWithDecodingAsFallback) {
  write_to_sources({0, 2000});
  auto request = make_request(5, RangeSet({0, 1000}));
  add_source(request, 5);
  ASSERT_TRUE(is_ok(rebuild(request)));
  EXPECT_EQ(get_source_read_bytes(), 1000);
  get_host(5).set_paused(true);
  *request.mutable_ranges() = RangeSet({0, 2000}).to_proto();
  ASSERT_TRUE(is_ok(rebuild(request)));
  EXPECT_TRUE(is_ok(verify_target(5, RangeSet({0, 2000}))));
}

TEST_F(RebuildTest, PausedAndStoppedSourcesAreReplaced) {
  const RangeSet ranges({0, 2'500'000});
  write_to_sources(*ranges.begin());
  get_host(1).set_paused(true);
  stop_node(2);
  // Allows the hedge delay for the first piece only.
  target.timeout = 490ms;
  ASSERT_TRUE(is_ok(rebuild(make_request(0, ranges))));
  EXPECT_TRUE(is_ok(verify_target(0, ranges)));
}

TEST_F(RebuildTest, PausedAndEmptySourcesAreReplaced) {
  const RangeSet ranges({0, 2'500'000});
  write_to_sources(*ranges.begin());
  get_host(1).set_paused(true);
  get_value(run(get_client(3).delete_fragment({kSegmentId, 3})));
  // Allows the hedge delay for the first piece only.
  target.timeout = 490ms;
  ASSERT_TRUE(is_ok(rebuild(make_request(0, ranges))));
  EXPECT_TRUE(is_ok(verify_target(0, ranges)));
}

TEST_F(RebuildTest, PausedStoppedAndEmptySourcesLeaveAnUnverifiedRebuild) {
  const RangeSet ranges({0, 2'500'000});
  write_to_sources(*ranges.begin());
  get_host(1).set_paused(true);
  stop_node(2);
  get_value(run(get_client(3).delete_fragment({kSegmentId, 3})));
  // Allows the hedge delay, and the wait for the paused eleventh source, for the first piece only.
  target.timeout = kFragmentFetchTimeout + 490ms;
  ASSERT_TRUE(is_ok(rebuild(make_request(0, ranges))));
  EXPECT_TRUE(is_ok(verify_target(0, ranges)));
  EXPECT_EQ(get_metric("storage_unverified_rebuilt_bytes_total", kTargetNodeIndex), 2'500'000);
}

TEST_F(RebuildTest, WrongSourcesAreExcludedAndReported) {
  const RangeSet ranges = make_range_set({{7, 5000}, {5010, 30'000}});
  write_to_sources({0, 40'000});
  corrupt_source(4, 5020);
  corrupt_source(12, 20'000);
  ASSERT_TRUE(is_ok(rebuild(make_request(0, ranges))));
  EXPECT_TRUE(is_ok(verify_target(0, ranges)));
  EXPECT_THAT(damaged_segments, testing::Contains(kSegmentId));
  EXPECT_EQ(get_metric("storage_unverified_rebuilt_bytes_total", kTargetNodeIndex), 0);
}

TEST_F(RebuildTest, WrongSourceAmongElevenStopsOnlyItsPiece) {
  write_to_sources({0, 1'200'000});
  corrupt_source(4, 100);
  // The eleventh source is awaited although it is slow.
  get_host(11).set_network_delay(1s);
  EXPECT_TRUE(
      is_error(rebuild(make_request(0, RangeSet({0, 1'200'000}), 11)), ErrorCode::kCorruption));
  EXPECT_TRUE(is_error(verify_target(0, RangeSet({100, 101})), ErrorCode::kRangeMissing));
  EXPECT_TRUE(is_ok(verify_target(0, RangeSet({1 << 20, 1'200'000}))));
  EXPECT_THAT(damaged_segments, testing::ElementsAre(kSegmentId));
}

TEST_F(RebuildTest, ShardDecodedFromWrongSourceDoesNotVerifyIt) {
  const RangeSet ranges({0, 10'000});
  write_to_sources(*ranges.begin());
  corrupt_source(4, 100);
  get_value(run(get_client(10).delete_fragment({kSegmentId, 10})));
  get_value(run(rpc_client.call(get_client(10).peer, kRebuildFragment,
                                make_request(10, ranges, kDataShardCount), target.get_deadline())));
  EXPECT_TRUE(is_error(rebuild(make_request(13, ranges)), ErrorCode::kCorruption));
}

TEST_F(RebuildTest, SlowSourceIsAwaitedWhenNoOtherRemains) {
  write_to_sources({0, 1000});
  get_host(1).set_network_delay(1s);
  EXPECT_TRUE(is_ok(rebuild(make_request(0, RangeSet({0, 1000}), kDataShardCount))));
  stop_node(1);
  EXPECT_TRUE(is_error(rebuild(make_request(2, RangeSet({0, 1000}), kDataShardCount)),
                       ErrorCode::kUnavailable));
}

TEST_F(RebuildTest, RangeOnTooFewSourcesDoesNotStopOtherPieces) {
  write_to_sources({0, 100}, 9);
  write_to_sources({100, 1'200'000});
  EXPECT_TRUE(
      is_error(rebuild(make_request(13, RangeSet({0, 1'200'000}))), ErrorCode::kRangeMissing));
  EXPECT_TRUE(is_ok(verify_target(13, RangeSet({1 << 20, 1'200'000}))));
  EXPECT_TRUE(is_error(verify_target(13, RangeSet({0, 1})), ErrorCode::kRangeMissing));
}

TEST_F(RebuildTest, RepairIsRateLimitedAndBackfillIsNot) {
  write_to_sources({0, 400'000});
  const auto measure_rebuilds = [&](int shard_index, bool is_repair) {
    const TimePoint start_time = simulator.get_time();
    for (uint64_t offset = 0; offset < 400'000; offset += 100'000) {
      auto request = make_request(shard_index, RangeSet({offset, offset + 100'000}));
      request.set_is_repair(is_repair);
      get_value(rebuild(request));
    }
    return simulator.get_time() - start_time;
  };
  EXPECT_GE(measure_rebuilds(0, true), 3s);
  EXPECT_LT(measure_rebuilds(1, false), 1s);
}

TEST_F(RebuildTest, InsufficientOrInvalidSourcesAreRefused) {
  auto request = make_request(0, RangeSet({0, 1}), 9);
  add_source(request, 1);
  EXPECT_TRUE(is_error(rebuild(request), ErrorCode::kInvalidArgument));
  add_source(request, kShardCount);
  EXPECT_TRUE(is_error(rebuild(request), ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace quorumfs
