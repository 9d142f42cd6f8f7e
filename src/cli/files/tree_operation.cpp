#include "cli/files/tree_operation.h"

#include "cli/files/file_command.h"
#include "cli/output.h"

namespace quorumfs {
namespace {

constexpr uint64_t kMaxErrorCount = 100;
// High, because the removal of a directory can wait a second for leases to expire.
constexpr uint64_t kDirectoryConcurrency = 256;

Task<Result<std::vector<DirectoryEntry>>> read_next_page(Client& client, const std::string& path,
                                                         DirectoryReader& reader) {
  if (!reader.has_more()) co_return {};
  co_return add_path_to_error(path, co_await reader.read_page(client));
}

}  // namespace

EntryPageReader make_page_reader(Client& client, std::string path, DirectoryReader reader) {
  return [&client, path = std::move(path), reader = std::move(reader)]() mutable {
    return read_next_page(client, path, reader);
  };
}

TreeOperation::TreeOperation(Runtime& runtime, size_t file_concurrency, bool show_progress)
    : runtime_(runtime),
      start_time_(runtime.get_time()),
      file_limit_(file_concurrency),
      directory_limit_(kDirectoryConcurrency),
      scope_(runtime) {
  if (show_progress) scope_.spawn(print_progress_periodically());
}

Task<void> TreeOperation::start_file(TaskScope& scope, Task<Result<void>> task) {
  scope.spawn(run_entry(std::move(task), co_await file_limit_.acquire()));
}

Task<void> TreeOperation::start_directory(TaskScope& scope, Task<Result<void>> task) {
  if (std::optional<Semaphore::Permit> permit = directory_limit_.try_acquire()) {
    scope.spawn(run_entry(std::move(task), std::move(permit)));
  } else {
    co_await run_entry(std::move(task), std::nullopt);
  }
}

bool TreeOperation::is_aborted() const { return error_count_ >= kMaxErrorCount; }

Result<void> TreeOperation::finish(Result<void> root_result) const {
  if (has_printed_progress_) print_progress();
  if (!root_result || error_count_ == 0) return root_result;
  return make_error(last_error_code_, "{} entries failed{}", error_count_,
                    is_aborted() ? "; the remaining entries were skipped" : "");
}

Task<void> TreeOperation::run_entry(Task<Result<void>> task,
                                    std::optional<Semaphore::Permit> permit) {
  if (is_aborted()) co_return;
  const Result<void> result = co_await task;
  if (result) {
    ++entry_count_;
    co_return;
  }
  ++error_count_;
  last_error_code_ = result.error().code;
  print_entry_error(result.error());
}

Task<void> TreeOperation::print_progress_periodically() {
  while (true) {
    co_await runtime_.sleep_for(1s);
    print_progress();
    has_printed_progress_ = true;
  }
}

void TreeOperation::print_progress() const {
  const double seconds = to_seconds(runtime_.get_time() - start_time_);
  fmt::print(stderr, "{:.1f} s: {} entries ({:.0f}/s), {} ({}/s)\n", seconds, entry_count_,
             static_cast<double>(entry_count_) / seconds, format_byte_count(byte_count_),
             format_byte_count(static_cast<uint64_t>(static_cast<double>(byte_count_) / seconds)));
}

Task<Result<void>> TreeOperation::visit_entries(
    EntryPageReader read_page,
    std::function<Task<Result<void>>(const DirectoryEntry&)> process_entry) {
  TaskScope scope(runtime_);
  Result<void> result;
  while (!is_aborted()) {
    const Result<std::vector<DirectoryEntry>> entries = co_await read_page();
    if (!entries) result = Failure(entries.error());
    if (!entries || entries->empty()) break;
    for (const DirectoryEntry& entry : *entries) {
      if (S_ISDIR(entry.file_type)) {
        co_await start_directory(scope, process_entry(entry));
      } else {
        co_await start_file(scope, process_entry(entry));
      }
    }
  }
  co_await scope.join();
  co_return result;
}

}  // namespace quorumfs
