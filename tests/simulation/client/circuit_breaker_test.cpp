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

TEST_F(CircuitBreakerTest, AbortsOfARunningCommitAddNoLogEntries) {
  set_commit_latency(0s);
  simulator.run_for(20s);
  get_value(append_text(*first, "c"));
  set_commit_latency(1800ms);
  const double proposal_count = cluster.sum_metric("raft_proposals_total");
  EXPECT_TRUE(is_ok(append_text(*first, "d")));
  EXPECT_EQ(cluster.sum_metric("raft_proposals_total"), proposal_count + 1);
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
  check_known_issue(refusal_count == 0, "writes are refused just after an outage", refusal_count);
}

}  // namespace
}  // namespace quorumfs
