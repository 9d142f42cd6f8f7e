#pragma once

#include "bench/benchmark.h"

namespace quorumfs::bench {

struct NamespaceOptions {
  size_t file_count = 10'000;
  // Operations in flight, over all clients.
  size_t concurrency = 64;
  // Renames each file into a random directory, instead of within its own.
  bool rename_across_directories = false;
};

// Closed loop over empty files. Phases: "create", "stat", "deep_stat" (of one path with eight
// components), "rename", "list" and "delete".
Task<Result<void>> run_namespace(Benchmark& benchmark, NamespaceOptions options);

}  // namespace quorumfs::bench
