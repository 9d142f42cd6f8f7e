#pragma once

#include "bench/benchmark.h"

namespace quorumfs::bench {

struct ReadOptions {
  size_t file_count = 1000;
  uint64_t file_bytes = 13 << 10;
  // Of each write and read. The file size is rounded up to a multiple of it.
  uint32_t block_bytes = 1 << 20;
  // Reads in flight, over all clients.
  size_t reader_count = 16;
  uint64_t hot_duration_seconds = 3;
  // Mean pause of each reader between two passes over the hot file.
  uint32_t pause_ms = 0;
};

// Closed loop. Phases: "populate" writes the files; "cold" opens and reads each one once, on other
// clients; "hot" has every reader read the same file repeatedly.
Task<Result<void>> run_read(Benchmark& benchmark, ReadOptions options);

}  // namespace quorumfs::bench
