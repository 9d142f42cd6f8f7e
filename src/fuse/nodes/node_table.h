#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <fuse_lowlevel.h>

#include <map>
#include <memory>
#include <set>
#include <tuple>

#include "client/file_types.h"
#include "fuse/caller/truncation_filter.h"
#include "fuse/nodes/creation_predictor.h"
#include "fuse/nodes/dentry_state.h"
#include "fuse/nodes/kernel_attributes.h"
#include "fuse/pages/page_access_queue.h"
#include "fuse/pages/shared_pages.h"
#include "fuse/writes/write_buffer.h"
#include "fuse/writes/write_plan.h"
#include "fuse/writes/write_sequencer.h"

namespace quorumfs {

class StateDecoder;
class StateEncoder;

// What the mount knows about a file's pages in the kernel.
struct MappingState {
  auto get_state_fields() {
    return std::tie(accesses, shared_pages, may_have_cached_pages, has_final_pages,
                    has_private_pages, unaligned_copy_time);
  }

  PageAccessQueue accesses;
  SharedPages shared_pages;
  bool may_have_cached_pages = false;
  // The file is frozen or published, and the kernel has its size and no older page.
  bool has_final_pages = false;
  // The node was made for a truncation, and the readers of its generation have another one.
  bool has_private_pages = false;
  // The start of the last copy after which the kernel discards a page with other bytes.
  std::optional<TimePoint> unaligned_copy_time;
};

// What the mount knows about the calls that write a file.
struct WriteState {
  auto get_state_fields() {
    return std::tie(has_asynchronous_writes, truncation_filter, sequencer, last_append);
  }

  // A write has come from AIO or io_uring.
  bool has_asynchronous_writes = false;
  // Empty while the file is not open.
  TruncationFilter truncation_filter;
  // Present while the file is open.
  std::shared_ptr<WriteSequencer> sequencer;
  std::optional<LastAppend> last_append;
};

// See NodeReservations.
struct ReservationState {
  auto get_state_fields() {
    return std::tie(is_reserved, thread_ids, wait_deadline, deferred_open_handles,
                    kernel_generation);
  }

  // The node takes the next later generation that the mount meets, if it may change its own.
  bool is_reserved = false;
  // Of the calls that have reserved the node. Other opens wait for them until `wait_deadline`.
  std::set<pid_t> thread_ids;
  TimePoint wait_deadline;
  // The open files that do not depend on the node's generation yet.
  std::set<uint64_t> deferred_open_handles;
  // Of the node's first reply. Another value in a later one would make the kernel's inode unusable.
  std::optional<uint64_t> kernel_generation;
  // The OPEN requests in progress that are not deferred.
  uint32_t pending_open_count = 0;
  // The SETATTR of a call that has reserved the node is in progress.
  bool is_truncating = false;
};

// One generation of an inode that the kernel knows. A new generation gets a new node id, because
// the kernel would otherwise turn the old handles' errors into EIO.
struct MountNode {
  auto get_state_fields() {
    return std::tie(node_id, handle, lookup_count, open_count, writer_count, mode, is_buffered,
                    precedes_rollback, may_be_temporary, symlink_target, kernel_attributes, dentry,
                    inode_lock_time, creator_thread_id, lock_owners, mapping, writes,
                    stale_acl_expiry, reservation);
  }
  uint64_t get_kernel_generation() const {
    return reservation.kernel_generation.value_or(handle.generation);
  }
  bool may_change_generation() const {
    return open_count == reservation.deferred_open_handles.size() &&
           reservation.pending_open_count == 0 && !precedes_rollback;
  }

  fuse_ino_t node_id = 0;
  FileHandle handle;
  uint64_t lookup_count = 0;
  uint32_t open_count = 0;
  // The open files that can write.
  uint32_t writer_count = 0;
  // As last reported to the kernel.
  uint32_t mode = 0;
  bool is_buffered = false;
  // A restore or recovery may have made this frozen or published inode writable again.
  bool precedes_rollback = false;
  // This mount may be the file's `owner_client_id`.
  bool may_be_temporary = false;
  std::string symlink_target;
  KernelAttributes kernel_attributes;
  // Until then, the kernel may have an ACL that has been replaced. A file's refresh evicts it.
  TimePoint stale_acl_expiry;
  DentryState dentry;
  CreationPredictor creation_predictor;
  // See AttributeRefresher::record_inode_lock().
  TimePoint inode_lock_time;
  // Present while the getattr of the open(2) that created the file may still arrive.
  std::optional<pid_t> creator_thread_id;
  // For each (owner, is_flock) that may hold locks, the open file through which it last locked.
  std::map<std::pair<uint64_t, bool>, uint64_t> lock_owners;
  MappingState mapping;
  // Present while the file is open for buffered writes.
  std::weak_ptr<WriteBuffer> write_buffer;
  WriteState writes;
  ReservationState reservation;
};

// The nodes that the kernel holds references to.
class NodeTable {
 public:
  // Temporary ids start at a value derived from `random_value`, so that a handle with such an id
  // names no other file on a later mount.
  explicit NodeTable(uint64_t random_value);

