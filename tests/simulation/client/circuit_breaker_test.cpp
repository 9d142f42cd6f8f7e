// A partition's circuit breaker, after a missed deadline and while commits stay slow.
#include "client_fixture.h"

namespace quorumfs {
namespace {

class CircuitBreakerTest : public ClientFixture {
 protected:
  CircuitBreakerTest() {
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

}  // namespace
}  // namespace quorumfs
