// Leases are renewed through relays at a constant cost, survive the failure of a relay, and never
// outlast an unknown change.
#include <gmock/gmock.h>

#include "admin/upgrade.h"
#include "client/lock_manager.h"
#include "metadata/sessions/revocation_log.h"
#include "metadata/state/partition.h"
#include "protocol/heartbeat_methods.h"
#include "protocol/relay_selection.h"
#include "support/lease_holder.h"
#include "support/result_assertions.h"
#include "support/seeds.h"
#include "support/simulated_cluster.h"

namespace quorumfs {
namespace {

constexpr Duration kWatchTimeout = MetadataOptions().watch_timeout;

struct Reader {
  SimulatedHost& host;
  std::unique_ptr<Client> client;
  FileWatcher watcher{*client};
  std::vector<std::shared_ptr<LeaseHolder>> holders;

  int count_expiries() const {
    int count = 0;
    for (const auto& holder : holders) count += holder->count_expiries();
    return count;
  }
};

SimulatedCluster::Options make_options(uint32_t partition_count = 2,
                                       FeatureVersion version = kMaxFeatureVersion) {
  SimulatedCluster::Options options{.node_count = kVoterCount + kShardCount,
                                    .metadata_node_count = kVoterCount,
                                    .partition_count = partition_count};
  options.node.replication.is_leader_balancing_enabled = false;
  options.node.max_feature_version = version;
  return options;
}

class HeartbeatRelayTest : public testing::Test {
 protected:
  explicit HeartbeatRelayTest(SimulatedCluster::Options options = make_options(),
                              uint64_t seed = get_test_seeds(1).front())
      : simulator(seed), cluster(simulator, std::move(options)) {}

  template <typename T>
  T run_as_writer(Task<T> task) {
    return simulator.run_task(simulator.get_host("writer"), std::move(task));
  }

  Reader& add_reader(const std::vector<FileHandle>& handles) {
    const std::string name = fmt::format("reader.{}", readers.size());
    Reader& reader = readers.emplace_back(simulator.get_host(name), cluster.connect_client(name));
    for (const FileHandle handle : handles) {
      const auto holder = std::make_shared<LeaseHolder>(*reader.client, handle);
      get_value(simulator.run_task(reader.host, reader.watcher.watch_file(handle, holder)));
      reader.holders.push_back(holder);
    }
    return reader;
  }

  void wait_for_leases() {
    simulator.run_for(3s);
    for (const Reader& reader : readers) {
      for (const auto& holder : reader.holders) {
        ASSERT_TRUE(holder->has_lease());
        holder->reset_expiry_count();
      }
    }
  }

  static std::vector<FileHandle> make_handle_per_partition(PartitionId partition_count) {
    std::vector<FileHandle> handles;
    while (handles.size() < partition_count)
      handles.push_back({make_inode_id(handles.size(), 9), 1});
    return handles;
  }

  // Each holder of `file` checks its lease against the new version.
  Task<Result<void>> change_file() {
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes attributes,
                            co_await writer->set_attributes(file, {.size = ++file_size}));
    for (const Reader& reader : readers) {
      for (const auto& holder : reader.holders) {
        if (holder->get_handle() == file) holder->record_acknowledged_version(attributes.version);
      }
    }
    co_return {};
  }

  Duration measure_change() {
    const TimePoint start_time = simulator.get_time();
    get_value(run_as_writer(change_file()));
    return simulator.get_time() - start_time;
  }

  static std::string get_request_metric(std::string_view method) {
    return fmt::format("rpc_requests_total{{method=\"{}\"}}", method);
  }
  double count_requests(std::string_view method) {
    return cluster.sum_metric(get_request_metric(method));
  }
  double count_requests(int index, std::string_view method) {
    return cluster.get_host(index).get_metrics().get_values()[get_request_metric(method)];
  }

  // Returns the node that gets the most heartbeats in the next 300 ms.
  int find_busiest_relay() {
    std::vector<double> counts(cluster.get_node_count());
    for (int index = 0; index < counts.size(); ++index)
      counts[index] = -count_requests(index, "confirm_sessions");
    simulator.run_for(300ms);
    for (int index = 0; index < counts.size(); ++index)
      counts[index] += count_requests(index, "confirm_sessions");
    return std::ranges::max_element(counts) - counts.begin();
  }

