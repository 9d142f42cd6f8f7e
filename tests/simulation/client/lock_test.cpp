#include "client/lock_manager.h"
#include "client_fixture.h"
#include "metadata/sessions/file_lock_table.h"
#include "partition_outage_fixture.h"
#include "protocol/claim_timing.h"
#include "protocol/gateway_locks.h"

namespace quorumfs {
namespace {

class ClientLockTest : public ClientFixture {
 protected:
  Result<void> set_lock(Client& client, LockType type, uint64_t owner = 1) {
    return run(client,
               client.get_lock_manager().set_lock(file.inode_id, {.owner = owner, .type = type}));
  }

  // Makes one request of `first` for each of the owners 1 to `owner_count`.
  std::vector<Result<void>> set_locks_concurrently(LockType type, uint64_t owner_count) {
    std::vector<Task<Result<void>>> requests;
    for (uint64_t owner = 1; owner <= owner_count; ++owner) {
      requests.push_back(
          first->get_lock_manager().set_lock(file.inode_id, {.owner = owner, .type = type}));
    }
    return run(*first, run_all(std::move(requests)));
  }

  // Pauses `first` until its locks have expired.
  void expire_first_client() {
    simulator.get_host("first").set_paused(true);
    simulator.run_for(2 * lock_timeout);
    simulator.get_host("first").set_paused(false);
  }

  void restart_leaders() {
    for (const int index : cluster.get_leader_indexes()) {
      cluster.crash_node(index);
      ASSERT_TRUE(is_ok(cluster.start_node(index)));
    }
  }

  const Duration lock_timeout = MetadataOptions().lock_timeout;
};

TEST_F(ClientLockTest, LockLastsWhileItsClientLivesAndThenExpires) {
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kExclusive)));
  simulator.run_for(2 * lock_timeout);
  EXPECT_TRUE(is_error(set_lock(*second, LockType::kShared), ErrorCode::kWouldBlock));
  first.reset();
  simulator.run_for(2 * lock_timeout);
  EXPECT_TRUE(is_ok(set_lock(*second, LockType::kShared)));
}

TEST_F(ClientLockTest, LockSurvivesALongOutageOfEveryMetadataNode) {
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kExclusive)));
  for (int index = 0; index < kMetadataNodeCount; ++index) cluster.crash_node(index);
  simulator.run_for(2 * lock_timeout);
  for (int index = 0; index < kMetadataNodeCount; ++index) {
    ASSERT_TRUE(is_ok(cluster.start_node(index)));
  }
  simulator.run_for(2 * lock_timeout);
  EXPECT_TRUE(is_error(set_lock(*second, LockType::kShared), ErrorCode::kWouldBlock));
  EXPECT_TRUE(is_ok(append_text(*first, "a")));
}

TEST_F(ClientLockTest, UnlockThatFailsDuringAnOutageIsCompletedLater) {
  const FileHandle other_file = create_file("other");
  ASSERT_TRUE(is_ok(run(*first, first->get_lock_manager().set_lock(other_file.inode_id,
                                                                   {.type = LockType::kShared}))));
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kExclusive)));
  for (int index = 0; index < kMetadataNodeCount; ++index) cluster.crash_node(index);
  EXPECT_TRUE(is_error(set_lock(*first, LockType::kUnlocked), ErrorCode::kOutcomeUnknown));
  for (int index = 0; index < kMetadataNodeCount; ++index) {
    ASSERT_TRUE(is_ok(cluster.start_node(index)));
  }
  simulator.run_for(5s);
  EXPECT_TRUE(is_ok(set_lock(*second, LockType::kExclusive)));
}

