#include <numeric>

#include "client/data/remote_segment_directory.h"
#include "client/lock_manager.h"
#include "client/overload_retry.h"
#include "client_fixture.h"
#include "metadata/partition.h"
#include "support/open_loop_load.h"

namespace quorumfs {
namespace {

Task<Result<void>> write_record(Client& client, FileHandle file) {
  QFS_CO_RETURN_IF_ERROR(co_await client.write_file(file, 0, Buffer::copy_from("data")));
  co_return Result<void>{};
}

Task<Result<void>> write_and_count_immediate_error(Client& client, FileHandle file, int& count) {
  const TimePoint start_time = client.get_runtime().get_time();
  const Result<void> result = co_await write_record(client, file);
  count += !result && client.get_runtime().get_time() == start_time;
  co_return result;
}

double get_wait_count(Simulator& simulator) {
  return simulator.get_host("first").get_metrics().get_values()["client_congestion_waits_total"];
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
    options.node.replication.max_pending_proposals = 4;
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

// Clients that offer more requests than some of the nodes can receive.
class SaturationTest : public ClientFixture {
 protected:
  static constexpr int kClientCount = 20;

  struct Measurement {
    int success_count = 0;
    // The mean wait in the longest receive queue after `masked_node_count` longer ones.
    Duration queue_delay{0};
  };

  using ClientFixture::ClientFixture;

  Measurement overload_nodes(const std::vector<int>& node_indexes, bool reports_saturation) {
    for (const int i : node_indexes) {
      cluster.get_host(i).get_inbound_link().set_limits({.operation_duration = receive_duration});
      cluster.get_host(i).set_saturated(reports_saturation);
    }
    SimulatedHost& host = simulator.get_host("clients");
    std::vector<std::unique_ptr<Client>> clients(kClientCount);
    for (auto& client : clients) client = cluster.connect_client(host.get_name());
    OpenLoopLoad load(
        host, [&] { return write_record(*clients[host.get_random_below(kClientCount)], file); });
    load.run_for(writes_per_second, 5s);
    constexpr int kSampleCount = 50;
    Measurement measurement;
    for (int sample = 0; sample < kSampleCount; ++sample) {
      measurement.success_count += load.run_for(writes_per_second, 100ms).success_count;
      std::vector<Duration> delays;
      delays.reserve(node_indexes.size());
      for (const int i : node_indexes)
        delays.push_back(
            cluster.get_host(i).get_inbound_link().enqueue_operation(simulator.get_time(), 0));
      std::ranges::sort(delays, std::greater());
      measurement.queue_delay += delays[masked_node_count] / kSampleCount;
    }
    return measurement;
  }

  Duration receive_duration = 2ms;
  double writes_per_second = 1000;
  int masked_node_count = 0;
};

// Every node stores shards and can have replicas.
class SharedRolesSaturationTest : public SaturationTest {
 protected:
  SharedRolesSaturationTest()
      : SaturationTest({.node_count = kShardCount + 2, .partition_count = 1}) {
    const std::vector<int> leader_indexes = cluster.get_leader_indexes();
    for (int i = 0; i < cluster.get_node_count(); ++i) {
      if (std::ranges::count(leader_indexes, i) == 0) non_leader_indexes.push_back(i);
    }
  }

  std::vector<int> non_leader_indexes;
};

// A slow disk completes writes in batches, so such a node's responses are consecutive.
TEST_F(SharedRolesSaturationTest, TwoSaturatedStorageNodesDelayNoWrite) {
  for (int i = 0; i < cluster.get_node_count(); ++i) {
    const bool is_saturated = i == non_leader_indexes[0] || i == non_leader_indexes[1];
    cluster.get_host(i).set_saturated(is_saturated);
    cluster.get_host(i).get_disk().set_injected_delay(is_saturated ? 60ms : 5ms);
  }
  OpenLoopLoad load(simulator.get_host("first"), [&] { return write_record(*first, file); });
  EXPECT_EQ(load.run_for(500, 3s).get_error_count(), 0);
  EXPECT_EQ(get_wait_count(simulator), 0);
}

TEST_F(SaturationTest, SaturatedNodesWithoutTheMetadataRoleDelayNoWrite) {
  for (int i = kMetadataNodeCount; i < cluster.get_node_count(); ++i) {
    cluster.get_host(i).set_saturated(true);
    cluster.get_host(i).set_network_delay(200ms);
  }
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  OpenLoopLoad load(simulator.get_host("first"), [&] { return write_record(*first, file); });
  EXPECT_EQ(load.run_for(200, 3s).get_error_count(), 0);
  EXPECT_EQ(get_wait_count(simulator), 0);
}

// The limits are absolute, because overload_nodes() gives no baseline here: overloaded voters that
// are not marked as saturated replace their leader with one of themselves. With only the flags in
// responses disabled, the delay is about 400 ms and about 3,300 writes succeed.
TEST_F(SharedRolesSaturationTest, ReportsOfStorageNodesShortenTheirQueue) {
  // No write waits for these nodes, so no window limits their queues.
  masked_node_count = kShardCount - kWriteQuorum;
  const Measurement reported = overload_nodes(non_leader_indexes, true);
  EXPECT_LT(reported.queue_delay, DataPathOptions().congestion_latency / 2);
  EXPECT_GT(reported.success_count, 3000);
}

// With shared roles, the flags of responses to other requests shorten the queue as well.
TEST_F(SaturationTest, ReportsInShardResponsesAloneShortenTheQueue) {
  std::vector<int> node_indexes(kStorageNodeCount);
  std::iota(node_indexes.begin(), node_indexes.end(), kMetadataNodeCount);
  for (const int i : node_indexes)
    cluster.find_node(i)->get_rpc_server().enable_saturation_reports();
  const Measurement silent = overload_nodes(node_indexes, false);
  const Measurement reported = overload_nodes(node_indexes, true);
  EXPECT_LT(reported.queue_delay, silent.queue_delay / 2);
  EXPECT_GT(reported.success_count, 0.9 * silent.success_count);
}

TEST_F(SaturationTest, ReportsOfLeadersShortenTheirQueue) {
  receive_duration = 1ms;
  writes_per_second = 2000;
  std::vector<int> node_indexes(kMetadataNodeCount);
  std::iota(node_indexes.begin(), node_indexes.end(), 0);
  const Measurement silent = overload_nodes(node_indexes, false);
  const Measurement reported = overload_nodes(node_indexes, true);
  EXPECT_LT(reported.queue_delay, silent.queue_delay / 2);
  EXPECT_GT(reported.success_count, 0.9 * silent.success_count);
}

class ClientOverloadTest : public ClientFixture {
 protected:
  int find_leader_index(FileHandle handle) {
    const auto is_leader = [&](int index) {
      GroupHost& group_host = *cluster.find_node(index)->find_group_host();
      return group_host.find_replica(get_inode_partition(handle.inode_id))->is_leader();
    };
    const std::vector<int> indexes = cluster.get_leader_indexes();
    return indexes.at(std::ranges::find_if(indexes, is_leader) - indexes.begin());
  }

  void set_storage_disk_delay(Duration delay) {
    for (int i = kMetadataNodeCount; i < cluster.get_node_count(); ++i) {
      cluster.get_host(i).get_disk().set_injected_delay(delay);
    }
  }

  void set_all_saturated(bool is_saturated) {
    for (int i = 0; i < cluster.get_node_count(); ++i) {
      cluster.get_host(i).set_saturated(is_saturated);
    }
  }
};

TEST_F(ClientOverloadTest, BurstLongAfterASaturationIsNotLimited) {
  set_all_saturated(true);
  for (int i = 0; i < 6; ++i) ASSERT_TRUE(is_ok(append_text(*first, "a")));
  set_all_saturated(false);
  simulator.run_for(20s);
  simulator.get_host("first").set_network_delay(50ms);
  std::vector<Task<Result<void>>> writes;
  std::ranges::generate_n(std::back_inserter(writes), 500,
                          [&] { return write_record(*first, file); });
  for (const auto& result : run(*first, run_all(std::move(writes)))) ASSERT_TRUE(is_ok(result));
  EXPECT_EQ(get_wait_count(simulator), 0);
}

TEST_F(ClientOverloadTest, OneSaturatedLeaderOfTwoDelaysFewWrites) {
  const std::array files{file, create_file_in_other_partition()};
  // Lets the leaders move to distinct nodes.
  simulator.run_for(20s);
  SimulatedHost& leader_host = cluster.get_host(find_leader_index(file));
  ASSERT_NE(find_leader_index(files[0]), find_leader_index(files[1]));
  leader_host.set_saturated(true);
  leader_host.set_network_delay(20ms);
  int write_count = 0;
  OpenLoopLoad load(simulator.get_host("first"),
                    [&] { return write_record(*first, files[++write_count % 2]); });
  EXPECT_EQ(load.run_for(500, 6s).get_error_count(), 0);
  EXPECT_LT(get_wait_count(simulator), write_count / 100);
}

TEST_F(ClientOverloadTest, SlowCommitsAreLimitedOnlyWhileTheLeadersAreSaturated) {
  for (int i = 0; i < kMetadataNodeCount; ++i) cluster.get_host(i).set_saturated(true);
  OpenLoopLoad load(simulator.get_host("first"), [&] { return write_record(*first, file); });
  simulator.get_host("first").set_network_delay(200ms);
  EXPECT_GT(load.run_for(200, 5s).overloaded_count, 500);
  for (int i = 0; i < kMetadataNodeCount; ++i) cluster.get_host(i).set_saturated(false);
  load.run_for(200, 30s);
  EXPECT_EQ(load.run_for(200, 10s).get_error_count(), 0);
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

TEST_F(ClientOverloadTest, SlowLeadersRaiseTheCommitReserveForAWhile) {
  const auto set_delays = [&](Duration metadata_delay, Duration storage_delay) {
    for (int i = 0; i < cluster.get_node_count(); ++i) {
      cluster.get_host(i).get_disk().set_injected_delay(i < kMetadataNodeCount ? metadata_delay
                                                                               : storage_delay);
    }
  };
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  set_delays(250ms, 0s);
  for (int i = 0; i < 4; ++i) ASSERT_TRUE(is_ok(append_text(*first, "a")));
  set_delays(0s, 850ms);
  EXPECT_TRUE(is_error(append_text(*first, "refused"), ErrorCode::kUnavailable));
  simulator.run_for(6s);
  EXPECT_TRUE(is_ok(append_text(*first, "b")));
  EXPECT_EQ(read_text(*second), "aaaaab");
}

TEST_F(ClientOverloadTest, SaturatedLeadersLeaveLessTimeForTheShards) {
  for (const bool is_saturated : {false, true}) {
    set_all_saturated(is_saturated);
    for (int i = 0; i < 10; ++i) ASSERT_TRUE(is_ok(append_text(*first, "a")));
    set_storage_disk_delay(700ms);
    EXPECT_EQ(append_text(*first, "b").has_value(), !is_saturated);
    set_storage_disk_delay(0s);
    simulator.run_for(10s);
  }
}

TEST_F(ClientOverloadTest, SaturationThatBeginsDuringAWriteRaisesItsCommitReserve) {
  for (const bool is_saturated : {false, true}) {
    ASSERT_TRUE(is_ok(append_text(*first, "a")));
    set_storage_disk_delay(750ms);
    std::optional<Result<void>> result;
    TaskScope scope(first->get_runtime());
    scope.spawn(detail::store_result(write_record(*first, file), result));
    simulator.run_for(10ms);
    set_all_saturated(is_saturated);
    for (int i = 0; i < 10; ++i) ASSERT_TRUE(is_ok(run(*first, first->get_attributes(file))));
    ASSERT_TRUE(simulator.run_until([&] { return result.has_value(); }, 2s));
    EXPECT_TRUE(is_saturated ? is_error(*result, ErrorCode::kOverloaded) : is_ok(*result));
    set_storage_disk_delay(0s);
    simulator.run_for(10s);
  }
}

TEST_F(ClientOverloadTest, CommitThatWasSentToASaturatedLeaderGetsNoDefiniteError) {
  set_all_saturated(true);
  for (int i = 0; i < 10; ++i) ASSERT_TRUE(is_ok(append_text(*first, "a")));
  block_responses_from_metadata("first");
  EXPECT_TRUE(is_error(append_text(*first, "b"), ErrorCode::kOutcomeUnknown));
  EXPECT_EQ(read_text(*second), "aaaaaaaaaab");
}

TEST_F(ClientOverloadTest, CommitWithoutAConnectionIsRefusedEarlyUnderSaturation) {
  set_all_saturated(true);
  for (int i = 0; i < 10; ++i) ASSERT_TRUE(is_ok(append_text(*first, "a")));
  for (int i = 0; i < kMetadataNodeCount; ++i) cluster.crash_node(i);
  simulator.run_for(100ms);
  EXPECT_TRUE(is_error(append_text(*first, "b"), ErrorCode::kOverloaded));
  EXPECT_LT(elapsed, 1s);
}

TEST_F(ClientOverloadTest, SaturatedStorageNodesGiveOverloadedAndRarelyOpenTheCircuitBreaker) {
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  for (int i = kMetadataNodeCount; i < cluster.get_node_count(); ++i) {
    cluster.get_host(i).get_inbound_link().set_limits({.operation_duration = 100ms});
  }
  int immediate_error_count = 0;
  OpenLoopLoad load(simulator.get_host("first"), [&] {
    return write_and_count_immediate_error(*first, file, immediate_error_count);
  });
  EXPECT_EQ(load.run_for(30, 5s).other_error_count, 0);
  immediate_error_count = 0;
  const int overloaded_count = load.run_for(30, 20s).overloaded_count;
  EXPECT_GT(overloaded_count, 100);
  // The breaker refuses at once. Only the few writes that miss their deadline may open it.
  EXPECT_LT(immediate_error_count, overloaded_count / 4);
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

TEST_F(ClientOverloadTest, SegmentOpenIsHedgedLaterWhileTheLeadersAreSaturated) {
  GroupClient group_client(first->get_rpc_client(), first->get_cluster_view());
  RemoteSegmentDirectory directory(first->get_runtime(), group_client, first->get_cluster_view());
  SegmentNodes nodes;
  for (int i = 0; i < kShardCount; ++i) {
    nodes[i] = cluster.find_node(kMetadataNodeCount + i)->get_node_id();
  }
  const auto count_segments = [&] {
    size_t segment_count = 0;
    for (const PartitionId partition_id : {0, 1}) {
      const auto replica = cluster.find_node(0)->find_group_host()->find_replica(partition_id);
      auto& partition = dynamic_cast<Partition&>(replica->get_state_machine());
      segment_count += partition.get_segment_table().list_segments(0, 100).size();
    }
    return segment_count;
  };
  // Returns how many segments one call opens if its responses take `delay`.
  const auto open_segment = [&](Duration delay) {
    for (int i = 0; i < 10; ++i) get_value(run(*first, first->get_attributes(file)));
    const size_t initial_count = count_segments();
    for (int i = 0; i < kMetadataNodeCount; ++i) cluster.get_host(i).set_deferral_delay(delay);
    get_value(run(*first, directory.open_segment(nodes, 0, simulator.get_time() + 20s)));
    for (int i = 0; i < kMetadataNodeCount; ++i) cluster.get_host(i).set_deferral_delay(0s);
    simulator.run_for(2 * delay);
    return count_segments() - initial_count;
  };
  EXPECT_GT(open_segment(1s), 1);
  set_all_saturated(true);
  EXPECT_EQ(open_segment(1s), 1);
  EXPECT_GT(open_segment(4s), 1);
}

// Metadata nodes whose deferred requests wait longer than the shortest timeouts of their callers.
class DeferralTest : public ClientOverloadTest {
 protected:
  void start_backlog(Duration deferral_delay) {
    set_all_saturated(true);
    for (int i = 0; i < kMetadataNodeCount; ++i) {
      cluster.get_host(i).set_deferral_delay(deferral_delay);
    }
  }
};

TEST_F(DeferralTest, CommitsOvertakeOtherRequests) {
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  start_backlog(1500ms);
  EXPECT_TRUE(is_ok(append_text(*first, "b")));
  EXPECT_LT(elapsed, 100ms);
  EXPECT_TRUE(is_ok(run(*first, first->create_file(kRootInodeId, "new", CreateMode::kExclusive))));
  EXPECT_GE(elapsed, 1500ms);
}

TEST_F(DeferralTest, WritesUnderALockContinue) {
  ASSERT_TRUE(is_ok(run(
      *first, first->get_lock_manager().set_lock(file.inode_id, {.type = LockType::kExclusive}))));
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  start_backlog(1500ms);
  for (int i = 0; i < 20; ++i) {
    simulator.run_for(1s);
    ASSERT_TRUE(is_ok(append_text(*first, "a"))) << "write " << i;
  }
}

TEST_F(DeferralTest, WritesResumeAfterAnUnknownOutcome) {
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  start_backlog(1500ms);
  block_responses_from_metadata("first");
  ASSERT_TRUE(is_error(append_text(*first, "b"), ErrorCode::kOutcomeUnknown));
  simulator.unblock_all_links();
  simulator.run_for(10s);
  EXPECT_TRUE(is_ok(append_text(*first, "c")));
}

TEST_F(DeferralTest, NodesStayUp) {
  start_backlog(5s);
  const ClusterView& view = cluster.find_node(0)->get_cluster_view();
  const auto is_any_node_down = [&] {
    return std::ranges::any_of(view.get_map()->nodes(), [](const proto::NodeRecord& node) {
      return node.state() != proto::NODE_STATE_UP;
    });
  };
  EXPECT_FALSE(simulator.run_until(is_any_node_down, 20s));
}

// Nodes that share no group exchange no Raft messages, so their connections remain of kControl.
TEST(LargeClusterDeferralTest, TransactionsBetweenPartitionsSucceed) {
  Simulator simulator(1);
  SimulatedCluster cluster(simulator, {.node_count = 40, .partition_count = 4});
  const auto client = cluster.connect_client("client");
  simulator.run_for(20s);
  for (int i = 0; i < cluster.get_node_count(); ++i) {
    cluster.get_host(i).set_saturated(true);
    cluster.get_host(i).set_deferral_delay(2s);
  }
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
