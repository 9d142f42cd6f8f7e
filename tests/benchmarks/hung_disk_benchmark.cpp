// Open-loop latency of shard writes and reads on all but one of a node's disks. It uses a simulated
// node, or the real one that tools/measure_hung_disk.py provides.
#include <CLI/CLI.hpp>
#include <filesystem>

#include "common/checksum.h"
#include "io/runtime/event_loop.h"
#include "protocol/storage_methods.h"
#include "rpc/secure_network.h"
#include "storage/fragment_fetch.h"
#include "support/fragment_faults.h"
#include "support/simulated_cluster.h"

namespace quorumfs {
namespace {

constexpr uint32_t kStoredFragmentCount = 600;
constexpr uint64_t kStoredLength = round_up_to_block(kLargeShardBytes);
constexpr uint64_t kShardLength = 1335;
constexpr double kWritesPerSecond = 3500;
constexpr double kReadsPerSecond = 500;
constexpr uint64_t kWritesPerNewFragment = 50;
constexpr Duration kRequestTimeout = 2s;

struct Settings {
  std::string address;
  std::string key_file;
  std::filesystem::path excluded_directory;
  // Each run on one node needs its own. It is also the seed of a simulation.
  uint32_t run_number = 1;
  int duration_seconds = 20;
  bool is_preparation = false;
  bool has_hung_disk = false;
};

class ShardLoad {
 public:
  ShardLoad(Runtime& runtime, Network& network, const Settings& settings)
      : runtime_(runtime), client_(runtime, network), settings_(settings) {}

  // The shards are large, so each fragment has a file afterwards.
  Task<void> store_fragments() {
    for (uint32_t i = 0; i < kStoredFragmentCount; ++i) {
      const bool is_stored = co_await write_shard(get_key(i), {0, kStoredLength});
      QFS_CHECK(is_stored);
    }
  }

  // The fragments that `is_excluded` selects get their share of the requests, but are not measured.
  Task<void> measure_latencies(std::function<bool(FragmentKey)> is_excluded) {
    std::vector<bool> is_measured(kStoredFragmentCount);
    for (uint32_t i = 0; i < kStoredFragmentCount; ++i) is_measured[i] = !is_excluded(get_key(i));
    std::vector<uint64_t> end_offsets(kStoredFragmentCount, kStoredLength);
    uint32_t fragment_count = kStoredFragmentCount;
    std::vector<Duration> write_latencies;
    std::vector<Duration> read_latencies;
    std::vector<Duration> excluded_latencies;
    std::exponential_distribution<double> intervals(kWritesPerSecond + kReadsPerSecond);
    std::bernoulli_distribution is_read(kReadsPerSecond / (kWritesPerSecond + kReadsPerSecond));
    TaskScope requests(runtime_);
    const TimePoint end_time = runtime_.get_time() + settings_.duration_seconds * 1s;
    for (TimePoint time = runtime_.get_time(); time < end_time;
         time += from_seconds(intervals(runtime_.get_random_engine()))) {
      if (time > runtime_.get_time()) co_await runtime_.sleep_until(time);
      const uint32_t index = runtime_.get_random_below(kStoredFragmentCount);
      if (is_read(runtime_.get_random_engine())) {
        requests.spawn(record_latency(read_shard(get_key(index)), time,
                                      is_measured[index] ? read_latencies : excluded_latencies));
      } else if (runtime_.get_random_below(kWritesPerNewFragment) == 0) {
        requests.spawn(record_latency(write_shard(get_key(fragment_count++), {0, kShardLength}),
                                      time, write_latencies));
      } else {
        const uint64_t end = end_offsets[index] += kShardLength;
        requests.spawn(record_latency(write_shard(get_key(index), {end - kShardLength, end}), time,
                                      is_measured[index] ? write_latencies : excluded_latencies));
      }
    }
    co_await requests.join();
    fmt::print("{{\"write\": {}, \"read\": {}}}\n", format_latencies(write_latencies),
               format_latencies(read_latencies));
  }

 private:
  FragmentKey get_key(uint32_t index) const {
    return {make_segment_id(0, settings_.run_number, index), 0};
  }

