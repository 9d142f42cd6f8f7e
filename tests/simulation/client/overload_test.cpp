#include "client/lock_manager.h"
#include "client/overload_retry.h"
#include "client_fixture.h"
#include "protocol/replication_methods.h"
#include "support/known_issue.h"
#include "support/open_loop_load.h"

namespace quorumfs {
namespace {

Task<Result<void>> write_record(Client& client, FileHandle file) {
  QFS_CO_RETURN_IF_ERROR(co_await client.write_file(file, 0, Buffer::copy_from("data")));
  co_return Result<void>{};
}

Task<Result<void>> write_and_count_early_error(Client& client, FileHandle file, int& count) {
  const TimePoint start_time = client.get_runtime().get_time();
  const Result<void> result = co_await write_record(client, file);
  count += !result && client.get_runtime().get_time() < start_time + 1s;
  co_return result;
}

// A partition that commits about 100 writes per second, and storage nodes without a limit.
class PartitionOverloadTest : public ClientFixture {
 protected:
  PartitionOverloadTest() : ClientFixture(get_limited_options()) {
    for (int i = 0; i < kMetadataNodeCount; ++i) {
      cluster.get_host(i).get_disk().set_injected_delay(20ms);
    }
  }

  static SimulatedCluster::Options get_limited_options() {
    SimulatedCluster::Options options = get_default_options();
    options.node.replication.max_pending_proposals = 2;
    return options;
  }

