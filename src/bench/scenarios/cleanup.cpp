#include "bench/scenarios/cleanup.h"

#include <atomic>

#include "bench/scenarios/file_set.h"
#include "bench/scenarios/night.h"
#include "bench/tracked_file.h"
#include "io/runtime/concurrent_loop.h"

namespace quorumfs::bench {
namespace {

constexpr uint32_t kScratchWriteBytes = 4096;
// The promised limit for the answer to a write.
constexpr Duration kWriteTimeout = 2s;

enum class DeleteState { kNotStarted, kStarted, kAcknowledged };

// Shared by the thread that deletes the file and the thread that writes it.
struct ScratchFile {
  std::atomic<DeleteState> delete_state = DeleteState::kNotStarted;
  // The writer's copy, valid after the load has stopped.
  ExpectedFile written;
};

Task<void> retry_until_stopped(Worker& worker, TargetFile& file, const ExpectedFile& expected,
                               Duration retry_interval) {
  const Buffer record = expected.content.generate_record(expected.write_count);
  while (!worker.load_stopped.is_set()) {
    const TimePoint start_time = worker.loop.get_time();
    const Result<void> result = co_await file.append(record);
    worker.recorder.record_result("retry", start_time, result);
    if (result) {
      worker.recorder.get_verification().add_failure(
          fmt::format("{}: a write succeeded after one got file_gone", expected.path));
      co_return;
    }
    co_await worker.loop.sleep_for(retry_interval);
  }
}

Task<void> run_scratch_writer(Worker& worker, Target& client, ScratchFile& scratch,
                              const CleanupOptions& options) {
  EventLoop& loop = worker.loop;
  Recorder& recorder = worker.recorder;
  ExpectedFile& expected = scratch.written;
  const Duration interval = from_seconds(options.write_interval_seconds);
  TimePoint write_time = loop.get_time() + Duration(loop.get_random_below(interval.count()));
  const Target::OpenResult file = co_await client.open_file(expected.path, WriteAccess::kAppend);
  if (!file) {
    recorder.add_to_counter("failed_opens");
    co_return;
  }
  for (; !co_await worker.load_stopped.wait(write_time); write_time += loop.add_jitter(interval)) {
    const bool must_fail =
        scratch.delete_state == DeleteState::kAcknowledged && client.has_delete_fencing();
    const uint32_t sequence = expected.write_count;
    expected.begin_write(sequence);
    const auto result = co_await (*file)->append(expected.content.generate_record(sequence));
    expected.end_write(sequence, result);
    recorder.record_result("scratch_write", write_time, result, kScratchWriteBytes);
    if (result && must_fail) {
      recorder.get_verification().add_failure(fmt::format(
          "{}: write {} succeeded after the delete was acknowledged", expected.path, sequence));
    }
    if (!has_error(result, ErrorCode::kFileGone)) continue;
    if (scratch.delete_state == DeleteState::kNotStarted) {
      recorder.get_verification().add_failure(fmt::format(
          "{}: write {} got file_gone, but the file was not deleted", expected.path, sequence));
    }
    recorder.add_to_counter("dead_handles");
    co_await retry_until_stopped(worker, **file, expected,
                                 from_seconds(options.retry_interval_seconds));
  }
}

}  // namespace

Task<Result<void>> run_cleanup(Benchmark& benchmark, CleanupOptions options) {
  if (options.writer_count > options.file_count) {
    co_return make_error(ErrorCode::kInvalidArgument, "--writers {} exceeds --files {}",
                         options.writer_count, options.file_count);
  }
  const FileSetOptions file_set{
      .file_count = options.file_count, .writes_per_file = 1, .write_bytes = kScratchWriteBytes};
  QFS_CO_RETURN_IF_ERROR(co_await create_file_set(benchmark, file_set, /*use_auditors=*/false));
  QFS_CO_ASSIGN_OR_RETURN(WorkerGroup* const writers,
                          co_await benchmark.add_workers(options.writer_client_count));
  QFS_CO_ASSIGN_OR_RETURN(WorkerGroup* const deleters, co_await benchmark.add_workers(1));

  // The writers' files are spread evenly over the order of deletion.
  std::vector<ExpectedFile>& files = benchmark.get_files();
  const size_t stride = options.file_count / options.writer_count;
  std::vector<ScratchFile> scratch_files(files.size());
  for (size_t i = 0; i < options.writer_count; ++i) {
    scratch_files[i * stride].written = files[i * stride];
  }

  QFS_CO_RETURN_IF_ERROR(co_await start_night_load(benchmark, options.load));
  benchmark.start_load(*writers, [&](Worker& worker) {
    return run_concurrently(worker.get_share(options.writer_count), [&](size_t index) {
      return run_scratch_writer(worker, worker.get_client(index),
                                scratch_files[worker.get_global_index(index) * stride], options);
    });
  });
  co_await benchmark.run_timed_phase("baseline", options.baseline_seconds);

  co_await benchmark.get_timeline().begin_phase("cleanup");
  const TimePoint cleanup_start_time = benchmark.get_loop().get_time();
  co_await deleters->process_items(
      files.size(), options.delete_concurrency,
      [&](Worker& worker, Target& client, size_t index) -> Task<void> {
        scratch_files[index].delete_state = DeleteState::kStarted;
        if (co_await remove_expected_file(worker, client, files[index])) {
          scratch_files[index].delete_state = DeleteState::kAcknowledged;
        }
      });
  co_await deleters->run_on_workers([&](Worker& worker) -> Task<void> {
    worker.recorder.record_success("delete_all", cleanup_start_time);
    co_return;
  });
  benchmark.get_timeline().end_phase(/*round_up=*/true);
  const double longest_interval_seconds = 1.5 * options.write_interval_seconds;
  co_await benchmark.run_timed_phase(
      "retries", static_cast<uint64_t>(longest_interval_seconds + to_seconds(kWriteTimeout)));
  co_await benchmark.stop_load();

  for (size_t i = 0; i < options.writer_count; ++i) {
    files[i * stride].is_log = true;
    files[i * stride].merge_writes(scratch_files[i * stride].written);
  }
  co_return Result<void>{};
}

}  // namespace quorumfs::bench
