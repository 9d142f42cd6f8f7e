// Checks that background work and reads do not delay the commits of a partition's leader.
#include <deque>
#include <numeric>

#include "maintenance/operations/maintenance_summary.h"
#include "maintenance/partition_calls.h"
#include "protocol/segment_methods.h"
#include "support/result_assertions.h"
#include "support/seeds.h"
#include "support/simulated_cluster.h"

namespace quorumfs {
namespace {

// One partition, and a client that appends to a log without a pause.
class CommitLoopTest : public testing::TestWithParam<uint64_t> {
 protected:
  void start_cluster(int storage_node_count) {
    simulator_.get_network_options().latency = 500us;
    cluster_.emplace(simulator_,
                     SimulatedCluster::Options{.node_count = kVoterCount + storage_node_count,
                                               .metadata_node_count = kVoterCount,
                                               .partition_count = 1});
    simulator_.run_for(12s);
    writer_ = cluster_->connect_client("writer");
    group_client_.emplace(writer_->get_rpc_client(), writer_->get_cluster_view());
  }

  template <typename T>
  T run_as_writer(Task<T> task) {
    return simulator_.run_task(simulator_.get_host("writer"), std::move(task));
  }

  // The metadata nodes get the costs of a real processor.
  void start_appends() {
    const FileAttributes file =
        get_value(run_as_writer(writer_->create_file(kRootInodeId, "log", CreateMode::kExclusive)));
    for (int i = 0; i < kVoterCount; ++i) {
      cluster_->get_host(i).get_processor_costs() = {
          .work_item = 2us, .system_call = 20us, .kibibyte = 1us, .handshake = 300us};
    }
    appends_.spawn(append_repeatedly(file.handle));
    simulator_.run_for(100ms);
    take_max_latency();
  }

  Duration take_max_latency() { return std::exchange(max_latency_, 0s); }

  int get_leader_index() {
    for (int i = 0; i < kVoterCount; ++i) {
      if (cluster_->find_node(i)->find_group_host()->find_replica(0)->is_leader()) return i;
    }
    throw std::runtime_error("partition 0 has no leader");
  }

  Replica& get_leader() {
    return *cluster_->find_node(get_leader_index())->find_group_host()->find_replica(0);
  }

  Simulator simulator_{GetParam()};
  std::optional<SimulatedCluster> cluster_;
  std::unique_ptr<Client> writer_;
  std::optional<GroupClient> group_client_;

 private:
  Task<void> append_repeatedly(FileHandle file) {
    Runtime& runtime = writer_->get_runtime();
    while (true) {
      const TimePoint start_time = runtime.get_time();
      EXPECT_TRUE(
          is_ok(co_await writer_->write_file(file, kAppendOffset, Buffer::copy_from("line\n"))));
      max_latency_ = std::max(max_latency_, runtime.get_time() - start_time);
    }
  }