  // Of the partition of `file`.
  int find_leader() {
    for (int index = 0; index < cluster.get_node_count(); ++index) {
      Node* node = cluster.find_node(index);
      if (node == nullptr || node->find_group_host() == nullptr) continue;
      const auto replica = node->find_group_host()->find_replica(kPartitionId);
      if (replica && replica->is_leader()) return index;
    }
    return 0;
  }

  void block_metadata_nodes(const std::string& host_name) {
    for (int index = 0; index < kVoterCount; ++index) {
      simulator.block_both_directions(host_name, cluster.get_host(index).get_name());
    }
  }

  static constexpr PartitionId kPartitionId = get_inode_partition(kRootInodeId);

  Simulator simulator;
  SimulatedCluster cluster;
  std::deque<Reader> readers;
  const std::unique_ptr<Client> writer = cluster.connect_client("writer");
  const FileHandle file =
      get_value(run_as_writer(writer->create_file(kRootInodeId, "file", CreateMode::kExclusive)))
          .handle;
  uint64_t file_size = 0;
};

class ManyPartitionsRelayTest : public HeartbeatRelayTest {
 protected:
  static constexpr PartitionId kPartitionCount = 64;

  ManyPartitionsRelayTest() : HeartbeatRelayTest(make_options(kPartitionCount)) {}
};

TEST_F(ManyPartitionsRelayTest, IdleClientSendsAtMost30RequestsPerSecond) {
  constexpr int kSecondCount = 10;
  const Reader& reader = add_reader(make_handle_per_partition(kPartitionCount));
  wait_for_leases();
  const auto count_session_requests = [&] {
    return count_requests("confirm_sessions") + count_requests("update_session") +
           count_requests("renew_sessions");
  };
  const double request_count = count_session_requests();
  const double query_count = count_requests("confirm_partitions");
  const uint64_t send_count = reader.host.get_send_count();
  simulator.run_for(kSecondCount * 1s);
  EXPECT_LE(count_session_requests() - request_count, 30 * kSecondCount);
  EXPECT_LE(reader.host.get_send_count() - send_count, 30 * kSecondCount);
  // One per heartbeat and node.
  EXPECT_LE(count_requests("confirm_partitions") - query_count, 14 * kVoterCount * kSecondCount);
  EXPECT_EQ(reader.count_expiries(), 0);
}

TEST_F(HeartbeatRelayTest, RequestsOfALeaderDoNotGrowWithTheClients) {
  while (readers.size() < 300) add_reader({file});
  wait_for_leases();
  const int leader_index = find_leader();
  const double query_count = count_requests(leader_index, "confirm_partitions");
  const double update_count = count_requests(leader_index, "update_session");
  simulator.run_for(1s);
  // The clients have sent 4,000 heartbeats. A relay starts at most 40 rounds per second.
  EXPECT_LE(count_requests(leader_index, "confirm_partitions") - query_count, 41 * kShardCount);
  EXPECT_EQ(count_requests(leader_index, "update_session"), update_count);
  for (int index = 0; index < cluster.get_node_count(); ++index) {
    EXPECT_EQ(count_requests(index, "confirm_sessions") > 0, index >= kVoterCount) << index;
  }
  for (const Reader& reader : readers) ASSERT_EQ(reader.count_expiries(), 0);
}

TEST_F(HeartbeatRelayTest, RelayAsksOnlyForThePartitionsOfItsClients) {
  simulator.run_for(1s);
  EXPECT_EQ(cluster.sum_metric("relay_rounds_total"), 0);
  add_reader({file});
  wait_for_leases();
  EXPECT_GT(count_requests("confirm_partitions"), 0);
  EXPECT_EQ(count_requests(find_leader(), "confirm_partitions"),
            count_requests("confirm_partitions"));
  readers.front().holders.clear();
  simulator.run_for(6s);
  const double round_count = cluster.sum_metric("relay_rounds_total");
  const double heartbeat_count = count_requests("confirm_sessions");
  simulator.run_for(5s);
  EXPECT_EQ(cluster.sum_metric("relay_rounds_total"), round_count);
  EXPECT_EQ(count_requests("confirm_sessions"), heartbeat_count);
}

enum class RelayFault { kCrash, kPause, kDelay, kCutOffFromClient, kCutOffFromLeaders };

class RelayFaultTest : public HeartbeatRelayTest, public testing::WithParamInterface<RelayFault> {};

INSTANTIATE_TEST_SUITE_P(Faults, RelayFaultTest,
                         testing::Values(RelayFault::kCrash, RelayFault::kPause, RelayFault::kDelay,
                                         RelayFault::kCutOffFromClient,
                                         RelayFault::kCutOffFromLeaders));

TEST_P(RelayFaultTest, ClientKeepsItsLeasesAndWriterDoesNotWait) {
  const Reader& reader = add_reader({file, {make_inode_id(1 - kPartitionId, 9), 1}});
  wait_for_leases();
  const double update_count = count_requests("update_session");
  for (int fault_count = 0; fault_count < 4; ++fault_count) {
    const int index = find_busiest_relay();
    SimulatedHost& relay = cluster.get_host(index);
    if (GetParam() == RelayFault::kCrash) {
      cluster.crash_node(index);
    } else if (GetParam() == RelayFault::kPause) {
      relay.set_paused(true);
    } else if (GetParam() == RelayFault::kDelay) {
      relay.set_network_delay(200ms);
    } else if (GetParam() == RelayFault::kCutOffFromClient) {
      simulator.block_both_directions(relay.get_name(), reader.host.get_name());
    } else {
      block_metadata_nodes(relay.get_name());
    }
    simulator.run_for(500ms);
    EXPECT_NE(find_busiest_relay(), index);
  }
  EXPECT_EQ(count_requests("update_session"), update_count);
  EXPECT_LT(measure_change(), 50ms);
  EXPECT_EQ(reader.count_expiries(), 0);
}

TEST_F(HeartbeatRelayTest, ChangeDependsOnNoRelay) {
  const Reader& reader = add_reader({file});
  wait_for_leases();
  for (int index = kVoterCount; index < cluster.get_node_count(); ++index)
    cluster.get_host(index).set_paused(true);
  simulator.run_for(1s);
  EXPECT_LT(measure_change(), 50ms);
  reader.host.set_paused(true);
  EXPECT_LT(measure_change(), kWatchTimeout + 50ms);
}

TEST_F(HeartbeatRelayTest, RelayDoesNotConfirmAClientThatMissesANotification) {
  const Reader& reader = add_reader({file});
  const Reader& other_reader = add_reader({file});
  wait_for_leases();
  block_metadata_nodes(reader.host.get_name());
  simulator.run_for(1s);
  ASSERT_EQ(reader.count_expiries(), 0);
  EXPECT_LT(measure_change(), kWatchTimeout + 50ms);
  // Beyond the time for which confirmations list the revocation.
  for (const TimePoint end_time = simulator.get_time() + 2 * kConfirmationTimeout;
       simulator.get_time() < end_time; simulator.run_for(10ms)) {
    ASSERT_FALSE(reader.holders.front()->has_lease());
  }
  EXPECT_EQ(other_reader.count_expiries(), 0);
  simulator.unblock_all_links();
  EXPECT_TRUE(simulator.run_until([&] { return reader.holders.front()->has_lease(); }, 10s));
}

TEST_F(HeartbeatRelayTest, DelayedConfirmationAnswersNoLaterHeartbeat) {
  const Reader& reader = add_reader({file});
  wait_for_leases();
  block_metadata_nodes(reader.host.get_name());
  for (int index = kVoterCount; index < cluster.get_node_count(); ++index)
    cluster.get_host(find_leader()).set_link_delay(cluster.get_host(index), 2 * kWatchTimeout);
  simulator.run_for(2s);
  measure_change();
  EXPECT_FALSE(reader.holders.front()->has_lease());
}

// A mount counts a confirmation of a file with pages from its arrival.
TEST_F(HeartbeatRelayTest, DelayedResponseIsIgnoredAfterAnotherRelayHasRefused) {
  const Reader& reader = add_reader({file});
  wait_for_leases();
  block_metadata_nodes(reader.host.get_name());
  cluster.get_host(find_busiest_relay()).set_link_delay(reader.host, 1s);
  std::optional<Result<SessionConfirmation>> result;
  TaskScope scope(reader.host);
  scope.spawn(
      detail::store_result(reader.client->get_session_set().confirm_session(kPartitionId), result));
  simulator.run_for(kRelayResponseDelay);
  measure_change();
  ASSERT_TRUE(simulator.run_until([&] { return result.has_value(); }, 5s));
  EXPECT_FALSE(result->has_value());
}

TEST_F(HeartbeatRelayTest, LeaseEndsBeforeASessionWhoseRenewalsAreLost) {
  const Reader& reader = add_reader({file});
  wait_for_leases();
  block_metadata_nodes(reader.host.get_name());
  const auto& partition = static_cast<Partition&>(cluster.find_node(find_leader())
                                                      ->find_group_host()
                                                      ->find_replica(kPartitionId)
                                                      ->get_state_machine());
  ASSERT_TRUE(simulator.run_until(
      [&] { return partition.get_tables().watcher_records.get_records().empty(); }, 25s));
  EXPECT_LT(measure_change(), 50ms);
}

TEST_F(HeartbeatRelayTest, RevocationOfOneClientCostsTheOthersNoRequest) {
  const Reader& reader = add_reader({file});
  const Reader& other_reader = add_reader({{make_inode_id(kPartitionId, 99), 1}});
  wait_for_leases();
  reader.host.set_paused(true);
  const double update_count = count_requests("update_session");
  EXPECT_GE(measure_change(), kWatchTimeout);
  simulator.run_for(2 * kConfirmationTimeout);
  EXPECT_EQ(count_requests("update_session"), update_count);
  EXPECT_EQ(other_reader.count_expiries(), 0);
}

TEST_F(HeartbeatRelayTest, ClientThatMayHaveMissedItsRevocationAsksTheLeader) {
  while (readers.size() <= RevocationLog::kMaxRevocationCount) add_reader({file});
  const Reader& other_reader = add_reader({{make_inode_id(kPartitionId, 99), 1}});
  wait_for_leases();
  for (const Reader& reader : readers) {
    if (&reader != &other_reader) block_metadata_nodes(reader.host.get_name());
  }
  EXPECT_GE(measure_change(), kWatchTimeout);
  simulator.run_for(500ms);
  for (const Reader& reader : readers) {
    EXPECT_EQ(reader.holders.front()->has_lease(), &reader == &other_reader);
  }
  EXPECT_EQ(other_reader.count_expiries(), 0);
}

TEST_F(HeartbeatRelayTest, DeposedLeaderConfirmsNothing) {
  const Reader& reader = add_reader({file});
  wait_for_leases();
  // The reader and the relays reach only the old leader.
  const std::string leader_name = cluster.get_host(find_leader()).get_name();
  for (int index = 0; index < kVoterCount; ++index) {
    const std::string name = cluster.get_host(index).get_name();
    if (name == leader_name) continue;
    simulator.block_both_directions(name, leader_name);
    simulator.block_both_directions(name, reader.host.get_name());
    for (int relay = kVoterCount; relay < cluster.get_node_count(); ++relay)
      simulator.block_both_directions(name, cluster.get_host(relay).get_name());
  }
  simulator.run_for(LeaseHolder::kLeaseDuration + 1ms);
  EXPECT_FALSE(reader.holders.front()->has_lease());
  measure_change();
}

TEST_F(ManyPartitionsRelayTest, SlowOrSilentLeaderDelaysNoOtherPartition) {
  const Reader& reader = add_reader(make_handle_per_partition(kPartitionCount));
  wait_for_leases();
  const int leader_index = find_leader();
  for (int index = kVoterCount; index < cluster.get_node_count(); ++index) {
    simulator.block_both_directions(cluster.get_host(leader_index).get_name(),
                                    cluster.get_host(index).get_name());
    cluster.get_host((leader_index + 1) % kVoterCount)
        .set_link_delay(cluster.get_host(index), 90ms);
  }
  simulator.run_for(3s);
  GroupHost& silent_host = *cluster.find_node(leader_index)->find_group_host();
  for (PartitionId partition_id = 0; partition_id < kPartitionCount; ++partition_id) {
    EXPECT_EQ(reader.holders[partition_id]->count_expiries(),
              silent_host.find_replica(partition_id)->is_leader());
  }
}

TEST_F(HeartbeatRelayTest, ClientsFollowAnElectionWithoutLongPolls) {
  while (readers.size() < 200) add_reader({file});
  wait_for_leases();
  const double poll_count = count_requests("wait_for_leader");
  cluster.get_host(find_leader()).set_paused(true);
  simulator.run_for(1s);
  // Each client had four polls. Now each relay has.
  EXPECT_LT(count_requests("wait_for_leader") - poll_count, readers.size());
  EXPECT_LT(measure_change(), kWatchTimeout);
  for (const Reader& reader : readers) {
    ASSERT_TRUE(reader.holders.front()->has_lease());
    ASSERT_EQ(reader.holders.front()->get_notification_count(), 1);
  }
}

TEST_F(HeartbeatRelayTest, HandOverEndsNoLease) {
  while (readers.size() < 20) add_reader({file});
  wait_for_leases();
  const int index = find_leader();
  ASSERT_TRUE(simulator.run_task(
      cluster.get_host(index),
      cluster.find_node(index)->find_group_host()->hand_over_leaderships(kNoDeadline)));
  simulator.run_for(1s);
  for (const Reader& reader : readers) EXPECT_EQ(reader.count_expiries(), 0);
}

TEST_F(HeartbeatRelayTest, LockHolderSendsOneHeartbeatPerRenewal) {
  get_value(run_as_writer(writer->get_lock_manager().set_lock(
      file.inode_id, {.owner = 1, .type = LockType::kExclusive, .begin = 0, .end = 1})));
  simulator.run_for(10s);
  EXPECT_THAT(count_requests("confirm_sessions"), testing::AllOf(testing::Ge(9), testing::Le(11)));
}

TEST_F(HeartbeatRelayTest, RelayRefusesMalformedHeartbeatsAndNamesNoOtherClient) {
  add_reader({file}).host.set_paused(true);
  measure_change();
  const Peer relay = *writer->get_cluster_view().find_peer(cluster.find_node(0)->get_node_id());
  proto::ConfirmationRequest request;
  const auto send_heartbeat = [&] {
    return run_as_writer(
        writer->get_rpc_client().call(relay, kConfirmSessions, request, simulator.get_time() + 1s));
  };
  request.add_partition_ids(kPartitionId);
  EXPECT_TRUE(is_error(send_heartbeat(), ErrorCode::kInvalidArgument));
  request.set_client_id(1);
  EXPECT_TRUE(is_error(send_heartbeat(), ErrorCode::kInvalidArgument));
  request.add_revocation_sequences(0);
  request.add_revocation_sequences(0);
  request.add_partition_ids(kPartitionId);
  EXPECT_TRUE(is_error(send_heartbeat(), ErrorCode::kInvalidArgument));
  request.set_partition_ids(1, UINT32_MAX);
  const proto::ConfirmationResponse response = get_value(send_heartbeat());
  EXPECT_THAT(response.confirmed_partition_ids(), testing::IsEmpty());
  ASSERT_EQ(response.partitions_size(), 1);
  EXPECT_EQ(response.partitions(0).leader_id(), cluster.find_node(find_leader())->get_node_id());
  EXPECT_EQ(response.partitions(0).revocation_sequence(), 0);
  EXPECT_THAT(response.partitions(0).revoked_client_ids(), testing::IsEmpty());
}

class RelayUpgradeTest : public HeartbeatRelayTest {
 protected:
  RelayUpgradeTest() : HeartbeatRelayTest(make_options(2, kHeartbeatRelayFeature.version - 1)) {}
};

TEST_F(RelayUpgradeTest, ClientsAskTheLeadersUntilTheFinalization) {
  const Reader& reader = add_reader({file});
  for (int index = 0; index < cluster.get_node_count(); ++index) {
    cluster.crash_node(index);
    cluster.set_max_feature_version(index, kMaxFeatureVersion);
    get_value(cluster.start_node(index));
    measure_change();
    simulator.run_for(500ms);
  }
  wait_for_leases();
  EXPECT_EQ(count_requests("confirm_sessions"), 0);
  AdminContext context{writer->get_runtime(), writer->get_rpc_client(), writer->get_cluster_view(),
                       writer->get_group_client()};
  get_value(run_as_writer(finalize_upgrade(context, false, simulator.get_time() + 10s)));
  simulator.run_for(3s);
  const double update_count = count_requests("update_session");
  simulator.run_for(1s);
  EXPECT_EQ(count_requests("update_session"), update_count);
  measure_change();
  EXPECT_EQ(reader.count_expiries(), 0);
}

class RandomRelayFaultsTest : public HeartbeatRelayTest,
                              public testing::WithParamInterface<uint64_t> {
 protected:
  // With an odd seed, the relays are the nodes with the replicas.
  RandomRelayFaultsTest()
      : HeartbeatRelayTest(
            GetParam() % 2 == 0 ? make_options() : SimulatedCluster::Options{.node_count = 14},
            GetParam()) {}

  uint64_t draw_below(uint64_t bound) { return simulator.get_random_engine()() % bound; }

  Task<void> change_file_repeatedly() {
    while (true) {
      change_count += (co_await change_file()).has_value();
      co_await writer->get_runtime().sleep_for(draw_below(200) * 1ms);
    }
  }

  void inject_fault() {
    const Reader& reader = readers[draw_below(readers.size())];
    const std::array indexes{find_leader(), find_busiest_relay(),
                             static_cast<int>(draw_below(cluster.get_node_count()))};
    const int index = indexes[draw_below(indexes.size())];
    SimulatedHost& node = cluster.get_host(index);
    const std::string leader_name = cluster.get_host(indexes.front()).get_name();
    const std::array<std::function<void()>, 10> faults{
        [&] { cluster.crash_node(index); },
        [&] { node.set_paused(true); },
        [&] { node.set_network_delay(draw_below(400) * 1ms); },
        [&] { simulator.isolate_host(node.get_name()); },
        [&] { simulator.block_link(leader_name, node.get_name()); },
        [&] { reader.host.set_paused(true); },
        [&] { reader.host.set_network_delay(draw_below(400) * 1ms); },
        [&] { simulator.isolate_host(reader.host.get_name()); },
        [&] { simulator.block_link(leader_name, reader.host.get_name()); },
        [&] { simulator.block_link(reader.host.get_name(), leader_name); }};
    faults[draw_below(faults.size())]();
  }

  void heal_faults() {
    simulator.unblock_all_links();
    for (const Reader& reader : readers) {
      reader.host.set_paused(false);
      reader.host.set_network_delay(0s);
    }
    for (int index = 0; index < cluster.get_node_count(); ++index) {
      cluster.get_host(index).set_network_delay(0s);
      get_value(cluster.start_node(index));
    }
  }

  int change_count = 0;
};

INSTANTIATE_TEST_SUITE_P(Seed, RandomRelayFaultsTest, testing::ValuesIn(get_test_seeds(4)));

TEST_P(RandomRelayFaultsTest, NoLeaseOutlastsAnUnknownChange) {
  while (readers.size() < 6) add_reader({file});
  wait_for_leases();
  TaskScope scope(writer->get_runtime());
  scope.spawn(change_file_repeatedly());
  for (int round = 0; round < 20 && !HasFailure(); ++round) {
    for (uint64_t count = 1 + draw_below(4); count > 0; --count) inject_fault();
    simulator.run_for(draw_below(1500) * 1ms);
    heal_faults();
    simulator.run_for(draw_below(1500) * 1ms);
  }
  EXPECT_GT(change_count, 100);
  simulator.run_for(5s);
  wait_for_leases();
}

proto::ClusterMap make_map(NodeId node_count, NodeId member_count) {
  proto::ClusterMap map;
  proto::GroupRecord& group = *map.add_groups();
  for (NodeId node_id = 1; node_id <= node_count; ++node_id) {
    map.add_nodes()->set_node_id(node_id);
    if (node_id <= member_count) group.add_member_ids(node_id);
  }
  return map;
}

TEST(RelaySelectionTest, PrefersHealthyNodesWithoutReplicas) {
  EXPECT_THAT(select_relays(make_map(14, 14)), testing::SizeIs(14));
  EXPECT_THAT(select_relays(make_map(14, 9)), testing::ElementsAre(1, 2, 3, 10, 11, 12, 13, 14));
  proto::ClusterMap map = make_map(1000, 100);
  map.mutable_nodes(100)->set_state(proto::NODE_STATE_DOWN);
  map.mutable_nodes(101)->set_is_in_maintenance(true);
  const std::vector<NodeId> relay_ids = select_relays(map);
  EXPECT_THAT(relay_ids, testing::SizeIs(kMaxRelayCount));
  EXPECT_THAT(relay_ids, testing::Each(testing::Gt(102)));
}

}  // namespace
}  // namespace quorumfs
