// What put and get share.
#pragma once

#include "cli/files/file_command.h"
#include "cli/files/tree_operation.h"
#include "io/blocking_pool.h"

namespace quorumfs {

inline constexpr uint64_t kTransferChunkBytes = 4 << 20;
// Chunks of one file in progress.
inline constexpr size_t kChunkConcurrency = 8;

// The state of one put or get. Its tasks are never cancelled, so the calls that they pass to `pool`
// may refer to their locals.
struct Transfer {
  Transfer(EventLoop& loop, Client& file_client, const TreeOptions& options)
      : client(file_client),
        operation(loop, options.file_concurrency, !options.is_quiet),
        pool(loop, kMaxLocalThreadCount) {}

  static constexpr size_t kMaxLocalThreadCount = 4;

  Client& client;
  TreeOperation operation;
  // Bounds the bytes of all chunks in progress.
  Semaphore memory_limit{kChunkConcurrency * kTransferChunkBytes};
  BlockingPool pool;
};

}  // namespace quorumfs
