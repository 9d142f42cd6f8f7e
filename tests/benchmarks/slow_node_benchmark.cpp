// Write latency and elections on a simulated cluster while nodes are slow. All faults start from
// one state, each in a child process. docs/benchmarks.md describes them.
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <deque>

#include "client/sessions/file_watcher.h"
#include "client/snapshots/snapshots.h"
#include "client/volumes/volumes.h"
#include "common/log.h"
#include "support/result_assertions.h"
#include "support/simulated_cluster.h"
#include "support/slow_host_injector.h"

namespace quorumfs {
namespace {

constexpr size_t kLogsPerClient = 4;
// The other writes go to new files.
constexpr double kLogShare = 0.7;
constexpr int kWritesPerFile = 10;
constexpr size_t kWriteBytes = 600;
constexpr Duration kRedrawInterval = 3s;
// Fits into an exit status.
constexpr int kNoNodeIndex = 255;

struct Settings {
  uint64_t seed = 1;
  double writes_per_second = 2400;
  int client_count = 40;
  uint32_t partition_count = 4;
  int metadata_node_count = 9;
  int storage_node_count = 18;
  double warmup_seconds = 3;
  double duration_seconds = 5.3;
  double mean_pause_ms = 3;
  double steal_percent = 0;
  double system_call_us = 0;
  double watched_share = 0;
  double snapshot_interval_seconds = 0;
  bool has_trace = false;
};

struct Fault {
  std::string name;
  Slowness slowness;
  // Empty for the healthy run.
  std::string target;
};

Result<Fault> parse_fault(const std::string& name) {
  if (name == "none") return Fault{name, {}, ""};
  const size_t colon_index = name.rfind(':');
  const std::string target = name.substr(colon_index + 1);
  const std::set<std::string> targets{"leader", "two", "follower", "storage",
                                      "three",  "all", "random",   "percent"};
  if (!targets.contains(target)) {
    return make_error(ErrorCode::kInvalidArgument, "fault \"{}\" has an unknown target", name);
  }
  QFS_ASSIGN_OR_RETURN(const Slowness slowness, parse_slowness(name.substr(0, colon_index)));
  return Fault{name, slowness, target};
}

double to_milliseconds(Duration duration) { return to_seconds(duration) * 1000; }

SimulatedCluster::Options make_cluster_options(const Settings& settings) {
  SimulatedCluster::Options options{
      .node_count = settings.storage_node_count + settings.metadata_node_count,
      .metadata_node_count = settings.metadata_node_count,
      .partition_count = settings.partition_count,
      .node = {}};
  options.node.storage.journal_bytes = 4 << 20;
  options.node.replication.journal_bytes = 8 << 20;
  options.node.replication.restart_reserve_bytes = 0;
  return options;
}

struct IdleObserver final : FileWatcher::Observer {
  Task<void> handle_registration(const proto::WatchedFileState&) override { co_return; }
  Task<void> handle_change(const proto::WatchNotification&) override { co_return; }
};

class Benchmark {
 public:
  explicit Benchmark(const Settings& settings) : settings_(settings) {
    simulator_.get_network_options().latency = 1ms;
    const auto client = cluster_.connect_client("setup");
    for (int i = 0; directory_ids_.size() < settings.partition_count; ++i) {
      const InodeId inode_id =
          get_value(simulator_.run_task(simulator_.get_host("setup"),
                                        client->create_directory(kRootInodeId, std::to_string(i))))
              .handle.inode_id;
      directory_ids_.try_emplace(get_inode_partition(inode_id), inode_id);
    }
    if (settings.snapshot_interval_seconds > 0) {
      administrator_ = cluster_.connect_client("administrator");
      get_value(simulator_.run_task(
          simulator_.get_host("administrator"),
          set_volume_limits(*administrator_, "/", std::nullopt, uint64_t{1} << 50, 1 << 30)));
    }
    const Duration mean_pause = from_seconds(settings.mean_pause_ms / 1000);
    for (int i = 0; i < cluster_.get_node_count(); ++i) {
      injector_.add_node(cluster_.get_host(i), mean_pause);
      injector_.start_cpu_steal(cluster_.get_host(i), settings.steal_percent);
    }
    const Duration system_call = from_seconds(settings.system_call_us / 1e6);
    for (int i = 0; i < settings.metadata_node_count; ++i) {
      cluster_.get_host(i).get_processor_costs() = {
          .work_item = system_call / 5, .system_call = system_call, .handshake = 12 * system_call};
    }
    // Balances the leaders, and ends the demotions of the start.
    simulator_.run_for(11s);
    for (int i = 0; i < settings.client_count; ++i) {
      const std::string name = fmt::format("client.{}", i);
      injector_.add_client(simulator_.get_host(name), mean_pause);
      machines_.emplace_back(simulator_.get_host(name), cluster_.connect_client(name));
    }
    for (Machine& machine : machines_) machine.tasks.spawn(generate_arrivals(machine));
    simulator_.run_for(from_seconds(settings.warmup_seconds) +
                       simulator_.get_host("setup").add_jitter(100ms));
  }

