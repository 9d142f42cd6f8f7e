#include "fuse/immutable/frozen_files.h"

#include <fcntl.h>

#include "client/immutable/writer_registry.h"
#include "fuse/caller/open_calls.h"
#include "fuse/mount_context.h"

namespace quorumfs {
namespace {

// Covers the requests of one system call and of its repetition.
constexpr Duration kRepetitionTimeout = 10s;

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
  const auto repetition = find_repetition(lookup.thread_id, lookup.attributes.handle.inode_id);
  if (!repetition || repetition->truncating_call || !lookup.attributes.has_final_contents())
    return std::nullopt;
  MountNode& node = *context_.nodes.add_node(lookup.attributes, /*is_temporary=*/true);
  context_.nodes.detach_node(node);
  node.lookup_count = 1;
  node.mapping.has_private_pages = node.mapping.has_final_pages = true;
  return NodeSelector::Selection{.node_id = node.node_id, .is_cacheable = false};
}

Task<Result<bool>> FrozenFiles::prepare_repetition(pid_t thread_id, const FileAttributes& file) {
  const std::optional<Repetition> repetition = find_repetition(thread_id, file.handle.inode_id);
  if (!repetition || !file.may_need_recreation()) co_return true;
  if (repetition->truncating_call) {
    // A repetition that has not found the file leaves its record behind.
    const SystemCall call = co_await context_.caller_inspector.read_system_call(thread_id);
    if (call != repetition->truncating_call) co_return true;
  }
  if (!file.is_frozen) {
    WriterRegistry& writers = context_.client.get_writer_registry();
    writers.add_writer(file.handle);
    hold_writer(thread_id, file.handle);
    co_return co_await writers.ensure_registration(file.handle);
  }
  if (!repetition->truncating_call) co_return true;
  const Result<FileHandle> current = co_await recreate_file(thread_id, file.handle);
  if (!has_error(current, ErrorCode::kFileGone)) QFS_CO_RETURN_IF_ERROR(current);
  co_return false;
}

Task<Result<bool>> FrozenFiles::prepare_open(pid_t thread_id, std::shared_ptr<MountNode> node,
                                             int flags) {
  const std::optional<Repetition> repetition = find_repetition(thread_id, node->handle.inode_id);
  const bool is_repetition = repetition && !repetition->truncating_call;
  if (is_repetition) end_repetition(thread_id);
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
  expect_repetition(thread_id, handle.inode_id, std::nullopt);
}

// The recreation waits for the next lookup, because none follows through /proc/self/fd or a file's
// bind mount, and a call that fails must keep the contents.
Task<Result<FileAttributes>> FrozenFiles::finish_truncation(
    pid_t thread_id, const MountNode& node, Task<Result<FileAttributes>> truncation) {
  const std::optional<Repetition> repetition = find_repetition(thread_id, node.handle.inode_id);
  Result<FileAttributes> result = co_await truncation;
  end_repetition(thread_id);
  if (!node.kernel_attributes.get_latest().may_need_recreation() ||
      node.mapping.has_private_pages ||
      (!has_error(result, ErrorCode::kNotPermitted) && !has_error(result, ErrorCode::kFileGone))) {
    co_return result;
  }
  const SystemCall call = co_await context_.caller_inspector.read_system_call(thread_id);
  if (call.number == SystemCall::kUnknown || (repetition && repetition->truncating_call == call))
    co_return result;
  expect_repetition(thread_id, node.handle.inode_id, call);
  co_return make_error(ErrorCode::kFileGone, "the truncation needs the next generation");
}

Task<Result<FileHandle>> FrozenFiles::recreate_file(pid_t thread_id, FileHandle handle) {
  WriterRegistry& writers = context_.client.get_writer_registry();
  QFS_CO_ASSIGN_OR_RETURN(const FileHandle current, co_await writers.recreate_frozen_file(handle));
  hold_writer(thread_id, current);
  co_return current;
}

void FrozenFiles::expect_repetition(pid_t thread_id, InodeId inode_id,
                                    std::optional<SystemCall> truncating_call) {
  const TimePoint now = context_.get_time();
  if (now >= next_sweep_time_) {
    next_sweep_time_ = now + kRepetitionTimeout;
    absl::erase_if(repetitions_,
                   [&](const auto& entry) { return entry.second.time + kRepetitionTimeout < now; });
  }
  repetitions_[thread_id] = {now, inode_id, truncating_call};
}

std::optional<FrozenFiles::Repetition> FrozenFiles::find_repetition(pid_t thread_id,
                                                                    InodeId inode_id) const {
  const auto found = repetitions_.find(thread_id);
  if (found == repetitions_.end() || found->second.inode_id != inode_id ||
      found->second.time + kRepetitionTimeout < context_.get_time()) {
    return std::nullopt;
  }
  return found->second;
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

void FrozenFiles::hold_writer(pid_t thread_id, FileHandle handle) {
  release_writer(thread_id);
  held_writers_[thread_id] = handle;
  scope_.spawn(expire_writer(thread_id, handle));
}

void FrozenFiles::release_writer(pid_t thread_id) {
  if (const auto writer = held_writers_.extract(thread_id))
    context_.client.get_writer_registry().remove_writer(writer.mapped());
}

void FrozenFiles::end_repetition(pid_t thread_id) {
  repetitions_.erase(thread_id);
  release_writer(thread_id);
}

Task<void> FrozenFiles::expire_writer(pid_t thread_id, FileHandle handle) {
  co_await context_.client.get_runtime().sleep_for(kRepetitionTimeout);
  const auto found = held_writers_.find(thread_id);
  if (found != held_writers_.end() && found->second == handle) release_writer(thread_id);
}

void FrozenFiles::resume_timeouts() {
  for (const auto& [thread_id, handle] : held_writers_)
    scope_.spawn(expire_writer(thread_id, handle));
}

}  // namespace quorumfs
