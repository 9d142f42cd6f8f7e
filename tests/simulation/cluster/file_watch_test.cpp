// A change is acknowledged only after its watchers know it, also across changes of the leader.
#include <gtest/gtest.h>

#include "client/lock_manager.h"
#include "client/sessions/file_watcher.h"
#include "metadata/sessions/watcher_recorder.h"
#include "support/known_issue.h"
#include "support/result_assertions.h"
#include "support/seeds.h"
#include "support/simulated_cluster.h"

namespace quorumfs {
namespace {

constexpr Duration kWatchTimeout = MetadataOptions().watch_timeout;

// Like a mount, it fetches the size only when its FileWatcher reports a change.
struct SizeObserver final : FileWatcher::Observer, std::enable_shared_from_this<SizeObserver> {
  SizeObserver(Client& owner, FileHandle file) : client(owner), handle(file) {}

  static Task<void> update_size(std::shared_ptr<SizeObserver> self, bool has_changed = true) {
    if (!has_changed) co_return;
    co_await self->client.get_runtime().sleep_for(self->update_delay);
    const auto attributes = co_await self->client.get_attributes(self->handle);
    if (attributes && attributes->version >= self->version) {
      self->version = attributes->version;
      self->size = attributes->size;
    }
  }
  Task<void> handle_registration(const proto::WatchedFileState& state) override {
    return update_size(shared_from_this(), state.version() != version);
  }
  Task<void> handle_change(const proto::WatchNotification&) override {
    ++notification_count;
    return update_size(shared_from_this());
  }

  Client& client;
  const FileHandle handle;
  Duration update_delay = 30ms;
  int notification_count = 0;
  uint64_t version = 0;
  uint64_t size = 0;
};

struct WatchingClient {
  std::unique_ptr<Client> client;
  FileWatcher watcher{*client};
};

enum class LeaderFault { kHandOver, kCrash, kPause };

class FileWatchTest : public testing::TestWithParam<LeaderFault> {
 protected:
  static SimulatedCluster::Options make_options() {
    SimulatedCluster::Options options{.partition_count = 2};
    options.node.replication.is_leader_balancing_enabled = false;
    return options;
  }

  template <typename T>
  T run_task(Client& client, Task<T> task) {
    return simulator.run_task(static_cast<SimulatedHost&>(client.get_runtime()), std::move(task));
  }

  WatchingClient& add_client() {
    return clients.emplace_back(cluster.connect_client(fmt::format("client.{}", clients.size())));
  }

  FileHandle create_file(const std::string& name, InodeId directory_id = kRootInodeId) {
    const FileHandle handle =
        get_value(run_task(writer, writer.create_file(directory_id, name, CreateMode::kExclusive)))
            .handle;
    get_value(run_task(writer, write_byte(handle, 0)));
    return handle;
  }

  Task<Result<WriteResult>> write_byte(FileHandle handle, uint64_t offset) {
    return writer.write_file(handle, offset, Buffer::copy_from("x"));
  }

  std::shared_ptr<SizeObserver> watch_file(WatchingClient& client, FileHandle handle) {
    auto observer = std::make_shared<SizeObserver>(*client.client, handle);
    get_value(run_task(*client.client, client.watcher.watch_file(handle, observer)));
    return observer;
  }

  // Of the partition of `file`.
  std::shared_ptr<Replica> find_replica(int index) {
    Node* node = cluster.find_node(index);
    if (node == nullptr) return nullptr;
    return node->find_group_host()->find_replica(get_inode_partition(file.inode_id));
  }

  int wait_for_leader(uint64_t min_term = 0) {
    int index = 0;
    const auto find_leader = [&] {
      for (index = 0; index < cluster.get_node_count(); ++index) {
        const auto replica = find_replica(index);
        if (replica && replica->is_leader() && replica->get_term() >= min_term) return true;
      }
      return false;
    };
    QFS_CHECK(simulator.run_until(find_leader, 30s));
    return index;
  }

  // Returns at the start of the next leader's term.
  void replace_leader() {
    const int index = wait_for_leader();
    const uint64_t term = find_replica(index)->get_term();
    TaskScope scope(cluster.get_host(index));
    if (GetParam() == LeaderFault::kHandOver) {
      scope.spawn(hand_over(*cluster.find_node(index)->find_group_host()));
    } else if (GetParam() == LeaderFault::kCrash) {
      cluster.crash_node(index);
    } else {
      cluster.get_host(index).set_paused(true);
    }
    leader_index = wait_for_leader(term + 1);
  }

