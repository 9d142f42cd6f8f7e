// Prints the latency of writes beside 100 readers of one file. QUORUMFS_SCALE multiplies them.
#include "simulation/load/hardware.h"
#include "support/result_assertions.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

constexpr size_t kFileBytes = 1000;
constexpr Hardware kFastSharedProcessors{
    .name = "FastSharedProcessors", .has_shared_roles = true, .storage_processor = kFastProcessor};

Task<void> read_repeatedly(Client& client, FileHandle file) {
  Runtime& runtime = client.get_runtime();
  co_await runtime.sleep_for(1ms * runtime.get_random_below(1000));
  get_value(co_await client.connect(kNoDeadline));
  while (true) {
    EXPECT_EQ(get_value(co_await client.read_file(file, 0, kFileBytes)).size(), kFileBytes);
    co_await runtime.sleep_for(runtime.add_jitter(10ms));
  }
}

TEST(HotFileTest, ReadersFailNoWrite) {
  const int reader_count = 100 * static_cast<int>(read_test_variable("QUORUMFS_SCALE", 1));
  for (const uint64_t seed : get_test_seeds(1)) {
    LoadedCluster load(kFastSharedProcessors, seed);
    const std::unique_ptr<Client> creator = load.cluster.connect_client("creator");
    SimulatedHost& host = load.simulator.get_host("creator");
    const FileHandle file =
        get_value(load.simulator.run_task(
                      host, creator->create_file(kRootInodeId, "hot", CreateMode::kExclusive)))
            .handle;
    get_value(load.simulator.run_task(
        host, creator->write_file(file, 0, Buffer::copy_from(std::string(kFileBytes, 'x')))));
    load.start_night(load.add_clients(16), 1000, 10s);
    load.run_for(3s);
    const LoadSummary baseline = load.run_for(2s);

    std::vector<std::unique_ptr<Client>> readers;
    std::deque<TaskScope> reads;
    for (int index = 0; index < reader_count; ++index) {
      Client& reader =
          *readers.emplace_back(load.cluster.create_client(fmt::format("reader.{}", index)));
      reads.emplace_back(reader.get_runtime()).spawn(read_repeatedly(reader, file));
    }
    load.run_for(2s);
    const LoadSummary summary = load.run_for(2s);
    fmt::print("seed {}: write p99 {:.2f} ms without readers, {:.2f} ms with them\n", seed,
               1000 * baseline.p99_latency, 1000 * summary.p99_latency);
    EXPECT_EQ(summary.error_count, 0) << summary;
  }
}

}  // namespace
}  // namespace quorumfs
