#pragma once

#include "bench/benchmark.h"
#include "bench/night_workload.h"

namespace quorumfs::bench {

struct CleanupOptions {
  // The unrelated writers.
  NightOptions load{.scratch_fraction = 0};
  uint64_t baseline_seconds = 10;
  size_t file_count = 50'000;
  // Deletes in flight.
  size_t delete_concurrency = 32;
  // Each has one of the files open. They run on clients and threads of their own.
  size_t writer_count = 2'000;
  size_t writer_client_count = 20;
  // The mean time between a writer's appends before its file is deleted.
  double write_interval_seconds = 2;
  // The time between its retries afterwards.
  double retry_interval_seconds = 0;
};

// Phases: "baseline"; "cleanup", which deletes the files; "retries", in which the last writers
// get file_gone and all keep retrying. Reports the scratch writers' operations as "scratch_write"
// and "retry".
Task<Result<void>> run_cleanup(Benchmark& benchmark, CleanupOptions options);

}  // namespace quorumfs::bench