  // Returns the node that leads partition 0 after its leader has become slow, or kNoNodeIndex.
  int find_successor(Slowness slowness) {
    const int leader_index = find_leader(0).second;
    injector_.inject_slowness(cluster_.get_host(leader_index), slowness, kNoDeadline);
    const auto has_successor = [&] {
      return find_leader(0).second != leader_index && find_leader(0).second != kNoNodeIndex;
    };
    return simulator_.run_until(has_successor, 1s) ? find_leader(0).second : kNoNodeIndex;
  }

  // `successor_index` is slow too, unless it is kNoNodeIndex.
  void measure_fault(const Fault& fault, int successor_index) {
    const double initial_term_count = cluster_.sum_metric("raft_leaderships_total");
    const double initial_request_count = count_routing_requests();
    const double initial_segment_count = sum_client_metric("client_segments_opened_total");
    const double initial_batch_count = cluster_.sum_metric("raft_sent_batches_total");
    start_time_ = simulator_.get_time();
    end_time_ = start_time_ + from_seconds(settings_.duration_seconds);
    std::set<int> slow_indexes = select_nodes(fault.target);
    if (successor_index != kNoNodeIndex) slow_indexes.insert(successor_index);
    for (const int index : slow_indexes) {
      QFS_LOG_INFO("node.{} becomes slow", index);
      injector_.inject_slowness(cluster_.get_host(index), fault.slowness, end_time_);
    }
    if (fault.target == "random" || fault.target == "percent") redraw_slow_nodes(fault);
    TaskScope snapshot_task(simulator_.get_host(administrator_ ? "administrator" : "setup"));
    if (administrator_) snapshot_task.spawn(take_snapshots());

    const auto has_fast_leader = [&] {
      const int index = find_leader(0).second;
      return index != kNoNodeIndex && !slow_indexes.contains(index);
    };
    while (simulator_.get_time() < end_time_ && !has_fast_leader()) simulator_.run_for(1ms);
    const Duration takeover_duration = simulator_.get_time() - start_time_;
    simulator_.run_until(
        [&] { return simulator_.get_time() >= end_time_ && pending_write_count_ == 0; }, 1h);

    std::ranges::sort(latencies_);
    const auto get_quantile = [&](double share) {
      return to_milliseconds(latencies_.at((latencies_.size() - 1) * share));
    };
    fmt::print(
        "fault={} writes={} p50={:.1f} p99={:.1f} p999={:.1f} max={:.1f} takeover={:.0f} "
        "elections={} errors={} unknown={} batches={:.0f} routing_requests={} segments={}\n",
        fault.name, latencies_.size(), get_quantile(0.5), get_quantile(0.99), get_quantile(0.999),
        get_quantile(1), to_milliseconds(takeover_duration),
        cluster_.sum_metric("raft_leaderships_total") - initial_term_count, error_count_,
        unknown_count_,
        (cluster_.sum_metric("raft_sent_batches_total") - initial_batch_count) /
            to_seconds(simulator_.get_time() - start_time_),
        count_routing_requests() - initial_request_count,
        sum_client_metric("client_segments_opened_total") - initial_segment_count);
    simulator_.run_until([&] { return snapshot_task.get_task_count() == 0; }, 1h);
  }

