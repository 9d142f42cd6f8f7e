#include "bench/scenarios/namespace.h"

#include <atomic>

#include "bench/scenarios/file_set.h"
#include "bench/tracked_file.h"

namespace quorumfs::bench {
namespace {

constexpr size_t kDeepPathComponents = 8;

// A directory or file that must exist. Errors that do not contradict that are only counted.
Task<void> stat_path(Worker& worker, Target& client, const std::string& path) {
  const TimePoint start_time = worker.loop.get_time();
  const Result<uint64_t> size = co_await client.get_file_size(path);
  worker.recorder.record_result("stat", start_time, size);
  if (has_error(size, ErrorCode::kNotFound)) {
    worker.recorder.get_verification().add_failure(format_error(size.error()));
  }
}

class NamespaceScenario {
 public:
  NamespaceScenario(Benchmark& benchmark, const NamespaceOptions& options)
      : benchmark_(benchmark), options_(options), files_(benchmark.get_files()) {}

  Task<Result<void>> run() {
    QFS_CO_RETURN_IF_ERROR(co_await benchmark_.start_timeline());
    co_await benchmark_.get_timeline().begin_phase("create");
    const FileSetOptions file_set{.file_count = options_.file_count,
                                  .concurrency = options_.concurrency};
    QFS_CO_RETURN_IF_ERROR(co_await create_file_set(benchmark_, file_set, /*use_auditors=*/false));
    benchmark_.get_timeline().end_phase();

    co_await run_phase("stat", options_.file_count,
                       [this](Worker& worker, Target& client, size_t index) {
                         return stat_path(worker, client, files_[index].path);
                       });
    QFS_CO_RETURN_IF_ERROR(co_await stat_deep_path());
    co_await rename_files();
    co_await list_directories();
    co_await run_phase("delete", options_.file_count,
                       [this](Worker& worker, Target& client, size_t index) -> Task<void> {
                         (void)co_await remove_expected_file(worker, client, files_[index]);
                       });
    co_return Result<void>{};
  }

 private:
  Task<void> run_phase(std::string name, size_t item_count, WorkerGroup::ItemFunction function) {
    co_await benchmark_.get_timeline().begin_phase(std::move(name));
    co_await benchmark_.get_workers().process_items(item_count, options_.concurrency,
                                                    std::move(function));
    benchmark_.get_timeline().end_phase();
  }

  Task<Result<void>> stat_deep_path() {
    std::string path = benchmark_.get_root_directory();
    while (static_cast<size_t>(std::ranges::count(path, '/')) < kDeepPathComponents - 1) {
      path += "/level";
      benchmark_.add_directory(path);
    }
    ExpectedFile file{.path = fmt::format("{}/{:016x}", path, benchmark_.get_loop().get_random())};
    Result<void> result;
    co_await benchmark_.get_workers().process_items(
        1, 1, [&](Worker&, Target& client, size_t) -> Task<void> {
          result = co_await client.create_directories(path);
          if (!result) co_return;
          const auto created = co_await client.create_file(file.path, WriteAccess::kPositional);
          if (!created) result = Failure(created.error());
        });
    QFS_CO_RETURN_IF_ERROR(result);
    file.existence = Existence::kPresent;
    files_.push_back(file);
    // The setup above has used the second in which the phase would begin.
    benchmark_.get_timeline().skip_to_next_second();
    co_await run_phase("deep_stat", options_.file_count,
                       [&](Worker& worker, Target& client, size_t) {
                         return stat_path(worker, client, file.path);
                       });
    co_return result;
  }

  // Afterwards the name that must not exist is listed for verification too.
  Task<void> rename_files() {
    std::vector<ExpectedFile> other_names(options_.file_count);
    co_await run_phase(
        "rename", other_names.size(),
        [&](Worker& worker, Target& client, size_t index) -> Task<void> {
          ExpectedFile& file = files_[index];
          ExpectedFile& other = other_names[index] = benchmark_.get_directories().choose_new_file(
              worker.loop.get_random_engine(), "renamed", kRecordHeaderBytes, kRecordHeaderBytes);
          if (!options_.rename_across_directories) other.path = file.path + ".renamed";
          other.existence = Existence::kAbsent;
          const TimePoint start_time = worker.loop.get_time();
          const Result<void> result = co_await client.rename_file(file.path, other.path);
          worker.recorder.record_result("rename", start_time, result);
          if (result) std::swap(file.path, other.path);
          if (has_error(result, ErrorCode::kOutcomeUnknown)) {
            file.existence = other.existence = Existence::kUnknown;
          }
        });
    files_.insert(files_.end(), other_names.begin(), other_names.end());
  }

  Task<void> list_directories() {
    const std::vector<std::string>& paths = benchmark_.get_directories().get_paths();
    std::atomic<uint64_t> entry_count = 0;
    std::atomic<bool> has_failed = false;
    co_await run_phase("list", paths.size(),
                       [&](Worker& worker, Target& client, size_t index) -> Task<void> {
                         const TimePoint start_time = worker.loop.get_time();
                         const auto count = co_await client.count_entries(paths[index]);
                         worker.recorder.record_result("list", start_time, count);
                         entry_count += count.value_or(0);
                         if (!count) has_failed = true;
                       });
    Report& report = benchmark_.get_report();
    report.counters["listed_entries"] = entry_count;
    // The directories may also hold the files of other processes.
    if (!has_failed && entry_count < options_.file_count) {
      report.verification.add_failure(fmt::format("the listings have {} entries, expected {}",
                                                  entry_count.load(), options_.file_count));
    }
  }

  Benchmark& benchmark_;
  const NamespaceOptions options_;
  std::vector<ExpectedFile>& files_;
};

}  // namespace

Task<Result<void>> run_namespace(Benchmark& benchmark, NamespaceOptions options) {
  NamespaceScenario scenario(benchmark, options);
  co_return co_await scenario.run();
}

}  // namespace quorumfs::bench
