#include "client_fixture.h"
#include "maintenance/operations/consistency_check.h"
#include "maintenance/operations/reclamation_run.h"
#include "protocol/claim_timing.h"
#include "protocol/metadata_methods.h"
#include "support/queue_load.h"

namespace quorumfs {
namespace {

class ClientClaimTest : public ClientFixture {
 protected:
  explicit ClientClaimTest(SimulatedCluster::Options options = get_default_options())
      : ClientFixture(std::move(options)) {
    get_value(append_text(*second, "contents"));
  }

  void remove_file() { get_value(run(*second, second->remove_file(kRootInodeId, "file"))); }

  bool is_file_gone() {
    return has_error(run(*second, second->read_file(file, 0, 1)), ErrorCode::kFileGone);
  }

  void pause_first_client(Duration duration) {
    simulator.get_host("first").set_paused(true);
    simulator.run_for(duration);
    simulator.get_host("first").set_paused(false);
  }

  ReclamationSummary reclaim_space() {
    return get_value(run(*second, run_reclamation(group_client, second->get_cluster_view())));
  }

  GroupClient group_client{second->get_rpc_client(), second->get_cluster_view()};
  FileClaim claim = first->claim_file(file);
};

TEST_F(ClientClaimTest, FileOpenedJustBeforeItsDeleteIsReadableUntilItIsClosed) {
  remove_file();
  simulator.run_for(2 * kClaimTimeout);
  reclaim_space();
  EXPECT_EQ(read_text(*first), "contents");
  EXPECT_EQ(get_value(run(*first, first->get_attributes(file))).link_count, 0);
  EXPECT_TRUE(is_error(append_text(*first, "late"), ErrorCode::kFileGone));
  EXPECT_TRUE(is_error(run(*first, first->create_hard_link(file.inode_id, kRootInodeId, "file")),
                       ErrorCode::kNotFound));
  claim.reset();
  simulator.run_for(3 * kClaimInterval);
  EXPECT_TRUE(is_file_gone());
}

TEST_F(ClientClaimTest, ReclamationRunFreesAFileThatWasJustClosedAndDeleted) {
  simulator.run_for(3 * kClaimInterval);
  claim.reset();
  remove_file();
  reclaim_space();
  EXPECT_TRUE(is_file_gone());
  // The gauge is updated every 5 s.
  simulator.run_for(5s);
  EXPECT_EQ(cluster.sum_metric("storage_fragments"), 0);
}

TEST_F(ClientClaimTest, ShortOpensAndRenewalsNeedNoLogEntry) {
  simulator.run_for(3 * kClaimInterval);
  const double update_count = cluster.sum_metric("metadata_claim_updates_total");
  EXPECT_GT(update_count, 0);
  const FileHandle other_file = create_file("other");
  for (Duration duration = 0s; duration < 1min; duration += kClaimInterval / 2) {
    const FileClaim short_claim = first->claim_file(other_file);
    simulator.run_for(kClaimInterval / 2);
  }
  EXPECT_EQ(cluster.sum_metric("metadata_claim_updates_total"), update_count);
}

TEST_F(ClientClaimTest, FirstClaimSurvivesAnOutageOfEveryMetadataNode) {
  remove_file();
  for (int index = 0; index < kMetadataNodeCount; ++index) cluster.crash_node(index);
  simulator.run_for(2 * kClaimTimeout);
  for (int index = 0; index < kMetadataNodeCount; ++index) get_value(cluster.start_node(index));
  simulator.run_for(4 * kUnclaimedFileRetention);
  EXPECT_EQ(read_text(*first), "contents");
}

class ClaimUnderBacklogTest : public ClientClaimTest, public testing::WithParamInterface<int> {
 protected:
  using ClientClaimTest::ClientClaimTest;

