#include "client/path_resolution.h"
#include "client_fixture.h"
#include "metadata/state/partition.h"
#include "protocol/session_methods.h"

namespace quorumfs {
namespace {

// Above a few rounds of replication, and far below any lease.
constexpr Duration kUndelayedDuration = 50ms;
constexpr PartitionId kRootPartitionId = get_inode_partition(kRootInodeId);

// `first` reads, and `second` changes.
class ReadLeaseTest : public ClientFixture {
 protected:
  ReadLeaseTest() {
    directory = create_local_directory("leased");
    // The nodes balance their leaderships.
    simulator.run_for(3s);
    locate_leader(*first, kRootInodeId);
  }

  // A client's first request to a partition goes to any replica, which names the leader.
  void locate_leader(Client& client, InodeId directory_id) {
    get_value(run(client, client.read_directory(directory_id, "")));
  }

  Result<FileAttributes> resolve(Client& client, const std::string& path) {
    return run(client, resolve_path(client, path));
  }

  double count_read_requests() {
    double count = 0;
    for (const char* method : {"lookup", "get_attributes", "read_extents"}) {
      count += cluster.sum_metric(fmt::format("rpc_requests_total{{method=\"{}\"}}", method));
    }
    return count;
  }

  // Returns a subdirectory of the root that is in the root's partition.
  FileHandle create_local_directory(const std::string& name) {
    while (true) {
      const FileHandle handle =
          get_value(run(*second, second->create_directory(kRootInodeId, name))).handle;
      if (get_inode_partition(handle.inode_id) == kRootPartitionId) return handle;
      get_value(run(*second, second->remove_directory(kRootInodeId, name)));
    }
  }

  std::vector<std::string> create_local_directories(int directory_count) {
    std::vector<std::string> names;
    for (int i = 0; i < directory_count; ++i)
      create_local_directory(names.emplace_back(fmt::format("idle{}", i)));
    return names;
  }

  void resolve_paths(const std::vector<std::string>& paths) {
    for (const std::string& path : paths) get_value(resolve(*first, path));
  }

  void acquire_lease(const std::string& path = "leased") {
    resolve_paths({path, path, path});
    const double initial_count = count_read_requests();
    resolve_paths({path});
    ASSERT_EQ(count_read_requests(), initial_count);
  }

  uint32_t read_owner() { return get_value(run(*first, first->get_attributes(directory))).uid; }
  void change_owner() { get_value(run(*second, second->set_attributes(directory, {.uid = 1}))); }

  std::shared_ptr<Replica> get_root_replica(int index) {
    return cluster.find_node(index)->find_group_host()->find_replica(kRootPartitionId);
  }

  int find_root_leader() {
    for (const int index : cluster.get_leader_indexes()) {
      if (get_root_replica(index)->is_leader()) return index;
    }
    return -1;
  }

  void set_log_delay(Duration delay) {
    for (int index = 0; index < kMetadataNodeCount; ++index) {
      cluster.get_host(index).get_disk().set_injected_delay(delay);
    }
  }

  size_t count_leased_inodes() {
    const auto replica = get_root_replica(find_root_leader());
    const auto& partition = dynamic_cast<Partition&>(replica->get_state_machine());
    return partition.get_tables().read_leases.get_inodes().size();
  }

  Result<void> rename_in_root(Client& client, const std::string& old_name,
                              const std::string& new_name) {
    return run(client, client.rename_entry(kRootInodeId, old_name, kRootInodeId, new_name));
  }

