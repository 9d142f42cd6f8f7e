#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>
#include <tuple>

#include "fuse/kernel/failure_log.h"
#include "fuse/mount_point/mount_accessor.h"
#include "fuse/nodes/node_table.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

struct MountContext;

// Stores a file's KernelAttributes in the kernel's inode, which an ordinary reply may fail to do.
//
// The kernel applies the reply to a MKNOD without a version check. So a thread of this process
// calls mknod(2) in a directory that exists only for it, the reply names the file's node, and
// statx(2) shows what the kernel has stored. None of this needs the cluster or the file's lock.
// See docs/design/kernel-caches.md.
class AttributeRefresher {
 public:
  // In fuse_file_info::fh of the files that it opens itself.
  static constexpr uint64_t kOwnOpenHandle = 0;

  AttributeRefresher(EventLoop& loop, MountContext& context);

  // Waits until the kernel has the changes that are recorded for `node`. It also succeeds if the
  // mount cannot be reached by its path. Errors: kUnavailable if the kernel keeps other values.
  Task<Result<void>> refresh_attributes(std::shared_ptr<MountNode> node);
  // The same, and the kernel writes the file's dirty pages and drops all of its pages.
  // With `may_open_file`, an open and close of the file writes them in large requests.
  Task<Result<void>> discard_cached_pages(std::shared_ptr<MountNode> node, bool may_open_file);
  // Returns whether the next refresh has to wait for an exclusive holder of the root's lock.
  bool needs_root_lock() const;
  // Raises the kernel's size to the recorded one, or to `max_size` if that is smaller. Unlike a
  // refresh, it waits for no other request.
  Task<void> raise_size(MountNode& node, uint64_t max_size = UINT64_MAX);
  // Drops the cached pages. It waits neither for the commits of dirty ones nor for page reads.
  Task<void> drop_pages_without_commits(std::shared_ptr<MountNode> node);
  // Makes the kernel's size far too large until the next refresh, if that `is_needed`. The node
  // must have no pages. Does nothing while a call depends on the exact size.
  Task<void> inflate_size(std::shared_ptr<MountNode> node, std::function<bool()> is_needed);
  // Call it directly before a reply after which the kernel needs the exact size.
  // Errors: kUnavailable if the size stays inflated.
  Task<Result<void>> end_size_inflation(std::shared_ptr<MountNode> node);
  // The same for a page read. The refresh stores the size, but then waits for that read's pages.
  Task<Result<void>> end_size_inflation_under_page_lock(std::shared_ptr<MountNode> node);
  // Returns whether the kernel has, or is about to get, a size above `size`.
  Task<bool> may_exceed_size(const MountNode& node, uint64_t size);

  // Call it directly before a reply after which the kernel raises its size to `end_offset`.
  Task<void> record_write(MountNode& node, uint64_t end_offset);
  // For a write in progress that ends at the inflated `end_offset`. The kernel raises its size to
  // that before the call returns, so the size counts as inflated until a refresh after that.
  void record_inflating_write(std::shared_ptr<MountNode> node, uint64_t end_offset);
  void record_setattr_reply(MountNode& node);
  // Waits until a refresh or raise_size() can no longer undo the effect of the next reply.
  Task<void> wait_for_sent_attributes(const MountNode& node);
  // The kernel ignores attributes during a truncation and an extending copy or fallocate. Call this
  // before one starts, so that a series of them cannot starve a refresh.
  Task<void> wait_for_refresh(const MountNode& node);
  // Waits until the thread that held the lock of the kernel's inode at `reply_time` has released
  // it.
  Task<void> wait_for_inode_lock(std::shared_ptr<MountNode> node, TimePoint reply_time);
  // Records a request whose caller holds that lock.
  void record_inode_lock(MountNode& node);

  // Answers the LOOKUP, GETATTR, MKNOD, OPEN or REMOVEXATTR if a refresh has caused it, and returns
  // whether it did.
  bool answer_own_request(fuse_req_t request, std::string_view name);
  bool is_own_thread(pid_t thread_id) const { return accessor_.find_access(thread_id).has_value(); }
  // For other calls that must not need the cluster to pass the mount's root.
  MountAccessor& get_accessor() { return accessor_; }
  // Ends all waits. Call it when the session stops receiving.
  void stop_refreshes();

  bool is_idle() const { return scope_.get_task_count() == 0 && raised_node_ids_.empty(); }
  // Returns whether a call on the node is in progress, which can wait for any request on it.
  bool has_call(fuse_ino_t node_id) const { return accessor_.has_call(node_id); }
  auto get_state_fields() { return std::tie(directory_name_prefix_); }