  // Deletes `file` and `unclaimed_file`. Each flow stands for the updates of another client, and
  // one of its turns takes 2 ms.
  void delete_files_under_load(uint64_t flow_count) {
    remove_file();
    get_value(run(*second, second->remove_file(kRootInodeId, "unclaimed")));
    SimulatedHost& host =
        cluster.get_host(cluster.get_leader_indexes()[get_inode_partition(file.inode_id)]);
    // Saturated followers do not take over.
    for (int index = 0; index < kMetadataNodeCount; ++index) {
      SimulatedHost& voter = cluster.get_host(index);
      TaskScope& load = loads.emplace_back(voter);
      for (uint64_t flow_id = 0; flow_id < (&voter == &host ? flow_count : 1); ++flow_id) {
        load.spawn(
            occupy_queue(voter, voter.get_request_queue(), {kUpdateClaims.id, ~flow_id}, 2ms));
      }
    }
  }

  bool is_gone(FileHandle handle) {
    return has_error(run(*first, first->read_file(handle, 0, 1)), ErrorCode::kFileGone);
  }

  const FileHandle unclaimed_file = create_file("unclaimed");
  std::deque<TaskScope> loads;
};

TEST_P(ClaimUnderBacklogTest, FirstClaimSurvivesALongWaitInTheRequestQueue) {
  delete_files_under_load(GetParam());
  simulator.run_for(100s);
  loads.clear();
  simulator.run_for(2 * kUnclaimedFileRetention);
  EXPECT_EQ(read_text(*first), "contents");
  EXPECT_TRUE(is_gone(unclaimed_file));
}

INSTANTIATE_TEST_SUITE_P(FlowCounts, ClaimUnderBacklogTest, testing::Values(4500, 6000, 10'000));

class ClaimsInManyPartitionsTest : public ClaimUnderBacklogTest {
 protected:
  static constexpr int kPartitionCount = 16 * kMetadataNodeCount;

  ClaimsInManyPartitionsTest()
      : ClaimUnderBacklogTest({.node_count = kMetadataNodeCount + kStorageNodeCount,
                               .metadata_node_count = kMetadataNodeCount,
                               .partition_count = kPartitionCount}) {}
};

// The updates of one client share a flow, so the last of them waits for one round per partition.
TEST_F(ClaimsInManyPartitionsTest, FirstClaimSurvivesBehindThoseOfOtherPartitions) {
  claim.reset();
  std::map<PartitionId, std::pair<InodeId, FileHandle>> files;
  for (int index = 0; index < 2 * kPartitionCount; ++index) {
    const InodeId directory_id =
        get_value(run(*second, second->create_directory(kRootInodeId, std::to_string(index))))
            .handle.inode_id;
    const FileHandle handle =
        get_value(run(*second, second->create_file(directory_id, "file", CreateMode::kExclusive)))
            .handle;
    files.try_emplace(get_inode_partition(handle.inode_id), directory_id, handle);
  }
  std::vector<FileClaim> claims;
  for (const auto& [partition_id, entry] : files) {
    claims.push_back(first->claim_file(entry.second));
    get_value(run(*second, second->remove_file(entry.first, "file")));
  }
  delete_files_under_load(450);
  simulator.run_for(30s);
  loads.clear();
  simulator.run_for(2 * kUnclaimedFileRetention);
  EXPECT_EQ(std::ranges::count_if(files, [&](auto& entry) { return is_gone(entry.second.second); }),
            0);
  EXPECT_TRUE(is_gone(unclaimed_file));
}

TEST_F(ClaimUnderBacklogTest, SteadyBacklogDoesNotKeepAnUnclaimedFile) {
  delete_files_under_load(100);
  simulator.run_for(2 * kUnclaimedFileRetention);
  EXPECT_EQ(read_text(*first), "contents");
  EXPECT_TRUE(is_gone(unclaimed_file));
}

TEST_F(ClientClaimTest, ClaimOfAPausedClientSurvivesAChangeOfLeader) {
  simulator.run_for(3 * kClaimInterval);
  simulator.get_host("first").set_paused(true);
  for (const int index : cluster.get_leader_indexes()) cluster.crash_node(index);
  remove_file();
  pause_first_client(kClaimTimeout - 30s);
  EXPECT_EQ(read_text(*first), "contents");
}

TEST_F(ClientClaimTest, ClaimMovesAwayFromALeaderWhoseDiskReadHangs) {
  remove_file();
  simulator.run_for(3 * kClaimInterval);
  for (int index = 0; index < kMetadataNodeCount; ++index) {
    const std::shared_ptr<Replica> replica =
        cluster.find_node(index)->find_group_host()->find_replica(
            get_inode_partition(file.inode_id));
    if (!replica->is_leader()) continue;
    cluster.get_host(index).get_disk().set_uncached_keys([](auto) { return true; });
    cluster.get_host(index).get_disk().set_urgent_reads_hung(true);
  }
  std::ignore = run(*second, second->create_file(kRootInodeId, "other", CreateMode::kExclusive));
  simulator.run_for(2 * kClaimTimeout);
  EXPECT_FALSE(is_file_gone());
}

TEST_F(ClientClaimTest, ExpiredClaimLosesOnlyTheFilesThatWereDeletedMeanwhile) {
  const FileClaim other_claim = first->claim_file(create_file("other"));
  simulator.run_for(3 * kClaimInterval);
  remove_file();
  pause_first_client(kClaimTimeout + kUnclaimedFileRetention);
  EXPECT_TRUE(is_error(run(*first, first->read_file(file, 0, 1)), ErrorCode::kFileGone));

  get_value(run(*second, second->remove_file(kRootInodeId, "other")));
  simulator.run_for(2 * kUnclaimedFileRetention);
  EXPECT_TRUE(is_ok(run(*first, first->read_file(*other_claim, 0, 1))));
}

TEST_F(ClientClaimTest, FileStaysUntilItsLastReaderHasShutDown) {
  FileClaim second_claim = second->claim_file(file);
  remove_file();
  simulator.run_for(2 * kUnclaimedFileRetention);
  second_claim.reset();
  simulator.run_for(3 * kClaimInterval);
  EXPECT_FALSE(is_file_gone());
  EXPECT_TRUE(run(*first, first->shut_down(simulator.get_time() + 1s)));
  first.reset();
  simulator.run_for(2 * kClaimInterval);
  EXPECT_TRUE(is_file_gone());
}

TEST_F(ClientClaimTest, ClaimsBeyondOneRequestAreReportedAndExpire) {
  std::vector<FileClaim> claims;
  for (uint64_t generation = 1; generation <= uint64_t{10} * kMaxPageLength; ++generation) {
    claims.push_back(first->claim_file({kRootInodeId, generation}));
  }
  remove_file();
  simulator.run_for(2 * kUnclaimedFileRetention);
  EXPECT_FALSE(is_file_gone());
  first.reset();
  simulator.run_for(kClaimTimeout);
  EXPECT_TRUE(is_file_gone());
}

TEST_F(ClientClaimTest, RecreatedGenerationsAreCompactedAndPassTheConsistencyCheck) {
  const auto write_generation = [&](std::string_view text) {
    file = create_file("file", CreateMode::kRecreate);
    get_value(append_text(*second, text));
    return file;
  };
  write_generation(std::string(100'000, 'x'));
  const FileClaim middle_claim = first->claim_file(write_generation("middle"));
  write_generation("current");
  simulator.run_for(2 * kUnclaimedFileRetention);
  EXPECT_GT(reclaim_space().deleted_segment_count, 0);
  EXPECT_GT(cluster.sum_metric("compaction_written_bytes_total"), 0);
  EXPECT_EQ(read_text(*first), "current");
  remove_file();
  reclaim_space();

  const ConsistencyReport report =
      get_value(run(*second, check_consistency(second->get_rpc_client(), group_client,
                                               second->get_cluster_view())));
  EXPECT_TRUE(report.problems.empty());
  EXPECT_EQ(report.file_count, 0);
  EXPECT_EQ(report.extent_count, 2);
  for (const auto& [handle, expected] :
       {std::pair(*claim, "contents"), {*middle_claim, "middle"}}) {
    file = handle;
    EXPECT_EQ(read_text(*first), expected);
    EXPECT_TRUE(get_value(run(*first, first->get_attributes(file))).handle == file);
    EXPECT_TRUE(is_error(append_text(*first, "late"), ErrorCode::kFileGone));
  }
}

}  // namespace
}  // namespace quorumfs
