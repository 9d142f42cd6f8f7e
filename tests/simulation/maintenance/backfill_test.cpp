#include <gmock/gmock.h>

#include "common/checksum.h"
#include "maintenance/file_extents.h"
#include "protocol/controller_methods.h"
#include "protocol/segment_methods.h"
#include "protocol/storage_methods.h"
#include "simulation/maintenance/maintenance_fixture.h"
#include "support/known_issue.h"

namespace quorumfs {
namespace {

using testing::Contains;
using testing::Not;

class BackfillTest : public MaintenanceFixture {
 protected:
  bool wait_for_full_redundancy(const std::string& name, Duration timeout) {
    return wait_until([&] { return get_inspection(name).get_lowest_shard_count() == kShardCount; },
                      timeout);
  }

  // Writes a file whose later shards miss `missing_count` nodes, which are stopped on return.
  std::vector<int> write_without_nodes(const std::string& name, int missing_count) {
    append_to_file(name, 5000);
    std::vector<int> nodes = get_shard_nodes(name);
    nodes.resize(missing_count);
    crash_nodes(nodes);
    append_to_file(name, 5000);
    writer_ = cluster_->connect_client("writer");
    return nodes;
  }

  void write_sealed_file(const std::string& name) {
    append_to_file(name, 200'000, 3);
    get_value(run_reclamation());
  }

  // Appends to the file every 20 ms until the task is destroyed.
  Task<void> append_continuously(FileHandle handle) {
    while (true) {
      EXPECT_TRUE(
          is_ok(co_await writer_->write_file(handle, kAppendOffset, Buffer::copy_from("x"))));
      co_await writer_->get_runtime().sleep_for(20ms);
    }
  }

  // Deletes the fragments of the first `shard_count` shard indexes of the file's first segment.
  void delete_fragments(const std::string& name, int shard_count) {
    const SegmentId segment_id = get_inspection(name).extents.at(0).segment_id();
    const std::vector<int> shard_nodes = get_shard_nodes(name);
    for (int shard_index = 0; shard_index < shard_count; ++shard_index) {
      proto::DeleteFragmentsRequest request;
      proto::FragmentId& fragment = *request.add_fragments();
      fragment.set_segment_id(segment_id);
      fragment.set_shard_index(shard_index);
      get_value(run_as_administrator(administrator_->get_rpc_client().call(
          get_view().find_peer(get_node_id(shard_nodes[shard_index])).value(), kDeleteFragments,
          request, simulator_.get_time() + 5s)));
    }
  }

  uint64_t count_fragments(int node_index) {
    proto::GetSegmentCountsRequest request;
    request.add_node_ids(get_node_id(node_index));
    uint64_t count = 0;
    for (PartitionId partition_id = 0; partition_id < kPartitionCount; ++partition_id) {
      count += call_group(partition_id, kGetSegmentCounts, request).fragment_counts(0);
    }
    return count;
  }
};

TEST_F(BackfillTest, MissedShardsAreRebuiltWithoutTheWriterAndSurviveFourLosses) {
  start_cluster(14);
  const std::vector<int> missing_nodes = write_without_nodes("file", 2);
  start_nodes(missing_nodes);
  simulator_.run_for(1500ms);
  ASSERT_TRUE(wait_for_full_redundancy("file", 30s));
  EXPECT_GT(get_metric("backfill_rebuilt_bytes_total"), 0);

  const std::vector<int> nodes = get_shard_nodes("file");
  crash_nodes({nodes[2], nodes[3], nodes[4], nodes[5]});
  EXPECT_TRUE(are_files_intact());
}

TEST_F(BackfillTest, WaitFailsWhileAShardHasNoLiveNode) {
  start_cluster(14);
  append_to_file("file", 5000);
  ASSERT_TRUE(is_ok(run_reclamation()));
  ASSERT_TRUE(is_ok(wait_for_backfill(5s)));
  // The cluster map still calls the node up when the wait begins.
  const std::vector<int> stopped_nodes = {get_shard_nodes("file")[7]};
  crash_nodes(stopped_nodes);
  EXPECT_TRUE(is_error(wait_for_backfill(30s), ErrorCode::kDeadlineExceeded));
  start_nodes(stopped_nodes);
  EXPECT_TRUE(is_ok(wait_for_backfill(30s)));
}

TEST_F(BackfillTest, WaitReturnsWhileNewWritesKeepMissingASlowNode) {
  start_cluster(14);
  append_to_file("log", 1000);
  cluster_->get_host(get_shard_nodes("log")[0]).get_disk().set_injected_delay(300ms);
  TaskScope appender(writer_->get_runtime());
  appender.spawn(append_continuously(files_.at("log").handle));
  simulator_.run_for(1s);
  EXPECT_TRUE(is_ok(wait_for_backfill(30s)));
}

// `admin restore --allow-expired` can restore the unsealed record of a reclaimed segment.
TEST_F(BackfillTest, ReferencedSegmentWithoutAnyShardIsReportedAsUnavailable) {
  start_cluster(14);
  append_to_file("file", 5000);
  writer_.reset();
  simulator_.run_for(1s);
  delete_fragments("file", kShardCount);
  EXPECT_TRUE(is_error(wait_for_backfill(20s), ErrorCode::kDeadlineExceeded));

  // The closure must not seal the segment as empty.
  call_group(kControllerGroupId, kRaiseEpoch);
  simulator_.run_for(5min);
  EXPECT_GT(get_status().unavailable_bytes(), 0);
  EXPECT_EQ(get_status().lowest_shard_count(), 0);
  EXPECT_TRUE(is_error(wait_for_backfill(20s), ErrorCode::kDeadlineExceeded));
}

TEST_F(BackfillTest, StripesInFlightDoNotLowerTheReportedRedundancy) {
  start_cluster(14);
  append_to_file("log", 1000);
  const std::vector<int> shard_nodes = get_shard_nodes("log");
  // Every stripe has 10 durable shards for 200 ms before its acknowledgement.
  for (int i = 0; i < kParityShardCount; ++i) {
    cluster_->get_host(shard_nodes[i]).get_disk().set_injected_delay(200ms);
  }
  TaskScope appender(writer_->get_runtime());
  appender.spawn(append_continuously(files_.at("log").handle));
  EXPECT_FALSE(wait_until([&] { return get_status().lowest_shard_count() < kWriteQuorum; }, 1min));
}

TEST_F(BackfillTest, LostShardsOfAnOpenSegmentLowerTheReportedRedundancy) {
  options_.node.maintenance.is_backfill_enabled = false;
  start_cluster(14);
  append_to_file("file", 5000);
  simulator_.run_for(1s);
  delete_fragments("file", 3);
  EXPECT_TRUE(wait_until([&] { return get_status().lowest_shard_count() == 11; }, 15s));
}

TEST_F(BackfillTest, FragmentMovesWithinTheLimitThoughLeadersKeepChanging) {
  options_.node.controller.dead_timeout = 24h;
  start_cluster(15);
  write_without_nodes("file", 1);
  const PartitionId owner = get_segment_owner(get_inspection("file").extents.at(0).segment_id());
  const TimePoint start_time = simulator_.get_time();
  while (get_inspection("file").get_lowest_shard_count() < kShardCount) {
    ASSERT_LT(simulator_.get_time() - start_time, 4min);
    simulator_.run_for(40s);
    const std::vector<int> leader = {get_leader_index(owner)};
    crash_nodes(leader);
    start_nodes(leader);
  }
  EXPECT_TRUE(are_files_intact());
}

TEST_F(BackfillTest, WithoutRelocationTheDebtStaysAndIsReported) {
  options_.node.maintenance.is_relocation_enabled = false;
  options_.node.maintenance.relocation_delay = 5s;
  options_.node.maintenance.admission_debt_age = 10s;
  start_cluster(15);
  write_without_nodes("file", 1);
  simulator_.run_for(40s);
  const proto::MaintenanceStatus status = get_status();
  EXPECT_GT(status.debt_bytes(), 0);
  EXPECT_GT(status.oldest_debt_age_ms(), 30'000);
  // Debt without a target is not payable, so refusing writers would not help.
  EXPECT_EQ(status.admission().delay_ms(), 0);
}

TEST_F(BackfillTest, NewLeaderWhoseClockIsAheadRestrictsNoWriter) {
  start_cluster(14);
  append_to_file("file", 5000);
  const PartitionId owner = get_segment_owner(get_inspection("file").extents.at(0).segment_id());
  const int node_index = get_shard_nodes("file")[0];
  crash_nodes({node_index});
  append_to_file("file", 4 << 20);
  simulator_.run_for(40s);
  start_nodes({node_index});
  // The node answers probes, and needs about a minute for its shards.
  cluster_->get_host(node_index).get_inbound_link().set_limits({.bytes_per_second = 100e3});
  for (int i = 0; i < kMetadataNodeCount; ++i) cluster_->get_host(i).shift_wall_clock(10min);
  const std::vector<int> leader = {get_leader_index(owner)};
  crash_nodes(leader);
  start_nodes(leader);
  ASSERT_TRUE(wait_until([&] { return get_status().oldest_debt_age_ms() > 10min / 1ms; }, 30s));
  EXPECT_FALSE(wait_until([&] { return get_status().admission().delay_ms() > 0; }, 2min));
}

TEST_F(BackfillTest, DebtThatStaysPayableRestrictsWritersUntilItIsPaid) {
  options_.node.maintenance.admission_debt_age = 6s;
  start_cluster(14);
  append_to_file("file", 5000);
  ASSERT_TRUE(is_ok(wait_for_backfill(5s)));
  // The node answers probes, but neither the writer's shard nor its rebuild becomes durable.
  SimulatedDisk& disk = cluster_->get_host(get_shard_nodes("file")[0]).get_disk();
  disk.set_injected_delay(40s);
  append_to_file("file", 5000);
  EXPECT_TRUE(wait_until([&] { return get_status().admission().is_refused(); }, 30s));
  disk.set_injected_delay(0s);
  EXPECT_TRUE(wait_until([&] { return get_status().admission().delay_ms() == 0; }, 1min));
}

TEST_F(BackfillTest, ReturnOfANodeWithOldDebtRestrictsNoWriter) {
  options_.node.maintenance.admission_debt_age = 30s;
  start_cluster(14);
  const std::vector<int> missing_nodes = write_without_nodes("file", 1);
  simulator_.run_for(1min);
  ASSERT_GT(get_status().oldest_debt_age_ms(), 45'000);
  start_nodes(missing_nodes);
  cluster_->get_host(missing_nodes[0]).set_network_delay(500ms);
  EXPECT_FALSE(wait_until([&] { return get_status().admission().delay_ms() > 0; }, 40s));
  EXPECT_EQ(get_status().debt_bytes(), 0);
}

TEST_F(BackfillTest, AbandonedWriteOnFewNodesIsNoDebt) {
  start_cluster(14);
  append_to_file("file", 5000);
  const std::vector<int> nodes = get_shard_nodes("file");
  proto::WriteShardRequest request;
  request.set_segment_id(get_inspection("file").extents.at(0).segment_id());
  request.set_offset(1 << 20);
  request.set_checksum(compute_crc32c("abandoned"));
  for (uint32_t shard_index = 0; shard_index < 9; ++shard_index) {
    request.set_shard_index(shard_index);
    get_value(run_as_administrator(administrator_->get_rpc_client().call_with_payload(
        *get_view().find_peer(get_node_id(nodes[shard_index])), kWriteShard, request,
        Buffer::copy_from("abandoned"), simulator_.get_time() + 1s)));
  }
  EXPECT_TRUE(is_ok(wait_for_backfill(5s)));
  simulator_.run_for(20s);
  EXPECT_EQ(get_status().debt_bytes(), 0);
  EXPECT_EQ(get_status().unavailable_bytes(), 0);
}

TEST_F(BackfillTest, UnavailableRangeIsReportedAndDelaysNoOtherRange) {
  start_cluster(14);
  append_to_file("lost", 5000);
  const FileInspection lost = get_inspection("lost");
  const std::vector<int> nodes = get_shard_nodes("lost");
  for (uint32_t shard_index = 0; shard_index < 5; ++shard_index) {
    proto::DeleteFragmentsRequest request;
    request.add_fragments()->set_segment_id(lost.extents.at(0).segment_id());
    request.mutable_fragments(0)->set_shard_index(shard_index);
    get_value(run_as_administrator(administrator_->get_rpc_client().call(
        *get_view().find_peer(get_node_id(nodes[shard_index])), kDeleteFragments, request,
        simulator_.get_time() + 5s)));
  }
  start_nodes(write_without_nodes("other", 2));
  simulator_.run_for(1500ms);
  EXPECT_TRUE(wait_for_full_redundancy("other", 30s));
  EXPECT_TRUE(is_error(wait_for_backfill(10s), ErrorCode::kDeadlineExceeded));
  EXPECT_EQ(get_status().unavailable_bytes(), get_stripe_range(lost.extents[0]).get_length());

  const ConsistencyReport report = check_consistency();
  ASSERT_EQ(report.problems.size(), 2);
  EXPECT_EQ(report.problems.begin()->second.kind, "unavailable_range");
  EXPECT_THAT(report.problems.rbegin()->second.description, testing::StartsWith("/lost/data "));

  remove_file("lost");
  EXPECT_TRUE(is_ok(wait_for_backfill(10s)));
}

TEST_F(BackfillTest, DeadNodeIsRepairedAndItsStaleFragmentsGoWhenItReturns) {
  options_.node.controller.dead_timeout = 20s;
  start_cluster(15);
  write_sealed_file("file");
  const uint64_t stored_bytes = get_stored_bytes();
  const int dead_node = get_shard_nodes("file")[3];
  crash_nodes({dead_node});
  simulator_.run_for(15s);
  EXPECT_EQ(get_metric("repair_rebuilt_bytes_total"), 0);
  ASSERT_TRUE(wait_for_full_redundancy("file", 30s));
  EXPECT_THAT(get_shard_nodes("file"), Not(Contains(dead_node)));

  start_nodes({dead_node});
  EXPECT_TRUE(wait_until([&] { return get_stored_bytes() == stored_bytes; }, 1min));
  EXPECT_TRUE(are_files_intact());
}

TEST_F(BackfillTest, NodeThatReturnsWithAnOldDiskIsRepaired) {
  start_cluster(14);
  const int node = kMetadataNodeCount;
  SimulatedDisk& disk = cluster_->get_host(node).get_disk();
  SimulatedDisk::Contents old_contents = disk.copy_durable_contents();
  write_sealed_file("file");
  simulator_.run_for(10s);
  crash_nodes({node});
  disk.restore_contents(std::move(old_contents));
  start_nodes({node});
  EXPECT_TRUE(wait_for_full_redundancy("file", 30s));
  EXPECT_GT(get_metric("repair_rebuilt_bytes_total"), 0);
}

TEST_F(BackfillTest, NodeThatReturnsWithAnEmptyDiskTakesItsFragmentsBack) {
  start_cluster(14);
  write_sealed_file("file");
  const int node = get_shard_nodes("file")[0];
  crash_nodes({node});
  cluster_->get_host(node).get_disk().erase_contents();
  start_nodes({node});
  EXPECT_TRUE(is_ok(wait_for_backfill(1min)));
  EXPECT_EQ(get_inspection("file").get_lowest_shard_count(), kShardCount);
}

TEST_F(BackfillTest, FragmentMovesAtOnceIfItsNodeHasNoSpaceForTheRebuild) {
  start_cluster(15);
  const std::vector<int> node = write_without_nodes("file", 1);
  // Less is free than the headroom that the storage role leaves to the file system.
  SimulatedDisk& disk = cluster_->get_host(node[0]).get_disk();
  const DiskUsage usage = get_value(disk.get_usage());
  disk.set_capacity(usage.capacity_bytes - usage.available_bytes + (128 << 10));
  start_nodes(node);
  EXPECT_TRUE(wait_for_full_redundancy("file", 1min));
  EXPECT_THAT(get_shard_nodes("file"), Not(Contains(node[0])));
}

TEST_F(BackfillTest, DrainedNodeHoldsNoFragmentOfSealedOrOpenSegments) {
  options_.node.maintenance.commit_grace_period = 5s;
  start_cluster(15);
  write_sealed_file("sealed");
  append_to_file("open", 5000);
  const std::vector<int> open_nodes = get_shard_nodes("open");
  const std::vector<int> sealed_nodes = get_shard_nodes("sealed");
  const int node = *std::ranges::find_first_of(open_nodes, sealed_nodes);
  proto::DrainNodeRequest request;
  request.set_node_id(get_node_id(node));
  request.set_is_draining(true);
  call_group(kControllerGroupId, kDrainNode, request);
  ASSERT_TRUE(wait_until([&] { return count_fragments(node) == 0; }, 2min));
  crash_nodes({node});
  EXPECT_EQ(get_inspection("sealed").get_lowest_shard_count(), kShardCount);
  EXPECT_EQ(get_inspection("open").get_lowest_shard_count(), kShardCount);
}

TEST_F(BackfillTest, DrainDoesNotWaitForAnotherNodeThatIsDown) {
  start_cluster(16);
  write_sealed_file("file");
  const std::vector<int> nodes = get_shard_nodes("file");
  crash_nodes({nodes[0]});
  start_drain(nodes[1]);
  ASSERT_TRUE(wait_until([&] { return count_fragments(nodes[1]) == 0; },
                         options_.node.controller.dead_timeout / 2));
  crash_nodes({nodes[1]});
  EXPECT_EQ(get_inspection("file").get_lowest_shard_count(), kShardCount - 1);
  EXPECT_EQ(get_status().lowest_shard_count(), kShardCount - 1);

  crash_nodes(
      {get_leader_index(get_segment_owner(get_inspection("file").extents[0].segment_id()))});
  simulator_.run_for(options_.node.controller.dead_timeout + 1min);
  EXPECT_EQ(get_inspection("file").get_lowest_shard_count(), kShardCount);
  EXPECT_TRUE(are_files_intact());
}

TEST_F(BackfillTest, SlowNodeDoesNotPreventTheRewriteOfABlockedSegment) {
  start_cluster(15);
  append_to_file("file", 2'000'000);
  const std::vector<int> nodes = get_shard_nodes("file");
  crash_nodes({nodes[0], nodes[1]});
  append_to_file("file", 2'000'000);
  simulator_.run_for(3min);
  const int replaced_node = get_shard_nodes("file")[0] != nodes[0] ? nodes[0] : nodes[1];
  ASSERT_EQ(get_inspection("file").get_lowest_shard_count(), kShardCount - 1);
  cluster_->get_host(nodes[2]).get_disk().set_injected_delay(300ms);
  simulator_.run_for(30s);
  start_nodes({replaced_node});
  EXPECT_TRUE(wait_until(
      [&] { return get_inspection("file").get_lowest_shard_count() == kShardCount; }, 7min));
  EXPECT_TRUE(are_files_intact());
}

TEST_F(BackfillTest, DiskThatIsTooSlowForProbesIsBackfilledWithoutASpareNode) {
  start_cluster(14);
  // Only the probe of a fragment that has a file needs the disk.
  append_to_file("file", 2'000'000);
  simulator_.run_for(15s);
  const std::vector<int> nodes = get_shard_nodes("file");
  crash_nodes({nodes[0]});
  append_to_file("file", 2'000'000);
  const TimePoint deadline = simulator_.get_time() + 10min;
  // The client gives up its late shards.
  simulator_.run_for(1min);
  start_nodes({nodes[0]});
  SimulatedDisk& disk = cluster_->get_host(nodes[0]).get_disk();
  disk.set_injected_delay(4s);
  simulator_.run_for(deadline - simulator_.get_time());
  crash_nodes({nodes[1], nodes[2], nodes[3], nodes[4]});
  disk.set_injected_delay(0s);
  simulator_.run_for(20s);
  EXPECT_TRUE(are_files_intact());
}

TEST_F(BackfillTest, ManySmallSegmentsAreBackfilledInTimeOntoASlowDisk) {
  constexpr int kSegmentCount = 800;
  start_cluster(14);
  append_to_file("file", 1000);
  const std::vector<int> nodes = get_shard_nodes("file");
  crash_nodes({nodes[0]});
  for (int index = 0; index < kSegmentCount; ++index) {
    // Each client opens its own segment.
    writer_.reset();
    writer_ = cluster_->connect_client("writer");
    append_to_file("file", 1000);
  }
  const TimePoint deadline = simulator_.get_time() + 10min;
  start_nodes({nodes[0]});
  SimulatedDisk& disk = cluster_->get_host(nodes[0]).get_disk();
  disk.set_injected_delay(8s);
  simulator_.run_for(deadline - simulator_.get_time());
  crash_nodes({nodes[1], nodes[2], nodes[3], nodes[4]});
  disk.set_injected_delay(0s);
  simulator_.run_for(20s);
  EXPECT_TRUE(are_files_intact());
}

TEST_F(BackfillTest, SegmentWithoutAnAllowedTargetIsRewritten) {
  options_.node.maintenance.commit_grace_period = 5s;
  start_cluster(15);
  append_to_file("file", 5000);
  // The second loss leaves only the first node, which holds another shard index until the seal.
  for (const int shard_index : {0, 1, 0}) {
    const std::vector<int> node = {get_shard_nodes("file")[shard_index]};
    crash_nodes(node);
    ASSERT_TRUE(is_ok(wait_for_backfill(3min)));
    ASSERT_EQ(get_inspection("file").get_lowest_shard_count(), kShardCount);
    start_nodes(node);
    simulator_.run_for(3s);
  }
  EXPECT_GT(get_metric("compaction_written_bytes_total"), 0);
  EXPECT_TRUE(are_files_intact());
}

TEST_F(BackfillTest, CorruptionThatScrubFindsIsRepaired) {
  options_.node.storage.scrub_interval = 10s;
  start_cluster(14);
  write_sealed_file("file");
  simulator_.run_for(15s);
  SimulatedDisk& disk = cluster_->get_host(get_shard_nodes("file")[12]).get_disk();
  for (int i = 0; i < 5; ++i) ASSERT_TRUE(disk.flip_random_bit("storage/fragments"));
  EXPECT_TRUE(wait_until([&] { return get_metric("repair_rebuilt_bytes_total") > 0; }, 1min));
  EXPECT_TRUE(wait_for_full_redundancy("file", 30s));
}

TEST_F(BackfillTest, MalformedSegmentRequestsAreRefused) {
  start_cluster(14);
  const auto open_segment = [&](const proto::OpenSegmentRequest& request) {
    return run_as_administrator(call_partition(*group_client_, 0, kOpenSegment, request));
  };
  proto::OpenSegmentRequest valid;
  for (int i = 0; i < kShardCount; ++i) valid.add_node_ids(get_node_id(kMetadataNodeCount + i));
  EXPECT_TRUE(is_ok(open_segment(valid)));
  for (const NodeId node_id : {valid.node_ids(1), get_node_id(0), NodeId{12345}}) {
    proto::OpenSegmentRequest request = valid;
    request.set_node_ids(0, node_id);
    EXPECT_TRUE(is_error(open_segment(request), ErrorCode::kInvalidArgument));
  }
  valid.set_min_epoch(1000);
  EXPECT_TRUE(is_error(open_segment(valid), ErrorCode::kInvalidArgument));

  proto::GetLayoutsRequest request;
  request.add_segment_ids(make_segment_id(1, 1, 0));
  EXPECT_TRUE(
      is_error(run_as_administrator(query_partition(*group_client_, 0, kGetLayouts, request)),
               ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace quorumfs
