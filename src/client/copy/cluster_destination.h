// The cluster as the destination of a copy.
#pragma once

#include "client/copy/chunk_writer.h"
#include "client/copy/tree_copy.h"

namespace quorumfs {

// Errors: kBusy if a temporary entry could be neither renamed nor removed at present.
Result<void> check_temporary_entries_allowed(Client& client);

// Renames the entry `temporary_name` of the same directory to `entry`. If a namespace repair has
// started since check_temporary_entries_allowed(), it waits up to 10 minutes for its end.
Task<Result<void>> rename_temporary_entry(Client& client, std::string temporary_name,
                                          DestinationEntry entry, RenameMode mode);

struct ClusterDestinationOptions {
  // The owner of the copies whose metadata is not preserved, and a mask of their permission bits.
  InodeTemplate default_inode{.mode = ACCESSPERMS};
  // If false, copies inherit `is_buffered`, `is_write_once` and `allows_unlinked_writes` from their
  // directory.
  bool preserves_flags = false;
  // An existing entry gives kAlreadyExists.
  bool creates_exclusively = false;
  // An existing file stays if it has the size and mtime of its source.
  bool keeps_equal_files = false;
  // An existing entry is removed first, so that a killed process leaves no temporary entry.
  bool replaces_in_place = false;
  // A copy loses the extended attributes that its source lacks, such as an inherited ACL.
  bool removes_other_attributes = false;
  // If present, its error prevents the next change.
  std::function<Task<Result<void>>()> authorize_change;
  // If present, it gets each file whose contents are written. Its error discards that copy.
  std::function<Task<Result<void>>(InodeId)> check_written_file;
  // If present, it gets each new inode and each existing directory, before anything is stored in
  // it. Its error ends that copy.
  std::function<Task<Result<void>>(const DestinationEntry&, InodeId)> register_inode;
};

// An existing entry is replaced by rename, so that a failure leaves it intact. A failure also
// removes the partial copy, if the cluster allows that.
class ClusterDestination : public TreeDestination {
 public:
  ClusterDestination(Client& client, ClusterDestinationOptions options)
      : client_(client), writer_(client.get_runtime()), options_(std::move(options)) {}

  Task<Result<void>> write_chunk(FileHandle handle, uint64_t offset, Buffer chunk);
  // It repeats a freeze that a writer prevents, for `freeze_timeout`.
  Task<Result<void>> apply_metadata(FileHandle handle, const CopiedMetadata& metadata,
                                    Duration freeze_timeout = 0s);

  bool needs_ordered_writes() const override { return false; }
  Task<Result<InodeId>> store_file(DestinationEntry entry, CopiedMetadata metadata,
                                   ContentsWriter write_contents) override;
  Task<Result<InodeId>> store_special_file(DestinationEntry entry,
                                           CopiedMetadata metadata) override;
  Task<Result<void>> store_hard_link(DestinationEntry entry, std::string target_path,
                                     InodeId target_id) override;
  Task<Result<InodeId>> create_directory(DestinationEntry entry, CopiedMetadata metadata) override;
  Task<Result<bool>> is_same_directory(SourceEntry source, std::string path,
                                       InodeId directory_id) override {
    co_return false;
  }
  Task<Result<void>> finish_directory(std::string path, InodeId directory_id,
                                      CopiedMetadata metadata) override;

 private:
  using EntryCreator = std::function<Task<Result<FileAttributes>>(const std::string& name)>;
  using InodeInitializer = std::function<Task<Result<void>>(FileHandle)>;

  Task<Result<void>> authorize_change() const;
  // `initialize` may be empty.
  Task<Result<InodeId>> replace_entry(const DestinationEntry& entry, EntryCreator create,
                                      InodeInitializer initialize);

  Client& client_;
  ChunkWriter writer_;
  const ClusterDestinationOptions options_;
};

}  // namespace quorumfs
