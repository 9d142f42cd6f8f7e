// Every client uses 30 directories of one parent once a second, and creates files in them.
// QUORUMFS_SCALE multiplies the cluster's size: 8 gives 72 metadata nodes, 256 partitions and 3,000
// clients.
#include <deque>
#include <numeric>

#include "client/path_resolution.h"
#include "common/stripe_geometry.h"
#include "simulation/load/hardware.h"
#include "support/result_assertions.h"
#include "support/seeds.h"
#include "support/simulated_cluster.h"

namespace quorumfs {
namespace {

constexpr int kClientsPerUnit = 375;
constexpr int kPartitionsPerUnit = 32;
constexpr int kDirectoriesPerPartition = 4;
constexpr int kDirectoriesPerClient = 30;
// 3,000 clients then create 9,000 files per second.
constexpr int kUsesPerCreation = 10;
constexpr Duration kMeasuredTime = 1s;

std::string get_directory_path(uint64_t index) { return fmt::format("jobs/{}", index); }

double get_mean(const std::vector<double>& values) {
  return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
}

Task<void> create_file(Client& client, InodeId directory_id) {
  const std::string name = std::to_string(client.get_runtime().get_random());
  get_value(co_await client.create_file(directory_id, name, CreateMode::kExclusive));
}

Task<void> resolve_directories(Client& client, int directory_count) {
  Runtime& runtime = client.get_runtime();
  get_value(co_await client.connect(kNoDeadline));
  const uint64_t first_index = runtime.get_random_below(directory_count);
  TimePoint start_time = runtime.get_time() + 1ms * runtime.get_random_below(1000);
  TaskScope creations(runtime);
  for (int i = 0;; i = (i + 1) % kDirectoriesPerClient) {
    co_await runtime.sleep_until(start_time += Duration(1s) / kDirectoriesPerClient);
    const FileAttributes directory = get_value(
        co_await resolve_path(client, get_directory_path((first_index + i) % directory_count)));
    if (runtime.get_random_below(kUsesPerCreation) == 0)
      creations.spawn(create_file(client, directory.handle.inode_id));
  }
}

class HotDirectoryTest : public testing::Test {
 protected:
  // Per metadata node.
  struct Loads {
    std::vector<double> request_counts;
    std::vector<double> processor_seconds;
  };

  Loads read_loads() {
    Loads loads;
    for (int index = 0; index < metadata_node_count; ++index) {
      auto values = cluster.get_host(index).get_metrics().get_values();
      loads.request_counts.push_back(values["rpc_requests_total{method=\"lookup\"}"] +
                                     values["rpc_requests_total{method=\"get_attributes\"}"]);
      loads.processor_seconds.push_back(to_seconds(cluster.get_host(index).get_processor_time()));
    }
    return loads;
  }

  const int scale = static_cast<int>(read_test_variable("QUORUMFS_SCALE", 1));
  const int metadata_node_count = scale * kVoterCount;
  Simulator simulator{1};
  SimulatedCluster cluster{simulator,
                           {.node_count = metadata_node_count + static_cast<int>(kShardCount),
                            .metadata_node_count = metadata_node_count,
                            .partition_count = static_cast<uint32_t>(scale * kPartitionsPerUnit)}};
};

TEST_F(HotDirectoryTest, NoNodeCarriesOverOneAndAHalfTimesTheMeanLoad) {
  const int directory_count = scale * kPartitionsPerUnit * kDirectoriesPerPartition;
  const std::unique_ptr<Client> creator = cluster.connect_client("creator");
  for (int index = 0; index < directory_count; ++index) {
    get_value(simulator.run_task(simulator.get_host("creator"),
                                 create_directories(*creator, get_directory_path(index))));
  }
  // The nodes balance their leaderships.
  simulator.run_for(10s);
  std::vector<std::unique_ptr<Client>> clients;
  std::deque<TaskScope> tasks;
  for (int index = 0; index < scale * kClientsPerUnit; ++index) {
    Client& client = *clients.emplace_back(cluster.create_client(fmt::format("client.{}", index)));
    tasks.emplace_back(client.get_runtime()).spawn(resolve_directories(client, directory_count));
  }
  simulator.run_for(3s);

  for (int index = 0; index < metadata_node_count; ++index) {
    cluster.get_host(index).get_processor_costs() = kFastProcessor;
  }
  const Loads initial_loads = read_loads();
  simulator.run_for(kMeasuredTime);
  auto [request_counts, processor_seconds] = read_loads();
  std::ranges::transform(request_counts, initial_loads.request_counts, request_counts.begin(),
                         std::minus());
  fmt::print(
      "requests/s per node: mean {:.0f}, max {:.0f}; processor utilization: mean {:.3f}, max "
      "{:.3f}\n",
      get_mean(request_counts), std::ranges::max(request_counts), get_mean(processor_seconds),
      std::ranges::max(processor_seconds));
  EXPECT_LE(std::ranges::max(processor_seconds), 1.5 * get_mean(processor_seconds));
}

}  // namespace
}  // namespace quorumfs
