#include <gmock/gmock.h>

#include "protocol/storage_methods.h"
#include "storage_cluster.h"
#include "support/disk_faults.h"

namespace quorumfs {
namespace {

constexpr Range kTenBlocks{0, 10 * kBlockLength};

class LostFileTest : public testing::Test, public StorageCluster {
 protected:
  LostFileTest() {
    get_value(start_node());
    get_value(write(kTenBlocks));
    wait_for_checkpoint();
  }

  proto::SurveyDamageResponse survey_damage() {
    proto::SurveyDamageResponse response;
    do {
      proto::SurveyDamageRequest request;
      request.set_start_segment_id(response.next_segment_id());
      response = get_value(run(
          rpc_client.call(get_client().peer, kSurveyDamage, request, get_client().get_deadline())));
    } while (response.next_segment_id() != 0);
    return response;
  }

  const std::string path_ = get_fragment_path(kKey);
};

TEST_F(LostFileTest, DeletedFileIsNotDurableAndChangesTheIncarnation) {
  const uint64_t incarnation = get_status().incarnation;
  get_value(get_disk().remove_file(path_));
  EXPECT_EQ(get_durable_ranges(), RangeSet());
  EXPECT_THAT(damaged_segments, testing::ElementsAre(kKey.segment_id));
  EXPECT_NE(get_status().incarnation, incarnation);
}

TEST_F(LostFileTest, TruncatedFileKeepsOnlyItsWholePagesAndIsRewritable) {
  stop_node();
  truncate_file(get_disk(), path_, 4 * kPageLength - 1);
  get_value(start_node());
  EXPECT_EQ(get_durable_ranges(), RangeSet({0, 3 * kBlockLength}));
  get_value(write(kTenBlocks));
  restart_after_power_loss();
  EXPECT_TRUE(is_ok(read(kTenBlocks)));
}

TEST_F(LostFileTest, DeletedFileIsReportedWithoutAnyRequest) {
  get_value(get_disk().remove_file(path_));
  wait_for_checkpoint();
  EXPECT_THAT(damaged_segments, testing::ElementsAre(kKey.segment_id));
}

TEST_F(LostFileTest, SurveyListsEachDamagedSegmentOrHasANewIncarnation) {
  const uint64_t incarnation = survey_damage().incarnation();
  const auto damage_segment = [&](uint32_t counter) {
    const FragmentKey key{make_segment_id(1, 2, counter), 0};
    get_value(write({0, 100}, key));
    proto::ReadFragmentRequest request;
    request.set_segment_id(key.segment_id);
    *request.mutable_ranges() = RangeSet({0, 100}).to_proto();
    get_value(
        run(rpc_client.call(get_client().peer, kDropBlocks, request, get_client().get_deadline())));
  };
  for (uint32_t counter = 0; counter < 256; ++counter) damage_segment(counter);
  EXPECT_EQ(survey_damage().damaged_segment_ids_size(), 256);
  EXPECT_EQ(survey_damage().incarnation(), incarnation);
  damage_segment(256);
  EXPECT_EQ(survey_damage().damaged_segment_ids_size(), 0);
  EXPECT_NE(survey_damage().incarnation(), incarnation);
}

TEST_F(LostFileTest, SurveyFindsALostFileAmongThousands) {
  constexpr uint32_t kFileCount = 3000;
  const auto get_key = [](uint32_t counter) {
    return FragmentKey{make_segment_id(1, 3, counter), 0};
  };
  for (uint32_t i = 0; i < kFileCount; ++i) get_value(write({0, kBlockLength}, get_key(i)));
  wait_for_checkpoint();
  for (const uint32_t counter : {0U, kFileCount / 3, 2 * kFileCount / 3, kFileCount - 1}) {
    get_value(get_disk().remove_file(get_fragment_path(get_key(counter))));
    EXPECT_THAT(survey_damage().damaged_segment_ids(),
                testing::Contains(get_key(counter).segment_id));
  }
}

TEST_F(LostFileTest, DirectWriteDoesNotHideADeletion) {
  get_value(get_disk().remove_file(path_));
  const Range range{kTenBlocks.end, 40 * kBlockLength};
  get_value(write(range));
  EXPECT_EQ(get_durable_ranges(), RangeSet(range));
}

TEST_F(LostFileTest, CheckpointDoesNotHideADeletion) {
  const Range range{kTenBlocks.end, 12 * kBlockLength};
  get_value(write(range));
  stop_node();
  get_value(get_disk().remove_file(path_));
  options.scrub_bytes_per_second = 0;
  get_value(start_node());
  simulator.run_for(1s);
  EXPECT_EQ(get_durable_ranges(), RangeSet(range));
}

TEST_F(LostFileTest, FileOverwrittenWhileTheNodeIsStoppedIsDroppedAfterTheStart) {
  stop_node();
  get_value(get_disk().replace_file(path_, std::string(10 * kPageLength, 'x')));
  get_value(start_node());
  simulator.run_for(1s);
  EXPECT_EQ(get_durable_ranges(), RangeSet());
}

}  // namespace
}  // namespace quorumfs
