#include "bench/benchmark.h"

#include <unistd.h>

#include <mutex>

#include "bench/tracked_file.h"
#include "bench/verifier.h"
#include "common/log.h"
#include "io/runtime/concurrent_loop.h"

namespace quorumfs::bench {
namespace {

// Of directory creation, verification and removal.
constexpr size_t kConcurrencyPerThread = 16;
constexpr size_t kConnectConcurrency = 8;

std::string choose_root_directory(Runtime& runtime, const std::string& requested_path) {
  if (requested_path.empty()) return fmt::format("/bench-{:08x}", runtime.get_random() >> 32);
  return requested_path.starts_with('/') ? requested_path : "/" + requested_path;
}

}  // namespace

Benchmark::Benchmark(EventLoop& loop, BenchmarkOptions options, TargetFactoryCreator create_factory,
                     std::optional<ClusterAccess> cluster)
    : loop_(loop),
      options_(std::move(options)),
      create_factory_(std::move(create_factory)),
      cluster_(cluster),
      root_directory_(choose_root_directory(loop, options_.root_directory)),
      directories_(root_directory_, options_.directory_count, options_.zipf_exponent),
      load_scope_(loop) {
  if (cluster_ && !options_.metric_names.empty()) {
    sampler_.emplace(cluster_->rpc_client, cluster_->view, options_.metric_names);
  }
}

Task<Result<Report>> Benchmark::run_scenario(Scenario scenario) {
  QFS_CO_RETURN_IF_ERROR(co_await add_workers(options_.client_count));
  if (!options_.skip_directory_creation) QFS_CO_RETURN_IF_ERROR(co_await create_directories());
  const Result<void> result = co_await scenario(*this);
  co_await stop_load();
  if (timeline_) co_await timeline_->finish();
  co_await collect_files();
  co_await count_client_events();
  if (result && !options_.skip_verification) co_await verify_files(/*is_interruptible=*/false);
  co_await collect_measurements();
  if (!options_.keep_files && report_.verification.failure_count == 0) co_await remove_files();
  QFS_CO_RETURN_IF_ERROR(result);
  co_return report_;
}

Task<Result<Report>> Benchmark::run_verification(std::vector<ExpectedFile> files) {
  QFS_CO_RETURN_IF_ERROR(co_await add_workers(options_.client_count));
  report_.start_time = static_cast<double>(loop_.get_wall_time_ns()) / 1e9;
  files_ = std::move(files);
  co_await verify_files(/*is_interruptible=*/true);
  co_await collect_measurements();
  co_return report_;
}

Task<Result<WorkerGroup*>> Benchmark::add_workers(size_t client_count) {
  const size_t thread_count = options_.thread_count > 0
                                  ? options_.thread_count
                                  : std::max(1U, std::thread::hardware_concurrency() / 4);
  WorkerGroup& workers = worker_groups_.emplace_back(loop_, std::min(thread_count, client_count));
  QFS_CO_RETURN_IF_ERROR(co_await workers.connect_clients(client_count, create_factory_));
  report_.client_count += client_count;
  co_return &workers;
}

Task<Result<void>> Benchmark::start_timeline() {
  const Duration warmup = from_seconds(options_.warmup_seconds);
  if (warmup > Duration(0)) co_await open_connections();
  double unix_start_time = options_.start_time;
  if (options_.wait_for_start_time) {
    QFS_CO_ASSIGN_OR_RETURN(unix_start_time, co_await options_.wait_for_start_time(loop_));
  }
  Duration delay = warmup;
  if (unix_start_time > 0) {
    delay = from_seconds(unix_start_time) - Duration(loop_.get_wall_time_ns());
    if (delay < Duration(0)) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "the start time {:.0f} passed {:.1f} s before the setup ended",
                           unix_start_time, -to_seconds(delay));
    }
  }
  const TimePoint start_time = loop_.get_time() + delay;
  print_step(fmt::format("Measurement starts in {:.0f} s", to_seconds(delay)));
  co_await run_on_all_workers([start_time](Worker& worker) -> Task<void> {
    worker.start_time = start_time;
    worker.recorder.set_start_time(start_time);
    co_return;
  });
  co_await interrupted_.wait(start_time - warmup);
  Timeline::Options timeline_options{start_time, options_.client_process_ids,
                                     options_.show_progress};
  timeline_options.client_process_ids.push_back(getpid());
  timeline_.emplace(loop_, report_, std::move(timeline_options), sampler_ ? &*sampler_ : nullptr,
                    [this] { return collect_measurements(); });
  co_return Result<void>{};
}