TEST_F(ClientLockTest, UnlockThatWouldExceedTheRangeLimitFailsAndKeepsTheLock) {
  LockManager& locks = first->get_lock_manager();
  for (uint64_t index = 0; index < FileLockTable::kMaxLocksPerInode; ++index) {
    const FileLock lock{.type = LockType::kExclusive, .begin = 4 * index, .end = 4 * index + 3};
    ASSERT_TRUE(is_ok(run(*first, locks.set_lock(file.inode_id, lock))));
  }
  EXPECT_TRUE(is_error(run(*first, locks.set_lock(file.inode_id, {.begin = 1, .end = 2})),
                       ErrorCode::kTooManyLocks));
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kUnlocked, 0)));
  EXPECT_TRUE(is_ok(set_lock(*second, LockType::kExclusive)));
}

TEST_F(ClientLockTest, RequestsSucceedInAQueueThatExceedsTheTimeout) {
  const Duration timeout = ClientOptions().operation_timeout;
  simulator.get_host("first").set_network_delay(timeout / 200);
  for (const LockType type : {LockType::kShared, LockType::kUnlocked}) {
    const TimePoint start_time = simulator.get_time();
    for (const Result<void>& result : set_locks_concurrently(type, 500)) ASSERT_TRUE(is_ok(result));
    EXPECT_GT(simulator.get_time() - start_time, 2 * timeout);
  }
  EXPECT_TRUE(is_ok(set_lock(*second, LockType::kExclusive)));
}

TEST_F(ClientLockTest, QueuedRequestsFailAfterOneTimeoutInAnOutage) {
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kShared)));
  for (int index = 0; index < kMetadataNodeCount; ++index) cluster.crash_node(index);
  for (const LockType type : {LockType::kShared, LockType::kUnlocked}) {
    const TimePoint start_time = simulator.get_time();
    for (const Result<void>& result : set_locks_concurrently(type, 10)) {
      EXPECT_TRUE(is_transient_failure(result));
    }
    EXPECT_LT(simulator.get_time() - start_time, ClientOptions().operation_timeout + 1s);
  }
}

TEST_F(ClientLockTest, WaitAmongManyLocksEndsWithTheReleaseOfItsRange) {
  const auto make_byte_lock = [](LockType type, uint64_t offset) {
    return FileLock{.owner = offset, .type = type, .begin = offset, .end = offset + 1};
  };
  const auto set_byte_lock = [&](LockType type, uint64_t offset) {
    return run(*first,
               first->get_lock_manager().set_lock(file.inode_id, make_byte_lock(type, offset)));
  };
  simulator.run_for(3s);
  for (uint64_t offset = 0; offset < 100; ++offset) {
    ASSERT_TRUE(is_ok(set_byte_lock(LockType::kExclusive, offset)));
  }
  std::optional<Result<std::optional<FileLock>>> conflict;
  TaskScope scope(second->get_runtime());
  scope.spawn(detail::store_result(second->get_lock_manager().find_conflict(
                                       file.inode_id, make_byte_lock(LockType::kShared, 50), 20s),
                                   conflict));
  simulator.run_for(100ms);
  ASSERT_TRUE(is_ok(set_byte_lock(LockType::kUnlocked, 49)));
  simulator.run_for(100ms);
  ASSERT_FALSE(conflict);
  ASSERT_TRUE(is_ok(set_byte_lock(LockType::kShared, 50)));
  ASSERT_TRUE(simulator.run_until([&] { return conflict.has_value(); }, 100ms));
  EXPECT_FALSE(get_value(*conflict));
}

TEST_F(ClientLockTest, LockSurvivesEveryPauseBelowTheTimeout) {
  simulator.run_for(3s);
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kExclusive)));
  for (const Duration renewal_age : {400ms, 950ms, 2400ms}) {
    simulator.run_for(renewal_age);
    simulator.get_host("first").set_paused(true);
    simulator.run_for(lock_timeout - 50ms);
    simulator.get_host("first").set_paused(false);
    ASSERT_TRUE(is_error(set_lock(*second, LockType::kShared), ErrorCode::kWouldBlock));
  }
}

