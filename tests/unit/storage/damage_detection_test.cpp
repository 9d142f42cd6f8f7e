// Damage that no client's request reveals, and damage to one file among others.
#include <gmock/gmock.h>

#include "storage_cluster.h"

namespace quorumfs {
namespace {

constexpr Range kRange{0, 10 * kBlockLength + 100};
constexpr FragmentKey kOtherKey{kKey.segment_id + 1, 3};

class DamageDetectionTest : public testing::Test, public StorageCluster {
 protected:
  void start_with_two_fragments() {
    options.scrub_interval = 1min;
    get_value(start_node());
    for (const FragmentKey key : {kKey, kOtherKey}) get_value(write(kRange, key));
    wait_for_checkpoint();
  }

  template <typename Request, typename Response>
  Result<Response> call_for_both_fragments(Method<Request, Response> method) {
    Request request;
    for (const FragmentKey key : {kKey, kOtherKey}) {
      proto::FragmentId& fragment = *request.add_fragments();
      fragment.set_segment_id(key.segment_id);
      fragment.set_shard_index(key.shard_index);
    }
    return run(rpc_client.call(get_client().peer, method, request, get_client().get_deadline()));
  }

  proto::GetDurableRangesResponse query_fragment(FragmentKey key) {
    proto::GetDurableRangesRequest request;
    proto::FragmentId& fragment = *request.add_fragments();
    fragment.set_segment_id(key.segment_id);
    fragment.set_shard_index(key.shard_index);
    return get_value(run(rpc_client.call(get_client().peer, kGetDurableRanges, request,
                                         get_client().get_deadline())));
  }
};

TEST_F(DamageDetectionTest, IdleDiskThatFailsIsCountedAsFailed) {
  options.scrub_bytes_per_second = 0;
  start_with_two_fragments();
  const uint64_t incarnation = get_status().incarnation;
  get_disk().fail_after(0);
  wait_for_checkpoint();
  EXPECT_EQ(get_status().failed_disk_count, 1);
  EXPECT_NE(get_status().incarnation, incarnation);
}

TEST_F(DamageDetectionTest, FailedDiskOfAFragmentIsDeadAfterTheTimeout) {
  disk_indexes = {0, 1};
  start_with_two_fragments();
  get_disk(get_disk().open_file(get_fragment_path(kKey), {}) ? 0 : 1).fail_after(0);
  wait_for_checkpoint();
  EXPECT_TRUE(query_fragment(kKey).partial_indexes_size() > 0);
  EXPECT_FALSE(query_fragment(kKey).dead_disk_indexes_size() > 0);
  EXPECT_FALSE(query_fragment({kKey.segment_id + 2, 3}).partial_indexes_size() > 0);
  simulator.run_for(options.dead_timeout);
  EXPECT_TRUE(query_fragment(kKey).dead_disk_indexes_size() > 0);
}

TEST_F(DamageDetectionTest, InaccessibleFileStopsNoQueryWriteDeletionOrScrub) {
  start_with_two_fragments();
  get_disk().make_file_inaccessible(get_fragment_path(kKey));
  EXPECT_THAT(get_value(call_for_both_fragments(kGetDurableRanges)).unanswered_indexes(),
              testing::ElementsAre(0));

  const Range next_range{kRange.end, 40 * kBlockLength};
  EXPECT_FALSE(write(next_range));
  wait_for_checkpoint();
  EXPECT_TRUE(is_ok(write(next_range, kOtherKey)));

  EXPECT_TRUE(is_ok(call_for_both_fragments(kDeleteFragments)));
  EXPECT_TRUE(
      is_error(get_disk().open_file(get_fragment_path(kOtherKey), {}), ErrorCode::kNotFound));
  const double pass_count = get_metric("storage_scrub_passes_total");
  simulator.run_for(5min);
  EXPECT_GT(get_metric("storage_scrub_passes_total"), pass_count);
  EXPECT_EQ(get_status().failed_disk_count, 0);
}

TEST_F(DamageDetectionTest, FragmentOnAFullDiskContinuesOnAnother) {
  disk_indexes = {0, 1};
  options.capacity_bytes = 100'000;
  get_value(start_node());
  for (uint64_t offset = 0; offset < 180'000; offset += 10'000) {
    ASSERT_TRUE(is_ok(write({offset, offset + 10'000})));
  }
  restart_after_power_loss();
  EXPECT_TRUE(is_ok(read({0, 180'000})));
}

TEST_F(DamageDetectionTest, ScrubReplacesADamagedIndexAndDropsOnlyTheUnreadableBlocks) {
  start_with_two_fragments();
  get_disk().fail_store_reads("storage/index",
                              [](std::string_view key) { return key[0] == 'p' || key[0] == 's'; });
  simulator.run_for(5min);
  EXPECT_EQ(get_metric("storage_index_repairs_total"), 1);
  EXPECT_THAT(damaged_segments, testing::Contains(kKey.segment_id));
  restart_after_power_loss();
  EXPECT_EQ(get_durable_ranges(), RangeSet({0, 10 * kBlockLength}));
  EXPECT_EQ(get_status().used_bytes, 20 * kBlockLength);
  get_value(write(kRange));
  EXPECT_TRUE(is_ok(read(kRange)));
}

}  // namespace
}  // namespace quorumfs