  Task<bool> write_shard(FragmentKey key, Range range) {
    Buffer shard = Buffer::allocate(range.get_length());
    std::generate_n(shard.get_mutable_data(), shard.size(), std::ref(runtime_.get_random_engine()));
    proto::WriteShardRequest request;
    request.set_segment_id(key.segment_id);
    request.set_offset(range.begin);
    request.set_checksum(compute_crc32c(shard.get_view()));
    const auto response = co_await client_.call_with_payload(
        {settings_.address}, kWriteShard, request, shard, runtime_.get_time() + kRequestTimeout);
    co_return response.has_value();
  }

  Task<bool> read_shard(FragmentKey key) {
    const auto response = co_await client_.call_with_payload(
        {settings_.address}, kReadFragment,
        make_read_request(key.segment_id, 0, RangeSet({0, kShardLength})), {},
        runtime_.get_time() + kRequestTimeout);
    co_return response.has_value();
  }

  // A failed request counts as a timeout.
  Task<void> record_latency(Task<bool> request, TimePoint intended_start_time,
                            std::vector<Duration>& latencies) {
    const bool has_succeeded = co_await request;
    latencies.push_back(has_succeeded ? runtime_.get_time() - intended_start_time
                                      : kRequestTimeout);
  }

  static std::string format_latencies(std::vector<Duration> latencies) {
    std::ranges::sort(latencies);
    const auto get_percentile_ms = [&](size_t percent) {
      return 1000 * to_seconds(latencies.at(latencies.size() * percent / 100));
    };
    return fmt::format(R"({{"count": {}, "failed_count": {}, "p50_ms": {:.3f}, "p99_ms": {:.3f}}})",
                       latencies.size(), std::ranges::count(latencies, kRequestTimeout),
                       get_percentile_ms(50), get_percentile_ms(99));
  }

  Runtime& runtime_;
  RpcClient client_;
  const Settings& settings_;
};

void measure_simulated_node(Settings settings) {
  settings.address = "node:7400";
  Simulator simulator(settings.run_number);
  SimulatedHost& host = simulator.get_host("node");
  NodeEnvironment environment{host, host.get_network(), {}, {settings.address}};
  for (int i = 0; i < 12; ++i) {
    host.get_disk(i).get_queue().set_limits({100us, 200e6});
    environment.disks.push_back({&host.get_disk(i)});
  }
  NodeOptions options = SimulatedCluster::get_default_node_options();
  options.listen_address = settings.address;
  options.storage.journal_bytes = 16 << 20;
  const auto node =
      get_value(simulator.run_task(host, Node::start(std::move(environment), options)));
  SimulatedHost& client_host = simulator.get_host("client");
  ShardLoad load(client_host, client_host.get_network(), settings);
  simulator.run_task(client_host, load.store_fragments());
  SimulatedDisk& disk = host.get_disk(5);
  disk.set_hung(settings.has_hung_disk);
  simulator.run_task(client_host, load.measure_latencies([&](FragmentKey key) {
    return disk.open_file(get_fragment_path(key), {}).has_value();
  }));
}

void measure_real_node(const Settings& settings) {
  EventLoop loop;
  const auto network = create_secure_network(loop, loop.get_network(),
                                             get_value(read_key_file(settings.key_file)), true);
  ShardLoad load(loop, *network, settings);
  if (settings.is_preparation) return loop.run_task(load.store_fragments());
  loop.run_task(load.measure_latencies([&](FragmentKey key) {
    return std::filesystem::exists(settings.excluded_directory / get_fragment_path(key));
  }));
}

}  // namespace
}  // namespace quorumfs

int main(int argument_count, char** arguments) {
  quorumfs::Settings settings;
  CLI::App app("Measures the latency of a node's other disks while one hangs");
  app.add_option("--run-number", settings.run_number);
  app.add_option("--duration", settings.duration_seconds, "Seconds")->check(CLI::PositiveNumber);
  CLI::Option* address = app.add_option("--address", settings.address, "Of a real node");
  app.add_option("--key-file", settings.key_file)->needs(address);
  app.add_option("--excluded-directory", settings.excluded_directory)->needs(address);
  app.add_flag("--prepare", settings.is_preparation, "Store the run's fragments")->needs(address);
  app.add_flag("--hang", settings.has_hung_disk, "Hang the simulated disk")->excludes(address);
  CLI11_PARSE(app, argument_count, arguments);
  if (settings.address.empty()) {
    quorumfs::measure_simulated_node(settings);
  } else {
    quorumfs::measure_real_node(settings);
  }
}
