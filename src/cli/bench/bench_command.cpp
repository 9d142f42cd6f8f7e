#include "cli/bench/bench_command.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <fstream>
#include <iostream>
#include <sstream>

#include "bench/client_target.h"
#include "bench/posix_target.h"
#include "cli/cluster_command.h"
#include "config/client_overrides.h"
#include "config/text_file.h"
#include "io/runtime/blocking_pool.h"

namespace quorumfs::bench {
namespace {

// Shared by the clients of the process, so that hundreds of them fit in memory.
constexpr uint64_t kTotalReadCacheBytes = uint64_t{1} << 30;
constexpr double kMaxStartTime = 9e9;

Task<Result<double>> read_start_time(EventLoop& loop) {
  std::cout << "ready\n" << std::flush;
  BlockingPool pool(loop, 1);
  const std::string line = co_await pool.run_call([] {
    std::string text;
    std::getline(std::cin, text);
    return text;
  });
  double start_time = 0;
  if (absl::SimpleAtod(line, &start_time) && start_time > 0 && start_time <= kMaxStartTime) {
    co_return start_time;
  }
  co_return make_error(ErrorCode::kInvalidArgument,
                       "--wait-for-start: expected a Unix time on standard input, actual \"{}\"",
                       line);
}

std::map<std::string, std::string> get_option_values(const CLI::App& app) {
  std::map<std::string, std::string> values;
  for (const CLI::Option* option : app.get_options()) {
    const std::string value = option->count() > 0
                                  ? fmt::format("{}", fmt::join(option->results(), ","))
                                  : option->get_default_str();
    if (!value.empty() && value != "{}" && value != "[]") values[option->get_single_name()] = value;
  }
  return values;
}

Result<void> check_writes_succeeded(const Report& report) {
  OperationStatistics writes;
  for (const Interval& interval : report.intervals) {
    const auto entry = interval.operations.find("write");
    if (entry != interval.operations.end()) writes.merge(entry->second);
  }
  if (writes.errors.empty() || writes.latency.get_count() > 0) return {};
  return make_error(ErrorCode::kUnavailable, "all {} writes failed",
                    writes.error_latency.get_count());
}

}  // namespace

Result<void> print_report(const Report& report, bool is_json) {
  fmt::print("{}", is_json ? format_report_as_json(report) : format_report_as_text(report));
  const Verification& verification = report.verification;
  if (verification.failure_count == 0) return check_writes_succeeded(report);
  return make_error(ErrorCode::kCorruption, "{} verification failures; the first: {}",
                    verification.failure_count,
                    verification.failures.empty() ? "not listed" : verification.failures.front());
}

Result<std::string> read_document(const std::string& path) {
  const std::ifstream file(path);
  if (!file) return make_system_error(errno, "open " + path);
  std::ostringstream contents;
  contents << file.rdbuf();
  return std::move(contents).str();
}

BenchCommand::BenchCommand() { options_.metric_names = {"process_cpu_seconds_total"}; }

void BenchCommand::add_options(CLI::App& app) {
  app_ = &app;
  app.option_defaults()->always_capture_default();
  add_scenario_options(app);
  app.option_defaults()->group("Clients and output");
  add_config_option(app, config_path_)->required(false);
  app.add_option("--mount", mount_paths_,
                 "Use this POSIX directory instead of the library. Repeat it for several mounts of "
                 "one file system")
      ->check(CLI::ExistingDirectory);
  app.add_option("--mount-pid", options_.client_process_ids,
                 "Count this process's CPU time and memory as the client's");
  app.add_option("--clients", options_.client_count, "Independent clients")
      ->check(CLI::Range(1, 100'000));
  app.add_option("--threads", options_.thread_count, "Event loop threads; 0 is one per four cores")
      ->check(CLI::Range(0, 1024));
  app.add_option("--set", overrides_, "Override a client's key of [client] or [experiment]")
      ->type_name("client.KEY=VALUE");
  app.add_option("--metric", extra_metric_names_, "Also sample the node metrics with this prefix");
  app.add_flag("--no-metrics", has_no_metrics_, "Sample no node metrics, not even CPU time");
  app.add_flag("-q,--quiet", is_quiet_, "Print no progress");
  app.add_option("--report", report_path_, "Also write the JSON report to this file");
  add_json_flag(app, is_json_);
}

Result<void> BenchCommand::run() {
  options_.show_progress = !is_quiet_;
  std::ranges::copy(extra_metric_names_, std::back_inserter(options_.metric_names));
  if (has_no_metrics_) options_.metric_names.clear();
  const CLI::Option* defences = app_->get_option_no_throw("--defences");
  if (!mount_paths_.empty() && (!overrides_.empty() || (defences != nullptr && *defences))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--set and --defences do not apply to --mount; configure the mount");
  }
  if (!config_path_.empty()) return run_with_config();
  if (mount_paths_.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--config, QUORUMFS_CONFIG or --mount is required");
  }
  EventLoop loop;
  return loop.run_task(run_and_report(loop, get_posix_factory_creator(), std::nullopt));
}

Result<void> BenchCommand::run_with_config() {
  QFS_ASSIGN_OR_RETURN(ClientConfig config, load_client_config(config_path_));
  uint64_t& cache_bytes = config.options.data_path.read_cache_bytes;
  cache_bytes = std::min(cache_bytes, kTotalReadCacheBytes / options_.client_count);
  adjust_client_options(config.options);
  QFS_RETURN_IF_ERROR(apply_client_overrides(overrides_, config.options));
  TargetFactoryCreator create_factory = [config](EventLoop& worker_loop) {
    return create_client_target_factory(worker_loop, config);
  };
  if (!mount_paths_.empty()) create_factory = get_posix_factory_creator();

  return run_with_connection(config_path_, injects_faults() ? Access::kNode : Access::kClient,
                             [&](ClusterConnection& cluster) {
                               return run_and_report(
                                   cluster.loop, create_factory,
                                   ClusterAccess{cluster.rpc_client, cluster.view});
                             });
}

TargetFactoryCreator BenchCommand::get_posix_factory_creator() const {
  return [this](EventLoop& loop) { return create_posix_target_factory(loop, mount_paths_); };
}

Task<Result<void>> BenchCommand::run_and_report(EventLoop& loop,
                                                TargetFactoryCreator create_factory,
                                                std::optional<ClusterAccess> cluster) {
  Benchmark benchmark(loop, options_, std::move(create_factory), cluster);
  bool is_interrupted = false;
  loop.handle_termination_signals([&] {
    if (std::exchange(is_interrupted, true)) std::_Exit(1);
    fmt::print(stderr, "Stopping; a second signal exits without clearing injected delays\n");
    benchmark.interrupt();
  });
  QFS_CO_ASSIGN_OR_RETURN(Report report, co_await run_benchmark(benchmark));
  report.scenario = app_->get_name();
  report.parameters = get_option_values(*app_);
  Result<void> written;
  if (!report_path_.empty()) written = write_text_file(report_path_, format_report_as_json(report));
  QFS_CO_RETURN_IF_ERROR(print_report(report, is_json_));
  if (is_interrupted) co_return make_error(ErrorCode::kInterrupted, "a signal ended the run early");
  co_return written;
}

void ScenarioCommand::add_scenario_options(CLI::App& app) {
  add_load_options(app);
  app.option_defaults()->group("Files and timing");
  app.add_option("--root", options_.root_directory,
                 "Directory for the files, relative to the root or mount; by default a new one");
  app.add_option("--directories", options_.directory_count, "Directories that share the files")
      ->check(CLI::Range(1, 1'000'000));
  app.add_option("--zipf", options_.zipf_exponent, "Skew of the directories; 0 is uniform")
      ->check(CLI::Range(0.0, 10.0));
  app.add_option("--warmup", options_.warmup_seconds, "Seconds of load before the measurement")
      ->check(CLI::Range(0.0, 3600.0));
  app.add_option("--start-at", options_.start_time,
                 "Unix time at which the measurement starts, for runs on several machines")
      ->check(CLI::Range(0.0, kMaxStartTime));
  app.add_flag_callback(
         "--wait-for-start", [this] { options_.wait_for_start_time = read_start_time; },
         "After the setup, print 'ready' and read that time from standard input")
      ->excludes("--start-at");
  app.add_flag("--no-mkdir", options_.skip_directory_creation,
               "Use the directories that an earlier run created")
      ->needs("--root");
  app.add_flag("--keep", options_.keep_files, "Do not remove the files");
  CLI::Option* manifest = app.add_option("--manifest", manifest_path_,
                                         "Keep the files, and list them here for 'bench verify'");
  app.add_flag("--verify-later", options_.skip_verification, "Leave verification to 'bench verify'")
      ->needs(manifest);
  app.final_callback([this] { options_.keep_files |= !manifest_path_.empty(); });
}

Task<Result<Report>> ScenarioCommand::run_benchmark(Benchmark& benchmark) {
  // Finds an unusable path before the run.
  if (!manifest_path_.empty()) QFS_CO_RETURN_IF_ERROR(write_text_file(manifest_path_, ""));
  const Benchmark::Scenario scenario = [this](Benchmark& running) { return run_scenario(running); };
  QFS_CO_ASSIGN_OR_RETURN(Report report, co_await benchmark.run_scenario(scenario));
  if (!manifest_path_.empty()) {
    QFS_CO_RETURN_IF_ERROR(write_text_file(manifest_path_, format_manifest(benchmark.get_files())));
  }
  co_return report;
}

}  // namespace quorumfs::bench
