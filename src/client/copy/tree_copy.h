// Copies a file or a tree between any two of this machine, the cluster, a snapshot and a backup.
// No task here may be cancelled.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "client/tree/tree_walk.h"
#include "common/range_set.h"

namespace quorumfs {

inline constexpr uint64_t kCopyChunkBytes = 4 << 20;

using ExtendedAttributes = std::map<std::string, std::string>;

struct SourceEntry {
  std::string path;
  // Entries with the same `handle` are hard links to one file.
  FileAttributes attributes;
};

// The parts of a file that are not holes, from a requested offset up to `end_offset`.
struct DataRangePage {
  RangeSet ranges;
  uint64_t end_offset = 0;
};

class SourceFile {
 public:
  virtual ~SourceFile() = default;

  // The file ends at the `offset` for which `end_offset` equals `offset`, or at a short read.
  virtual Task<Result<DataRangePage>> list_data_ranges(uint64_t offset) = 0;
  // Calls start in the order of their offsets, and may overlap in time.
  virtual Task<Result<Buffer>> read_range(Range range) = 0;
  // A file that can grow continues after its listed ranges, until this returns fewer bytes than
  // `range` has. Called after all other reads have ended.
  virtual Task<Result<Buffer>> read_tail(Range range) { co_return Buffer(); }
};

class TreeSource {
 public:
  virtual ~TreeSource() = default;

  virtual EntryPageReader open_directory(const SourceEntry& directory) = 0;
  // Includes the target of a symlink.
  virtual Task<Result<FileAttributes>> get_attributes(std::string path, DirectoryEntry entry) = 0;
  virtual Task<Result<ExtendedAttributes>> read_extended_attributes(SourceEntry entry) = 0;
  virtual Task<Result<std::unique_ptr<SourceFile>>> open_file(SourceEntry file) = 0;
};

struct DestinationEntry {
  std::string path;
  // Only the cluster uses these.
  InodeId directory_id = 0;
  std::string name;
};

struct CopiedMetadata {
  FileAttributes attributes;
  // If false, a copy gets only the permission bits, less the umask.
  bool is_preserved = false;
  ExtendedAttributes extended_attributes;
};

// Methods return the id of the inode, or 0 if the destination does not use ids. An existing entry
// that is not a directory is replaced.
class TreeDestination {
 public:
  using ChunkSink = std::function<Task<Result<void>>(uint64_t offset, Buffer data)>;
  // Passes the data of a file to the sink, and returns the file's size.
  using ContentsWriter = std::function<Task<Result<uint64_t>>(ChunkSink)>;

  virtual ~TreeDestination() = default;

  // True if a ChunkSink takes one chunk at a time, in the order of their offsets.
  virtual bool needs_ordered_writes() const = 0;
  virtual Task<Result<InodeId>> store_file(DestinationEntry entry, CopiedMetadata metadata,
                                           ContentsWriter write_contents) = 0;
  // Stores a symlink, FIFO, socket or device node.
  virtual Task<Result<InodeId>> store_special_file(DestinationEntry entry,
                                                   CopiedMetadata metadata) = 0;
  virtual Task<Result<void>> store_hard_link(DestinationEntry entry, std::string target_path,
                                             InodeId target_id) = 0;
  // Accepts an existing directory.
  virtual Task<Result<InodeId>> create_directory(DestinationEntry entry,
                                                 CopiedMetadata metadata) = 0;
  // Returns whether `source` is that directory, with one of them on a mount.
  virtual Task<Result<bool>> is_same_directory(SourceEntry source, std::string path,
                                               InodeId directory_id) = 0;
  // Sets the metadata, once the entries no longer change the modification time.
  virtual Task<Result<void>> finish_directory(std::string path, InodeId directory_id,
                                              CopiedMetadata metadata) = 0;
};

class TreeCopy {
 public:
  // Its error prevents the copy of a symlink.
  using SymlinkCheck = std::function<Task<Result<void>>(SourceEntry, DestinationEntry)>;

  // With `preserves_metadata`, copies keep owners, modes, times, extended attributes and hard
  // links. Holes are always kept. Errors below the root entry go to `walk`.
  TreeCopy(TreeSource& source, TreeDestination& destination, TreeWalk& walk,
           bool preserves_metadata, SymlinkCheck check_symlink = nullptr);

  Task<Result<void>> copy_entry(SourceEntry source, DestinationEntry destination);
  // Copies the entries of `source` into an existing directory, which keeps its own metadata.
  Task<Result<void>> copy_children(SourceEntry source, std::string path, InodeId directory_id);
  // Passes the data of `file` to `sink`, and returns the file's size.
  Task<Result<uint64_t>> copy_contents(SourceFile& file, uint64_t expected_size,
                                       TreeDestination::ChunkSink sink);

 private:
  struct LinkTarget {
    std::string path;
    uint32_t unvisited_link_count = 0;
    Event is_stored;
    Result<InodeId> inode_id;
  };

  Task<Result<void>> copy_child(std::string source_path, DirectoryEntry entry,
                                DestinationEntry destination);
  Task<Result<void>> copy_linked_file(SourceEntry source, DestinationEntry destination);
  Task<Result<InodeId>> copy_inode(SourceEntry source, DestinationEntry destination);

  TreeSource& source_;
  TreeDestination& destination_;
  TreeWalk& walk_;
  const bool preserves_metadata_;
  const SymlinkCheck check_symlink_;
  // The topmost directory of the destination, whose own id is in `directory_id`.
  std::optional<DestinationEntry> destination_root_;
  // Bounds the bytes of all chunks in progress.
  Semaphore memory_limit_;
  std::map<FileHandle, std::shared_ptr<LinkTarget>> link_targets_;
  // Directories whose modes would make the paths of `link_targets_` unusable, children first.
  std::vector<std::pair<DestinationEntry, CopiedMetadata>> postponed_directories_;
};

}  // namespace quorumfs
