// The completeness of replica copies.
#include "replicated_cluster.h"
#include "replication/snapshot_page.h"
#include "simulation/simulated_store.h"

namespace quorumfs {
namespace {

// Its ascending scans omit the keys in [omitted_begin, omitted_end), and report success.
class OmittingSnapshot final : public KeyValueSnapshot {
 public:
  OmittingSnapshot(const KeyValueSnapshot& snapshot, std::string omitted_begin,
                   std::string omitted_end)
      : snapshot_(snapshot),
        omitted_begin_(std::move(omitted_begin)),
        omitted_end_(std::move(omitted_end)) {}

  Result<std::optional<std::string>> get(std::string_view key) const override {
    return snapshot_.get(key);
  }
  Result<void> scan(std::string_view begin, std::string_view end,
                    const Visitor& visitor) const override {
    return snapshot_.scan(begin, end, [&](std::string_view key, std::string_view value) {
      return (key >= omitted_begin_ && key < omitted_end_) || visitor(key, value);
    });
  }
  Result<void> scan_descending(std::string_view begin, std::string_view end,
                               const Visitor& visitor) const override {
    return snapshot_.scan_descending(begin, end, visitor);
  }

 private:
  const KeyValueSnapshot& snapshot_;
  const std::string omitted_begin_;
  const std::string omitted_end_;
};

TEST(ReplicaCopyTest, PageOfAScanThatOmitsRecordsIsRefused) {
  const auto data = std::make_shared<SimulatedStoreData>();
  data->current = {{"o", ""}, {"p1", "a"}, {"p2", "b"}, {"p3", "c"}, {"p4", "d"}, {"q", ""}};
  const auto store = open_simulated_store(data, nullptr, nullptr);
  const auto snapshot = store->create_snapshot();
  EXPECT_EQ(get_value(read_snapshot_page(*snapshot, "p", {}, 1000)).digest().record_count(), 4);
  for (const size_t page_bytes : {20, 1000}) {
    for (const auto& [begin, end] :
         {std::pair("p1", "p2"), {"p2", "p3"}, {"p3", "q"}, {"p", "q"}}) {
      EXPECT_TRUE(
          is_error(read_snapshot_page(OmittingSnapshot(*snapshot, begin, end), "p", {}, page_bytes),
                   ErrorCode::kCorruption))
          << begin << " to " << end;
    }
  }
}

TEST(ReplicaCopyTest, RecopiedLeaderAndFollowerHaveAllRecordsAfterAPowerLoss) {
  for (const Duration crash_delay : {0ms, 5ms, 50ms, 500ms, 5000ms}) {
    ReplicatedCluster cluster;
    cluster.insert_keys(400);
    for (const NodeId node_id : {cluster.find_leader(), cluster.get_followers().front()}) {
      const Records expected = cluster.read_records(cluster.find_leader());
      ASSERT_TRUE(is_ok(cluster.call_node(node_id, kRecopyReplica, {})));
      cluster.simulator.run_for(crash_delay);
      if (crash_delay == 5s)
        EXPECT_EQ(cluster.get_metric(node_id, "raft_installed_snapshots_total"), 1);
      cluster.crash_node(node_id);
      ASSERT_TRUE(is_ok(cluster.start_node(node_id)));
      ASSERT_TRUE(cluster.wait_until_converged());
      EXPECT_TRUE(cluster.read_records(node_id) == expected);
    }
  }
}

TEST(ReplicaCopyTest, RecopyWithoutAQuorumIsRefused) {
  ReplicatedCluster cluster;
  cluster.insert_keys(5);
  ASSERT_TRUE(cluster.wait_until_converged());
  const Records expected = cluster.read_records(9);
  for (NodeId node_id = 1; node_id <= 5; ++node_id) cluster.crash_node(node_id);
  EXPECT_FALSE(cluster.call_node(9, kRecopyReplica, {}));
  cluster.simulator.run_for(10s);
  EXPECT_TRUE(cluster.read_records(9) == expected);
}

}  // namespace
}  // namespace quorumfs