  const Duration lease_duration = MetadataOptions().directory_lease;
  FileHandle directory;
};

TEST_F(ReadLeaseTest, LeasedPathResolvesWithoutRequestsUntilTheLeaseEnds) {
  acquire_lease();
  simulator.run_for(lease_duration);
  const double initial_count = count_read_requests();
  resolve_paths({"leased"});
  EXPECT_GT(count_read_requests(), initial_count);
}

TEST_F(ReadLeaseTest, RenewalReportsTheChangesSinceTheExpiry) {
  const std::vector<std::string> names = create_local_directories(1);
  resolve_paths(names);
  acquire_lease();
  simulator.run_for(lease_duration);
  simulator.get_host("first").set_paused(true);
  change_owner();
  EXPECT_LT(elapsed, kUndelayedDuration);
  simulator.get_host("first").set_paused(false);
  resolve_paths(names);
  EXPECT_EQ(read_owner(), 1);
}

TEST_F(ReadLeaseTest, CutOffReaderDelaysAChangeByOneLeaseAndThenReturnsNothing) {
  acquire_lease();
  simulator.isolate_host("first");
  change_owner();
  EXPECT_LT(elapsed, lease_duration + kUndelayedDuration);
  EXPECT_TRUE(is_error(run(*first, first->get_attributes(directory)), ErrorCode::kUnavailable));
}

TEST_F(ReadLeaseTest, LeaseCountsFromBeforeAPauseThatDelaysItsGrant) {
  acquire_lease();
  simulator.run_for(lease_duration);
  std::optional<Result<FileAttributes>> attributes;
  TaskScope scope(first->get_runtime());
  scope.spawn(detail::store_result(first->get_attributes(directory), attributes));
  simulator.run_for(10us);
  simulator.get_host("first").set_paused(true);
  simulator.run_for(kUndelayedDuration);
  // The next leader does not know the holder, and sends it no recall.
  cluster.get_host(find_root_leader()).set_paused(true);
  change_owner();
  simulator.get_host("first").set_paused(false);
  ASSERT_TRUE(simulator.run_until([&] { return attributes.has_value(); }, kUndelayedDuration));
  ASSERT_EQ(get_value(*attributes).uid, 0);
  EXPECT_EQ(read_owner(), 1);
}

TEST_F(ReadLeaseTest, PausedReaderDelaysTheRemovalOfManyDirectoriesOnce) {
  const std::vector<std::string> names = create_local_directories(20);
  resolve_paths(names);
  simulator.get_host("first").set_paused(true);
  for (const std::string& name : names) {
    get_value(run(*second, second->remove_directory(kRootInodeId, name)));
    EXPECT_EQ(elapsed > kUndelayedDuration, name == names.front()) << name;
  }
}

TEST_F(ReadLeaseTest, ClientThatHasShutDownDelaysNoChange) {
  acquire_lease();
  ASSERT_TRUE(run(*first, first->shut_down(simulator.get_time() + 1s)));
  first.reset();
  change_owner();
  EXPECT_LT(elapsed, kUndelayedDuration);
}

TEST_F(ReadLeaseTest, NewLeaderDelaysOnlyChangesOfLeasedDirectories) {
  const FileHandle unread_file = create_file("unread");
  simulator.run_for(3s);
  acquire_lease();
  const int leader_index = find_root_leader();
  ASSERT_TRUE(simulator.run_task(
      cluster.get_host(leader_index),
      cluster.find_node(leader_index)->find_group_host()->hand_over_leaderships(kNoDeadline)));
  get_value(run(*second, second->write_file(unread_file, 0, Buffer::copy_from("x"))));
  EXPECT_LT(elapsed, kUndelayedDuration);
  const int new_leader_index = find_root_leader();
  change_owner();
  // The new leader may pass the partition on, to balance its leaderships.
  EXPECT_LT(elapsed, lease_duration + (find_root_leader() == new_leader_index ? kUndelayedDuration
                                                                              : lease_duration));
  EXPECT_EQ(read_owner(), 1);
}

TEST_F(ReadLeaseTest, SessionWithANewLeaderDropsTheOldLeases) {
  const std::vector<std::string> names = create_local_directories(1);
  acquire_lease();
  cluster.crash_node(find_root_leader());
  change_owner();
  // The first request may be answered by a follower.
  for (int i = 0; i < 2; ++i) resolve_paths(names);
  EXPECT_EQ(read_owner(), 1);
}

TEST_F(ReadLeaseTest, DeposedLeaderRenewsNoLease) {
  const FileHandle busy_file = create_file("busy");
  acquire_lease();
  // A busy group elects a successor before its leader steps down.
  for (const TimePoint end_time = simulator.get_time() + 1s; simulator.get_time() < end_time;) {
    get_value(run(*second, second->set_attributes(busy_file, {.uid = 1})));
  }
  const std::string leader_name = cluster.get_host(find_root_leader()).get_name();
  block_requests_to_metadata(leader_name);
  block_responses_from_metadata(leader_name);
  simulator.block_link("second", leader_name);
  std::optional<Result<FileAttributes>> owner_change;
  TaskScope scope(second->get_runtime());
  scope.spawn(detail::store_result(second->set_attributes(directory, {.uid = 1}), owner_change));
  simulator.run_for(lease_duration);
  read_owner();
  ASSERT_TRUE(simulator.run_until([&] { return owner_change.has_value(); }, lease_duration));
  EXPECT_EQ(read_owner(), 1);
}

TEST_F(ReadLeaseTest, GrantThatArrivesTogetherWithItsRecallIsNotUsed) {
  acquire_lease();
  simulator.run_for(lease_duration);
  std::optional<Result<FileAttributes>> attributes;
  TaskScope reader_scope(first->get_runtime());
  reader_scope.spawn(detail::store_result(first->get_attributes(directory), attributes));
  simulator.run_for(10us);
  simulator.get_host("first").set_paused(true);
  simulator.run_for(5ms);
  std::optional<Result<FileAttributes>> owner_change;
  TaskScope writer_scope(second->get_runtime());
  writer_scope.spawn(
      detail::store_result(second->set_attributes(directory, {.uid = 1}), owner_change));
  simulator.run_for(5ms);
  simulator.get_host("first").set_paused(false);
  ASSERT_TRUE(simulator.run_until([&] { return owner_change.has_value(); }, kUndelayedDuration));
  EXPECT_EQ(read_owner(), 1);
}

TEST_F(ReadLeaseTest, CancelledChangeIsSettledBeforeItsClientReadsALeasedFile) {
  acquire_lease();
  block_requests_to_metadata("first");
  std::optional<Result<FileAttributes>> owner_change;
  TaskScope scope(first->get_runtime());
  scope.spawn(detail::store_result(first->set_attributes(directory, {.uid = 1}), owner_change));
  simulator.run_for(1ms);
  scope.cancel_all();
  EXPECT_TRUE(is_error(run(*first, first->get_attributes(directory)), ErrorCode::kUnavailable));
}

TEST_F(ReadLeaseTest, SlowLogDelaysTheLeaseButNotTheRead) {
  set_log_delay(40ms);
  get_value(resolve(*first, "leased"));
  EXPECT_LT(elapsed, 15ms);
  simulator.run_for(100ms);
  EXPECT_EQ(count_leased_inodes(), 1);
  acquire_lease();
}

TEST_F(ReadLeaseTest, OneLateResponseDoesNotKeepAClientFromTheLeader) {
  simulator.block_link(cluster.get_host(find_root_leader()).get_name(), "first");
  get_value(resolve(*first, "leased"));
  simulator.unblock_all_links();
  simulator.run_for(500ms);
  acquire_lease();
}

TEST_F(ReadLeaseTest, OnlyHolderChangesADirectoryWithoutARecall) {
  acquire_lease();
  get_value(run(*first, first->set_attributes(directory, {.uid = 2})));
  EXPECT_EQ(cluster.sum_metric("metadata_read_lease_recalls_total"), 0);
  EXPECT_EQ(read_owner(), 2);
  get_value(rename_in_root(*second, "leased", "renamed"));
  EXPECT_TRUE(is_error(resolve(*first, "leased"), ErrorCode::kNotFound));
}

TEST_F(ReadLeaseTest, NoClientCachesADirectoryDuringAChangeByItsOnlyHolder) {
  // A client uses a lease only if it has sampled the reference clock before the grant.
  const std::string other_name = create_local_directories(1).front();
  for (int i = 0; i < 3; ++i) get_value(resolve(*second, other_name));
  acquire_lease();
  set_log_delay(40ms);
  std::optional<Result<FileAttributes>> owner_change;
  TaskScope scope(first->get_runtime());
  scope.spawn(detail::store_result(first->set_attributes(directory, {.uid = 2}), owner_change));
  simulator.run_for(5ms);
  for (Client* client : {first.get(), second.get()}) {
    ASSERT_EQ(get_value(resolve(*client, "leased")).uid, 0);
  }
  ASSERT_TRUE(simulator.run_until([&] { return owner_change.has_value(); }, 1s));
  for (Client* client : {first.get(), second.get()}) {
    EXPECT_EQ(get_value(resolve(*client, "leased")).uid, 2);
  }
}

TEST_F(ReadLeaseTest, FileGetsNoLease) {
  resolve_paths({"file", "file"});
  read_text(*first);
  EXPECT_EQ(cluster.sum_metric("metadata_read_lease_grants_total"), 0);
}

TEST_F(ReadLeaseTest, LeaderForgetsAnInodeWithoutNewGrants) {
  acquire_lease();
  ASSERT_EQ(count_leased_inodes(), 1);
  simulator.run_for(5min + 2s);
  EXPECT_EQ(count_leased_inodes(), 0);
}

TEST_F(ReadLeaseTest, DirectoryChangesRecallTheLeasesOfAClientThatWalksTheTree) {
  directory = get_value(run(*second, create_directories(*second, "a/b"))).handle;
  const auto apply_change = [&](const std::string& path, auto change) {
    acquire_lease(path);
    get_value(run(*second, std::move(change)));
    EXPECT_LT(elapsed, kUndelayedDuration);
  };
  apply_change("a/b", second->set_attributes(directory, {.mode = 0700}));
  EXPECT_EQ(get_value(resolve(*first, "a/b")).mode, S_IFDIR | 0700);
  apply_change("a/b", second->rename_entry(kRootInodeId, "a", kRootInodeId, "z"));
  EXPECT_TRUE(is_error(resolve(*first, "a/b"), ErrorCode::kNotFound));
  const InodeId parent_id = get_value(resolve(*second, "z")).handle.inode_id;
  apply_change("z/b", second->remove_directory(parent_id, "b"));
  EXPECT_TRUE(is_error(resolve(*first, "z/b"), ErrorCode::kNotFound));
  EXPECT_TRUE(is_error(run(*first, first->get_attributes(directory)), ErrorCode::kFileGone));
}

TEST_F(ReadLeaseTest, MoveOfADirectoryIsNotAbortedByLeasesThatAreGrantedDuringIt) {
  // Both partitions have two of them.
  std::vector<FileHandle> directories;
  for (const char* name : {"0", "1", "2", "3"}) {
    directories.push_back(get_value(run(*second, create_directories(*second, name))).handle);
    get_value(resolve(*first, name));
  }
  const auto poll_directories = [&]() -> Task<void> {
    while (true) {
      for (const FileHandle handle : directories) get_value(co_await first->get_attributes(handle));
      co_await first->get_runtime().sleep_for(1ms);
    }
  };
  TaskScope scope(first->get_runtime());
  scope.spawn(poll_directories());
  set_log_delay(20ms);
  simulator.run_for(200ms);
  get_value(run(*second, second->rename_entry(kRootInodeId, "0", directories[3].inode_id, "0")));
  get_value(run(*second, second->rename_entry(kRootInodeId, "1", directories[2].inode_id, "1")));
  EXPECT_EQ(cluster.sum_metric("metadata_transaction_conflicts_total"), 0);
}

TEST_F(ReadLeaseTest, RemovalOfADirectoryMeetsItsDeadlineBesideAPausedReader) {
  get_value(run(*second, create_directories(*second, "a")));
  get_value(resolve(*first, "a"));
  simulator.get_host("first").set_paused(true);
  get_value(run(*second, second->remove_directory(kRootInodeId, "a")));
  EXPECT_LT(elapsed, MetadataOptions().directory_lease + kUndelayedDuration);
}

TEST_F(ReadLeaseTest, OnlyTheFirstRenameWaitsUntilAKernelHasDroppedItsEntry) {
  directory = get_value(run(*second, create_directories(*second, "a"))).handle;
  const std::unique_ptr<Client> mount = cluster.connect_client("mount", {.pins_directories = true});
  locate_leader(*mount, kRootInodeId);
  locate_leader(*mount, directory.inode_id);
  for (Client* changing_client : {second.get(), mount.get()}) {
    simulator.run_for(3s);
    const TimePoint kernel_expiry_time = get_value(resolve(*mount, "a")).lease_expiry;
    ASSERT_GT(kernel_expiry_time, simulator.get_time());
    get_value(rename_in_root(*changing_client, "a", "b"));
    EXPECT_GT(simulator.get_time(), kernel_expiry_time);
    EXPECT_LT(elapsed, 3 * kUndelayedDuration);

    EXPECT_LE(get_value(resolve(*mount, "b")).lease_expiry, simulator.get_time());
    get_value(rename_in_root(*changing_client, "b", "a"));
    EXPECT_LT(elapsed, kUndelayedDuration);
  }
}

TEST_F(ReadLeaseTest, MountReusesAConfirmationOnlyWithinTheKernelsTimeout) {
  directory = get_value(run(*second, create_directories(*second, "a"))).handle;
  const std::unique_ptr<Client> mount = cluster.connect_client("mount", {.pins_directories = true});
  locate_leader(*mount, directory.inode_id);
  simulator.run_for(3s);
  get_value(run(*mount, mount->get_attributes(directory)));
  for (int index = 0; index < 3; ++index) {
    simulator.run_for(20ms);
    get_value(run(*mount, mount->get_attributes(directory)));
    ASSERT_GT(elapsed, 0s);
    const TimePoint end_time = simulator.get_time() + 20ms;
    simulator.run_for(2ms);
    EXPECT_LE(get_value(run(*mount, mount->get_attributes(directory))).lease_expiry, end_time);
    EXPECT_EQ(elapsed, 0s);
  }
}

}  // namespace
}  // namespace quorumfs
