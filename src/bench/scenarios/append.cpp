#include "bench/scenarios/append.h"

#include <atomic>
#include <mutex>

#include "bench/tracked_file.h"
#include "io/runtime/concurrent_loop.h"

namespace quorumfs::bench {
namespace {

// Keeps a writer whose requests are refused locally from occupying its thread.
constexpr Duration kDelayAfterError = 10ms;

ExpectedFile choose_log(const DirectorySet& directories, Runtime& runtime, uint32_t write_bytes) {
  ExpectedFile expected =
      directories.choose_new_file(runtime.get_random_engine(), "log", write_bytes, write_bytes);
  expected.is_log = true;
  return expected;
}

Task<void> write_own_files(Worker& worker, Target& client, const DirectorySet& directories,
                           AppendOptions options) {
  EventLoop& loop = worker.loop;
  while (!worker.load_stopped.is_set()) {
    const TimePoint start_time = loop.get_time();
    TrackedFile file(worker, choose_log(directories, loop, options.write_bytes));
    Result<void> result = co_await file.create(client, start_time);
    if (options.create_files) {
      if (result) result = co_await file.write_next_record(loop.get_time());
      worker.recorder.record_result("whole_file", start_time, result, options.write_bytes);
    }
    if (!result) co_await loop.sleep_for(kDelayAfterError);
    while (result && !options.create_files && !worker.load_stopped.is_set()) {
      if (!co_await file.write_next_record(loop.get_time())) {
        co_await loop.sleep_for(kDelayAfterError);
      }
    }
  }
}

struct SharedLog {
  // As created.
  ExpectedFile initial;
  std::atomic<uint32_t> next_sequence = 0;
  std::mutex mutex;
  // Guarded by `mutex`.
  ExpectedFile merged;
};

Task<void> append_to_shared_log(Worker& worker, Target& client, SharedLog& log) {
  ExpectedFile expected = log.initial;
  const Target::OpenResult file = co_await client.open_file(expected.path, WriteAccess::kAppend);
  if (!file) {
    worker.recorder.get_verification().add_failure(format_error(file.error()));
    co_return;
  }
  while (!worker.load_stopped.is_set()) {
    const TimePoint start_time = worker.loop.get_time();
    const uint32_t sequence = log.next_sequence++;
    const Buffer record = expected.content.generate_record(sequence);
    expected.begin_write(sequence);
    const TimePoint call_time = worker.loop.get_time();
    const Result<void> result = co_await (*file)->append(record);
    expected.end_write(sequence, result);
    worker.recorder.record_result("write", start_time, result, record.size());
    worker.recorder.record_result("write_call", call_time, result, record.size());
    if (!result) co_await worker.loop.sleep_for(kDelayAfterError);
  }
  const std::lock_guard lock(log.mutex);
  log.merged.merge_writes(expected);
}

Task<Result<void>> create_shared_log(Benchmark& benchmark, uint32_t write_bytes, SharedLog& log) {
  log.initial = choose_log(benchmark.get_directories(), benchmark.get_loop(), write_bytes);
  log.initial.existence = Existence::kPresent;
  log.merged = log.initial;
  Result<void> result;
  co_await benchmark.get_workers().process_items(
      1, 1, [&](Worker&, Target& client, size_t) -> Task<void> {
        const auto file = co_await client.create_file(log.initial.path, WriteAccess::kAppend);
        if (!file) result = Failure(file.error());
      });
  co_return result;
}

}  // namespace

Task<Result<void>> run_append(Benchmark& benchmark, AppendOptions options) {
  SharedLog log;
  if (options.use_shared_file) {
    QFS_CO_RETURN_IF_ERROR(co_await create_shared_log(benchmark, options.write_bytes, log));
  }
  QFS_CO_RETURN_IF_ERROR(co_await benchmark.start_timeline());
  benchmark.start_load(benchmark.get_workers(), [&](Worker& worker) {
    return run_concurrently(worker.get_share(options.writer_count), [&](size_t index) {
      Target& client = worker.get_client(index);
      return options.use_shared_file
                 ? append_to_shared_log(worker, client, log)
                 : write_own_files(worker, client, benchmark.get_directories(), options);
    });
  });
  co_await benchmark.run_timed_phase("append", options.duration_seconds);
  co_await benchmark.stop_load();
  if (options.use_shared_file) benchmark.get_files().push_back(std::move(log.merged));
  co_return Result<void>{};
}

}  // namespace quorumfs::bench
