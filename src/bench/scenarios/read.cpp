#include "bench/scenarios/read.h"

#include "bench/scenarios/file_set.h"
#include "bench/tracked_file.h"
#include "io/runtime/concurrent_loop.h"

namespace quorumfs::bench {
namespace {

Task<void> read_file_once(Worker& worker, Target& client, const ExpectedFile& expected) {
  const TimePoint start_time = worker.loop.get_time();
  const Target::OpenResult file = co_await client.open_file(expected.path, WriteAccess::kNone);
  worker.recorder.record_result("open", start_time, file);
  if (file && co_await read_records(worker, **file, expected)) {
    worker.recorder.record_success("open_and_read", start_time, (*file)->get_initial_size());
  }
}

Task<void> read_file_repeatedly(Worker& worker, Target& client, const ExpectedFile& expected,
                                Duration pause) {
  const TimePoint start_time = worker.loop.get_time();
  const Target::OpenResult file = co_await client.open_file(expected.path, WriteAccess::kNone);
  worker.recorder.record_result("open", start_time, file);
  while (file && !worker.load_stopped.is_set()) {
    if (!co_await read_records(worker, **file, expected)) co_await worker.loop.sleep_for(10ms);
    co_await worker.loop.sleep_for(worker.loop.add_jitter(pause));
  }
}

}  // namespace

Task<Result<void>> run_read(Benchmark& benchmark, ReadOptions options) {
  const uint32_t block_bytes = std::min<uint64_t>(options.block_bytes, options.file_bytes);
  const FileSetOptions file_set{
      .file_count = options.file_count,
      .writes_per_file = static_cast<uint32_t>((options.file_bytes - 1) / block_bytes + 1),
      .write_bytes = block_bytes,
      .concurrency = options.reader_count};
  QFS_CO_RETURN_IF_ERROR(co_await benchmark.start_timeline());
  Timeline& timeline = benchmark.get_timeline();
  co_await timeline.begin_phase("populate");
  QFS_CO_RETURN_IF_ERROR(co_await create_file_set(benchmark, file_set, /*use_auditors=*/true));
  timeline.end_phase();

  const std::vector<ExpectedFile>& files = benchmark.get_files();
  co_await timeline.begin_phase("cold");
  co_await benchmark.get_workers().process_items(
      options.file_count, options.reader_count, [&](Worker& worker, Target& client, size_t index) {
        return read_file_once(worker, client, files[index]);
      });
  timeline.end_phase();

  if (options.hot_duration_seconds == 0) co_return Result<void>{};
  co_await benchmark.run_timed_phase("", 0);
  benchmark.start_load(benchmark.get_workers(), [&](Worker& worker) {
    return run_concurrently(worker.get_share(options.reader_count), [&](size_t index) {
      return read_file_repeatedly(worker, worker.get_client(index), files.front(),
                                  1ms * options.pause_ms);
    });
  });
  co_await benchmark.run_timed_phase("hot", options.hot_duration_seconds);
  co_await benchmark.stop_load();
  co_return Result<void>{};
}

}  // namespace quorumfs::bench