TEST_F(ClientLockTest, ExpiryDoesNotReleaseALockThatIsAcquiredDuringIt) {
  simulator.run_for(3s);
  const FileHandle new_file = create_file("new");
  const std::vector<uint64_t> offsets{0, 1, 2, 3};
  // Those with higher ids expire later.
  std::map<uint64_t, std::unique_ptr<Client>> holders;
  const auto find_holder = [&](FileHandle handle, uint64_t offset) {
    proto::TestFileLockRequest request;
    request.set_inode_id(handle.inode_id);
    request.mutable_lock()->set_type(proto::LOCK_TYPE_EXCLUSIVE);
    request.mutable_lock()->set_begin(offset);
    request.mutable_lock()->set_end(offset + 1);
    GroupClient group_client(second->get_rpc_client(), second->get_cluster_view());
    return get_value(
               run(*second, group_client.call(get_inode_partition(handle.inode_id), kTestFileLock,
                                              request, simulator.get_time() + 5s)))
        .conflicting_lock()
        .client_id();
  };
  for (const uint64_t offset : offsets) {
    std::unique_ptr<Client> client = cluster.connect_client(fmt::format("holder{}", offset));
    const FileLock lock{.type = LockType::kExclusive, .begin = offset, .end = offset + 1};
    ASSERT_TRUE(is_ok(run(*client, client->get_lock_manager().set_lock(file.inode_id, lock))));
    holders[find_holder(file, offset)] = std::move(client);
  }
  for (const uint64_t offset : offsets) {
    simulator.get_host(fmt::format("holder{}", offset)).set_paused(true);
  }
  for (int index = 0; index < kMetadataNodeCount; ++index) {
    cluster.get_host(index).get_disk().set_injected_delay(50ms);
  }
  const auto is_locked = [&](uint64_t offset) { return find_holder(file, offset) != 0; };
  while (std::ranges::all_of(offsets, is_locked)) simulator.run_for(10ms);

  auto& [client_id, client] = *holders.rbegin();
  dynamic_cast<SimulatedHost&>(client->get_runtime()).set_paused(false);
  ASSERT_TRUE(is_ok(run(*client, client->get_lock_manager().set_lock(
                                     new_file.inode_id, {.type = LockType::kExclusive}))));
  simulator.run_for(1s);
  EXPECT_EQ(find_holder(new_file, 0), client_id);
}

TEST_F(ClientLockTest, VerificationFindsALostLockAmongNewerOnesOfItsSession) {
  LockManager& locks = first->get_lock_manager();
  const auto lock_file = [&](FileHandle handle, LockType type, uint32_t session_id) {
    ASSERT_TRUE(
        is_ok(run(*first, locks.set_lock(handle.inode_id, {.owner = session_id,
                                                           .type = type,
                                                           .begin = session_id,
                                                           .end = session_id + 1,
                                                           .process_session_id = session_id}))));
  };
  const auto verify_locks = [&](uint32_t session_id) {
    return run(*first, locks.verify_locks(session_id, {}, simulator.get_time() + 1s));
  };
  const FileHandle middle_file = create_file("middle");
  lock_file(middle_file, LockType::kExclusive, 1);
  lock_file(middle_file, LockType::kShared, 3);
  EXPECT_TRUE(is_ok(verify_locks(1)));
  expire_first_client();
  for (const FileHandle handle : {file, create_file("last")}) {
    for (const uint32_t session_id : {1, 2}) lock_file(handle, LockType::kExclusive, session_id);
  }
  EXPECT_TRUE(is_error(verify_locks(1), ErrorCode::kLockLost));
  EXPECT_TRUE(is_ok(verify_locks(2)));
  lock_file(middle_file, LockType::kUnlocked, 1);
  EXPECT_TRUE(is_ok(verify_locks(1)));
  block_requests_to_metadata("first");
  EXPECT_TRUE(is_error(verify_locks(1), ErrorCode::kUnavailable));
  EXPECT_TRUE(is_ok(verify_locks(3)));
}

