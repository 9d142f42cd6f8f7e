#pragma once

#include "bench/benchmark.h"

namespace quorumfs::bench {

struct AppendOptions {
  // Writes in flight, over all clients.
  size_t writer_count = 64;
  uint32_t write_bytes = 13 << 10;
  uint64_t duration_seconds = 5;
  // All writers append to one file, instead of one each.
  bool use_shared_file = false;
  // Each write goes to a new file.
  bool create_files = false;
};

// Closed loop: each writer starts its next write when the previous one ends. One phase, "append".
Task<Result<void>> run_append(Benchmark& benchmark, AppendOptions options);

}  // namespace quorumfs::bench
