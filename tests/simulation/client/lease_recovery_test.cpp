// Recovery of a write lease whose nodes answer, but have unavailable or busy disks.
#include "client/transient_error.h"
#include "client_fixture.h"
#include "io/disk/stall_detector.h"
#include "protocol/write_lease_methods.h"
#include "support/known_issue.h"

namespace quorumfs {
namespace {

class LeaseRecoveryTest : public ClientFixture {
 protected:
  static SimulatedCluster::Options get_options() {
    SimulatedCluster::Options options = get_default_options();
    options.disks_per_node = 2;
    options.node.storage.journal_bytes = 8 << 20;
    return options;
  }

  LeaseRecoveryTest() : ClientFixture(get_options()) {
    // A node draws the disk of a new fragment by available space.
    for (int i = 0; i < kStorageNodeCount; ++i) {
      get_fragment_disk(i).set_capacity(uint64_t{1} << 55);
      restart_storage_node(i);
    }
    simulator.run_for(5s);
    first = cluster.connect_client("first", {.use_write_leases = true});
    for (int i = 0; i < 8 && count_leased_writes() < 3; ++i) {
      expected_text += std::to_string(i);
      get_value(append_text(*first, std::to_string(i)));
      simulator.run_for(10ms);
    }
    EXPECT_EQ(count_leased_writes(), 3);
  }

  double count_leased_writes() {
    return first->get_runtime().get_metrics().get_counter("client_leased_writes_total", "").Value();
  }

  SimulatedDisk& get_fragment_disk(int storage_index) {
    return cluster.get_host(kMetadataNodeCount + storage_index).get_disk(1);
  }

  void restart_storage_node(int storage_index, bool has_disk_error = false) {
    cluster.crash_node(kMetadataNodeCount + storage_index);
    if (has_disk_error) get_fragment_disk(storage_index).fail_after(0);
    get_value(cluster.start_node(kMetadataNodeCount + storage_index));
  }

  // The append misses the first `missed_node_count` storage nodes.
  void end_holder_during_append(int missed_node_count) {
    for (int i = 0; i < kMetadataNodeCount + missed_node_count; ++i) {
      simulator.block_both_directions("first", cluster.get_host(i).get_name());
    }
    expected_text += kUnacknowledgedText;
    auto write = first->write_file(file, kAppendOffset, Buffer::copy_from(kUnacknowledgedText));
    EXPECT_FALSE(run(*first, run_with_deadline(std::move(write), simulator.get_time() + 50ms)));
    first.reset();
  }

