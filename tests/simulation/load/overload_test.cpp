// What a cluster promises near and beyond its capacity, for each kind of bottleneck.
#include <gtest/gtest.h>

#include "common/stripe_geometry.h"
#include "simulation/load/hardware.h"
#include "support/known_issue.h"
#include "support/result_assertions.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

constexpr size_t kClientCount = 48;

struct Bottleneck {
  Hardware hardware;
  // The highest rate of writes without a failure.
  double sustained_rate;
};

void PrintTo(const Bottleneck& bottleneck, std::ostream* stream) {  // NOLINT: GoogleTest's name
  *stream << bottleneck.hardware.name;
}

void expect_definite_answers(const LoadSummary& summary) {
  EXPECT_EQ(summary.unknown_outcome_count, 0) << summary;
  EXPECT_LE(summary.max_duration, 2) << summary;
}

class BottleneckTest : public testing::TestWithParam<Bottleneck> {
 protected:
  void start_night(double load_factor, Duration duration) {
    load.start_night(clients, load_factor * GetParam().sustained_rate, duration);
  }

  // The promise is a known issue only on `affected_hardware`, where some seeds break it.
  static void expect_promise(bool is_kept, std::string_view issue, const LoadSummary& summary,
                             std::initializer_list<Hardware> affected_hardware) {
    const std::string_view name = GetParam().hardware.name;
    if (std::ranges::count(affected_hardware, name, &Hardware::name) > 0) {
      return check_intermittent_issue(is_kept, issue, summary);
    }
    EXPECT_TRUE(is_kept) << issue << ": " << summary;
  }

  void expect_goodput_and_recovery(double load_factor) {
    start_night(load_factor, 6s);
    expect_definite_answers(load.run_for(2s));
    const LoadSummary overload = load.run_for(4s);
    expect_definite_answers(overload);
    EXPECT_GT(overload.error_count, 0) << overload;
    EXPECT_GT(overload.writes_per_second, 0.9 * GetParam().sustained_rate) << overload;

    start_night(0.5, 4s);
    expect_definite_answers(load.run_for(2s));
    const LoadSummary recovery = load.run_for(3s);
    EXPECT_EQ(recovery.error_count, 0) << recovery;
  }

  // Fails a leader and a storage node, 3 s into an overload.
  LoadSummary run_overload_with_failures(bool kills_nodes) {
    start_night(4, 9s);
    load.run_for(3s);
    SimulatedCluster& cluster = load.cluster;
    const std::vector<int> leader_indexes = cluster.get_leader_indexes();
    const int leader_index = *std::ranges::find_if(leader_indexes, [&](int index) {
      const auto replica = cluster.find_node(index)->find_group_host()->find_replica(0);
      return replica != nullptr && replica->is_leader();
    });
    const int last_index = cluster.get_node_count() - 1;
    for (const int index : {leader_index, last_index - (leader_index == last_index)}) {
      kills_nodes ? cluster.crash_node(index) : cluster.get_host(index).set_paused(true);
    }
    return load.run_for(6s);
  }

  void expect_answers_without_starvation(const LoadSummary& summary) {
    expect_definite_answers(summary);
    // The summary covers 6 s, so each client must have an acknowledged write after the failure.
    EXPECT_LT(summary.max_starvation, 6) << summary;
    expect_promise(summary.max_starvation <= 4, "a failover in an overload starves a client",
                   summary, {kSlowSharedProcessors});
    EXPECT_GT(summary.writes_per_second, 0.4 * GetParam().sustained_rate) << summary;
  }

  LoadedCluster load{GetParam().hardware, get_test_seeds(1).front()};
  const std::vector<size_t> clients = load.add_clients(kClientCount);
};

using FailoverTest = BottleneckTest;

const auto kBottlenecks =
    testing::Values(Bottleneck{kSlowStorageProcessors, 1950},
                    Bottleneck{kSlowMetadataProcessors, 850}, Bottleneck{kSlowDisks, 2300},
                    Bottleneck{kSlowLinks, 2550}, Bottleneck{kSlowSharedProcessors, 1600});
INSTANTIATE_TEST_SUITE_P(All, BottleneckTest, kBottlenecks);
INSTANTIATE_TEST_SUITE_P(All, FailoverTest, kBottlenecks);

TEST_P(BottleneckTest, SustainedRateIsNearTheCapacity) {
  start_night(1.25, 12s);
  EXPECT_GT(load.run_for(12s).error_count, 0);
}

