#pragma once

#include "client/copy/tree_copy.h"
#include "client/snapshots/snapshot_reader.h"

namespace quorumfs {

// One snapshot as the source of a copy.
class SnapshotSource final : public TreeSource {
 public:
  SnapshotSource(Client& client, SnapshotKey snapshot) : reader_(client), snapshot_(snapshot) {}

  EntryPageReader open_directory(const SourceEntry& directory) override;
  Task<Result<FileAttributes>> get_attributes(std::string path, DirectoryEntry entry) override;
  Task<Result<ExtendedAttributes>> read_extended_attributes(SourceEntry entry) override;
  Task<Result<std::unique_ptr<SourceFile>>> open_file(SourceEntry file) override;

  // Returns a view of `file` whose only data is `ranges`.
  std::unique_ptr<SourceFile> open_ranges(const SourceEntry& file, RangeSet ranges) const;

 private:
  SnapshotInode get_inode(const SourceEntry& entry) const;
  Task<Result<std::vector<DirectoryEntry>>> read_page(const SourceEntry& directory,
                                                      std::string& last_name);

  const SnapshotReader reader_;
  const SnapshotKey snapshot_;
};

}  // namespace quorumfs