 private:
  struct Machine {
    SimulatedHost& host;
    std::unique_ptr<Client> client;
    FileWatcher watcher{*client};
    std::vector<FileClaim> logs;
    TaskScope tasks{host};
  };

  double count_routing_requests() {
    double request_count = 0;
    for (const char* method : {"wait_for_leader", "compare_routes", "get_leader_time"}) {
      request_count +=
          cluster_.sum_metric(fmt::format("rpc_requests_total{{method=\"{}\"}}", method));
    }
    return request_count;
  }

  double sum_client_metric(const std::string& name) {
    double sum = 0;
    for (const Machine& machine : machines_) sum += machine.host.get_metrics().get_values()[name];
    return sum;
  }

  // Returns the highest term that has a leader, and that leader's index.
  std::pair<uint64_t, int> find_leader(GroupId group_id) {
    std::pair<uint64_t, int> latest{0, kNoNodeIndex};
    for (int i = 0; i < settings_.metadata_node_count; ++i) {
      const auto replica = cluster_.find_node(i)->find_group_host()->find_replica(group_id);
      if (replica && replica->is_leader()) latest = std::max(latest, {replica->get_term(), i});
    }
    return latest;
  }

  std::set<int> select_nodes(const std::string& target) {
    const int leader_index = find_leader(0).second;
    const int metadata_count = settings_.metadata_node_count;
    if (target == "leader" || target == "two") return {leader_index};
    if (target == "storage") return {metadata_count, metadata_count + 1};
    if (target == "three") return {metadata_count, metadata_count + 1, metadata_count + 2};
    std::set<int> indexes;
    for (int i = 0; i < metadata_count; ++i) {
      if (target == "all" || (target == "follower" && i != leader_index && indexes.size() < 2 &&
                              cluster_.find_node(i)->find_group_host()->find_replica(0))) {
        indexes.insert(i);
      }
    }
    return indexes;
  }

  // Metadata nodes get exactly their share of the draws, so that short runs are representative.
  void redraw_slow_nodes(const Fault& fault) {
    if (simulator_.get_time() >= end_time_) return;
    const TimePoint end_time = simulator_.get_time() + kRedrawInterval;
    const int metadata_count = settings_.metadata_node_count;
    const int node_count = fault.target == "random" ? metadata_count : cluster_.get_node_count();
    for (int i = 0; i < std::max(1, node_count / 100); ++i) {
      const bool is_metadata_node = draw_count_++ * metadata_count % node_count < metadata_count;
      const int index = is_metadata_node
                            ? draw_engine_() % metadata_count
                            : metadata_count + draw_engine_() % settings_.storage_node_count;
      QFS_LOG_INFO("node.{} becomes slow", index);
      injector_.inject_slowness(cluster_.get_host(index), fault.slowness, end_time);
    }
    simulator_.schedule_event(end_time, [=, this] { redraw_slow_nodes(fault); });
  }

