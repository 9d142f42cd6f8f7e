// The bytes that reads fetch beside slow nodes, and the queues of busy nodes.
#include <gtest/gtest.h>

#include <list>

#include "protocol/storage_methods.h"
#include "simulation/data_path/fake_cluster.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

constexpr uint64_t kShardDataLength = get_shard_data_length(kMaxStripeLength);

class ReadCongestionTest : public testing::Test {
 protected:
  // Another client, on its own host.
  struct Reader {
    Reader(FakeCluster& cluster, const std::string& name)
        : host(cluster.simulator.get_host(name)),
          rpc_client(host, host.get_network()),
          data_path(host, rpc_client, cluster.view, cluster.directory, {.read_cache_bytes = 0}),
          tasks(host) {}

    SimulatedHost& host;
    RpcClient rpc_client;
    DataPath data_path;
    uint64_t read_bytes = 0;
    TaskScope tasks;
  };

  ReadCongestionTest() { cluster.simulator.run_for(1s); }

  FakeStorageNode& get_holder(int index) {
    return cluster.get_holder(extents[0].segment_id(), index);
  }
  uint64_t get_read_bytes() { return cluster.sum_over_nodes(&FakeStorageNode::read_bytes); }
  bool has_expected_range(uint64_t offset, uint64_t length) {
    return get_value(cluster.read_range(extents, offset, length)) == data.substr(offset, length);
  }

  void limit_node_links(double bytes_per_second) {
    for (const auto& node : cluster.nodes)
      node->host.get_outbound_link().set_limits({.bytes_per_second = bytes_per_second});
  }

  Reader& start_reader(uint64_t length, int concurrency = 1) {
    Reader& reader = readers.emplace_back(cluster, fmt::format("reader{}", readers.size()));
    for (int i = 0; i < concurrency; ++i) reader.tasks.spawn(read_repeatedly(reader, length));
    return reader;
  }

  Task<void> read_repeatedly(Reader& reader, uint64_t length) {
    while (true) {
      const Deadline deadline = reader.host.get_time() + FakeCluster::kReadTimeout;
      const Result<Buffer> bytes =
          co_await reader.data_path.read_data(extents, 0, length, deadline);
      EXPECT_TRUE(is_ok(bytes));
      if (!bytes) co_return;
      reader.read_bytes += length;
    }
  }

  FakeCluster cluster{kShardCount, {.use_avoidance = false}};
  const std::string data = cluster.generate_data(kMaxStripeLength);
  const Extents extents = get_value(cluster.write_data(data));
  std::list<Reader> readers;
};

TEST_F(ReadCongestionTest, SilentShardCostsOnlyItsOwnRange) {
  get_holder(3).host.set_paused(true);
  constexpr uint64_t kLength = 3 * kShardDataLength + 10 * kCellDataLength;
  EXPECT_TRUE(has_expected_range(0, kLength));
  // Shards 0 to 2 already have the ten cells.
  EXPECT_EQ(get_read_bytes(), 3 * get_shard_length(kMaxStripeLength) + 7 * 10 * kCellLength);
  EXPECT_LT(cluster.last_latency, 10ms);
}

TEST_F(ReadCongestionTest, SequentialReaderOfASilentShardFetchesEachCellOnce) {
  get_holder(0).host.set_paused(true);
  constexpr uint64_t kLength = 32 * kCellDataLength;
  for (uint64_t offset = 0; offset < data.size(); offset += kLength)
    EXPECT_TRUE(has_expected_range(offset, std::min(kLength, data.size() - offset)));
  EXPECT_LT(get_read_bytes(), 1.1 * kMaxStripeLength);
}

TEST_F(ReadCongestionTest, NodeThatStillAnswersAddsATenthToTheBytes) {
  constexpr uint64_t kLength = 32 * kCellDataLength;
  constexpr int kReadCount = 400;
  for (const auto& node : cluster.nodes) node->disk_delay = 60ms;
  for (int i = 0; i < kReadCount; ++i) {
    get_holder(0).disk_delay = i % 4 == 0 ? 300ms : 60ms;
    EXPECT_TRUE(has_expected_range(0, kLength));
  }
  EXPECT_GT(cluster.get_metric("client_hedged_reads_total"), 1);
  EXPECT_LT(get_read_bytes(), 1.15 * kReadCount * kLength);
}

TEST_F(ReadCongestionTest, ClientWithManyRequestsGetsNoLargerShareOfABusyNode) {
  limit_node_links(25e6);
  for (int i = 0; i < 20; ++i) start_reader(kShardDataLength);
  const Reader& greedy_reader = start_reader(kShardDataLength, /*concurrency=*/12);
  cluster.simulator.run_for(20s);
  EXPECT_LT(greedy_reader.read_bytes, 2 * readers.front().read_bytes);
}

TEST_F(ReadCongestionTest, SmallReadsAndWritesOvertakeTheQueueOfAStorm) {
  limit_node_links(25e6);
  // A round of the queue takes 2 s.
  for (int i = 0; i < 120; ++i) start_reader(kMaxStripeLength);
  cluster.simulator.run_for(3s);
  for (int i = 0; i < 3; ++i) {
    EXPECT_TRUE(has_expected_range(0, 13'000));
    EXPECT_LT(cluster.last_latency, 500ms);
    EXPECT_TRUE(is_ok(cluster.write_data("record")));
  }
}

TEST_F(ReadCongestionTest, PausedClientsDoNotBlockABusyNode) {
  limit_node_links(25e6);
  for (int i = 0; i < 30; ++i) start_reader(kShardDataLength);
  cluster.simulator.run_for(1s);
  for (Reader& reader : readers) reader.host.set_paused(true);
  EXPECT_TRUE(has_expected_range(0, kShardDataLength));
}

TEST_F(ReadCongestionTest, StormOnNodesWithoutFlowControlFailsNoRead) {
  limit_node_links(25e6);
  for (const auto& node : cluster.nodes) node->has_flow_control = false;
  for (int i = 0; i < 60; ++i) start_reader(kMaxStripeLength);
  cluster.simulator.run_for(5s);
  uint64_t read_bytes = 0;
  for (const Reader& reader : readers) read_bytes += reader.read_bytes + kMaxStripeLength;
  EXPECT_LT(get_read_bytes(), 1.25 * read_bytes);
}

TEST_F(ReadCongestionTest, RequestWithoutFlowControlGetsDataFromABusyNode) {
  limit_node_links(25e6);
  for (int i = 0; i < 60; ++i) start_reader(kShardDataLength);
  cluster.simulator.run_for(1s);
  proto::ReadFragmentRequest request;
  request.set_segment_id(extents[0].segment_id());
  *request.mutable_ranges() = RangeSet(Range{0, kShardDataLength}).to_proto();
  const Peer peer{get_holder(0).host.get_name() + ":1"};
  const auto response = get_value(cluster.simulator.run_task(
      cluster.client_host,
      cluster.rpc_client.call_with_payload(peer, kReadFragment, request, {}, kNoDeadline)));
  EXPECT_EQ(response.payload.size(), kShardDataLength);
  EXPECT_EQ(response.message.ByteSizeLong(), 0);
}

}  // namespace
}  // namespace quorumfs