TEST_F(ClientLockTest, LocksInDescendingOrderAreListedOnceAndTheirLossIsFound) {
  constexpr int kLockCount = 300;
  constexpr int kVerificationCount = 40;
  std::vector<FileHandle> handles(kLockCount);
  for (int i = kLockCount - 1; i >= 0; --i) handles[i] = create_file(std::to_string(i));
  LockManager& locks = first->get_lock_manager();
  for (const FileHandle handle : handles) {
    get_value(run(*first, locks.set_lock(handle.inode_id, {.type = LockType::kExclusive})));
  }
  const auto verify_locks = [&] { return locks.verify_locks(0, {}, simulator.get_time() + 1s); };
  // About ten complete lists fit in the timeout.
  simulator.get_host("first").get_outbound_link().set_limits({.bytes_per_second = 25'000});
  std::vector<Task<Result<void>>> verifications;
  std::generate_n(std::back_inserter(verifications), kVerificationCount, verify_locks);
  for (const auto& result : run(*first, run_all(std::move(verifications))))
    EXPECT_TRUE(is_ok(result));

  expire_first_client();
  get_value(run(*first, locks.set_lock(file.inode_id, {.type = LockType::kExclusive})));
  EXPECT_TRUE(is_error(run(*first, verify_locks()), ErrorCode::kLockLost));
}

TEST_F(ClientLockTest, NewLockDoesNotHideTheLossOfAnOldOne) {
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kShared)));
  simulator.run_for(1s);
  expire_first_client();
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kShared, 2)));
  EXPECT_TRUE(is_error(append_text(*first, "refused"), ErrorCode::kLockLost));
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kUnlocked)));
  EXPECT_TRUE(is_ok(append_text(*first, "a")));
  EXPECT_EQ(read_text(*second), "a");
}

TEST_F(ClientLockTest, LockRequestThatSpansTheExpiryDoesNotHideIt) {
  // A new leader restarts the timeout, so the nodes first balance their leaderships.
  simulator.run_for(3s);
  const FileHandle other_file = create_file("other");
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kExclusive)));
  simulator.run_for(100ms);
  block_requests_to_metadata("first");
  simulator.run_for(7s);
  std::optional<Result<void>> other_result;
  TaskScope scope(first->get_runtime());
  scope.spawn(detail::store_result(
      first->get_lock_manager().set_lock(other_file.inode_id, {.type = LockType::kExclusive}),
      other_result));
  simulator.run_for(6s);
  ASSERT_TRUE(is_ok(set_lock(*second, LockType::kExclusive)));
  ASSERT_TRUE(is_ok(append_text(*second, "second")));

  simulator.unblock_all_links();
  ASSERT_TRUE(simulator.run_until([&] { return other_result.has_value(); }, 10s));
  ASSERT_TRUE(is_ok(*other_result));
  EXPECT_TRUE(is_error(append_text(*first, "first"), ErrorCode::kLockLost));
  EXPECT_EQ(read_text(*second), "second");
}

TEST_F(ClientLockTest, LostLockFencesEveryMutationOfItsInode) {
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kExclusive)));
  expire_first_client();
  ASSERT_TRUE(is_ok(append_text(*second, "second")));

  constexpr ErrorCode kExpected = ErrorCode::kLockLost;
  EXPECT_TRUE(is_error(run(*first, first->set_attributes(file, {.size = 0})), kExpected));
  EXPECT_TRUE(is_error(run(*first, first->set_attributes(file, {.mode = 0})), kExpected));
  EXPECT_TRUE(
      is_error(run(*first, first->allocate_range(file, 0, 6, {.clears_range = true})), kExpected));
  EXPECT_TRUE(is_error(run(*first, first->set_extended_attribute(file, "user.a", "b")), kExpected));
  EXPECT_TRUE(is_error(set_lock(*first, LockType::kExclusive), kExpected));
  EXPECT_TRUE(is_error(append_text(*first, "first"), kExpected));
  EXPECT_EQ(read_text(*second), "second");
}

