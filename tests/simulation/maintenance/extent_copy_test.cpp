// Partitions plan rewrites, and storage nodes copy the data.
#include "common/stripe_geometry.h"
#include "maintenance/file_extents.h"
#include "protocol/controller_methods.h"
#include "protocol/maintenance_methods.h"
#include "protocol/metadata_methods.h"
#include "simulation/maintenance/maintenance_fixture.h"
#include "support/fragment_faults.h"

namespace quorumfs {
namespace {

constexpr int kAppendCount = 20;

class ExtentCopyTest : public MaintenanceFixture {
 protected:
  ExtentCopyTest() {
    shorten_reclamation_delays();
    options_.node.controller.epoch_interval = 1h;
  }

  // Returns the index of the node that receives the first request, before it has read any data.
  int wait_for_copier() {
    int index = 0;
    const auto has_request = [&] {
      for (index = 0; index < cluster_->get_node_count(); ++index) {
        if (cluster_->get_host(index)
                .get_metrics()
                .get_counter("rpc_requests_total", "", {{"method", kCopyExtents.name}})
                .Value() > 0)
          return true;
      }
      return false;
    };
    EXPECT_TRUE(simulator_.run_until(has_request, 20s));
    return index;
  }

  int get_extent_count() {
    return get_value(run_as_administrator(
                         read_extent_page(*group_client_, files_.at("log").handle, {0, 1 << 30})))
        .extents_size();
  }
};

TEST_F(ExtentCopyTest, StorageNodeThatStopsDuringACopyIsReplaced) {
  start_cluster(15);
  append_to_file("log", 100, kAppendCount);
  const int copier_index = wait_for_copier();
  ASSERT_GE(copier_index, kMetadataNodeCount);
  cluster_->get_host(copier_index).set_paused(true);
  EXPECT_TRUE(wait_until([&] { return get_extent_count() == 1; }, 20s));

  write_file("log", 0, 100);
  cluster_->get_host(copier_index).set_paused(false);
  simulator_.run_for(5s);
  EXPECT_TRUE(are_files_intact());
}

TEST_F(ExtentCopyTest, StorageNodeThatReachesNoOtherIsReplaced) {
  start_cluster(16);
  append_to_file("log", 100, kAppendCount);
  const int copier_index = wait_for_copier();
  for (int i = kMetadataNodeCount; i < cluster_->get_node_count(); ++i) {
    if (i != copier_index)
      simulator_.block_both_directions(cluster_->get_host(copier_index).get_name(),
                                       cluster_->get_host(i).get_name());
  }
  EXPECT_TRUE(wait_until([&] { return get_extent_count() == 1; }, 3min));
  EXPECT_TRUE(are_files_intact());
}

TEST_F(ExtentCopyTest, CopyIntoASegmentThatHasClosedIsRepeatedOnce) {
  start_cluster(14);
  append_to_file("log", 100, kAppendCount);
  const int copier_index = wait_for_copier();
  ASSERT_TRUE(wait_until([&] { return get_extent_count() == 1; }, 10s));
  // A view ignores maps with a lower version than its own, so the copier keeps its segment.
  ClusterView& copier_view = cluster_->find_node(copier_index)->get_cluster_view();
  proto::ClusterMap stale_map = *copier_view.get_map();
  stale_map.set_version(stale_map.version() + 1000);
  copier_view.update_map(stale_map);
  proto::RaiseCommitWatermarkRequest request;
  request.set_epoch(call_group(kControllerGroupId, kRaiseEpoch).epoch());
  call_group(get_inode_partition(files_.at("log").handle.inode_id), kRaiseCommitWatermark, request);

  append_to_file("log", 200, kAppendCount);
  EXPECT_TRUE(wait_until([&] { return get_extent_count() == 1; }, 10s));
  // The number of requests would include the empty ones that ask whether the copier is busy.
  EXPECT_EQ(get_metric("compaction_written_bytes_total"), kAppendCount * (100 + 2 * (100 + 200)));
  EXPECT_TRUE(are_files_intact());
}

TEST_F(ExtentCopyTest, ExtentsAroundAnUnreadableSegmentKeepTheirContents) {
  options_.node.maintenance.is_reclamation_enabled = false;
  start_cluster(14);
  for (int i = 0; i < 3; ++i) {
    writer_ = cluster_->connect_client("writer");
    append_to_file("log", 5000, kAppendCount);
  }
  simulator_.run_for(30s);
  const SegmentId segment_id = get_inspection("log").extents.at(kAppendCount).segment_id();
  const SegmentSnapshot snapshot = get_inspection("log").segments.at(segment_id).snapshot;
  const auto fail_reads_below = [&](uint64_t end) {
    for (const FragmentState& fragment : snapshot.get_fragments()) {
      simulator_.get_host(get_view().find_node(fragment.location.node_id())->name())
          .get_disk()
          .fail_file_reads(get_fragment_path(
                               {segment_id, static_cast<uint8_t>(fragment.location.shard_index())}),
                           0, end);
    }
  };
  fail_reads_below(UINT64_MAX);
  EXPECT_FALSE(run_reclamation());
  fail_reads_below(0);
  EXPECT_EQ(get_extent_count(), kAppendCount + 2);
  EXPECT_TRUE(are_files_intact());
}

TEST_F(ExtentCopyTest, OversizedOrMalformedExtentsCopyNothing) {
  start_cluster(14);
  proto::CopyExtentsRequest request;
  const auto copy_extents = [&] {
    return run_as_administrator(administrator_->get_rpc_client().call(
        *get_view().find_peer(get_node_id(kMetadataNodeCount)), kCopyExtents, request,
        simulator_.get_time() + 5s));
  };
  request.add_extents()->set_length(1);
  EXPECT_EQ(get_value(copy_extents()).read_errors_size(), 1);
  request.add_extents()->set_length(kMaxStripeLength);
  EXPECT_TRUE(is_error(copy_extents(), ErrorCode::kInvalidArgument));
  EXPECT_EQ(get_stored_bytes(), 0);
}

}  // namespace
}  // namespace quorumfs
