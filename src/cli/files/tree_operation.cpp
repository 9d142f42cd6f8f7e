#include "cli/files/tree_operation.h"

#include "cli/files/file_command.h"
#include "cli/output.h"

namespace quorumfs {

TreeOperation::TreeOperation(Runtime& runtime, size_t file_concurrency, bool show_progress)
    : TreeWalk(runtime, file_concurrency, print_entry_error),
      runtime_(runtime),
      start_time_(runtime.get_time()),
      scope_(runtime) {
  if (show_progress) scope_.spawn(print_progress_periodically());
}

Result<void> TreeOperation::finish(Result<void> root_result) const {
  if (has_printed_progress_) print_progress();
  if (!root_result || get_error_count() == 0) return root_result;
  return make_error(get_result({}).error().code, "{} entries failed{}", get_error_count(),
                    is_aborted() ? "; the remaining entries were skipped" : "");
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
  fmt::print(
      stderr, "{:.1f} s: {} entries ({:.0f}/s), {} ({}/s)\n", seconds, get_entry_count(),
      static_cast<double>(get_entry_count()) / seconds, format_byte_count(get_byte_count()),
      format_byte_count(static_cast<uint64_t>(static_cast<double>(get_byte_count()) / seconds)));
}

}  // namespace quorumfs
