// Concurrent writes and reads under random faults. FakeStorageNode checks that no offset of a
// fragment receives two values.
#include <gtest/gtest.h>

#include "simulation/data_path/fake_cluster.h"
#include "support/result_assertions.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

class FaultRun {
 public:
  explicit FaultRun(uint64_t seed)
      : cluster_(14 + seed % 20, {.segment_bytes = 1 << 20, .read_cache_bytes = 1 << 20}, seed) {}

  void run() {
    TaskScope workers(cluster_.client_host);
    for (int i = 0; i < 4; ++i) workers.spawn(write_and_read());
    for (int round = 0; round < 8; ++round) inject_faults();
    // Cancels the workers, and then the DataPath, at arbitrary suspension points.
    workers.cancel_all();
    cluster_.restart_client();
    cluster_.simulator.run_for(1s);
    ASSERT_GT(writes_.size(), 100);
    for (const auto& [data, extents] : writes_) {
      ASSERT_TRUE(get_value(cluster_.read_data(extents)) == data);
    }
  }

 private:
  uint64_t draw_below(uint64_t bound) { return cluster_.client_host.get_random_below(bound); }

  // Impairs up to 4 nodes for up to 2 s.
  void inject_faults() {
    std::set<FakeStorageNode*> stopped_nodes;
    const uint64_t impaired_count = draw_below(5);
    for (uint64_t i = 0; i < impaired_count; ++i) {
      FakeStorageNode& node = *cluster_.nodes[draw_below(cluster_.nodes.size())];
      const uint64_t kind = draw_below(4);
      if (kind == 0) node.host.set_paused(true);
      if (kind == 1) node.disk_delay = 1ms * draw_below(2000);
      if (kind == 2) node.write_error = ErrorCode::kIoError;
      if (kind == 3 && stopped_nodes.insert(&node).second) node.stop();
    }
    cluster_.simulator.run_for(1ms * draw_below(2000));
    for (const auto& node : cluster_.nodes) {
      node->host.set_paused(false);
      node->disk_delay = 100us;
      node->write_error.reset();
      if (stopped_nodes.contains(node.get())) node->start();
    }
    cluster_.map.set_epoch(cluster_.map.epoch() + draw_below(2));
    cluster_.publish_map();
    cluster_.simulator.run_for(500ms);
  }

  Task<void> write_and_read() {
    Runtime& runtime = cluster_.client_host;
    while (true) {
      const std::string data =
          cluster_.generate_data(1 + draw_below(draw_below(30) ? 20'000 : 400'000));
      const Deadline deadline = runtime.get_time() + FakeCluster::kWriteTimeout;
      const Result<Extents> extents =
          co_await cluster_.data_path->write_data(Buffer::copy_from(data), deadline);
      EXPECT_LE(runtime.get_time(), deadline);
      if (extents) {
        EXPECT_GE(cluster_.count_durable_shards(extents->front()), kWriteQuorum);
        writes_.emplace_back(data, *extents);
      } else {
        EXPECT_TRUE(is_error(extents, ErrorCode::kUnavailable));
      }
      if (!writes_.empty()) co_await read_random_range();
      co_await runtime.sleep_for(1ms * draw_below(100));
    }
  }

  Task<void> read_random_range() {
    const auto [data, extents] =
        writes_[writes_.size() - 1 - draw_below(std::min(writes_.size(), 20ul))];
    const uint64_t offset = draw_below(data.size());
    const uint64_t length = 1 + draw_below(data.size() - offset);
    // Faults end and return, but within a minute 10 holders of the stripe answer together.
    const Result<Buffer> bytes = co_await cluster_.data_path->read_data(
        extents, offset, length, cluster_.client_host.get_time() + 1min);
    EXPECT_TRUE(is_ok(bytes));
    EXPECT_TRUE(bytes && bytes->get_view() == data.substr(offset, length));
  }

  FakeCluster cluster_;
  std::vector<std::pair<std::string, Extents>> writes_;
};

TEST(DataPathFaultTest, AcknowledgedDataIsDurableAndReadable) {
  for (const uint64_t seed : get_test_seeds(20)) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    FaultRun(seed).run();
  }
}

}  // namespace
}  // namespace quorumfs
