#pragma once

#include <filesystem>
#include <map>
#include <memory>

#include "admin/backup/backup_file.h"
#include "common/ids.h"
#include "io/process/descriptor.h"

namespace quorumfs {

// The earlier backup with which an incremental one is compared. Calls block.
class BaseBackup {
 public:
  struct Page {
    proto::BackupPage contents;
    uint64_t offset = 0;
    // Those of `contents` from the start key on.
    proto::KeyValueRecordList known_records;
    // Has the end_key of the page's key range, and the hash of `known_records`.
    proto::ReadSnapshotRequest request;
  };

  // Reads the whole file. Errors: those of BackupReader; kInvalidArgument (another cluster's
  // backup, or one in another directory than `new_path`).
  static Result<std::unique_ptr<BaseBackup>> open(const std::string& path,
                                                  const std::string& new_path, uint64_t cluster_id);
  BaseBackup(BackupReader reader, std::filesystem::path path, Descriptor lock)
      : reader_(std::move(reader)), path_(std::move(path)), lock_(std::move(lock)) {}

  // The file can be deleted by a program that ignores its lock. Errors: kNotFound.
  Result<void> check_exists() const;

  void add_reference(proto::BackupHeader& new_header) const;
  // Returns the page whose key range has `start_key`, or an empty one for an added partition.
  Result<Page> read_page(PartitionId partition_id, const std::string& start_key);

 private:
  BackupReader reader_;
  const std::filesystem::path path_;
  // Keeps prune_backups() from deleting the file.
  const Descriptor lock_;
  // By partition and first key.
  std::map<PartitionId, std::map<std::string, uint64_t>> page_offsets_;
};

}  // namespace quorumfs