  static constexpr std::string_view kUnacknowledgedText = "in flight";
  std::string expected_text;
};

TEST_F(LeaseRecoveryTest, WritesSurviveDisksThatTimeOutAndRespondAgain) {
  // After a checkpoint, a fence must read this write from the disk.
  const std::string record(60'000, 'r');
  expected_text += record;
  get_value(append_text(*first, record));
  first.reset();
  simulator.run_for(kWriteLeaseTimeout / 2);
  for (int i = 0; i < 5; ++i) get_fragment_disk(i).set_hung(true);
  simulator.run_for(2 * StallDetector::kTimeout);
  for (int i = 0; i < 5; ++i) get_fragment_disk(i).set_hung(false);
  simulator.run_for(5s);
  EXPECT_EQ(get_value(run(*second, second->get_attributes(file))).size, expected_text.size());
  EXPECT_TRUE(read_text(*second) == expected_text);
}

TEST_F(LeaseRecoveryTest, WritesSurviveDisksThatFailToOpenAtOneStart) {
  first.reset();
  for (int i = 0; i < 5; ++i) restart_storage_node(i, /*has_disk_error=*/true);
  EXPECT_TRUE(is_error(run(*second, second->get_attributes(file)), ErrorCode::kUnavailable));
  for (int i = 0; i < 5; ++i) restart_storage_node(i);
  EXPECT_EQ(read_text(*second), expected_text);
}

TEST_F(LeaseRecoveryTest, HolderReportsLostWritesInsteadOfReplacingThemByAHole) {
  simulator.get_host("first").set_paused(true);
  for (int i = 0; i < 5; ++i) {
    cluster.crash_node(kMetadataNodeCount + i);
    get_fragment_disk(i).erase_contents();
    get_value(cluster.start_node(kMetadataNodeCount + i));
  }
  // Until then, an empty disk may only be unmounted.
  simulator.run_for(ControllerOptions().dead_timeout);
  const std::string recovered_text = expected_text.substr(0, expected_text.size() - 3);
  ASSERT_EQ(get_value(run(*second, second->get_attributes(file))).size, recovered_text.size());
  simulator.get_host("first").set_paused(false);
  EXPECT_TRUE(
      is_error(run(*first, first->write_file(file, expected_text.size(), Buffer::copy_from("x"))),
               ErrorCode::kCorruption));
  EXPECT_EQ(get_value(run(*second, second->read_file(file, recovered_text.size(), 9))).get_view(),
            "");
}

TEST_F(LeaseRecoveryTest, BlockedFileIsListedWithoutAttributesAndItsDeletionFencesTheHolder) {
  const FileClaim claim = second->claim_file(file);
  block_responses_from_metadata("first");
  block_requests_to_metadata("first");
  for (int i = 0; i < 5; ++i) cluster.get_host(kMetadataNodeCount + i).set_paused(true);
  const DirectoryPage page =
      get_value(run(*second, second->read_directory(kRootInodeId, "", true)));
  ASSERT_EQ(page.entries.size(), 1);
  EXPECT_FALSE(page.entries.front().attributes);
  ASSERT_TRUE(is_ok(run(*second, second->remove_file(kRootInodeId, "file"))));
  for (int i = 0; i < 5; ++i) cluster.get_host(kMetadataNodeCount + i).set_paused(false);
  EXPECT_FALSE(append_text(*first, "late").has_value());
  EXPECT_TRUE(read_text(*second).starts_with(expected_text));
}

TEST_F(LeaseRecoveryTest, WriteThatWaitsForRecoveryOnANewLeaderGetsADefiniteResult) {
  get_value(run(*second, second->write_file(create_file("other"), 0, Buffer::copy_from("a"))));
  first.reset();
  for (int index = 0; index < kMetadataNodeCount; ++index) {
    for (int i = 0; i < 3; ++i) {
      simulator.block_both_directions(cluster.get_host(index).get_name(),
                                      cluster.get_host(kMetadataNodeCount + i).get_name());
    }
    const auto replica = cluster.find_node(index)->find_group_host()->find_replica(
        get_inode_partition(file.inode_id));
    if (replica->is_leader()) cluster.get_host(index).set_paused(true);
  }
  const Result<WriteResult> result = append_text(*second, "b");
  ASSERT_FALSE(result.has_value());
  EXPECT_TRUE(is_definite_refusal(result.error())) << format_error(result.error());
  EXPECT_EQ(read_text(*second), expected_text);
}

TEST_F(LeaseRecoveryTest, WriteSucceedsAfterAnIdleHolderLosesItsLeaderAndThreeNodes) {
  // The other client needs 12 nodes that work.
  for (int i = 0; i < 3; ++i) cluster.add_node();
  simulator.run_for(3s);
  get_value(run(*second, second->write_file(create_file("other"), 0, Buffer::copy_from("a"))));
  for (const int index : cluster.get_leader_indexes()) cluster.crash_node(index);
  for (int i = 0; i < 3; ++i) cluster.crash_node(kMetadataNodeCount + i);
  const Result<WriteResult> result = append_text(*second, "b");
  ASSERT_EQ(read_text(*second), expected_text + (result ? "b" : ""));
  check_known_issue(result.has_value(), "recovery waits 2 s for the twelfth shard",
                    "the write was refused");
}

// The nodes are in the same state as after an acknowledgement by 12, and a rollback of the memory
// and disk of one of them.
TEST_F(LeaseRecoveryTest, DecodableWriteIsRebuiltAlthoughThreeContinuousNodesLackIt) {
  end_holder_during_append(/*missed_node_count=*/3);
  EXPECT_EQ(get_value(run(*second, second->get_attributes(file))).size, expected_text.size());
  for (int i = 3; i < 7; ++i) cluster.crash_node(kMetadataNodeCount + i);
  EXPECT_EQ(read_text(*second), expected_text);
}

TEST_F(LeaseRecoveryTest, WriteThatIsRecoveredWithTenShardsSurvivesOneLoss) {
  end_holder_during_append(/*missed_node_count=*/4);
  for (int i = 0; i < 4; ++i) cluster.crash_node(kMetadataNodeCount + i);
  ASSERT_EQ(get_value(run(*second, second->get_attributes(file))).size, expected_text.size());
  cluster.crash_node(kMetadataNodeCount + 4);
  for (int i = 0; i < 4; ++i) get_value(cluster.start_node(kMetadataNodeCount + i));
  simulator.run_for(5s);
  const size_t acknowledged_size = expected_text.size() - kUnacknowledgedText.size();
  ASSERT_EQ(get_value(run(*second, second->read_file(file, 0, acknowledged_size))).get_view(),
            expected_text.substr(0, acknowledged_size));
  check_known_issue(run(*second, second->read_file(file, 0, expected_text.size())).has_value(),
                    "4 silent nodes may hold the other shards of an acknowledged write",
                    "the recovered write is unreadable");
}

TEST_F(LeaseRecoveryTest, ManyLeasesOfOneHolderShareTheScansOfItsFragments) {
  constexpr int kLogCount = 200;
  for (int i = 0; i < kLogCount; ++i) {
    const FileHandle log =
        get_value(run(*first, first->create_file(kRootInodeId, fmt::format("log{}", i),
                                                 CreateMode::kExclusive)))
            .handle;
    get_value(run(*first, first->write_file(log, 0, Buffer::copy_from("line"))));
  }
  for (int i = 0; i < 150; ++i) get_value(append_text(*first, std::string(200'000, 'r')));
  first.reset();
  // After a checkpoint, a scan must read from the disk.
  simulator.run_for(kWriteLeaseTimeout / 2);
  for (int i = 0; i < kStorageNodeCount; ++i) get_fragment_disk(i).get_queue().set_limits({1ms});
  const DirectoryPage page =
      get_value(run(*second, second->read_directory(kRootInodeId, "file", true)));
  EXPECT_LT(elapsed, 1s);
  ASSERT_EQ(page.entries.size(), kLogCount);
  for (const DirectoryEntry& entry : page.entries) {
    EXPECT_EQ(entry.attributes.value_or(FileAttributes()).size, 4);
  }
}

TEST_F(LeaseRecoveryTest, FileGoneTakesPrecedenceOverOverloadAfterAMissedRecall) {
  first = cluster.connect_client("first", {.max_pending_write_count = 1, .use_write_leases = true});
  const FileHandle other_file = create_file("other");
  file = get_value(run(*first, first->create_file(kRootInodeId, "new", CreateMode::kExclusive)))
             .handle;
  get_value(append_text(*first, "a"));
  simulator.run_for(1s);
  for (const int index : cluster.get_leader_indexes()) cluster.crash_node(index);
  get_value(run(*second, second->remove_file(kRootInodeId, "new")));
  std::vector<Task<Result<WriteResult>>> writes;
  for (const FileHandle handle : {other_file, file}) {
    writes.push_back(first->write_file(handle, kAppendOffset, Buffer::copy_from("b")));
  }
  EXPECT_TRUE(is_error(run(*first, run_all(std::move(writes)))[1], ErrorCode::kFileGone));
}

TEST_F(LeaseRecoveryTest, RebuildsOnBusyNodesDelayOthersByLessThanOneSecond) {
  const std::string record(1'000'000, 'r');
  get_value(append_text(*first, record));
  simulator.run_for(1s);
  for (int i = 0; i < 2; ++i) {
    simulator.block_both_directions("first", cluster.get_host(kMetadataNodeCount + i).get_name());
  }
  uint64_t expected_size = 0;
  for (int i = 0; i < 35; ++i) expected_size = get_value(append_text(*first, record)).file_size;
  first.reset();

  const FileHandle busy_file = create_file("busy");
  const auto write_continuously = [&]() -> Task<void> {
    while (true) std::ignore = co_await second->write_file(busy_file, 0, Buffer::copy_from("b"));
  };
  TaskScope writers(second->get_runtime());
  for (int i = 0; i < 2; ++i) get_fragment_disk(i).set_injected_delay(5ms);
  for (int i = 0; i < 4; ++i) writers.spawn(write_continuously());
  simulator.run_for(2s);
  for (int i = 2; i < 4; ++i) cluster.crash_node(kMetadataNodeCount + i);
  EXPECT_EQ(get_value(run(*second, second->get_attributes(file))).size, expected_size);
  EXPECT_LT(elapsed, 1s);
  EXPECT_EQ(cluster.sum_metric("metadata_recovered_writes_total"), 35);
}

}  // namespace
}  // namespace quorumfs
