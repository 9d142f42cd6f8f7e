#pragma once

#include "admin/admin_context.h"
#include "proto/replication.pb.h"

namespace quorumfs {

inline constexpr Duration kGroupPauseDuration = 500ms;

// Makes the group's proposals wait for kGroupPauseDuration, so that snapshots that are created
// meanwhile are likely to have the same last_index.
Task<Result<void>> pause_group(AdminContext& cluster, GroupId group_id);
// Returns the commit index before the group resumed.
Task<Result<uint64_t>> resume_group(AdminContext& cluster, GroupId group_id);

// Reads a snapshot of one node's replica. Errors of all methods: those of kReadSnapshot.
class ReplicaSnapshot {
 public:
  enum class Contents { kRecords, kDigestOnly };

  ReplicaSnapshot(AdminContext& cluster, Peer peer, GroupId group_id, Contents contents);

  // The first call creates the snapshot, which has every committed command.
  Task<Result<void>> read_next_page();
  // `request` has only an end_key and a known_records_hash.
  Task<Result<void>> read_limited_page(proto::ReadSnapshotRequest request);
  Task<Result<void>> read_remaining_pages();
  // Otherwise the node keeps the snapshot until it expires.
  Task<Result<void>> release_snapshot();

  NodeId get_node_id() const { return peer_.node_id; }
  const proto::ReadSnapshotResponse& get_page() const { return page_; }
  bool has_next_page() const { return !page_.next_key().empty(); }
  uint64_t get_last_index() const { return page_.metadata().last_index(); }
  // Covers the pages that have been read.
  const proto::RecordDigest& get_digest() const { return digest_; }

 private:
  AdminContext& cluster_;
  Peer peer_;
  GroupId group_id_;
  Contents contents_;
  proto::ReadSnapshotResponse page_;
  proto::RecordDigest digest_;
};

// Calls `step` of all `snapshots` concurrently, and returns the first error.
Task<Result<void>> run_for_snapshots(std::span<ReplicaSnapshot> snapshots,
                                     Task<Result<void>> (ReplicaSnapshot::*step)());

}  // namespace quorumfs
