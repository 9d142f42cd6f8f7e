// What a cluster promises near and beyond its capacity, for each kind of bottleneck.
#include <gtest/gtest.h>

#include "simulation/load/hardware.h"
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

  LoadedCluster load{GetParam().hardware, get_test_seeds(1).front()};
  const std::vector<size_t> clients = load.add_clients(kClientCount);
};

// With shared roles, the shards of a few clients can wait behind those of all others on three
// leaders; see docs/design/overload.md.
using SeparateRolesTest = BottleneckTest;
// A link's queue is shared by all clients, so a step of the load can also fail a light one's write.
using NodeBottleneckTest = BottleneckTest;

const Bottleneck kStorageBottleneck{kSlowStorageProcessors, 1950};
const Bottleneck kMetadataBottleneck{kSlowMetadataProcessors, 850};
const Bottleneck kDiskBottleneck{kSlowDisks, 2300};
const auto kSeparateRoleBottlenecks = testing::Values(
    kStorageBottleneck, kMetadataBottleneck, kDiskBottleneck, Bottleneck{kSlowLinks, 2550});
INSTANTIATE_TEST_SUITE_P(All, NodeBottleneckTest,
                         testing::Values(kStorageBottleneck, kMetadataBottleneck, kDiskBottleneck));
INSTANTIATE_TEST_SUITE_P(SeparateRoles, BottleneckTest, kSeparateRoleBottlenecks);
INSTANTIATE_TEST_SUITE_P(SharedRoles, BottleneckTest,
                         testing::Values(Bottleneck{kSlowSharedProcessors, 1500}));
INSTANTIATE_TEST_SUITE_P(All, SeparateRolesTest, kSeparateRoleBottlenecks);
// Only creations queue then, so no write fails without a fault.
INSTANTIATE_TEST_SUITE_P(Leases, SeparateRolesTest,
                         testing::Values(Bottleneck{kSlowMetadataProcessorsWithLeases, 850}));

TEST_P(BottleneckTest, SustainedRateIsNearTheCapacity) {
  start_night(1.25, 12s);
  EXPECT_GT(load.run_for(12s).error_count, 0);
}

TEST_P(BottleneckTest, StepOfNewClientsToNinetyPercentFailsNoWrite) {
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

TEST_P(NodeBottleneckTest, OnlyTheExcessIsRefusedAndOnlyAfterOneSecond) {
  const std::vector<size_t> light_client = load.add_clients(1);
  const TimePoint start_time = load.simulator.get_time();
  load.start_night(light_client, GetParam().sustained_rate / kClientCount / 8, 6s);
  start_night(4, 6s);
  const LoadSummary summary = load.run_for(7s);
  EXPECT_GE(summary.min_refusal_duration, 1) << summary;
  const LoadSummary light_summary = load.summarize_writes(light_client, start_time);
  EXPECT_EQ(light_summary.error_count, 0) << light_summary;
  EXPECT_GT(light_summary.writes_per_second, 0);
}

TEST_P(SeparateRolesTest, KilledLeaderInAnOverloadStarvesNoClient) {
  const LoadSummary summary = run_overload_with_failures(/*kills_nodes=*/true);
  expect_definite_answers(summary);
  EXPECT_LE(summary.max_starvation, 4) << summary;
}

TEST_P(SeparateRolesTest, PausedLeaderInAnOverloadStarvesNoClient) {
  const LoadSummary summary = run_overload_with_failures(/*kills_nodes=*/false);
  expect_definite_answers(summary);
  EXPECT_LE(summary.max_starvation, 4) << summary;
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
  SimulatedCluster cluster(simulator, {});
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