TEST_F(ClientLockTest, WriteThatIsConcurrentWithAnUnlockIsOrderedAfterIt) {
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kShared)));
  expire_first_client();
  simulator.run_for(5s);
  block_responses_from_metadata("first");
  std::optional<Result<WriteResult>> write_result;
  std::optional<Result<void>> unlock_result;
  TaskScope scope(first->get_runtime());
  scope.spawn(detail::store_result(first->write_file(file, kAppendOffset, Buffer::copy_from("b")),
                                   write_result));
  simulator.run_for(50ms);
  scope.spawn(detail::store_result(first->get_lock_manager().set_lock(file.inode_id, {.owner = 1}),
                                   unlock_result));
  simulator.run_for(1ms);
  simulator.unblock_all_links();
  ASSERT_TRUE(simulator.run_until([&] { return write_result && unlock_result; }, 10s));
  EXPECT_TRUE(is_ok(*write_result));
  EXPECT_EQ(read_text(*second), "ab");
}

TEST_F(ClientLockTest, WriteUnderALostLockOfARecreatedFileGivesFileGone) {
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kExclusive)));
  expire_first_client();
  create_file("file", CreateMode::kRecreate);
  EXPECT_TRUE(
      is_error(run(*first, first->set_attributes(file, {.size = 1})), ErrorCode::kFileGone));
  EXPECT_TRUE(is_error(append_text(*first, "a"), ErrorCode::kFileGone));
}

TEST_F(ClientLockTest, WriteUnderTheLockOfADeletedFileGivesFileGone) {
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kExclusive)));
  ASSERT_TRUE(is_ok(run(*second, second->remove_file(kRootInodeId, "file"))));
  simulator.run_for(lock_timeout);
  EXPECT_TRUE(is_error(append_text(*first, "a"), ErrorCode::kFileGone));
}

TEST_F(ClientLockTest, LockOfADeadClientExpiresDuringFrequentChangesOfLeader) {
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kExclusive)));
  first.reset();
  for (int restart_count = 0; restart_count < 4; ++restart_count) {
    restart_leaders();
    simulator.run_for(lock_timeout * 7 / 10);
  }
  EXPECT_TRUE(is_ok(set_lock(*second, LockType::kExclusive)));
}

TEST_F(ClientLockTest, LockOfALiveClientSurvivesFrequentChangesOfLeader) {
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kExclusive)));
  for (int restart_count = 0; restart_count < 8; ++restart_count) {
    restart_leaders();
    simulator.run_for(lock_timeout * restart_count / 10);
  }
  EXPECT_TRUE(is_error(set_lock(*second, LockType::kExclusive), ErrorCode::kWouldBlock));
}

TEST_F(ClientLockTest, ConfirmedRenewalEndsTheSilenceForTheNextLeader) {
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kExclusive)));
  simulator.get_host("first").set_paused(true);
  simulator.run_for(lock_timeout * 9 / 10);
  simulator.get_host("first").set_paused(false);
  const Deadline deadline = first->get_runtime().get_time() + 1s;
  ASSERT_TRUE(is_ok(run(*first, first->get_lock_manager().verify_locks(0, {}, deadline))));
  simulator.get_host("first").set_paused(true);
  restart_leaders();
  simulator.run_for(lock_timeout * 9 / 10);
  EXPECT_TRUE(is_error(set_lock(*second, LockType::kExclusive), ErrorCode::kWouldBlock));
}