 private:
  struct Refresh {
    std::shared_ptr<MountNode> node;
    TimePoint start_time;
    bool has_reached_mount = false;
    // The pages with zeroed bytes below this size have been dropped.
    uint64_t checked_size = 0;
    // Present from a reply with attributes until the end of that attempt.
    std::optional<uint64_t> sent_size;
    TimePoint send_time;
    struct stat sent_status{};
    std::optional<Result<void>> result;
    WaitQueue progressed;
  };

  struct Discard {
    bool may_open_file = false;
    Result<void> result;
    Event finished;
  };

  // A removexattr(2), for which the kernel holds the file's lock until the reply. The requests of
  // all earlier writes arrive before its own, and no write is submitted meanwhile.
  struct WriteBarrier {
    std::shared_ptr<MountNode> node;
    Event locked;
    // Also set if another caller gets the lock first, or if the call fails.
    Event earlier_holders_ended;
  };

  // A discard can wait for page writes, so it leaves half of MountAccessor's calls to refreshes.
  static constexpr size_t kMaxDiscardCount = 16;
  // A barrier can wait for a write.
  static constexpr size_t kMaxBarrierCount = 8;
  // All open files can expire at once. Each inflation in progress has a timer and a thread.
  static constexpr size_t kMaxInflationCount = 16;

  std::shared_ptr<WriteBarrier> find_or_start_barrier(const std::shared_ptr<MountNode>& node);
  Task<void> run_barrier(std::shared_ptr<WriteBarrier> barrier);
  Task<void> answer_barrier(fuse_req_t request, std::shared_ptr<WriteBarrier> barrier);
  // Runs `call` with a path of the file whose lookup does not change the kernel's attributes.
  Task<void> run_file_call(std::shared_ptr<MountNode> node,
                           void (*call)(const Descriptor& root, const std::string& path));
  Task<void> run_discard(std::shared_ptr<MountNode> node, std::shared_ptr<Discard> discard);
  std::shared_ptr<Refresh> find_refresh(const MountNode& node) const;
  std::shared_ptr<Refresh> start_refresh(const std::shared_ptr<MountNode>& node);
  Task<Result<void>> wait_for_result(std::shared_ptr<Refresh> refresh);
  // Waits until a refresh can no longer store a size below `size`.
  Task<void> wait_for_smaller_size(const MountNode& node, uint64_t size);
  Task<Result<uint64_t>> read_kernel_size(fuse_ino_t node_id);
  Task<void> send_size(MountNode& node, uint64_t size);
  // The size of `node` counts as being raised while the result exists.
  std::shared_ptr<void> track_size_raise(const MountNode& node);
  Task<void> restore_size_after_write(std::shared_ptr<MountNode> node, uint64_t end_offset,
                                      TimePoint write_time, std::shared_ptr<void> raise);
  Task<bool> wait_for_size_raises(const MountNode& node);
  Task<void> run_refresh(std::shared_ptr<Refresh> refresh);
  Task<void> drop_zeroed_pages(MountNode& node, uint64_t size);
  Task<Result<void>> attempt_refresh(Refresh& refresh);
  void reply_with_directory(fuse_req_t request, FileHandle handle);
  void reply_with_flushed_file(fuse_req_t request, fuse_ino_t node_id, uint32_t opcode);
  Task<void> answer_refresh(fuse_req_t request, std::shared_ptr<Refresh> refresh);
  void reply_with_file(fuse_req_t request, Refresh& refresh);

  MountContext& context_;
  EventLoop& loop_;
  std::string directory_name_prefix_;
  FailureLog failure_log_;
  absl::flat_hash_map<fuse_ino_t, std::shared_ptr<Refresh>> refreshes_;
  // The nodes whose size a notification or an inflating write in progress can still raise.
  std::multiset<fuse_ino_t> raised_node_ids_;
  WaitQueue size_raised_;
  // The nodes of the calls of end_size_inflation().
  std::multiset<fuse_ino_t> deflated_node_ids_;
  Semaphore discard_slots_{kMaxDiscardCount};
  absl::flat_hash_map<fuse_ino_t, std::shared_ptr<WriteBarrier>> barriers_;
  Semaphore barrier_slots_{kMaxBarrierCount};
  Semaphore inflation_slots_{kMaxInflationCount};
  bool is_stopped_ = false;
  MountAccessor accessor_;
  TaskScope scope_;
};

}  // namespace quorumfs
