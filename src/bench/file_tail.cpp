#include "bench/file_tail.h"

#include "bench/record_checker.h"

namespace quorumfs::bench {
namespace {

constexpr Duration kPollInterval = 500ms;

// Errors: kCorruption. A failed read is only recorded.
Task<Result<void>> check_new_records(Worker& worker, TargetFile& file, RecordChecker& checker,
                                     ExpectedFile snapshot) {
  const uint64_t offset = checker.get_offset();
  const TimePoint start_time = worker.loop.get_time();
  const Result<Buffer> bytes = co_await file.read(offset, checker.get_read_length());
  worker.recorder.record_result("tail", start_time, bytes, bytes ? bytes->size() : 0);
  if (!bytes) co_return Result<void>{};
  QFS_CO_RETURN_IF_ERROR(checker.check_records(bytes->get_view()));
  if (bytes->size() == checker.get_read_length()) co_return Result<void>{};
  // Any remainder before the end of the file is a partial write.
  QFS_CO_RETURN_IF_ERROR(
      checker.check_records(bytes->get_view().substr(checker.get_offset() - offset)));
  co_return checker.check_completeness(snapshot);
}

}  // namespace

Task<void> tail_file(Worker& worker, std::shared_ptr<TrackedFile> tracked_file) {
  const ExpectedFile& expected = tracked_file->get_expected();
  const Target::OpenResult file = co_await open_created_file(worker, expected.path);
  if (!file) co_return;
  RecordChecker checker(expected);
  EventLoop& loop = worker.loop;
  for (bool is_last_read = false; !is_last_read;) {
    is_last_read = tracked_file.use_count() == 1 || worker.load_stopped.is_set();
    if (const auto checked = co_await check_new_records(worker, **file, checker, expected);
        !checked) {
      worker.recorder.get_verification().add_failure(
          fmt::format("{}: tail: {}", expected.path, format_error(checked.error())));
      co_return;
    }
    co_await worker.load_stopped.wait(loop.get_time() + loop.add_jitter(kPollInterval));
  }
}

}  // namespace quorumfs::bench
