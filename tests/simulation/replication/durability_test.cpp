// Restarts, snapshots, disk faults, membership changes, backup and recovery.
#include "io/disk/journal_format.h"
#include "replicated_cluster.h"
#include "support/disk_faults.h"

namespace quorumfs {
namespace {

class DurabilityTest : public testing::Test {
 protected:
  void expect_records_on_all_members(const Records& expected) {
    ASSERT_TRUE(cluster_.wait_until_converged());
    for (const NodeId node_id : cluster_.cluster_map.groups(0).member_ids()) {
      EXPECT_TRUE(cluster_.read_records(node_id) == expected) << "node_id=" << node_id;
    }
  }

  Records read_leader_records() { return cluster_.read_records(cluster_.find_leader()); }

  void restart_all_nodes() {
    for (NodeId id = 1; id <= kVoterCount; ++id) cluster_.crash_node(id);
    for (NodeId id = 1; id <= kVoterCount; ++id) ASSERT_TRUE(is_ok(cluster_.start_node(id)));
  }

  void start_scrubber(NodeId node_id) {
    cluster_.get_process(node_id).group_host.start_scrubber(
        1s, [](uint64_t) -> Task<void> { co_return; });
  }

  void promote_all_members() {
    for (NodeId id = 1; id <= kVoterCount; ++id) ASSERT_TRUE(cluster_.replace_voter(id, 0));
  }

  Result<proto::Empty> recover_from(NodeId node_id, uint64_t lineage) {
    proto::RecoverGroupRequest request;
    request.set_lineage(lineage);
    return cluster_.call_node(node_id, kRecoverGroup, request);
  }

