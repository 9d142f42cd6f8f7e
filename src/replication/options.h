#pragma once

#include <cstdint>

#include "common/result.h"
#include "raft/options.h"

namespace quorumfs {

// The [replication] section. docs/design/replication.md explains each key.
struct ReplicationOptions : raft::Options {
  // Applies when the journal is created.
  uint64_t journal_bytes = 32 << 20;
  // Disk space that is held in a file and given up when the node starts on a full disk.
  uint64_t restart_reserve_bytes = 4 << 20;
  // Per replica: changed records are written to the store once they reach this size.
  uint64_t write_buffer_bytes = 1 << 20;
  // Per replica: entries that are kept for a member that lags. Beyond that it needs a snapshot.
  uint64_t retained_log_bytes = 16 << 20;
  // Per node: further entries that are kept for members that are catching up. It has no key, but
  // follows NodeConfig::memory_bytes.
  uint64_t max_catch_up_log_bytes = 256 << 20;
  // Per replica: proposals beyond this many unapplied entries wait.
  uint32_t max_pending_proposals = 8192;
  // Per replica: background proposals beyond this many unapplied ones wait.
  uint32_t max_background_proposals = 2;
  // Per node: threads on which followers apply large batches. It has no key, but follows the cores.
  uint32_t max_apply_thread_count = 0;
  bool is_leader_balancing_enabled = true;

  template <typename Visitor>
  void visit_fields(Visitor& visit) {
    raft::Options::visit_fields(visit);
    visit("journal_bytes", journal_bytes);
    visit("restart_reserve_bytes", restart_reserve_bytes);
    visit("write_buffer_bytes", write_buffer_bytes);
    visit("retained_log_bytes", retained_log_bytes);
    visit("max_pending_proposals", max_pending_proposals);
    visit("max_background_proposals", max_background_proposals);
  }

  template <typename Visitor>
  void visit_experiments(Visitor& visit) {
    visit("leader_balancing", is_leader_balancing_enabled);
  }
};

// Errors: kInvalidArgument, naming the key and its value.
Result<void> validate_replication_options(const ReplicationOptions& options);

}  // namespace quorumfs
