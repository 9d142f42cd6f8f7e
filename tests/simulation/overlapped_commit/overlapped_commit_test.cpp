// Crashes a writer at chosen points of an overlapped commit, on 9 metadata and 14 storage nodes.
#include <gmock/gmock.h>

#include "common/stripe_geometry.h"
#include "support/result_assertions.h"
#include "support/simulated_cluster.h"

namespace quorumfs {
namespace {

constexpr int kFirstStorageIndex = 9;
constexpr int kNodeCount = kFirstStorageIndex + kShardCount;

struct Scenario {
  explicit Scenario(bool is_overlapped) {
    simulator.get_network_options().latency = 700us;
    ClientOptions options;
    options.data_path.use_overlapped_commit = is_overlapped;
    writer = cluster.connect_client("writer", options);
    reader = cluster.connect_client("reader");
    handle = get_value(simulator.run_task(writer_host, writer->create_file(kRootInodeId, "log",
                                                                           CreateMode::kExclusive)))
                 .handle;
    // The first write to a segment learns the fence tokens.
    get_value(append_text(*writer, "a"));
    simulator.run_for(1s);
  }

  Result<WriteResult> append_text(Client& client, std::string_view text) {
    return simulator.run_task(&client == writer.get() ? writer_host : reader_host,
                              client.write_file(handle, kAppendOffset, Buffer::copy_from(text)));
  }

  Result<std::string> read_text() {
    return simulator.run_task(reader_host, reader->read_file(handle, 0, 100))
        .map([](const Buffer& buffer) { return std::string(buffer.get_view()); });
  }

  // The writer reaches only the first `shard_count` storage nodes.
  void limit_shard_count(int shard_count) {
    for (int i = kFirstStorageIndex + shard_count; i < kNodeCount; ++i) {
      simulator.block_link("writer", cluster.get_host(i).get_name());
    }
  }

  void crash_writer_during_append(int shard_count) {
    limit_shard_count(shard_count);
    std::optional<Result<WriteResult>> result;
    {
      TaskScope scope(writer_host);
      scope.spawn(detail::store_result(
          writer->write_file(handle, kAppendOffset, Buffer::copy_from("b")), result));
      simulator.run_until([&] { return result.has_value(); }, 20ms);
    }
    EXPECT_EQ(result && *result, shard_count >= kWriteQuorum);
    writer.reset();
  }

  uint64_t get_send_count() {
    uint64_t send_count = writer_host.get_send_count();
    for (int i = 0; i < kNodeCount; ++i) send_count += cluster.get_host(i).get_send_count();
    return send_count;
  }

