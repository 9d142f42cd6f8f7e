#pragma once

#include <map>
#include <tuple>

#include "client/client.h"
#include "common/range_set.h"
#include "protocol/snapshot_methods.h"

namespace quorumfs {

struct MappedRange;

// An inode as one snapshot has it. No operation of Client accepts this type.
struct SnapshotInode {
  // Returns the inode of `entry`, which is from the same snapshot.
  SnapshotInode get_child(const DirectoryEntry& entry) const {
    return {snapshot, entry.inode_id, entry.is_volume_root};
  }
  auto operator<=>(const SnapshotInode&) const = default;
  auto get_state_fields() {
    return std::tie(snapshot.volume_id, snapshot.snapshot_id, inode_id, is_nested_volume);
  }

  SnapshotKey snapshot;
  InodeId inode_id = 0;
  // The root of another volume, which appears as an empty directory.
  bool is_nested_volume = false;
};

// Reads snapshots, without the client's caches of live inodes. Each method is like that of Client.
// Errors of each: kFileGone if the snapshot was deleted.
class SnapshotReader {
 public:
  explicit SnapshotReader(Client& client) : client_(client) {}

  // Errors: kNotFound if the snapshot does not have the inode.
  Task<Result<FileAttributes>> get_attributes(SnapshotInode inode) const;
  // The result has `attributes`.
  Task<Result<DirectoryEntry>> look_up_entry(SnapshotInode directory, std::string name) const;
  // `path` starts at the volume's root. No symlink is followed.
  Task<Result<SnapshotInode>> resolve_path(SnapshotKey snapshot, std::string path) const;
  // Returns the next entries after the name `start_after`, or none at the end.
  Task<Result<std::vector<DirectoryEntry>>> read_directory(SnapshotInode directory,
                                                           std::string start_after) const;
  Task<Result<std::map<std::string, std::string>>> read_extended_attributes(
      SnapshotInode inode) const;
  // Returns the extents of a non-empty prefix of `range`.
  Task<Result<proto::QuerySnapshotResponse>> read_extent_page(SnapshotInode file, Range range,
                                                              SnapshotId min_birth_id = 0) const;
  // Returns the parts of the file that are not holes, and were written after the snapshot
  // `min_birth_id`.
  Task<Result<RangeSet>> list_data_ranges(SnapshotInode file, SnapshotId min_birth_id = 0) const;
  Task<Result<Buffer>> read_file(SnapshotInode file, uint64_t offset, uint64_t length) const;

 private:
  Task<Result<proto::QuerySnapshotResponse>> send_query(SnapshotInode inode,
                                                        proto::QuerySnapshotRequest request) const;
  Task<Result<MappedRange>> map_range(SnapshotInode file, Range range) const;
  Task<Result<Buffer>> read_range(SnapshotInode file, Range range, Deadline deadline) const;

  Client& client_;
};

}  // namespace quorumfs
