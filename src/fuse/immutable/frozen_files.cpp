#include "fuse/immutable/frozen_files.h"

#include <fcntl.h>

#include "client/immutable/writer_registry.h"
#include "fuse/caller/open_calls.h"
#include "fuse/mount_context.h"

namespace quorumfs {
namespace {

// Covers the requests of one system call and of its repetition.
constexpr Duration kRepetitionTimeout = 10s;
// Beyond this count, the states of threads without a request in one kRepetitionTimeout are removed.
constexpr size_t kMaxIdleThreadCount = 16384;

}  // namespace

void FrozenFiles::detach_nodes_after_rollback() {
  const Epoch rollback_epoch = context_.client.get_cluster_view().get_map()->rollback_epoch();
  if (std::exchange(rollback_epoch_, rollback_epoch) == rollback_epoch) return;
  for (const std::shared_ptr<MountNode>& node : context_.nodes.list_attached_nodes()) {
    const FileAttributes& attributes = node->kernel_attributes.get_latest();
    if (!attributes.is_frozen && !attributes.is_immutable && !node->mapping.has_final_pages)
      continue;
    context_.nodes.detach_node(*node);
    node->precedes_rollback = true;
    node->mapping.has_final_pages = false;
  }
}

std::optional<NodeSelector::Selection> FrozenFiles::select_private_node(
    const NodeSelector::Lookup& lookup) {
  const auto thread = threads_.find(lookup.thread_id);
  if (thread == threads_.end() || thread->second.private_file != lookup.attributes.handle ||
      !lookup.attributes.has_final_contents()) {
    return std::nullopt;
  }
  MountNode& node = *context_.nodes.add_node(lookup.attributes);
  context_.nodes.detach_node(node);
  node.lookup_count = 1;
  node.mapping.has_private_pages = node.mapping.has_final_pages = true;
  return NodeSelector::Selection{.node_id = node.node_id, .is_cacheable = false};
}

void FrozenFiles::record_lookup(const NodeSelector::Lookup& lookup, fuse_ino_t node_id) {
  if (!lookup.attributes.may_need_recreation()) return;
  ThreadState& thread = get_thread_state(lookup.thread_id);
  thread.node_id = node_id;
  thread.entry = lookup.entry;
  thread.is_opened = false;
}

Task<Result<bool>> FrozenFiles::prepare_open(pid_t thread_id, std::shared_ptr<MountNode> node,
                                             int flags) {
  bool is_repetition = false;
  if (const auto thread = threads_.find(thread_id); thread != threads_.end()) {
    if (std::exchange(thread->second.is_opened, true)) thread->second.node_id = 0;
    is_repetition = std::exchange(thread->second.private_file, {}) == node->handle;
  }
  detach_nodes_after_rollback();
  if (node->precedes_rollback) {
    co_return make_error(ErrorCode::kFileGone, "the node precedes a restore or recovery");
  }
  if (node->mapping.has_private_pages) co_return true;
  if (!node->kernel_attributes.get_latest().has_final_contents()) {
    // A lookup can show a restore before the cluster map does.
    node->mapping.has_final_pages = false;
    co_return false;
  }
  if ((flags & O_ACCMODE) == O_RDONLY) co_return co_await verify_pages(node);
  if ((flags & O_ACCMODE) != O_RDWR) co_return true;

  // mmap(2) sends no request, so nothing else keeps a store from changing the pages of all readers.
  const std::optional<uint64_t> call_flags =
      co_await read_open_flags(context_.caller_inspector, thread_id);
  // The truncation of this node fails, so the program never gets this descriptor.
  if (call_flags.value_or(0) & O_TRUNC) co_return true;
  if (is_repetition) {
    co_return make_error(ErrorCode::kNotPermitted, "O_RDWR needs a name of the frozen file");
  }
  request_private_node(thread_id, node->handle);
  co_return make_error(ErrorCode::kFileGone, "O_RDWR needs a private node");
}

void FrozenFiles::request_private_node(pid_t thread_id, FileHandle handle) {
  get_thread_state(thread_id).private_file = handle;
}

Task<Result<void>> FrozenFiles::prepare_truncation(pid_t thread_id, const MountNode& node) {
  std::optional<Recreation> recreation;
  if (recreations_.contains(thread_id)) recreation = recreations_.at(thread_id);
  end_recreation(thread_id);
  const auto thread = threads_.extract(thread_id);
  WriterRegistry& writers = context_.client.get_writer_registry();
  if (!node.kernel_attributes.get_latest().may_need_recreation() ||
      writers.is_registered(node.handle)) {
    co_return {};
  }
  // In these cases no further lookup would follow. The truncation of a frozen file is then refused.
  if (!thread || node.mapping.has_private_pages || thread.mapped().node_id != node.node_id ||
      (recreation && recreation->entry == thread.mapped().entry)) {
    co_return {};
  }
  if (co_await has_descriptor_path(context_.caller_inspector, thread_id)) co_return {};

  const Result<FileHandle> current =
      co_await recreate_file(thread_id, node.handle, thread.mapped().entry);
  if (has_error(current, ErrorCode::kFileGone)) co_return {};
  QFS_CO_RETURN_IF_ERROR(current);
  if (*current != node.handle)
    co_return make_error(ErrorCode::kFileGone, "the frozen file was recreated");
  end_recreation(thread_id);
  co_return {};
}

Task<Result<FileHandle>> FrozenFiles::recreate_file(pid_t thread_id, FileHandle handle,
                                                    EntryKey entry) {
  QFS_CO_ASSIGN_OR_RETURN(
      const FileHandle current,
      co_await context_.client.get_writer_registry().recreate_frozen_file(handle));
  end_recreation(thread_id);
  recreations_[thread_id] = {current, entry};
  scope_.spawn(expire_recreation(thread_id, current));
  co_return current;
}

FrozenFiles::ThreadState& FrozenFiles::get_thread_state(pid_t thread_id) {
  const TimePoint now = context_.get_time();
  if (threads_.size() > kMaxIdleThreadCount && now >= next_sweep_time_) {
    next_sweep_time_ = now + kRepetitionTimeout;
    absl::erase_if(threads_,
                   [&](const auto& entry) { return entry.second.time + kRepetitionTimeout < now; });
  }
  ThreadState& thread = threads_[thread_id];
  thread.time = now;
  return thread;
}

// Pages from before the freeze can be outdated, and an earlier writer can still change them.
Task<bool> FrozenFiles::verify_pages(std::shared_ptr<MountNode> node) {
  if (node->mapping.has_final_pages) co_return true;
  if (node->writer_count > 0) co_return false;
  AttributeRefresher& refresher = context_.attribute_refresher;
  if (node->mapping.may_have_cached_pages) {
    if (!co_await refresher.discard_cached_pages(node, /*may_open_file=*/false)) co_return false;
  }
  const uint64_t change_count = node->kernel_attributes.get_change_count();
  std::ignore = co_await refresher.refresh_attributes(node);
  node->mapping.has_final_pages |= node->writer_count == 0 && !node->precedes_rollback &&
                                   node->kernel_attributes.is_confirmed(change_count);
  co_return node->mapping.has_final_pages;
}

void FrozenFiles::end_recreation(pid_t thread_id) {
  if (const auto recreation = recreations_.extract(thread_id))
    context_.client.get_writer_registry().remove_writer(recreation.mapped().handle);
}

Task<void> FrozenFiles::expire_recreation(pid_t thread_id, FileHandle handle) {
  co_await context_.client.get_runtime().sleep_for(kRepetitionTimeout);
  const auto found = recreations_.find(thread_id);
  if (found != recreations_.end() && found->second.handle == handle) end_recreation(thread_id);
}

}  // namespace quorumfs