  // Keeps the newest two. A snapshot's id is the number of rounds so far.
  Task<void> take_snapshots() {
    Runtime& runtime = administrator_->get_runtime();
    std::vector<Duration> durations;
    SnapshotId round_count = 0;
    for (TimePoint time = start_time_; time < end_time_;) {
      co_await runtime.sleep_until(time);
      const std::string name = std::to_string(durations.size());
      get_value(co_await create_snapshot(*administrator_, kRootVolumeId, name));
      durations.push_back(runtime.get_time() - time);
      round_count =
          get_value(co_await find_snapshot(*administrator_, kRootVolumeId, name)).snapshot_id();
      if (durations.size() > 2) {
        std::ignore = co_await delete_snapshot(*administrator_, kRootVolumeId,
                                               std::to_string(durations.size() - 3));
      }
      time = std::max(time + from_seconds(settings_.snapshot_interval_seconds), runtime.get_time());
    }
    std::ranges::sort(durations);
    fmt::print("snapshots={} failed_rounds={} snapshot_p50={:.0f} snapshot_max={:.0f}\n",
               durations.size(), round_count - durations.size(),
               to_milliseconds(durations[durations.size() / 2]), to_milliseconds(durations.back()));
  }

  // Returns null after an error.
  Task<FileClaim> create_file(Machine& machine) {
    const InodeId directory_id =
        directory_ids_.at(machine.host.get_random_below(directory_ids_.size()));
    const Result<FileAttributes> file = co_await machine.client->create_file(
        directory_id, std::to_string(++file_count_), CreateMode::kExclusive);
    co_return file ? machine.client->claim_file(file->handle) : nullptr;
  }

  Task<void> append_record(Machine& machine, FileHandle file) {
    const TimePoint start_time = simulator_.get_time();
    if (start_time >= end_time_) co_return;
    ++pending_write_count_;
    const auto result = co_await machine.client->write_file(file, kAppendOffset, contents_);
    --pending_write_count_;
    if (start_time < start_time_) co_return;
    latencies_.push_back(simulator_.get_time() - start_time);
    if (latencies_.back() >= 80ms) {
      QFS_LOG_INFO("a write to partition {} took {:.0f} ms", get_inode_partition(file.inode_id),
                   to_milliseconds(latencies_.back()));
    }
    error_count_ += !result;
    unknown_count_ += has_error(result, ErrorCode::kOutcomeUnknown);
  }

  Task<void> write_new_file(Machine& machine) {
    const FileClaim file = co_await create_file(machine);
    for (int i = 0; file && i < kWritesPerFile; ++i) co_await append_record(machine, *file);
  }

  Task<void> generate_arrivals(Machine& machine) {
    std::mt19937_64 engine(machine.host.get_random());
    machine.client->prepare_for_writes();
    while (machine.logs.size() < kLogsPerClient) {
      const FileClaim log = co_await create_file(machine);
      if (!log) continue;
      machine.logs.push_back(log);
      if (std::bernoulli_distribution(settings_.watched_share)(engine)) {
        Machine& reader = machines_[engine() % machines_.size()];
        reader.tasks.spawn(watch_file(reader, *log));
      }
    }
    const double arrivals_per_write = kLogShare + (1 - kLogShare) / kWritesPerFile;
    std::exponential_distribution intervals(settings_.writes_per_second * arrivals_per_write /
                                            settings_.client_count);
    for (TimePoint time = simulator_.get_time(); time < end_time_;) {
      co_await machine.host.sleep_until(time += from_seconds(intervals(engine)));
      if (std::bernoulli_distribution(kLogShare / arrivals_per_write)(engine)) {
        machine.tasks.spawn(append_record(machine, *machine.logs[engine() % kLogsPerClient]));
      } else {
        machine.tasks.spawn(write_new_file(machine));
      }
    }
  }

  Task<void> watch_file(Machine& machine, FileHandle file) {
    get_value(co_await machine.watcher.watch_file(file, observer_));
  }

