#pragma once

#include "admin/admin_context.h"
#include "admin/backup/backup_segments.h"
#include "proto/backup.pb.h"

namespace quorumfs {

struct BackupOptions {
  uint64_t retention_seconds = 0;
  // Skips BackupCompleteness::check_complete().
  bool allows_incomplete = false;
  // Shown by `status`.
  std::string name;
  // Unless empty, the backup stores only its differences from this earlier one.
  std::string base_path;
};

// Writes the state that all partitions had at one instant to the new file `path`, and has the
// cluster keep the data that it refers to. Mutations wait for up to half a second while the
// snapshots are created. Returns the size of the file. It first removes the files and the
// retention of interrupted backups in the directory of `path`.
Task<Result<uint64_t>> create_backup(AdminContext& cluster, std::string path,
                                     BackupOptions options);

// Errors: kInvalidArgument (a backup of another cluster); kNotPermitted if the data that it refers
// to may have been reclaimed, unless `allows_expired`.
Result<void> check_backup_usable(const Runtime& runtime, const ClusterView& view,
                                 const proto::BackupHeader& header, bool allows_expired);

// Replaces the state of all partitions with the backup at `path`, which has been verified and has
// passed check_backup_usable(). Once the partitions are suspended, that check is repeated, and
// `required_segments` must pass check_backup_segments_exist(). Partitions that the backup lacks
// become empty. It can be repeated after any failure.
Task<Result<void>> restore_backup(AdminContext& cluster, std::string path, bool allows_expired,
                                  SegmentIdsByOwner required_segments);

}  // namespace quorumfs
