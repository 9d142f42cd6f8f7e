#pragma once

#include <string>
#include <vector>

#include "bench/benchmark.h"
#include "cli/command.h"
#include "config/client_config.h"

namespace quorumfs::bench {

// Prints `report`. Errors: kCorruption if it has a verification failure; kUnavailable if every
// write failed.
Result<void> print_report(const Report& report, bool is_json);
// Reads a report or manifest, which can be large.
Result<std::string> read_document(const std::string& path);

// Accepts suffixes such as 13KiB and 4MB, and limits the value.
CLI::Option* add_size_option(CLI::App& app, const std::string& name, auto& value,
                             const std::string& description, uint64_t max_bytes) {
  return app.add_option(name, value, description)
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description(""))
      ->check(CLI::Range(uint64_t{kRecordHeaderBytes}, max_bytes).description(""))
      ->type_name("BYTES");
}

// A benchmark subcommand that runs clients. A subclass's constructor may change `options_`.
class BenchCommand : public Command {
 public:
  void add_options(CLI::App& app) final;
  Result<void> run() final;

 protected:
  BenchCommand();

  virtual void add_scenario_options(CLI::App& app) = 0;
  // Runs before the --set options are applied.
  virtual void adjust_client_options(ClientOptions& options) const {}
  // Whether the node key is needed.
  virtual bool injects_faults() const { return false; }
  virtual Task<Result<Report>> run_benchmark(Benchmark& benchmark) = 0;

  BenchmarkOptions options_;

 private:
  Task<Result<void>> run_and_report(EventLoop& loop, TargetFactoryCreator create_factory,
                                    std::optional<ClusterAccess> cluster);
  Result<void> run_with_config();
  TargetFactoryCreator get_posix_factory_creator() const;

  const CLI::App* app_ = nullptr;
  std::string config_path_;
  std::vector<std::string> mount_paths_;
  std::vector<std::string> overrides_;
  std::vector<std::string> extra_metric_names_;
  bool has_no_metrics_ = false;
  bool is_quiet_ = false;
  bool is_json_ = false;
  std::string report_path_;
};

// A BenchCommand that generates load.
class ScenarioCommand : public BenchCommand {
 protected:
  virtual void add_load_options(CLI::App& app) = 0;
  virtual Task<Result<void>> run_scenario(Benchmark& benchmark) = 0;

 private:
  void add_scenario_options(CLI::App& app) final;
  Task<Result<Report>> run_benchmark(Benchmark& benchmark) final;

  std::string manifest_path_;
};

}  // namespace quorumfs::bench
