#include "simulation/load/loaded_cluster.h"

#include <numeric>

#include "bench/night_mix.h"
#include "common/stripe_geometry.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

constexpr int kStorageNodeCount = 18;
constexpr int kDirectoryCount = 8;

SimulatedCluster::Options make_cluster_options(const Hardware& hardware) {
  const int metadata_node_count = hardware.has_shared_roles ? 0 : kVoterCount;
  SimulatedCluster::Options options{.node_count = kStorageNodeCount + metadata_node_count,
                                    .metadata_node_count = metadata_node_count,
                                    .node = {}};
  options.node.storage.journal_bytes = 4 << 20;
  options.node.replication.journal_bytes = 2 << 20;
  options.node.replication.restart_reserve_bytes = 0;
  return options;
}

}  // namespace

std::ostream& operator<<(std::ostream& stream, const LoadSummary& summary) {
  return stream << fmt::format(
             "{:.0f} writes/s, {:.1f} MB/s, p50={:.3f} p99={:.3f} max={:.2f} starvation={:.2f} "
             "errors={} unknown={} earliest_refusal={:.2f} {}",
             summary.writes_per_second, summary.bytes_per_second / 1e6, summary.p50_latency,
             summary.p99_latency, summary.max_duration, summary.max_starvation, summary.error_count,
             summary.unknown_outcome_count, summary.min_refusal_duration, summary.quickest_error);
}

LoadedCluster::LoadedCluster(const Hardware& hardware, uint64_t seed)
    : simulator(seed),
      cluster(simulator, make_cluster_options(hardware)),
      contents_(Buffer::copy_from(std::string(kMaxStripeLength, 'x'))) {
  const auto client = cluster.connect_client("setup");
  for (int i = 0; i < kDirectoryCount; ++i) {
    directory_ids_.push_back(
        get_value(simulator.run_task(simulator.get_host("setup"),
                                     client->create_directory(kRootInodeId, std::to_string(i))))
            .handle.inode_id);
  }
  // Lets the leaders move to distinct nodes.
  simulator.run_for(5s);
  for (int i = 0; i < cluster.get_node_count(); ++i) {
    SimulatedHost& host = cluster.get_host(i);
    if (i < cluster.get_node_count() - kStorageNodeCount) {
      host.get_processor_costs() = hardware.metadata_processor;
      continue;
    }
    host.get_processor_costs() = hardware.storage_processor;
    host.get_disk().get_queue().set_limits(hardware.storage_disk);
    host.get_inbound_link().set_limits(hardware.storage_link);
  }
}

std::vector<size_t> LoadedCluster::add_clients(size_t client_count) {
  std::vector<size_t> indexes(client_count);
  std::iota(indexes.begin(), indexes.end(), machines_.size());
  for (const size_t index : indexes) {
    const std::string name = fmt::format("client.{}", index);
    machines_.emplace_back(index, simulator.get_host(name), cluster.create_client(name));
  }
  return indexes;
}

void LoadedCluster::start_night(std::span<const size_t> client_indexes, double writes_per_second,
                                Duration duration) {
  for (const size_t index : client_indexes) {
    machines_[index].tasks.spawn(generate_arrivals(machines_[index],
                                                   writes_per_second / client_indexes.size(),
                                                   simulator.get_time() + duration));
  }
}

void LoadedCluster::start_writer(size_t client_index, size_t length, Duration duration) {
  Machine& machine = machines_[client_index];
  machine.tasks.spawn(run_writer(machine, length, simulator.get_time() + duration));
}

