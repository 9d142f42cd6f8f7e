// The cost of confirming directory leases by a node's clock, and the failures of that node.
#include "client/path_resolution.h"
#include "client_fixture.h"

namespace quorumfs {
namespace {

class ReferenceClockTest : public ClientFixture {
 protected:
  static constexpr char kPath[] = "a/b/c/d";
  static constexpr char kSampleMetric[] = "rpc_requests_total{method=\"get_node_time\"}";
  static constexpr char kLookupMetric[] = "rpc_requests_total{method=\"lookup\"}";

  ReferenceClockTest() {
    get_value(run(*second, create_directories(*second, kPath)));
    resolve_path_for(5s);
  }

  // Returns the longest duration of a call.
  Duration resolve_path_for(Duration duration) {
    Duration max_elapsed{0};
    for (const TimePoint end_time = simulator.get_time() + duration;
         simulator.get_time() < end_time; simulator.run_for(10ms)) {
      get_value(run(*first, resolve_path(*first, kPath)));
      max_elapsed = std::max(max_elapsed, elapsed);
    }
    return max_elapsed;
  }

  // Returns the node whose clock `first` samples, after checking that its leases are in use.
  int find_sampled_node() {
    constexpr int kCallCount = 100;
    const auto count_samples = [&](int index) {
      return cluster.get_host(index).get_metrics().get_values()[kSampleMetric];
    };
    std::map<int, double> initial_counts;
    for (int i = 0; i < cluster.get_node_count(); ++i) initial_counts[i] = count_samples(i);
    const double lookup_count = cluster.sum_metric(kLookupMetric);
    for (int i = 0; i < kCallCount; ++i) get_value(run(*first, resolve_path(*first, kPath)));
    // Each of the two partitions may need a renewal.
    EXPECT_LE(cluster.sum_metric(kLookupMetric) - lookup_count, 2);
    for (const auto& [index, initial_count] : initial_counts) {
      if (count_samples(index) == initial_count + kCallCount) return index;
    }
    ADD_FAILURE() << "no node got one request per path";
    return 0;
  }
};

TEST_F(ReferenceClockTest, PausedSlowOrCrashedNodeDelaysNoPathAndIsReplaced) {
  const std::vector<std::function<void(int)>> faults{
      [&](int index) { cluster.get_host(index).set_paused(true); },
      [&](int index) { cluster.get_host(index).set_network_delay(400ms); },
      [&](int index) { cluster.crash_node(index); }};
  for (const auto& inject_fault : faults) {
    const int index = find_sampled_node();
    const bool is_leader = std::ranges::count(cluster.get_leader_indexes(), index) > 0;
    inject_fault(index);
    EXPECT_LT(resolve_path_for(5s), is_leader ? 1000ms : 100ms);
    EXPECT_NE(find_sampled_node(), index);
  }
}

TEST_F(ReferenceClockTest, ConcurrentPathsShareRequests) {
  const double sample_count = cluster.sum_metric(kSampleMetric);
  std::vector<Task<Result<FileAttributes>>> calls;
  std::generate_n(std::back_inserter(calls), 100, [&] { return resolve_path(*first, kPath); });
  for (const auto& result : run(*first, run_all(std::move(calls)))) EXPECT_TRUE(is_ok(result));
  EXPECT_LE(cluster.sum_metric(kSampleMetric) - sample_count, 2);
}

}  // namespace
}  // namespace quorumfs
