// One holder of a write lease and one other client, on production nodes, under chosen faults.
#include <gtest/gtest.h>

#include "client/transient_error.h"
#include "common/stripe_geometry.h"
#include "controller/options.h"
#include "maintenance/operations/backfill_wait.h"
#include "maintenance/operations/reclamation_run.h"
#include "maintenance/partition_calls.h"
#include "protocol/controller_methods.h"
#include "protocol/write_lease_methods.h"
#include "support/result_assertions.h"
#include "support/seeds.h"
#include "support/simulated_cluster.h"

namespace quorumfs {
namespace {

class WriteLeaseTest : public testing::TestWithParam<uint64_t> {
 protected:
  explicit WriteLeaseTest(int storage_node_count = kShardCount)
      : cluster(simulator, {.node_count = kVoterCount + storage_node_count,
                            .metadata_node_count = kVoterCount}) {
    simulator.run_for(3s);
    handle = get_value(run_other(other->create_file(kRootInodeId, "file", CreateMode::kExclusive)))
                 .handle;
  }

  template <typename T>
  T run_holder(Task<T> task) {
    return simulator.run_task(holder_host, std::move(task));
  }

  template <typename T>
  T run_other(Task<T> task) {
    return simulator.run_task(other_host, std::move(task));
  }

  std::string make_record(size_t length = 1000) {
    std::string record(length, '\0');
    std::ranges::generate(record, std::ref(simulator.get_random_engine()));
    return record;
  }

  Task<Result<WriteResult>> append_record(Client& client, std::string record) {
    auto result = co_await client.write_file(handle, kAppendOffset, Buffer::copy_from(record));
    if (result) {
      EXPECT_EQ(result->offset, expected_contents.size());
      expected_contents += record;
    }
    co_return result;
  }

  Result<WriteResult> append_as_holder(size_t length = 1000) {
    return simulator.run_task(holder_host, append_record(*holder, make_record(length)));
  }

  double count_leased_writes() {
    return holder_host.get_metrics().get_counter("client_leased_writes_total", "").Value();
  }
  double count_log_entries() { return cluster.sum_metric("raft_proposals_total"); }
  double count_recalls() { return cluster.sum_metric("metadata_write_lease_recalls_total"); }
  double count_recoveries() { return cluster.sum_metric("metadata_write_lease_recoveries_total"); }

  // Ends with three acknowledged writes that are not committed.
  void write_under_lease() {
    const double expected_count = count_leased_writes() + 3;
    for (int i = 0; i < 8 && count_leased_writes() < expected_count; ++i) {
      get_value(append_as_holder());
      simulator.run_for(10ms);
    }
    ASSERT_EQ(count_leased_writes(), expected_count);
  }

