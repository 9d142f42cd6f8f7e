#include "client_fixture.h"
#include "protocol/claim_timing.h"

namespace quorumfs {
namespace {

using ClientWriteTest = ClientFixture;

TEST_F(ClientWriteTest, CommitWhoseResponsesAreLostIsUnknownAndAppliedOnce) {
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  block_responses_from_metadata("first");
  EXPECT_TRUE(is_error(append_text(*first, "b"), ErrorCode::kOutcomeUnknown));
  EXPECT_LT(elapsed, 2s);
  EXPECT_EQ(read_text(*second), "ab");

  simulator.unblock_all_links();
  simulator.run_for(1s);
  EXPECT_EQ(get_value(append_text(*first, "c")).offset, 2);
  EXPECT_EQ(read_text(*first), "abc");
}

TEST_F(ClientWriteTest, UnknownWriteIsSettledBeforeTheNextRead) {
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  block_requests_to_metadata("first");
  EXPECT_TRUE(is_error(append_text(*first, "b"), ErrorCode::kOutcomeUnknown));
  EXPECT_EQ(read_text(*second), "a");

  simulator.unblock_all_links();
  const std::string settled_text = read_text(*first);
  EXPECT_TRUE(settled_text == "a" || settled_text == "ab");
  simulator.run_for(5s);
  EXPECT_EQ(read_text(*second), settled_text);
}

TEST_F(ClientWriteTest, WritesAfterAMissedDeadlineAreRefusedAtOnceAndNeverApplied) {
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  block_responses_from_metadata("first");
  ASSERT_TRUE(is_error(append_text(*first, "b"), ErrorCode::kOutcomeUnknown));
  for (int i = 0; i < 100; ++i) {
    EXPECT_TRUE(is_error(append_text(*first, "refused"), ErrorCode::kUnavailable));
    EXPECT_EQ(elapsed, 0s);
  }
  simulator.unblock_all_links();
  simulator.run_for(1s);
  EXPECT_TRUE(is_ok(append_text(*first, "c")));
  EXPECT_EQ(read_text(*second), "abc");
}

TEST_F(ClientWriteTest, WithoutTheCircuitBreakerEachWriteWaits) {
  const auto client = cluster.connect_client("third", {.refuse_unreachable_targets = false});
  ASSERT_TRUE(is_ok(append_text(*client, "a")));
  block_responses_from_metadata("third");
  ASSERT_TRUE(is_error(append_text(*client, "b"), ErrorCode::kOutcomeUnknown));
  EXPECT_TRUE(is_error(append_text(*client, "c"), ErrorCode::kUnavailable));
  EXPECT_GT(elapsed, 500ms);
}

TEST_F(ClientWriteTest, ThreePausedStorageNodesGiveADefiniteErrorUntilOneReturns) {
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  for (int i = 0; i < 3; ++i) cluster.get_host(kMetadataNodeCount + i).set_paused(true);
  EXPECT_TRUE(is_error(append_text(*first, "refused"), ErrorCode::kUnavailable));
  EXPECT_LT(elapsed, 2s);
  EXPECT_TRUE(is_error(append_text(*first, "refused"), ErrorCode::kUnavailable));
  // The write waits only for the partition to confirm that the file exists.
  EXPECT_LT(elapsed, 1ms);

  simulator.run_for(10s);
  cluster.get_host(kMetadataNodeCount).set_paused(false);
  simulator.run_for(100ms);
  EXPECT_TRUE(is_ok(append_text(*first, "b")));
  EXPECT_EQ(read_text(*second), "ab");
}

using ClientFailoverTest = ClientFixture;

TEST_F(ClientFailoverTest, EveryAppendSucceedsOnceWhileTheLeadersCrash) {
  first = cluster.connect_client("first");
  std::string expected_text;
  for (int round = 0; round < 8; ++round) {
    const std::vector<int> leader_indexes = cluster.get_leader_indexes();
    // Each round crashes the leaders at a later step of the write.
    simulator.schedule_event(simulator.get_time() + round * 150us, [&] {
      for (const int index : leader_indexes) cluster.crash_node(index);
    });
    for (int i = 0; i < 4; ++i) {
      const std::string text = fmt::format("{}.{} ", round, i);
      ASSERT_EQ(get_value(append_text(*first, text)).offset, expected_text.size());
      EXPECT_LT(elapsed, 2s);
      expected_text += text;
    }
    simulator.run_for(10ms);
    for (const int index : leader_indexes) ASSERT_TRUE(is_ok(cluster.start_node(index)));
    simulator.run_for(2s);
  }
  EXPECT_EQ(read_text(*second), expected_text);
}

TEST_F(ClientWriteTest, CancelledWriteIsSettledBeforeTheNextRead) {
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  int cancelled_count = 0;
  for (Duration timeout = 50us; timeout < 2ms; timeout += 50us) {
    cancelled_count += !run(
        *first, run_with_deadline(first->write_file(file, kAppendOffset, Buffer::copy_from("b")),
                                  simulator.get_time() + timeout));
    const std::string settled_text = read_text(*first);
    simulator.run_for(50ms);
    ASSERT_EQ(read_text(*second), settled_text);
  }
  EXPECT_GT(cancelled_count, 5);
}

TEST_F(ClientWriteTest, FileGoneIsRememberedWithoutFurtherRequests) {
  ASSERT_TRUE(is_ok(run(*second, second->remove_file(kRootInodeId, "file"))));
  EXPECT_TRUE(is_error(append_text(*first, "a"), ErrorCode::kFileGone));
  EXPECT_GT(elapsed, 0s);
  for (Client* client : {first.get(), second.get()}) {
    EXPECT_TRUE(is_error(append_text(*client, "a"), ErrorCode::kFileGone));
    EXPECT_EQ(elapsed, 0s);
  }
}

TEST_F(ClientWriteTest, FileGoneTakesPrecedenceOverRefusalsOfStorage) {
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  for (int i = 0; i < 3; ++i) cluster.get_host(kMetadataNodeCount + i).set_paused(true);
  // The first write waits for its shards, and the second meets the open circuit breaker.
  for (const std::string name : {"first", "second"}) {
    file = create_file(name);
    ASSERT_TRUE(is_ok(run(*second, second->remove_file(kRootInodeId, name))));
    EXPECT_TRUE(is_error(append_text(*first, "b"), ErrorCode::kFileGone));
    EXPECT_LT(elapsed, 2s);
  }
  file = create_file("third");
  EXPECT_TRUE(is_error(append_text(*first, "b"), ErrorCode::kUnavailable));
  create_file("third", CreateMode::kRecreate);
  EXPECT_TRUE(is_error(append_text(*first, "b"), ErrorCode::kFileGone));
}

TEST_F(ClientWriteTest, ClientThatLosesOnlyTheLeadersGetsADefiniteResult) {
  for (const bool loses_requests : {false, true}) {
    ASSERT_TRUE(is_ok(append_text(*first, "a")));
    for (const int index : cluster.get_leader_indexes()) {
      const std::string& leader_name = cluster.get_host(index).get_name();
      simulator.block_link(leader_name, "first");
      if (loses_requests) simulator.block_link("first", leader_name);
    }
    EXPECT_TRUE(is_ok(append_text(*first, "b")));
    EXPECT_LT(elapsed, 2s);
    simulator.unblock_all_links();
    simulator.run_for(2s);
  }
  EXPECT_EQ(read_text(*second), "abab");
}

TEST_F(ClientWriteTest, PausedVoterDoesNotDeliverTheMutationOfADeadClient) {
  for (int paused_index = 0; paused_index < kMetadataNodeCount; ++paused_index) {
    SimulatedHost& paused_host = cluster.get_host(paused_index);
    const std::string client_name = fmt::format("dead.{}", paused_index);
    std::unique_ptr<Client> client = cluster.connect_client(client_name);
    ASSERT_TRUE(is_ok(append_text(*client, "a")));
    paused_host.set_paused(true);
    // The links stay blocked, so only the paused voter ever receives the removal.
    for (int index = 0; index < kMetadataNodeCount; ++index) {
      if (index == paused_index) continue;
      simulator.block_link(client_name, cluster.get_host(index).get_name());
    }
    // The client dies before it sends an abort.
    std::optional<Result<void>> result;
    TaskScope scope(client->get_runtime());
    scope.spawn(detail::store_result(client->remove_file(kRootInodeId, "file"), result));
    simulator.run_for(1500ms);
    ASSERT_FALSE(result.has_value());
    scope.cancel_all();
    client.reset();

    simulator.run_for(10s);
    file = create_file("file", CreateMode::kRecreate);
    ASSERT_TRUE(is_ok(append_text(*second, "kept")));
    paused_host.set_paused(false);
    simulator.run_for(5s);
    ASSERT_TRUE(is_ok(run(*second, second->look_up_entry(kRootInodeId, "file"))));
    ASSERT_EQ(read_text(*second), "kept");
  }
}

TEST_F(ClientWriteTest, RecreateEndsOnlyTheOldGeneration) {
  ASSERT_TRUE(is_ok(append_text(*first, "old")));
  const FileHandle new_handle = create_file("file", CreateMode::kRecreate);
  EXPECT_TRUE(is_error(append_text(*first, "old"), ErrorCode::kFileGone));
  const FileHandle old_handle = std::exchange(file, new_handle);
  EXPECT_TRUE(is_ok(append_text(*first, "new")));
  EXPECT_EQ(read_text(*second), "new");
  EXPECT_EQ(get_value(run(*first, first->read_file(old_handle, 0, 100))).get_view(), "old");
  simulator.run_for(kUnclaimedFileRetention + 2s);
  EXPECT_TRUE(is_error(run(*first, first->get_attributes(old_handle)), ErrorCode::kFileGone));
  EXPECT_EQ(read_text(*second), "new");
}

TEST_F(ClientWriteTest, WritesBeyondTheLimitsAreRefused) {
  const auto client = cluster.connect_client("third", {.max_pending_write_count = 2});
  std::vector<Task<Result<WriteResult>>> writes;
  writes.reserve(3);
  for (int i = 0; i < 3; ++i) writes.push_back(client->write_file(file, 0, Buffer::copy_from("a")));
  const auto results = run(*client, run_all(std::move(writes)));
  EXPECT_TRUE(is_ok(results[1]));
  EXPECT_TRUE(is_error(results[2], ErrorCode::kOverloaded));

  EXPECT_TRUE(
      is_error(run(*client, client->write_file(file, 0, Buffer::allocate(kMaxWriteLength + 1))),
               ErrorCode::kTooLarge));
  EXPECT_TRUE(is_error(run(*client, client->write_file(file, INT64_MAX, Buffer::copy_from("a"))),
                       ErrorCode::kFileTooLarge));
}

class ShortEpochTest : public ClientFixture {
 protected:
  ShortEpochTest() : ClientFixture(get_short_epoch_options()) {}

  static SimulatedCluster::Options get_short_epoch_options() {
    SimulatedCluster::Options options = get_default_options();
    options.node.controller.epoch_interval = 5s;
    options.node.metadata.session_retention = 5s;
    return options;
  }

  void pause_beyond_session_retention(const std::string& host_name) {
    simulator.get_host(host_name).set_paused(true);
    simulator.run_for(90s);
    simulator.get_host(host_name).set_paused(false);
  }
};

TEST_F(ShortEpochTest, FirstWriteAfterALongPauseSucceeds) {
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  pause_beyond_session_retention("first");
  EXPECT_TRUE(is_ok(append_text(*first, "b")));
  EXPECT_EQ(read_text(*second), "ab");
}

// Unlike a write, a create is sent before the new cluster map arrives.
TEST_F(ShortEpochTest, CreateWithAnExpiredEpochIsSentAgain) {
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  pause_beyond_session_retention("first");
  EXPECT_TRUE(is_ok(run(*first, first->create_file(kRootInodeId, "new", CreateMode::kExclusive))));
}

}  // namespace
}  // namespace quorumfs
