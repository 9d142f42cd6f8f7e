#include "bench/scenarios/shared_files.h"

#include "bench/scenarios/file_set.h"
#include "bench/tracked_file.h"
#include "common/checksum.h"
#include "io/runtime/concurrent_loop.h"

namespace quorumfs::bench {
namespace {

// Bounds the memory of a generator whose target does not keep up. Further arrivals count as errors.
constexpr size_t kMaxCallsPerClient = 64;

Task<Result<std::vector<ExpectedFile>>> prepare_files(Benchmark& benchmark,
                                                      const SharedFileOptions& options) {
  const uint32_t block_bytes = std::min<uint64_t>(options.block_bytes, options.file_bytes);
  const auto block_count = static_cast<uint32_t>((options.file_bytes - 1) / block_bytes + 1);
  const std::vector<std::string>& directories = benchmark.get_directories().get_paths();
  std::vector<ExpectedFile> files(options.file_count);
  for (size_t index = 0; index < files.size(); ++index) {
    ExpectedFile& file = files[index];
    file.path = fmt::format("{}/{}x{}-{}.data", directories[index % directories.size()],
                            block_count, block_bytes, index);
    file.content = {compute_crc32c(file.path), block_bytes, block_bytes};
  }
  if (!options.skip_creation) {
    const FileSetOptions file_set{.file_count = files.size(),
                                  .writes_per_file = block_count,
                                  .choose_file = [&files](size_t index) { return files[index]; }};
    QFS_CO_RETURN_IF_ERROR(co_await create_file_set(benchmark, file_set, /*use_auditors=*/true));
  }
  for (ExpectedFile& file : files) file.write_count = block_count;
  co_return files;
}

uint64_t get_file_size(const ExpectedFile& file) {
  return uint64_t{file.write_count} * file.content.max_record_bytes;
}

// An absent file or another size is a verification failure. Other errors are only counted.
void check_size(Worker& worker, const ExpectedFile& file, const Result<uint64_t>& size) {
  Verification& verification = worker.recorder.get_verification();
  if (has_error(size, ErrorCode::kNotFound)) verification.add_failure(format_error(size.error()));
  if (size && *size != get_file_size(file)) {
    verification.add_failure(
        fmt::format("{}: expected {} bytes, actual {}", file.path, get_file_size(file), *size));
  }
}

// Returns null after an error.
Task<std::unique_ptr<TargetFile>> open_file(Worker& worker, Target& client,
                                            const ExpectedFile& expected, TimePoint start_time) {
  Target::OpenResult file = co_await client.open_file(expected.path, WriteAccess::kNone);
  worker.recorder.record_result("open", start_time, file);
  if (!file) {
    check_size(worker, expected, Failure(file.error()));
    co_return nullptr;
  }
  check_size(worker, expected, (*file)->get_initial_size());
  co_return std::move(*file);
}

Task<void> read_all_files(Worker& worker, Target& client, const std::vector<ExpectedFile>& files) {
  uint64_t total_bytes = 0;
  for (const ExpectedFile& expected : files) {
    const auto file = co_await open_file(worker, client, expected, worker.loop.get_time());
    if (!file || !co_await read_records(worker, *file, expected)) {
      worker.recorder.record_error("read_all", worker.start_time, "incomplete");
      co_return;
    }
    total_bytes += get_file_size(expected);
  }
  worker.recorder.record_success("read_all", worker.start_time, total_bytes);
}

Task<void> look_up_file(Worker& worker, Target& client, const ExpectedFile& expected,
                        TimePoint arrival_time) {
  if (worker.loop.get_random_below(2) == 0) {
    co_await open_file(worker, client, expected, arrival_time);
    co_return;
  }
  const Result<uint64_t> size = co_await client.get_file_size(expected.path);
  worker.recorder.record_result("stat", arrival_time, size);
  check_size(worker, expected, size);
}

// The first arrivals open the files that stay open.
Task<void> generate_lookups(Worker& worker, Target& client, const std::vector<ExpectedFile>& files,
                            const LookupOptions& options) {
  EventLoop& loop = worker.loop;
  std::vector<std::unique_ptr<TargetFile>> open_files(options.open_file_count);
  const auto keep_file_open = [&](size_t index, const ExpectedFile& expected,
                                  TimePoint arrival_time) -> Task<void> {
    open_files[index] = co_await open_file(worker, client, expected, arrival_time);
  };
  TaskScope calls(loop);
  std::exponential_distribution<double> interval_seconds(options.calls_per_second);
  TimePoint arrival_time = loop.get_time();
  for (size_t next_index = 0;;) {
    arrival_time += from_seconds(interval_seconds(loop.get_random_engine()));
    if (co_await worker.load_stopped.wait(arrival_time)) break;
    const ExpectedFile& expected = files[loop.get_random_below(files.size())];
    if (calls.get_task_count() >= kMaxCallsPerClient) {
      worker.recorder.record_error("open", arrival_time, "generator_queue_full");
    } else if (next_index < open_files.size()) {
      calls.spawn(keep_file_open(next_index++, expected, arrival_time));
    } else {
      calls.spawn(look_up_file(worker, client, expected, arrival_time));
    }
  }
  co_await calls.join();
}

}  // namespace

Task<Result<void>> run_shared_read(Benchmark& benchmark, SharedFileOptions options) {
  QFS_CO_ASSIGN_OR_RETURN(const auto files, co_await prepare_files(benchmark, options));
  QFS_CO_RETURN_IF_ERROR(co_await benchmark.start_timeline());
  co_await benchmark.get_timeline().begin_phase("read");
  co_await benchmark.get_workers().run_on_workers([&](Worker& worker) {
    return run_concurrently(worker.clients.size(), [&](size_t index) {
      return read_all_files(worker, worker.get_client(index), files);
    });
  });
  benchmark.get_timeline().end_phase();
  co_return Result<void>{};
}

Task<Result<void>> run_lookups(Benchmark& benchmark, LookupOptions options) {
  QFS_CO_ASSIGN_OR_RETURN(const auto files, co_await prepare_files(benchmark, options.files));
  QFS_CO_RETURN_IF_ERROR(co_await benchmark.start_timeline());
  benchmark.start_load(benchmark.get_workers(), [&](Worker& worker) {
    return run_concurrently(worker.clients.size(), [&](size_t index) {
      return generate_lookups(worker, worker.get_client(index), files, options);
    });
  });
  co_await benchmark.run_timed_phase("lookups", options.duration_seconds);
  co_await benchmark.stop_load();
  co_return Result<void>{};
}

}  // namespace quorumfs::bench
