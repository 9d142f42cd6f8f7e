#include "fuse/nodes/attribute_refresher.h"

#include <absl/cleanup/cleanup.h>
#include <sys/xattr.h>

#include "fuse/mount_context.h"
#include "fuse/nodes/attribute_replies.h"
#include "fuse/nodes/link_removal.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

constexpr const char* kCreatedName = "created";
constexpr const char* kVerifiedName = "verified";
constexpr const char* kFlushedName = "flushed";
constexpr FileHandle kParentDirectoryHandle{.inode_id = 0, .generation = UINT32_MAX};
constexpr double kDirectoryCacheSeconds = 1e6;
// The first lookup needs the root's lock, which the waiting caller may hold.
constexpr Duration kAccessTimeout = 2s;
constexpr Duration kRefreshTimeout = 10s;
// The holder of the lock may be a later caller, whose permission check waits for the result.
constexpr Duration kInodeLockTimeout = 5s;
constexpr Duration kRetryDelay = 1ms;
// Keeps a stalled refresh from making a write miss its deadline.
constexpr Duration kMaxReplyDelay = 250ms;
// How long a refresh waits for a barrier, whose lock the refresh's own caller may hold.
constexpr Duration kBarrierLockTimeout = 10ms;
// How long a barrier blocks writes for a refresh.
constexpr Duration kMaxBarrierDuration = 50ms;
// A notification that has raised the size can still be blocked by the lock of a page.
constexpr Duration kPageLockTimeout = 20ms;

// The common parent keeps later calls from needing the root's lock.
std::string format_directory_path(const std::string& name_prefix, size_t index) {
  return fmt::format("{0}/{0}{1}", name_prefix, index);
}

bool is_same_time(statx_timestamp stored, timespec sent) {
  return stored.tv_sec == sent.tv_sec && stored.tv_nsec == sent.tv_nsec;
}

// The ctime stands for the owner and group, which a user namespace may hide.
bool has_sent_values(const struct statx& stored, const struct stat& sent) {
  return std::cmp_equal(stored.stx_size, sent.st_size) && stored.stx_mode == sent.st_mode &&
         is_same_time(stored.stx_ctime, sent.st_ctim) &&
         is_same_time(stored.stx_mtime, sent.st_mtim);
}