TEST_F(ClientLockTest, LockOfAFailedGatewayWaitsForTheNextGateway) {
  const auto lock_as_gateway = [&](Client& client, uint32_t device_minor) {
    return run(client, client.get_lock_manager().set_lock(
                           file.inode_id, {.owner = 1,
                                           .type = LockType::kExclusive,
                                           .process_id = kGatewayProcessFlag | device_minor}));
  };
  ASSERT_TRUE(is_ok(lock_as_gateway(*first, 500)));
  simulator.get_host("first").set_paused(true);
  simulator.run_for(lock_timeout * 9 / 10);
  EXPECT_TRUE(is_error(lock_as_gateway(*second, 500), ErrorCode::kWouldBlock));
  simulator.run_for(kGatewayLockTimeout - 2 * lock_timeout);
  EXPECT_TRUE(is_error(set_lock(*second, LockType::kShared), ErrorCode::kWouldBlock));
  EXPECT_TRUE(is_error(lock_as_gateway(*second, 501), ErrorCode::kWouldBlock));
  ASSERT_TRUE(is_ok(lock_as_gateway(*second, 500)));
  simulator.get_host("first").set_paused(false);
  EXPECT_TRUE(is_error(append_text(*first, "a"), ErrorCode::kLockLost));

  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kUnlocked)));
  second.reset();
  simulator.run_for(kGatewayLockTimeout + lock_timeout);
  EXPECT_TRUE(is_ok(set_lock(*first, LockType::kExclusive)));
}

// The parameter is whether the mount outlives its NFS server.
class GatewayReclaimTest : public ClientLockTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Failures, GatewayReclaimTest, testing::Bool());

TEST_P(GatewayReclaimTest, OtherRangeOfTheOwnerWaitsForItsOwnReclaim) {
  const auto lock_byte = [&](Client& client, uint64_t offset, uint32_t process_id) {
    return run(client,
               client.get_lock_manager().set_lock(file.inode_id, {.owner = 1,
                                                                  .type = LockType::kExclusive,
                                                                  .begin = offset,
                                                                  .end = offset + 1,
                                                                  .process_id = process_id}));
  };
  for (const uint64_t offset : {0, 2})
    ASSERT_TRUE(is_ok(lock_byte(*first, offset, kGatewayProcessFlag | 500)));
  if (GetParam()) {
    const FileLock release{.owner = 1, .process_id = kAbandonedLockFlag | 1234};
    ASSERT_TRUE(is_ok(run(*first, first->get_lock_manager().set_lock(file.inode_id, release))));
  } else {
    simulator.get_host("first").set_paused(true);
    simulator.run_for(15s);
  }
  EXPECT_TRUE(is_error(lock_byte(*second, 0, kGatewayProcessFlag | 501), ErrorCode::kWouldBlock));
  EXPECT_TRUE(is_ok(lock_byte(*second, 0, kGatewayProcessFlag | 500)));
  simulator.get_host("first").set_paused(false);
  if (!GetParam()) {
    EXPECT_TRUE(is_error(append_text(*first, "a"), ErrorCode::kLockLost));
    ASSERT_TRUE(
        is_ok(run(*first, first->get_lock_manager().set_lock(file.inode_id, {.owner = 1}))));
  }
  simulator.run_for(kGatewayLockTimeout - 2 * lock_timeout);
  EXPECT_TRUE(is_error(lock_byte(*first, 2, 1), ErrorCode::kWouldBlock));
  simulator.run_for(3 * lock_timeout);
  EXPECT_TRUE(is_ok(lock_byte(*first, 2, 1)));
  EXPECT_TRUE(is_error(lock_byte(*first, 0, 1), ErrorCode::kWouldBlock));
}

TEST_F(ClientLockTest, DeletedFileStaysUntilItsLastLockEnds) {
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kExclusive)));
  create_file("file", CreateMode::kRecreate);
  ASSERT_TRUE(is_ok(run(*second, second->remove_file(kRootInodeId, "file"))));
  simulator.run_for(3 * kUnclaimedFileRetention);
  EXPECT_TRUE(is_error(set_lock(*second, LockType::kExclusive), ErrorCode::kWouldBlock));
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kUnlocked)));
  simulator.run_for(3s);
  EXPECT_TRUE(is_error(set_lock(*second, LockType::kExclusive), ErrorCode::kFileGone));
}