  Simulator simulator{1};
  SimulatedCluster cluster{simulator,
                           {.node_count = kNodeCount, .metadata_node_count = kFirstStorageIndex}};
  SimulatedHost& writer_host = simulator.get_host("writer");
  SimulatedHost& reader_host = simulator.get_host("reader");
  std::unique_ptr<Client> writer;
  std::unique_ptr<Client> reader;
  FileHandle handle;
};

struct WriteCost {
  double seconds = 0;
  double send_count = 0;
};

// Returns the means of a write, in virtual time.
WriteCost measure_writes(bool is_overlapped, Duration interval) {
  constexpr int kWriteCount = 500;
  Scenario scenario(is_overlapped);
  const uint64_t initial_send_count = scenario.get_send_count();
  WriteCost cost;
  for (int i = 0; i < kWriteCount; ++i) {
    const TimePoint start_time = scenario.simulator.get_time();
    EXPECT_EQ(get_value(scenario.append_text(*scenario.writer, "b")).offset, i + 1);
    cost.seconds += to_seconds(scenario.simulator.get_time() - start_time) / kWriteCount;
    scenario.simulator.run_for(interval);
  }
  cost.send_count =
      static_cast<double>(scenario.get_send_count() - initial_send_count) / kWriteCount;
  fmt::print("is_overlapped={} interval_ms={}: {:.2f} ms, {:.1f} sends\n", is_overlapped,
             interval / 1ms, cost.seconds * 1000, cost.send_count);
  return cost;
}

TEST(OverlappedCommitTest, SavesShardRound) {
  for (const Duration interval : {0ms, 10ms}) {
    EXPECT_LT(measure_writes(true, interval).seconds,
              measure_writes(false, interval).seconds - to_seconds(1ms));
  }
}

TEST(OverlappedCommitTest, UnconfirmedWriteSurvivesTwoRolledBackDisks) {
  Scenario scenario(true);
  std::map<int, SimulatedDisk::Contents> old_contents;
  for (const int index : {kFirstStorageIndex, kFirstStorageIndex + 1}) {
    old_contents[index] = scenario.cluster.get_host(index).get_disk().copy_durable_contents();
  }
  scenario.crash_writer_during_append(kWriteQuorum);
  for (auto& [index, contents] : old_contents) {
    scenario.cluster.crash_node(index);
    scenario.cluster.get_host(index).get_disk().restore_contents(std::move(contents));
  }
  for (const auto& [index, contents] : old_contents) get_value(scenario.cluster.start_node(index));
  EXPECT_EQ(get_value(scenario.read_text()), "ab");
}

TEST(OverlappedCommitTest, SettlementAbortsWriteWithNineShards) {
  Scenario scenario(true);
  scenario.crash_writer_during_append(9);
  EXPECT_EQ(get_value(scenario.append_text(*scenario.reader, "c")).offset, 1);
  EXPECT_EQ(get_value(scenario.read_text()), "ac");
}

TEST(OverlappedCommitTest, SettlementRebuildsWriteWithTenShards) {
  Scenario scenario(true);
  scenario.crash_writer_during_append(10);
  EXPECT_EQ(get_value(scenario.simulator.run_task(scenario.reader_host,
                                                  scenario.reader->get_attributes(scenario.handle)))
                .size,
            2);
  scenario.cluster.crash_node(kFirstStorageIndex);
  scenario.cluster.crash_node(kFirstStorageIndex + 1);
  EXPECT_EQ(get_value(scenario.read_text()), "ab");
}

// The next two tests show where the overlapped commit is less available than the sequential one.
class AvailabilityTest : public testing::TestWithParam<bool> {
 protected:
  const bool is_overlapped = GetParam();
  Scenario scenario{is_overlapped};
};

INSTANTIATE_TEST_SUITE_P(IsOverlapped, AvailabilityTest, testing::Bool());

TEST_P(AvailabilityTest, OneStoppedNodeLeavesNineShardsUndecidable) {
  scenario.crash_writer_during_append(9);
  scenario.cluster.crash_node(kNodeCount - 1);
  scenario.simulator.run_for(30s);
  const Result<WriteResult> result = scenario.append_text(*scenario.reader, "c");
  EXPECT_TRUE(is_overlapped ? is_error(result, ErrorCode::kUnavailable) : is_ok(result));
  EXPECT_EQ(scenario.read_text().has_value(), !is_overlapped);
  get_value(scenario.cluster.start_node(kNodeCount - 1));
  EXPECT_EQ(get_value(scenario.read_text()), is_overlapped ? "a" : "ac");
}

TEST_P(AvailabilityTest, TwoStoppedAndTwoLostNodesLeaveAcknowledgedWriteUndecidable) {
  scenario.crash_writer_during_append(kWriteQuorum);
  const std::array indexes{kFirstStorageIndex, kFirstStorageIndex + 1, kNodeCount - 2,
                           kNodeCount - 1};
  for (const int index : indexes) scenario.cluster.crash_node(index);
  EXPECT_EQ(scenario.read_text().has_value(), !is_overlapped);
  for (const int index : indexes) get_value(scenario.cluster.start_node(index));
  EXPECT_EQ(get_value(scenario.read_text()), "ab");
}

}  // namespace
}  // namespace quorumfs