LoadSummary LoadedCluster::run_for(Duration duration) {
  const TimePoint start_time = simulator.get_time();
  simulator.run_for(duration);
  std::vector<size_t> indexes(machines_.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  return summarize_writes(indexes, start_time);
}

LoadSummary LoadedCluster::summarize_writes(std::span<const size_t> client_indexes,
                                            TimePoint start_time) const {
  LoadSummary summary;
  const double interval = to_seconds(simulator.get_time() - start_time);
  std::map<size_t, TimePoint> success_times;
  for (const size_t index : client_indexes) success_times[index] = start_time;
  const auto end_starvation = [&](size_t client_index, TimePoint time) {
    summary.max_starvation =
        std::max(summary.max_starvation,
                 to_seconds(time - std::exchange(success_times[client_index], time)));
  };
  std::vector<double> latencies;
  for (const WriteRecord& record : records_) {
    if (record.end_time < start_time || !success_times.contains(record.client_index)) continue;
    const double duration = to_seconds(record.end_time - record.start_time);
    summary.max_duration = std::max(summary.max_duration, duration);
    if (record.error) {
      ++summary.error_count;
      summary.unknown_outcome_count += record.error->code == ErrorCode::kOutcomeUnknown;
      if (duration > summary.min_refusal_duration) continue;
      summary.min_refusal_duration = duration;
      summary.quickest_error = fmt::format(
          "at {:.2f} s: {}", to_seconds(record.end_time - start_time), format_error(*record.error));
      continue;
    }
    latencies.push_back(duration);
    summary.writes_per_second += 1 / interval;
    summary.bytes_per_second += record.length / interval;
    end_starvation(record.client_index, record.end_time);
  }
  for (const size_t index : client_indexes) end_starvation(index, simulator.get_time());
  std::ranges::sort(latencies);
  if (!latencies.empty()) {
    summary.p50_latency = latencies[latencies.size() / 2];
    summary.p99_latency = latencies[latencies.size() * 99 / 100];
  }
  return summary;
}

double LoadedCluster::sum_client_metric(const std::string& name) const {
  double sum = 0;
  for (const Machine& machine : machines_) sum += machine.host.get_metrics().get_values()[name];
  return sum;
}

Task<std::optional<FileHandle>> LoadedCluster::create_file(Machine& machine, bool is_log) {
  EXPECT_TRUE(is_ok(co_await machine.client->connect(kNoDeadline)));
  machine.client->prepare_for_writes();
  const uint64_t file_index = is_log ? log_count_++ : other_file_count_++;
  const uint64_t directory_index = balances_partitions
                                       ? file_index % kDirectoryCount
                                       : machine.host.get_random_below(kDirectoryCount);
  const Result<FileAttributes> file = co_await machine.client->create_file(
      directory_ids_[directory_index], std::to_string(log_count_ + other_file_count_),
      CreateMode::kExclusive);
  EXPECT_TRUE(file || allows_failed_creations) << is_ok(file).message();
  co_return file ? std::optional(file->handle) : std::nullopt;
}

Task<bool> LoadedCluster::append_record(Machine& machine, FileHandle file, size_t length) {
  const TimePoint start_time = machine.host.get_time();
  const Result<WriteResult> result =
      co_await machine.client->write_file(file, kAppendOffset, contents_.get_slice(0, length));
  records_.push_back({machine.index, length, start_time, machine.host.get_time(),
                      result ? std::nullopt : std::optional(result.error())});
  co_return result.has_value();
}

Task<void> LoadedCluster::generate_arrivals(Machine& machine, double writes_per_second,
                                            TimePoint end_time) {
  std::exponential_distribution<double> intervals(writes_per_second * bench::kArrivalsPerWrite);
  while (true) {
    co_await machine.host.sleep_for(from_seconds(intervals(machine.host.get_random_engine())));
    if (machine.host.get_time() >= end_time) co_return;
    machine.tasks.spawn(serve_arrival(machine, end_time));
  }
}

// As in `bench night`, a failed write ends its file.
Task<void> LoadedCluster::serve_arrival(Machine& machine, TimePoint end_time) {
  const auto [kind, write_count] = bench::draw_arrival(machine.host.get_random_engine());
  std::optional<FileHandle> file;
  if (kind == &bench::kLog) {
    const auto permit = co_await machine.log_mutex.acquire();
    if (!machine.log) machine.log = co_await create_file(machine, /*is_log=*/true);
    file = machine.log;
  } else {
    file = co_await create_file(machine);
  }
  std::uniform_int_distribution lengths(kind->min_record_bytes, kind->max_record_bytes);
  for (uint32_t i = 0; file && i < write_count && machine.host.get_time() < end_time; ++i) {
    if (!co_await append_record(machine, *file, lengths(machine.host.get_random_engine()))) break;
  }
}

Task<void> LoadedCluster::run_writer(Machine& machine, size_t length, TimePoint end_time) {
  const std::optional<FileHandle> file = co_await create_file(machine);
  while (file && machine.host.get_time() < end_time) {
    if (!co_await append_record(machine, *file, length)) co_await machine.host.sleep_for(10ms);
  }
}

}  // namespace quorumfs
