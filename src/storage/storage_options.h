#pragma once

#include <cstdint>
#include <optional>

#include "common/result.h"
#include "common/time.h"
#include "protocol/fragment_layout.h"

namespace quorumfs {

// The [storage] section. Sizes and limits apply to each disk unless they name the node.
struct StorageOptions {
  // Prewritten when a disk is formatted; an existing journal keeps its size. Also bounds the memory
  // for shards that are not in their fragments yet. 16 MiB suits a local cluster, and 256 KiB a
  // simulation.
  uint64_t journal_bytes = 128 << 20;
  // Mean time between checkpoints while the journal is less than a third full.
  Duration checkpoint_interval = 10s;
  // A shard of this length or more is written once, to its fragment file. 0 journals every shard.
  // See journal/decisions/storage-large-shards.md.
  uint64_t min_direct_write_bytes = kLargeShardBytes;
  // Writes are refused with kOverloaded while this many bytes wait for the disk.
  uint64_t max_queued_bytes = 64 << 20;
  // Limits the bytes in fragments. 0 uses the whole file system.
  uint64_t capacity_bytes = 0;
  // Share of the capacity that client writes leave for rebuilds and compaction.
  double reserved_percent = 5;
  // For a node with up to ten disks; it grows in proportion beyond. 0 is unlimited.
  uint64_t repair_bytes_per_second = 50 << 20;
  // 0 turns scrubbing off.
  uint64_t scrub_bytes_per_second = 20 << 20;
  // Shortest time between the starts of two scrub passes over a disk.
  Duration scrub_interval = 24h;
  // A fragment leaves the fast disk this long after its last write, or after the node's start.
  Duration fast_retention = 24h;
  // Fragments leave earlier while they take more than this share of the fast disk's usable space.
  // 0 sends all writes to the data disks, and empties the fast disk.
  double fast_fill_percent = 70;
  // Replaces `capacity_bytes` for the fast disk.
  uint64_t fast_capacity_bytes = 0;
  // Of the machine, for WritePacer. Not a key: the node process sets it.
  int core_count = 1;
  // Not keys: the node sets them from ControllerOptions and NodeIdentity.
  Duration dead_timeout = 5min;
  bool has_replaced_disk = false;
  std::optional<size_t> fast_disk_index;

  template <typename Visitor>
  void visit_fields(Visitor& visit) {
    visit("journal_bytes", journal_bytes);
    visit("checkpoint_interval_ms", checkpoint_interval);
    visit("min_direct_write_bytes", min_direct_write_bytes);
    visit("max_queued_bytes", max_queued_bytes);
    visit("capacity_bytes", capacity_bytes);
    visit("reserved_percent", reserved_percent);
    visit("repair_bytes_per_second", repair_bytes_per_second);
    visit("scrub_bytes_per_second", scrub_bytes_per_second);
    visit("scrub_interval_ms", scrub_interval);
    visit("fast_retention_ms", fast_retention);
    visit("fast_fill_percent", fast_fill_percent);
    visit("fast_capacity_bytes", fast_capacity_bytes);
  }
};

// Errors: kInvalidArgument, whose message starts with the key.
Result<void> validate_storage_options(const StorageOptions& options);

}  // namespace quorumfs
