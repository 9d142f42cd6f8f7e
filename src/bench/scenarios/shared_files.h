// Scenarios in which all clients use the same files, as the jobs of one shot do. The files' names
// and contents follow from the options, so processes on other machines use them too.
#pragma once

#include "bench/benchmark.h"

namespace quorumfs::bench {

struct SharedFileOptions {
  size_t file_count = 1;
  uint64_t file_bytes = 16 << 20;
  // Of each write and read. The file size is rounded up to a multiple of it.
  uint32_t block_bytes = 1 << 20;
  // An earlier run with the same options has created the files.
  bool skip_creation = false;
};

struct LookupOptions {
  SharedFileOptions files{.file_count = 1000, .file_bytes = 4096};
  // These two are per client.
  size_t open_file_count = 100;
  double calls_per_second = 100;
  uint64_t duration_seconds = 10;
};

// In the phase "read", every client starts at second 0 and reads all files once, in the same
// order. The operation "read_all" is the time until a client has finished.
Task<Result<void>> run_shared_read(Benchmark& benchmark, SharedFileOptions options);

// Open loop. In the phase "lookups", every client opens random files and keeps them open, and
// calls "stat" or "open" on others. The calls arrive as a Poisson process.
Task<Result<void>> run_lookups(Benchmark& benchmark, LookupOptions options);

}  // namespace quorumfs::bench
