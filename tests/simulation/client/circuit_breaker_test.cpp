// A partition's circuit breaker, after a missed deadline and while commits stay slow.
#include "client_fixture.h"
#include "support/known_issue.h"

namespace quorumfs {
namespace {

class CircuitBreakerTest : public ClientFixture {
 protected:
  CircuitBreakerTest() {
    first = cluster.connect_client("first");
    simulator.run_for(5s);
    const std::vector<int> leader_indexes = cluster.get_leader_indexes();
    for (int index = 0; slow_indexes.size() <= kVoterCount / 2; ++index) {
      if (std::ranges::count(leader_indexes, index) == 0) slow_indexes.push_back(index);
    }
    get_value(append_text(*first, "a"));
    set_commit_latency(2500ms);
    EXPECT_FALSE(append_text(*first, "b"));
    EXPECT_TRUE(is_error(append_text(*first, "b"), ErrorCode::kUnavailable));
    EXPECT_LT(elapsed, 200ms);
  }

  void set_commit_latency(Duration latency) {
    for (const int index : slow_indexes)
      cluster.get_host(index).get_disk().set_injected_delay(latency);
  }

  // Five followers, so that every majority includes one.
  std::vector<int> slow_indexes;
};

TEST_F(CircuitBreakerTest, ClosesOnceCommitsAreFastEnoughForAWrite) {
  set_commit_latency(1150ms);
  simulator.run_for(20s);
  EXPECT_TRUE(is_ok(append_text(*first, "c")));
}

TEST_F(CircuitBreakerTest, DoesNotHideADeletion) {
  ASSERT_TRUE(is_ok(run(*second, second->remove_file(kRootInodeId, "file"))));
  EXPECT_TRUE(is_error(append_text(*first, "c"), ErrorCode::kFileGone));
}

TEST_F(CircuitBreakerTest, DoesNotHideADeletionThatEndsAnOutageOfSlowVoters) {
  for (const int index : slow_indexes) {
    cluster.get_host(index).set_paused(true);
    cluster.get_host(index).set_network_delay(300ms);
  }
  for (int i = 0; i < 3; ++i) EXPECT_FALSE(append_text(*first, "b"));
  for (const int index : slow_indexes) cluster.get_host(index).set_paused(false);
  set_commit_latency(0s);
  ASSERT_TRUE(is_ok(run(*second, second->remove_file(kRootInodeId, "file"))));
  EXPECT_TRUE(is_error(append_text(*first, "c"), ErrorCode::kFileGone));
}

TEST_F(CircuitBreakerTest, RefusalsWithoutAPauseDoNotHideADeletion) {
  for (const int index : slow_indexes) {
    cluster.get_host(index).set_paused(true);
    cluster.get_host(index).set_network_delay(300ms);
  }
  for (int i = 0; i < 3; ++i) EXPECT_FALSE(append_text(*first, "b"));
  for (const int index : slow_indexes) cluster.get_host(index).set_paused(false);
  set_commit_latency(0s);
  TaskScope deletion(second->get_runtime());
  const auto remove_file = [&]() -> Task<void> {
    EXPECT_TRUE(is_ok(co_await second->remove_file(kRootInodeId, "file")));
  };
  deletion.spawn(remove_file());
  int hiding_count = 0;
  for (int i = 0; i < 1000; ++i) {
    const bool is_deleted = deletion.get_task_count() == 0;
    const Result<WriteResult> result = append_text(*first, "c");
    if (has_error(result, ErrorCode::kFileGone)) break;
    ASSERT_TRUE(!is_deleted || has_error(result, ErrorCode::kUnavailable));
    hiding_count += is_deleted;
    simulator.run_for(10ms);
  }
  EXPECT_LT(hiding_count, 200);
  check_intermittent_issue(hiding_count == 0, "refusals hide the deletion", hiding_count);
}

TEST_F(CircuitBreakerTest, AbortsOfARunningCommitAddNoLogEntries) {
  set_commit_latency(0s);
  simulator.run_for(20s);
  get_value(append_text(*first, "c"));
  set_commit_latency(1800ms);
  const double proposal_count = cluster.sum_metric("raft_proposals_total");
  EXPECT_TRUE(is_ok(append_text(*first, "d")));
  EXPECT_EQ(cluster.sum_metric("raft_proposals_total"), proposal_count + 1);
}

using ClientPauseTest = ClientFixture;

// The pauses start while a write waits for its last shards or for its commit.
TEST_F(ClientPauseTest, TimeoutDuringAPauseRefusesNoLaterWrite) {
  for (int i = 0; i < cluster.get_node_count(); ++i) {
    cluster.get_host(i).get_disk().set_injected_delay(i < kMetadataNodeCount || i % 5 < 2 ? 100ms
                                                                                          : 0ms);
  }
  SimulatedHost& host = simulator.get_host("first");
  for (const Duration pause_offset : {20ms, 150ms}) {
    for (const Duration pause_duration : {1200ms, 2000ms, 4000ms}) {
      SCOPED_TRACE(
          fmt::format("pause of {} ms after {} ms", pause_duration / 1ms, pause_offset / 1ms));
      simulator.run_for(3s);
      ASSERT_TRUE(is_ok(append_text(*first, "a")));
      std::optional<Result<WriteResult>> result;
      TaskScope scope(host);
      scope.spawn(detail::store_result(
          first->write_file(file, kAppendOffset, Buffer::copy_from("b")), result));
      simulator.run_for(pause_offset);
      host.set_paused(true);
      simulator.run_for(pause_duration);
      host.set_paused(false);
      ASSERT_TRUE(simulator.run_until([&] { return result.has_value(); }, 2s));
      EXPECT_TRUE(is_ok(append_text(*first, "c")));
    }
  }
}

using OutageRecoveryTest = ClientFixture;

TEST_F(OutageRecoveryTest, WriteJustAfterANetworkOutageSucceeds) {
  first = cluster.connect_client("first");
  int refusal_count = 0;
  for (const Duration outage_duration : {2500ms, 3300ms, 4200ms, 8000ms, 9000ms}) {
    ASSERT_TRUE(is_ok(append_text(*first, "a")));
    simulator.isolate_host("first");
    ASSERT_TRUE(is_error(append_text(*first, "b"), ErrorCode::kUnavailable));
    simulator.run_for(outage_duration - elapsed);
    simulator.unblock_all_links();
    simulator.run_for(200ms);
    refusal_count += !append_text(*first, "c");
    simulator.run_for(1500ms);
  }
  EXPECT_TRUE(is_ok(append_text(*first, "d")));
  EXPECT_EQ(refusal_count, 0);
}

}  // namespace
}  // namespace quorumfs
