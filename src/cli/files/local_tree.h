// The file systems of this machine as the source or the destination of a copy.
#pragma once

#include <set>

#include "client/copy/tree_copy.h"
#include "io/runtime/blocking_pool.h"

namespace quorumfs {

inline constexpr size_t kMaxLocalThreadCount = 4;

FileAttributes convert_status(const struct stat& status);

// XFS shows root each ACL under such a second name, and enforces a value that is stored there.
inline bool is_acl_alias(std::string_view name) { return name.starts_with("trusted.SGI_ACL_"); }

// Includes ACLs, but not their aliases.
Result<ExtendedAttributes> read_all_extended_attributes(const SourceEntry& entry);

// Below the root entry, refuses everything but files, directories and symlinks. Skips, with a
// warning, the extended attributes that a mount does not support.
class LocalSource final : public TreeSource {
 public:
  explicit LocalSource(EventLoop& loop) : pool_(loop, kMaxLocalThreadCount) {}

  // Follows a symlink. Standard input ("-"), a pipe or a device is described as a regular file with
  // a `link_count` of 0.
  static Result<SourceEntry> get_root_entry(const std::string& path);

  EntryPageReader open_directory(const SourceEntry& directory) override;
  Task<Result<FileAttributes>> get_attributes(std::string path, DirectoryEntry entry) override;
  Task<Result<ExtendedAttributes>> read_extended_attributes(SourceEntry entry) override;
  Task<Result<std::unique_ptr<SourceFile>>> open_file(SourceEntry file) override;

 private:
  BlockingPool pool_;
  std::set<std::string> skipped_attribute_names_;
};

// An entry is replaced by rename, so that a failure leaves it intact. Without preserved metadata, a
// symlink is followed, a replaced file passes on its permissions, and "-", a pipe or a device is
// written in place.
// Like cp, it keeps owners only if the process may change them, and otherwise clears the setuid and
// setgid bits of files.
class LocalDestination final : public TreeDestination {
 public:
  // With `has_live_source`, it refuses to replace the source of a copy on a mount.
  LocalDestination(EventLoop& loop, bool has_live_source)
      : pool_(loop, kMaxLocalThreadCount), has_live_source_(has_live_source) {}

  bool needs_ordered_writes() const override { return true; }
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
  BlockingPool pool_;
  const bool has_live_source_;
};

}  // namespace quorumfs
