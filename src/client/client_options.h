#pragma once

#include <cstdint>

#include "client/data/data_path.h"
#include "common/time.h"

namespace quorumfs {

// The [client] section of the configuration.
struct ClientOptions {
  // Covers queueing, placement, shards, commit and retries of one write.
  Duration write_timeout = 2s;
  // A commit is sent only while this much of `write_timeout` is left, to survive a failover.
  Duration commit_reserve = 1s;
  // Of reads and namespace operations.
  Duration operation_timeout = 10s;
  // Writes beyond this many bytes in progress wait, within their deadline.
  uint64_t max_pending_write_bytes = uint64_t{256} << 20;
  // Writes beyond this count are refused with kOverloaded.
  uint32_t max_pending_write_count = 16384;
  // File data cached by this client. 0 disables the cache and read-ahead.
  uint64_t read_cache_bytes = uint64_t{256} << 20;
  uint64_t max_read_ahead_bytes = uint64_t{32} << 20;
  // Defence: writes to a generation that is known to have ended fail without a request.
  bool remember_file_gone = true;
  // Defence: after a write missed its deadline, writes to the same target are refused at once
  // until a probe succeeds.
  bool refuse_unreachable_targets = true;
  // Caches directories under leases, which keeps path resolution off the root's partition.
  bool use_directory_leases = true;
  DataPathOptions data_path;

  template <typename Visitor>
  void visit_fields(Visitor& visit) {
    visit("write_timeout_ms", write_timeout);
    visit("commit_reserve_ms", commit_reserve);
    visit("operation_timeout_ms", operation_timeout);
    visit("max_pending_write_bytes", max_pending_write_bytes);
    visit("max_pending_write_count", max_pending_write_count);
    visit("read_cache_bytes", read_cache_bytes);
    visit("max_read_ahead_bytes", max_read_ahead_bytes);
    visit("remember_file_gone", remember_file_gone);
    visit("refuse_unreachable_targets", refuse_unreachable_targets);
    visit("use_directory_leases", use_directory_leases);
    data_path.visit_fields(visit);
  }
};

}  // namespace quorumfs