  static Task<void> hand_over(GroupHost& host) { co_await host.hand_over_leaderships(kNoDeadline); }

  // Replaces the leader while it awaits the acknowledgement of `change` by `observer`.
  template <typename T>
  void interrupt_change(SizeObserver& observer, Task<Result<T>> change) {
    std::optional<Result<T>> result;
    TaskScope scope(writer.get_runtime());
    const Duration update_delay = std::exchange(observer.update_delay, 1min);
    scope.spawn(detail::store_result(std::move(change), result));
    ASSERT_TRUE(simulator.run_until([&] { return observer.notification_count > 0; }, 5s));
    simulator.run_for(1ms);
    observer.update_delay = update_delay;
    replace_leader();
    ASSERT_TRUE(simulator.run_until([&] { return result.has_value(); }, 30s));
    get_value(*result);
  }

  static Task<void> set_event(Event& event) { co_return event.set(); }

  void set_nodes_paused(bool is_paused) {
    for (int index = 0; index < cluster.get_node_count(); ++index) {
      cluster.get_host(index).set_paused(is_paused);
    }
  }

  void set_disks_hung(bool is_hung) {
    for (int index = 0; index < cluster.get_node_count(); ++index) {
      cluster.get_host(index).get_disk().set_hung(is_hung);
    }
  }

  size_t count_records() {
    return static_cast<Partition&>(find_replica(leader_index)->get_state_machine())
        .get_tables()
        .watcher_records.get_records()
        .size();
  }

  // Unlike a write, a truncation does not wait for the shards of a failed node.
  Duration measure_truncation(FileHandle handle) {
    const TimePoint start_time = simulator.get_time();
    get_value(run_task(writer, writer.set_attributes(handle, {.size = 7})));
    return simulator.get_time() - start_time;
  }

