#include <array>
#include <numeric>

#include "metadata/queries/partition_queries.h"
#include "metadata/spill_policy.h"
#include "metadata_cluster.h"
#include "protocol/claim_timing.h"

namespace quorumfs {
namespace {

class ServiceTest : public testing::Test, public MetadataCluster {
 protected:
  explicit ServiceTest(MetadataOptions options = {}) : MetadataCluster(1, options) {}

  // Returns when the lease of client 1 on the entry ends.
  TimePoint acquire_lease(InodeId directory_id, const std::string& name) {
    MetadataClient& client = get_client(1);
    while (true) {
      const TimePoint start_time = simulator.get_time();
      const auto request = make_lookup(directory_id, name, client.client_id);
      const auto response = get_value(run(client.read(directory_id, kLookup, request), 1));
      if (response.read_leases().granted_inode_ids().empty()) continue;
      return start_time + response.read_leases().directory_duration_ms() * 1ms;
    }
  }

  // Returns whether the client still holds a lock.
  bool renew_locks(int client_index) {
    MetadataClient& client = get_client(client_index);
    proto::RenewLocksRequest request;
    request.set_client_id(client.client_id);
    get_value(run(client.read(kRootInodeId, kRenewLocks, request), client_index));
    proto::MutationRequest change;
    change.mutable_set_attributes()->set_inode_id(file.inode_id());
    change.add_required_lock_owners()->set_owner(1);
    return mutate(change, client_index).has_value();
  }

  const proto::PartitionStatistics& get_statistics(PartitionId partition_id = 0) {
    return get_tables(partition_id).header.statistics();
  }

  const proto::InodeAttributes file = mutate_inode(make_create(kRootInodeId, "file"));
};

class BulkRemovalTest : public ServiceTest {
 protected:
  static constexpr int kFileCount = 700;

  BulkRemovalTest() : ServiceTest({.bulk_removal_rate = 50}), writer(get_client(1).host) {}

  Task<void> append_forever() {
    while (true) {
      get_value(co_await get_client(1).mutate(make_append(file, make_extent(10))));
      co_await get_client(1).host.sleep_for(10ms);
    }
  }

  // Creates and removes kFileCount files, `batch_size` at a time. Returns the time of the removals.
  Duration measure_removals(int batch_size) {
    Duration duration{0};
    for (int count = 0; count < kFileCount; count += batch_size) {
      for (int i = 0; i < batch_size; ++i)
        mutate_inode(make_create(kRootInodeId, std::to_string(i)));
      const TimePoint start_time = simulator.get_time();
      for (int i = 0; i < batch_size; ++i)
        mutate_inode(make_remove(kRootInodeId, std::to_string(i)));
      duration += simulator.get_time() - start_time;
    }
    return duration;
  }

