#pragma once

#include <absl/container/flat_hash_map.h>

#include <tuple>

#include "fuse/nodes/node_selector.h"

namespace quorumfs {

struct MountContext;

// Gives each call that truncates a frozen file a node that can pass to the file's next generation.
//
// The readers of a frozen generation keep their kernel inode and its pages. So the call's lookup
// returns a reserved node, its OPEN is deferred, and its SETATTR makes the only change.
// See docs/design/immutable-files.md.
class NodeReservations {
 public:
  struct DeferredOpen {
    auto get_state_fields() { return std::tie(open_handle, flags, has_space); }

    uint64_t open_handle = 0;
    int flags = 0;
    // No quota or full cluster is known to refuse its writes.
    bool has_space = true;
  };

  explicit NodeReservations(MountContext& context) : context_(context) {}

  // Returns a reserved node if the lookup's call needs one. It changes nothing in the cluster.
  // Errors: those of a query.
  Task<Result<std::optional<NodeSelector::Selection>>> select_node(NodeSelector::Lookup lookup);
  // Returns whether the thread's last lookup has reserved `node`.
  bool has_reserved(pid_t thread_id, const MountNode& node) const;
  // Returns whether the kernel has already repeated the thread's call.
  bool is_repetition(pid_t thread_id) const;

  // Returns whether the thread's OPEN precedes its truncation of a reserved node.
  Task<bool> must_defer_open(pid_t thread_id, const MountNode& node, int flags);
  void defer_open(pid_t thread_id, MountNode& node, DeferredOpen open);
  std::optional<DeferredOpen> find_deferred_open(pid_t thread_id, const MountNode& node) const;
  // Lets the calls that have reserved `node` finish before an OPEN that is not deferred.
  Task<void> wait_for_truncations(MountNode& node);
  // Waits briefly until the node may change its generation, and returns whether it may.
  Task<bool> wait_for_other_closes(MountNode& node);
  void record_release(MountNode& node, pid_t thread_id, uint64_t open_handle);
  void notify_waiters() { changed_.notify_all(); }

  // Ends the thread's call after its truncation. Returns the open that is no longer deferred.
  std::optional<DeferredOpen> finish_call(pid_t thread_id, MountNode& node);
  // Ends a call that has changed nothing, and whose `node` cannot be truncated. Returns kFileGone,
  // after which the kernel repeats the call once, or kNotPermitted if that has brought no lookup.
  Failure refuse_call(pid_t thread_id, const MountNode& node);

  // A file handle of the next generation resolves to a reserved node without a lookup. Call this
  // before the node's attributes are fetched.
  Task<Result<void>> update_private_node(pid_t thread_id, MountNode& node);

  auto get_state_fields() { return std::tie(calls_); }

 private:
  // It has no timeout. One that a failed call leaves behind is replaced by the next lookup.
  struct Call {
    auto get_state_fields() { return std::tie(node_id, open, is_repetition, refused_node_id); }

    // Of the reserved node, or 0.
    fuse_ino_t node_id = 0;
    std::optional<DeferredOpen> open;
    bool is_repetition = false;
    // Of a refusal that no lookup has followed.
    fuse_ino_t refused_node_id = 0;
  };

  Task<std::shared_ptr<MountNode>> find_next_node(FileAttributes file, FileHandle next_handle);
  Task<void> wait_for_reserved_node(pid_t thread_id, FileHandle handle);
  void detach_node_with_other_id(const FileAttributes& file);
  void start_call(pid_t thread_id, Call call);
  void end_call(pid_t thread_id);

  MountContext& context_;
  absl::flat_hash_map<pid_t, Call> calls_;
  WaitQueue changed_;
};

}  // namespace quorumfs