// The parameter is the lock to which the holder changes its exclusive one.
class LockHandoverTest : public PartitionOutageFixture,
                         public testing::WithParamInterface<LockType> {
 protected:
  LockHandoverTest() { get_value(set_lock(*first, LockType::kExclusive)); }

  Result<void> set_lock(Client& client, LockType type) {
    return run(client, client.get_lock_manager().set_lock(file.inode_id, {.type = type}));
  }

  void cancel_truncation() {
    TaskScope scope(first->get_runtime());
    std::optional<Result<FileAttributes>> result;
    scope.spawn(detail::store_result(first->set_attributes(data_file, {.size = 1}), result));
    simulator.run_for(10ms);
    ASSERT_FALSE(result);
  }

  const FileHandle data_file =
      write_new_file(*first, create_directory_in(kFailingPartitionId), "data", "contents");
};

TEST_P(LockHandoverTest, CancelledChangeInAnotherPartitionPrecedesTheNextHolder) {
  for (int index = 0; index < kVoterNodeCount; ++index) {
    if (find_replica(index, kFailingPartitionId) == nullptr) continue;
    simulator.get_host("first").set_link_delay(cluster.get_host(index), 400ms);
  }
  cancel_truncation();
  ASSERT_TRUE(is_ok(set_lock(*first, GetParam())));
  ASSERT_TRUE(is_ok(set_lock(*second, LockType::kShared)));
  get_value(run(*second, second->set_attributes(data_file, {.size = 2})));
  simulator.run_for(5s);
  EXPECT_EQ(get_value(run(*second, second->get_attributes(data_file))).size, 2);
}

TEST_P(LockHandoverTest, PartitionWithoutAMajorityDelaysOnlyOneHandover) {
  pause_failing_partition(/*includes_leader=*/true);
  cancel_truncation();
  ASSERT_TRUE(is_ok(set_lock(*first, GetParam())));
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kExclusive)));
  ASSERT_TRUE(is_ok(set_lock(*first, GetParam())));
  EXPECT_LT(elapsed, 1s);
}

TEST_P(LockHandoverTest, WaitsForTheBarrierBeyondTheOperationTimeout) {
  first->get_lock_manager().set_release_barrier(
      [&](uint32_t) -> Task<void> { co_await first->get_runtime().sleep_for(15s); });
  ASSERT_TRUE(is_ok(set_lock(*first, GetParam())));
  EXPECT_GE(elapsed, 15s);
  EXPECT_TRUE(is_ok(set_lock(*second, LockType::kShared)));
}

TEST_F(LockHandoverTest, OnlyACloseWaitsForRunningChangesAndOnlyForThoseOfItsSession) {
  LockManager& locks = first->get_lock_manager();
  const auto measure_release = [&](uint32_t process_session_id, bool is_by_close) {
    get_value(set_lock(*first, LockType::kExclusive));
    const ChangeGuard guard = locks.track_change(process_session_id);
    get_value(run(*first, is_by_close ? locks.release_closed_owner(file.inode_id, {})
                                      : locks.set_lock(file.inode_id, {})));
    return elapsed;
  };
  const uint32_t session_id = FileLock().process_session_id;
  EXPECT_GE(measure_release(session_id, /*is_by_close=*/true), kDefaultWriteTimeout);
  EXPECT_LT(measure_release(session_id, /*is_by_close=*/false), kDefaultWriteTimeout);
  EXPECT_LT(measure_release(session_id + 1, /*is_by_close=*/true), kDefaultWriteTimeout);
}

TEST_F(LockHandoverTest, GuardOfACancelledChangeLastsUntilItsSettlement) {
  for (int index = 0; index < kVoterNodeCount; ++index)
    simulator.get_host("first").set_link_delay(cluster.get_host(index), 400ms);
  bool is_settled = false;
  ChangeGuard guard = first->get_lock_manager().call_after_settlement([&] { is_settled = true; });
  cancel_truncation();
  guard.reset();
  simulator.run_for(300ms);
  EXPECT_FALSE(is_settled);
  EXPECT_TRUE(simulator.run_until([&] { return is_settled; }, 2s));
}

INSTANTIATE_TEST_SUITE_P(Releases, LockHandoverTest,
                         testing::Values(LockType::kUnlocked, LockType::kShared));

}  // namespace
}  // namespace quorumfs
