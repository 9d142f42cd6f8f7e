#include <deque>

#include "metadata_cluster.h"
#include "replication/hot_read_pacer.h"

namespace quorumfs {
namespace {

constexpr char kPacedCounter[] = "raft_paced_reads_total";

// The reads go to the leader, and is_long_running disables hedges, so one node serves all of them.
class HotFileTest : public testing::Test, public MetadataCluster {
 protected:
  Task<uint64_t> read_size(int client_index, proto::InodeAttributes file) {
    MetadataClient& client = get_client(client_index);
    const auto response = co_await client.group_client.call(
        get_inode_partition(file.inode_id()), kReadExtents, make_extent_query(file),
        client.host.get_time() + 2s, {.is_read_only = true, .is_long_running = true});
    co_return get_value(response).pages(0).attributes().size();
  }

  Task<void> read_forever(int client_index) {
    while (true) {
      const uint64_t min_size = acknowledged_size;
      EXPECT_GE(co_await read_size(client_index, hot_file), min_size);
      ++read_count;
    }
  }

  Task<void> append_forever() {
    while (true) {
      acknowledged_size = get_value(co_await get_client(1).mutate(
                                        make_append(hot_file, make_extent(10, acknowledged_size))))
                              .size();
      co_await get_client(1).host.sleep_for(10ms);
    }
  }

  void start_readers(int reader_count) {
    for (int index = 2; index < 2 + reader_count; ++index) {
      readers.emplace_back(get_client(index).host).spawn(read_forever(index));
    }
  }

  // Returns the reads per second of simulated time, once the pacer has seen the current load.
  int measure_read_rate() {
    simulator.run_for(3 * HotReadPacer::kPeriod);
    read_count = 0;
    simulator.run_for(200ms);
    return 5 * read_count;
  }

  const int max_rate = static_cast<int>(ReplicationOptions().max_hot_reads_per_second);
  const proto::InodeAttributes hot_file = mutate_inode(make_create(kRootInodeId, "hot"));
  const proto::InodeAttributes other_file = mutate_inode(make_create(kRootInodeId, "other"));
  uint64_t acknowledged_size = 0;
  int read_count = 0;
  std::deque<TaskScope> readers;
  TaskScope writer{get_client(1).host};
};

TEST_F(HotFileTest, ReadsArePacedOnlyBesideWritesAndSeeEveryAcknowledgedWrite) {
  start_readers(HotReadPacer::kMinHotConnectionCount + 8);
  writer.spawn(append_forever());
  EXPECT_NEAR(measure_read_rate(), max_rate, 0.1 * max_rate);
  EXPECT_GT(get_metric(kPacedCounter), 0);
  writer.cancel_all();
  EXPECT_GT(measure_read_rate(), 5 * max_rate);
}

TEST_F(HotFileTest, LookupsAndOtherFilesAreNotPaced) {
  start_readers(HotReadPacer::kMinHotConnectionCount + 8);
  writer.spawn(append_forever());
  measure_read_rate();
  const TimePoint start_time = simulator.get_time();
  EXPECT_EQ(run(get_client().look_up(kRootInodeId, "hot")), hot_file.inode_id());
  EXPECT_EQ(run(read_size(0, other_file)), 0);
  const TimePoint hot_start_time = simulator.get_time();
  EXPECT_GT(run(read_size(0, hot_file)), 0);
  EXPECT_LT(5 * (hot_start_time - start_time), simulator.get_time() - hot_start_time);
}

TEST_F(HotFileTest, FewReadersAreNotPaced) {
  start_readers(HotReadPacer::kMinHotConnectionCount - 1);
  writer.spawn(append_forever());
  EXPECT_GT(measure_read_rate(), 5 * max_rate);
  EXPECT_EQ(get_metric(kPacedCounter), 0);
}

TEST(HotReadPacerTest, DelayIsBoundedAndEndsWithTheReadersOrARateOfZero) {
  Simulator simulator(1);
  SimulatedHost& host = simulator.get_host("node");
  uint64_t write_count = 0;
  HotReadPacer pacer(host, /*max_reads_per_second=*/1000, [&] { return ++write_count; });
  HotReadPacer disabled_pacer(host, /*max_reads_per_second=*/0, [&] { return ++write_count; });
  for (uint64_t connection_id = 1; connection_id <= 1000; ++connection_id) {
    EXPECT_LE(pacer.reserve_slot(7, connection_id), HotReadPacer::kMaxDelay);
    EXPECT_EQ(pacer.reserve_slot(0, connection_id), 0s);
    EXPECT_EQ(disabled_pacer.reserve_slot(7, connection_id), 0s);
  }
  EXPECT_GT(pacer.reserve_slot(7, 1), HotReadPacer::kMaxDelay / 2);
  simulator.run_for(2 * HotReadPacer::kPeriod);
  for (int i = 0; i < 1000; ++i) EXPECT_EQ(pacer.reserve_slot(7, 1), 0s);
}

}  // namespace
}  // namespace quorumfs
