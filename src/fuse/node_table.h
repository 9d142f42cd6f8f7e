#pragma once

#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include <map>
#include <memory>

#include "client/file_types.h"
#include "fuse/truncation_filter.h"
#include "fuse/write_buffer.h"
#include "fuse/write_sequencer.h"

namespace quorumfs {

// One generation of an inode that the kernel knows. A new generation gets a new node id, because
// the kernel would otherwise turn the old handles' errors into EIO.
struct MountNode {
  // The result of a lookup or create, kept for the getattr that follows it in the same system call.
  struct RecentLookup {
    pid_t thread_id = 0;
    TimePoint time;
    FileAttributes attributes;
  };

  // The kernel lets one call at a time append to a file. Its next part starts at `end_offset`.
  struct LastAppend {
    pid_t thread_id = 0;
    uint64_t end_offset = 0;
    bool allows_next_part = false;
  };

  fuse_ino_t node_id = 0;
  FileHandle handle;
  uint64_t lookup_count = 0;
  uint32_t open_count = 0;
  // As last reported to the kernel.
  uint32_t mode = 0;
  bool is_buffered = false;
  std::string symlink_target;
  std::unique_ptr<RecentLookup> recent_lookup;
  // For each (owner, is_flock) that may hold locks, the open file through which it last locked.
  std::map<std::pair<uint64_t, bool>, uint64_t> lock_owners;
  // Present while the file is open for buffered writes.
  std::weak_ptr<WriteBuffer> write_buffer;
  // Empty while the file is not open.
  TruncationFilter truncation_filter;
  // Present while the file is open.
  std::shared_ptr<WriteSequencer> write_sequencer;
  std::optional<LastAppend> last_append;
};

// The nodes that the kernel holds references to.
class NodeTable {
 public:
  // Node ids start at a value derived from `random_value`. A handle of name_to_handle_at(2) holds
  // a node id, and must not name another file on a later mount.
  explicit NodeTable(uint64_t random_value);

  // Counts one more reference of the kernel to the node of `attributes`.
  std::shared_ptr<MountNode> add_reference(const FileAttributes& attributes);
  void remove_references(fuse_ino_t node_id, uint64_t count);

  // The kernel names only nodes that it holds references to.
  std::shared_ptr<MountNode> get_node(fuse_ino_t node_id) const { return nodes_by_id_.at(node_id); }
  InodeId get_inode_id(fuse_ino_t node_id) const {
    return nodes_by_id_.at(node_id)->handle.inode_id;
  }
  // Returns null if the kernel does not know `handle`.
  std::shared_ptr<MountNode> find_node(FileHandle handle) const;

 private:
  fuse_ino_t next_node_id_;
  absl::flat_hash_map<fuse_ino_t, std::shared_ptr<MountNode>> nodes_by_id_;
  absl::flat_hash_map<FileHandle, std::shared_ptr<MountNode>> nodes_by_handle_;
};

}  // namespace quorumfs
