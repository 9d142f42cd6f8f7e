// A client that cannot reach a leader which the other members still follow.
#include "client_fixture.h"

namespace quorumfs {
namespace {

class LeaderRouteTest : public ClientFixture {
 protected:
  LeaderRouteTest() {
    simulator.run_for(5s);
    for (int i = 0; i < 3; ++i) get_value(append_text(*first, "a"));
    for (const int index : cluster.get_leader_indexes()) {
      simulator.block_both_directions("first", cluster.get_host(index).get_name());
    }
  }

  Result<WriteResult> overwrite_text(std::string_view text) {
    return run(*first, first->write_file(file, 0, Buffer::copy_from(text)));
  }

  double count_route_probes() {
    return cluster.sum_metric("rpc_requests_total{method=\"get_leader_time\"}");
  }
};

TEST_F(LeaderRouteTest, ClientWritesThroughAFollowerUntilTheLeaderIsReachable) {
  ASSERT_TRUE(is_ok(append_text(*first, "b")));
  EXPECT_EQ(read_text(*first), "aaab");
  for (int i = 0; i < 20; ++i) {
    ASSERT_TRUE(is_ok(overwrite_text("c")));
    simulator.run_for(1s);
  }
  EXPECT_EQ(read_text(*second), "caab");

  simulator.unblock_all_links();
  simulator.run_for(5s);
  EXPECT_TRUE(is_ok(overwrite_text("d")));
  simulator.run_for(1s);
  const double probe_count = count_route_probes();
  EXPECT_GT(probe_count, 0);
  EXPECT_TRUE(is_ok(overwrite_text("e")));
  EXPECT_EQ(count_route_probes(), probe_count);
}

class FirstWriteRouteTest : public ClientFixture {
 protected:
  FirstWriteRouteTest()
      : ClientFixture({.node_count = kMetadataNodeCount + kStorageNodeCount,
                       .metadata_node_count = kMetadataNodeCount,
                       .partition_count = 4}) {}
};

TEST_F(FirstWriteRouteTest, ClientWithoutASegmentWritesAlthoughItCannotReachTwoOtherLeaders) {
  simulator.run_for(15s);
  std::vector<int> blocked_indexes;
  for (int index = 0; index < kMetadataNodeCount; ++index) {
    for (const PartitionId partition_id : {1, 2}) {
      if (cluster.find_node(index)->find_group_host()->find_replica(partition_id)->is_leader())
        blocked_indexes.push_back(index);
    }
  }
  ASSERT_EQ(blocked_indexes.size(), 2);
  int refusal_count = 0;
  for (int client_index = 0; client_index < 40; ++client_index) {
    const std::string name = fmt::format("job{}", client_index);
    const std::unique_ptr<Client> client = cluster.connect_client(name);
    for (const int index : blocked_indexes) {
      simulator.block_both_directions(name, cluster.get_host(index).get_name());
    }
    const auto result = run(*client, client->write_file(file, 0, Buffer::copy_from("a")));
    EXPECT_TRUE(result || has_error(result, ErrorCode::kOverloaded));
    refusal_count += !result;
  }
  EXPECT_EQ(refusal_count, 0);
}

TEST_F(LeaderRouteTest, PausedRelayDoesNotDeliverTheMutationOfADeadClient) {
  for (int i = 0; i < 2; ++i) ASSERT_TRUE(is_ok(overwrite_text("b")));
  SimulatedHost* relay_host = nullptr;
  for (int index = 0; index < kMetadataNodeCount; ++index) {
    SimulatedHost& host = cluster.get_host(index);
    if (!simulator.is_link_blocked("first", host.get_name()) &&
        host.get_metrics().get_values()["rpc_requests_total{method=\"commit\"}"] > 0) {
      relay_host = &host;
    }
  }
  ASSERT_NE(relay_host, nullptr);
  relay_host->set_paused(true);
  {
    std::optional<Result<WriteResult>> result;
    TaskScope scope(first->get_runtime());
    scope.spawn(
        detail::store_result(first->write_file(file, 0, Buffer::copy_from("late")), result));
    simulator.run_for(50ms);
    ASSERT_FALSE(result.has_value());
    simulator.isolate_host("first");
  }
  first.reset();
  simulator.run_for(2s);
  relay_host->set_paused(false);
  simulator.run_for(1s);
  EXPECT_EQ(read_text(*second), "baa");
}

using UnreachableSuccessorTest = ClientFixture;

TEST_F(UnreachableSuccessorTest, FirstWriteAfterTheHandOverSucceeds) {
  simulator.run_for(5s);
  const auto overwrite_text = [&] {
    return run(*first, first->write_file(file, 0, Buffer::copy_from("a")));
  };
  const auto find_leader_index = [&] {
    const std::vector<int> indexes = cluster.get_leader_indexes();
    const auto found = std::ranges::find_if(indexes, [&](int index) {
      return cluster.find_node(index)
          ->find_group_host()
          ->find_replica(get_inode_partition(file.inode_id))
          ->is_leader();
    });
    return indexes.at(found - indexes.begin());
  };
  for (int i = 0; i < 2; ++i) ASSERT_TRUE(is_ok(overwrite_text()));
  const int index = find_leader_index();
  ASSERT_TRUE(simulator.run_task(
      cluster.get_host(index),
      cluster.find_node(index)->find_group_host()->hand_over_leaderships(kNoDeadline)));
  simulator.run_for(5s);
  simulator.block_both_directions("first", cluster.get_host(find_leader_index()).get_name());
  EXPECT_TRUE(is_ok(overwrite_text()));
  // Without an open connection to the successor, the commit would be refused then.
  EXPECT_LT(elapsed, 1s);
}

}  // namespace
}  // namespace quorumfs