  TaskScope writer;
};

TEST_F(BulkRemovalTest, RateIsLimitedOnlyBesideCommitsAndBeyondCreations) {
  EXPECT_LT(measure_removals(kFileCount), 2s);
  writer.spawn(append_forever());
  EXPECT_LT(measure_removals(1), 2s);
  // 200 removals are beyond the burst.
  EXPECT_NEAR(to_seconds(measure_removals(kFileCount)), 200.0 / 50, 0.1);
}

TEST_F(ServiceTest, WriteToADeletedFileIsRefusedWithoutALogEntry) {
  get_value(mutate(make_remove(kRootInodeId, "file")));
  const uint64_t session_count = get_statistics().session_count();
  EXPECT_TRUE(is_error(mutate(make_append(file, make_extent(1)), 1), ErrorCode::kFileGone));
  EXPECT_EQ(get_statistics().session_count(), session_count);
  EXPECT_EQ(get_metric("metadata_file_gone_total"), 1);
}

TEST_F(ServiceTest, RetryOfAnAppliedWriteSucceedsAfterTheDelete) {
  const proto::MutationRequest write = add_session(make_append(file, make_extent(1)), 5, 1, 1);
  const auto send_write = [&] {
    return run(get_client().group_client.call(0, kMutate, write, simulator.get_time() + 2s));
  };
  get_value(send_write());
  get_value(mutate(make_remove(kRootInodeId, "file")));
  EXPECT_TRUE(is_ok(send_write()));
}

TEST_F(ServiceTest, ConcurrentAndLaterAttemptsOfACommitShareOneLogEntry) {
  const proto::MutationRequest write = add_session(make_append(file, make_extent(1)), 5, 1, 1);
  const double proposal_count = get_metric("raft_proposals_total");
  for (int round = 0; round < 2; ++round) {
    std::vector<Task<Result<proto::MutationResponse>>> attempts;
    std::ranges::generate_n(std::back_inserter(attempts), 3, [&] {
      return get_client().group_client.call(0, kMutate, write, simulator.get_time() + 2s);
    });
    for (const auto& result : run(run_all(std::move(attempts)))) {
      EXPECT_EQ(get_value(result).size(), 1);
    }
  }
  EXPECT_EQ(get_metric("raft_proposals_total"), proposal_count + 1);
}

TEST_F(ServiceTest, AttemptOfACommitOutlastsAnEarlierOneThatIsNotCommitted) {
  const proto::MutationRequest write = add_session(make_append(file, make_extent(1)), 5, 1, 1);
  // Opens the connection to the leader.
  for (int i = 0; i < 2; ++i) get_value(mutate(make_append(file, make_extent(1))));
  const NodeId leader_id = find_leader(0);
  const auto set_followers_paused = [&](bool is_paused) {
    for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id) {
      if (node_id != leader_id) get_host(node_id).set_paused(is_paused);
    }
  };
  const auto send_write = [&](Duration timeout) {
    return get_client().group_client.call(0, kMutate, write, simulator.get_time() + timeout);
  };
  const auto send_first_write = [&]() -> Task<void> {
    EXPECT_TRUE(is_error(co_await send_write(5ms), ErrorCode::kOutcomeUnknown));
    co_await get_client().host.sleep_for(2ms);
    set_followers_paused(false);
  };
  const auto get_retry_count = [&] {
    return get_client().host.get_metrics().get_values().at("group_call_retries_total");
  };
  const double retry_count = get_retry_count();
  set_followers_paused(true);
  const TimePoint start_time = simulator.get_time();
  TaskScope scope(get_client().host);
  scope.spawn(send_first_write());
  simulator.run_for(1ms);
  EXPECT_EQ(get_value(run(send_write(2s))).size(), 3);
  EXPECT_GT(simulator.get_time() - start_time, 7ms);
  EXPECT_EQ(get_retry_count(), retry_count);
}

TEST_F(ServiceTest, TransactionRecordsThePrincipalOfItsCaller) {
  const InodeId directory_id = create_directory(kRootInodeId, "directory", 1);
  const Partition& partition = get_partition(find_leader(1), 1);
  const TransactionCoordinator::Records& records = partition.get_coordinator().get_records();
  for (const int index : {1, 2}) {
    MetadataClient& client = get_client(index);
    client.host.set_key_access(index == 1 ? Access::kClient : Access::kNode);
    std::optional<Result<proto::MutationResponse>> result;
    TaskScope scope(client.host);
    scope.spawn(detail::store_result(
        client.mutate(make_link(directory_id, std::to_string(index), file.inode_id())), result));
    while (records.empty() && !result) simulator.run_for(10us);
    ASSERT_EQ(records.size(), 1);
    EXPECT_EQ(records.begin()->second.transaction().principal().has_node_key(), index == 2);
    simulator.run_for(1s);
  }
}

TEST_F(ServiceTest, OpposingDirectoryMovesCannotBothSucceed) {
  const InodeId first_parent_id = create_directory(kRootInodeId, "first", 1);
  const InodeId second_parent_id = create_directory(kRootInodeId, "second", 2);
  const InodeId first_id = create_directory(first_parent_id, "a", 2);
  const InodeId second_id = create_directory(second_parent_id, "a", 1);
  std::vector<Task<Result<proto::MutationResponse>>> moves;
  moves.push_back(get_client(1).mutate(make_rename(first_parent_id, "a", second_id, "b")));
  moves.push_back(get_client(2).mutate(make_rename(second_parent_id, "a", first_id, "b")));
  std::optional<Result<proto::MutationResponse>> second_result;
  TaskScope scope(get_client(2).host);
  scope.spawn(detail::store_result(std::move(moves[1]), second_result));
  const auto first_result = run(std::move(moves[0]), 1);
  ASSERT_TRUE(simulator.run_until([&] { return second_result.has_value(); }, 10s));
  EXPECT_NE(first_result.has_value(), second_result->has_value());
  EXPECT_TRUE(is_error(first_result ? *second_result : first_result, ErrorCode::kInvalidArgument));
  expect_consistent_state();
}

TEST_F(ServiceTest, RenameOverThreePartitionsChangesNoEntryBeforeTheReplacedFileIsDead) {
  const InodeId source_id = create_directory(kRootInodeId, "source", 1);
  const InodeId target_id = create_directory(kRootInodeId, "target", 2);
  const std::array tables{&get_tables(0), &get_tables(1), &get_tables(2)};
  for (int i = 0; i < 20; ++i) {
    const InodeId replaced_id = mutate_inode(make_create(kRootInodeId, "a")).inode_id();
    get_value(mutate(make_rename(kRootInodeId, "a", target_id, "a")));
    const InodeId moved_id = mutate_inode(make_create(source_id, "a")).inode_id();
    std::optional<Result<proto::MutationResponse>> result;
    TaskScope scope(get_client().host);
    scope.spawn(detail::store_result(
        get_client().mutate(make_rename(source_id, "a", target_id, "a")), result));
    const auto has_changed_entry = [&] {
      return !look_up_entry(*tables[1], make_lookup(source_id, "a")) ||
             get_value(look_up_entry(*tables[2], make_lookup(target_id, "a"))).entry().inode_id() ==
                 moved_id;
    };
    ASSERT_TRUE(simulator.run_until(has_changed_entry, 1s));
    EXPECT_TRUE(tables[0]->inodes.is_known_gone({replaced_id, 1}));
    ASSERT_TRUE(simulator.run_until([&] { return result.has_value(); }, 1s));
    EXPECT_TRUE(is_ok(*result));
  }
}

TEST_F(ServiceTest, DirectoryChangesWaitForUnreleasedLeases) {
  const InodeId parent_id = create_directory(kRootInodeId, "parent", 1);
  const InodeId directory_id = create_directory(parent_id, "b", 1);
  TimePoint expiry_time = acquire_lease(parent_id, "b");
  get_value(mutate(make_create(directory_id, "file")));
  get_value(mutate(make_remove(directory_id, "file")));
  EXPECT_LT(simulator.get_time(), expiry_time);
  get_value(mutate(make_chmod(directory_id, 0700)));
  EXPECT_GE(simulator.get_time(), expiry_time);

  // The replaced directory's lease is at a participant.
  create_directory(kRootInodeId, "replacement", 2);
  expiry_time = acquire_lease(parent_id, "b");
  get_value(mutate(make_rename(kRootInodeId, "replacement", parent_id, "b")));
  EXPECT_GE(simulator.get_time(), expiry_time);
}

TEST_F(ServiceTest, NewLeaderWithAShorterDurationWaitsForTheLeasesOfTheOldOne) {
  create_directory(kRootInodeId, "a", 1);
  const NodeId leader_id = find_leader(0);
  set_options({.directory_lease = 20ms});
  for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id) {
    if (node_id == leader_id) continue;
    crash_node(node_id);
    start_node(node_id);
    simulator.run_for(500ms);
  }
  const TimePoint expiry_time = acquire_lease(kRootInodeId, "a");
  ASSERT_GT(expiry_time, simulator.get_time() + 800ms);
  crash_node(leader_id);
  get_value(mutate(make_remove(kRootInodeId, "a", true)));
  EXPECT_GE(simulator.get_time(), expiry_time);
}

