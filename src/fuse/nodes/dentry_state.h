#pragma once

#include <fuse_lowlevel.h>

#include <memory>
#include <optional>
#include <string_view>
#include <tuple>

#include "common/ids.h"
#include "fuse/caller/caller_inspector.h"
#include "io/runtime/sync.h"

namespace quorumfs {

// Identifies a dentry of the kernel.
struct EntryKey {
  EntryKey() = default;
  EntryKey(fuse_ino_t parent_node_id, std::string_view name)
      : parent_id(parent_node_id), name_hash(std::hash<std::string_view>()(name)) {}

  bool operator==(const EntryKey&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, const EntryKey& key) {
    return State::combine(std::move(state), key.parent_id, key.name_hash);
  }
  auto get_state_fields() { return std::tie(parent_id, name_hash); }

  fuse_ino_t parent_id = 0;
  // Unlike absl::Hash, it is the same in a process that takes the mount over.
  size_t name_hash = 0;
};

// What the mount knows about a node's names in the kernel.
struct DentryState {
  // A lookup whose result can answer the getattr that follows it in the same system call.
  struct RecentLookup {
    SystemCall call;
    TimePoint time;
  };

  // The last unlink, or replacing rename, of one of the node's links.
  struct LinkRemoval {
    auto get_state_fields() { return std::tie(entry, has_other_link, reply_time); }

    EntryKey entry;
    bool has_other_link = false;
    std::optional<TimePoint> reply_time;
  };

  // A node that the kernel has found by a handle has no name yet.
  bool has_name() const { return key.parent_id != 0; }
  bool is_at_entry(EntryKey entry) const { return key == entry && !offered_entry; }
  bool has_parent(InodeId inode_id) const { return parent_inode_id == inode_id && !offered_entry; }
  auto get_state_fields() {
    return std::tie(key, parent_inode_id, offered_entry, unreachable_parent_id, rename_time,
                    link_removal, may_have_cached_entry);
  }

  // Where the kernel last found the node, or moved it to.
  EntryKey key;
  InodeId parent_inode_id = 0;
  // The kernel has been told of this entry, and may have moved the directory there.
  std::optional<EntryKey> offered_entry;
  // A parent to which DirectoryRelocator cannot move the directory.
  InodeId unreachable_parent_id = 0;
  // Of the last rename by this mount.
  TimePoint rename_time;
  std::shared_ptr<LinkRemoval> link_removal;
  std::optional<RecentLookup> recent_lookup;
  // A reply has allowed the kernel to resolve a name to this node without a lookup.
  bool may_have_cached_entry = false;
};

}  // namespace quorumfs
