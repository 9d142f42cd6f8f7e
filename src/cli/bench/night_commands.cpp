// The open-loop scenarios.
#include "bench/scenarios/cleanup.h"
#include "bench/scenarios/night.h"
#include "cli/bench/bench_command.h"

namespace quorumfs::bench {
namespace {

const CLI::Range kDurationRange(1, 7 * 24 * 3600);
const CLI::Range kSecondsRange(0.0, 86'400.0);
const CLI::Range kRateRange(0.01, 1e7);
const CLI::Range kFractionRange(0.0, 1.0);

void add_rate_option(CLI::App& app, NightOptions& load) {
  app.add_option("--rate", load.rate, "Writes per second of this process")->check(kRateRange);
}

class NightCommand : public ScenarioCommand {
 protected:
  void add_load_options(CLI::App& app) override {
    NightOptions& load = night_.load;
    add_rate_option(app, load);
    app.add_option("--duration", night_.duration_seconds, "Seconds of each phase")
        ->check(kDurationRange);
    app.add_option("--ramp", load.ramp, "Increase of the rate per second")
        ->check(CLI::Range(0.0, 1e6));
    app.add_option("--rate-step", load.rate_steps, "Change the rate at a second; repeatable")
        ->type_name("SECOND RATE")
        ->check(kDurationRange.application_index(0).description(""))
        ->check(kRateRange.application_index(1).description(""));
    app.add_option("--logs-per-client", load.logs_per_client, "Logs that each client has open")
        ->check(CLI::Range(1, 1000));
    app.add_option("--scratch-fraction", load.scratch_fraction,
                   "Share of the cache files that are deleted while they are written")
        ->check(kFractionRange);
    app.add_option("--read-fraction", load.read_fraction,
                   "Share of the finished files that another client reads at once")
        ->check(kFractionRange);
    app.add_option("--tail-fraction", load.tail_fraction,
                   "Share of the files that another client follows while they are written")
        ->check(kFractionRange);
    app.add_option("--retention", load.retention_seconds,
                   "Verify and delete finished files at this age in seconds; 0 keeps them")
        ->check(kSecondsRange);
    app.add_option("--crash-interval", load.client_crash_interval_seconds,
                   "Mean seconds between client crashes; 0 is none")
        ->check(kSecondsRange);

    SlowNodeOptions& slow = night_.slow_nodes;
    app.add_option("--slow-percent", slow.percent,
                   "Percentage of the nodes to slow down by fault injection, at least one node")
        ->check(CLI::Range(0.0, 100.0));
    app.add_option("--slow-kind", slow.kind, "What is slow")
        ->check(CLI::IsMember({"disk", "network", "mixed"}));
    app.add_option("--slow-min-ms", slow.min_delay_ms, "Smallest delay")
        ->check(CLI::Range(1, 60'000));
    app.add_option("--slow-max-ms", slow.max_delay_ms, "Largest delay")
        ->check(CLI::Range(1, 60'000));
    app.add_option("--slow-period", slow.period_seconds, "Seconds until other nodes are slow")
        ->check(CLI::Range(0.1, 86'400.0));
  }

  bool injects_faults() const override { return night_.slow_nodes.percent > 0; }
  Task<Result<void>> run_scenario(Benchmark& benchmark) override {
    return run_night(benchmark, night_);
  }

  NightScenarioOptions night_;
};

class OverloadCommand final : public NightCommand {
  void add_load_options(CLI::App& app) override {
    NightCommand::add_load_options(app);
    app.add_option("--recovery-rate", night_.recovery_rate,
                   "Writes per second of this process in the second phase")
        ->check(kRateRange);
  }

  Task<Result<void>> run_scenario(Benchmark& benchmark) override {
    return run_overload(benchmark, night_);
  }
};

class StragglersCommand final : public NightCommand {
 public:
  StragglersCommand() {
    night_.slow_nodes.percent = 1;
    night_.load.read_fraction = 0.5;
  }

 private:
  void add_load_options(CLI::App& app) override {
    NightCommand::add_load_options(app);
    app.add_option("--rounds", night_.round_count, "Pairs of a healthy and a slow phase")
        ->check(CLI::Range(1, 1000));
    app.add_option("--defences", defences_,
                   "Use only these defences of the client; 'none' waits for all 14 shards")
        ->delimiter(',')
        ->check(CLI::IsMember({"none", "quorum", "avoidance", "hedging"}));
  }

  void adjust_client_options(ClientOptions& options) const override {
    if (defences_.empty()) return;
    DataPathOptions& data_path = options.data_path;
    data_path.use_write_quorum = defences_.contains("quorum");
    data_path.use_avoidance = defences_.contains("avoidance");
    data_path.use_hedged_writes = data_path.use_hedged_reads = defences_.contains("hedging");
  }

  Task<Result<void>> run_scenario(Benchmark& benchmark) override {
    return run_stragglers(benchmark, night_);
  }

  std::set<std::string> defences_;
};

class BackfillCommand final : public NightCommand {
 public:
  BackfillCommand() {
    night_.duration_seconds = 1200;
    night_.slow_nodes.percent = 1;
    night_.load.retention_seconds = 120;
    night_.load.client_crash_interval_seconds = 5;
    options_.metric_names.insert(options_.metric_names.end(),
                                 {"backfill_debt_bytes", "backfill_oldest_age_seconds",
                                  "repair_debt_bytes", "unavailable_segments"});
  }
};

class SoakCommand final : public NightCommand {
 public:
  SoakCommand() {
    night_.duration_seconds = 1800;
    night_.load.retention_seconds = 30;
    night_.load.client_crash_interval_seconds = 10;
    options_.metric_names.insert(
        options_.metric_names.end(),
        {"storage_used_bytes", "metadata_disk_bytes", "process_resident_memory_bytes",
         "process_open_fds", "compaction_written_bytes_total"});
  }
};

class CleanupCommand final : public ScenarioCommand {
 public:
  CleanupCommand() {
    options_.warmup_seconds = 3;
    options_.metric_names.emplace_back("metadata_file_gone_total");
  }

 private:
  void add_load_options(CLI::App& app) override {
    add_rate_option(app, cleanup_.load);
    app.add_option("--duration", cleanup_.baseline_seconds, "Seconds of the baseline phase")
        ->check(kDurationRange);
    app.add_option("--files", cleanup_.file_count, "Files to delete")
        ->check(CLI::Range(1, 100'000'000));
    app.add_option("--deleters", cleanup_.delete_concurrency, "Deletes in flight")
        ->check(CLI::Range(1, 10'000));
    app.add_option("--writers", cleanup_.writer_count,
                   "Writers that each have one of the files open")
        ->check(CLI::Range(1, 1'000'000));
    app.add_option("--writer-clients", cleanup_.writer_client_count, "Clients of those writers")
        ->check(CLI::Range(1, 100'000));
    app.add_option("--write-interval", cleanup_.write_interval_seconds,
                   "Mean seconds between a writer's appends")
        ->check(CLI::Range(0.001, 3600.0));
    app.add_option("--retry-interval", cleanup_.retry_interval_seconds,
                   "Seconds between its retries after file_gone")
        ->check(kSecondsRange);
  }

  Task<Result<void>> run_scenario(Benchmark& benchmark) override {
    return run_cleanup(benchmark, cleanup_);
  }

  CleanupOptions cleanup_;
};

const CommandRegistration<NightCommand> kNight{
    "bench night", "Open-loop log appends, caches, frames and deletes, all verified"};
const CommandRegistration<OverloadCommand> kOverload{
    "bench overload", "A night at an excessive rate, then at a sustainable one"};
const CommandRegistration<StragglersCommand> kStragglers{
    "bench stragglers", "Compare a night's latency with and without slow nodes"};
const CommandRegistration<BackfillCommand> kBackfill{
    "bench backfill",
    "Follow the backfill debt through a night with slow nodes and client crashes"};
const CommandRegistration<SoakCommand> kSoak{
    "bench soak", "Follow space, memory and open files through a night whose files all expire"};
const CommandRegistration<CleanupCommand> kCleanup{
    "bench cleanup", "Delete files under writers that keep retrying, beside a night's load"};

}  // namespace
}  // namespace quorumfs::bench
