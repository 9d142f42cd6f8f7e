#include "fuse/pages/open_file_updater.h"

#include "client/attribute_conversion.h"
#include "client/overload_retry.h"
#include "client/sessions/file_watcher.h"
#include "client/transient_error.h"
#include "fuse/nodes/attribute_replies.h"

namespace quorumfs {
namespace {

constexpr Duration kUpdatePollInterval = 20ms;
constexpr Duration kMaxWriterDelay = 40ms;
constexpr Duration kHandoverPollInterval = 1ms;
constexpr Duration kRetryDelay = 200ms;

// The kernel ignores attributes during a resize. Of two mounts that resize a file, the one whose
// request extends it at least as far as the other's change, to `end_offset`, does not wait.
bool has_resize(MountContext& context, const MountNode& node, uint64_t end_offset) {
  return std::ranges::any_of(context.requests.pending, [&](const KernelRequest::Link& link) {
    return link.request->may_resize_file(node.handle.inode_id, end_offset);
  });
}

// Returns whether an update can be blocked by a request on pages that waits for another mount.
bool has_waiting_page_request(const MountNode& node) {
  // A page read waits for the buffered writes.
  const std::shared_ptr<WriteBuffer> buffer = node.write_buffer.lock();
  if (buffer && !buffer->is_empty() && node.mapping.accesses.has_page_read()) return true;
  return node.mapping.accesses.has_page_write() || node.mapping.accesses.has_blocked_page_read();
}

// sendfile(2) would return the zeros after `old_size` in the last page, so that page is dropped
// first, unless that exceeds `timeout`.
Task<void> drop_last_page_and_raise_size(MountContext& context, MountNode& node, uint64_t old_size,
                                         Duration timeout) {
  const uint64_t size = node.kernel_attributes.get_expected_size();
  if (old_size < size) {
    // The caller then drops pages too, and must still acknowledge within the watch timeout.
    if (has_resize(context, node, size) || has_waiting_page_request(node)) timeout /= 2;
    PageAccessQueue::Access change(node.mapping.accesses, PageAccessQueue::Kind::kUrgentChange,
                                   {old_size, size});
    co_await run_with_deadline(context.page_invalidator.invalidate_pages(node.node_id, change),
                               context.get_time() + timeout);
  }
  co_await context.attribute_refresher.raise_size(node, size);
}

Task<Result<bool>> confirm_store_order() { co_return true; }

}  // namespace

struct OpenFileUpdater::FileState {
  // As of the last update. The kernel's pages include `attributes.version`.
  FileAttributes attributes;
  bool is_open = true;
  // run_updates() is running while these differ.
  uint64_t change_count = 0;
  uint64_t applied_count = 0;
  // The last change for which `notified_attributes` do not suffice.
  uint64_t queried_change_count = 0;
  // Of the latest notified change. Unlike a query, they do not need an available partition.
  std::optional<FileAttributes> notified_attributes;
  // Of the changes that no update has started to apply.
  RangeSet changed_ranges;
  // The last update dropped only notified ranges, so the pages can be older than `attributes`.
  bool is_partially_updated = false;
  WatchLease lease;
  // `lease.heartbeat_time` at the start of the running update, whose end renews the lease.
  TimePoint pending_renewal_time;
  WaitQueue progressed;
};

class OpenFileUpdater::Watch final : public FileWatcher::Observer {
 public:
  Watch(OpenFileUpdater& updater, const FileAttributes& attributes)
      : updater_(updater), file_(std::make_shared<FileState>(attributes)) {
    file_->lease.renewal_time = updater.context_.get_time();
    updater.lease_keeper_.add_lease(attributes.handle, file_->lease);
  }
  Watch(const Watch&) = delete;
  ~Watch() override {
    file_->is_open = false;
    file_->progressed.notify_all();
    updater_.lease_keeper_.remove_lease(file_->attributes.handle);
    updater_.watches_.erase(file_->attributes.handle);
  }

  FileState& get_file() { return *file_; }
  std::shared_ptr<FileState> share_file() { return file_; }
  void record_change(Range range) { updater_.record_change(file_, range); }

