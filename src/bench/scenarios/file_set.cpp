#include "bench/scenarios/file_set.h"

#include <atomic>

#include "bench/tracked_file.h"

namespace quorumfs::bench {

Task<Result<void>> create_file_set(Benchmark& benchmark, FileSetOptions options,
                                   bool use_auditors) {
  std::atomic<bool> has_failed = false;
  Result<void> first_error;
  co_await benchmark.get_workers().process_items(
      options.file_count, options.concurrency,
      [&](Worker& worker, Target& client, size_t index) -> Task<void> {
        if (has_failed) co_return;
        EventLoop& loop = worker.loop;
        TrackedFile file(worker, options.choose_file
                                     ? options.choose_file(index)
                                     : benchmark.get_directories().choose_new_file(
                                           loop.get_random_engine(), "data", options.write_bytes,
                                           options.write_bytes));
        Result<void> result =
            co_await file.create(use_auditors ? *worker.auditor : client, loop.get_time());
        for (uint32_t i = 0; result && i < options.writes_per_file; ++i) {
          result = co_await file.write_next_record(loop.get_time(), OverloadAction::kRetry);
        }
        if (!result && !has_failed.exchange(true)) first_error = result;
      });
  co_await benchmark.collect_files();
  std::ranges::partition(benchmark.get_files(),
                         [](const ExpectedFile& file) { return file.path.ends_with(".data"); });
  co_return first_error;
}

}  // namespace quorumfs::bench
