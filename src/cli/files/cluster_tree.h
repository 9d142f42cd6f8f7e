// The cluster as the source or the destination of a copy.
#pragma once

#include "cli/files/chunk_writer.h"
#include "cli/files/tree_copy.h"
#include "proto/metadata.pb.h"
#include "protocol/routing/group_client.h"

namespace quorumfs {

DataRangePage get_data_ranges(const proto::ExtentPage& page);

// Errors: kBusy if a temporary entry could be neither renamed nor removed at present.
Result<void> check_temporary_entries_allowed(Client& client);

// Renames the entry `temporary_name` of the same directory to `entry`. If a namespace repair has
// started since check_temporary_entries_allowed(), it waits up to 10 minutes for its end.
Task<Result<void>> rename_temporary_entry(Client& client, std::string temporary_name,
                                          DestinationEntry entry, RenameMode mode);

class ClusterSource final : public TreeSource {
 public:
  explicit ClusterSource(Client& client)
      : client_(client), group_client_(client.get_rpc_client(), client.get_cluster_view()) {}

  EntryPageReader open_directory(const SourceEntry& directory) override;
  Task<Result<FileAttributes>> get_attributes(std::string path, DirectoryEntry entry) override;
  Task<Result<ExtendedAttributes>> read_extended_attributes(SourceEntry entry) override;
  Task<Result<std::unique_ptr<SourceFile>>> open_file(SourceEntry file) override;

 private:
  Client& client_;
  GroupClient group_client_;
};

// An existing entry is replaced by rename, so that a failure leaves it intact. A failure also
// removes the partial copy, if the cluster allows that.
class ClusterDestination final : public TreeDestination {
 public:
  // Without `preserves_buffering`, copies inherit FileAttributes::is_buffered from their directory.
  explicit ClusterDestination(Client& client, bool preserves_buffering = false)
      : client_(client), writer_(client.get_runtime()), preserves_buffering_(preserves_buffering) {}

  // An existing file then stays if it has the size and mtime of its source.
  void keep_equal_files() { keeps_equal_files_ = true; }

  bool needs_ordered_writes() const override { return false; }
  Task<Result<InodeId>> store_file(DestinationEntry entry, CopiedMetadata metadata,
                                   ContentsWriter write_contents) override;
  Task<Result<InodeId>> store_special_file(DestinationEntry entry,
                                           CopiedMetadata metadata) override;
  Task<Result<void>> store_hard_link(DestinationEntry entry, std::string target_path,
                                     InodeId target_id) override;
  Task<Result<InodeId>> create_directory(DestinationEntry entry, CopiedMetadata metadata) override;
  Task<Result<bool>> is_same_directory(SourceEntry source, std::string path,
                                       InodeId directory_id) override;
  Task<Result<void>> finish_directory(std::string path, InodeId directory_id,
                                      CopiedMetadata metadata) override;

 private:
  Task<Result<void>> apply_metadata(FileHandle handle, const CopiedMetadata& metadata);

  Client& client_;
  ChunkWriter writer_;
  const bool preserves_buffering_;
  bool keeps_equal_files_ = false;
};

}  // namespace quorumfs