  Task<void> handle_registration(const proto::WatchedFileState& state) override {
    const FileHandle handle = file_->attributes.handle;
    updater_.lease_keeper_.record_registration(handle);
    if (file_->is_partially_updated || state.version() != file_->attributes.version ||
        state.ctime_ns() != file_->attributes.ctime_ns) {
      // A restore may have undone that version.
      if (file_->notified_attributes && file_->notified_attributes->version > state.version()) {
        file_->notified_attributes.reset();
      }
      if (const std::shared_ptr<MountNode> node = updater_.context_.nodes.find_node(handle)) {
        node->mapping.accesses.record_outdated_pages(RangeSet({0, UINT64_MAX}));
      }
      updater_.record_change(file_);
    }
    return updater_.wait_for_update(file_, std::make_shared<uint64_t>(file_->change_count), {},
                                    /*has_attributes=*/false);
  }

  Task<void> handle_change(const proto::WatchNotification& notification) override {
    const std::shared_ptr<MountNode> node =
        updater_.context_.nodes.find_node(file_->attributes.handle);
    const Range range{notification.begin_offset(), notification.end_offset()};
    std::optional<FileAttributes>& notified = file_->notified_attributes;
    const uint64_t version = notification.attributes().version();
    // Only a query can reduce the size, or order two changes of one version.
    const bool needs_query = notification.is_truncation() || version <= file_->attributes.version ||
                             range == Range{0, UINT64_MAX};
    if (notification.has_attributes() && (!notified || version >= notified->version)) {
      notified = to_file_attributes(notification.attributes());
    }
    updater_.record_change(file_, range, needs_query);
    const auto change_count = std::make_shared<uint64_t>(file_->change_count);
    if (notification.is_truncation() && node && node->writer_count > 0) {
      *change_count = UINT64_MAX;
      updater_.tasks_.spawn(updater_.record_change_after_writes(file_, node, change_count));
    }
    return updater_.wait_for_update(file_, change_count, range, notification.has_attributes());
  }

