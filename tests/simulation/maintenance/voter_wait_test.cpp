// The part of `backfill wait` that covers the metadata.
#include <gmock/gmock.h>

#include "cluster/map_records.h"
#include "simulation/maintenance/maintenance_fixture.h"

namespace quorumfs {
namespace {

class VoterWaitTest : public MaintenanceFixture {
 protected:
  void crash_four_members(GroupId group_id) {
    int crashed_count = 0;
    for (int index = 0; crashed_count < 4; ++index) {
      if (is_group_member(*get_view().find_group(group_id), get_node_id(index)) &&
          cluster_->find_node(index) != nullptr) {
        cluster_->crash_node(index);
        ++crashed_count;
      }
    }
  }
};

TEST_F(VoterWaitTest, WaitFailsAndNamesVoterThatCannotBeReplaced) {
  start_cluster(kShardCount);
  create_file("file");
  append_to_file("file", 1000);
  crash_nodes({3});
  const Result<void> result = wait_for_backfill(20s);
  ASSERT_TRUE(is_error(result, ErrorCode::kDeadlineExceeded));
  EXPECT_THAT(result.error().message, testing::HasSubstr("not confirmed on node.3"));
  start_nodes({3});
  EXPECT_TRUE(is_ok(wait_for_backfill(20s)));
}

TEST_F(VoterWaitTest, WaitReplacesLostVotersSoThatFourMoreLossesAreSurvived) {
  start_cluster(18, /*separate_roles=*/false);
  create_file("file");
  append_to_file("file", 1000);
  crash_four_members(0);
  ASSERT_TRUE(is_ok(wait_for_backfill(1min)));
  simulator_.run_for(2s);
  crash_four_members(0);
  EXPECT_TRUE(are_files_intact());
}

}  // namespace
}  // namespace quorumfs
