// Finds the versions of rows that snapshots see, among the live and the preserved rows.
#pragma once

#include "metadata/queries/time_slice.h"
#include "metadata/state/partition_tables.h"
#include "proto/snapshot_diff.pb.h"

namespace quorumfs {

// Errors: kFileGone.
Result<void> check_snapshot_exists(const PartitionTables& tables, SnapshotKey snapshot);

proto::InodeRecord parse_preserved_inode(const PreservedRow& row);

// Returns no inode of another volume.
std::optional<proto::InodeRecord> find_snapshot_inode(const PartitionTables& tables,
                                                      SnapshotKey snapshot, InodeId inode_id);

std::optional<proto::DirectoryEntry> find_snapshot_entry(const GroupStore& store,
                                                         SnapshotId snapshot_id,
                                                         InodeId directory_id,
                                                         const std::string& name);

struct EntryVersionPage {
  // Sorted by name.
  std::vector<proto::EntryVersion> versions;
  // The `start_after` of the next page. Empty on the last page.
  std::string resume_name;
};

using EntryVersionFilter = absl::FunctionRef<bool(InodeId, RowLifetime)>;

// Returns the versions that pass `filter`, for a range of names after `start_after`. It reads about
// `row_limit` live rows and as many preserved ones.
EntryVersionPage read_entry_versions(const GroupStore& store, InodeId directory_id,
                                     const std::string& start_after, uint32_t row_limit,
                                     TimeSlice time_slice, EntryVersionFilter filter);

}  // namespace quorumfs
