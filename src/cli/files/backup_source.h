#pragma once

#include "admin/backup/backup_namespace.h"
#include "client/copy/tree_copy.h"
#include "client/data/data_path.h"
#include "client/data/remote_segment_directory.h"

namespace quorumfs {

// A backup as the source of a copy. Names, attributes and extents come from the backup, and the
// data from the present locations of its segments.
class BackupSource final : public TreeSource {
 public:
  BackupSource(BackupNamespace& backup, Client& client);

  // Starts at the client's root, and follows no symlinks. Errors: kNotFound, kNotDirectory,
  // kInvalidArgument; kPermissionDenied outside the volumes of the client's credential.
  Result<SourceEntry> find_entry(const std::string& path);

  EntryPageReader open_directory(const SourceEntry& directory) override;
  Task<Result<FileAttributes>> get_attributes(std::string path, DirectoryEntry entry) override;
  Task<Result<ExtendedAttributes>> read_extended_attributes(SourceEntry entry) override;
  Task<Result<std::unique_ptr<SourceFile>>> open_file(SourceEntry file) override;

 private:
  Result<FileAttributes> read_inode(InodeId inode_id);
  // Advances `request` to the next page.
  Task<Result<std::vector<DirectoryEntry>>> read_entry_page(proto::ReadDirectoryRequest& request);

  BackupNamespace& backup_;
  const Client& client_;
  GroupClient group_client_;
  RemoteSegmentDirectory segment_directory_;
  DataPath data_path_;
};

}  // namespace quorumfs
