// Removes 50,000 files in the simulator while 2,000 writers append to some of them, and reports the
// duration and the p99 of 200 other writers. The simulator charges no time for applying a command.
// Usage: tree_removal_benchmark PARTITIONS DIRECTORIES FEATURE_VERSION [SEED]
// Feature version 1 removes each file with a request of its own.
#include <deque>

#include "client/path_resolution.h"
#include "client/tree/tree_removal.h"
#include "io/runtime/concurrent_loop.h"
#include "simulation/load/hardware.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

constexpr size_t kFileCount = 50'000;
constexpr size_t kFencedWriterCount = 2000;
constexpr size_t kOtherWriterCount = 200;
constexpr size_t kClientCount = 20;

class TreeRemovalBenchmark {
 public:
  TreeRemovalBenchmark(SimulatedCluster::Options options, uint64_t seed)
      : simulator_(seed), cluster_(simulator_, std::move(options)) {}

  void run_benchmark(size_t directory_count) {
    const std::vector<FileHandle> removed_files =
        create_files("/scratch", directory_count, kFileCount);
    const std::vector<FileHandle> other_files =
        create_files("/show", kOtherWriterCount, kOtherWriterCount);
    for (int index = 0; index < cluster_.get_node_count(); ++index) {
      cluster_.get_host(index).get_processor_costs() = kFastProcessor;
    }
    std::vector<std::unique_ptr<Client>> clients;
    std::deque<TaskScope> scopes;
    for (size_t index = 0; index < kClientCount; ++index) {
      Client& client =
          *clients.emplace_back(cluster_.connect_client(fmt::format("writer.{}", index)));
      TaskScope& scope = scopes.emplace_back(client.get_runtime());
      for (size_t writer = index; writer < kFencedWriterCount; writer += kClientCount) {
        scope.spawn(
            run_writer(client, removed_files[writer * kFileCount / kFencedWriterCount], 1s, false));
        if (writer < kOtherWriterCount)
          scope.spawn(run_writer(client, other_files[writer], 100ms, true));
      }
    }
    simulator_.run_for(2s);
    latencies_.clear();
    simulator_.run_for(2s);
    const double initial_p99_ms = take_p99_ms();

    const TimePoint start_time = simulator_.get_time();
    TreeWalk walk(host_);
    get_value(walk.get_result(
        simulator_.run_task(host_, remove_path(*cleaner_, walk, "/scratch", true))));
    fmt::print("removal {:.2f} s, p99 before {:.2f} ms, during {:.2f} ms\n",
               to_seconds(simulator_.get_time() - start_time), initial_p99_ms, take_p99_ms());
  }

 private:
  std::vector<FileHandle> create_files(const std::string& path, size_t directory_count,
                                       size_t file_count) {
    std::vector<InodeId> directory_ids(directory_count);
    for (size_t index = 0; index < directory_count; ++index) {
      directory_ids[index] =
          get_value(simulator_.run_task(
                        host_, create_directories(*cleaner_, fmt::format("{}/{}", path, index))))
              .handle.inode_id;
    }
    std::vector<FileHandle> files(file_count);
    const auto create_file = [&](size_t index) -> Task<void> {
      files[index] = get_value(co_await cleaner_->create_file(
                                   directory_ids[index * directory_count / file_count],
                                   std::to_string(index), CreateMode::kExclusive))
                         .handle;
    };
    simulator_.run_task(host_, run_with_concurrency(file_count, 256, create_file));
    return files;
  }

  Task<void> run_writer(Client& client, FileHandle file, Duration interval, bool is_measured) {
    Runtime& runtime = client.get_runtime();
    const Buffer data = Buffer::copy_from(std::string(200, 'x'));
    TimePoint intended_time =
        runtime.get_time() + Duration(runtime.get_random_below(interval.count()));
    for (;; intended_time += interval) {
      co_await runtime.sleep_until(intended_time);
      const Result<WriteResult> result = co_await client.write_file(file, kAppendOffset, data);
      if (has_error(result, ErrorCode::kFileGone)) co_return;
      get_value(result);
      if (is_measured) latencies_.push_back(runtime.get_time() - intended_time);
    }
  }

  double take_p99_ms() {
    std::vector<Duration> latencies = std::exchange(latencies_, {});
    std::ranges::sort(latencies);
    return to_seconds(latencies.at(latencies.size() * 99 / 100)) * 1000;
  }

  Simulator simulator_;
  SimulatedCluster cluster_;
  SimulatedHost& host_ = simulator_.get_host("cleaner");
  std::unique_ptr<Client> cleaner_ = cluster_.connect_client("cleaner");
  std::vector<Duration> latencies_;
};

}  // namespace
}  // namespace quorumfs

int main(int argument_count, char** arguments) try {
  if (argument_count < 4)
    throw std::invalid_argument("expected PARTITIONS DIRECTORIES FEATURE_VERSION [SEED]");
  quorumfs::SimulatedCluster::Options options{
      .node_count = 36, .metadata_node_count = 18, .node = {}};
  options.partition_count = std::stoul(arguments[1]);
  options.node.max_feature_version = std::stoul(arguments[3]);
  options.node.storage.journal_bytes = 8 << 20;
  options.node.replication.journal_bytes = 16 << 20;
  options.node.replication.restart_reserve_bytes = 0;
  quorumfs::TreeRemovalBenchmark(options, argument_count > 4 ? std::stoull(arguments[4]) : 1)
      .run_benchmark(std::stoul(arguments[2]));
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