Task<void> Benchmark::run_timed_phase(std::string name, uint64_t seconds) {
  return timeline_->run_timed_phase(std::move(name), seconds, interrupted_);
}

Task<Result<void>> Benchmark::check_slow_nodes(const SlowNodeOptions& slow_nodes) {
  if (slow_nodes.percent == 0) co_return Result<void>{};
  if (!cluster_) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "--slow-percent {} requires --config, to inject the delays",
                         slow_nodes.percent);
  }
  co_return co_await check_fault_injection(cluster_->rpc_client, cluster_->view);
}

Task<void> Benchmark::run_slow_phase(std::string name, uint64_t seconds,
                                     SlowNodeOptions slow_nodes) {
  Event phase_ended;
  const auto inject_delays = [&]() -> Task<void> {
    const uint64_t unconfirmed_count =
        co_await inject_slow_nodes(cluster_->rpc_client, cluster_->view, slow_nodes, phase_ended);
    if (unconfirmed_count > 0) report_.counters["unconfirmed_fault_requests"] += unconfirmed_count;
  };
  TaskScope injection(loop_);
  co_await run_timed_phase("", 0);
  if (slow_nodes.percent > 0) injection.spawn(inject_delays());
  co_await run_timed_phase(std::move(name), seconds);
  phase_ended.set();
  co_await injection.join();
}

void Benchmark::start_load(WorkerGroup& workers, WorkerGroup::WorkerFunction function) {
  load_scope_.spawn(workers.run_on_workers(std::move(function)));
}

Task<void> Benchmark::stop_load() {
  co_await run_on_all_workers([](Worker& worker) -> Task<void> {
    worker.stop_time = worker.loop.get_time();
    worker.load_stopped.set();
    co_return;
  });
  co_await load_scope_.join();
}

Task<void> Benchmark::run_on_all_workers(WorkerGroup::WorkerFunction function) {
  TaskScope scope(loop_);
  for (WorkerGroup& workers : worker_groups_) scope.spawn(workers.run_on_workers(function));
  co_await scope.join();
}

Task<Result<void>> Benchmark::create_directories() {
  // Different orders keep the processes of one run from racing for each directory.
  std::vector<std::string> paths = directories_.get_paths();
  std::ranges::shuffle(paths, loop_.get_random_engine());
  std::vector<Result<void>> results(paths.size());
  // The auditor creates them, so that the measured clients have sent no mutation before the load.
  const auto create_directory = [&](Worker& worker, Target&, size_t index) -> Task<void> {
    results[index] = co_await worker.auditor->create_directories(paths[index]);
  };
  // The first call creates the root, and fails early if the target is unusable.
  co_await get_workers().process_items(1, 1, create_directory);
  QFS_CO_RETURN_IF_ERROR(results.front());
  co_await get_workers().process_items(paths.size(), kConcurrencyPerThread, create_directory);
  for (const Result<void>& result : results) QFS_CO_RETURN_IF_ERROR(result);
  co_return Result<void>{};
}

