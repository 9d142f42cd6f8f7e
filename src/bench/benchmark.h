#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <optional>
#include <string>
#include <vector>

#include "bench/directory_set.h"
#include "bench/report.h"
#include "bench/slow_nodes.h"
#include "bench/timeline.h"
#include "bench/worker.h"

namespace quorumfs::bench {

struct BenchmarkOptions {
  size_t client_count = 8;
  // 0 selects one thread per four cores.
  size_t thread_count = 0;
  // Empty selects a new directory below /, which is removed with the files.
  std::string root_directory;
  size_t directory_count = 32;
  double zipf_exponent = 1;
  // An earlier run has created the directories.
  bool skip_directory_creation = false;
  // Load before second 0, which is not measured.
  double warmup_seconds = 2;
  // Unix time of second 0. 0 starts at once.
  double start_time = 0;
  // If set, it is called at the end of the setup, and its result replaces `start_time`.
  std::function<Task<Result<double>>(EventLoop&)> wait_for_start_time;
  // Leaves the files in place. Otherwise they are removed if verification succeeds.
  bool keep_files = false;
  bool skip_verification = false;
  bool show_progress = true;
  // Further processes whose CPU time and memory count as the client's, such as mounts.
  std::vector<pid_t> client_process_ids;
  // The node metrics to sample. Empty disables sampling.
  std::vector<std::string> metric_names;
};

// A connection to the nodes, for metrics and fault injection.
struct ClusterAccess {
  RpcClient& rpc_client;
  ClusterView& view;
};

// What the scenarios share: clients, directories, the timeline, and the final verification. It
// runs on `loop`, which generates no load. Its tasks must not be cancelled.
class Benchmark {
 public:
  using Scenario = std::function<Task<Result<void>>(Benchmark&)>;

  Benchmark(EventLoop& loop, BenchmarkOptions options, TargetFactoryCreator create_factory,
            std::optional<ClusterAccess> cluster);

  // Connects, creates the directories, runs `scenario`, verifies its files and removes them.
  // A verification failure is part of the report, and no error.
  Task<Result<Report>> run_scenario(Scenario scenario);
  // Verifies the files of an earlier run, and changes nothing.
  Task<Result<Report>> run_verification(std::vector<ExpectedFile> files);
  // Ends the scenario early. Its files are still verified. run_verification() skips the remaining
  // files, and counts them as "unverified_files".
  void interrupt() {
    is_interrupted_ = true;
    interrupted_.set();
  }

  // The rest is for scenarios.
  EventLoop& get_loop() { return loop_; }
  Report& get_report() { return report_; }
  const std::string& get_root_directory() const { return root_directory_; }
  const DirectorySet& get_directories() const { return directories_; }
  // The files to verify. Those of Worker::finished_files are added by collect_files(), and after
  // the scenario.
  std::vector<ExpectedFile>& get_files() { return files_; }
  Task<void> collect_files();
  // Has `path` removed with the other directories. Add a parent before its children.
  void add_directory(std::string path) { extra_directories_.push_back(std::move(path)); }
  WorkerGroup& get_workers() { return worker_groups_.front(); }
  // Adds clients on threads of their own. Call it before start_timeline().
  Task<Result<WorkerGroup*>> add_workers(size_t client_count);

  // Fixes second 0, and returns when the warm-up is due.
  // Errors: kInvalidArgument if BenchmarkOptions::start_time has passed.
  Task<Result<void>> start_timeline();
  Timeline& get_timeline() { return *timeline_; }
  Task<void> run_timed_phase(std::string name, uint64_t seconds);
  // Errors: kInvalidArgument without access to the cluster; those of check_fault_injection().
  Task<Result<void>> check_slow_nodes(const SlowNodeOptions& slow_nodes);
  Task<void> run_slow_phase(std::string name, uint64_t seconds, SlowNodeOptions slow_nodes);

  // Runs `function` on the workers in the background. It must return soon after
  // Worker::load_stopped is set, which stop_load() does, at the latest after the scenario.
  void start_load(WorkerGroup& workers, WorkerGroup::WorkerFunction function);
  Task<void> stop_load();

 private:
  Task<void> run_on_all_workers(WorkerGroup::WorkerFunction function);
  Task<Result<void>> create_directories();
  Task<void> open_connections();
  Task<void> collect_measurements();
  Task<void> count_client_events();
  Task<void> verify_files(bool is_interruptible);
  Task<void> remove_files();
  void print_step(std::string_view step) const;

  EventLoop& loop_;
  const BenchmarkOptions options_;
  TargetFactoryCreator create_factory_;
  std::optional<ClusterAccess> cluster_;
  std::optional<ClusterSampler> sampler_;
  const std::string root_directory_;
  const DirectorySet directories_;
  std::vector<std::string> extra_directories_;
  Report report_;
  std::vector<ExpectedFile> files_;
  Event interrupted_;
  // The same state, for the workers' threads.
  std::atomic<bool> is_interrupted_ = false;
  std::list<WorkerGroup> worker_groups_;
  std::optional<Timeline> timeline_;
  TaskScope load_scope_;
};

}  // namespace quorumfs::bench
