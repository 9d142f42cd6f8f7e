#pragma once

#include "bench/benchmark.h"

namespace quorumfs::bench {

struct FileSetOptions {
  size_t file_count = 0;
  uint32_t writes_per_file = 0;
  uint32_t write_bytes = kRecordHeaderBytes;
  // Files in progress.
  size_t concurrency = 64;
  // Returns the path and content of file `index`, on any thread. If it is unset, the files get
  // random names and records of `write_bytes`.
  std::function<ExpectedFile(size_t index)> choose_file;
};

// Creates and writes files, which become the first elements of Benchmark::get_files(). They are
// written by the auditors if `use_auditors` is set, so that the other clients have nothing of them
// cached. Stops at the first error and returns it.
Task<Result<void>> create_file_set(Benchmark& benchmark, FileSetOptions options, bool use_auditors);

}  // namespace quorumfs::bench
