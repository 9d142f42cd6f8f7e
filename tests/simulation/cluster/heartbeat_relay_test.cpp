// Leases are renewed through relays at a constant cost, survive the failure of a relay, and never
// outlast an unknown change.
#include <gmock/gmock.h>

#include "admin/upgrade.h"
#include "client/lock_manager.h"
#include "metadata/sessions/change_forwarder.h"
#include "metadata/sessions/revocation_log.h"
#include "metadata/state/partition.h"
#include "protocol/heartbeat_methods.h"
#include "protocol/relay_selection.h"
#include "protocol/session_methods.h"
#include "simulation/cluster/relay_fixture.h"

namespace quorumfs {
namespace {

using HeartbeatRelayTest = RelayFixture;

class ManyPartitionsRelayTest : public RelayFixture {
 protected:
  static constexpr PartitionId kPartitionCount = 64;

  ManyPartitionsRelayTest() : RelayFixture(make_relay_options(kPartitionCount)) {}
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

class RelayFaultTest : public RelayFixture, public testing::WithParamInterface<RelayFault> {};

INSTANTIATE_TEST_SUITE_P(Faults, RelayFaultTest,
                         testing::Values(RelayFault::kCrash, RelayFault::kPause, RelayFault::kDelay,
                                         RelayFault::kCutOffFromClient,
                                         RelayFault::kCutOffFromLeaders));

TEST_P(RelayFaultTest, ClientKeepsItsLeasesAndWriterDoesNotWait) {
  const Reader& reader = add_reader({file, {make_inode_id(1 - kPartitionId, 9), 1}});
  wait_for_leases();
  // Otherwise the leaders themselves could renew the leases.
  block_metadata_nodes(reader.host.get_name());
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
  simulator.unblock_all_links();
  simulator.run_for(4s);
  EXPECT_LT(measure_change(), 50ms);
  EXPECT_EQ(reader.count_expiries(), 0);
}

TEST_F(HeartbeatRelayTest, OnlyAFewWatchersAskTheLeaderWhileTheRelaysAreSlow) {
  const auto count_updates_beside_slow_relays = [&] {
    wait_for_leases();
    const auto set_delays = [&](Duration delay) {
      for (int index = kVoterCount; index < cluster.get_node_count(); ++index)
        cluster.get_host(index).set_network_delay(delay);
    };
    const double update_count = count_requests("update_session");
    set_delays(100ms);
    simulator.run_for(1s);
    set_delays(0s);
    return count_requests("update_session") - update_count;
  };
  while (readers.size() < kMaxDirectWatcherCount) add_reader({file});
  EXPECT_LE(count_updates_beside_slow_relays(), 14 * kMaxDirectWatcherCount);
  for (const Reader& reader : readers) ASSERT_EQ(reader.count_expiries(), 0);
  add_reader({file});
  // The response to the first request withdraws the permission.
  EXPECT_LE(count_updates_beside_slow_relays(), kMaxDirectWatcherCount);
}

TEST_F(HeartbeatRelayTest, WatcherOfAChangingFileAsksTheLeaderWithoutWaitingForARefusal) {
  const Reader& reader = add_reader({file});
  reader.holders.front()->update_delay = 100ms;
  // A relay is not late yet, but its refusal and the request to the leader exceed the lease.
  reader.host.set_network_delay(25ms);
  cluster.get_host(find_leader()).set_link_delay(reader.host, 85ms);
  for (int index = kVoterCount; index < cluster.get_node_count(); ++index)
    cluster.get_host(index).set_link_delay(reader.host, 30ms);
  TaskScope scope(writer->get_runtime());
  const auto start_changes = [&](Duration duration) {
    for (; duration > 0s; duration -= 20ms, simulator.run_for(20ms))
      scope.spawn(expect_success(change_file()));
  };
  start_changes(1s);
  reader.holders.front()->reset_expiry_count();
  start_changes(2s);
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
    // The relays forward the change.
    reader.holders.front()->update_delay = 1min;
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
  block_metadata_nodes(reader.host.get_name());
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
    ASSERT_EQ(reader.holders.front()->changes.size(), 1);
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

class DirectHeartbeatTest : public RelayFixture,
                            public testing::WithParamInterface<FeatureVersion> {
 protected:
  DirectHeartbeatTest() : RelayFixture(make_relay_options(2, GetParam())) {}
};

INSTANTIATE_TEST_SUITE_P(Version, DirectHeartbeatTest,
                         testing::Values(kHeartbeatRelayFeature.version - 1, kMaxFeatureVersion));

TEST_P(DirectHeartbeatTest, LeaseThatWasRenewedDuringATimeoutCoversTheNextChange) {
  const Reader& reader = add_reader({file});
  wait_for_leases();
  LeaseHolder& holder = *reader.holders.front();
  holder.update_delay = 1min;
  TaskScope scope(writer->get_runtime());
  scope.spawn(expect_success(change_file()));
  simulator.run_for(kWatchTimeout - 10ms);
  simulator.isolate_host(reader.host.get_name());
  ASSERT_TRUE(simulator.run_until([&] { return scope.get_task_count() == 0; }, 20ms));
  ASSERT_TRUE(holder.has_lease());
  EXPECT_LT(measure_change(), kWatchTimeout);
  EXPECT_FALSE(holder.has_lease());
  EXPECT_LT(measure_change(), 50ms);
}

TEST_P(DirectHeartbeatTest, WatcherThatHasTimedOutRenewsNothingUntilItRegistersAgain) {
  const Reader& reader = add_reader({file});
  wait_for_leases();
  SessionSet& sessions = reader.client->get_session_set();
  const uint64_t registration_id = sessions.get_registration_id(kPartitionId);
  reader.holders.front()->update_delay = kWatchTimeout + 20ms;
  measure_change();
  // The acknowledgement arrives in this time.
  simulator.run_for(40ms);
  EXPECT_NE(get_value(simulator.run_task(reader.host, sessions.confirm_session(kPartitionId)))
                .registration_id,
            registration_id);
  wait_for_leases();
}

class RelayUpgradeTest : public RelayFixture {
 protected:
  RelayUpgradeTest() : RelayFixture(make_relay_options(2, kHeartbeatRelayFeature.version - 1)) {}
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

class RandomRelayFaultsTest : public RelayFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  // With an odd seed, the relays are the nodes with the replicas.
  RandomRelayFaultsTest()
      : RelayFixture(GetParam() % 2 == 0 ? make_relay_options()
                                         : SimulatedCluster::Options{.node_count = 14},
                     GetParam()) {}

  uint64_t draw_below(uint64_t bound) { return simulator.get_random_engine()() % bound; }

  Task<void> change_file_repeatedly() {
    while (true) {
      const bool is_write = draw_below(2) == 0;
      const Result<void> result =
          co_await (is_write ? write_byte(*writer, draw_below(100)) : change_file());
      change_count += result.has_value();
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
  // With the larger count, the relays also forward the changes.
  const size_t reader_count = GetParam() % 4 < 2 ? 6 : ChangeForwarder::kMinWatcherCount + 6;
  while (readers.size() < reader_count) add_reader({file});
  wait_for_leases();
  TaskScope scope(writer->get_runtime());
  for (int index = 0; index < 2; ++index) scope.spawn(change_file_repeatedly());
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
