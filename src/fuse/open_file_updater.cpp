#include "fuse/open_file_updater.h"

#include "client/file_watcher.h"
#include "fuse/attribute_replies.h"
#include "fuse/link_removal.h"

namespace quorumfs {
namespace {

// An update writes the dirty pages, which another mount with dirty pages would answer with its own
// update. So once a page write overlaps an update, those for overwrites are this far apart, and no
// writer waits for them.
constexpr Duration kMappedUpdateInterval = 5s;
constexpr Duration kResizePollInterval = 20ms;
constexpr Duration kRetryDelay = 200ms;

bool has_pending_resize(MountContext& context, InodeId inode_id, uint64_t min_end_offset) {
  return std::ranges::any_of(context.pending_requests, [&](const KernelRequest::Link& link) {
    return link.request->may_resize_file(inode_id, min_end_offset);
  });
}

}  // namespace

struct OpenFileUpdater::FileState {
  void defer_overlapping_update(TimePoint now) {
    if (page_write.expired() || applied_count == change_count) return;
    deferral_end_time = now + kMappedUpdateInterval;
    progressed.notify_all();
  }

  // As of the last update. The kernel's pages include `attributes.version`.
  FileAttributes attributes;
  bool is_open = true;
  // run_updates() is running while these differ.
  uint64_t change_count = 0;
  uint64_t applied_count = 0;
  // The last notified change that was not an overwrite within the size.
  uint64_t undeferrable_count = 0;
  TimePoint deferral_end_time;
  // Alive while a page write is in progress.
  std::weak_ptr<void> page_write;
  WaitQueue progressed;
};

class OpenFileUpdater::Watch final : public FileWatcher::Observer {
 public:
  Watch(OpenFileUpdater& updater, const FileAttributes& attributes)
      : updater_(updater), file_(std::make_shared<FileState>(attributes)) {}
  Watch(const Watch&) = delete;
  ~Watch() override {
    file_->is_open = false;
    file_->progressed.notify_all();
    updater_.watches_.erase(file_->attributes.handle);
  }

  FileState& get_file() { return *file_; }

  Task<void> handle_registration(const proto::WatchedFileState& state) override {
    if (state.has_write_lease() || state.version() != file_->attributes.version ||
        state.ctime_ns() != file_->attributes.ctime_ns) {
      // A timeout during a page write causes a registration, which must not end the deferral.
      updater_.record_change(file_, true);
    }
    return wait_for_update(updater_.context_, file_,
                           std::make_shared<uint64_t>(file_->change_count), 0);
  }

  Task<void> handle_change(const proto::WatchNotification& notification) override {
    const std::shared_ptr<MountNode> node =
        updater_.context_.nodes.find_node(file_->attributes.handle);
    const uint64_t size =
        node ? std::min(file_->attributes.size, node->kernel_attributes.get_expected_size()) : 0;
    updater_.record_change(file_, notification.end_offset() <= size);
    const auto change_count = std::make_shared<uint64_t>(file_->change_count);
    if (notification.is_truncation() && node && node->writer_count > 0) {
      *change_count = UINT64_MAX;
      updater_.tasks_.spawn(updater_.record_change_after_writes(file_, node, change_count));
    }
    return wait_for_update(updater_.context_, file_, change_count, notification.end_offset());
  }

 private:
  static Task<void> wait_for_update(MountContext& context, std::shared_ptr<FileState> file,
                                    std::shared_ptr<const uint64_t> change_count,
                                    uint64_t end_offset) {
    const auto may_acknowledge = [&] {
      return file->applied_count >= *change_count || !file->is_open ||
             (file->applied_count >= file->undeferrable_count &&
              context.get_time() < file->deferral_end_time && *change_count != UINT64_MAX);
    };
    while (!co_await file->progressed.wait_until(may_acknowledge,
                                                 context.get_time() + kResizePollInterval)) {
      // The kernel ignores the update until that request ends, which may wait for the other mount.
      // So one of the two must not wait: the one whose request extends the file at least as far.
      if (has_pending_resize(context, file->attributes.handle.inode_id, end_offset)) co_return;
      // The update writes the dirty pages, and that write may wait for the other mount too.
      if (!file->page_write.expired()) co_return;
    }
  }

