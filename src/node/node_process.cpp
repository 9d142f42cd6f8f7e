#include "node/node_process.h"

#include <sys/sysinfo.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <map>
#include <thread>

#include "common/log.h"
#include "io/disk/stall_detector.h"
#include "io/network/delayed_network.h"
#include "io/network/threaded_network.h"
#include "io/process/cpu_load_monitor.h"
#include "io/process/resource_limits.h"
#include "io/runtime/event_loop.h"
#include "io/store/rocksdb_store.h"
#include "node/directory_check.h"
#include "node/hung_disk_exit.h"
#include "node/metrics_endpoint.h"
#include "node/node.h"
#include "node/node_check.h"
#include "node/startup_disk_probe.h"
#include "node/startup_timeout_disk.h"
#include "rpc/secure_network.h"

namespace quorumfs {
namespace {

constexpr Duration kGracefulStopTimeout = 2s;
constexpr Duration kDiskSampleInterval = 5s;
// The main loop wakes each of them for a batch of responses.
constexpr int kMaxNetworkThreadCount = 8;

uint64_t sum_replica_file_sizes(const std::filesystem::path& directory) {
  uint64_t byte_count = 0;
  // The store deletes files at any time, so errors are expected.
  std::error_code error;
  std::filesystem::recursive_directory_iterator entry(directory / "replication", error);
  for (; entry != end(entry); entry.increment(error)) {
    const uintmax_t size = entry->file_size(error);
    if (!error) byte_count += size;
  }
  return byte_count;
}

Task<void> sample_metadata_size(Runtime& runtime, Disk& disk, std::filesystem::path directory) {
  prometheus::Gauge& gauge = runtime.get_metrics().get_gauge(
      "metadata_disk_bytes", "Size of the replicas' store and journal");
  while (true) {
    gauge.Set(co_await disk.run([&] { return sum_replica_file_sizes(directory); }));
    co_await runtime.sleep_for(kDiskSampleInterval);
  }
}

// The kernel may assign a signal to a thread that waits for a hung disk, which cannot handle it.
// So only one idle thread accepts these; later threads inherit the caller's mask.
void dedicate_thread_to_termination_signals() {
  std::thread([] {
    while (true) ::pause();
  }).detach();
  sigset_t signal_set;
  sigemptyset(&signal_set);
  for (const int signal_number : {SIGINT, SIGTERM}) sigaddset(&signal_set, signal_number);
  QFS_CHECK(pthread_sigmask(SIG_BLOCK, &signal_set, nullptr) == 0);
}

struct StopSignals {
  Event first;
  Event second;
};

Task<void> stop_gracefully(Node& node, Deadline deadline, Event& finished) {
  co_await node.prepare_stop(deadline);
  finished.set();
}

void exit_if_disks_hang(const std::vector<Disk*>& hung_disks,
                        const std::map<const Disk*, std::filesystem::path>& directories) {
  if (hung_disks.empty()) return;
  std::vector<std::filesystem::path> working_directories;
  for (const auto& [disk, directory] : directories) {
    if (std::ranges::count(hung_disks, disk) == 0) {
      working_directories.push_back(directory);
    } else {
      QFS_LOG_WARNING("exiting without waiting for {}", directory.native());
    }
  }
  exit_with_hung_disks(working_directories);
}

// A disk that has timed out fails every call at once, so the next attempt starts without it.
Task<Result<std::unique_ptr<Node>>> start_node(NodeEnvironment environment, NodeOptions options,
                                               std::atomic<std::thread::id>& startup_thread_id) {
  const auto count_hung_disks = [&] {
    return std::ranges::count_if(environment.disks, [](const NodeDisk& source) {
      return source.disk != nullptr && source.disk->get_oldest_operation_id();
    });
  };
  while (true) {
    const auto hung_count = count_hung_disks();
    startup_thread_id = std::this_thread::get_id();
    Result<std::unique_ptr<Node>> node = co_await Node::start(environment, options);
    startup_thread_id = std::thread::id();
    if (node || count_hung_disks() == hung_count) co_return node;
  }
}

Task<Result<void>> serve_until_stopped(NodeEnvironment environment, const NodeConfig& config,
                                       StopSignals& signals,
                                       std::atomic<std::thread::id>& startup_thread_id) {
  Runtime& runtime = environment.runtime;
  std::map<const Disk*, std::filesystem::path> directories;
  for (const NodeDisk& source : environment.disks) {
    if (source.disk == nullptr) continue;
    std::error_code error;
    std::filesystem::path directory = std::filesystem::canonical(source.name, error);
    if (!error) directories[source.disk] = std::move(directory);
  }
  NodeOptions options = config.options;
  options.storage.core_count = ::get_nprocs();
  if (const int core_count = get_usable_core_count(); core_count > 1) {
    // Twice the cores, because a thread may wait for a cache miss.
    options.replication.max_apply_thread_count = 2 * core_count;
  }
  QFS_CO_ASSIGN_OR_RETURN(const std::unique_ptr<Node> node,
                          co_await start_node(std::move(environment), options, startup_thread_id));
  QFS_CO_ASSIGN_OR_RETURN(const std::shared_ptr<void> endpoint,
                          start_metrics_endpoint(runtime.get_metrics(), config.metrics_address));
  TaskScope scope(runtime);
  if (config.options.has_metadata_role) {
    Disk& disk = node->get_metadata_disk();
    scope.spawn(sample_metadata_size(runtime, disk, directories[&disk]));
  }
  co_await signals.first.wait();
  QFS_LOG_INFO("stopping");
  scope.spawn(stop_gracefully(*node, runtime.get_time() + kGracefulStopTimeout, signals.second));
  co_await signals.second.wait();
  exit_if_disks_hang(co_await node->find_hung_disks(), directories);
  co_return {};
}

}  // namespace

Result<void> run_node_process(const NodeConfig& config) {
  EventLoop loop;
  if (config.options.has_metadata_role) loop.enable_profiling();
  StopSignals signals;
  loop.handle_termination_signals(
      [&] { (signals.first.is_set() ? signals.second : signals.first).set(); });
  dedicate_thread_to_termination_signals();
  set_max_block_cache_bytes(config.get_block_cache_bytes());

  QFS_ASSIGN_OR_RETURN(const ClusterKey key, read_node_key(config));
  const NetworkFactory create_network = [&](EventLoop& network_loop) {
    return create_secure_network(network_loop, network_loop.get_network(), key, config.encrypt);
  };
  const std::unique_ptr<Network> network = create_threaded_network(
      loop, std::min(get_usable_core_count() - 1, kMaxNetworkThreadCount), create_network,
      ThreadedStreams::kBulk,
      [&loop, monitor = CpuLoadMonitor()]() mutable { return monitor.is_busy(loop.get_time()); });
  const std::unique_ptr<Network> maintenance_network =
      create_threaded_network(loop, /*thread_count=*/1, create_network, ThreadedStreams::kAll);
  DelayedNetwork delayed_network(loop, *network);
  DelayedNetwork delayed_maintenance_network(loop, *maintenance_network);

  NodeEnvironment environment{
      .runtime = loop,
      .network = config.options.allow_fault_injection ? delayed_network : *network,
      .seed_addresses = config.seeds,
      .set_network_delay =
          [&](Duration delay) {
            delayed_network.set_delay(delay);
            delayed_maintenance_network.set_delay(delay);
          },
      .update_process_metrics = [&] { update_process_metrics(loop.get_metrics()); },
      .maintenance_network = config.options.allow_fault_injection ? &delayed_maintenance_network
                                                                  : maintenance_network.get()};
  const std::vector<std::string> directories = config.list_all_directories();
  const std::vector<Result<void>> probe_results =
      loop.run_task(probe_directories(loop, directories, signals.first));
  if (signals.first.is_set()) return {};
  std::atomic<std::thread::id> startup_thread_id;
  std::vector<std::unique_ptr<Disk>> disks;
  // Resolving the path of any other directory could hang.
  std::vector<std::string> open_directories;
  for (size_t i = 0; i < directories.size(); ++i) {
    const std::string& directory = directories[i];
    const bool is_fast = i == config.directories.size();
    Result<void> check_result = probe_results[i];
    if (check_result && is_fast) {
      check_result = check_fast_directory(directory, open_directories);
      if (has_error(check_result, ErrorCode::kInvalidArgument)) return check_result;
    }
    Result<std::unique_ptr<Disk>> disk =
        check_result.and_then([&] { return check_disk_is_mounted(directory, directories); })
            .and_then([&] { return loop.open_disk(directory); });
    const bool is_only_data_disk = !is_fast && config.directories.size() == 1;
    if (!disk && (has_error(disk, ErrorCode::kBusy) || is_only_data_disk)) {
      return Failure(disk.error());
    }
    if (!disk) QFS_LOG_ERROR("{}", format_error(disk.error()));
    const Result<void> open_result = disk.map([](const auto&) {});
    if (disk) open_directories.push_back(directory);
    if (disk && directories.size() > 1) {
      disk = add_startup_timeout(std::move(*disk), startup_thread_id, StallDetector::kTimeout);
    }
    disks.push_back(disk ? std::move(*disk) : nullptr);
    environment.disks.push_back({disks.back().get(), directory, open_result,
                                 open_result && is_mount_point(directory), is_fast});
  }
  return loop.run_task(
      serve_until_stopped(std::move(environment), config, signals, startup_thread_id));
}

}  // namespace quorumfs