  const Settings settings_;
  Simulator simulator_{settings_.seed};
  SimulatedCluster cluster_{simulator_, make_cluster_options(settings_)};
  SlowHostInjector injector_{simulator_, /*disk_delay=*/2ms};
  const Buffer contents_ = Buffer::copy_from(std::string(kWriteBytes, 'x'));
  const std::shared_ptr<IdleObserver> observer_ = std::make_shared<IdleObserver>();
  std::map<PartitionId, InodeId> directory_ids_;
  // Null without snapshots.
  std::unique_ptr<Client> administrator_;
  std::deque<Machine> machines_;
  // Of the fault.
  TimePoint start_time_ = kNoDeadline;
  TimePoint end_time_ = kNoDeadline;
  std::vector<Duration> latencies_;
  std::mt19937_64 draw_engine_{settings_.seed};
  int draw_count_ = 0;
  uint64_t file_count_ = 0;
  int pending_write_count_ = 0;
  int error_count_ = 0;
  int unknown_count_ = 0;
};

// Returns the result of `function`, which must fit into an exit status.
int run_in_child(const std::function<int()>& function) {
  const pid_t child_id = fork();
  if (child_id == 0) {
    const int result = function();
    QFS_CHECK(std::fflush(stdout) == 0);
    std::_Exit(result);
  }
  int status = 0;
  QFS_CHECK(waitpid(child_id, &status, 0) == child_id && WIFEXITED(status));
  return WEXITSTATUS(status);
}

int measure_faults(const Settings& settings, const std::vector<std::string>& fault_names) {
  std::vector<Fault> faults;
  for (const std::string& name : fault_names) {
    const Result<Fault> fault = parse_fault(name);
    if (!fault) {
      fmt::print(stderr, "{}\n", format_error(fault.error()));
      return 1;
    }
    faults.push_back(*fault);
  }
  set_log_level(settings.has_trace ? LogLevel::kInfo : LogLevel::kError);
  Benchmark benchmark(settings);
  for (const Fault& fault : faults) {
    const int successor_index =
        fault.target == "two"
            ? run_in_child([&] { return benchmark.find_successor(fault.slowness); })
            : kNoNodeIndex;
    run_in_child([&] {
      benchmark.measure_fault(fault, successor_index);
      return 0;
    });
  }
  return 0;
}

}  // namespace
}  // namespace quorumfs

int main(int argument_count, char** arguments) {
  quorumfs::Settings settings;
  std::vector<std::string> fault_names;
  CLI::App app("Measures write latency on a simulated cluster while nodes are slow");
  app.add_option("faults", fault_names, "none, or KIND:MILLISECONDS:TARGET")->required();
  app.add_option("--seed", settings.seed);
  app.add_option("--rate", settings.writes_per_second, "Writes/s")->check(CLI::PositiveNumber);
  app.add_option("--clients", settings.client_count)->check(CLI::PositiveNumber);
  app.add_option("--partitions", settings.partition_count)->check(CLI::PositiveNumber);
  app.add_option("--metadata-nodes", settings.metadata_node_count)->check(CLI::Range(9, 200));
  app.add_option("--storage-nodes", settings.storage_node_count)->check(CLI::Range(14, 1000));
  app.add_option("--steal-percent", settings.steal_percent, "A node's time in pauses of 10-60 ms")
      ->check(CLI::Range(0.0, 50.0));
  app.add_option("--system-call-us", settings.system_call_us, "Its cost on a metadata node")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--warmup", settings.warmup_seconds, "Seconds")->check(CLI::PositiveNumber);
  app.add_option("--duration", settings.duration_seconds, "Seconds")->check(CLI::PositiveNumber);
  app.add_option("--pause-ms", settings.mean_pause_ms, "The mean pause of a healthy host")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--watched-share", settings.watched_share, "Logs that another client watches")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--snapshot-interval", settings.snapshot_interval_seconds,
                 "Seconds between snapshots of the root volume, which also gets quotas")
      ->check(CLI::NonNegativeNumber);
  app.add_flag("--trace", settings.has_trace, "Log elections and slow writes");
  CLI11_PARSE(app, argument_count, arguments);
  return quorumfs::measure_faults(settings, fault_names);
}