  // Replaces `handle` by a file that the holder creates once all its segments are open.
  void create_as_holder() {
    for (const size_t length : {1000, 500'000}) get_value(append_as_holder(length));
    simulator.run_for(1s);
    holder->close_file(handle);
    handle = get_value(run_holder(holder->create_file(kRootInodeId, "new", CreateMode::kExclusive)))
                 .handle;
    expected_contents.clear();
  }

  // Starts one append for each of `lengths`, all at once, and waits for them.
  std::vector<Result<WriteResult>> append_concurrently(const std::vector<size_t>& lengths) {
    std::vector<std::string> records;
    std::vector<Task<Result<WriteResult>>> writes;
    for (const size_t length : lengths) {
      records.push_back(make_record(length));
      writes.push_back(
          holder->write_file(handle, kAppendOffset, Buffer::copy_from(records.back())));
    }
    auto results = run_holder(run_all(std::move(writes)));
    for (size_t i = 0; i < results.size(); ++i) {
      if (!results[i]) continue;
      expected_contents.resize(std::max(expected_contents.size(), results[i]->file_size));
      expected_contents.replace(results[i]->offset, records[i].size(), records[i]);
    }
    return results;
  }

  int find_leader_index() {
    int index = 0;
    const PartitionId partition_id = get_inode_partition(handle.inode_id);
    while (!cluster.find_node(index)->find_group_host()->find_replica(partition_id)->is_leader()) {
      ++index;
    }
    return index;
  }

  void verify_contents() {
    const Buffer contents = get_value(run_other(other->read_file(handle, 0, kMaxWriteLength)));
    EXPECT_EQ(contents.size(), expected_contents.size());
    EXPECT_TRUE(contents.get_view() == expected_contents);
  }

  // The metadata nodes come first.
  void disconnect_holder(int first_index, int node_count) {
    for (int i = first_index; i < first_index + node_count; ++i) {
      simulator.block_both_directions("holder", cluster.get_host(i).get_name());
    }
  }

  void restart_nodes(int first_index, int node_count) {
    for (int i = 0; i < node_count; ++i) cluster.crash_node(first_index + i);
    for (int i = 0; i < node_count; ++i) get_value(cluster.start_node(first_index + i));
  }

  Simulator simulator{GetParam()};
  SimulatedCluster cluster;
  SimulatedHost& holder_host = simulator.get_host("holder");
  SimulatedHost& other_host = simulator.get_host("other");
  std::unique_ptr<Client> holder = cluster.connect_client("holder", {.use_write_leases = true});
  std::unique_ptr<Client> other = cluster.connect_client("other", {.use_write_leases = false});
  GroupClient group_client{other->get_rpc_client(), other->get_cluster_view()};
  FileHandle handle;
  std::string expected_contents;
};

INSTANTIATE_TEST_SUITE_P(Seed, WriteLeaseTest, testing::ValuesIn(get_test_seeds(2)),
                         testing::PrintToStringParamName());

TEST_P(WriteLeaseTest, ClientWithoutTheOptionGetsNoLease) {
  holder = cluster.connect_client("holder", {.use_write_leases = false});
  for (int i = 0; i < 10; ++i) get_value(append_as_holder());
  verify_contents();
  EXPECT_EQ(count_leased_writes(), 0);
  EXPECT_EQ(count_recalls(), 0);
}

TEST_P(WriteLeaseTest, SmallAndLargeAppendsOfSeveralBatchesSurviveTheirHolder) {
  for (int i = 0; i < 700; ++i) get_value(append_as_holder(i % 100 == 90 ? 700'000 : 100));
  EXPECT_GT(count_leased_writes(), 690);
  holder.reset();
  verify_contents();
  EXPECT_LT(cluster.sum_metric("metadata_recovered_writes_total"), 300);
}

TEST_P(WriteLeaseTest, EachUseOfTheFileRecallsTheLease) {
  const InodeId directory_id =
      get_value(run_other(other->create_directory(kRootInodeId, "other"))).handle.inode_id;
  const std::vector<std::function<uint64_t()>> size_queries{
      [&] { return get_value(run_other(other->read_file(handle, 0, 1 << 20))).size(); },
      [&] { return get_value(run_other(other->get_attributes(handle))).size; },
      [&] { return get_value(run_other(other->look_up_entry(kRootInodeId, "file"))).size; },
      [&] {
        const auto page = get_value(run_other(other->read_directory(kRootInodeId, "", true)));
        return page.entries.front().attributes.value_or(FileAttributes()).size;
      },
      [&] { return get_value(run_other(append_record(*other, make_record()))).file_size; },
      [&] { return get_value(run_other(other->set_attributes(handle, {.mode = 0600}))).size; },
      [&] {
        return get_value(run_other(other->create_hard_link(handle.inode_id, directory_id, "link")))
            .size;
      }};
  for (const auto& query_size : size_queries) {
    write_under_lease();
    const double recall_count = count_recalls();
    const uint64_t size = query_size();
    EXPECT_EQ(count_recalls(), recall_count + 1);
    EXPECT_EQ(size, expected_contents.size());
    simulator.run_for(3s);
    get_value(append_as_holder());
    simulator.run_for(4s);
  }
  EXPECT_EQ(count_recalls(), size_queries.size());
  EXPECT_EQ(count_recoveries(), 0);
}

TEST_P(WriteLeaseTest, ReadBelowTheCommittedSizeWaitsForNoRecall) {
  write_under_lease();
  EXPECT_EQ(get_value(run_other(other->read_file(handle, 0, 2000))).get_view(),
            expected_contents.substr(0, 2000));
  EXPECT_EQ(count_recalls(), 0);

  holder_host.set_paused(true);
  std::optional<Result<Buffer>> head;
  std::optional<Result<Buffer>> tail;
  TaskScope scope(other_host);
  scope.spawn(detail::store_result(other->read_file(handle, 2000, 1 << 20), tail));
  scope.spawn(detail::store_result(other->read_file(handle, 0, 2000), head));
  simulator.run_for(50ms);
  EXPECT_TRUE(head && *head && !tail);
  simulator.run_for(1s);
  EXPECT_TRUE(tail && get_value(*tail).get_view() == expected_contents.substr(2000));
}

TEST_P(WriteLeaseTest, AllWritesOfANewFileTakeOneRoundAndNoLogEntry) {
  create_as_holder();
  const double entry_count = count_log_entries();
  for (const size_t length :
       {size_t{300'000}, size_t{100}, size_t{kMaxStripeLength}, size_t{8000}}) {
    get_value(append_as_holder(length));
    simulator.run_for(1500ms);
  }
  EXPECT_EQ(count_leased_writes(), 4);
  EXPECT_EQ(count_log_entries(), entry_count);
  holder.reset();
  verify_contents();
}

TEST_P(WriteLeaseTest, HolderReadsItsOwnWritesWithoutARecall) {
  write_under_lease();
  const FileAttributes attributes = get_value(run_holder(holder->get_attributes(handle)));
  EXPECT_EQ(attributes.size, expected_contents.size());
  EXPECT_EQ(get_value(run_holder(holder->look_up_entry(kRootInodeId, "file"))).size,
            attributes.size);
  const auto page = get_value(run_holder(holder->read_directory(kRootInodeId, "", true)));
  EXPECT_EQ(page.entries.front().attributes.value_or(FileAttributes()).size, attributes.size);
  EXPECT_TRUE(get_value(run_holder(holder->read_file(handle, 0, 1 << 20))).get_view() ==
              expected_contents);
  EXPECT_EQ(count_recalls(), 0);
  get_value(append_as_holder());
  EXPECT_EQ(count_leased_writes(), 4);
}

TEST_P(WriteLeaseTest, ModificationTimeIsThatOfTheWriteOnTheLeadersClock) {
  holder_host.shift_wall_clock(GetParam() % 2 == 0 ? 1h : -1h);
  write_under_lease();
  simulator.run_for(2s);
  const int64_t write_time_ns = cluster.get_host(find_leader_index()).get_wall_time_ns();
  get_value(append_as_holder());
  const FileAttributes own = get_value(run_holder(holder->get_attributes(handle)));
  EXPECT_LT(Duration(std::abs(own.mtime_ns - write_time_ns)), 10ms);
  simulator.run_for(2s);
  const FileAttributes committed = get_value(run_other(other->get_attributes(handle)));
  EXPECT_EQ(committed.mtime_ns, own.mtime_ns);
  EXPECT_EQ(committed.version, own.version);
  EXPECT_EQ(committed.allocated_bytes, own.allocated_bytes);
}

TEST_P(WriteLeaseTest, CloseTheEndOfTheClaimAndIdlenessReleaseTheLease) {
  const std::vector<std::function<void()>> actions{[&] { holder->close_file(handle); },
                                                   [&] { holder->claim_file(handle); },
                                                   [&] { simulator.run_for(kWriteLeaseTimeout); }};
  for (const auto& run_action : actions) {
    write_under_lease();
    run_action();
    simulator.run_for(200ms);
    verify_contents();
    EXPECT_EQ(count_recalls(), 0);
  }
}

TEST_P(WriteLeaseTest, WritesDoNotWaitForAFailover) {
  write_under_lease();
  cluster.get_host(find_leader_index()).set_paused(true);
  const TimePoint end_time = simulator.get_time() + 2s;
  double write_count = count_leased_writes();
  for (; simulator.get_time() < end_time; ++write_count) get_value(append_as_holder(20));
  EXPECT_EQ(count_leased_writes(), write_count);
  verify_contents();
  EXPECT_EQ(count_recoveries(), 0);
}

TEST_P(WriteLeaseTest, NewTokensAndSegmentsCostAtMostTwoWritesASecondRound) {
  write_under_lease();
  restart_nodes(kVoterCount, 2);
  get_value(run_other(call_partition(group_client, kControllerGroupId, kRaiseEpoch)));
  for (int i = 0; i < 50; ++i) {
    simulator.run_for(2s);
    get_value(append_as_holder());
  }
  EXPECT_GE(count_leased_writes(), 3 + 48);
  EXPECT_EQ(count_recalls(), 0);
  holder.reset();
  verify_contents();
}

TEST_P(WriteLeaseTest, OverwriteByTheHolderFollowsItsAppends) {
  write_under_lease();
  const uint64_t offset = expected_contents.size() - 2;
  get_value(simulator.run_task(holder_host,
                               holder->write_file(handle, offset, Buffer::copy_from("abcd"))));
  expected_contents.replace(offset, 2, "abcd");
  verify_contents();
}

TEST_P(WriteLeaseTest, RecallsDuringWritesAndGrantsLoseNothing) {
  bool is_stopping = false;
  const auto append_records = [&]() -> Task<void> {
    while (!is_stopping) EXPECT_TRUE(is_ok(co_await append_record(*holder, make_record(20))));
  };
  TaskScope scope(holder_host);
  for (int round = 0; round < 20; ++round) {
    is_stopping = false;
    scope.spawn(append_records());
    simulator.run_for(round * 300us);
    const uint64_t acknowledged_size = expected_contents.size();
    EXPECT_GE(get_value(run_other(other->get_attributes(handle))).size, acknowledged_size);
    simulator.run_for(10ms);
    is_stopping = true;
    simulator.run_for(4s);
    // Resets the backoff.
    holder->close_file(handle);
  }
  verify_contents();
  EXPECT_GT(count_recalls(), 5);
  EXPECT_EQ(count_recoveries(), 0);
}

TEST_P(WriteLeaseTest, WriteInFlightDuringARenewalSurvivesItsHolder) {
  write_under_lease();
  for (int i = 0; i < kShardCount; ++i) {
    cluster.get_host(kVoterCount + i).get_disk().set_injected_delay(100ms);
  }
  std::optional<Result<WriteResult>> result;
  TaskScope scope(holder_host);
  scope.spawn(detail::store_result(append_record(*holder, make_record()), result));
  // The read needs a renewal.
  get_value(run_holder(holder->read_file(handle, 0, 1 << 20)));
  simulator.run_for(1s);
  ASSERT_EQ(count_leased_writes(), 4);
  holder.reset();
  verify_contents();
}

TEST_P(WriteLeaseTest, SegmentThatARenewalInFlightRemovesAcknowledgesNoWrite) {
  create_as_holder();
  write_under_lease();
  simulator.run_for(kWriteLeaseTimeout / 3 - 500ms);
  for (int i = 0; i < kVoterCount; ++i)
    simulator.block_link(cluster.get_host(i).get_name(), "holder");
  // The periodic renewal omits the segment for large stripes.
  simulator.run_for(1s);
  EXPECT_TRUE(is_error(append_as_holder(500'000), ErrorCode::kOutcomeUnknown));
}

TEST_P(WriteLeaseTest, EarlyRenewalKeepsTheSegmentForLargeStripes) {
  create_as_holder();
  write_under_lease();
  get_value(run_holder(holder->read_file(handle, 0, 1 << 20)));
  get_value(append_as_holder(500'000));
  EXPECT_EQ(count_leased_writes(), 4);
}

TEST_P(WriteLeaseTest, TailedLogIsRecalledEverMoreRarely) {
  for (int i = 0; i < 500; ++i) {
    get_value(append_as_holder(20));
    EXPECT_EQ(get_value(run_other(other->get_attributes(handle))).size, expected_contents.size());
    simulator.run_for(200ms);
  }
  EXPECT_LE(count_recalls(), 6);
}

TEST_P(WriteLeaseTest, ShutdownReleasesAndExpiryRecovers) {
  write_under_lease();
  simulator.run_task(holder_host, holder->shut_down(simulator.get_time() + 1s));
  holder = cluster.connect_client("holder", {.use_write_leases = true});
  write_under_lease();
  EXPECT_EQ(count_recalls(), 0);
  holder.reset();
  simulator.run_for(kWriteLeaseTimeout + 2s);
  EXPECT_EQ(count_recoveries(), 1);
  verify_contents();
}

TEST_P(WriteLeaseTest, PausedHolderAndTwoPausedNodesDelayOthersByLessThanOneSecond) {
  write_under_lease();
  holder_host.set_paused(true);
  for (int i = 0; i < 2; ++i) cluster.get_host(kVoterCount + i).set_paused(true);
  const TimePoint start_time = simulator.get_time();
  get_value(run_other(other->remove_file(kRootInodeId, "file")));
  EXPECT_LT(simulator.get_time() - start_time, 1s);
  verify_contents();
  holder_host.set_paused(false);
  EXPECT_TRUE(is_error(append_as_holder(), ErrorCode::kFileGone));
}

TEST_P(WriteLeaseTest, HolderThatMissesTheRecallIsFenced) {
  write_under_lease();
  disconnect_holder(0, kVoterCount);
  get_value(run_other(other->remove_file(kRootInodeId, "file")));
  if (GetParam() % 2 == 0) restart_nodes(kVoterCount, kShardCount);
  EXPECT_FALSE(append_as_holder());
  simulator.unblock_all_links();
  simulator.run_for(1s);
  EXPECT_TRUE(is_error(append_as_holder(), ErrorCode::kFileGone));
  verify_contents();
}

TEST_P(WriteLeaseTest, NewEpochFencesEveryLease) {
  write_under_lease();
  disconnect_holder(0, kVoterCount);
  get_value(run_other(call_partition(group_client, kControllerGroupId, kRaiseEpoch)));
  simulator.run_for(2s);
  EXPECT_FALSE(append_as_holder());
}

TEST_P(WriteLeaseTest, WritesOnTwelveNodesSurviveTheirHolderAndTwoRollbacks) {
  std::map<int, SimulatedDisk::Contents> old_contents;
  for (const int index : {kVoterCount + 2, kVoterCount + 3}) {
    old_contents[index] = cluster.get_host(index).get_disk().copy_durable_contents();
  }
  write_under_lease();
  disconnect_holder(kVoterCount, 2);
  write_under_lease();
  holder.reset();
  for (auto& [index, contents] : old_contents) {
    cluster.crash_node(index);
    cluster.get_host(index).get_disk().restore_contents(std::move(contents));
    get_value(cluster.start_node(index));
  }
  EXPECT_EQ(get_value(run_other(other->get_attributes(handle))).size, expected_contents.size());
  EXPECT_EQ(count_recoveries(), 1);
  // Only the shards that recovery has rebuilt keep the writes readable now.
  for (const int index : {kVoterCount + 4, kVoterCount + 5}) cluster.crash_node(index);
  verify_contents();
}

TEST_P(WriteLeaseTest, WritesSurviveAPowerLossOfEverything) {
  write_under_lease();
  holder.reset();
  restart_nodes(0, cluster.get_node_count());
  verify_contents();
  EXPECT_EQ(count_recoveries(), 1);
}

TEST_P(WriteLeaseTest, WritesOnTwelveNodesAreReadableWithoutTheirHolderAndTwoOfThem) {
  write_under_lease();
  for (int i = 0; i < 2; ++i) cluster.crash_node(kVoterCount + i);
  write_under_lease();
  holder.reset();
  for (int i = 2; i < 4; ++i) cluster.get_host(kVoterCount + i).set_paused(true);
  verify_contents();
}

TEST_P(WriteLeaseTest, WriteThatRecoveryCommitsWithElevenShardsIsNotAcknowledged) {
  holder =
      cluster.connect_client("holder", {.use_write_leases = true, .waits_for_settlement = true});
  write_under_lease();
  for (int i = 0; i < 3; ++i) cluster.get_host(kVoterCount + i).set_paused(true);
  std::optional<Result<WriteResult>> result;
  TaskScope scope(holder_host);
  scope.spawn(detail::store_result(append_record(*holder, make_record()), result));
  simulator.run_for(10ms);
  holder_host.set_paused(true);
  EXPECT_EQ(get_value(run_other(other->get_attributes(handle))).size,
            expected_contents.size() + 1000);
  holder_host.set_paused(false);
  simulator.run_for(2s);
  EXPECT_TRUE(result && is_error(*result, ErrorCode::kOutcomeUnknown));
}

TEST_P(WriteLeaseTest, ConnectedHolderRefusesAWriteWithElevenShardsDuringRecovery) {
  write_under_lease();
  // The next leader cannot notify the holder, and revokes at once.
  restart_nodes(find_leader_index(), 1);
  simulator.run_for(2s);
  for (int i = 0; i < 3; ++i) cluster.get_host(kVoterCount + i).set_paused(true);
  std::optional<Result<WriteResult>> result;
  TaskScope scope(holder_host);
  scope.spawn(detail::store_result(append_record(*holder, make_record()), result));
  simulator.run_for(10ms);
  verify_contents();
  simulator.run_for(2s);
  EXPECT_TRUE(result && !*result && is_definite_refusal(result->error()));
}

TEST_P(WriteLeaseTest, RecoveryWaitsForTenShardsAcrossLeaderChanges) {
  write_under_lease();
  holder.reset();
  for (int i = 0; i < 5; ++i) cluster.crash_node(kVoterCount + i);
  EXPECT_TRUE(is_error(run_other(other->get_attributes(handle)), ErrorCode::kUnavailable));
  EXPECT_TRUE(
      is_error(run_other(other->set_attributes(handle, {.size = 0})), ErrorCode::kUnavailable));
  for (const int index : cluster.get_leader_indexes()) restart_nodes(index, 1);
  for (int i = 0; i < 2; ++i) get_value(cluster.start_node(kVoterCount + i));
  verify_contents();
  EXPECT_TRUE(is_ok(run_other(other->look_up_entry(kRootInodeId, "file"))));
}

TEST_P(WriteLeaseTest, RefusedWriteWithElevenShardsNeverAppears) {
  write_under_lease();
  for (int i = 0; i < 3; ++i) cluster.crash_node(kVoterCount + i);
  const Result<WriteResult> result = append_as_holder();
  ASSERT_FALSE(result);
  EXPECT_TRUE(is_definite_refusal(result.error()));
  holder.reset();
  for (int i = 0; i < 3; ++i) get_value(cluster.start_node(kVoterCount + i));
  verify_contents();
}

TEST_P(WriteLeaseTest, RefusedWritesDoNotShareTheirOffsetsWithLaterOnes) {
  write_under_lease();
  disconnect_holder(kVoterCount, 3);
  for (const Result<WriteResult>& result : append_concurrently({1000, 1000, 1000, 1000, 1000})) {
    EXPECT_TRUE(!result && is_definite_refusal(result.error()));
  }
  // The late shards then complete their stripes.
  simulator.unblock_all_links();
  simulator.run_for(5s);
  write_under_lease();
  holder.reset();
  verify_contents();
}

TEST_P(WriteLeaseTest, WriteThatRecoveryCanCommitIsNotRefused) {
  write_under_lease();
  disconnect_holder(0, kVoterCount);
  for (int i = 0; i < 3; ++i) cluster.crash_node(kVoterCount + i);
  const std::string record = make_record();
  EXPECT_TRUE(is_error(simulator.run_task(holder_host, append_record(*holder, record)),
                       ErrorCode::kOutcomeUnknown));
  for (int i = 0; i < 3; ++i) get_value(cluster.start_node(kVoterCount + i));
  expected_contents += record;
  verify_contents();
}

TEST_P(WriteLeaseTest, RefusalIsDefiniteWhileOnlyFollowersAreReachable) {
  write_under_lease();
  disconnect_holder(find_leader_index(), 1);
  for (int i = 0; i < 3; ++i) cluster.crash_node(kVoterCount + i);
  EXPECT_TRUE(is_error(append_as_holder(), ErrorCode::kUnavailable));
  verify_contents();
}

TEST_P(WriteLeaseTest, CancelledWriteDoesNotShareItsOffsetWithTheNextOne) {
  write_under_lease();
  const std::string record = make_record();
  ASSERT_FALSE(simulator.run_task(
      holder_host, run_with_deadline(append_record(*holder, record), simulator.get_time() + 50us)));
  get_value(append_as_holder());
  EXPECT_EQ(count_leased_writes(), 3);
  holder.reset();
  verify_contents();
}

TEST_P(WriteLeaseTest, ConcurrentAppendsOfTheHolderGetDistinctOffsets) {
  create_as_holder();
  append_concurrently({1000, 900'000, 1000, 1000, 300'000, 1000});
  EXPECT_EQ(expected_contents.size(), 1'204'000);
  EXPECT_EQ(count_leased_writes(), 6);
  holder.reset();
  verify_contents();
}

TEST_P(WriteLeaseTest, WritesThatOverlapTheGrantDoNotRecallIt) {
  get_value(append_as_holder());
  append_concurrently({1000, 1000, 1000, 1000});
  get_value(append_as_holder());
  EXPECT_EQ(count_leased_writes(), 1);
  EXPECT_EQ(count_recalls(), 0);
  EXPECT_EQ(expected_contents.size(), 6000);
  verify_contents();
}

TEST_P(WriteLeaseTest, WriteInFlightDuringRecoveryAppliesOnce) {
  write_under_lease();
  // Recovery finds the stripe with one seed, and precedes it with the next.
  if (GetParam() % 2 == 0) disconnect_holder(kVoterCount, kShardCount);
  std::optional<Result<WriteResult>> result;
  TaskScope scope(holder_host);
  scope.spawn(detail::store_result(append_record(*holder, make_record()), result));
  simulator.run_for(50us);
  holder_host.set_paused(true);
  ASSERT_FALSE(result);
  EXPECT_EQ(get_value(run_other(other->get_attributes(handle))).size,
            expected_contents.size() + (GetParam() % 2 == 0 ? 0 : 1000));
  simulator.unblock_all_links();
  holder_host.set_paused(false);
  simulator.run_for(2s);
  EXPECT_TRUE(result && *result);
  verify_contents();
}

TEST_P(WriteLeaseTest, ReclamationRunKeepsUncommittedWrites) {
  write_under_lease();
  holder.reset();
  get_value(run_other(run_reclamation(group_client, other->get_cluster_view())));
  EXPECT_EQ(count_recoveries(), 1);
  verify_contents();
}

TEST_P(WriteLeaseTest, UnsettledLeaseKeepsOnlyItsOwnSegmentsFromReclamation) {
  // Each client's segment for large stripes then has no committed data.
  const FileHandle scratch_handle =
      get_value(run_other(other->create_file(kRootInodeId, "scratch", CreateMode::kExclusive)))
          .handle;
  const Buffer data = Buffer::copy_from(make_record(500'000));
  get_value(run_other(other->write_file(scratch_handle, 0, data)));
  get_value(simulator.run_task(holder_host, holder->write_file(scratch_handle, 0, data)));
  get_value(run_other(other->remove_file(kRootInodeId, "scratch")));
  write_under_lease();
  get_value(append_as_holder(data.size()));
  ASSERT_EQ(count_leased_writes(), 4);

  holder.reset();
  for (int i = 0; i < 5; ++i) cluster.crash_node(kVoterCount + i);
  simulator.run_for(10s);
  std::ignore = run_other(run_reclamation(group_client, other->get_cluster_view()));
  EXPECT_EQ(count_recoveries(), 0);
  EXPECT_GT(cluster.sum_metric("reclaimed_segments_total"), 0);
  simulator.run_for(10s);
  for (int i = 0; i < 5; ++i) get_value(cluster.start_node(kVoterCount + i));
  verify_contents();

  get_value(run_other(other->remove_file(kRootInodeId, "file")));
  get_value(run_other(run_reclamation(group_client, other->get_cluster_view())));
  simulator.run_for(30s);
  EXPECT_EQ(cluster.sum_metric("storage_fragments"), 0);
}

TEST_P(WriteLeaseTest, BackfillWaitCoversUncommittedWrites) {
  write_under_lease();
  disconnect_holder(kVoterCount, 2);
  write_under_lease();
  holder.reset();
  get_value(run_other(
      wait_for_backfill(group_client, other->get_cluster_view(), simulator.get_time() + 1min)));
  EXPECT_EQ(count_recoveries(), 1);
  for (int i = 2; i < 6; ++i) cluster.crash_node(kVoterCount + i);
  verify_contents();
}

TEST_P(WriteLeaseTest, HardMountWaitsForTheEndOfTheLease) {
  holder =
      cluster.connect_client("holder", {.use_write_leases = true, .waits_for_settlement = true});
  write_under_lease();
  disconnect_holder(0, kVoterCount);
  verify_contents();
  simulator.schedule_event(simulator.get_time() + 10s, [&] { simulator.unblock_all_links(); });
  const Result<WriteResult> result = append_as_holder();
  EXPECT_TRUE(result || is_definite_refusal(result.error()));
  verify_contents();
}

class WriteLeaseWithSpareNodesTest : public WriteLeaseTest {
 protected:
  WriteLeaseWithSpareNodesTest() : WriteLeaseTest(2 * kShardCount) {
    write_under_lease();
    for (int i = kVoterCount; i < cluster.get_node_count(); ++i) {
      if (cluster.get_host(i).get_metrics().get_counter("storage_shard_writes_total", "").Value() >
          0) {
        member_indexes.push_back(i);
      }
    }
  }

  // The nodes of the leased segment.
  std::vector<int> member_indexes;
};

INSTANTIATE_TEST_SUITE_P(Seed, WriteLeaseWithSpareNodesTest, testing::ValuesIn(get_test_seeds(1)),
                         testing::PrintToStringParamName());

TEST_P(WriteLeaseWithSpareNodesTest, HedgeThatWinsSurvivesItsHolder) {
  for (int i = 0; i < 3; ++i) disconnect_holder(member_indexes[i], 1);
  get_value(append_as_holder());
  EXPECT_EQ(holder_host.get_metrics().get_counter("client_hedged_write_wins_total", "").Value(), 1);
  // A renewal has committed that write, and has added the new segment to the lease.
  get_value(append_as_holder());
  EXPECT_EQ(count_leased_writes(), 4);
  holder.reset();
  verify_contents();
}

TEST_P(WriteLeaseWithSpareNodesTest, FailureOfAMemberAndTheLeaderCostsNoWriteASecondRound) {
  cluster.get_host(find_leader_index()).set_paused(true);
  cluster.crash_node(member_indexes[0]);
  for (int i = 0; i < 400; ++i) {
    get_value(append_as_holder());
    simulator.run_for(20ms);
  }
  EXPECT_EQ(count_leased_writes(), 3 + 400);
  EXPECT_EQ(holder_host.get_metrics().get_counter("client_segments_opened_total", "").Value(), 2);
  holder.reset();
  verify_contents();
}

TEST_P(WriteLeaseWithSpareNodesTest, WritesThatAreRecoveredWithTenShardsAreBackfilled) {
  holder.reset();
  for (int i = 0; i < 4; ++i) cluster.crash_node(member_indexes[i]);
  get_value(run_other(
      wait_for_backfill(group_client, other->get_cluster_view(), simulator.get_time() + 10min)));
  for (int i = 4; i < 8; ++i) cluster.crash_node(member_indexes[i]);
  verify_contents();
}

TEST_P(WriteLeaseWithSpareNodesTest,
       WritesWithNineShardsAreDroppedOnlyOnceTheOtherNodesAreRemoved) {
  holder.reset();
  std::vector<proto::RemoveNodeRequest> removals(5);
  for (size_t i = 0; i < removals.size(); ++i) {
    removals[i].set_node_id(cluster.find_node(member_indexes[i])->get_node_id());
    cluster.crash_node(member_indexes[i]);
  }
  simulator.run_for(kWriteLeaseTimeout + 10s);
  EXPECT_EQ(count_recalls(), 1);
  EXPECT_EQ(count_recoveries(), 0);
  for (const proto::RemoveNodeRequest& removal : removals) {
    get_value(run_other(call_partition(group_client, kControllerGroupId, kRemoveNode, removal)));
  }
  get_value(run_other(call_partition(group_client, kControllerGroupId, kRaiseEpoch)));
  simulator.run_for(15s);
  expected_contents.resize(expected_contents.size() - 3000);
  EXPECT_EQ(get_value(run_other(other->get_attributes(handle))).size, expected_contents.size());
}

TEST_P(WriteLeaseWithSpareNodesTest, RecoveryAfterAPowerLossWaitsForOneNodeUntilItIsDead) {
  // Without the metadata nodes, the holder cannot open a segment for a hedge.
  disconnect_holder(0, kVoterCount);
  for (int i = kDataShardCount - 1; i < kShardCount; ++i) disconnect_holder(member_indexes[i], 1);
  EXPECT_TRUE(is_error(append_as_holder(), ErrorCode::kOutcomeUnknown));
  holder.reset();
  // This node lacks the last write, but could have its tenth shard.
  cluster.crash_node(member_indexes.back());
  restart_nodes(0, kVoterCount);
  for (int i = 0; i < kShardCount - 1; ++i) restart_nodes(member_indexes[i], 1);
  simulator.run_for(5s);
  EXPECT_TRUE(is_error(run_other(other->get_attributes(handle)), ErrorCode::kUnavailable));

  simulator.run_for(ControllerOptions{}.dead_timeout);
  verify_contents();
}

}  // namespace
}  // namespace quorumfs