TEST_F(ServiceTest, NewLeaderWaitsForTheLeasesOfTheOldOne) {
  create_directory(kRootInodeId, "a", 1);
  const TimePoint expiry_time = acquire_lease(kRootInodeId, "a");
  crash_node(find_leader(0));
  get_value(mutate(make_remove(kRootInodeId, "a", true)));
  EXPECT_GE(simulator.get_time(), expiry_time);
}

TEST_F(ServiceTest, RenewedLockSurvivesFailoverAndIsReleasedWhenRenewalsStop) {
  const proto::MutationRequest lock = make_lock(file.inode_id(), proto::LOCK_TYPE_EXCLUSIVE);
  get_value(mutate(lock, 1));
  for (int i = 0; i < 12; ++i) {
    if (i == 5) crash_node(find_leader(0));
    simulator.run_for(2500ms);
    EXPECT_TRUE(renew_locks(1));
  }
  const TimePoint renewal_time = simulator.get_time();
  EXPECT_TRUE(is_error(mutate(lock), ErrorCode::kWouldBlock));

  proto::TestFileLockRequest test;
  test.set_inode_id(file.inode_id());
  *test.mutable_lock() = lock.set_file_lock().lock();
  test.set_wait_ms(300);
  while (
      get_value(run(get_client().read(kRootInodeId, kTestFileLock, test))).has_conflicting_lock()) {
    ASSERT_LT(simulator.get_time(), renewal_time + 12s);
  }
  EXPECT_GT(simulator.get_time(), renewal_time + 9900ms);
  EXPECT_FALSE(renew_locks(1));
  EXPECT_TRUE(is_ok(mutate(lock)));
}

TEST_F(ServiceTest, NewLeaderRemovesTheExtentsOfADeletedFile) {
  proto::MutationRequest write = make_append(file, make_extent(1));
  for (int i = 1; i < 1000; ++i) *write.mutable_commit_write()->add_extents() = make_extent(1, i);
  for (int i = 0; i < 10; ++i) get_value(mutate(write));
  get_value(mutate(make_remove(kRootInodeId, "file")));
  EXPECT_GT(get_statistics().extent_count(), 0);
  crash_node(find_leader(0));
  expect_consistent_state();
  EXPECT_EQ(get_statistics().extent_count(), 0);
}

class ExpiryTest : public ServiceTest {
 protected:
  ExpiryTest() : ServiceTest({.session_retention = 10s}) {}
};

