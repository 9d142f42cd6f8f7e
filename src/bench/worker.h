#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include "bench/expected_file.h"
#include "bench/recorder.h"
#include "bench/target.h"
#include "io/runtime/event_loop.h"

namespace quorumfs::bench {

using TargetFactoryCreator = std::function<Result<std::unique_ptr<TargetFactory>>(EventLoop&)>;

struct FinishedFile {
  ExpectedFile expected;
  TimePoint finish_time;
};

// The state of one load generator thread. Only that thread uses it.
struct Worker {
  // Returns this worker's part of `total` items, which are distributed round robin.
  size_t get_share(size_t total) const { return (total + worker_count - 1 - index) / worker_count; }
  // Returns the index among all workers' items of this worker's item `local_index`.
  size_t get_global_index(size_t local_index) const { return local_index * worker_count + index; }
  Target& get_client(size_t local_index) { return *clients[local_index % clients.size()]; }

  size_t index = 0;
  size_t worker_count = 1;
  EventLoop loop;
  Recorder recorder{loop};
  // Second 0 of the run.
  TimePoint start_time;
  Event load_stopped;
  TimePoint stop_time;
  std::unique_ptr<TargetFactory> factory;
  std::vector<std::unique_ptr<Target>> clients;
  // A further client, which deletes and reads back what the others wrote.
  std::unique_ptr<Target> auditor;
  // Awaiting verification, oldest first.
  std::deque<FinishedFile> finished_files;
  TaskScope scope{loop};
};

// Threads that share a number of clients evenly. Its methods run on `control_loop`, and their
// tasks must not be cancelled.
class WorkerGroup {
 public:
  using WorkerFunction = std::function<Task<void>(Worker&)>;
  using ItemFunction = std::function<Task<void>(Worker&, Target& client, size_t item_index)>;

  WorkerGroup(EventLoop& control_loop, size_t thread_count);
  ~WorkerGroup();

  // `client_count` must be at least the number of threads.
  Task<Result<void>> connect_clients(size_t client_count, TargetFactoryCreator create_factory);

  // Runs `function` on every worker's thread and waits for all.
  Task<void> run_on_workers(WorkerFunction function);
  // Runs `function` once for each index below `item_count`, `concurrency` at a time in total.
  Task<void> process_items(size_t item_count, size_t concurrency, ItemFunction function);

  size_t get_thread_count() const { return workers_.size(); }

 private:
  EventLoop& control_loop_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::vector<std::thread> threads_;
};

}  // namespace quorumfs::bench
