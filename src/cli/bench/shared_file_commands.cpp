#include "bench/scenarios/shared_files.h"
#include "cli/bench/bench_command.h"
#include "common/stripe_geometry.h"

namespace quorumfs::bench {
namespace {

void add_file_options(CLI::App& app, SharedFileOptions& files) {
  app.add_option("--files", files.file_count, "Files")->check(CLI::Range(1, 10'000'000));
  add_size_option(app, "--size", files.file_bytes, "Size of each file", uint64_t{16} << 30);
  app.add_flag("--no-create", files.skip_creation,
               "Use the files that a run with --keep and the same --root, --directories and sizes "
               "created");
}

class SharedReadCommand final : public ScenarioCommand {
 public:
  SharedReadCommand() { options_.warmup_seconds = 0; }

 private:
  void add_load_options(CLI::App& app) override {
    add_file_options(app, files_);
    add_size_option(app, "--block", files_.block_bytes, "Size of each read", kMaxWriteLength);
  }

  Task<Result<void>> run_scenario(Benchmark& benchmark) override {
    return run_shared_read(benchmark, files_);
  }

  SharedFileOptions files_;
};

class LookupsCommand final : public ScenarioCommand {
 public:
  LookupsCommand() { options_.warmup_seconds = 0; }

 private:
  void add_load_options(CLI::App& app) override {
    add_file_options(app, lookups_.files);
    app.add_option("--open-files", lookups_.open_file_count, "Files that each client keeps open")
        ->check(CLI::Range(0, 100'000));
    app.add_option("--client-rate", lookups_.calls_per_second, "Calls per second of each client")
        ->check(CLI::Range(0.01, 1e6));
    app.add_option("--duration", lookups_.duration_seconds, "Seconds")
        ->check(CLI::Range(1, 86'400));
  }

  Task<Result<void>> run_scenario(Benchmark& benchmark) override {
    return run_lookups(benchmark, lookups_);
  }

  LookupOptions lookups_;
};

const CommandRegistration<SharedReadCommand> kSharedRead{
    "bench shared-read", "All clients read the same files at the same time"};
const CommandRegistration<LookupsCommand> kLookups{
    "bench lookups", "Open-loop stat and open calls, from clients that keep files open"};

}  // namespace
}  // namespace quorumfs::bench