  Duration max_latency_{0};
  TaskScope appends_{simulator_.get_host("writer")};
};

INSTANTIATE_TEST_SUITE_P(Seeds, CommitLoopTest, testing::ValuesIn(get_test_seeds(1)));

// A write takes up to 5 ms on an idle leader.
constexpr Duration kMaxWriteLatency = 8ms;

TEST_P(CommitLoopTest, NoTriggerOfSegmentChecksCausesABurstOfProbes) {
  const int storage_node_count = 200 * static_cast<int>(read_test_variable("QUORUMFS_SCALE", 1));
  constexpr int kSegmentCount = 150;
  start_cluster(storage_node_count);
  std::vector<NodeId> node_ids;
  std::vector<const prometheus::Counter*> probe_counters;
  for (int i = kVoterCount; i < cluster_->get_node_count(); ++i) {
    node_ids.push_back(cluster_->find_node(i)->get_node_id());
    probe_counters.push_back(&cluster_->get_host(i).get_metrics().get_counter(
        "rpc_requests_total", "Requests that were accepted", {{"method", "get_durable_ranges"}}));
  }
  for (int i = 0; i < kSegmentCount; ++i) {
    std::ranges::shuffle(node_ids, simulator_.get_random_engine());
    proto::OpenSegmentRequest request;
    request.mutable_node_ids()->Add(node_ids.begin(), node_ids.begin() + kShardCount);
    get_value(run_as_writer(call_partition(*group_client_, 0, kOpenSegment, request)));
  }
  start_appends();

  const auto count_probes = [&] {
    return std::transform_reduce(probe_counters.begin(), probe_counters.end(), 0, std::plus(),
                                 [](auto* counter) { return static_cast<int>(counter->Value()); });
  };
  // Expects a check of every segment within `duration`. Some of their probes share a request.
  const auto expect_paced_checks = [&](const char* trigger, Duration duration) {
    const uint64_t term = get_leader().get_term();
    const int initial_count = count_probes();
    int max_burst_count = 0;
    int previous_count = initial_count;
    for (Duration elapsed = 0s; elapsed < duration; elapsed += 2ms) {
      simulator_.run_for(2ms);
      const int count = count_probes();
      max_burst_count = std::max(max_burst_count, count - std::exchange(previous_count, count));
    }
    const Duration max_latency = take_max_latency();
    fmt::print("{}: {} requests, at most {} in 2 ms; slowest write {} us\n", trigger,
               previous_count - initial_count, max_burst_count, max_latency / 1us);
    SCOPED_TRACE(trigger);
    EXPECT_GE(previous_count - initial_count, storage_node_count);
    // A step of unsealed segments and one of sealed ones.
    EXPECT_LE(max_burst_count, 2 * 32);
    EXPECT_LT(max_latency / 1us, kMaxWriteLatency / 1us);
    EXPECT_EQ(get_leader().get_term(), term);
  };
  expect_paced_checks("tick", MaintenanceOptions().check_interval + 1s);

  TaskScope commands(simulator_.get_host("writer"));
  std::optional<MaintenanceSummary> summary;
  commands.spawn(detail::store_result(
      collect_maintenance_summary(*group_client_, writer_->get_cluster_view(), {},
                                  simulator_.get_time() + 1500ms, /*covers_latest_writes=*/true),
      summary));
  expect_paced_checks("status", 1500ms);
  EXPECT_EQ(summary.value().total.unchecked_segment_count(), 0);

  const int old_leader_index = get_leader_index();
  cluster_->get_host(old_leader_index).set_paused(true);
  simulator_.run_for(100ms);
  cluster_->get_host(old_leader_index).set_paused(false);
  simulator_.run_for(20ms);
  ASSERT_NE(get_leader_index(), old_leader_index);
  take_max_latency();
  expect_paced_checks("new term", 1500ms);
}

TEST_P(CommitLoopTest, HundredsOfListingsRefuseNoWriteAndDeposeNoLeader) {
  constexpr int kEntryCount = 400;
  constexpr int kClientCount = 20;
  constexpr int kListingsPerClient = 25;
  // A page then takes 0.8 ms, like one of 1,000 entries on a real processor.
  constexpr Duration kEntryCost = 2us;
  start_cluster(kShardCount);
  const InodeId directory_id = kRootInodeId;
  for (int i = 0; i < kEntryCount; ++i) {
    get_value(run_as_writer(
        writer_->create_file(directory_id, fmt::format("frame.{}", i), CreateMode::kExclusive)));
  }
  std::vector<std::unique_ptr<Client>> readers(kClientCount);
  for (int i = 0; i < kClientCount; ++i) {
    readers[i] = cluster_->connect_client(fmt::format("reader.{}", i));
    get_value(simulator_.run_task(simulator_.get_host(fmt::format("reader.{}", i)),
                                  readers[i]->read_directory(directory_id, "")));
  }
  for (int i = 0; i < kVoterCount; ++i) {
    SimulatedHost& host = cluster_->get_host(i);
    host.get_disk().set_uncached_keys([&host, kEntryCost](std::string_view) {
      host.consume_processor_time(kEntryCost);
      return false;
    });
  }
  start_appends();
  const uint64_t term = get_leader().get_term();

  int listing_count = 0;
  const auto list_repeatedly = [&](Client& reader) -> Task<void> {
    for (int i = 0; i < 3; ++i, ++listing_count)
      EXPECT_TRUE(is_ok(co_await reader.read_directory(directory_id, "")));
  };
  std::deque<TaskScope> listings;
  for (const auto& reader : readers) {
    TaskScope& scope = listings.emplace_back(reader->get_runtime());
    for (int i = 0; i < kListingsPerClient; ++i) scope.spawn(list_repeatedly(*reader));
  }
  EXPECT_TRUE(simulator_.run_until(
      [&] { return listing_count == 3 * kClientCount * kListingsPerClient; }, 10s));
  simulator_.run_for(100ms);
  // Each of a commit's iterations, on the leader and on a follower, can have a slice of reads.
  EXPECT_LT(take_max_latency() / 1us, 3 * kMaxWriteLatency / 1us);
  EXPECT_EQ(get_leader().get_term(), term);
}

}  // namespace
}  // namespace quorumfs