Result<void> store_and_read_attributes(const Descriptor& root, const std::string& directory_path,
                                       struct statx& status) {
  const Descriptor directory(
      openat(root.get_number(), directory_path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (directory.get_number() < 0) return make_system_error(errno, "open the refresh directory");
  // It fails on a read-only mount. That has no writes, so the reply to the lookup below suffices.
  mknodat(directory.get_number(), kCreatedName, S_IFREG, 0);
  if (statx(directory.get_number(), kVerifiedName, AT_STATX_DONT_SYNC | AT_SYMLINK_NOFOLLOW,
            STATX_BASIC_STATS, &status) != 0) {
    return make_system_error(errno, "statx in the refresh directory");
  }
  return {};
}

// close(2) writes the dirty pages in large requests and waits for them. Dropping a page writes it
// too, but with one commit per page, which is the fallback if this process may not open the file.
void write_dirty_pages(const Descriptor& root, const std::string& path) {
  // O_NONBLOCK: the holder of a kernel lease may be the thread that waits for this call.
  const Descriptor file(openat(root.get_number(), path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
}

// The kernel checks no permission for this namespace.
void lock_inode(const Descriptor& root, const std::string& path) {
  lremovexattr(fmt::format("/proc/thread-self/fd/{}/{}", root.get_number(), path).c_str(),
               "system.quorumfs");
}

}  // namespace

AttributeRefresher::AttributeRefresher(EventLoop& loop, MountContext& context)
    : context_(context),
      loop_(loop),
      // Too long for an entry of the cluster.
      directory_name_prefix_(fmt::format(".quorumfs-{:0{}x}-", loop.get_random(), kMaxNameLength)),
      failure_log_(loop, "the kernel's attributes were not refreshed"),
      accessor_(loop, context, find_mount_directory),
      scope_(loop) {}

Task<Result<void>> AttributeRefresher::refresh_attributes(std::shared_ptr<MountNode> node) {
  const uint64_t change_count = node->kernel_attributes.get_change_count();
  while (!node->kernel_attributes.is_confirmed(change_count)) {
    std::shared_ptr<Refresh> refresh = find_refresh(*node);
    if (!refresh) refresh = start_refresh(node);
    Result<void> result = co_await wait_for_result(std::move(refresh));
    if (has_error(result, ErrorCode::kNotSupported)) break;
    if (!result) co_return result;
  }
  co_return Result<void>{};
}

Task<Result<void>> AttributeRefresher::discard_cached_pages(std::shared_ptr<MountNode> node,
                                                            bool may_open_file) {
  const auto discard = std::make_shared<Discard>();
  discard->may_open_file = may_open_file;
  scope_.spawn(run_discard(std::move(node), discard));
  co_await discard->finished.wait();
  co_return discard->result;
}

// The caller holds no lock of the kernel, so these waits need no timeout.
Task<void> AttributeRefresher::run_discard(std::shared_ptr<MountNode> node,
                                           std::shared_ptr<Discard> discard) {
  const std::optional<Semaphore::Permit> permit = co_await discard_slots_.acquire();
  if (discard->may_open_file) co_await run_file_call(node, write_dirty_pages);
  const RangeSet all_pages({0, UINT64_MAX});
  discard->result = co_await context_.page_invalidator.invalidate_ranges(
      node->node_id, node->mapping.accesses, all_pages);
  if (discard->result) discard->result = co_await refresh_attributes(node);
  discard->finished.set();
}

Task<void> AttributeRefresher::raise_size(MountNode& node, uint64_t max_size) {
  KernelAttributes& attributes = node.kernel_attributes;
  if (attributes.is_confirmed(attributes.get_change_count())) co_return;
  co_await wait_for_smaller_size(node, attributes.get_expected_size());
  const uint64_t size = std::min(attributes.get_expected_size(), max_size);
  attributes.add_possible_size(size);
  co_await send_size(node, size);
  attributes.confirm_min_size(size);
}

Task<void> AttributeRefresher::drop_pages_without_commits(std::shared_ptr<MountNode> node) {
  constexpr PageAccessQueue::Kind kKind = PageAccessQueue::Kind::kUrgentChange;
  PageAccessQueue& accesses = node->mapping.accesses;
  if (accesses.get_cached_pages().empty()) co_return;
  if (node->writer_count > 0) {
    const PageAccessQueue::Access change(accesses, kKind, {});
    if (const auto permit = discard_slots_.try_acquire())
      co_await run_file_call(node, write_dirty_pages);
  }
  std::ignore = co_await context_.page_invalidator.invalidate_ranges(
      node->node_id, accesses, accesses.get_cached_pages(), kKind);
}

Task<Result<void>> AttributeRefresher::end_size_inflation(std::shared_ptr<MountNode> node) {
  context_.open_file_updater.update_pause_guard(*node);
  const auto is_exact = [&] {
    return !node->kernel_attributes.is_size_inflated() && !raised_node_ids_.contains(node->node_id);
  };
  if (is_exact()) co_return Result<void>{};
  const absl::Cleanup finish_call = [this, position = deflated_node_ids_.insert(node->node_id)] {
    deflated_node_ids_.erase(position);
  };
  // A refresh also succeeds if it has not reached the kernel in time.
  for (const Deadline deadline = loop_.get_time() + kRefreshTimeout;
       !is_stopped_ && loop_.get_time() < deadline;) {
    QFS_CO_RETURN_IF_ERROR(co_await refresh_attributes(node));
    if (is_exact()) co_return Result<void>{};
    co_await loop_.sleep_for(kPageLockTimeout);
  }
  co_return make_error(ErrorCode::kUnavailable, "the kernel keeps the size of an expired watch");
}

Task<Result<void>> AttributeRefresher::end_size_inflation_under_page_lock(
    std::shared_ptr<MountNode> node) {
  std::optional<Result<void>> result;
  TaskScope scope(loop_);
  scope.spawn(detail::store_result(end_size_inflation(node), result));
  while (!co_await scope.join(loop_.get_time() + kPageLockTimeout)) {
    const Result<uint64_t> size = co_await read_kernel_size(node->node_id);
    if (size && !raised_node_ids_.contains(node->node_id) &&
        !node->kernel_attributes.is_inflated_offset(*size))
      co_return Result<void>{};
  }
  co_return result.value_or(Result<void>{});
}

Task<Result<uint64_t>> AttributeRefresher::read_kernel_size(fuse_ino_t node_id) {
  const auto status = std::make_shared<struct statx>();
  const auto read_status = [status, prefix = directory_name_prefix_](const Descriptor& root,
                                                                     size_t index) -> Result<void> {
    const std::string path =
        fmt::format("{}/{}", format_directory_path(prefix, index), kFlushedName);
    if (statx(root.get_number(), path.c_str(), AT_STATX_DONT_SYNC, STATX_SIZE, status.get()) == 0)
      return {};
    return make_system_error(errno, "statx in the refresh directory");
  };
  QFS_CO_RETURN_IF_ERROR(co_await accessor_.run_call(node_id, read_status));
  co_return status->stx_size;
}

Task<bool> AttributeRefresher::may_exceed_size(const MountNode& node, uint64_t size) {
  const KernelAttributes& attributes = node.kernel_attributes;
  if (attributes.get_expected_size() <= size &&
      attributes.get_possible_sizes().get_max_size() > size) {
    const std::shared_ptr<Refresh> refresh = find_refresh(node);
    if (refresh && refresh->sent_size > size) co_return true;
    if ((co_await read_kernel_size(node.node_id)).value_or(0) > size) co_return true;
  }
  // A refresh that waits for a page's lock then zeroes it beyond its own size, even after a raise.
  const std::shared_ptr<Refresh> refresh = find_refresh(node);
  if (refresh && refresh->sent_size.value_or(size) < std::min(size, attributes.get_min_size()))
    co_return true;
  co_return attributes.get_expected_size() > size;
}

Task<void> AttributeRefresher::inflate_size(std::shared_ptr<MountNode> node,
                                            std::function<bool()> is_needed) {
  KernelAttributes& attributes = node->kernel_attributes;
  const TimePoint seek_time = attributes.get_seek_time();
  if (loop_.get_time() < seek_time + kInodeLockTimeout)
    co_await wait_for_inode_lock(node, seek_time);
  std::optional<Semaphore::Permit> permit = co_await inflation_slots_.acquire();
  if (attributes.get_seek_time() != seek_time || !attributes.needs_size_inflation() ||
      !is_needed() || find_refresh(*node) || deflated_node_ids_.contains(node->node_id)) {
    co_return;
  }
  attributes.record_size_inflation(attributes.get_inflated_size());
  const uint64_t size = attributes.get_inflated_size();
  co_await send_size(*node, size);
  permit.reset();
  // A refresh waits for the notification only for a limited time, and so can have preceded it.
  // One that is in progress does not confirm the record below.
  const bool is_overtaken = !attributes.is_size_inflated() || find_refresh(*node);
  attributes.record_size_inflation(size);
  if (is_overtaken) std::ignore = co_await refresh_attributes(node);
}

void AttributeRefresher::record_inflating_write(std::shared_ptr<MountNode> node,
                                                uint64_t end_offset) {
  node->kernel_attributes.record_size_inflation(end_offset);
  scope_.spawn(
      restore_size_after_write(node, end_offset, loop_.get_time(), track_size_raise(*node)));
}

Task<void> AttributeRefresher::restore_size_after_write(std::shared_ptr<MountNode> node,
                                                        uint64_t end_offset, TimePoint write_time,
                                                        std::shared_ptr<void> raise) {
  const Deadline deadline = write_time + kInodeLockTimeout;
  co_await wait_for_inode_lock(node, write_time);
  // That wait ends early if it has joined the barrier of an earlier write.
  while (node->inode_lock_time <= write_time && loop_.get_time() < deadline && !is_stopped_) {
    co_await loop_.sleep_for(kPageLockTimeout);
    co_await wait_for_inode_lock(node, write_time);
  }
  // An earlier refresh can have preceded the kernel's raise.
  node->kernel_attributes.record_size_inflation(end_offset);
  raise.reset();
  std::ignore = co_await refresh_attributes(node);
}

std::shared_ptr<void> AttributeRefresher::track_size_raise(const MountNode& node) {
  return {this, [position = raised_node_ids_.insert(node.node_id)](AttributeRefresher* refresher) {
            refresher->raised_node_ids_.erase(position);
            refresher->size_raised_.notify_all();
          }};
}

Task<void> AttributeRefresher::send_size(MountNode& node, uint64_t size) {
  const std::shared_ptr<void> raise = track_size_raise(node);
  TaskScope notification(loop_);
  notification.spawn(context_.page_invalidator.raise_size(node.node_id, size));
  while (!co_await notification.join(loop_.get_time() + kPageLockTimeout)) {
    // The notification raises the size and then waits for the last page's lock, but its thread may
    // not have run yet.
    if (node.mapping.accesses.may_have_pages({size - 1, size}) &&
        (co_await read_kernel_size(node.node_id)).value_or(size) >=
            std::min(size, node.kernel_attributes.get_expected_size())) {
      break;
    }
  }
}

Task<bool> AttributeRefresher::wait_for_size_raises(const MountNode& node) {
  return size_raised_.wait_until([this, &node] { return !raised_node_ids_.contains(node.node_id); },
                                 loop_.get_time() + kMaxReplyDelay);
}

Task<void> AttributeRefresher::run_file_call(std::shared_ptr<MountNode> node,
                                             void (*call)(const Descriptor&, const std::string&)) {
  std::ignore = co_await accessor_.run_call(
      node->node_id, [call, prefix = directory_name_prefix_](const Descriptor& root, size_t index) {
        call(root, fmt::format("{}/{}", format_directory_path(prefix, index), kFlushedName));
        return Result<void>{};
      });
}

std::shared_ptr<AttributeRefresher::WriteBarrier> AttributeRefresher::find_or_start_barrier(
    const std::shared_ptr<MountNode>& node) {
  if (const auto found = barriers_.find(node->node_id); found != barriers_.end()) {
    return found->second;
  }
  auto barrier = barriers_[node->node_id] = std::make_shared<WriteBarrier>(node);
  scope_.spawn(run_barrier(barrier));
  return barrier;
}

Task<void> AttributeRefresher::run_barrier(std::shared_ptr<WriteBarrier> barrier) {
  const std::optional<Semaphore::Permit> permit = co_await barrier_slots_.acquire();
  co_await run_file_call(barrier->node, lock_inode);
  barrier->earlier_holders_ended.set();
  if (!barrier->locked.is_set()) barriers_.erase(barrier->node->node_id);
}

Task<void> AttributeRefresher::answer_barrier(fuse_req_t request,
                                              std::shared_ptr<WriteBarrier> barrier) {
  MountNode& node = *barrier->node;
  barrier->locked.set();
  record_inode_lock(node);
  // The handlers of the earlier writes read the possible sizes first.
  co_await loop_.yield();
  if (const std::shared_ptr<Refresh> refresh = find_refresh(node)) {
    co_await refresh->progressed.wait_until([&] { return refresh->result || is_stopped_; },
                                            loop_.get_time() + kMaxBarrierDuration);
  }
  node.kernel_attributes.remove_replaced_sizes();
  barriers_.erase(node.node_id);
  fuse_reply_err(request, EOPNOTSUPP);
}

Task<void> AttributeRefresher::wait_for_inode_lock(std::shared_ptr<MountNode> node,
                                                   TimePoint reply_time) {
  if (node->inode_lock_time > reply_time) co_return;
  const std::shared_ptr<WriteBarrier> barrier = find_or_start_barrier(node);
  co_await barrier->earlier_holders_ended.wait(loop_.get_time() + kInodeLockTimeout);
}

void AttributeRefresher::record_inode_lock(MountNode& node) {
  node.inode_lock_time = loop_.get_time();
  node.kernel_attributes.record_inode_lock();
  if (const auto barrier = barriers_.find(node.node_id); barrier != barriers_.end()) {
    barrier->second->earlier_holders_ended.set();
  }
}

void AttributeRefresher::record_setattr_reply(MountNode& node) {
  node.kernel_attributes.reset_possible_sizes();
  const std::shared_ptr<Refresh> refresh = find_refresh(node);
  if (refresh && refresh->sent_size) node.kernel_attributes.add_possible_size(*refresh->sent_size);
}

Task<void> AttributeRefresher::record_write(MountNode& node, uint64_t end_offset) {
  // First, so that every later reply of a refresh includes it.
  if (!node.kernel_attributes.record_write(end_offset, loop_.get_time())) {
    co_await run_with_deadline(refresh_attributes(context_.nodes.get_node(node.node_id)),
                               loop_.get_time() + kMaxBarrierDuration);
  }
  co_await wait_for_smaller_size(node, end_offset);
}

Task<void> AttributeRefresher::wait_for_sent_attributes(const MountNode& node) {
  co_await wait_for_size_raises(node);
  co_await wait_for_smaller_size(node, UINT64_MAX);
}

Task<void> AttributeRefresher::wait_for_smaller_size(const MountNode& node, uint64_t size) {
  const std::shared_ptr<Refresh> refresh = find_refresh(node);
  if (!refresh || size <= refresh->sent_size.value_or(UINT64_MAX)) co_return;
  if (!co_await refresh->progressed.wait_until([&] { return !refresh->sent_size; },
                                               refresh->send_time + kMaxReplyDelay)) {
    refresh->node->kernel_attributes.record_change();
    if (refresh->sent_size) refresh->node->kernel_attributes.add_possible_size(*refresh->sent_size);
  }
}

Task<void> AttributeRefresher::wait_for_refresh(const MountNode& node) {
  if (const std::shared_ptr<Refresh> refresh = find_refresh(node)) {
    co_await refresh->progressed.wait_until([&] { return refresh->result.has_value(); },
                                            loop_.get_time() + kMaxReplyDelay);
  }
}

bool AttributeRefresher::needs_root_lock() const {
  return context_.nodes.find_node(kParentDirectoryHandle) == nullptr;
}

void AttributeRefresher::stop_refreshes() {
  is_stopped_ = true;
  for (const auto& [node_id, refresh] : refreshes_) refresh->progressed.notify_all();
}

std::shared_ptr<AttributeRefresher::Refresh> AttributeRefresher::find_refresh(
    const MountNode& node) const {
  const auto found = refreshes_.find(node.node_id);
  return found == refreshes_.end() ? nullptr : found->second;
}

std::shared_ptr<AttributeRefresher::Refresh> AttributeRefresher::start_refresh(
    const std::shared_ptr<MountNode>& node) {
  auto refresh = std::make_shared<Refresh>(node, loop_.get_time());
  refreshes_[node->node_id] = refresh;
  scope_.spawn(run_refresh(refresh));
  return refresh;
}

Task<Result<void>> AttributeRefresher::wait_for_result(std::shared_ptr<Refresh> refresh) {
  const auto has_ended = [&] { return refresh->result || is_stopped_; };
  co_await refresh->progressed.wait_until(has_ended, refresh->start_time + kAccessTimeout);
  // The kernel may be writing dirty pages, for which the caller would otherwise wait itself.
  if (refresh->has_reached_mount) co_await refresh->progressed.wait_until(has_ended);
  if (refresh->result) co_return *refresh->result;
  co_return make_error(ErrorCode::kNotSupported, "the mount is stopping, or its root is locked");
}

Task<void> AttributeRefresher::run_refresh(std::shared_ptr<Refresh> refresh) {
  MountNode& node = *refresh->node;
  const uint64_t change_count = node.kernel_attributes.get_change_count();
  if (const auto reply = node.kernel_attributes.take_outdated_reply()) {
    co_await wait_until_reply_applied(context_, node, reply->thread_id, reply->time);
  }
  co_await wait_for_size_raises(node);
  // A larger size must not expose the zeros after the old end of the file.
  refresh->checked_size = node.kernel_attributes.get_expected_size();
  co_await drop_zeroed_pages(node, refresh->checked_size);
  const PossibleSizes& sizes = node.kernel_attributes.get_possible_sizes();
  // An asynchronous write whose submission overlaps a change of the size may have to be refused.
  if (node.writes.has_asynchronous_writes && node.writer_count > 0 && sizes.has_several_sizes()) {
    const std::shared_ptr<WriteBarrier> barrier = find_or_start_barrier(refresh->node);
    co_await barrier->locked.wait(loop_.get_time() + kBarrierLockTimeout);
  }
  const uint64_t size_sequence_number = sizes.get_sequence_number();
  Result<void> result = co_await attempt_refresh(*refresh);
  const Deadline deadline = loop_.get_time() + kRefreshTimeout;
  while (has_error(result, ErrorCode::kUnavailable) && loop_.get_time() < deadline) {
    co_await loop_.sleep_for(kRetryDelay);
    result = co_await attempt_refresh(*refresh);
  }
  if (result) {
    // The kernel can have read or written a page again before it had the size.
    node.kernel_attributes.confirm_min_size(refresh->sent_status.st_size);
    co_await drop_zeroed_pages(node, refresh->sent_status.st_size);
    node.kernel_attributes.confirm_changes(change_count);
    node.kernel_attributes.confirm_size(size_sequence_number);
    if (node.writer_count == 0) {
      node.kernel_attributes.remove_replaced_sizes();
    } else if (sizes.has_several_sizes()) {
      find_or_start_barrier(refresh->node);
    }
  } else if (result.error().code != ErrorCode::kUnavailable) {
    failure_log_.record_failure({.inode_id = node.handle.inode_id}, result.error());
    result.error().code = ErrorCode::kNotSupported;
    // Ordinary replies then pass the size.
    node.kernel_attributes.confirm_min_size(UINT64_MAX);
  }
  if (std::exchange(node.stale_acl_expiry, {}) != TimePoint())
    context_.session.discard_earlier_attribute_replies(node.node_id);
  refreshes_.erase(node.node_id);
  refresh->result = std::move(result);
  refresh->progressed.notify_all();
}

Task<void> AttributeRefresher::drop_zeroed_pages(MountNode& node, uint64_t size) {
  PageAccessQueue& accesses = node.mapping.accesses;
  std::ignore = co_await context_.page_invalidator.invalidate_ranges(
      node.node_id, accesses, accesses.find_zeroed_ranges(size));
}

Task<Result<void>> AttributeRefresher::attempt_refresh(Refresh& refresh) {
  const auto status = std::make_shared<struct statx>();
  Result<void> result = co_await accessor_.run_call(
      refresh.node->node_id,
      [status, prefix = directory_name_prefix_](const Descriptor& root, size_t index) {
        return store_and_read_attributes(root, format_directory_path(prefix, index), *status);
      });
  refresh.sent_size.reset();
  refresh.progressed.notify_all();
  // A node that the kernel has forgotten needs no refresh.
  if (refresh.node->lookup_count == 0) co_return Result<void>{};
  if (!result || has_sent_values(*status, refresh.sent_status)) co_return result;
  co_return make_error(ErrorCode::kUnavailable, "the kernel keeps size={} and mode={:o}",
                       status->stx_size, status->stx_mode);
}

bool AttributeRefresher::answer_own_request(fuse_req_t request, std::string_view name) {
  const auto access = accessor_.find_access(fuse_req_ctx(request)->pid);
  if (!access) return false;
  const uint32_t opcode = context_.session.get_request_header().opcode;
  if (opcode == FUSE_OPEN) {
    fuse_file_info file{};
    file.direct_io = file.keep_cache = 1;
    file.fh = kOwnOpenHandle;
    fuse_reply_open(request, &file);
  } else if (opcode == FUSE_REMOVEXATTR) {
    scope_.spawn(answer_barrier(request, barriers_.at(access->node_id)));
  } else if (name == kFlushedName ||
             context_.session.get_request_header().nodeid == access->node_id) {
    reply_with_flushed_file(request, access->node_id, opcode);
  } else if (opcode == FUSE_GETATTR) {
    const MountNode& node = *context_.nodes.get_node(context_.session.get_request_header().nodeid);
    const struct stat status = to_stat(context_, node.kernel_attributes.get_latest());
    fuse_reply_attr(request, &status, node.handle.inode_id == 0 ? kDirectoryCacheSeconds : 0);
  } else if (name.starts_with(directory_name_prefix_)) {
    reply_with_directory(request, name == directory_name_prefix_
                                      ? kParentDirectoryHandle
                                      : FileHandle{.inode_id = 0, .generation = access->index});
  } else if (opcode == FUSE_MKNOD || name == kVerifiedName) {
    scope_.spawn(answer_refresh(request, refreshes_.at(access->node_id)));
  } else {
    fuse_reply_err(request, ENOENT);
  }
  return true;
}

// mknod(2) locks its directory, so each concurrent call has its own. No inode has the id 0, so the
// cluster refuses the requests of any other thread on it.
void AttributeRefresher::reply_with_directory(fuse_req_t request, FileHandle handle) {
  const FileAttributes attributes{.handle = handle,
                                  .mode = S_IFDIR | S_IWUSR | S_IXUSR,
                                  .uid = fuse_req_ctx(request)->uid,
                                  .gid = fuse_req_ctx(request)->gid,
                                  .link_count = 2};
  MountNode& node = *context_.nodes.add_reference(attributes);
  node.kernel_attributes.record_attributes(attributes, loop_.get_time(), loop_.get_time());
  const fuse_entry_param entry{.ino = node.node_id,
                               .attr = to_stat(context_, attributes),
                               .attr_timeout = kDirectoryCacheSeconds,
                               .entry_timeout = kDirectoryCacheSeconds};
  fuse_reply_entry(request, &entry);
}

// The kernel must ignore these attributes, because a new mtime would make it drop the pages.
void AttributeRefresher::reply_with_flushed_file(fuse_req_t request, fuse_ino_t node_id,
                                                 uint32_t opcode) {
  if (!context_.nodes.find_node_by_id(node_id)) {
    fuse_reply_err(request, ENOENT);
    return;
  }
  MountNode& node = *context_.nodes.get_node(node_id);
  context_.session.discard_earlier_attribute_replies(node_id);
  fuse_entry_param entry{.ino = node_id,
                         .generation = node.get_kernel_generation(),
                         .attr = to_stat(context_, node.kernel_attributes.get_latest())};
  entry.attr.st_size = node.kernel_attributes.get_expected_size();
  if (opcode == FUSE_GETATTR) {
    fuse_reply_attr(request, &entry.attr, 0);
    return;
  }
  ++node.lookup_count;
  fuse_reply_entry(request, &entry);
}

Task<void> AttributeRefresher::answer_refresh(fuse_req_t request,
                                              std::shared_ptr<Refresh> refresh) {
  MountNode& node = *refresh->node;
  // A larger size can have been recorded since the start of the refresh.
  while (refresh->checked_size < node.kernel_attributes.get_expected_size()) {
    refresh->checked_size = node.kernel_attributes.get_expected_size();
    co_await drop_zeroed_pages(node, refresh->checked_size);
  }
  if (node.lookup_count > 0) {
    reply_with_file(request, *refresh);
  } else {
    fuse_reply_err(request, ENOENT);
  }
}

void AttributeRefresher::reply_with_file(fuse_req_t request, Refresh& refresh) {
  MountNode& node = *refresh.node;
  FileAttributes attributes = node.kernel_attributes.get_latest();
  attributes.size = node.kernel_attributes.get_expected_size();
  if (has_pending_link_removal(node)) ++attributes.link_count;
  refresh.has_reached_mount = true;
  refresh.sent_size = attributes.size;
  node.kernel_attributes.add_possible_size(attributes.size);
  refresh.send_time = loop_.get_time();
  refresh.sent_status = to_stat(context_, attributes);
  ++node.lookup_count;
  const fuse_entry_param entry{
      .ino = node.node_id, .generation = node.get_kernel_generation(), .attr = refresh.sent_status};
  fuse_reply_entry(request, &entry);
}

}  // namespace quorumfs
