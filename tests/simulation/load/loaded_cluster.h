// A cluster with limited processors, links or disks, and clients that write the night's mix to it.
#pragma once

#include <deque>
#include <ostream>
#include <span>

#include "support/simulated_cluster.h"

namespace quorumfs {

struct Hardware {
  const char* name;
  bool has_shared_roles = false;
  // Of the nodes with the storage role, and of the others.
  SimulatedHost::ProcessorCosts storage_processor;
  SimulatedHost::ProcessorCosts metadata_processor;
  SimulatedResource::Limits storage_disk;
  SimulatedResource::Limits storage_link;
};

struct WriteRecord {
  size_t client_index;
  size_t length;
  TimePoint start_time;
  TimePoint end_time;
  std::optional<Error> error;
};

// Covers the writes that ended in one interval.
struct LoadSummary {
  double writes_per_second = 0;
  double bytes_per_second = 0;
  int error_count = 0;
  int unknown_outcome_count = 0;
  // In seconds.
  double p50_latency = 0;
  double p99_latency = 0;
  double max_duration = 0;
  double min_refusal_duration = std::numeric_limits<double>::infinity();
  // The longest time for which one client had no acknowledged write.
  double max_starvation = 0;
  std::string quickest_error;
};

std::ostream& operator<<(std::ostream& stream, const LoadSummary& summary);

class LoadedCluster {
 public:
  LoadedCluster(const Hardware& hardware, uint64_t seed);

  // Adds clients that have not contacted the cluster, and returns their indexes.
  std::vector<size_t> add_clients(size_t client_count);
  SimulatedHost& get_client_host(size_t client_index) { return machines_[client_index].host; }

  // Each starts a load that lasts for `duration`. The night is open loop, and `writes_per_second`
  // is the sum over its clients.
  void start_night(std::span<const size_t> client_indexes, double writes_per_second,
                   Duration duration);
  // The writer waits for each of its appends of `length` bytes.
  void start_writer(size_t client_index, size_t length, Duration duration);

  // Runs the simulation, and returns the summary of all clients for that interval.
  LoadSummary run_for(Duration duration);
  LoadSummary summarize_writes(std::span<const size_t> client_indexes, TimePoint start_time) const;
  double sum_client_metric(const std::string& name) const;

  Simulator simulator;
  SimulatedCluster cluster;
  // New files use the directories in turn. With a random choice, the share of one partition can
  // exceed its capacity although the total load is below that of the cluster.
  bool balances_partitions = false;
  bool allows_failed_creations = false;

 private:
  struct Machine {
    size_t index;
    SimulatedHost& host;
    std::unique_ptr<Client> client;
    std::optional<FileHandle> log;
    Semaphore log_mutex{1};
    TaskScope tasks{host};
  };

  Task<std::optional<FileHandle>> create_file(Machine& machine, bool is_log = false);
  Task<bool> append_record(Machine& machine, FileHandle file, size_t length);
  Task<void> generate_arrivals(Machine& machine, double writes_per_second, TimePoint end_time);
  Task<void> serve_arrival(Machine& machine, TimePoint end_time);
  Task<void> run_writer(Machine& machine, size_t length, TimePoint end_time);

  const Buffer contents_;
  std::vector<InodeId> directory_ids_;
  uint64_t log_count_ = 0;
  uint64_t other_file_count_ = 0;
  std::vector<WriteRecord> records_;
  std::deque<Machine> machines_;
};

}  // namespace quorumfs