 private:
  OpenFileUpdater& updater_;
  const std::shared_ptr<FileState> file_;
};

OpenFileUpdater::OpenFileUpdater(MountContext& context)
    : context_(context),
      watcher_(std::make_unique<FileWatcher>(context.client)),
      lease_keeper_(context),
      tasks_(context.client.get_runtime()) {
  tasks_.spawn(run_rollback_checks());
}

// The watches refer to this object.
OpenFileUpdater::~OpenFileUpdater() {
  lease_keeper_.release_pause_guard();
  for (auto& [open_handle, file] : context_.open_files) file.watch.reset();
}

Task<Result<std::shared_ptr<void>>> OpenFileUpdater::watch_file(FileAttributes& attributes,
                                                                bool reads_ahead) {
  std::shared_ptr<Watch> watch = watches_[attributes.handle].lock();
  if (!watch) watches_[attributes.handle] = watch = std::make_shared<Watch>(*this, attributes);
  QFS_CO_RETURN_IF_ERROR(co_await watcher_->watch_file(attributes.handle, watch, reads_ahead));
  const FileAttributes& updated = watch->get_file().attributes;
  if (std::tie(updated.version, updated.ctime_ns) >
      std::tie(attributes.version, attributes.ctime_ns))
    attributes = updated;
  co_return watch;
}

OpenFileUpdater::SavedWatch OpenFileUpdater::save_watch(FileHandle handle) const {
  const FileState& file = watches_.at(handle).lock()->get_file();
  const std::shared_ptr<MountNode> node = context_.nodes.find_node(handle);
  return {file.attributes,
          file.is_partially_updated || file.lease.is_expired || file.lease.is_updating ||
              (node && node->kernel_attributes.is_size_inflated()),
          file.lease.renewal_time};
}

std::shared_ptr<void> OpenFileUpdater::restore_watch(const SavedWatch& saved) {
  const FileHandle handle = saved.attributes.handle;
  if (std::shared_ptr<Watch> watch = watches_[handle].lock()) return watch;
  auto watch = std::make_shared<Watch>(*this, saved.attributes);
  watch->get_file().is_partially_updated = saved.needs_update;
  watch->get_file().lease.renewal_time = saved.renewal_time;
  if (const auto node = context_.nodes.find_node(handle); node && node->writer_count == 0)
    node->kernel_attributes.set_has_appender(false);
  watches_[handle] = watch;
  watcher_->add_watch(handle, watch);
  return watch;
}

Task<bool> OpenFileUpdater::verify_cached_pages(const MountNode& node) {
  if (!node.mapping.may_have_cached_pages || node.writer_count == 0 ||
      !watches_.contains(node.handle)) {
    co_return false;
  }
  const std::shared_ptr<Watch> watch = watches_.at(node.handle).lock();
  const FileState& file = watch->get_file();
  if (file.applied_count != file.change_count || file.is_partially_updated ||
      !node.kernel_attributes.is_confirmed(node.kernel_attributes.get_change_count())) {
    co_return false;
  }
  const uint64_t page_version = file.attributes.version;
  // A former leader can answer too, and lack this version.
  const uint64_t known_version = node.kernel_attributes.get_latest().version;
  const Result<proto::WatchedFileState> state = co_await watcher_->fetch_file_state(node.handle);
  const bool is_current = state && state->version() >= known_version;
  co_return is_current && state->last_remote_version() <= page_version;
}

Task<void> OpenFileUpdater::update_after_append(const MountNode& node, uint64_t version,
                                                Deadline deadline) {
  const auto found = watches_.find(node.handle);
  if (found == watches_.end()) co_return;
  const std::shared_ptr<Watch> watch = found->second.lock();
  if (watch->get_file().attributes.version >= version) co_return;
  TaskScope scope(context_.client.get_runtime());
  proto::WatchNotification notification;
  notification.set_end_offset(UINT64_MAX);
  scope.spawn(watch->handle_change(notification));
  co_await scope.join(deadline);
}

void OpenFileUpdater::start_invalidation(FileHandle handle, Range range) {
  if (const auto watch = watches_.find(handle); watch != watches_.end()) {
    watch->second.lock()->record_change(range);
  }
}

Task<void> OpenFileUpdater::update_attributes(FileHandle handle, Deadline deadline) {
  const auto watch = watches_.find(handle);
  if (watch == watches_.end()) co_return;
  const std::shared_ptr<FileState> file = watch->second.lock()->share_file();
  record_change(file, {});
  const uint64_t change_count = file->change_count;
  co_await file->progressed.wait_until(
      [&] { return file->applied_count >= change_count || !file->is_open; }, deadline);
}

void OpenFileUpdater::start_page_removal(const MountNode& node, Range range) {
  tasks_.spawn(remove_pages(context_.nodes.get_node(node.node_id), range));
}

Task<void> OpenFileUpdater::remove_pages(std::shared_ptr<MountNode> node, Range range) {
  std::ignore = co_await context_.page_invalidator.invalidate_ranges(
      node->node_id, node->mapping.accesses, RangeSet(range));
}

void OpenFileUpdater::record_kernel_size(MountNode& node, uint64_t size) {
  node.mapping.accesses.record_end_of_file(size);
  if (node.mapping.shared_pages.record_kernel_size(size))
    start_invalidation(node.handle, {size, size + 1});
}

void OpenFileUpdater::update_pause_guard(const MountNode& node) {
  if (watches_.contains(node.handle)) lease_keeper_.update_pause_guard(node.handle);
}

std::function<Task<Result<bool>>()> OpenFileUpdater::make_store_order_check(const MountNode& node,
                                                                            Range pages) {
  const auto watch = watches_.find(node.handle);
  if (watch == watches_.end()) return nullptr;
  const WatchLease& lease = watch->second.lock()->get_file().lease;
  if (context_.get_time() < lease.renewal_time + lease_keeper_.get_watch_timeout(node.handle))
    return confirm_store_order;
  if (node.mapping.accesses.has_outdated_page(pages)) return nullptr;
  return std::bind_front(&OpenFileUpdater::verify_registration, this, node.handle,
                         lease.registration_id);
}

Task<Result<bool>> OpenFileUpdater::verify_registration(FileHandle handle,
                                                        uint64_t registration_id) {
  QFS_CO_ASSIGN_OR_RETURN(const uint64_t current_id, co_await lease_keeper_.fetch_registration_id(
                                                         get_inode_partition(handle.inode_id)));
  co_return current_id == registration_id;
}

void OpenFileUpdater::record_change(const std::shared_ptr<FileState>& file, Range range,
                                    bool needs_query) {
  if (file->change_count == file->applied_count) tasks_.spawn(run_updates(file));
  ++file->change_count;
  file->lease.is_updating = true;
  if (needs_query) file->queried_change_count = file->change_count;
  file->changed_ranges.add(range);
  file->progressed.notify_all();
}

// A write that was committed before a truncation raises the kernel's size whenever its caller next
// runs. The wait is not part of an update, because the write can wait for another mount, and that
// mount's write for an update.
Task<void> OpenFileUpdater::record_change_after_writes(std::shared_ptr<FileState> file,
                                                       std::shared_ptr<MountNode> node,
                                                       std::shared_ptr<uint64_t> change_count) {
  co_await context_.attribute_refresher.wait_for_inode_lock(node, context_.get_time());
  node->kernel_attributes.record_change();
  record_change(file);
  *change_count = file->change_count;
}

Task<void> OpenFileUpdater::wait_for_update(std::shared_ptr<FileState> file,
                                            std::shared_ptr<const uint64_t> change_count,
                                            Range range, bool has_attributes) {
  const FileHandle handle = file->attributes.handle;
  const auto is_updated = [&] { return file->applied_count >= *change_count || !file->is_open; };
  bool is_size_raised = false;
  while (!co_await file->progressed.wait_until(is_updated,
                                               context_.get_time() + kUpdatePollInterval)) {
    const std::shared_ptr<MountNode> node = context_.nodes.find_node(handle);
    if (!node) continue;
    // AIO and io_uring reads need only a size that is not too small.
    if (!is_size_raised) {
      is_size_raised = (co_await load_attributes(*file, !has_attributes)).has_value();
      if (is_size_raised)
        co_await drop_last_page_and_raise_size(context_, *node, file->attributes.size,
                                               lease_keeper_.get_watch_timeout(handle) / 2);
    }
    const bool is_resizing = has_resize(context_, *node, range.end);
    if (!is_resizing && !has_waiting_page_request(*node)) continue;
    // Unlike the update, this waits for no commit. During a truncation, it can wait for dirty
    // pages.
    PageAccessQueue::Access change(node->mapping.accesses, PageAccessQueue::Kind::kUrgentChange,
                                   range);
    const Duration timeout =
        is_resizing ? kUpdatePollInterval : lease_keeper_.get_watch_timeout(handle) / 2;
    co_await run_with_deadline(context_.page_invalidator.invalidate_pages(node->node_id, change),
                               context_.get_time() + timeout);
    if (const RangeSet pages = change.get_remaining_pages(); !pages.empty()) {
      node->mapping.accesses.record_outdated_pages(pages);
      file->lease.renewal_time = file->pending_renewal_time = {};
    }
    break;
  }
  // The writer's next change of those pages would make their page writes start again.
  if (const std::shared_ptr<MountNode> node = context_.nodes.find_node(handle))
    co_await node->mapping.accesses.wait_for_page_writes(range,
                                                         context_.get_time() + kMaxWriterDelay);
}

Task<void> OpenFileUpdater::run_rollback_checks() {
  ClusterView& cluster_view = context_.client.get_cluster_view();
  for (Epoch epoch = 0;;) {
    co_await cluster_view.get_change_queue().wait_until([&] {
      return cluster_view.get_map() && cluster_view.get_map()->rollback_epoch() != epoch;
    });
    epoch = cluster_view.get_map()->rollback_epoch();
    context_.frozen_files.detach_nodes_after_rollback();
    std::set<std::shared_ptr<MountNode>> nodes;
    for (const auto& [open_handle, file] : context_.open_files) {
      if (file.node->precedes_rollback && nodes.insert(file.node).second)
        tasks_.spawn(verify_final_pages(file.node));
    }
  }
}

Task<void> OpenFileUpdater::verify_final_pages(std::shared_ptr<MountNode> node) {
  const FileAttributes cached = node->kernel_attributes.get_latest();
  const Result<FileAttributes> current = co_await retry_operation(
      context_.client.get_runtime(), [&] { return context_.client.get_attributes(node->handle); },
      [&](const Error& error) { return is_transient_error(error) && node->open_count > 0; });
  // The readers of a file that is gone keep its contents.
  if (!current ||
      (current->has_final_contents() && std::tie(current->version, current->mtime_ns) ==
                                            std::tie(cached.version, cached.mtime_ns))) {
    co_return;
  }
  node->mapping.accesses.refuse_page_reads();
  co_await remove_pages(node, {0, UINT64_MAX});
}

Task<void> OpenFileUpdater::run_updates(std::shared_ptr<FileState> file) {
  Runtime& runtime = context_.client.get_runtime();
  while (file->applied_count < file->change_count) {
    if (!file->is_open || context_.lifecycle.is_stopping) co_return;
    // Otherwise the changes of other clients could prevent a handover for ever.
    if (context_.lifecycle.is_awaiting_own_calls) {
      co_await runtime.sleep_for(kHandoverPollInterval);
      continue;
    }
    const uint64_t change_count = file->change_count;
    const RangeSet changed_ranges = std::exchange(file->changed_ranges, {});
    WatchLease& lease = file->lease;
    file->pending_renewal_time = lease.heartbeat_time;
    if (is_transient_failure(co_await update_kernel(*file, changed_ranges))) {
      file->changed_ranges.add(changed_ranges);
      co_await runtime.sleep_for(runtime.add_jitter(kRetryDelay));
      continue;
    }
    file->applied_count = change_count;
    lease.is_updating = change_count != file->change_count;
    lease.renewal_time = std::max(
        lease.renewal_time, lease.is_updating ? file->pending_renewal_time : lease.heartbeat_time);
    file->progressed.notify_all();
  }
}

Task<Result<FileAttributes>> OpenFileUpdater::load_attributes(const FileState& file,
                                                              bool needs_query) {
  const FileHandle handle = file.attributes.handle;
  // A notification can lack any write of this mount, so it counts as requested before them.
  TimePoint request_time;
  FileAttributes attributes;
  if (needs_query || !file.notified_attributes) {
    // It does not wait for buffered writes, because two mounts must not wait for each other's.
    request_time = context_.get_time();
    QFS_CO_ASSIGN_OR_RETURN(attributes, co_await context_.client.get_attributes(handle));
  } else {
    attributes = *file.notified_attributes;
  }
  if (const std::shared_ptr<MountNode> node = context_.nodes.find_node(handle)) {
    record_attributes(context_, *node, attributes, request_time);
    // Another client's write can end at or below the end of a local one, and so record no change.
    node->kernel_attributes.record_extending_writes();
  }
  co_return attributes;
}

Task<Result<void>> OpenFileUpdater::update_kernel(FileState& file, RangeSet changed_ranges) {
  QFS_CO_ASSIGN_OR_RETURN(
      const FileAttributes attributes,
      co_await load_attributes(file, file.queried_change_count > file.applied_count));
  const std::shared_ptr<MountNode> node = context_.nodes.find_node(file.attributes.handle);
  if (!node) {
    // The reply to the creation passes them to the kernel.
    file.attributes = attributes;
    co_return Result<void>{};
  }
  if (!file.is_open) co_return Result<void>{};
  AttributeRefresher& refresher = context_.attribute_refresher;
  if (changed_ranges.contains({0, UINT64_MAX})) {
    if (node->mapping.may_have_cached_pages &&
        (file.is_partially_updated || attributes.version != file.attributes.version)) {
      // Without an open, each dirty page would be a separate commit.
      QFS_CO_RETURN_IF_ERROR(co_await refresher.discard_cached_pages(node, node->writer_count > 0));
    }
    file.is_partially_updated = false;
  } else {
    file.is_partially_updated |=
        !changed_ranges.empty() || attributes.version != file.attributes.version;
    QFS_CO_RETURN_IF_ERROR(co_await context_.page_invalidator.invalidate_ranges(
        node->node_id, node->mapping.accesses, std::move(changed_ranges)));
  }
  // The leader may not await the next change, so only the end of the expiry restores the size.
  if (!file.lease.is_expired || !node->kernel_attributes.is_size_inflated())
    QFS_CO_RETURN_IF_ERROR(co_await refresher.refresh_attributes(node));
  update_pause_guard(*node);
  file.attributes = attributes;
  co_return Result<void>{};
}

}  // namespace quorumfs