  // Returns the share of the stored stripes whose writes succeeded.
  double measure_committed_ratio(const std::string& host_name, Duration congestion_latency) {
    const auto client = cluster.connect_client(
        host_name, {.data_path = {.congestion_latency = congestion_latency}});
    SimulatedHost& host = simulator.get_host(host_name);
    OpenLoopLoad load(host, [&] { return write_record(*client, file); });
    const auto count_stripes = [&] {
      return host.get_metrics().get_values()["client_stripes_total"];
    };
    load.run_for(400, 5s);
    const double initial_stripe_count = count_stripes();
    const WriteCounts counts = load.run_for(400, 10s);
    EXPECT_GT(counts.overloaded_count, counts.success_count);
    return counts.success_count / (count_stripes() - initial_stripe_count);
  }
};

TEST_F(PartitionOverloadTest, ExcessWritesAreRefusedBeforeTheirShardsAreSent) {
  EXPECT_GT(measure_committed_ratio("third", DataPathOptions().congestion_latency), 0.98);
  EXPECT_LT(measure_committed_ratio("fourth", 0s), 0.6);
}

TEST_F(PartitionOverloadTest, WritesToAnotherPartitionDoNotWait) {
  const FileHandle other_file = create_file_in_other_partition();
  OpenLoopLoad load(simulator.get_host("first"), [&] { return write_record(*first, file); });
  for (int i = 0; i < 10; ++i) {
    load.run_for(400, 1s);
    ASSERT_TRUE(is_ok(run(*first, write_record(*first, other_file))));
    EXPECT_LT(elapsed, 100ms);
  }
}

using ClientOverloadTest = ClientFixture;

TEST_F(ClientOverloadTest, TwoSlowDisksDelayNoWrite) {
  for (int i = 0; i < kStorageNodeCount; ++i) {
    cluster.get_host(kMetadataNodeCount + i).get_disk().set_injected_delay(i < 2 ? 60ms : 5ms);
  }
  SimulatedHost& host = simulator.get_host("first");
  OpenLoopLoad load(host, [&] { return write_record(*first, file); });
  EXPECT_EQ(load.run_for(500, 3s).get_error_count(), 0);
  EXPECT_EQ(host.get_metrics().get_values().at("client_congestion_waits_total"), 0);
}

TEST_F(ClientOverloadTest, SuddenDelayOfAllStorageNodesCausesNoRefusal) {
  for (int i = kMetadataNodeCount; i < cluster.get_node_count(); ++i) {
    cluster.get_host(i).set_network_delay(200ms);
  }
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  OpenLoopLoad load(simulator.get_host("first"), [&] { return write_record(*first, file); });
  EXPECT_EQ(load.run_for(200, 3s).get_error_count(), 0);
}

TEST_F(ClientOverloadTest, BurstOfAnIdleClientIsNotRefused) {
  for (int i = 0; i < 6; ++i) ASSERT_TRUE(is_ok(append_text(*first, "a")));
  simulator.run_for(20s);
  simulator.get_host("first").set_network_delay(50ms);
  std::vector<Task<Result<void>>> writes;
  std::ranges::generate_n(std::back_inserter(writes), 500,
                          [&] { return write_record(*first, file); });
  WriteCounts counts;
  for (const auto& result : run(*first, run_all(std::move(writes)))) counts.add_result(result);
  EXPECT_EQ(counts.get_error_count(), 0);
}

TEST_F(ClientOverloadTest, UniformlySlowStorageNodesCauseNoRefusal) {
  for (int i = kMetadataNodeCount; i < cluster.get_node_count(); ++i) {
    cluster.get_host(i).set_network_delay(300ms);
  }
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  OpenLoopLoad load(simulator.get_host("first"), [&] { return write_record(*first, file); });
  const WriteCounts counts = load.run_for(200, 10s);
  EXPECT_EQ(counts.get_error_count(), 0);
  EXPECT_GT(counts.success_count, 180 * 10);
}

TEST_F(ClientOverloadTest, LongerWriteTimeoutRaisesTheLatencyTarget) {
  const auto client = cluster.connect_client("third", {.write_timeout = 8s});
  ASSERT_TRUE(is_ok(append_text(*client, "a")));
  for (int i = kMetadataNodeCount; i < cluster.get_node_count(); ++i) {
    cluster.get_host(i).set_network_delay(900ms);
  }
  for (int i = 0; i < 5; ++i) {
    ASSERT_TRUE(is_ok(append_text(*client, "a")));
    EXPECT_LT(elapsed, 1s);
  }
}

TEST_F(ClientOverloadTest, CommitWithoutAConnectionIsRefusedWhenItsReserveBegins) {
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  for (int i = 0; i < kMetadataNodeCount; ++i) cluster.crash_node(i);
  simulator.run_for(100ms);
  EXPECT_TRUE(is_error(append_text(*first, "b"), ErrorCode::kUnavailable));
  EXPECT_EQ(elapsed, 1s);
}

TEST_F(ClientOverloadTest, SaturatedStorageNodesGiveOverloadedAndLeaveTheCircuitBreakerClosed) {
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  for (int i = kMetadataNodeCount; i < cluster.get_node_count(); ++i) {
    cluster.get_host(i).get_inbound_link().set_limits({.operation_duration = 100ms});
  }
  int early_error_count = 0;
  OpenLoopLoad load(simulator.get_host("first"),
                    [&] { return write_and_count_early_error(*first, file, early_error_count); });
  EXPECT_EQ(load.run_for(30, 5s).other_error_count, 0);
  early_error_count = 0;
  const int overloaded_count = load.run_for(30, 20s).overloaded_count;
  EXPECT_GT(overloaded_count, 100);
  EXPECT_EQ(early_error_count, 0);
}

TEST_F(ClientOverloadTest, LateQueryOfAnOverloadedWriteLeavesTheCircuitBreakerClosed) {
  const auto client = cluster.connect_client("third", {.max_pending_write_count = 1});
  ASSERT_TRUE(is_ok(append_text(*client, "a")));
  simulator.get_host("third").set_network_delay(200ms);
  block_responses_from_metadata("third");
  std::optional<Result<void>> cancelled_result;
  std::optional<Result<void>> result;
  TaskScope cancelled_scope(client->get_runtime());
  TaskScope scope(client->get_runtime());
  // The first write only occupies the pending slot, and ends before its commit.
  cancelled_scope.spawn(detail::store_result(write_record(*client, file), cancelled_result));
  scope.spawn(detail::store_result(write_record(*client, file), result));
  simulator.run_for(1ms);
  cancelled_scope.cancel_all();
  ASSERT_TRUE(simulator.run_until([&] { return result.has_value(); }, 2s));
  ASSERT_TRUE(is_error(*result, ErrorCode::kOverloaded));

  simulator.unblock_all_links();
  EXPECT_TRUE(is_ok(append_text(*client, "b")));
}

TEST_F(ClientOverloadTest, OneSlowLeaderOfTwoDelaysFewWrites) {
  const std::array files{file, create_file_in_other_partition()};
  // Lets the leaders move to distinct nodes.
  simulator.run_for(20s);
  for (const int index : cluster.get_leader_indexes()) {
    const auto replica = cluster.find_node(index)->find_group_host()->find_replica(0);
    if (replica->is_leader()) cluster.get_host(index).set_network_delay(20ms);
  }
  int write_count = 0;
  SimulatedHost& host = simulator.get_host("first");
  OpenLoopLoad load(host, [&] { return write_record(*first, files[++write_count % 2]); });
  EXPECT_EQ(load.run_for(500, 6s).get_error_count(), 0);
  const double wait_count = host.get_metrics().get_values().at("client_congestion_waits_total");
  EXPECT_LT(wait_count, 0.05 * write_count);
  check_intermittent_issue(wait_count < 0.01 * write_count,
                           "writes wait for the window without an overload", wait_count);
}

TEST_F(ClientOverloadTest, WriteOfManyStripesIsNotMistakenForOverload) {
  for (int i = kMetadataNodeCount; i < cluster.get_node_count(); ++i) {
    cluster.get_host(i).get_inbound_link().set_limits(
        {.bytes_per_second = 5.0 * get_shard_length(kMaxStripeLength)});
  }
  const std::string text(4 * kMaxStripeLength, 'a');
  for (int i = 0; i < 4; ++i) EXPECT_TRUE(is_ok(append_text(*first, text)));
  EXPECT_EQ(
      simulator.get_host("first").get_metrics().get_values().at("client_congestion_waits_total"),
      0);
}

TEST_F(ClientOverloadTest, SmallWriteSucceedsAfterAWriteThatIsTooLargeForTheLink) {
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  simulator.get_host("first").get_outbound_link().set_limits({.bytes_per_second = 10e6 / 8});
  ASSERT_FALSE(append_text(*first, std::string(4 << 20, 'b')));
  const Result<WriteResult> result = append_text(*first, "c");
  check_known_issue(result.has_value(), "a large write on a slow link fails later writes",
                    is_ok(result).message());
}

// Each part takes about 1.3 s, which exceeds the time that a single write has for its shards.
TEST_F(ClientOverloadTest, PartsOfAWriteNeedNoCommitReserve) {
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  simulator.get_host("first").get_outbound_link().set_limits({.bytes_per_second = 9e6 / 8});
  const Buffer data = Buffer::copy_from(std::string(2 << 20, 'b'));
  EXPECT_TRUE(is_ok(run(*first, first->write_file(file, 0, data, {.part_length = 1 << 20}))));
}

TEST_F(ClientOverloadTest, WriteIsNotCommittedAfterAPauseDuringItsLastPart) {
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  for (int i = 0; i < kStorageNodeCount; ++i)
    cluster.get_host(kMetadataNodeCount + i).get_disk().set_injected_delay(20ms);
  SimulatedHost& host = simulator.get_host("first");
  const auto count_stripes = [&] {
    return host.get_metrics().get_values()["client_stripes_total"];
  };
  const double initial_count = count_stripes();
  std::optional<Result<WriteResult>> result;
  TaskScope scope(host);
  scope.spawn(detail::store_result(
      first->write_file(file, 0, Buffer::copy_from(std::string(8192, 'b')), {.part_length = 4096}),
      result));
  ASSERT_TRUE(simulator.run_until([&] { return count_stripes() > initial_count; }, 2s));
  simulator.run_for(10ms);
  ASSERT_FALSE(result.has_value());
  host.set_paused(true);
  simulator.run_for(15s);
  host.set_paused(false);
  ASSERT_TRUE(simulator.run_until([&] { return result.has_value(); }, 10s));
  EXPECT_FALSE(result->has_value());
  EXPECT_EQ(run(*second, second->get_attributes(file))->size, 1);
}

TEST_F(ClientOverloadTest, WriteInPartsIsRefusedInTimeDuringAnOutage) {
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  const Buffer data = Buffer::copy_from(std::string(2 << 20, 'b'));
  ASSERT_TRUE(is_ok(run(*first, first->write_file(file, 0, data, {.part_length = 1 << 20}))));
  set_three_storage_nodes_paused(true);
  EXPECT_TRUE(is_error(run(*first, first->write_file(file, 0, data, {.part_length = 1 << 20})),
                       ErrorCode::kUnavailable));
  EXPECT_LT(elapsed, 2s);
}

TEST_F(ClientOverloadTest, OnlyAMutationNearItsDeadlineIsRepeatedWithPriority) {
  const auto count_repetitions = [&](const auto& run_mutation) {
    constexpr char kCounter[] = "rpc_requests_total{method=\"repeat_mutation\"}";
    simulator.run_for(20s);
    EXPECT_TRUE(is_ok(run(*second, write_record(*second, file))));
    const double initial_count = cluster.sum_metric(kCounter);
    const std::vector<int> leader_indexes = cluster.get_leader_indexes();
    for (const int index : leader_indexes) cluster.get_host(index).set_paused(true);
    run_mutation();
    for (const int index : leader_indexes) cluster.get_host(index).set_paused(false);
    return cluster.sum_metric(kCounter) - initial_count;
  };
  EXPECT_EQ(count_repetitions([&] { create_file("other"); }), 0);
  EXPECT_GT(
      count_repetitions([&] { EXPECT_TRUE(is_ok(run(*second, write_record(*second, file)))); }), 0);
}

TEST_F(ClientOverloadTest, RetriedAppendsApplyOnce) {
  const auto client = cluster.connect_client("third", {.max_pending_write_count = 1});
  const auto append = [&] {
    return client->write_file(file, kAppendOffset, Buffer::copy_from("a"));
  };
  std::vector<Task<Result<WriteResult>>> writes;
  std::ranges::generate_n(std::back_inserter(writes), 5,
                          [&] { return retry_while_overloaded(client->get_runtime(), append); });
  for (const auto& result : run(*client, run_all(std::move(writes)))) EXPECT_TRUE(is_ok(result));
  EXPECT_EQ(read_text(*second), "aaaaa");
}

// Keeps about 5 s of requests, more than the timeout of a node's heartbeats, queued on each of the
// first `node_count` nodes. Their other work is as slow as these requests.
class RequestFlood {
 public:
  RequestFlood(Simulator& simulator, SimulatedCluster& cluster, int node_count)
      : host_(simulator.get_host("flood")) {
    for (int i = 0; i < node_count; ++i)
      cluster.get_host(i).get_processor_costs().work_item = 500us;
    for (int request_index = 0; request_index < 2500; ++request_index) {
      for (int i = 0; i < node_count; ++i)
        tasks_.spawn(repeat_request({fmt::format("node.{}:7400", i)}));
      simulator.run_for(1ms);
    }
  }