  Simulator simulator{get_test_seeds(1).front()};
  SimulatedCluster cluster{simulator, make_options()};
  std::deque<WatchingClient> clients;
  const std::unique_ptr<Client> writer_client = cluster.connect_client("writer");
  Client& writer = *writer_client;
  FileHandle file = create_file("file");
  int leader_index = wait_for_leader();
};

TEST_P(FileWatchTest, NewLeaderAwaitsARecentWatcherOnlyUntilItRegisters) {
  const auto observer = watch_file(add_client(), file);
  replace_leader();
  EXPECT_LT(measure_truncation(file), kWatchTimeout);
  EXPECT_EQ(observer->size, 7);
}

TEST_P(FileWatchTest, WatchIsNotConfirmedBeforeItsRecordIsCommitted) {
  WatchingClient& reader = add_client();
  const auto earlier_observer = watch_file(reader, create_file("earlier"));
  // Until the reader is listed, its own record covers all files.
  simulator.run_for(3s);
  const auto set_followers_paused = [&](bool is_paused) {
    for (int index = 0; index < cluster.get_node_count(); ++index) {
      if (index != leader_index) cluster.get_host(index).set_paused(is_paused);
    }
  };
  set_followers_paused(true);
  auto observer = std::make_shared<SizeObserver>(*reader.client, file);
  // Both files have this version, so the observer sends no query.
  observer->version = earlier_observer->version;
  EXPECT_TRUE(
      is_transient_failure(run_task(*reader.client, reader.watcher.watch_file(file, observer))));
  observer.reset();
  set_followers_paused(false);
  observer = watch_file(reader, file);
  replace_leader();
  measure_truncation(file);
  EXPECT_EQ(observer->size, 7);
}

TEST_P(FileWatchTest, RepeatedWriteAwaitsTheWatcher) {
  const auto observer = watch_file(add_client(), file);
  interrupt_change(*observer, write_byte(file, 9));
  EXPECT_EQ(observer->size, 10);
}

TEST_P(FileWatchTest, RepeatedTruncatingCreationAwaitsTheWatcher) {
  const auto observer = watch_file(add_client(), file);
  interrupt_change(*observer, writer.create_file(kRootInodeId, "file", CreateMode::kTruncate));
  EXPECT_EQ(observer->size, 0);
}

TEST_P(FileWatchTest, RepeatedTransactionBranchAwaitsTheWatcher) {
  for (int index = 0; get_inode_partition(file.inode_id) == 0; ++index) {
    const InodeId directory_id =
        get_value(run_task(writer, writer.create_directory(kRootInodeId, std::to_string(index))))
            .handle.inode_id;
    file = create_file("file", directory_id);
    get_value(run_task(writer, writer.rename_entry(directory_id, "file", kRootInodeId, "file")));
  }
  const auto observer = watch_file(add_client(), file);
  interrupt_change(*observer, writer.create_file(kRootInodeId, "file", CreateMode::kTruncate));
  EXPECT_EQ(observer->size, 0);
}

TEST_P(FileWatchTest, AbortThatReturnsTheResultOfAWriteAwaitsTheWatcher) {
  const auto observer = watch_file(add_client(), file);
  get_value(run_task(writer, write_byte(file, 9)));
  replace_leader();
  proto::MutationRequest abort;
  abort.mutable_abort_mutation();
  proto::SessionHeader& session = *abort.mutable_session();
  session.set_client_id(writer.get_metadata_session().get_client_id());
  // create_file() has used two sequences.
  session.set_sequence(3);
  session.set_lowest_unresolved_sequence(3);
  session.set_epoch(writer.get_cluster_view().get_map()->epoch());
  GroupClient group_client(writer.get_rpc_client(), writer.get_cluster_view());
  const auto result =
      run_task(writer, group_client.call(0, kAbort, abort, simulator.get_time() + 5s));
  EXPECT_EQ(get_value(result).size(), 10);
  EXPECT_EQ(observer->notification_count, 2);
}

TEST_P(FileWatchTest, WatchersFindTheLeaderAlthoughThreeFollowersAreSilent) {
  std::vector<std::shared_ptr<SizeObserver>> observers(12);
  for (auto& observer : observers) observer = watch_file(add_client(), file);
  simulator.run_for(3s);
  for (int index = 0, paused_count = 0; paused_count < 3; ++index) {
    if (index == leader_index || !find_replica(index)) continue;
    cluster.get_host(index).set_paused(true);
    ++paused_count;
  }
  replace_leader();
  measure_truncation(file);
  for (const auto& observer : observers) EXPECT_EQ(observer->size, 7);
}

TEST_P(FileWatchTest, FilesWithoutAnotherWatcherDoNotWaitForTheTimeout) {
  const FileClaim claim = writer.claim_file(create_file("claimed"));
  const FileHandle own_file = create_file("own");
  const FileHandle closed_file = create_file("closed");
  // The writer does not register this watch again.
  proto::UpdateSessionRequest request;
  request.set_client_id(writer.get_metadata_session().get_client_id());
  *request.add_added_files() = encode_watched_file(own_file);
  get_value(run_task(writer, writer.get_metadata_session().send_renewal(
                                 0, kUpdateSession, request, simulator.get_time() + 5s)));
  const auto observer = watch_file(add_client(), file);
  watch_file(clients.back(), closed_file);
  simulator.run_for(3s);
  simulator.get_host("client.0").set_paused(true);
  replace_leader();
  // Of two files and two clients.
  EXPECT_EQ(count_records(), 4);
  const TimePoint timeout_time = simulator.get_time() + kWatchTimeout;
  for (const FileHandle handle : {*claim, own_file, closed_file}) measure_truncation(handle);
  EXPECT_LT(simulator.get_time(), timeout_time);
  measure_truncation(file);
  EXPECT_GE(simulator.get_time(), timeout_time);
  simulator.run_for(1s);
  EXPECT_EQ(count_records(), 0);
}

TEST_P(FileWatchTest, FurtherWatchersOfAPopularFileNeedNoLogEntry) {
  std::vector<std::shared_ptr<SizeObserver>> observers(WatcherRecorder::kMaxNamedWatcherCount + 1);
  for (auto& observer : observers) observer = watch_file(add_client(), file);
  const FileHandle other_file = create_file("other");
  std::vector<std::shared_ptr<SizeObserver>> other_observers(20);
  for (auto& observer : other_observers) observer = watch_file(add_client(), other_file);
  simulator.run_for(3s);
  const uint64_t last_index = find_replica(leader_index)->get_status().last_index();
  while (observers.size() < clients.size()) {
    observers.push_back(watch_file(clients[observers.size()], file));
  }
  other_observers.clear();
  // Maintenance can append a few entries.
  EXPECT_LT(find_replica(leader_index)->get_status().last_index(), last_index + 5);
  simulator.run_for(11s);
  replace_leader();
  EXPECT_LT(measure_truncation(file), kWatchTimeout);
  for (const auto& observer : observers) EXPECT_EQ(observer->size, 7);
  observers.clear();
  EXPECT_TRUE(simulator.run_until([&] { return count_records() == 0; }, 12s));
}

struct CountingObserver final : FileWatcher::Observer {
  Task<void> handle_registration(const proto::WatchedFileState&) override { co_return; }
  Task<void> handle_change(const proto::WatchNotification&) override {
    ++notification_count;
    co_return;
  }

