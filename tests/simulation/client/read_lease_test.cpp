#include "client/path_resolution.h"
#include "client_fixture.h"
#include "metadata/state/partition.h"
#include "protocol/read_lease_methods.h"

namespace quorumfs {
namespace {

// Above a few rounds of replication, and far below any lease.
constexpr Duration kUndelayedDuration = 50ms;
constexpr PartitionId kRootPartitionId = get_inode_partition(kRootInodeId);

// `first` reads, and `second` changes.
class ReadLeaseTest : public ClientFixture {
 protected:
  ReadLeaseTest() : ClientFixture(get_default_options(), {.use_file_read_leases = true}) {
    get_value(append_text(*second, "old"));
    // The file ages, and the nodes balance their leaderships.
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

  void acquire_file_lease(Client& client) {
    get_value(resolve(client, "file"));
    const std::string text = read_text(client);
    ASSERT_EQ(read_text(client), text);
    ASSERT_EQ(elapsed, 0s);
  }

  double count_read_requests() {
    double count = 0;
    for (const char* method : {"lookup", "get_attributes", "read_extents"}) {
      count += cluster.sum_metric(fmt::format("rpc_requests_total{{method=\"{}\"}}", method));
    }
    return count;
  }

  // Returns the paths of new files that are old enough for leases.
  std::vector<std::string> create_idle_files(int file_count) {
    std::vector<std::string> names;
    for (int i = 0; i < file_count; ++i) {
      const std::string& name = names.emplace_back(fmt::format("idle{}", i));
      get_value(run(*second, second->write_file(create_file(name), 0, Buffer::copy_from(name))));
    }
    simulator.run_for(3s);
    return names;
  }

  void verify_files(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      const FileHandle handle = get_value(resolve(*first, name)).handle;
      EXPECT_EQ(get_value(run(*first, first->get_attributes(handle))).size, name.size());
      EXPECT_EQ(get_value(run(*first, first->read_file(handle, 0, 100))).get_view(), name);
    }
  }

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
};

TEST_F(ReadLeaseTest, OneRequestRenewsAllExpiredLeasesOfAPartition) {
  const std::vector<std::string> names = create_idle_files(100);
  const double initial_count = count_read_requests();
  verify_files(names);
  EXPECT_EQ(count_read_requests() - initial_count, 100);
  simulator.run_for(10s);
  verify_files(names);
  EXPECT_EQ(count_read_requests() - initial_count, 101);
}

TEST_F(ReadLeaseTest, RenewalReportsTheChangesSinceTheExpiry) {
  const std::vector<std::string> names = create_idle_files(1);
  verify_files(names);
  acquire_file_lease(*first);
  simulator.run_for(kFileLeaseDuration);
  simulator.get_host("first").set_paused(true);
  get_value(append_text(*second, "+new"));
  EXPECT_LT(elapsed, kUndelayedDuration);
  simulator.get_host("first").set_paused(false);
  verify_files(names);
  EXPECT_EQ(read_text(*first), "old+new");
}

TEST_F(ReadLeaseTest, EveryChangeRecallsTheLeasesOfOtherClientsAndOfItsOwn) {
  const auto apply_change = [&](auto change) {
    simulator.run_for(3s);
    acquire_file_lease(*first);
    acquire_file_lease(*second);
    const int64_t old_ctime_ns = get_value(resolve(*first, "file")).ctime_ns;
    get_value(run(*second, std::move(change)));
    EXPECT_LT(elapsed, kUndelayedDuration);
    for (Client* client : {first.get(), second.get()}) {
      const FileAttributes attributes = get_value(resolve(*client, "file"));
      EXPECT_GT(attributes.ctime_ns, old_ctime_ns);
      file = attributes.handle;
    }
  };
  const InodeId remote_directory_id = [&] {
    for (int i = 0;; ++i) {
      const auto directory =
          run(*second, second->create_directory(kRootInodeId, std::to_string(i)));
      const InodeId directory_id = get_value(directory).handle.inode_id;
      if (get_inode_partition(directory_id) != kRootPartitionId) return directory_id;
    }
  }();
  apply_change(second->write_file(file, 0, Buffer::copy_from("n")));
  apply_change(second->set_attributes(file, {.size = 2}));
  apply_change(second->allocate_range(file, 0, 10, {}));
  apply_change(second->set_extended_attribute(file, "user.a", "b"));
  apply_change(second->create_hard_link(file.inode_id, remote_directory_id, "link"));
  apply_change(second->rename_entry(remote_directory_id, "link", kRootInodeId, "link"));
  // No client has looked this name up, so the leader learns of the conflict from the log.
  apply_change(second->remove_file(kRootInodeId, "link"));
  apply_change(second->create_file(kRootInodeId, "file", CreateMode::kTruncate));
  apply_change(second->create_file(kRootInodeId, "file", CreateMode::kRecreate));
  create_file("replacement");
  apply_change(second->rename_entry(kRootInodeId, "replacement", kRootInodeId, "file"));
  EXPECT_EQ(cluster.sum_metric("metadata_read_lease_timeouts_total"), 0);
}

TEST_F(ReadLeaseTest, RetainedGenerationInTheSameBatchIsNotCachedAsTheCurrentOne) {
  const FileClaim old_file = first->claim_file(file);
  file = create_file("file", CreateMode::kRecreate);
  get_value(append_text(*second, "new"));
  second->close_file(file);
  simulator.run_for(3s);
  std::vector<Task<Result<Buffer>>> reads;
  for (const FileHandle handle : {*old_file, file}) reads.push_back(first->read_file(handle, 0, 9));
  const auto results = run(*first, run_all(std::move(reads)));
  EXPECT_EQ(get_value(results[0]).get_view(), "old");
  EXPECT_EQ(get_value(results[1]).get_view(), "new");

  EXPECT_EQ(read_text(*first), "new");
  EXPECT_EQ(elapsed, 0s);
  EXPECT_EQ(get_value(run(*first, first->read_file(*old_file, 0, 9))).get_view(), "old");
}

TEST_F(ReadLeaseTest, CutOffReaderDelaysAWriteByOneLeaseAndThenReturnsNothing) {
  acquire_file_lease(*first);
  simulator.isolate_host("first");
  get_value(append_text(*second, "+new"));
  EXPECT_LT(elapsed, kFileLeaseDuration + kUndelayedDuration);
  EXPECT_TRUE(is_error(run(*first, first->read_file(file, 0, 100)), ErrorCode::kUnavailable));
}

TEST_F(ReadLeaseTest, LeaseCountsFromBeforeAPauseThatDelaysItsGrant) {
  acquire_file_lease(*first);
  simulator.run_for(kFileLeaseDuration);
  std::optional<Result<FileAttributes>> attributes;
  TaskScope scope(first->get_runtime());
  scope.spawn(detail::store_result(first->get_attributes(file), attributes));
  simulator.run_for(10us);
  simulator.get_host("first").set_paused(true);
  simulator.run_for(kUndelayedDuration);
  // The next leader does not know the holder, and sends it no recall.
  cluster.get_host(find_root_leader()).set_paused(true);
  get_value(append_text(*second, "+new"));
  simulator.get_host("first").set_paused(false);
  ASSERT_TRUE(simulator.run_until([&] { return attributes.has_value(); }, kUndelayedDuration));
  ASSERT_EQ(get_value(*attributes).size, 3);
  EXPECT_EQ(read_text(*first), "old+new");
}

TEST_F(ReadLeaseTest, PausedReaderFailsNoneOfManyConcurrentWrites) {
  acquire_file_lease(*first);
  simulator.get_host("first").set_paused(true);
  std::vector<Task<Result<WriteResult>>> writes;
  while (writes.size() < 200) {
    writes.push_back(second->write_file(file, kAppendOffset, Buffer::copy_from("x")));
  }
  for (const auto& result : run(*second, run_all(std::move(writes)))) EXPECT_TRUE(is_ok(result));
  simulator.get_host("first").set_paused(false);
  EXPECT_EQ(read_text(*first), "old" + std::string(200, 'x'));
}

TEST_F(ReadLeaseTest, PausedReaderDelaysTheRemovalOfManyFilesOnce) {
  const std::vector<std::string> names = create_idle_files(20);
  verify_files(names);
  simulator.get_host("first").set_paused(true);
  for (const std::string& name : names) {
    get_value(run(*second, second->remove_file(kRootInodeId, name)));
    EXPECT_EQ(elapsed > kUndelayedDuration, name == names.front()) << name;
  }
}

TEST_F(ReadLeaseTest, ClientThatHasShutDownDelaysNoWrite) {
  acquire_file_lease(*first);
  ASSERT_TRUE(run(*first, first->shut_down(simulator.get_time() + 1s)));
  first.reset();
  get_value(append_text(*second, "+new"));
  EXPECT_LT(elapsed, kUndelayedDuration);
}

TEST_F(ReadLeaseTest, NewLeaderDelaysOnlyWritesToLeasedFiles) {
  const FileHandle unread_file = create_file("unread");
  simulator.run_for(3s);
  acquire_file_lease(*first);
  const int leader_index = find_root_leader();
  ASSERT_TRUE(simulator.run_task(
      cluster.get_host(leader_index),
      cluster.find_node(leader_index)->find_group_host()->hand_over_leaderships(kNoDeadline)));
  get_value(run(*second, second->write_file(unread_file, 0, Buffer::copy_from("x"))));
  EXPECT_LT(elapsed, kUndelayedDuration);
  const int new_leader_index = find_root_leader();
  get_value(append_text(*second, "+new"));
  // The new leader may pass the partition on, to balance its leaderships.
  EXPECT_LT(elapsed,
            kFileLeaseDuration +
                (find_root_leader() == new_leader_index ? kUndelayedDuration : kFileLeaseDuration));
  EXPECT_EQ(read_text(*first), "old+new");
}

TEST_F(ReadLeaseTest, SessionWithANewLeaderDropsTheOldLeases) {
  const std::vector<std::string> names = create_idle_files(1);
  acquire_file_lease(*first);
  cluster.crash_node(find_root_leader());
  get_value(append_text(*second, "+new"));
  // The first request may be answered by a follower.
  for (int i = 0; i < 2; ++i) verify_files(names);
  EXPECT_EQ(read_text(*first), "old+new");
}

TEST_F(ReadLeaseTest, DeposedLeaderRenewsNoLease) {
  const FileHandle busy_file = create_file("busy");
  acquire_file_lease(*first);
  // A busy group elects a successor before its leader steps down.
  for (const TimePoint end_time = simulator.get_time() + 1s; simulator.get_time() < end_time;) {
    get_value(run(*second, second->set_attributes(busy_file, {.uid = 1})));
  }
  const std::string leader_name = cluster.get_host(find_root_leader()).get_name();
  block_requests_to_metadata(leader_name);
  block_responses_from_metadata(leader_name);
  simulator.block_link("second", leader_name);
  std::optional<Result<FileAttributes>> truncation;
  TaskScope scope(second->get_runtime());
  scope.spawn(detail::store_result(second->set_attributes(file, {.size = 1}), truncation));
  simulator.run_for(kFileLeaseDuration);
  read_text(*first);
  ASSERT_TRUE(simulator.run_until([&] { return truncation.has_value(); }, kFileLeaseDuration));
  EXPECT_EQ(read_text(*first), "o");
}

TEST_F(ReadLeaseTest, GrantThatArrivesTogetherWithItsRecallIsNotUsed) {
  acquire_file_lease(*first);
  simulator.run_for(kFileLeaseDuration);
  std::optional<Result<FileAttributes>> attributes;
  TaskScope reader_scope(first->get_runtime());
  reader_scope.spawn(detail::store_result(first->get_attributes(file), attributes));
  simulator.run_for(10us);
  simulator.get_host("first").set_paused(true);
  simulator.run_for(5ms);
  std::optional<Result<FileAttributes>> truncation;
  TaskScope writer_scope(second->get_runtime());
  writer_scope.spawn(detail::store_result(second->set_attributes(file, {.size = 1}), truncation));
  simulator.run_for(5ms);
  simulator.get_host("first").set_paused(false);
  ASSERT_TRUE(simulator.run_until([&] { return truncation.has_value(); }, kUndelayedDuration));
  EXPECT_EQ(get_value(run(*first, first->get_attributes(file))).size, 1);
}

TEST_F(ReadLeaseTest, CancelledChangeIsSettledBeforeItsClientReadsALeasedFile) {
  acquire_file_lease(*first);
  block_requests_to_metadata("first");
  std::optional<Result<FileAttributes>> truncation;
  TaskScope scope(first->get_runtime());
  scope.spawn(detail::store_result(first->set_attributes(file, {.size = 1}), truncation));
  simulator.run_for(1ms);
  scope.cancel_all();
  EXPECT_TRUE(is_error(run(*first, first->read_file(file, 0, 100)), ErrorCode::kUnavailable));
}

TEST_F(ReadLeaseTest, FileWithAnIdleWriteLeaseGetsNoReadLease) {
  const std::unique_ptr<Client> writer =
      cluster.connect_client("writer", {.use_write_leases = true});
  for (int i = 0; i < 3; ++i) get_value(append_text(*writer, "x"));
  simulator.run_for(kReadLeaseBackoff + 200ms);
  get_value(run(*first, first->read_file(file, 0, 1)));
  get_value(append_text(*writer, "y"));
  EXPECT_EQ(read_text(*first), "oldxxxy");
}

TEST_F(ReadLeaseTest, SlowLogDelaysTheLeaseButNotTheRead) {
  set_log_delay(40ms);
  get_value(resolve(*first, "file"));
  EXPECT_LT(elapsed, 15ms);
  simulator.run_for(100ms);
  acquire_file_lease(*first);
}

TEST_F(ReadLeaseTest, OneLateResponseDoesNotKeepAClientFromTheLeader) {
  simulator.block_link(cluster.get_host(find_root_leader()).get_name(), "first");
  get_value(resolve(*first, "file"));
  simulator.unblock_all_links();
  simulator.run_for(500ms);
  acquire_file_lease(*first);
}

TEST_F(ReadLeaseTest, FileThatIsBeingWrittenGetsNoLease) {
  for (int i = 0; i < 20; ++i) {
    get_value(append_text(*second, "x"));
    EXPECT_EQ(read_text(*first).size(), 4 + i);
    simulator.run_for(kReadLeaseBackoff / 4);
  }
  EXPECT_EQ(cluster.sum_metric("metadata_read_lease_grants_total"), 0);
}

TEST_F(ReadLeaseTest, LookupsWithoutReadsStopTakingLeases) {
  for (const std::string& name : create_idle_files(100)) get_value(resolve(*first, name));
  EXPECT_EQ(count_leased_inodes(), 64);
}

TEST_F(ReadLeaseTest, LeaderForgetsAnInodeWithoutNewGrants) {
  acquire_file_lease(*first);
  ASSERT_EQ(count_leased_inodes(), 1);
  simulator.run_for(5min + 2s);
  EXPECT_EQ(count_leased_inodes(), 0);
}

TEST_F(ReadLeaseTest, OverlappingReadsOfASparseFileCombineTheirCachedExtents) {
  std::string contents = "old";
  std::mt19937_64& generator = simulator.get_random_engine();
  for (char value = 'a'; value <= 'z'; ++value) {
    const size_t offset = generator() % 1000;
    const std::string data(1 + generator() % 40, value);
    get_value(run(*second, second->write_file(file, offset, Buffer::copy_from(data))));
    contents.resize(std::max(contents.size(), offset + data.size()));
    contents.replace(offset, data.size(), data);
  }
  simulator.run_for(3s);
  const double initial_count = count_read_requests();
  for (int i = 0; i < 1000; ++i) {
    const size_t offset = generator() % contents.size();
    const size_t length = generator() % 100;
    ASSERT_EQ(get_value(run(*first, first->read_file(file, offset, length))).get_view(),
              contents.substr(offset, length));
  }
  EXPECT_LT(count_read_requests() - initial_count, 100);
}

TEST_F(ReadLeaseTest, DirectoryChangesRecallTheLeasesOfAClientThatWalksTheTree) {
  const FileHandle directory = get_value(run(*second, create_directories(*second, "a/b"))).handle;
  const auto apply_change = [&](const std::string& path, auto change) {
    for (int i = 0; i < 3; ++i) get_value(resolve(*first, path));
    EXPECT_EQ(elapsed, 0s);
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
      for (const FileHandle directory : directories)
        get_value(co_await first->get_attributes(directory));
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
  const FileHandle directory = get_value(run(*second, create_directories(*second, "a"))).handle;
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

}  // namespace
}  // namespace quorumfs
