// Requests that find, add, remove or move directory entries.
#include <cstdio>

#include "client/file_reader.h"
#include "client/immutable/published_tree_cache.h"
#include "client/immutable/writer_registry.h"
#include "fuse/caller/open_calls.h"
#include "fuse/caller/path_calls.h"
#include "fuse/caller/rename_paths.h"
#include "fuse/mount_context.h"
#include "fuse/nodes/attribute_replies.h"
#include "fuse/nodes/checked_removal.h"
#include "fuse/nodes/link_removal.h"
#include "fuse/snapshots/snapshot_requests.h"

namespace quorumfs {
namespace {

// A faster lookup was answered from a read lease, which can answer the getattr after it too.
constexpr Duration kMinRequestDuration = 50us;
constexpr Duration kMaxFreezeWaitTime = 1s;

Task<Result<NodeSelector::Selection>> select_node(KernelRequest& request, EntryKey entry,
                                                  const std::string& name,
                                                  const FileAttributes& attributes) {
  MountContext& context = request.get_context();
  NodeSelector& selector = context.node_selector;
  const NodeSelector::Lookup lookup{request.get_caller().pid, entry, attributes,
                                    context.get_time()};
  QFS_CO_ASSIGN_OR_RETURN(const std::optional<NodeSelector::Selection> reserved,
                          co_await context.frozen_files.get_reservations().select_node(lookup));
  if (reserved) co_return *reserved;
  if (const auto directory = context.directory_relocator.find_directory(lookup.thread_id);
      directory && directory->handle == attributes.handle) {
    co_return selector.offer_move(lookup, *directory);
  }
  const std::optional<SystemCall> removal_call =
      attributes.is_directory() ? selector.find_repeated_removal(lookup) : std::nullopt;
  // The kernel repeats a call only once, so this one must not depend on its lookup.
  if (removal_call &&
      removal_call == co_await context.caller_inspector.read_system_call(lookup.thread_id)) {
    co_return selector.select_private_directory(lookup);
  }
  if (!selector.may_have_other_name(lookup)) {
    co_return selector.select_node(lookup);
  }

  const SystemCall call = co_await context.caller_inspector.read_system_call(lookup.thread_id);
  if (!call.is_inspectable) co_return make_inspection_error(lookup.thread_id);
  // The kernel does not repeat a creation if it cannot move the dentry of its last component.
  if (selector.needs_move(lookup) &&
      co_await read_created_name(context.caller_inspector, call) == name) {
    co_return selector.select_private_directory(lookup);
  }
  const std::optional<uint64_t> rename_flags = find_rename_flags(call);
  if (rename_flags && attributes.is_directory()) {
    // A second kernel inode would not share the directory's locks, watches and working directories.
    const RenameRole role = co_await read_rename_role(context.caller_inspector, call, name);
    const std::shared_ptr<MountNode> node = context.nodes.find_node(attributes.handle, entry);
    const bool keeps_parent =
        node && !node->dentry.offered_entry && node->dentry.key.parent_id == entry.parent_id;
    // A rename between two directories holds the mutex that the move of a dentry needs.
    if (role == RenameRole::kAncestor || role == RenameRole::kSourceInTargetDirectory ||
        (role == RenameRole::kSource && keeps_parent)) {
      co_return selector.select_node(lookup);
    }
  }
  const bool has_one_name = attributes.is_directory() || attributes.link_count == 1;
  if (rename_flags == RENAME_NOREPLACE && has_one_name && selector.report_other_name(lookup)) {
    // The kernel would give EEXIST. It now repeats both lookups.
    co_return make_error(ErrorCode::kFileGone, "the inode was renamed during a rename");
  }
  // io_uring runs every rename on a worker.
  const bool may_be_rename = call.number == SystemCall::kRingWorker;
  co_return rename_flags || may_be_rename ? selector.select_new_node(lookup)
                                          : selector.select_node(lookup);
}

// close(2) does not wait for the freeze, but the next open on this mount should find it applied.
Task<void> wait_for_freeze(MountContext& context, EntryKey entry) {
  WriterRegistry& writers = context.client.get_writer_registry();
  const std::shared_ptr<MountNode> node = context.nodes.find_node_at_entry(entry);
  if (!node || !writers.has_pending_release(node->handle)) co_return;
  co_await run_with_deadline(writers.wait_for_release(node->handle),
                             context.get_time() + kMaxFreezeWaitTime);
}

// Only a published directory gives a result without attributes.
Task<Result<PublishedEntry>> fetch_entry(KernelRequest& request, fuse_ino_t parent,
                                         const std::string& name) {
  MountContext& context = request.get_context();
  const std::shared_ptr<MountNode> directory = context.nodes.get_node(parent);
  if (PublishedTreeCache* cache = find_published_tree_cache(context, *directory)) {
    Result<PublishedEntry> entry = co_await cache->look_up_entry(directory->handle.inode_id, name);
    if (entry && entry->attributes) {
      context.client.get_file_reader().get_sequence_prefetcher().record_entry(
          directory->handle.inode_id, name, *entry->attributes);
    }
    if (!has_error(entry, ErrorCode::kFileGone)) co_return entry;
    // The client still finds the directories that the removal of the tree has kept.
    auto remaining = co_await context.client.look_up_entry(directory->handle.inode_id, name);
    if (!remaining || !remaining->is_directory()) co_return entry;
    co_return PublishedEntry{.attributes = std::move(*remaining)};
  }
  co_await wait_for_freeze(context, {parent, name});
  QFS_CO_ASSIGN_OR_RETURN(
      FileAttributes attributes,
      co_await context.frozen_file_updates.look_up_entry(request.get_caller().pid, parent, name));
  co_return PublishedEntry{.attributes = std::move(attributes)};
}

// Returns whether the kernel follows a negative reply with an exclusive CREATE, for which the
// partition checks the name.
Task<bool> precedes_exclusive_creation(KernelRequest& request, fuse_ino_t parent) {
  MountContext& context = request.get_context();
  MountNode& directory = *context.nodes.get_node(parent);
  const FileAttributes& attributes = directory.kernel_attributes.get_latest();
  const fuse_ctx& caller = request.get_caller();
  // Without write permission, the kernel would give EACCES instead of EEXIST.
  if (!directory.creation_predictor.record_lookup(caller.uid) || attributes.is_immutable ||
      !is_open_certainly_permitted(caller, attributes, O_WRONLY)) {
    co_return false;
  }
  co_return co_await is_lookup_of_exclusive_creation(context.caller_inspector, caller.pid);
}

// Sets only the call and its path. `call` may still be unknown. See find_resolved_name().
Task<std::optional<NodeSelector::ChangeLookup>> read_change_lookup(KernelRequest& request,
                                                                   const FileAttributes& file,
                                                                   SystemCall call) {
  if (file.is_directory() || file.is_immutable) co_return std::nullopt;
  CallerInspector& inspector = request.get_context().caller_inspector;
  if (call.number == SystemCall::kUnknown)
    call = co_await inspector.read_system_call(request.get_caller().pid);
  std::string path = co_await read_changed_path(inspector, call);
  if (path.empty()) co_return std::nullopt;
  co_return NodeSelector::ChangeLookup{.call = call, .path = std::move(path)};
}

KernelRequest::Handler look_up_entry(KernelRequest& request, fuse_ino_t parent, std::string name) {
  MountContext& context = request.get_context();
  TimePoint request_time = context.get_time();
  const InodeId directory_id = context.nodes.get_inode_id(parent);
  // The record of a repeated open that has failed ends with the next other call on that name.
  decltype(context.repetitions.stale_opens)::node_type stale_open;
  if (const auto found = context.repetitions.stale_opens.find(request.get_caller().pid);
      found != context.repetitions.stale_opens.end() &&
      found->second.entry == EntryKey(parent, name)) {
    stale_open = context.repetitions.stale_opens.extract(found);
    if (co_await is_truncating_call(context.caller_inspector, request.get_caller().pid) == false)
      stale_open = {};
  }
  if (name != kSnapshotDirectoryName && co_await precedes_exclusive_creation(request, parent)) {
    co_return send_entry(request, {});
  }
  Result<PublishedEntry> fetched = co_await fetch_entry(request, parent, name);
  if (has_error(fetched, ErrorCode::kNotFound)) {
    if (auto listed = find_listed_entry(context, request.get_caller().pid, parent, name)) {
      fetched = PublishedEntry{.attributes = std::move(listed->first)};
      request_time = listed->second;
    }
  }
  if (fetched ? !fetched->attributes : fetched.error().code == ErrorCode::kNotFound) {
    context.node_selector.record_absent_entry(request.get_caller().pid, {parent, name},
                                              context.get_time());
    if (name == kSnapshotDirectoryName)
      co_return co_await reply_with_snapshot_directory(request, parent);
    // A second lookup follows a failed revalidation.
    if (stale_open) context.repetitions.stale_opens.insert(std::exchange(stale_open, {}));
  }
  QFS_CO_ASSIGN_OR_RETURN(PublishedEntry found, std::move(fetched));
  if (!found.attributes) {
    const Duration timeout = std::max<Duration>(found.expiry_time - context.get_time(), 0s);
    co_return send_entry(request, {.ino = 0, .entry_timeout = to_seconds(timeout)});
  }
  FileAttributes& attributes = *found.attributes;
  std::shared_ptr<MountNode> node = context.nodes.find_node(attributes.handle);
  if (node && !node->write_buffer.expired()) {
    co_await wait_for_buffered_writes(*node);
    QFS_CO_ASSIGN_OR_RETURN(attributes, co_await context.client.look_up_entry(directory_id, name));
  }
  SystemCall call;
  if (context.get_time() - request_time >= kMinRequestDuration)
    call = co_await read_reusing_call(request, attributes);
  std::optional<NodeSelector::ChangeLookup> change_lookup =
      co_await read_change_lookup(request, attributes, call);
  if (node && node->dentry.link_removal) {
    QFS_CO_RETURN_IF_ERROR(co_await restore_link_count(request, node, {parent, name}));
    co_await wait_for_link_removal(context, node);
  }
  if (node) context.mount_table_monitor.record_new_entry(*node, {parent, name});
  QFS_CO_ASSIGN_OR_RETURN(NodeSelector::Selection selection,
                          co_await select_node(request, {parent, name}, name, attributes));
  // The truncation of a repeated open can then tell that the file existed during its call.
  if (stale_open && attributes.is_regular_file()) {
    stale_open.mapped().node_id = selection.node_id;
    context.repetitions.stale_opens.insert(std::move(stale_open));
  }
  if (attributes.is_regular_file() &&
      (context.repetitions.stale_opens.contains(request.get_caller().pid) ||
       context.repetitions.last_stale_entry == EntryKey(parent, name))) {
    selection.is_cacheable = false;
  }
  const fuse_entry_param entry =
      make_entry_parameters(context, selection, attributes, request_time);
  context.node_selector.record_found_entry(request.get_caller().pid, {parent, name}, entry.ino,
                                           context.get_time());
  node = context.nodes.get_node(entry.ino);
  if (change_lookup) {
    change_lookup->name = name;
    change_lookup->entry = {parent, name};
    change_lookup->node_id = node->node_id;
  }
  context.node_selector.record_change_lookup(request.get_caller().pid, std::move(change_lookup),
                                             context.get_time());
  node->dentry.recent_lookup.reset();
  remember_lookup(*node, call, context.get_time());
  co_return send_entry(request, entry);
}

void handle_lookup(fuse_req_t request, fuse_ino_t parent, const char* name) {
  if (KernelSession::get_context(request).attribute_refresher.answer_own_request(request, name))
    return;
  dispatch_request<look_up_entry>(request, parent, name);
}

void handle_forget(fuse_req_t request, fuse_ino_t node_id, uint64_t count) {
  KernelSession::get_context(request).nodes.remove_references(node_id, count);
  fuse_reply_none(request);
}

void handle_readlink(fuse_req_t request, fuse_ino_t node_id) {
  const std::shared_ptr<MountNode> node =
      KernelSession::get_context(request).nodes.get_node(node_id);
  fuse_reply_readlink(request, node->symlink_target.c_str());
}

KernelRequest::Handler create_special_file(KernelRequest& request, fuse_ino_t parent,
                                           std::string name, mode_t mode, dev_t device_number) {
  MountContext& context = request.get_context();
  InodeTemplate inode = make_inode_template(request, mode);
  inode.device_number = device_number;
  QFS_CO_ASSIGN_OR_RETURN(
      const FileAttributes attributes,
      co_await context.client.create_special_file(context.nodes.get_inode_id(parent), name, inode));
  co_return reply_with_entry(request, {parent, name}, attributes);
}

void handle_mknod(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                  dev_t device_number) {
  if (KernelSession::get_context(request).attribute_refresher.answer_own_request(request, name))
    return;
  dispatch_request<create_special_file>(request, parent, name, mode, device_number);
}

KernelRequest::Handler handle_mkdir(KernelRequest& request, fuse_ino_t parent, std::string name,
                                    mode_t mode) {
  MountContext& context = request.get_context();
  QFS_CO_ASSIGN_OR_RETURN(
      const FileAttributes attributes,
      co_await context.client.create_directory(context.nodes.get_inode_id(parent), name,
                                               make_inode_template(request, mode)));
  co_return reply_with_entry(request, {parent, name}, attributes);
}

KernelRequest::Handler handle_symlink(KernelRequest& request, std::string target, fuse_ino_t parent,
                                      std::string name) {
  MountContext& context = request.get_context();
  QFS_CO_ASSIGN_OR_RETURN(
      const FileAttributes attributes,
      co_await context.client.create_symlink(context.nodes.get_inode_id(parent), name,
                                             std::move(target), make_inode_template(request, 0)));
  co_return reply_with_entry(request, {parent, name}, attributes);
}

Task<Result<void>> check_gateway_link(MountContext& context, InodeId inode_id,
                                      InodeId directory_id) {
  QFS_CO_ASSIGN_OR_RETURN(const FileAttributes file,
                          co_await context.client.get_attributes({inode_id, 0}));
  QFS_CO_ASSIGN_OR_RETURN(const FileAttributes directory,
                          co_await context.client.get_attributes({directory_id, 0}));
  co_return context.nfs_gateway.check_hard_link(file, directory);
}

KernelRequest::Handler handle_link(KernelRequest& request, fuse_ino_t node_id, fuse_ino_t parent,
                                   std::string name) {
  MountContext& context = request.get_context();
  const std::shared_ptr<MountNode> node = context.nodes.get_node(node_id);
  if (context.nfs_gateway.is_active() && request.get_caller().uid == 0) {
    QFS_CO_RETURN_IF_ERROR(co_await check_gateway_link(context, node->handle.inode_id,
                                                       context.nodes.get_inode_id(parent)));
  }
  const TimePoint request_time = context.get_time();
  co_await wait_for_buffered_writes(*node);
  QFS_CO_ASSIGN_OR_RETURN(
      const FileAttributes attributes,
      co_await run_under_caller_locks(
          request, context.client.create_hard_link(node->handle.inode_id,
                                                   context.nodes.get_inode_id(parent), name)));
  co_await context.attribute_refresher.wait_for_sent_attributes(*node);
  // The caller holds the inode's lock, so the kernel has counted the last removal.
  node->dentry.link_removal.reset();
  context.mount_table_monitor.record_new_entry(*node, {parent, name});
  const fuse_entry_param entry =
      make_created_entry(request, {parent, name}, attributes, request_time);
  node->kernel_attributes.confirm_link_count(attributes.link_count);
  co_return send_entry(request, entry);
}

KernelRequest::Handler handle_unlink(KernelRequest& request, fuse_ino_t parent, std::string name) {
  MountContext& context = request.get_context();
  const std::shared_ptr<MountNode> node =
      context.node_selector.find_last_node(request.get_caller().pid, {parent, name});
  bool keeps_file = false;
  if (node && node->writer_count > 0 &&
      node->kernel_attributes.get_latest().allows_unlinked_writes) {
    // The kernel can use its cached attributes of the directory after a change of this one.
    QFS_CO_ASSIGN_OR_RETURN(
        const FileAttributes directory,
        co_await context.client.get_attributes(context.nodes.get_node(parent)->handle));
    keeps_file = directory.allows_unlinked_writes && node->writer_count > 0;
  }
  const InodeId kept_inode_id = keeps_file ? node->handle.inode_id : 0;
  if (keeps_file) node->may_be_temporary = true;
  Task<Result<FileAttributes>> removal =
      remove_checked_entry(request, {parent, name}, /*is_directory=*/false, kept_inode_id);
  co_return co_await remove_link(request, parent, name, std::move(removal));
}

KernelRequest::Handler handle_rmdir(KernelRequest& request, fuse_ino_t parent, std::string name) {
  const KernelEntry entry{parent, std::move(name)};
  QFS_CO_RETURN_IF_ERROR(co_await remove_checked_entry(request, entry, /*is_directory=*/true));
  co_return request.reply_success();
}

KernelRequest::Handler handle_rename(KernelRequest& request, fuse_ino_t old_parent,
                                     std::string old_name, fuse_ino_t new_parent,
                                     std::string new_name, unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0) {
    co_return make_error(ErrorCode::kInvalidArgument, "unsupported rename flags {:#x}", flags);
  }
  MountContext& context = request.get_context();
  context.node_selector.record_rename_source(request.get_caller().pid, {old_parent, old_name});
  Task<Result<FileAttributes>> rename =
      rename_checked_entry(request, {old_parent, old_name}, {new_parent, new_name},
                           flags != 0 ? RenameMode::kNoReplace : RenameMode::kReplace);
  QFS_CO_RETURN_IF_ERROR(
      co_await remove_link(request, new_parent, new_name, std::move(rename), old_parent));
  context.node_selector.record_rename({old_parent, old_name}, {new_parent, new_name},
                                      context.get_time());
  co_return Result<void>{};
}

}  // namespace

PublishedTreeCache* find_published_tree_cache(MountContext& context, const MountNode& directory) {
  context.frozen_files.detach_nodes_after_rollback();
  const FileAttributes& attributes = directory.kernel_attributes.get_latest();
  if (!attributes.is_immutable || directory.precedes_rollback) return nullptr;
  PublishedTreeCache& cache = context.client.get_published_tree_cache();
  cache.add_directory(attributes);
  return &cache;
}

void register_entry_operations(fuse_lowlevel_ops& operations) {
  operations.lookup = handle_lookup;
  operations.forget = handle_forget;
  operations.readlink = handle_readlink;
  operations.mknod = handle_mknod;
  operations.mkdir = dispatch_request<handle_mkdir>;
  operations.symlink = dispatch_request<handle_symlink>;
  operations.link = dispatch_request<handle_link>;
  operations.unlink = dispatch_request<handle_unlink>;
  operations.rmdir = dispatch_request<handle_rmdir>;
  operations.rename = dispatch_request<handle_rename>;
}

}  // namespace quorumfs
