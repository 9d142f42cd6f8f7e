// The commands that work on the output of earlier runs.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "cli/bench/bench_command.h"
#include "cli/files/file_command.h"

namespace quorumfs::bench {
namespace {

Result<Phase> parse_phase(const std::string& text) {
  const std::vector<std::string> fields = absl::StrSplit(text, ':');
  Phase phase{.name = fields.front()};
  uint32_t end_second = 0;
  if (fields.size() != 3 || !absl::SimpleAtoi(fields[1], &phase.begin_second) ||
      !absl::SimpleAtoi(fields[2], &end_second) || end_second <= phase.begin_second) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--phase {}: expected NAME:BEGIN:END in whole seconds, with BEGIN < END",
                      text);
  }
  phase.end_second = end_second;
  return phase;
}

Result<Report> load_report(const std::string& path) {
  QFS_ASSIGN_OR_RETURN(const std::string text, read_document(path));
  return add_path_to_error(path, parse_report(text));
}

class MergeCommand final : public Command {
  void add_options(CLI::App& app) override {
    app.add_option("REPORT", paths_, "JSON reports of one run")->required();
    app.add_option("--phase", phase_texts_, "Summarize these seconds instead of the run's phases")
        ->type_name("NAME:BEGIN:END")
        ->allow_extra_args(false);
    add_json_flag(app, is_json_);
  }

  Result<void> run() override {
    QFS_ASSIGN_OR_RETURN(Report merged, load_report(paths_.front()));
    for (size_t i = 1; i < paths_.size(); ++i) {
      QFS_ASSIGN_OR_RETURN(Report report, load_report(paths_[i]));
      QFS_RETURN_IF_ERROR(add_path_to_error(paths_[i], merged.merge(std::move(report))));
    }
    if (!phase_texts_.empty()) merged.phases.clear();
    for (const std::string& text : phase_texts_) {
      QFS_ASSIGN_OR_RETURN(merged.phases.emplace_back(), parse_phase(text));
    }
    return print_report(merged, is_json_);
  }

  std::vector<std::string> paths_;
  std::vector<std::string> phase_texts_;
  bool is_json_ = false;
};

class VerifyCommand final : public BenchCommand {
  void add_scenario_options(CLI::App& app) override {
    app.add_option("MANIFEST", paths_, "Files written by --manifest")->required();
  }

  Task<Result<Report>> run_benchmark(Benchmark& benchmark) override {
    std::vector<ExpectedFile> files;
    for (const std::string& path : paths_) {
      QFS_CO_ASSIGN_OR_RETURN(const std::string text, read_document(path));
      QFS_CO_ASSIGN_OR_RETURN(auto listed_files, add_path_to_error(path, parse_manifest(text)));
      std::ranges::move(listed_files, std::back_inserter(files));
    }
    co_return co_await benchmark.run_verification(std::move(files));
  }

  std::vector<std::string> paths_;
};

const CommandRegistration<MergeCommand> kMerge{"bench merge",
                                               "Combine the reports of several processes"};
const CommandRegistration<VerifyCommand> kVerify{"bench verify",
                                                 "Read back the files of an earlier run"};

}  // namespace
}  // namespace quorumfs::bench