TEST_P(BottleneckTest, StepOfNewClientsToNinetyPercentFailsNoWrite) {
  load.balances_partitions =
      GetParam().hardware.name == std::string_view(kSlowMetadataProcessors.name);
  start_night(0.9, 6s);
  const LoadSummary summary = load.run_for(8s);
  EXPECT_EQ(summary.error_count, 0) << summary;
  EXPECT_GT(summary.writes_per_second, 0.5 * GetParam().sustained_rate) << summary;
}

TEST_P(BottleneckTest, TwiceTheRateKeepsGoodputAndEndsWithinTwoSeconds) {
  expect_goodput_and_recovery(2);
}

TEST_P(BottleneckTest, FourTimesTheRateKeepsGoodputAndEndsWithinTwoSeconds) {
  expect_goodput_and_recovery(4);
}

TEST_P(BottleneckTest, OnlyTheExcessIsRefusedAndOnlyAfterOneSecond) {
  const std::vector<size_t> light_client = load.add_clients(1);
  const TimePoint start_time = load.simulator.get_time();
  load.start_night(light_client, GetParam().sustained_rate / kClientCount / 8, 6s);
  start_night(4, 6s);
  const LoadSummary summary = load.run_for(7s);
  expect_definite_answers(summary);
  EXPECT_GE(summary.min_refusal_duration, 1) << summary;
  const LoadSummary light_summary = load.summarize_writes(light_client, start_time);
  expect_promise(light_summary.error_count == 0, "an overload fails a light client", light_summary,
                 {kSlowDisks, kSlowLinks, kSlowSharedProcessors});
  // The other clients have more errors than successes.
  const double success_count = 7 * light_summary.writes_per_second;
  EXPECT_LT(light_summary.error_count, success_count / 2) << light_summary;
}

TEST_P(FailoverTest, KilledLeaderInAnOverloadStarvesNoClient) {
  expect_answers_without_starvation(run_overload_with_failures(/*kills_nodes=*/true));
}

TEST_P(FailoverTest, PausedLeaderInAnOverloadStarvesNoClient) {
  expect_answers_without_starvation(run_overload_with_failures(/*kills_nodes=*/false));
}

// Unlike StepOfNewClientsToNinetyPercentFailsNoWrite, it puts each file in a random directory.
TEST(UnequalPartitionsTest, StepToNinetyPercentOfTheTotalCapacityFailsNoWrite) {
  constexpr double kSustainedRate = 850;
  LoadedCluster load(kSlowMetadataProcessors, get_test_seeds(1).front());
  load.start_night(load.add_clients(kClientCount), 0.9 * kSustainedRate, 6s);
  const LoadSummary summary = load.run_for(8s);
  expect_definite_answers(summary);
  EXPECT_GT(summary.writes_per_second, 0.5 * kSustainedRate) << summary;
  EXPECT_LT(summary.error_count, 0.1 * 0.9 * kSustainedRate * 6) << summary;
  check_intermittent_issue(summary.error_count == 0, "one partition exceeds its capacity", summary);
}

// The load of the clients' searches for a route to a late leader must not keep that leader late.
TEST(ManyClientsTest, OverloadedLeadersRecoverOnceTheLoadFalls) {
  LoadedCluster load(kSlowMetadataProcessors, get_test_seeds(1).front());
  load.allows_failed_creations = true;
  const std::vector<size_t> clients = load.add_clients(10 * kClientCount);
  load.start_night(clients, /*writes_per_second=*/2500, 8s);
  load.run_for(8s);
  load.start_night(clients, /*writes_per_second=*/250, 19s);
  load.run_for(15s);
  const LoadSummary recovery = load.run_for(4s);
  EXPECT_EQ(recovery.error_count, 0) << recovery;
  EXPECT_GT(recovery.writes_per_second, 150) << recovery;
}

// The probes and hedged queries of the clients must not replace the commits.
TEST(ManyClientsTest, OverloadedLeadersKeepCommittingAndAnswering) {
  LoadedCluster load(kSlowMetadataProcessors, get_test_seeds(1).front());
  load.allows_failed_creations = true;
  load.start_night(load.add_clients(10 * kClientCount), /*writes_per_second=*/1700, 24s);
  expect_definite_answers(load.run_for(18s));
  const LoadSummary overload = load.run_for(6s);
  expect_definite_answers(overload);
  EXPECT_GT(overload.writes_per_second, 200) << overload;
}

