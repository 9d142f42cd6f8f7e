#include "client/tree/tree_walk.h"

#include "client/path_resolution.h"

namespace quorumfs {
namespace {

constexpr uint64_t kMaxErrorCount = 100;
// High, because the removal of a directory can wait a second for leases to expire.
constexpr uint64_t kDirectoryConcurrency = 256;
// Per partition. The single removals of other clients queue behind these batches.
constexpr uint64_t kBatchConcurrency = 2;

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

TreeWalk::TreeWalk(Runtime& runtime, size_t file_concurrency, ErrorHandler error_handler)
    : runtime_(runtime),
      file_concurrency_(file_concurrency),
      error_handler_(std::move(error_handler)),
      file_limit_(file_concurrency),
      directory_limit_(kDirectoryConcurrency) {}

Task<Result<void>> TreeWalk::run_batch(PartitionId partition_id, Task<Result<void>> task) {
  Semaphore& batch_limit = batch_limits_.try_emplace(partition_id, kBatchConcurrency).first->second;
  const auto batch_permit = co_await batch_limit.acquire();
  const auto file_permit = co_await file_limit_.acquire();
  if (is_aborted()) co_return Failure(last_error_);
  co_return co_await task;
}

Result<void> TreeWalk::get_result(Result<void> root_result) const {
  if (!root_result || error_count_ == 0) return root_result;
  return Failure(last_error_);
}

Task<void> TreeWalk::start_file(TaskScope& scope, Task<Result<void>> task) {
  scope.spawn(run_entry(std::move(task), co_await file_limit_.acquire()));
}

Task<void> TreeWalk::start_directory(TaskScope& scope, Task<Result<void>> task) {
  if (std::optional<Semaphore::Permit> permit = directory_limit_.try_acquire()) {
    scope.spawn(run_entry(std::move(task), std::move(permit)));
  } else {
    co_await run_entry(std::move(task), std::nullopt);
  }
}

bool TreeWalk::is_aborted() const { return error_count_ >= kMaxErrorCount; }

Task<void> TreeWalk::run_entry(Task<Result<void>> task, std::optional<Semaphore::Permit> permit) {
  if (is_aborted()) co_return;
  const Result<void> result = co_await task;
  if (result) {
    ++entry_count_;
    co_return;
  }
  ++error_count_;
  last_error_ = result.error();
  if (error_handler_) error_handler_(last_error_);
}

Task<Result<void>> TreeWalk::visit_entries(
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
