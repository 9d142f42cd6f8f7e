// flock and fcntl locks.
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/file.h>

#include "client/lock_manager.h"
#include "fuse/caller/caller_locks.h"
#include "fuse/caller/lock_calls.h"
#include "fuse/caller/process_ancestry.h"
#include "fuse/caller/thread_files.h"
#include "fuse/mount_context.h"
#include "fuse/nodes/attribute_replies.h"
#include "protocol/gateway_locks.h"

namespace quorumfs {
namespace {

constexpr Duration kConflictWaitDuration = 300ms;
constexpr Duration kReleaseTimeout = 1s;

FileLock to_file_lock(const struct flock& lock, uint64_t owner) {
  LockType type = LockType::kUnlocked;
  if (lock.l_type == F_RDLCK) type = LockType::kShared;
  if (lock.l_type == F_WRLCK) type = LockType::kExclusive;
  const uint64_t begin = lock.l_start;
  return {.owner = owner,
          .type = type,
          .begin = begin,
          .end = lock.l_len == 0 ? UINT64_MAX : begin + lock.l_len,
          .process_id = static_cast<uint32_t>(lock.l_pid)};
}

struct flock to_flock(const FileLock& lock) {
  struct flock result{};
  result.l_type = lock.type == LockType::kExclusive ? F_WRLCK : F_RDLCK;
  result.l_whence = SEEK_SET;
  result.l_start = lock.begin;
  result.l_len = lock.end > INT64_MAX ? 0 : lock.end - lock.begin;
  result.l_pid = (lock.process_id & kGatewayProcessFlag) != 0 ? 0 : lock.process_id;
  return result;
}

// The kernel resolves SEEK_END from its own size, without a request. Errors: kAborted, which a hard
// mount does not repeat.
Result<void> check_lock_range(const MountNode& node, const FileLock& lock) {
  const KernelAttributes& attributes = node.kernel_attributes;
  const auto is_near_inflated_size = [&](uint64_t offset) {
    const uint64_t excess = attributes.get_inflated_size() - attributes.get_expected_size();
    return attributes.is_inflated_offset(offset) &&
           offset < attributes.get_inflated_size() + excess / 2;
  };
  if (!is_near_inflated_size(lock.begin) && !is_near_inflated_size(lock.end)) return {};
  return make_error(ErrorCode::kAborted,
                    "the lock's range [{}, {}) is relative to the size of an expired watch",
                    lock.begin, lock.end);
}

// Without a watch, that size can be old, so a range relative to it is moved to the file's end.
// Errors: those of check_lock_range() and of a query; kInvalidArgument if it then is out of bounds.
Task<Result<FileLock>> resolve_lock_range(KernelRequest& request, uint64_t open_handle,
                                          FileLock lock) {
  MountContext& context = request.get_context();
  const std::shared_ptr<MountNode> node = context.open_files.at(open_handle).node;
  QFS_CO_RETURN_IF_ERROR(check_lock_range(*node, lock));
  if (lock.is_flock || context.open_files.at(open_handle).watch || node->mapping.has_final_pages)
    co_return lock;
  const std::optional<int64_t> offset =
      co_await read_lock_offset_from_end(context.caller_inspector, request.get_caller().pid);
  if (!offset) co_return lock;
  co_await wait_for_buffered_writes(*node);
  const bool is_unlock = lock.type == LockType::kUnlocked;
  std::optional<Result<FileAttributes>> result =
      co_await run_with_deadline(context.client.get_attributes(node->handle),
                                 is_unlock ? context.get_time() + kReleaseTimeout : kNoDeadline);
  // An unlock must not fail in an outage. The grant has refreshed the kernel's size.
  if (!result || (is_unlock && !*result)) co_return lock;
  QFS_CO_ASSIGN_OR_RETURN(const FileAttributes attributes, std::move(*result));
  const uint64_t begin = attributes.size + *offset;
  if (begin > INT64_MAX) {
    co_return make_error(ErrorCode::kInvalidArgument, "offset={} from size={} is out of bounds",
                         *offset, attributes.size);
  }
  if (lock.end != UINT64_MAX) lock.end = begin + (lock.end - lock.begin);
  lock.begin = begin;
  co_return lock;
}

KernelRequest::Handler handle_getlk(KernelRequest& request, fuse_ino_t node_id, fuse_file_info file,
                                    struct flock lock) {
  MountContext& context = request.get_context();
  QFS_CO_ASSIGN_OR_RETURN(
      const FileLock tested_lock,
      co_await resolve_lock_range(request, file.fh, to_file_lock(lock, file.lock_owner)));
  QFS_CO_ASSIGN_OR_RETURN(const std::optional<FileLock> conflict,
                          co_await context.client.get_lock_manager().find_conflict(
                              context.nodes.get_inode_id(node_id), tested_lock));
  if (conflict) {
    lock = to_flock(*conflict);
  } else {
    lock.l_type = F_UNLCK;
  }
  fuse_reply_lock(request.get_raw_request(), &lock);
  co_return Result<void>{};
}

Task<void> notify_when_available(LockManager& locks, InodeId inode_id, FileLock lock,
                                 Event& finished) {
  Result<std::optional<FileLock>> conflict;
  do {
    conflict = co_await locks.find_conflict(inode_id, lock, kConflictWaitDuration);
  } while (conflict && conflict->has_value());
  finished.set();
}

Task<void> forward_event(Event& source, Event& target) {
  co_await source.wait();
  target.set();
}

// Returns when the lock is worth another attempt. Errors: kInterrupted by any signal.
Task<Result<void>> wait_for_lock(KernelRequest& request, InodeId inode_id, FileLock lock) {
  Client& client = request.get_context().client;
  Event finished;
  TaskScope scope(client.get_runtime());
  scope.spawn(notify_when_available(client.get_lock_manager(), inode_id, lock, finished));
  scope.spawn(forward_event(request.get_interrupt_event(), finished));
  request.set_waiting_for_lock(true);
  co_await finished.wait();
  request.set_waiting_for_lock(false);
  if (!request.get_interrupt_event().is_set()) co_return Result<void>{};
  co_return make_error(ErrorCode::kInterrupted, "a signal interrupted the wait for a lock");
}

// An open by the mount would break a write lease (F_SETLEASE). Such a lease excludes other opens,
// so it can only belong to the descriptor of the lock call.
Task<Result<void>> discard_mapped_pages(KernelRequest& request, std::shared_ptr<MountNode> node) {
  MountContext& context = request.get_context();
  const pid_t thread_id = request.get_caller().pid;
  const SystemCall call = co_await context.caller_inspector.read_system_call(thread_id);
  const std::string descriptor_info = read_thread_file(
      thread_id, fmt::format("fdinfo/{}", static_cast<uint32_t>(call.arguments[0])));
  const bool may_open_file = descriptor_info.find(" LEASE ") == std::string::npos;
  const Result<void> result =
      co_await context.attribute_refresher.discard_cached_pages(node, may_open_file);
  co_await node->mapping.accesses.wait_for_answered_writes();
  co_return result;
}

// Makes the kernel's size and pages include the changes of the lock's earlier holders.
Task<Result<void>> refresh_kernel_caches(KernelRequest& request, std::shared_ptr<MountNode> node) {
  if (node->mapping.has_final_pages) co_return {};
  MountContext& context = request.get_context();
  const TimePoint request_time = context.get_time();
  if (const Result<FileAttributes> attributes =
          co_await context.client.get_attributes(node->handle)) {
    record_attributes(context, *node, *attributes, request_time);
  }
  // This also works where the refresher cannot reach the mount.
  context.session.discard_earlier_attribute_replies(node->node_id);
  AttributeRefresher& refresher = context.attribute_refresher;
  const Result<void> result =
      co_await (node->mapping.may_have_cached_pages ? discard_mapped_pages(request, node)
                                                    : refresher.refresh_attributes(node));
  if (result) co_return result;
  co_return make_error(ErrorCode::kOutcomeUnknown, "the lock was granted, but {}",
                       result.error().message);
}

Result<void> reply_mount_stopped(KernelRequest& request) {
  fuse_reply_err(request.get_raw_request(), ENOTCONN);
  return {};
}

KernelRequest::Handler apply_lock(KernelRequest& request, uint64_t open_handle, FileLock lock,
                                  bool may_wait) {
  MountContext& context = request.get_context();
  LockManager& locks = context.client.get_lock_manager();
  const std::shared_ptr<MountNode> node = context.open_files.at(open_handle).node;
  const InodeId inode_id = node->handle.inode_id;
  QFS_CO_ASSIGN_OR_RETURN(lock, co_await resolve_lock_range(request, open_handle, lock));
  const bool is_mapped = node->mapping.may_have_cached_pages;
  if (is_mapped && context.lifecycle.is_stopping) co_return reply_mount_stopped(request);
  if (is_mapped) ++context.lifecycle.mapped_lock_call_count;
  const absl::Cleanup decrement_call_count = [&] {
    if (is_mapped) --context.lifecycle.mapped_lock_call_count;
  };
  co_await context.pending_unlocks.wait_for_unlocks(inode_id, lock.owner);
  // Ganesha holds the locks of all workstations, so the loss of one fences only its own file.
  if (context.nfs_gateway.is_server_thread(request.get_caller().pid)) {
    lock.process_session_id = kNoProcessSessionId;
    if (context.options.device_minor != 0) {
      lock.process_id = kGatewayProcessFlag | context.options.device_minor;
      if (lock.type != LockType::kUnlocked && !lock.is_flock)
        context.nfs_gateway.add_lock_owner(node->node_id, lock.owner, request.get_caller().pid);
    }
  } else {
    lock.process_session_id = get_process_session_id(request.get_caller().pid);
  }
  if (lock.type == LockType::kExclusive) {
    // In `(flock 9; command) 9>file`, the command is a child of the opener.
    for (const pid_t thread_id :
         std::set{request.get_caller().pid, context.open_files.at(open_handle).origin.thread_id}) {
      if (get_process_session_id(thread_id) == lock.process_session_id) mark_descendants(thread_id);
    }
  }
  // The next holder must see what this one wrote.
  co_await wait_for_buffered_writes(*node);
  if (node->mapping.may_have_cached_pages) {
    const Result<void> result = co_await discard_mapped_pages(request, node);
    if (!result && lock.type != LockType::kUnlocked) co_return result;
  }
  while (true) {
    if (lock.type != LockType::kUnlocked)
      node->lock_owners[{lock.owner, lock.is_flock}] = open_handle;
    Result<void> result = co_await locks.set_lock(inode_id, lock);
    if (result) break;
    if (!may_wait || result.error().code != ErrorCode::kWouldBlock) co_return result;
    // As in Linux, a waiting flock conversion drops the old lock, so that two cannot deadlock.
    if (lock.is_flock) co_await release_owner_locks(context, *node, lock.owner, true);
    if (!context.lifecycle.is_stopping) result = co_await wait_for_lock(request, inode_id, lock);
    // Without a signal, EINTR would reach the program as ERESTARTSYS.
    if (context.lifecycle.is_stopping) co_return reply_mount_stopped(request);
    QFS_CO_RETURN_IF_ERROR(result);
  }
  node->mapping.shared_pages.record_lock(lock);
  // A close by another thread may have removed the record while the request was in progress.
  if (lock.type != LockType::kUnlocked) {
    node->lock_owners[{lock.owner, lock.is_flock}] = open_handle;
    QFS_CO_RETURN_IF_ERROR(co_await refresh_kernel_caches(request, node));
  }
  co_return request.reply_success();
}

void handle_setlk(fuse_req_t request, fuse_ino_t, fuse_file_info* file, struct flock* lock,
                  int may_wait) {
  dispatch_request<apply_lock>(request, file->fh, to_file_lock(*lock, file->lock_owner),
                               may_wait != 0);
}

void handle_flock(fuse_req_t request, fuse_ino_t, fuse_file_info* file, int operation) {
  FileLock lock{.owner = file->lock_owner, .is_flock = true};
  if (operation & LOCK_SH) lock.type = LockType::kShared;
  if (operation & LOCK_EX) {
    lock.type = LockType::kExclusive;
    lock.process_id = read_process_id(fuse_req_ctx(request)->pid);
  }
  dispatch_request<apply_lock>(request, file->fh, lock, (operation & LOCK_NB) == 0);
}

}  // namespace

Task<void> release_owner_locks(MountContext& context, MountNode& node, uint64_t owner,
                               bool is_flock) {
  // Closing any descriptor releases fcntl locks, also one that has no buffered writes of its own.
  if (node.lock_owners.contains({owner, is_flock})) co_await wait_for_buffered_writes(node);
  FileLock release{.owner = owner, .is_flock = is_flock};
  if (!is_flock) release.process_id = context.nfs_gateway.remove_lock_owner(node.node_id, owner);
  if (node.lock_owners.erase({owner, is_flock}) == 0) co_return;
  node.mapping.shared_pages.record_lock(release);
  co_await run_with_deadline(
      context.client.get_lock_manager().release_closed_owner(node.handle.inode_id, release),
      context.get_time() + kReleaseTimeout);
}

void register_lock_operations(fuse_lowlevel_ops& operations) {
  operations.getlk = dispatch_request<handle_getlk>;
  operations.setlk = handle_setlk;
  operations.flock = handle_flock;
}

}  // namespace quorumfs