// Every disk stalls during its checkpoints, so none is slower than the others.
TEST(SlowNodeDefenceTest, DisksThatAllStallInTurnAreNotFoundSlow) {
  LoadedCluster load(kSlowDisks, get_test_seeds(1).front());
  load.start_night(load.add_clients(kClientCount), /*writes_per_second=*/1200, 8s);
  load.run_for(3s);
  const double initial_verdict_count = load.sum_client_metric("client_slow_nodes_total");
  load.run_for(5s);
  EXPECT_LT(load.sum_client_metric("client_slow_nodes_total") - initial_verdict_count,
            4 * kClientCount);
}

double count_probe_requests(LoadedCluster& load) {
  double request_count = 0;
  for (int i = 0; i < load.cluster.get_node_count(); ++i) {
    auto values = load.cluster.get_host(i).get_metrics().get_values();
    request_count += values[R"(rpc_requests_total{method="get_durable_ranges"})"];
  }
  return request_count;
}

// Each client has an open segment, which its leader checks every 5 s.
TEST(BackgroundLoadTest, BusyLeadersBatchTheProbesOfOpenSegments) {
  LoadedCluster load(kSlowMetadataProcessors, get_test_seeds(1).front());
  load.start_night(load.add_clients(kClientCount), /*writes_per_second=*/750, 8s);
  load.run_for(8s);

  const double probe_request_count = count_probe_requests(load);
  EXPECT_GE(probe_request_count, kShardCount);
  EXPECT_LT(probe_request_count, kClientCount * kShardCount / 3);
}

// The first check of a new leader also needs the references of each segment.
TEST(BackgroundLoadTest, NewBusyLeadersBatchTheProbesOfOpenSegments) {
  LoadedCluster load(kSlowMetadataProcessors, get_test_seeds(1).front());
  load.start_night(load.add_clients(kClientCount), /*writes_per_second=*/750, 6s);
  load.run_for(2s);
  const double initial_request_count = count_probe_requests(load);
  for (const int index : load.cluster.get_leader_indexes()) {
    std::ignore = load.simulator.run_task(
        load.cluster.get_host(index),
        load.cluster.find_node(index)->find_group_host()->hand_over_leaderships(
            load.simulator.get_time() + 1s));
  }
  load.run_for(3s);

  const double probe_request_count = count_probe_requests(load) - initial_request_count;
  EXPECT_GE(probe_request_count, kShardCount);
  EXPECT_LT(probe_request_count, kClientCount * kShardCount / 3);
}

// One turn of all writers takes 0.9 s.
TEST(ClosedLoopTest, WritersThatShareASlowLinkSeeNoError) {
  LoadedCluster load({.name = "Unlimited"}, 1);
  const size_t client_index = load.add_clients(1).front();
  load.get_client_host(client_index)
      .get_outbound_link()
      .set_limits({.bytes_per_second = 100e6 / 8});
  for (int i = 0; i < 8; ++i) load.start_writer(client_index, 1'000'000, 10s);
  const LoadSummary summary = load.run_for(10s);
  EXPECT_EQ(summary.error_count, 0) << summary;
  EXPECT_GT(summary.writes_per_second, 8) << summary;
}

// One turn of all clients takes about 0.6 s.
TEST(ClosedLoopTest, NewClientsWithOneLargeWriteEachSeeNoError) {
  LoadedCluster load(kSlowLinks, 1);
  for (const size_t index : load.add_clients(kClientCount)) load.start_writer(index, 500'000, 5s);
  const LoadSummary summary = load.run_for(5s);
  EXPECT_EQ(summary.error_count, 0) << summary;
  EXPECT_LT(summary.max_starvation, 1.5) << summary;
}

TEST(ClientStartTest, WriteAfterTwoIdleMinutesOpensNoConnectionAndNoSegment) {
  Simulator simulator(1);
  SimulatedCluster::Options options;
  // A leader that moves during the idle time needs a new connection.
  options.node.replication.is_leader_balancing_enabled = false;
  SimulatedCluster cluster(simulator, options);
  const auto client = cluster.connect_client("client");
  SimulatedHost& host = simulator.get_host("client");
  const FileHandle file =
      get_value(simulator.run_task(
                    host, client->create_file(kRootInodeId, "file", CreateMode::kExclusive)))
          .handle;
  const auto write_record = [&] {
    EXPECT_TRUE(
        is_ok(simulator.run_task(host, client->write_file(file, 0, Buffer::copy_from("a")))));
    simulator.run_for(1s);
    return host.get_metrics().get_values()["client_segments_opened_total"];
  };
  const double segment_count = write_record();
  simulator.run_for(2min);

  host.get_processor_costs().handshake = 1ms;
  EXPECT_EQ(write_record(), segment_count);
  EXPECT_EQ(host.get_processor_time() / 1ms, 0);
}

}  // namespace
}  // namespace quorumfs
