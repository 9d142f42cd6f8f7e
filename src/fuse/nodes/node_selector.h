#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <tuple>

#include "fuse/caller/caller_inspector.h"
#include "fuse/nodes/node_table.h"

namespace quorumfs {

// Chooses the node id for a lookup that finds a known inode under another name.
//
// If the source and the target of a rename have one node id, the kernel returns success without a
// request. And it gives ESTALE if a directory has its old id under a new parent while the old
// parent is locked, after which it repeats the call once. See docs/design/kernel-caches.md.
class NodeSelector {
 public:
  struct Lookup {
    pid_t thread_id = 0;
    EntryKey entry;
    const FileAttributes& attributes;
    TimePoint time;
  };
  struct Selection {
    fuse_ino_t node_id = 0;
    bool is_cacheable = true;
  };
  // A call that the kernel repeats, because the directory that it found at `entry` has moved.
  struct RepeatedRemoval {
    auto get_state_fields() { return std::tie(entry, call); }

    EntryKey entry;
    SystemCall call;
  };

  // `caches_files` is whether the kernel can resolve a file's name without a lookup.
  NodeSelector(NodeTable& nodes, bool caches_files) : nodes_(nodes), caches_files_(caches_files) {}

  // Returns whether the caller's system call may have found the same inode under another name.
  bool may_have_other_name(const Lookup& lookup) const;
  // The same, but only by the thread's own lookups, and only once until its next selection.
  bool report_other_name(const Lookup& lookup);
  // Returns whether the lookup has found a directory that the kernel may have below another parent.
  bool needs_move(const Lookup& lookup) const;
  // These two count a reference of the kernel. The id of the second differs from all earlier ones.
  Selection select_node(const Lookup& lookup);
  Selection select_new_node(const Lookup& lookup);
  // Gives the id of `directory` under another parent, so that the kernel tries to move its dentry.
  Selection offer_move(const Lookup& lookup, MountNode& directory);
  // Gives an id that no other lookup gets, so that the call changes no shared inode of the kernel.
  Selection select_private_directory(const Lookup& lookup);

  // These two record the reply to a lookup. The second also follows the removal of the entry.
  void record_found_entry(pid_t thread_id, EntryKey entry, fuse_ino_t node_id, TimePoint now);
  void record_absent_entry(pid_t thread_id, EntryKey entry, TimePoint now);
  // Returns whether the thread's last lookup found no entry in the directory `parent_id`.
  bool has_found_absent_entry(pid_t thread_id, fuse_ino_t parent_id) const;
  // Returns the nodes that the kernel may have found at `entry` for the thread's present call.
  std::vector<std::shared_ptr<MountNode>> list_checked_nodes(pid_t thread_id, EntryKey entry,
                                                             bool is_rename_target) const;
  // Returns whether the thread's last lookup of `entry` got an alias or a private directory.
  bool has_private_node(pid_t thread_id, EntryKey entry) const;
  // Replaces the thread's earlier record.
  void record_repeated_removal(pid_t thread_id, std::optional<RepeatedRemoval> removal,
                               TimePoint now);
  // Returns the call that the lookup belongs to if it is the repetition of a removal.
  std::optional<SystemCall> find_repeated_removal(const Lookup& lookup) const;

  // Records a request on `node_id`, which shows that the thread's last lookup of it has succeeded,
  // and was not that of a rename's source. Returns whether one of its last two lookups found
  // the node, and the kernel could not cache that result.
  bool record_use(pid_t thread_id, fuse_ino_t node_id);
  // Records that the kernel has resolved `source` for the thread's rename.
  void record_rename_source(pid_t thread_id, EntryKey source);
  // Records a rename by this mount.
  void record_rename(EntryKey source, EntryKey target, TimePoint now);
  // Returns the node that the thread has just found at `entry`, or null.
  std::shared_ptr<MountNode> find_last_node(pid_t thread_id, EntryKey entry) const;
  // The lookup of a file by a call that changes it.
  struct ChangeLookup {
    SystemCall call;
    // The call's argument. Its last component can be a symbolic link to `name`.
    std::string path;
    std::string name;
    EntryKey entry;
    fuse_ino_t node_id = 0;
  };
  // Call it for each successful lookup, with nullopt for those of other calls.
  void record_change_lookup(pid_t thread_id, std::optional<ChangeLookup> lookup, TimePoint now);
  std::optional<ChangeLookup> find_change_lookup(pid_t thread_id) const;
  std::optional<ChangeLookup> take_change_lookup(pid_t thread_id, TimePoint now);
  auto get_state_fields() { return std::tie(threads_); }

 private:
  struct LookupRecord {
    auto get_state_fields() { return std::tie(node_id, entry, time, is_cached); }

    fuse_ino_t node_id = 0;
    EntryKey entry;
    TimePoint time;
    bool is_cached = false;
  };
  struct EntryResult {
    auto get_state_fields() { return std::tie(entry, node_id); }

    EntryKey entry;
    // 0 if the entry was absent.
    fuse_ino_t node_id = 0;
  };
  struct ThreadState {
    auto get_state_fields() {
      return std::tie(lookups, has_reported_other_name, offered_move, results, private_node_id,
                      repeated_removal, update_time);
    }

    // The latest is first. The kernel can look up a rename's target twice.
    std::array<LookupRecord, 2> lookups;
    bool has_reported_other_name = false;
    std::optional<LookupRecord> offered_move;
    // Of the last two distinct entries, such as the source and the target of a rename.
    std::array<EntryResult, 2> results;
    fuse_ino_t private_node_id = 0;
    std::optional<RepeatedRemoval> repeated_removal;
    TimePoint update_time;
    std::optional<ChangeLookup> change_lookup;
  };

  ThreadState& update_thread(pid_t thread_id, TimePoint now);
  const EntryResult* find_result(pid_t thread_id, EntryKey entry) const;
  bool has_found_other_name(const Lookup& lookup, const MountNode& node) const;
  bool may_be_retrying(const Lookup& lookup) const;
  Selection record_selection(const Lookup& lookup, Selection selection);

  NodeTable& nodes_;
  const bool caches_files_;
  absl::flat_hash_map<pid_t, ThreadState> threads_;
  TimePoint next_sweep_time_;
};

}  // namespace quorumfs