  // Counts one more reference of the kernel to the node of `attributes`.
  std::shared_ptr<MountNode> add_reference(const FileAttributes& attributes);
  // Adds a node without references. Only a directory may have several nodes.
  // It gets the persistent id, unless that is in use or `is_temporary`. It can also be the inode's
  // reserved node.
  std::shared_ptr<MountNode> add_node(const FileAttributes& attributes, bool is_temporary = false);
  // Adds a detached node of a frozen generation, with the ids of `next_handle`.
  std::shared_ptr<MountNode> add_private_node(const FileAttributes& attributes,
                                              FileHandle next_handle);
  // An inode has at most one reserved node.
  void reserve_node(MountNode& node);
  void end_reservation(MountNode& node);
  // Makes the reserved `node` that of `handle`, and returns true, if `handle` has none, its
  // generation is later, and `node` may change its own.
  bool advance_generation(MountNode& node, FileHandle handle);
  // Returns another id of `node`, for one reply. The kernel makes a separate inode for it.
  fuse_ino_t add_alias(const std::shared_ptr<MountNode>& node, EntryKey entry);
  // Makes `node` reachable only by its id. The next lookup of its inode adds another node.
  void detach_node(const MountNode& node);
  void remove_references(fuse_ino_t node_id, uint64_t count);
  void set_entry(MountNode& node, EntryKey entry);

  // The kernel names only nodes that it holds references to.
  std::shared_ptr<MountNode> get_node(fuse_ino_t node_id) const { return nodes_by_id_.at(node_id); }
  InodeId get_inode_id(fuse_ino_t node_id) const {
    return nodes_by_id_.at(node_id)->handle.inode_id;
  }
  // Returns the newest node of `handle`, or null if the kernel does not know `handle`.
  std::shared_ptr<MountNode> find_node(FileHandle handle) const;
  // The same, but it prefers the node at `entry`.
  std::shared_ptr<MountNode> find_node(FileHandle handle, EntryKey entry) const;
  std::shared_ptr<MountNode> find_node_by_id(fuse_ino_t node_id) const;
  std::shared_ptr<MountNode> find_reserved_node(InodeId inode_id) const;
  std::shared_ptr<MountNode> find_node_at_entry(EntryKey entry) const;
  std::vector<std::shared_ptr<MountNode>> list_attached_nodes() const;
  // Returns the ids of `directory` and of the other nodes of its inode.
  std::vector<fuse_ino_t> list_node_ids(const MountNode& directory) const;
  std::optional<EntryKey> find_alias_entry(fuse_ino_t node_id) const;
  // Returns whether `node_id` is `directory` or one of its descendants in the kernel.
  bool is_within(fuse_ino_t node_id, const MountNode& directory) const;

  void encode_state(StateEncoder& encoder) const;
  Result<void> decode_state(StateDecoder& decoder);

 private:
  using NodeList = absl::InlinedVector<std::shared_ptr<MountNode>, 1>;

  std::shared_ptr<MountNode> add_detached_node(const FileAttributes& attributes,
                                               fuse_ino_t persistent_id);
  void erase_entry(const MountNode& node);
  void erase_handle(const MountNode& node);

  fuse_ino_t next_node_id_;
  absl::flat_hash_map<fuse_ino_t, std::shared_ptr<MountNode>> nodes_by_id_;
  absl::flat_hash_map<FileHandle, NodeList> nodes_by_handle_;
  absl::flat_hash_map<EntryKey, fuse_ino_t> node_ids_by_entry_;
  absl::flat_hash_map<fuse_ino_t, EntryKey> alias_entries_;
  absl::flat_hash_map<InodeId, fuse_ino_t> reserved_node_ids_;
};

}  // namespace quorumfs