// A client connects on first use. Hundreds of clients that did so at once on one thread would miss
// their deadlines, which says nothing about a farm with one client per machine.
Task<void> Benchmark::open_connections() {
  print_step(fmt::format("Connecting {} clients", report_.client_count));
  co_await run_on_all_workers([this](Worker& worker) {
    return run_with_concurrency(
        worker.clients.size(), kConnectConcurrency, [&](size_t index) -> Task<void> {
          TrackedFile file(worker, directories_.choose_new_file(worker.loop.get_random_engine(),
                                                                "warmup", 100, 100));
          if (co_await file.create(*worker.clients[index], worker.loop.get_time())) {
            (void)co_await file.write_next_record(worker.loop.get_time());
          }
        });
  });
}

Task<void> Benchmark::collect_measurements() {
  std::mutex mutex;
  std::vector<Recorder::Increment> increments;
  co_await run_on_all_workers([&](Worker& worker) -> Task<void> {
    const std::lock_guard lock(mutex);
    increments.push_back(worker.recorder.take_increment());
    co_return;
  });
  for (const Recorder::Increment& increment : increments) increment.add_to(report_);
}

Task<void> Benchmark::count_client_events() {
  co_await run_on_all_workers([](Worker& worker) -> Task<void> {
    for (const auto& [key, value] : worker.loop.get_metrics().get_values()) {
      if (value > 0 && key.substr(0, key.find('{')).ends_with("_total")) {
        worker.recorder.add_to_counter(key, static_cast<uint64_t>(value));
      }
    }
    co_return;
  });
}

Task<void> Benchmark::collect_files() {
  std::mutex mutex;
  co_await run_on_all_workers([&](Worker& worker) -> Task<void> {
    const std::lock_guard lock(mutex);
    for (FinishedFile& file : worker.finished_files) files_.push_back(std::move(file.expected));
    worker.finished_files.clear();
    co_return;
  });
}

Task<void> Benchmark::verify_files(bool is_interruptible) {
  print_step(fmt::format("Verifying {} files", files_.size()));
  co_await get_workers().process_items(
      files_.size(), kConcurrencyPerThread * get_workers().get_thread_count(),
      [&](Worker& worker, Target&, size_t index) -> Task<void> {
        if (is_interruptible && is_interrupted_) {
          worker.recorder.add_to_counter("unverified_files");
          co_return;
        }
        const Verification verification = co_await verify_file(*worker.auditor, files_[index]);
        worker.recorder.get_verification().merge(verification);
      });
}

Task<void> Benchmark::remove_files() {
  print_step("Removing the files");
  const auto log_failure = [](const Result<void>& result) {
    if (!result && result.error().code != ErrorCode::kNotFound) {
      QFS_LOG_WARNING("removal failed: {}", format_error(result.error()));
    }
  };
  WorkerGroup& workers = get_workers();
  co_await workers.process_items(files_.size(), kConcurrencyPerThread * workers.get_thread_count(),
                                 [&](Worker&, Target& client, size_t index) -> Task<void> {
                                   if (files_[index].existence == Existence::kAbsent) co_return;
                                   log_failure(co_await client.remove_file(files_[index].path));
                                 });
  // Other processes may still use a directory that was named explicitly.
  if (!options_.root_directory.empty()) co_return;
  const std::vector<std::string>& paths = directories_.get_paths();
  co_await workers.process_items(paths.size(), std::min<size_t>(paths.size(), 256),
                                 [&](Worker&, Target& client, size_t index) -> Task<void> {
                                   log_failure(co_await client.remove_directory(paths[index]));
                                 });
  co_await workers.process_items(1, 1, [&](Worker&, Target& client, size_t) -> Task<void> {
    for (auto path = extra_directories_.rbegin(); path != extra_directories_.rend(); ++path) {
      log_failure(co_await client.remove_directory(*path));
    }
    log_failure(co_await client.remove_directory(root_directory_));
  });
}

void Benchmark::print_step(std::string_view step) const {
  if (options_.show_progress) fmt::print(stderr, "{}\n", step);
}

}  // namespace quorumfs::bench
