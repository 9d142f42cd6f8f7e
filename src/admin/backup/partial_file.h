// An unfinished backup is the file PATH.partial-CLUSTER_ID-BACKUP_ID-INODE_NUMBER, which its
// command has locked. After an interruption, that name tells the next backup what to release.
// These calls block.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "common/result.h"

namespace quorumfs {

struct PartialFile {
  std::string path;
  uint64_t cluster_id = 0;
  uint64_t backup_id = 0;
  uid_t owner_id = 0;
};

// Locks the new file `temporary_path`, which is open as `descriptor`, and makes it the partial file
// of `backup_path`.
Result<PartialFile> register_partial_file(int descriptor, const std::string& temporary_path,
                                          const std::string& backup_path, uint64_t cluster_id,
                                          uint64_t backup_id);

// Returns the unlocked partial files with the directory, cluster and owner of `own_file`. It first
// renames them, so that their backups cannot finish even if the file system does not share locks.
std::vector<PartialFile> claim_abandoned_files(const PartialFile& own_file);

}  // namespace quorumfs
