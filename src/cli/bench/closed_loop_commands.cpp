#include "bench/scenarios/append.h"
#include "bench/scenarios/namespace.h"
#include "bench/scenarios/read.h"
#include "cli/bench/bench_command.h"
#include "common/stripe_geometry.h"

namespace quorumfs::bench {
namespace {

const CLI::Range kConcurrencyRange(1, 100'000);
const CLI::Range kFileCountRange(1, 100'000'000);

class AppendCommand final : public ScenarioCommand {
 public:
  AppendCommand() {
    options_.warmup_seconds = 1;
    options_.zipf_exponent = 0;
  }

 private:
  void add_load_options(CLI::App& app) override {
    app.add_option("--writers", append_.writer_count, "Writes in flight, over all clients")
        ->check(kConcurrencyRange);
    add_size_option(app, "--size", append_.write_bytes, "Size of each write", kMaxWriteLength);
    app.add_option("--duration", append_.duration_seconds, "Seconds")->check(CLI::Range(1, 86'400));
    CLI::Option* shared_file =
        app.add_flag("--shared-file", append_.use_shared_file, "All writers append to one file");
    app.add_flag("--create", append_.create_files, "Each write goes to a new file")
        ->excludes(shared_file);
  }

  Task<Result<void>> run_scenario(Benchmark& benchmark) override {
    return run_append(benchmark, append_);
  }

  AppendOptions append_;
};

class ReadCommand final : public ScenarioCommand {
 public:
  ReadCommand() { options_.warmup_seconds = 0; }

 private:
  void add_load_options(CLI::App& app) override {
    app.add_option("--files", read_.file_count, "Files")->check(kFileCountRange);
    add_size_option(app, "--size", read_.file_bytes, "Size of each file", uint64_t{16} << 30);
    add_size_option(app, "--block", read_.block_bytes, "Size of each read", kMaxWriteLength);
    app.add_option("--readers", read_.reader_count, "Reads in flight, over all clients")
        ->check(kConcurrencyRange);
    app.add_option("--duration", read_.hot_duration_seconds, "Seconds of the hot phase")
        ->check(CLI::Range(0, 86'400));
    app.add_option("--pause-ms", read_.pause_ms,
                   "Mean pause of a reader after reading the hot file")
        ->check(CLI::Range(0, 10'000));
  }

  Task<Result<void>> run_scenario(Benchmark& benchmark) override {
    return run_read(benchmark, read_);
  }

  ReadOptions read_;
};

class NamespaceCommand final : public ScenarioCommand {
 public:
  NamespaceCommand() { options_.warmup_seconds = 0; }

 private:
  void add_load_options(CLI::App& app) override {
    app.add_option("--files", namespace_.file_count, "Files")->check(kFileCountRange);
    app.add_option("--concurrency", namespace_.concurrency,
                   "Operations in flight, over all clients")
        ->check(kConcurrencyRange);
    app.add_flag("--rename-across", namespace_.rename_across_directories,
                 "Rename into a random directory");
  }

  Task<Result<void>> run_scenario(Benchmark& benchmark) override {
    return run_namespace(benchmark, namespace_);
  }

  NamespaceOptions namespace_;
};

const CommandRegistration<AppendCommand> kAppend{"bench append", "Closed-loop durable appends"};
const CommandRegistration<ReadCommand> kRead{"bench read", "Closed-loop cold and repeated reads"};
const CommandRegistration<NamespaceCommand> kNamespace{
    "bench namespace", "Closed-loop create, stat, rename, list and delete"};

}  // namespace
}  // namespace quorumfs::bench