 private:
  Task<void> repeat_request(Peer node) {
    while (true) std::ignore = co_await rpc_client_.call(node, kWaitForLeader, {}, kNoDeadline);
  }

  SimulatedHost& host_;
  RpcClient rpc_client_{host_, host_.get_network()};
  TaskScope tasks_{host_};
};

using RequestFloodTest = ClientFixture;

TEST_F(RequestFloodTest, OtherClientsWaitForOnlyOneTurn) {
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  const RequestFlood flood(simulator, cluster, kMetadataNodeCount);
  EXPECT_TRUE(is_ok(append_text(*first, "b")));
  EXPECT_LT(elapsed, 100ms);
  EXPECT_TRUE(is_ok(run(*first, first->create_file(kRootInodeId, "new", CreateMode::kExclusive))));
  EXPECT_LT(elapsed, 100ms);
}

TEST_F(RequestFloodTest, WritesUnderALockContinue) {
  ASSERT_TRUE(is_ok(run(
      *first, first->get_lock_manager().set_lock(file.inode_id, {.type = LockType::kExclusive}))));
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  const RequestFlood flood(simulator, cluster, kMetadataNodeCount);
  for (int i = 0; i < 20; ++i) {
    simulator.run_for(1s);
    ASSERT_TRUE(is_ok(append_text(*first, "a"))) << "write " << i;
  }
}

TEST_F(RequestFloodTest, WritesResumeAfterAnUnknownOutcome) {
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  const RequestFlood flood(simulator, cluster, kMetadataNodeCount);
  block_responses_from_metadata("first");
  ASSERT_TRUE(is_error(append_text(*first, "b"), ErrorCode::kOutcomeUnknown));
  simulator.unblock_all_links();
  simulator.run_for(10s);
  EXPECT_TRUE(is_ok(append_text(*first, "c")));
}

TEST_F(RequestFloodTest, NodesStayUp) {
  const RequestFlood flood(simulator, cluster, kMetadataNodeCount);
  const ClusterView& view = cluster.find_node(0)->get_cluster_view();
  const auto is_any_node_down = [&] {
    return std::ranges::any_of(view.get_map()->nodes(), [](const proto::NodeRecord& node) {
      return node.state() != proto::NODE_STATE_UP;
    });
  };
  EXPECT_FALSE(simulator.run_until(is_any_node_down, 20s));
}

TEST(LargeClusterRequestFloodTest, TransactionsBetweenPartitionsSucceed) {
  Simulator simulator(1);
  SimulatedCluster cluster(simulator, {.node_count = 40, .partition_count = 4});
  const auto client = cluster.connect_client("client");
  simulator.run_for(20s);
  const RequestFlood flood(simulator, cluster, cluster.get_node_count());
  InodeId parent_id = kRootInodeId;
  for (int i = 0; i < 20; ++i) {
    const Result<FileAttributes> directory = simulator.run_task(
        simulator.get_host("client"), client->create_directory(parent_id, "child"));
    ASSERT_TRUE(is_ok(directory)) << "depth " << i;
    parent_id = directory->handle.inode_id;
  }
}

// Storage nodes whose rate of requests is limited and varies, as on shared hosts.
TEST(LoadedClusterTest, DefencesAgainstSlowNodesAddLittleLoad) {
  constexpr int kStorageNodeCount = 28;
  constexpr int kClientCount = 100;
  constexpr double kWritesPerSecond = 1300;
  Simulator simulator(1);
  SimulatedCluster cluster(simulator, {.node_count = kVoterCount + kStorageNodeCount,
                                       .metadata_node_count = kVoterCount,
                                       .partition_count = 1});
  SimulatedHost& host = simulator.get_host("clients");
  std::vector<std::unique_ptr<Client>> clients(kClientCount);
  for (auto& client : clients) client = cluster.connect_client(host.get_name());
  const FileHandle file =
      get_value(simulator.run_task(
                    host, clients[0]->create_file(kRootInodeId, "file", CreateMode::kExclusive)))
          .handle;
  OpenLoopLoad load(
      host, [&] { return write_record(*clients[host.get_random_below(kClientCount)], file); });
  // Each node receives 650 shards per second, and can take about 1,000.
  const auto run_load = [&](Duration duration) {
    for (Duration elapsed = 0s; elapsed < duration; elapsed += 50ms) {
      for (int i = kVoterCount; i < cluster.get_node_count(); ++i) {
        cluster.get_host(i).get_inbound_link().set_limits(
            {.operation_duration = host.add_jitter(1ms)});
      }
      ASSERT_EQ(load.run_for(kWritesPerSecond, 50ms).get_error_count(), 0);
    }
  };
  run_load(3s);
  const uint64_t initial_send_count = host.get_send_count();
  run_load(3s);
  const double sends_per_write =
      (host.get_send_count() - initial_send_count) / (3 * kWritesPerSecond);
  EXPECT_LT(sends_per_write, 1.1 * (kShardCount + 1));
}

}  // namespace
}  // namespace quorumfs