  int notification_count = 0;
};

TEST_F(FileWatchTest, ChangeTakesOneMessagePerWatcherAndCausesNoElection) {
  constexpr int kChangeCount = 3;
  std::vector<std::shared_ptr<CountingObserver>> observers(1500);
  for (auto& observer : observers) {
    WatchingClient& client = add_client();
    observer = std::make_shared<CountingObserver>();
    get_value(run_task(*client.client, client.watcher.watch_file(file, observer)));
  }
  simulator.run_for(3s);
  leader_index = wait_for_leader();
  const uint64_t term = find_replica(leader_index)->get_term();
  SimulatedHost& leader = cluster.get_host(leader_index);
  // The notifications then take as long as those of 3,000 mounts.
  leader.get_processor_costs().system_call = 30us;
  for (int index = 1; index <= kChangeCount; ++index) {
    const uint64_t send_count = leader.get_send_count();
    get_value(run_task(writer, write_byte(file, index)));
    for (const auto& observer : observers) ASSERT_GE(observer->notification_count, index);
    EXPECT_LT(leader.get_send_count() - send_count, 2 * observers.size());
    simulator.run_for(100ms);
  }
  EXPECT_EQ(find_replica(leader_index)->get_term(), term);
}

TEST_F(FileWatchTest, LeaderSendsFewerMessagesPerChangeThanTheFileHasWatchers) {
  std::vector<std::shared_ptr<CountingObserver>> observers(300);
  for (auto& observer : observers) {
    WatchingClient& client = add_client();
    observer = std::make_shared<CountingObserver>();
    get_value(run_task(*client.client, client.watcher.watch_file(file, observer)));
  }
  simulator.run_for(3s);
  const SimulatedHost& leader = cluster.get_host(wait_for_leader());
  const uint64_t initial_send_count = leader.get_send_count();
  get_value(run_task(writer, write_byte(file, 1)));
  for (const auto& observer : observers) ASSERT_GE(observer->notification_count, 1);
  const uint64_t send_count = leader.get_send_count() - initial_send_count;
  EXPECT_LT(send_count, observers.size());
}

TEST_P(FileWatchTest, SeriesOfWatchesNeedsOneLogEntryAndIsKnownToTheNextLeader) {
  std::vector<FileHandle> handles;
  while (handles.size() < 30) handles.push_back(create_file(std::to_string(handles.size())));
  WatchingClient& reader = add_client();
  const uint64_t last_index = find_replica(leader_index)->get_status().last_index();
  std::vector<std::shared_ptr<SizeObserver>> observers;
  observers.reserve(handles.size());
  for (const FileHandle handle : handles) observers.push_back(watch_file(reader, handle));
  // Maintenance can append a few entries.
  EXPECT_LT(find_replica(leader_index)->get_status().last_index(), last_index + 5);
  simulator.get_host("client.0").set_network_delay(20ms);
  replace_leader();
  measure_truncation(handles.back());
  EXPECT_EQ(observers.back()->size, 7);
}

TEST_P(FileWatchTest, NewLeaderAwaitsTheLastPageOfARegistration) {
  WatchingClient& reader = add_client();
  std::vector<std::shared_ptr<SizeObserver>> observers;
  for (uint64_t generation = 2; generation < kMaxPageLength + 9; ++generation) {
    observers.push_back(watch_file(reader, {kRootInodeId, generation}));
  }
  const auto observer = watch_file(reader, file);
  simulator.get_host("client.0").set_network_delay(10ms);
  replace_leader();
  measure_truncation(file);
  EXPECT_EQ(observer->size, 7);
}

// Returns observers of absent files, whose handles precede those of all files.
std::vector<std::shared_ptr<SizeObserver>> add_watches(WatchingClient& reader, uint64_t count) {
  std::vector<std::shared_ptr<SizeObserver>> observers;
  for (uint64_t generation = 2; generation < count + 2; ++generation) {
    const FileHandle handle{kRootInodeId, generation};
    observers.push_back(std::make_shared<SizeObserver>(*reader.client, handle));
    reader.watcher.add_watch(handle, observers.back());
  }
  return observers;
}

TEST_P(FileWatchTest, WatcherIsNotifiedDuringARegistrationThatExceedsTheTimeout) {
  WatchingClient& reader = add_client();
  const auto observers = add_watches(reader, 12 * kMaxPageLength);
  const auto observer = watch_file(reader, file);
  simulator.run_for(5s);
  simulator.get_host("client.0").set_network_delay(25ms);
  observer->update_delay = {};
  replace_leader();
  for (uint64_t size = 2; size < 10; ++size) {
    get_value(run_task(writer, writer.set_attributes(file, {.size = size})));
    ASSERT_EQ(observer->size, size);
  }
}

TEST_F(FileWatchTest, RegistrationOfUncachedFilesDoesNotFailWrites) {
  WatchingClient& reader = add_client();
  std::vector<std::shared_ptr<SizeObserver>> observers;
  const auto observer = watch_file(reader, file);
  // Each absent inode has its own key.
  for (uint64_t counter = 1000; counter < 2000; ++counter) {
    const FileHandle handle{make_inode_id(get_inode_partition(file.inode_id), counter), 1};
    observers.push_back(std::make_shared<SizeObserver>(*reader.client, handle));
    reader.watcher.add_watch(handle, observers.back());
  }
  simulator.run_for(5s);
  for (int index = 0; index < cluster.get_node_count(); ++index) {
    cluster.get_host(index).get_disk().enable_cold_cache();
    cluster.get_host(index).get_disk().set_injected_delay(10ms);
  }
  const uint64_t term = find_replica(leader_index)->get_term();
  TaskScope scope(cluster.get_host(leader_index));
  scope.spawn(hand_over(*cluster.find_node(leader_index)->find_group_host()));
  wait_for_leader(term + 1);
  for (uint64_t offset = 1; offset < 10; ++offset) {
    ASSERT_TRUE(is_ok(run_task(writer, write_byte(file, offset))));
    ASSERT_EQ(observer->size, offset + 1);
  }
}

TEST_P(FileWatchTest, WatcherBeyondTheLimitOfUnlistedClientsIsKnownToTheNextLeader) {
  std::vector<FileHandle> handles;
  while (clients.size() <= WatcherRecorder::kMaxUnlistedClientCount) {
    add_client();
    handles.push_back(create_file(std::to_string(handles.size())));
  }
  std::vector<std::shared_ptr<SizeObserver>> observers;
  for (WatchingClient& reader : clients) {
    const auto observer = std::make_shared<SizeObserver>(*reader.client, handles[observers.size()]);
    observer->update_delay = 1ms;
    get_value(run_task(*reader.client, reader.watcher.watch_file(observer->handle, observer)));
    observers.push_back(observer);
  }
  EXPECT_EQ(count_records(), clients.size() + 1);
  static_cast<SimulatedHost&>(clients.back().client->get_runtime()).set_network_delay(20ms);
  replace_leader();
  measure_truncation(handles.back());
  EXPECT_EQ(observers.back()->size, 7);
}

TEST_P(FileWatchTest, LockedFileIsWritableAtOnceAndStaysLocked) {
  const FileLock lock{.owner = 1, .type = LockType::kExclusive, .begin = 0, .end = UINT64_MAX};
  get_value(run_task(writer, writer.get_lock_manager().set_lock(file.inode_id, lock)));
  simulator.run_for(3s);
  replace_leader();
  EXPECT_LT(measure_truncation(file), kWatchTimeout);
  simulator.run_for(2 * MetadataOptions().lock_timeout);
  Client& other = *add_client().client;
  EXPECT_TRUE(is_error(run_task(other, other.get_lock_manager().set_lock(file.inode_id, lock)),
                       ErrorCode::kWouldBlock));
}

TEST_F(FileWatchTest, RegistrationReadsASmallFileAheadAndReadsStayCurrent) {
  WatchingClient& reader = add_client();
  const auto observer = std::make_shared<SizeObserver>(*reader.client, file);
  get_value(
      run_task(*reader.client, reader.watcher.watch_file(file, observer, /*reads_ahead=*/true)));
  simulator.run_for(100ms);
  const auto count_fragment_reads = [&] {
    return cluster.sum_metric(R"(rpc_requests_total{method="read_fragment"})");
  };
  const auto read_text = [&] {
    return std::string(
        get_value(run_task(*reader.client, reader.client->read_file(file, 0, 9))).get_view());
  };
  const double fragment_read_count = count_fragment_reads();
  EXPECT_GT(fragment_read_count, 0);
  EXPECT_EQ(read_text(), "x");
  EXPECT_EQ(count_fragment_reads(), fragment_read_count);
  get_value(run_task(writer, writer.write_file(file, 0, Buffer::copy_from("y"))));
  EXPECT_EQ(read_text(), "y");
}

TEST_F(FileWatchTest, ClientThatHasShutDownDelaysNoChange) {
  watch_file(add_client(), file);
  Client& reader = *clients.back().client;
  ASSERT_TRUE(run_task(reader, reader.shut_down(simulator.get_time() + 1s)));
  clients.clear();
  EXPECT_LT(measure_truncation(file), kWatchTimeout);
}

TEST(SessionRenewalTest, OneRequestPerNodeRenewsTheWatchesAndClaimsOfAllPartitions) {
  constexpr int kPartitionCount = 32;
  Simulator simulator{get_test_seeds(1).front()};
  SimulatedCluster::Options options{.node_count = kVoterCount + kShardCount,
                                    .metadata_node_count = kVoterCount,
                                    .partition_count = kPartitionCount};
  options.node.replication.is_leader_balancing_enabled = false;
  SimulatedCluster cluster(simulator, options);
  WatchingClient reader{cluster.connect_client("reader")};
  std::vector<std::shared_ptr<const void>> references;
  for (PartitionId partition_id = 0; partition_id < kPartitionCount; ++partition_id) {
    const FileHandle handle{make_inode_id(partition_id, 2), 1};
    const auto observer = std::make_shared<SizeObserver>(*reader.client, handle);
    get_value(simulator.run_task(simulator.get_host("reader"),
                                 reader.watcher.watch_file(handle, observer)));
    references.insert(references.end(), {observer, reader.client->claim_file(handle)});
  }
  const auto count_requests = [&](std::string_view method) {
    return cluster.sum_metric(fmt::format("rpc_requests_total{{method=\"{}\"}}", method));
  };
  simulator.run_for(4s);
  const double update_count = count_requests("update_session") + count_requests("update_claims");
  simulator.run_for(5 * kSessionRenewalInterval);
  EXPECT_EQ(count_requests("update_session") + count_requests("update_claims"), update_count);
  EXPECT_GT(count_requests("renew_sessions"), 0);
  EXPECT_LE(count_requests("renew_sessions"), 6 * kVoterCount);
}

TEST_P(FileWatchTest, RecordsAreLoadedFromTheStore) {
  const auto observer = watch_file(add_client(), file);
  watch_file(add_client(), file);
  simulator.run_for(3s);
  replace_leader();
  const auto load_watcher_ids = [&]() -> Task<WatcherIds> {
    co_return WatcherRecordTable(find_replica(leader_index)->get_store()).get_watcher_ids(file);
  };
  EXPECT_EQ(simulator.run_task(cluster.get_host(leader_index), load_watcher_ids()),
            WatcherIds{observer->client.get_metadata_session().get_client_id()});
}

TEST_F(FileWatchTest, WriteThatIsCommittedNearItsDeadlineAwaitsTheWatcher) {
  const auto observer = watch_file(add_client(), file);
  Event commit_gate;
  std::optional<Result<WriteResult>> result;
  TaskScope scope(writer.get_runtime());
  scope.spawn(detail::store_result(
      writer.write_file(file, 9, Buffer::copy_from("x"), {.commit_gate = &commit_gate}), result));
  simulator.run_for(50ms);
  set_disks_hung(true);
  run_task(writer, set_event(commit_gate));
  simulator.run_for(1470ms);
  set_disks_hung(false);
  ASSERT_TRUE(simulator.run_until([&] { return result.has_value(); }, 5s));
  get_value(*result);
  EXPECT_EQ(observer->size, 10);
}

TEST_F(FileWatchTest, LateWriteBesideASilentWatcherHasADefiniteResult) {
  WatchingClient& watching_client = add_client();
  const auto observer = watch_file(watching_client, file);
  Event commit_gate;
  std::optional<Result<WriteResult>> result;
  TaskScope scope(writer.get_runtime());
  scope.spawn(detail::store_result(
      writer.write_file(file, 9, Buffer::copy_from("x"), {.commit_gate = &commit_gate}), result));
  simulator.run_for(50ms);
  set_disks_hung(true);
  run_task(writer, set_event(commit_gate));
  simulator.run_for(1650ms);
  auto& watching_host = static_cast<SimulatedHost&>(watching_client.client->get_runtime());
  watching_host.set_paused(true);
  set_disks_hung(false);
  ASSERT_TRUE(simulator.run_until([&] { return result.has_value(); }, 300ms));
  watching_host.set_paused(false);
  ASSERT_TRUE(*result || has_error(*result, ErrorCode::kOutcomeUnknown));
  check_known_issue(result->has_value(), "a silent watcher leaves a late write unknown",
                    is_ok(*result).message());
}

TEST_F(FileWatchTest, WatcherThatReachesTheLeaderThroughARelayIsAwaited) {
  const auto observer = watch_file(add_client(), file);
  simulator.block_both_directions("client.0", cluster.get_host(leader_index).get_name());
  simulator.run_for(10s);
  observer->update_delay = {};
  for (const uint64_t offset : {9, 19, 29}) {
    get_value(run_task(writer, write_byte(file, offset)));
    EXPECT_EQ(observer->size, offset + 1);
    simulator.run_for(700ms);
  }
  EXPECT_EQ(cluster.sum_metric("metadata_watch_timeouts_total"), 0);
}

TEST_F(FileWatchTest, WatcherWhoseConnectionHasClosedGetsTheWholeTimeout) {
  const auto observer = watch_file(add_client(), file);
  clients.clear();
  simulator.run_for(10ms);
  EXPECT_GE(measure_truncation(file), kWatchTimeout);
}

TEST_F(FileWatchTest, PauseOfTheLeaderDoesNotCountTowardTheWatchTimeout) {
  const auto observer = watch_file(add_client(), file);
  std::optional<Result<WriteResult>> result;
  TaskScope scope(writer.get_runtime());
  scope.spawn(detail::store_result(write_byte(file, 9), result));
  ASSERT_TRUE(simulator.run_until([&] { return observer->notification_count > 0; }, 5s));
  set_nodes_paused(true);
  simulator.run_for(kWatchTimeout + 100ms);
  set_nodes_paused(false);
  ASSERT_TRUE(simulator.run_until([&] { return result.has_value(); }, 5s));
  get_value(*result);
  EXPECT_EQ(observer->size, 10);
}

TEST_F(FileWatchTest, WatchFailsIfThePartitionAnswersQueriesButCommitsNothing) {
  WatchingClient& reader = add_client();
  set_disks_hung(true);
  const auto observer = std::make_shared<SizeObserver>(*reader.client, file);
  EXPECT_TRUE(
      is_transient_failure(run_task(*reader.client, reader.watcher.watch_file(file, observer))));
  set_disks_hung(false);
}

TEST_F(FileWatchTest, FirstChangeAfterAnOutageAwaitsTheWatchers) {
  std::vector<std::shared_ptr<SizeObserver>> observers(4);
  for (auto& observer : observers) observer = watch_file(add_client(), file);
  uint64_t size = 1;
  for (const Duration outage_duration : {1200ms, 2100ms, 4500ms}) {
    for (const bool is_restart : {false, true}) {
      set_nodes_paused(true);
      for (int index = 0; is_restart && index < cluster.get_node_count(); ++index) {
        cluster.crash_node(index);
      }
      std::optional<Result<FileAttributes>> result;
      TaskScope scope(writer.get_runtime());
      scope.spawn(detail::store_result(writer.set_attributes(file, {.size = ++size}), result));
      simulator.run_for(outage_duration);
      set_nodes_paused(false);
      for (int index = 0; is_restart && index < cluster.get_node_count(); ++index) {
        get_value(cluster.start_node(index));
      }
      ASSERT_TRUE(simulator.run_until([&] { return result.has_value(); }, 30s));
      get_value(*result);
      for (const auto& observer : observers) EXPECT_EQ(observer->size, size);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, FileWatchTest,
                         testing::Values(LeaderFault::kHandOver, LeaderFault::kCrash,
                                         LeaderFault::kPause));

}  // namespace
}  // namespace quorumfs