  ReplicatedCluster cluster_;
};

TEST_F(DurabilityTest, AcknowledgedWritesSurvivePowerLossOfAllNodes) {
  // The second count fills the journal several times.
  for (const int count : {5, 700}) {
    cluster_.insert_keys(count);
    const Records expected = read_leader_records();
    restart_all_nodes();
    expect_records_on_all_members(expected);
  }
  for (NodeId id = 1; id <= kVoterCount; ++id) {
    EXPECT_EQ(cluster_.get_metric(id, "raft_installed_snapshots_total"), 0);
  }
}

TEST_F(DurabilityTest, CommandLargerThanJournalIsReplicated) {
  ASSERT_TRUE(is_ok(cluster_.insert("large", 0, 1 << 20)));
  ASSERT_TRUE(is_ok(cluster_.insert("several records", 0, 100 << 10)));
  const Records expected = read_leader_records();
  restart_all_nodes();
  expect_records_on_all_members(expected);
}

TEST_F(DurabilityTest, LaggingFollowerInstallsSnapshotAndKeepsItAcrossRestart) {
  const NodeId node_id = cluster_.get_followers()[0];
  cluster_.insert_keys(50);
  cluster_.crash_node(node_id);
  cluster_.simulator.run_for(1s);
  cluster_.insert_keys(1500);
  for (int i = 0; i < 2; ++i) {
    ASSERT_TRUE(is_ok(cluster_.start_node(node_id)));
    cluster_.insert_keys(200);
    expect_records_on_all_members(read_leader_records());
    EXPECT_EQ(cluster_.get_metric(node_id, "raft_installed_snapshots_total"), 1);
    cluster_.crash_node(node_id);
  }
}

TEST_F(DurabilityTest, BootstrapRequestDuringSnapshotInstallationIsAnswered) {
  const NodeId node_id = cluster_.get_followers()[0];
  cluster_.insert_keys(50);
  cluster_.crash_node(node_id);
  cluster_.simulator.run_for(1s);
  cluster_.insert_keys(1500);
  ASSERT_TRUE(is_ok(cluster_.start_node(node_id)));
  SimulatedHost& host = cluster_.get_host(node_id);
  GroupHost& group_host = cluster_.get_process(node_id).group_host;
  const Deadline deadline = host.get_time() + 5s;
  while (host.get_time() < deadline) {
    ASSERT_TRUE(cluster_.simulator.run_task(
        host, run_with_deadline(group_host.bootstrap_group(0, {node_id}), host.get_time() + 5s)));
    cluster_.simulator.run_for(50us);
  }
  EXPECT_EQ(cluster_.get_metric(node_id, "raft_installed_snapshots_total"), 1);
}

TEST_F(DurabilityTest, VoterWithEmptyOrDamagedDiskCatchesUp) {
  const NodeId node_id = cluster_.get_followers()[0];
  SimulatedDisk& disk = cluster_.get_host(node_id).get_disk();
  for (int round = 0; round < 10; ++round) {
    cluster_.insert_keys(60);
    cluster_.crash_node(node_id);
    for (int i = 0; i < 4; ++i) disk.flip_random_bit("replication/journal");
    if (round == 5) disk.erase_contents();
    ASSERT_TRUE(is_ok(cluster_.start_node(node_id)));
    expect_records_on_all_members(read_leader_records());
  }
}

TEST_F(DurabilityTest, WritesSurviveARestartAfterTheScrubOfDamagedJournals) {
  cluster_.insert_keys(5);
  ASSERT_TRUE(cluster_.wait_until_converged());
  const Records expected = read_leader_records();
  for (NodeId id = 1; id <= kVoterCount; ++id) start_scrubber(id);
  // The first round damages the first batch, and the second both superblocks.
  for (const std::vector<uint64_t>& offsets :
       {std::vector{kJournalRingOffset}, {0, kJournalBlockBytes}}) {
    for (NodeId id = 1; id <= kVoterCount; ++id) {
      for (const uint64_t offset : offsets)
        flip_bit(cluster_.get_host(id).get_disk(), "replication/journal", offset);
    }
    cluster_.simulator.run_for(70s);
  }
  restart_all_nodes();
  expect_records_on_all_members(expected);
}

TEST_F(DurabilityTest, ScrubReportsAnUnreadableSectorOfTheJournal) {
  cluster_.get_host(1).get_disk().fail_file_reads("replication/journal", kJournalRingOffset,
                                                  kJournalRingOffset + 1);
  for (const NodeId id : {1, 2}) start_scrubber(id);
  cluster_.insert_keys(1500);
  cluster_.simulator.run_for(70s);
  EXPECT_TRUE(cluster_.get_process(1).group_host.get_disk_error());
  EXPECT_FALSE(cluster_.get_process(2).group_host.get_disk_error());
}

TEST_F(DurabilityTest, ReplicaStopsAndKeepsEntriesThatLeaderLostAfterThreeRollbacks) {
  const NodeId intact_id = cluster_.find_leader();
  const std::vector<NodeId> followers = cluster_.get_followers();
  for (int i = 0; i < 4; ++i) cluster_.crash_node(followers[i]);
  std::map<NodeId, SimulatedDisk::Contents> old_contents;
  for (int i = 4; i < 7; ++i) {
    old_contents[followers[i]] = cluster_.get_host(followers[i]).get_disk().copy_durable_contents();
  }
  cluster_.insert_keys(5);
  // A commit index becomes durable with the next entry.
  const uint64_t commit_index = cluster_.get_status(intact_id).commit_index();
  cluster_.insert_keys(1);
  for (NodeId id = 1; id <= kVoterCount; ++id) cluster_.crash_node(id);
  for (auto& [node_id, contents] : old_contents) {
    cluster_.get_host(node_id).get_disk().restore_contents(std::move(contents));
  }
  for (int i = 0; i < 7; ++i) ASSERT_TRUE(is_ok(cluster_.start_node(followers[i])));
  ASSERT_TRUE(cluster_.wait_until_converged());

  for (int start_count = 0; start_count < 2; ++start_count) {
    ASSERT_TRUE(is_ok(cluster_.start_node(intact_id)));
    cluster_.simulator.run_for(3s);
    const proto::ReplicaStatus status =
        cluster_.get_process(intact_id).group_host.get_statuses().at(0);
    EXPECT_EQ(status.role(), "stopped");
    EXPECT_GT(status.conflict_index(), 0);
    EXPECT_GE(status.commit_index(), commit_index);
    EXPECT_EQ(cluster_.get_metric(intact_id, "raft_conflicting_replicas"), 1);
    cluster_.crash_node(intact_id);
    // The leader then has only a snapshot to offer.
    cluster_.insert_keys(100);
  }
}

TEST_F(DurabilityTest, ReplicationCheckCountsOnlyVotersThatHoldCommitsAndStillRespond) {
  const auto check_replication = [&] {
    proto::CheckReplicationResponse response;
    for (int i = 0; i < 2; ++i) {
      response = get_value(cluster_.run_on_client(cluster_.group_client.call(
          0, kCheckReplication, response.mark(), cluster_.get_deadline())));
      cluster_.simulator.run_for(100ms);
    }
    return response.tolerated_loss_count();
  };
  const std::vector<NodeId> followers = cluster_.get_followers();
  EXPECT_EQ(check_replication(), 4);
  cluster_.crash_node(followers[0]);
  EXPECT_EQ(check_replication(), 3);
  // Nine of ten voters are three more than a quorum.
  cluster_.set_members(0, {1, 2, 3, 4, 5, 6, 7, 8, 9, 10});
  ASSERT_TRUE(cluster_.replace_voter(10, 0));
  EXPECT_EQ(check_replication(), 3);
  ASSERT_TRUE(cluster_.replace_voter(0, followers[0]));
  EXPECT_EQ(check_replication(), 4);
  cluster_.get_host(followers[1]).get_disk().set_injected_delay(10s);
  cluster_.insert_keys(1);
  EXPECT_EQ(check_replication(), 3);
}

TEST_F(DurabilityTest, NodeAcknowledgesNothingAfterDiskError) {
  const std::vector<NodeId> followers = cluster_.get_followers();
  for (int i = 0; i < 4; ++i) cluster_.crash_node(followers[i]);
  cluster_.insert_keys(1);
  cluster_.get_host(followers[4]).get_disk().fail_after(0);
  EXPECT_TRUE(is_error(cluster_.insert("a"), ErrorCode::kOutcomeUnknown));
  const GroupHost& host = cluster_.get_process(followers[4]).group_host;
  EXPECT_TRUE(host.get_disk_error().has_value());
  EXPECT_EQ(host.get_statuses().at(0).role(), "stopped");
}

TEST_F(DurabilityTest, LeaderWithDiskErrorIsReplaced) {
  const NodeId leader_id = cluster_.find_leader();
  cluster_.get_host(leader_id).get_disk().fail_after(0);
  cluster_.insert_keys(10);
  EXPECT_NE(cluster_.find_leader(), leader_id);
  EXPECT_EQ(cluster_.get_process(leader_id).running_leader_task_count, 0);
}

TEST_F(DurabilityTest, LeaderIsReplacedBySpareAndDeletesItsReplica) {
  cluster_.insert_keys(100);
  const NodeId leader_id = cluster_.find_leader();
  std::vector<NodeId> member_ids{1, 2, 3, 4, 5, 6, 7, 8, 9, 10};
  cluster_.set_members(0, member_ids);
  ASSERT_TRUE(cluster_.replace_voter(10, leader_id));
  std::erase(member_ids, leader_id);
  cluster_.set_members(0, member_ids);
  cluster_.insert_keys(1);
  expect_records_on_all_members(read_leader_records());
  const proto::Membership membership = cluster_.get_status(10).membership();
  EXPECT_TRUE(std::ranges::is_permutation(membership.voter_ids(), member_ids));
  EXPECT_TRUE(cluster_.get_process(leader_id).group_host.get_statuses().empty());
}

TEST_F(DurabilityTest, NodeThatOnlyTheLeaderCannotReachBecomesAVoter) {
  cluster_.insert_keys(100);
  cluster_.simulator.block_both_directions(cluster_.get_host(cluster_.find_leader()).get_name(),
                                           cluster_.get_host(10).get_name());
  cluster_.set_members(0, {1, 2, 3, 4, 5, 6, 7, 8, 9, 10});
  const Deadline deadline = cluster_.simulator.get_time() + 1min;
  while (!cluster_.replace_voter(10, 0)) ASSERT_LT(cluster_.simulator.get_time(), deadline);
  expect_records_on_all_members(read_leader_records());
}

TEST_F(DurabilityTest, SlowLeaderOfTwoVotersKeepsItsTerm) {
  const NodeId leader_id = cluster_.find_leader();
  const std::vector<NodeId> follower_ids = cluster_.get_followers();
  for (size_t i = 1; i < follower_ids.size(); ++i)
    ASSERT_TRUE(cluster_.replace_voter(0, follower_ids[i]));
  const uint64_t term = cluster_.get_status(leader_id).term();
  // As after a recovery, the group has a learner. Only then does the leader measure its round
  // trips.
  cluster_.crash_node(10);
  cluster_.set_members(0, {leader_id, follower_ids[0], 10});
  cluster_.get_host(leader_id).set_network_delay(100ms);
  ASSERT_FALSE(cluster_.replace_voter(10, 0));
  EXPECT_EQ(cluster_.get_status(leader_id).term(), term);
}

TEST_F(DurabilityTest, OldClusterMapDoesNotDeleteReplica) {
  const proto::ClusterMap old_map = cluster_.cluster_map;
  cluster_.set_members(0, {1, 2, 3, 4, 5, 6, 7, 8, 9, 10});
  ASSERT_TRUE(cluster_.replace_voter(10, 0));
  cluster_.crash_node(10);
  cluster_.cluster_map = old_map;
  ASSERT_TRUE(is_ok(cluster_.start_node(10)));
  cluster_.simulator.run_for(1s);
  EXPECT_EQ(cluster_.get_status(10).role(), "follower");
}

TEST(ReplicaDeletionTest, MapThatIsReplacedDuringADeletionDeletesNoFurtherReplica) {
  ReplicatedCluster cluster(/*seed=*/1, /*group_count=*/2);
  constexpr NodeId kNodeId = 9;
  GroupHost& host = cluster.get_process(kNodeId).group_host;
  const std::weak_ptr<Replica> replica = host.find_replica(1);
  cluster.get_host(kNodeId).get_disk().set_hung(true);
  for (const GroupId group_id : {0, 1}) cluster.set_members(group_id, {1, 2, 3, 4, 5, 6, 7, 8});
  cluster.simulator.run_for(1s);
  cluster.set_members(1, {1, 2, 3, 4, 5, 6, 7, 8, kNodeId});
  cluster.simulator.run_for(1s);
  cluster.get_host(kNodeId).get_disk().set_hung(false);
  cluster.simulator.run_for(1s);
  EXPECT_EQ(host.find_replica(0), nullptr);
  ASSERT_FALSE(replica.expired());
  EXPECT_EQ(host.find_replica(1), replica.lock());
}

TEST_F(DurabilityTest, VoterIsNotRemovedIfThatWouldCostTheQuorum) {
  const std::vector<NodeId> followers = cluster_.get_followers();
  for (int i = 0; i < 4; ++i) cluster_.crash_node(followers[i]);
  cluster_.simulator.run_for(1s);
  EXPECT_FALSE(cluster_.replace_voter(0, followers[4]));
  EXPECT_TRUE(cluster_.replace_voter(0, followers[0]));
}

TEST_F(DurabilityTest, CreationOfABackupSnapshotTransfersOneRecord) {
  cluster_.insert_keys(10);
  proto::ReadSnapshotRequest request;
  request.set_is_linearizable(true);
  proto::KeyValueRecordList list;
  ASSERT_TRUE(list.ParseFromString(
      get_value(cluster_.call_node(3, kReadSnapshot, request)).encoded_records()));
  EXPECT_EQ(list.records_size(), 1);
}

TEST_F(DurabilityTest, ImportRestoresExportedSnapshot) {
  cluster_.insert_keys(1000);
  Records expected = read_leader_records();
  std::vector<proto::ReadSnapshotResponse> pages;
  proto::ReadSnapshotRequest read_request;
  read_request.set_is_linearizable(true);
  do {
    pages.push_back(get_value(cluster_.call_node(3, kReadSnapshot, read_request)));
    read_request.set_snapshot_id(pages.back().snapshot_id());
    read_request.set_start_key(pages.back().next_key());
    cluster_.insert_keys(50);
  } while (!read_request.start_key().empty());
  ASSERT_GT(pages.size(), 1);

  cluster_.set_suspended(true);
  proto::KeyValueRecord first_record;
  first_record.set_key("first");
  expected.insert({{"key/first", "1002"}, {"padding/1002", ""}});
  expected.erase("padding/501");
  proto::ImportGroupRequest import_request;
  import_request.set_lineage(cluster_.raise_lineage());
  import_request.set_first_command(first_record.SerializeAsString());
  for (const proto::ReadSnapshotResponse& page : pages) {
    proto::KeyValueRecordList list;
    ASSERT_TRUE(list.ParseFromString(page.encoded_records()));
    *import_request.mutable_records() = list.records();
    import_request.set_is_last(page.next_key().empty());
    import_request.set_import_id(
        get_value(cluster_.call_node(4, kImportGroup, import_request)).import_id());
  }
  promote_all_members();
  EXPECT_TRUE(is_error(cluster_.insert("a"), ErrorCode::kUnavailable));
  EXPECT_TRUE(is_error(cluster_.look_up("k1"), ErrorCode::kUnavailable));
  EXPECT_EQ(cluster_.get_process(4).running_leader_task_count, 0);
  cluster_.set_suspended(false);
  restart_all_nodes();
  expect_records_on_all_members(expected);
  EXPECT_EQ(get_value(cluster_.insert("a")), "1003");
}

TEST_F(DurabilityTest, GroupWithoutMajorityIsRecoveredFromOneReplica) {
  cluster_.insert_keys(300);
  cluster_.simulator.run_for(10ms);
  const Records expected = read_leader_records();
  const std::vector<NodeId> followers = cluster_.get_followers();
  const NodeId survivor_id = followers[7];
  EXPECT_TRUE(is_error(cluster_.call_node(survivor_id, kRecoverGroup, proto::RecoverGroupRequest()),
                       ErrorCode::kConflict));
  for (int i = 0; i < 6; ++i) cluster_.crash_node(followers[i]);
  cluster_.simulator.run_for(2s);
  ASSERT_TRUE(is_ok(recover_from(survivor_id, cluster_.raise_lineage())));
  EXPECT_EQ(get_value(cluster_.look_up("k300")), "301");
  for (int i = 0; i < 6; ++i) ASSERT_TRUE(is_ok(cluster_.start_node(followers[i])));
  promote_all_members();
  restart_all_nodes();
  expect_records_on_all_members(expected);
}

TEST_F(DurabilityTest, SupersededReplicaSurvivesLossOfTwoRecoverySourcesAndARestart) {
  cluster_.insert_keys(2000);
  ASSERT_TRUE(cluster_.wait_until_converged());
  const Records expected = read_leader_records();
  constexpr NodeId kSurvivorId = 3;
  for (const NodeId source_id : {1, 2}) {
    const uint64_t lineage = cluster_.raise_lineage();
    ASSERT_TRUE(is_ok(recover_from(source_id, lineage)));
    ASSERT_TRUE(cluster_.simulator.run_until(
        [&] {
          return cluster_.get_process(kSurvivorId).group_host.get_statuses().front().lineage() ==
                 lineage;
        },
        5s));
    cluster_.crash_node(source_id);
    cluster_.simulator.run_for(1s);
    ASSERT_EQ(cluster_.get_status(kSurvivorId).last_index(), 0);
  }
  cluster_.crash_node(kSurvivorId);
  ASSERT_TRUE(is_ok(cluster_.start_node(kSurvivorId)));

  ASSERT_TRUE(is_ok(recover_from(kSurvivorId, cluster_.raise_lineage())));
  for (const NodeId node_id : {1, 2}) ASSERT_TRUE(is_ok(cluster_.start_node(node_id)));
  promote_all_members();
  expect_records_on_all_members(expected);
  for (NodeId id = 1; id <= kVoterCount; ++id)
    EXPECT_FALSE(cluster_.get_status(id).has_superseded());
}

TEST_F(DurabilityTest, RecoveredGroupIsReadOnlyUntilItHasFiveVoters) {
  cluster_.insert_keys(1);
  ASSERT_TRUE(cluster_.wait_until_converged());
  ASSERT_TRUE(is_ok(recover_from(1, cluster_.raise_lineage())));
  for (NodeId next_voter_id = 2; next_voter_id <= 5; ++next_voter_id) {
    EXPECT_TRUE(is_ok(cluster_.look_up("k1")));
    EXPECT_TRUE(is_error(cluster_.insert("a"), ErrorCode::kUnavailable));
    EXPECT_EQ(cluster_.get_process(1).running_leader_task_count, 0);
    ASSERT_TRUE(cluster_.replace_voter(next_voter_id, 0));
  }
  EXPECT_TRUE(is_ok(cluster_.insert("a")));
}

TEST_F(DurabilityTest, OldLineageCommitsNothingAfterAnInterruptedRecovery) {
  const uint64_t first_lineage = cluster_.raise_lineage();
  cluster_.simulator.run_for(1s);
  EXPECT_TRUE(is_error(cluster_.insert("a"), ErrorCode::kUnavailable));

  const uint64_t second_lineage = cluster_.raise_lineage();
  EXPECT_TRUE(is_error(recover_from(1, first_lineage), ErrorCode::kConflict));
  ASSERT_TRUE(is_ok(recover_from(2, second_lineage)));
  promote_all_members();
  EXPECT_TRUE(is_ok(cluster_.insert("a")));
}

TEST_F(DurabilityTest, UnknownFormatVersionIsRefused) {
  cluster_.crash_node(1);
  {
    const auto store =
        get_value(cluster_.get_host(1).get_disk().open_key_value_store("replication/store"));
    const KeyValueUpdate update{.key = "V", .value = "2"};
    ASSERT_TRUE(is_ok(store->write({&update, 1})));
    ASSERT_TRUE(is_ok(store->flush()));
  }
  EXPECT_TRUE(is_error(cluster_.start_node(1), ErrorCode::kUnsupportedVersion));
}

TEST(SnapshotLimitTest, NodeServesOpenSnapshotsOfAllItsGroupsAndReleasesThem) {
  constexpr int kGroupCount = 2;
  constexpr int kSnapshotLimit = 64;
  ReplicatedCluster cluster(1, kGroupCount);
  proto::ReadSnapshotRequest request;
  request.set_is_linearizable(true);
  proto::ReleaseSnapshotRequest release;
  for (GroupId group_id = 0; group_id < kGroupCount; ++group_id) {
    for (int i = 0; i < 80; ++i)
      ASSERT_TRUE(is_ok(cluster.insert(std::to_string(i), group_id, 10'000)));
    request.set_group_id(group_id);
    for (int i = 0; i < kSnapshotLimit; ++i) {
      release.set_snapshot_id(
          get_value(cluster.call_node(1, kReadSnapshot, request)).snapshot_id());
    }
  }
  EXPECT_TRUE(is_error(cluster.call_node(1, kReadSnapshot, request), ErrorCode::kOverloaded));
  ASSERT_TRUE(is_ok(cluster.call_node(1, kReleaseSnapshot, release)));
  EXPECT_TRUE(is_ok(cluster.call_node(1, kReadSnapshot, request)));
}

TEST(RestartReserveTest, StartOnFullDiskReleasesReserve) {
  ReplicationOptions options = ReplicatedCluster::make_small_options();
  options.restart_reserve_bytes = 128 << 10;
  ReplicatedCluster cluster(1, 1, options);
  SimulatedDisk& disk = cluster.get_host(1).get_disk();
  cluster.crash_node(1);
  const DiskUsage usage = get_value(disk.get_usage());
  disk.set_capacity(usage.capacity_bytes - usage.available_bytes);
  ASSERT_TRUE(is_ok(cluster.start_node(1)));
  EXPECT_GE(get_value(disk.get_usage()).available_bytes, 60 << 10);
  EXPECT_EQ(get_value(get_value(disk.open_file("replication/reserve", {}))->get_size()), 64 << 10);
  cluster.insert_keys(5);
  EXPECT_TRUE(cluster.wait_until_converged());
}

}  // namespace
}  // namespace quorumfs