TEST_F(ExpiryTest, ReplacedFileIsDeletedAfterItsRetention) {
  get_value(mutate(make_create(kRootInodeId, "new")));
  get_value(mutate(make_rename(kRootInodeId, "new", kRootInodeId, "file")));
  simulator.run_for(kUnclaimedFileRetention - 100ms);
  EXPECT_EQ(get_statistics().file_count(), 2);
  simulator.run_for(2s);
  EXPECT_EQ(get_statistics().file_count(), 1);
}

TEST_F(ExpiryTest, SessionIsDroppedOnlyAfterItsEpochHasEndedLongAgo) {
  simulator.run_for(25s);
  raise_epoch();
  simulator.run_for(9900ms);
  EXPECT_EQ(get_statistics().session_count(), 1);
  simulator.run_for(15s);
  EXPECT_EQ(get_statistics().session_count(), 0);
  EXPECT_TRUE(is_ok(mutate(make_append(file, make_extent(1)))));
}

class SpillTest : public ServiceTest {
 protected:
  SpillTest() : ServiceTest({.spill_commit_rate = 50}) {}

  // Returns the number of files per partition.
  std::vector<int> write_files(Duration duration, int commits_per_file) {
    std::vector<int> file_counts(kPartitionCount);
    for (const TimePoint end_time = simulator.get_time() + duration;
         simulator.get_time() < end_time;) {
      const proto::InodeAttributes frame = mutate_inode(make_create(kRootInodeId, "frame"));
      ++file_counts[get_inode_partition(frame.inode_id())];
      for (int i = 0; i < commits_per_file; ++i) {
        get_value(mutate(make_append(frame, make_extent(1))));
      }
      get_value(mutate(make_remove(kRootInodeId, "frame")));
      EXPECT_TRUE(is_error(mutate(make_append(frame, make_extent(1))), ErrorCode::kFileGone));
    }
    return file_counts;
  }
};

TEST_F(SpillTest, FilesOfAHotDirectorySpreadOverThePartitions) {
  write_files(4s, 10);
  const std::vector<int> file_counts = write_files(4s, 10);
  const int total_count = std::accumulate(file_counts.begin(), file_counts.end(), 0);
  for (const int file_count : file_counts) EXPECT_GT(file_count, total_count / 5);
  expect_consistent_state();
}

// With 1.25 times the rate of the other two, the directory's partition has 38% of the files.
TEST_F(SpillTest, SpillingDoesNotPauseAfterAnIntervalWithFewCommits) {
  write_files(4s, 10);
  const std::vector<int> file_counts = write_files(16s, 10);
  EXPECT_LT(file_counts[0], 0.43 * std::accumulate(file_counts.begin(), file_counts.end(), 0));
}

// The policy runs on a client's host, so that only its samples are cut off.
TEST_F(SpillTest, PartitionsThatStopAnsweringAreNoLongerTargets) {
  MetadataClient& sampler = get_client(1);
  proto::ClusterMap map;
  map.set_version(1);
  map.set_partition_count(kPartitionCount);
  ClusterView view;
  view.update_map(map);
  SpillPolicy policy(sampler.host, get_partition(find_leader(0), 0), sampler.group_client, view,
                     /*commit_rate_threshold=*/50);
  TaskScope scope(sampler.host);
  scope.spawn(policy.track_load());
  const auto count_spills_after = [&](Duration duration) {
    for (const TimePoint end_time = simulator.get_time() + duration;
         simulator.get_time() < end_time;) {
      get_value(mutate(make_append(file, make_extent(1))));
    }
    int spill_count = 0;
    for (int i = 0; i < 100; ++i) spill_count += policy.choose_partition(sampler.client_id) != 0;
    return spill_count;
  };
  ASSERT_GT(count_spills_after(3s), 50);
  for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id) {
    simulator.block_link(sampler.host.get_name(), get_host(node_id).get_name());
  }
  EXPECT_EQ(count_spills_after(1500ms), 0);
}

TEST_F(SpillTest, FilesThatManyClientsCreateAtOnceSpreadBeforeTheirFirstCommit) {
  constexpr int kClientCount = 400;
  std::vector<int> file_counts(kPartitionCount);
  for (int i = 0; i < kClientCount; ++i) {
    const auto response = mutate(make_create(kRootInodeId, fmt::format("{}.log", i)), i);
    ++file_counts[get_inode_partition(get_value(response).attributes().inode_id())];
  }
  for (const int file_count : file_counts) EXPECT_GT(file_count, kClientCount / 10);
  expect_consistent_state();
}

TEST_F(SpillTest, FilesWithOneWriteStayInTheirDirectorysPartition) {
  write_files(3s, 1);
  EXPECT_EQ(get_metric("metadata_spilled_creates_total"), 0);
}

}  // namespace
}  // namespace quorumfs