  OpenFileUpdater& updater_;
  const std::shared_ptr<FileState> file_;
};

OpenFileUpdater::OpenFileUpdater(MountContext& context)
    : context_(context),
      watcher_(std::make_unique<FileWatcher>(context.client.get_rpc_client(),
                                             context.client.get_metadata_session())),
      tasks_(context.client.get_runtime()) {}

// The watches refer to this object.
OpenFileUpdater::~OpenFileUpdater() {
  for (auto& [open_handle, file] : context_.open_files) file.watch.reset();
}

Task<std::shared_ptr<void>> OpenFileUpdater::watch_file(FileAttributes& attributes) {
  std::shared_ptr<Watch> watch = watches_[attributes.handle].lock();
  if (!watch) watches_[attributes.handle] = watch = std::make_shared<Watch>(*this, attributes);
  co_await watcher_->watch_file(attributes.handle, watch);
  const FileAttributes& updated = watch->get_file().attributes;
  if (std::tie(updated.version, updated.ctime_ns) >
      std::tie(attributes.version, attributes.ctime_ns))
    attributes = updated;
  co_return watch;
}

bool OpenFileUpdater::should_keep_pages(const MountNode& node) const {
  if (!node.may_have_cached_pages || node.writer_count == 0) return false;
  const auto watch = watches_.find(node.handle);
  if (watch == watches_.end()) return false;
  const FileState& file = watch->second.lock()->get_file();
  return file.applied_count == file.change_count &&
         node.kernel_attributes.is_confirmed(node.kernel_attributes.get_change_count());
}

Task<bool> OpenFileUpdater::verify_cached_pages(const MountNode& node) {
  if (!should_keep_pages(node)) co_return false;
  const std::shared_ptr<Watch> watch = watches_.at(node.handle).lock();
  // A former leader can answer too, and lack this version.
  const uint64_t known_version = node.kernel_attributes.get_latest().version;
  const Result<proto::WatchedFileState> state = co_await watcher_->fetch_file_state(node.handle);
  const bool is_current = state && !state->has_write_lease() && state->version() >= known_version;
  co_return is_current && state->last_remote_version() <= watch->get_file().attributes.version;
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

void OpenFileUpdater::protect_pages(const MountNode& node) {
  if (should_keep_pages(node)) context_.session.discard_earlier_attribute_replies(node.node_id);
}

std::shared_ptr<void> OpenFileUpdater::record_page_write(FileHandle handle) {
  const auto watch = watches_.find(handle);
  if (watch == watches_.end()) return nullptr;
  FileState& file = watch->second.lock()->get_file();
  std::shared_ptr<void> page_write = file.page_write.lock();
  if (!page_write) file.page_write = page_write = std::make_shared<bool>();
  file.defer_overlapping_update(context_.get_time());
  return page_write;
}

void OpenFileUpdater::record_change(const std::shared_ptr<FileState>& file, bool is_deferrable) {
  if (file->change_count == file->applied_count) tasks_.spawn(run_updates(file));
  ++file->change_count;
  if (!is_deferrable) file->undeferrable_count = file->change_count;
  file->defer_overlapping_update(context_.get_time());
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

Task<void> OpenFileUpdater::run_updates(std::shared_ptr<FileState> file) {
  Runtime& runtime = context_.client.get_runtime();
  while (file->applied_count < file->change_count) {
    co_await file->progressed.wait_until(
        [&] {
          return file->applied_count < file->undeferrable_count ||
                 runtime.get_time() >= file->deferral_end_time;
        },
        file->deferral_end_time);
    if (!file->is_open || context_.is_stopping) co_return;
    const uint64_t change_count = file->change_count;
    if (is_transient_failure(co_await update_kernel(*file))) {
      co_await runtime.sleep_for(runtime.add_jitter(kRetryDelay));
      continue;
    }
    file->applied_count = change_count;
    file->progressed.notify_all();
  }
}

Task<Result<void>> OpenFileUpdater::update_kernel(FileState& file) {
  const FileHandle handle = file.attributes.handle;
  std::shared_ptr<MountNode> node = context_.nodes.find_node(handle);
  // Two mounts must not wait for each other's buffered writes. The result may lack those, so it
  // counts as requested before them.
  const std::shared_ptr<WriteBuffer> buffer = node ? node->write_buffer.lock() : nullptr;
  const TimePoint request_time = buffer && !buffer->is_empty() ? TimePoint() : context_.get_time();
  QFS_CO_ASSIGN_OR_RETURN(const FileAttributes attributes,
                          co_await context_.client.get_attributes(handle));
  node = context_.nodes.find_node(handle);
  if (!node) {
    // The reply to the creation passes them to the kernel.
    file.attributes = attributes;
    co_return Result<void>{};
  }
  if (!file.is_open) co_return Result<void>{};
  co_await wait_for_link_removal(context_, *node, attributes);
  record_attributes(context_, *node, attributes, request_time);
  AttributeRefresher& refresher = context_.attribute_refresher;
  if (node->may_have_cached_pages && attributes.version != file.attributes.version) {
    // Without an open, each dirty page would be a separate commit.
    QFS_CO_RETURN_IF_ERROR(co_await refresher.discard_cached_pages(node, node->writer_count > 0));
  }
  QFS_CO_RETURN_IF_ERROR(co_await refresher.refresh_attributes(node));
  file.attributes = attributes;
  co_return Result<void>{};
}

}  // namespace quorumfs
