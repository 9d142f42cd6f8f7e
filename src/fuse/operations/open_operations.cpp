// Requests that open, create and close regular files.
#include "fuse/operations/open_operations.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include "client/immutable/update_open.h"
#include "client/overload_retry.h"
#include "client/transient_error.h"
#include "client/volumes/write_space.h"
#include "fuse/caller/open_calls.h"
#include "fuse/immutable/write_once_truncation.h"
#include "fuse/nodes/attribute_replies.h"
#include "fuse/operations/direct_read.h"
#include "fuse/writes/write_acknowledgement.h"
#include "protocol/writer_timing.h"

namespace quorumfs {
namespace {

// Bounds the repetitions of a create while other clients create and remove the same name.
constexpr int kMaxCreateAttemptCount = 100;

bool is_writable(int flags) { return (flags & O_ACCMODE) != O_RDONLY; }
bool is_readable(int flags) { return (flags & O_ACCMODE) != O_WRONLY; }

// The kernel writes a core dump one page at a time, and no program sees those writes return.
bool is_core_dump(const KernelRequest& request, int flags) {
  constexpr int kCoreDumpFlags = O_CREAT | O_EXCL | O_NOFOLLOW;
  return (flags & kCoreDumpFlags) == kCoreDumpFlags && is_dumping_core(request.get_caller().pid);
}

// Returns whether the file's writes can be buffered, now or after its truncation.
bool is_buffered_file(const MountContext& context, const FileAttributes& file) {
  return !file.is_immutable &&
         (file.may_need_recreation() || file.is_buffered || context.options.is_writeback);
}

// A buffer would delay a quota's or a full cluster's refusal until close(2), which many programs do
// not check. So such an open must not discard the old contents, and its writes are not buffered.
// Returns whether they may be. Errors: kNoSpace, kQuotaExceeded, those of a query.
Task<Result<bool>> check_space_for_buffering(KernelRequest& request, FileAttributes file,
                                             int flags) {
  MountContext& context = request.get_context();
  if (!is_writable(flags) || !is_buffered_file(context, file)) co_return true;
  const Result<void> space = co_await check_write_space(context.client, file.handle.inode_id);
  if (space) co_return true;
  if (!is_space_refusal(space)) co_return Failure(space.error());
  const bool discards_contents =
      file.size > 0 &&
      (co_await is_truncating_call(context.caller_inspector, request.get_caller().pid))
          .value_or(file.is_frozen);
  if (discards_contents) co_return Failure(space.error());
  co_return false;
}

// Sets the fields of `file` for the reply that the caller sends next.
OpenFile& add_open_file(const KernelRequest& request, const std::shared_ptr<MountNode>& node,
                        fuse_file_info& file, std::shared_ptr<void> mount_reference) {
  MountContext& context = request.get_context();
  const RequestOrigin origin{node->handle.inode_id, request.get_caller().uid,
                             request.get_caller().pid};
  OpenFile open_file{.node = node,
                     .origin = origin,
                     .is_core_dump = is_core_dump(request, file.flags),
                     .mount_reference = std::move(mount_reference)};
  open_file.opener_session_id = get_process_session_id(request.get_caller().pid);
  if ((file.flags & O_ACCMODE) == O_RDWR)
    open_file.process_session_id = open_file.opener_session_id;
  if (node->writer_count == 0) node->kernel_attributes.set_has_appender(false);
  if (is_writable(file.flags)) {
    open_file.is_writable = true;
    ++node->writer_count;
    if (file.flags & O_APPEND) node->kernel_attributes.set_has_appender(true);
    context.client.prepare_for_writes();
  }
  if (node->open_count++ == 0) node->writes.sequencer = std::make_shared<WriteSequencer>();
  node->dentry.recent_lookup.reset();
  // The page cache would split writes and serve reads without validation.
  file.direct_io = is_writable(file.flags) || !node->mapping.has_final_pages ||
                   node->reservation.is_reserved || needs_serial_requests(context, file.flags);
  file.fh = context.next_open_handle++;
  if (file.direct_io) context.session.allow_parallel_writes_in_next_reply();
  return context.open_files[file.fh] = std::move(open_file);
}

// Sets the members of `file` that depend on its node's generation.
void attach_generation(MountContext& context, OpenFile& file, int flags, PendingWriter& writer,
                       std::shared_ptr<void> watch, bool has_space) {
  MountNode& node = *file.node;
  file.origin.generation = node.handle.generation;
  file.is_registered_writer = writer.take_count();
  // Ganesha closes a descriptor at any time, also while a workstation is still writing the file.
  if (file.is_registered_writer && context.nfs_gateway.is_server_thread(file.origin.thread_id))
    context.client.get_writer_registry().record_failed_write(node.handle);
  context.frozen_file_updates.record_open(file.origin.thread_id, node.handle.inode_id);
  file.watch = std::move(watch);
  context.open_file_updater.update_pause_guard(node);
  const FileAttributes& attributes = node.kernel_attributes.get_latest();
  // NFS 3 has no close, so Ganesha keeps its descriptors for an unlimited time.
  const bool keeps_deleted_file = (is_readable(flags) || attributes.allows_unlinked_writes) &&
                                  !context.nfs_gateway.is_server_thread(file.origin.thread_id);
  if (keeps_deleted_file || attributes.link_count == 0) {
    file.claim = context.client.claim_file(node.handle);
  }
  if (is_writable(flags) && !file.is_registered_writer && !attributes.has_final_contents())
    file.writer_claim = context.client.claim_file({node.handle.inode_id, kWriterClaimGeneration});
  if (is_writable(flags) && has_space && may_buffer_writes(context, file) &&
      (flags & (O_DSYNC | O_DIRECT)) == 0) {
    file.write_buffer = acquire_write_buffer(context, node, file.origin);
    if (file.is_core_dump) file.write_buffer->enable_commit_delay();
  }
}

// Leaves `writer` with a count of `file`, if the open needs one, or with none. Without a
// registration, the handle's writes are not buffered.
Task<void> register_after_change(const FileAttributes& file, int flags, PendingWriter& writer) {
  if (is_writable(flags) && file.needs_writer_registration()) {
    std::ignore = co_await writer.register_writer(file.handle);
  } else {
    writer.replace_count(std::nullopt);
  }
}

// The request's change has been applied, so the request must neither run again nor give a definite
// error. Errors: kOutcomeUnknown.
Task<Result<std::shared_ptr<void>>> watch_changed_file(MountContext& context,
                                                       FileAttributes& attributes) {
  Result<std::shared_ptr<void>> watch = co_await retry_operation(
      context.client.get_runtime(),
      [&] { return context.open_file_updater.watch_file(attributes); },
      [&](const Error& error) { return context.options.is_hard && is_transient_error(error); });
  if (!watch) watch.error().code = ErrorCode::kOutcomeUnknown;
  co_return watch;
}

void remove_open_file(MountContext& context, uint64_t open_handle) {
  if (context.open_files.size() == 1) context.session.get_clone().delay_removal();
  const OpenFile file = std::move(context.open_files.extract(open_handle).mapped());
  const std::shared_ptr<MountNode>& node = file.node;
  context.frozen_files.get_reservations().record_release(*node, file.origin.thread_id, open_handle);
  if (--node->open_count > 0) return;
  node->creator_thread_id.reset();
  node->writes.truncation_filter = {};
  node->writes.sequencer.reset();
  node->writes.last_append.reset();
}

Task<Result<FileAttributes>> truncate_on_open(KernelRequest& request, FileHandle handle) {
  MountContext& context = request.get_context();
  if (const std::shared_ptr<MountNode> node = context.nodes.find_node(handle)) {
    // Only the kernel can order a truncation with its page writes, so it must open the file again.
    if (node->open_count > 0) {
      co_return make_error(ErrorCode::kFileGone, "an open file appeared after the lookup");
    }
    co_await wait_for_buffered_writes(*node);
  }
  const AttributeChanges changes{.size = 0, .clears_set_id_bits = request.get_caller().uid != 0};
  Result<FileAttributes> truncated =
      co_await run_under_caller_locks(request, context.client.set_attributes(handle, changes));
  if (!has_error(truncated, ErrorCode::kFileGone)) co_return truncated;
  co_return make_error(ErrorCode::kNotFound, "the file was removed before its truncation");
}

Task<Result<void>> register_writer(MountContext& context, MountNode& node, PendingWriter& writer) {
  QFS_CO_ASSIGN_OR_RETURN(const bool is_registered, co_await writer.register_writer(node.handle));
  if (is_registered) co_return {};
  // The file has probably frozen since its lookup.
  const TimePoint request_time = context.get_time();
  const Result<FileAttributes> attributes = co_await context.client.get_attributes(node.handle);
  if (attributes) record_attributes(context, node, *attributes, request_time);
  if (is_transient_failure(attributes)) co_return Failure(attributes.error());
  co_return {};
}

// See FrozenFileUpdates::record_failure().
Task<Result<void>> check_fallback_truncation(KernelRequest& request, InodeId inode_id) {
  MountContext& context = request.get_context();
  const pid_t thread_id = request.get_caller().pid;
  const Result<void> result = context.frozen_file_updates.check_truncation(thread_id, inode_id);
  if (result || co_await is_truncating_call(context.caller_inspector, thread_id) != true)
    co_return {};
  co_return result;
}

// The file's generation is known only after the truncation that follows.
KernelRequest::Handler defer_open(KernelRequest& request, std::shared_ptr<MountNode> node,
                                  fuse_file_info file, bool has_space) {
  MountContext& context = request.get_context();
  const pid_t thread_id = request.get_caller().pid;
  const std::shared_ptr<void> mount_reference =
      co_await context.session.get_clone().acquire_reference(thread_id);
  if (!mount_reference) co_return request.reply_unreachable_mount();
  // The truncation drops the pages.
  file.keep_cache = 1;
  add_open_file(request, node, file, mount_reference);
  context.frozen_files.get_reservations().defer_open(thread_id, *node,
                                                     {file.fh, file.flags, has_space});
  fuse_reply_open(request.get_raw_request(), &file);
  co_return Result<void>{};
}

// The kernel has just fetched the attributes, and follows O_TRUNC with a setattr.
KernelRequest::Handler handle_open(KernelRequest& request, fuse_ino_t node_id,
                                   fuse_file_info file) {
  MountContext& context = request.get_context();
  const std::shared_ptr<MountNode> node = context.nodes.get_node(node_id);
  // The kernel's inode of an alias has its own size and pages. The next lookup gives the node's id.
  if (node_id != node->node_id) {
    co_return make_error(ErrorCode::kFileGone, "the node id was meant for a rename");
  }
  QFS_CO_RETURN_IF_ERROR(co_await check_fallback_truncation(request, node->handle.inode_id));
  QFS_CO_ASSIGN_OR_RETURN(const bool has_space,
                          co_await check_space_for_buffering(
                              request, node->kernel_attributes.get_latest(), file.flags));
  NodeReservations& reservations = context.frozen_files.get_reservations();
  if (co_await reservations.must_defer_open(request.get_caller().pid, *node, file.flags))
    co_return co_await defer_open(request, node, file, has_space);
  co_await reservations.wait_for_truncations(*node);
  ++node->reservation.pending_open_count;
  const absl::Cleanup end_open = [&] {
    --node->reservation.pending_open_count;
    reservations.notify_waiters();
  };
  PendingWriter writer(context.client);
  if (is_writable(file.flags) && node->kernel_attributes.get_latest().needs_writer_registration()) {
    QFS_CO_RETURN_IF_ERROR(co_await register_writer(context, *node, writer));
  }
  QFS_CO_ASSIGN_OR_RETURN(
      const bool has_final_contents,
      co_await context.frozen_files.prepare_open(request.get_caller().pid, node, file.flags));
  if (has_final_contents) {
    file.keep_cache = 1;
    attach_generation(context, add_open_file(request, node, file, /*mount_reference=*/nullptr),
                      file.flags, writer, /*watch=*/nullptr, has_space);
    fuse_reply_open(request.get_raw_request(), &file);
    co_return Result<void>{};
  }
  const std::shared_ptr<void> mount_reference =
      co_await context.session.get_clone().acquire_reference(request.get_caller().pid);
  if (!mount_reference) co_return request.reply_unreachable_mount();
  file.keep_cache = co_await context.open_file_updater.verify_cached_pages(*node);
  std::shared_ptr<void> watch;
  if (is_readable(file.flags)) {
    FileAttributes attributes = node->kernel_attributes.get_latest();
    const bool reads_ahead = !is_writable(file.flags);
    QFS_CO_ASSIGN_OR_RETURN(watch,
                            co_await context.open_file_updater.watch_file(attributes, reads_ahead));
    // The watch does not report the changes that a lookup has recorded since the getattr.
    QFS_CO_RETURN_IF_ERROR(co_await context.attribute_refresher.refresh_attributes(node));
  }
  // The caller of a copy holds the inode's lock until the kernel has discarded its pages.
  while ((file.flags & O_ACCMODE) == O_RDWR && node->mapping.unaligned_copy_time) {
    const TimePoint copy_time = *node->mapping.unaligned_copy_time;
    co_await context.attribute_refresher.wait_for_inode_lock(node, copy_time);
    if (node->mapping.unaligned_copy_time == copy_time) node->mapping.unaligned_copy_time.reset();
  }
  if (is_writable(file.flags))
    QFS_CO_RETURN_IF_ERROR(co_await context.attribute_refresher.end_size_inflation(node));
  // Pages cannot be written after the last writer's release has cleared their recorded contents.
  if (node->writer_count == 0) file.keep_cache = 0;
  attach_generation(context, add_open_file(request, node, file, mount_reference), file.flags,
                    writer, std::move(watch), has_space);
  fuse_reply_open(request.get_raw_request(), &file);
  co_return Result<void>{};
}

// The result of a CREATE, before its node exists.
struct CreatedFile {
  FileAttributes attributes;
  bool has_space = true;
};

// Opens a file that another client created after the kernel's lookup. The kernel checks no
// permissions on the result of a create; kFileGone makes it resolve the path again, and check them.
// Errors: kNotFound if the file has changed during the attempt.
Task<Result<CreatedFile>> open_existing_file(KernelRequest& request, InodeId directory_id,
                                             const std::string& name, int flags,
                                             PendingWriter& writer) {
  MountContext& context = request.get_context();
  QFS_CO_ASSIGN_OR_RETURN(const FileAttributes file,
                          co_await context.client.look_up_entry(directory_id, name));
  if (!file.is_regular_file() || !is_open_certainly_permitted(request.get_caller(), file, flags)) {
    co_return make_error(ErrorCode::kFileGone, "the entry appeared after its lookup");
  }
  QFS_CO_ASSIGN_OR_RETURN(const bool has_space,
                          co_await check_space_for_buffering(request, file, flags));
  FrozenFileUpdates& updates = context.frozen_file_updates;
  const pid_t thread_id = request.get_caller().pid;
  if (flags & O_TRUNC) {
    QFS_CO_RETURN_IF_ERROR(updates.check_truncation(thread_id, file.handle.inode_id));
    Result<FileAttributes> emptied = co_await empty_generation(
        request, file, writer,
        [&](FileHandle handle) { return truncate_on_open(request, handle); });
    if (file.may_need_recreation() &&
        (has_error(emptied, ErrorCode::kNotPermitted) ||
         (file.is_frozen && has_error(emptied, ErrorCode::kFileGone)))) {
      emptied.error().code = ErrorCode::kNotFound;
    }
    QFS_CO_RETURN_IF_ERROR(emptied);
    co_return CreatedFile{*emptied, has_space};
  }
  Result<FileAttributes> opened = file;
  if (is_writable(flags)) opened = co_await open_for_update(context.client, file, writer);
  if (opened && opened->has_final_contents()) {
    if ((flags & O_ACCMODE) != O_RDWR)
      co_return make_error(ErrorCode::kFileGone, "a frozen file appeared after the lookup");
    opened = make_final_contents_error(file.handle.inode_id);
  }
  if (!opened && file.may_need_recreation())
    updates.record_failure(thread_id, file.handle.inode_id, opened.error());
  if (has_error(opened, ErrorCode::kFileGone)) opened.error().code = ErrorCode::kNotFound;
  QFS_CO_RETURN_IF_ERROR(opened);
  co_return CreatedFile{*opened, has_space};
}

Task<Result<CreatedFile>> create_new_file(KernelRequest& request, InodeId directory_id,
                                          std::string name, CreateMode mode,
                                          const InodeTemplate& inode, PendingWriter& writer) {
  MountContext& context = request.get_context();
  Client& client = context.client;
  QFS_CO_ASSIGN_OR_RETURN(
      const FileAttributes file,
      co_await run_under_caller_locks(
          request, client.create_file(directory_id, std::move(name), mode, inode)));
  if (inode.registers_writer && file.needs_writer_registration()) writer.replace_count(file.handle);
  // An exceeded quota refuses the creation itself.
  co_return CreatedFile{file, !is_buffered_file(context, file) ||
                                  check_cluster_space(client, file.handle.inode_id).has_value()};
}

Task<Result<CreatedFile>> create_or_open_file(KernelRequest& request, InodeId directory_id,
                                              const std::string& name, mode_t mode, int flags,
                                              PendingWriter& writer) {
  MountContext& context = request.get_context();
  InodeTemplate inode = make_inode_template(request, mode);
  inode.registers_writer = is_writable(flags);
  // KernelSession delivers FUSE_TMPFILE as FUSE_CREATE.
  if ((flags & O_TMPFILE) == O_TMPFILE) {
    const std::string absent_name =
        fmt::format("{:016x}", context.client.get_runtime().get_random());
    co_return co_await create_new_file(request, directory_id, absent_name, CreateMode::kUnnamed,
                                       inode, writer);
  }
  for (int attempt = 0; attempt < kMaxCreateAttemptCount; ++attempt) {
    Result<CreatedFile> file = co_await create_new_file(request, directory_id, name,
                                                        CreateMode::kExclusive, inode, writer);
    if (!has_error(file, ErrorCode::kAlreadyExists) || (flags & O_EXCL)) co_return file;
    file = co_await open_existing_file(request, directory_id, name, flags, writer);
    if (!has_error(file, ErrorCode::kNotFound)) co_return file;
  }
  co_return make_error(ErrorCode::kFileGone, "the entry changed in each of {} attempts",
                       kMaxCreateAttemptCount);
}

KernelRequest::Handler handle_create(KernelRequest& request, fuse_ino_t parent, std::string name,
                                     mode_t mode, fuse_file_info file) {
  MountContext& context = request.get_context();
  const std::shared_ptr<void> mount_reference =
      co_await context.session.get_clone().acquire_reference(request.get_caller().pid);
  if (!mount_reference) co_return request.reply_unreachable_mount();
  const TimePoint request_time = context.get_time();
  PendingWriter writer(context.client);
  QFS_CO_ASSIGN_OR_RETURN(CreatedFile created,
                          co_await create_or_open_file(request, context.nodes.get_inode_id(parent),
                                                       name, mode, file.flags, writer));
  context.repetitions.stale_opens.erase(request.get_caller().pid);
  FileAttributes& attributes = created.attributes;
  co_await register_after_change(attributes, file.flags, writer);
  std::shared_ptr<void> watch;
  if (is_readable(file.flags)) {
    QFS_CO_ASSIGN_OR_RETURN(watch, co_await watch_changed_file(context, attributes));
  }
  const fuse_entry_param entry =
      make_created_entry(request, {parent, name}, attributes, request_time);
  const std::shared_ptr<MountNode> node = context.nodes.get_node(entry.ino);
  // An update may otherwise reach the kernel before the creator applies this reply.
  if (watch) prepare_unconditional_reply(request, *node);
  attach_generation(context, add_open_file(request, node, file, mount_reference), file.flags,
                    writer, std::move(watch), created.has_space);
  node->may_be_temporary = (file.flags & O_TMPFILE) == O_TMPFILE;
  node->creator_thread_id = request.get_caller().pid;
  if (file.flags & O_EXCL) {
    context.nodes.get_node(parent)->creation_predictor.record_exclusive_creation(
        request.get_caller().uid);
  }
  fuse_reply_create(request.get_raw_request(), &entry, &file);
  co_return Result<void>{};
}

// Sent on every close(2), which releases the process's fcntl locks on the file.
KernelRequest::Handler handle_flush(KernelRequest& request, fuse_ino_t, fuse_file_info file) {
  MountContext& context = request.get_context();
  const OpenFile open_file = context.open_files.at(file.fh);
  const PendingUnlocks::Unlock unlock(context.pending_unlocks, open_file.node->handle.inode_id,
                                      file.lock_owner);
  // The file of a killed writer is probably incomplete, and must not freeze.
  if (const pid_t thread_id = request.get_caller().pid;
      open_file.is_registered_writer && is_exiting(thread_id) && has_fatal_signal(thread_id)) {
    context.client.get_writer_registry().record_failed_write(open_file.node->handle);
  }
  if (open_file.process_session_id ||
      open_file.node->lock_owners.contains({file.lock_owner, false}))
    co_await open_file.node->mapping.accesses.wait_for_answered_writes();
  // After an early reply to a dying caller, the kernel can have released the handle meanwhile.
  Result<void> result;
  if (context.open_files.contains(file.fh)) result = co_await flush_open_file(context, file.fh);
  co_await release_owner_locks(context, *open_file.node, file.lock_owner, false);
  QFS_CO_RETURN_IF_ERROR(std::move(result));
  co_return request.reply_success();
}

// KernelSession delivers FUSE_SYNCFS as FUSE_BMAP.
KernelRequest::Handler handle_syncfs(KernelRequest& request, fuse_ino_t, size_t block_size,
                                     uint64_t) {
  if (block_size != 0) co_return make_error(ErrorCode::kNotSupported, "FIBMAP is not supported");
  std::vector<std::shared_ptr<WriteBuffer>> buffers;
  std::set<std::shared_ptr<MountNode>> nodes;
  std::vector<Task<Result<void>>> flushes;
  for (const auto& [open_handle, open_file] : request.get_context().open_files) {
    if (open_file.is_writable) nodes.insert(open_file.node);
    if (!open_file.write_buffer) continue;
    flushes.push_back(buffers.emplace_back(open_file.write_buffer)->flush_writes());
  }
  const std::vector<Result<void>> results = co_await run_all(std::move(flushes));
  for (const std::shared_ptr<MountNode>& node : nodes)
    co_await node->mapping.accesses.wait_for_answered_writes();
  SyncfsErrorReporter& reporter = request.get_context().syncfs_errors;
  Result<void> first_error;
  for (size_t index = 0; index < results.size(); ++index) {
    if (results[index]) continue;
    const bool is_new = buffers[index]->take_syncfs_report();
    // The kernel passes the loss to the other descriptors. It already has any other error.
    if (is_new && has_error(results[index], ErrorCode::kFileGone)) reporter.report_loss();
    if (first_error && (is_new || !reporter.has_reported_all_losses()))
      first_error = results[index];
  }
  co_await reporter.wait_for_reports();
  QFS_CO_RETURN_IF_ERROR(first_error);
  co_return request.reply_success();
}

// Ends the charge to its quota. After a failure, that happens when the file is deleted.
Task<void> release_temporary_file(Client& client, const MountNode& node) {
  const Result<FileAttributes> file = co_await client.get_attributes(node.handle);
  if (!file || file->link_count > 0 || node.open_count > 0) co_return;
  const AttributeChanges changes{.allows_unlinked_writes = false};
  std::ignore = co_await client.set_attributes(node.handle, changes);
}

// Sent after the last close, which releases flock and open file description locks.
KernelRequest::Handler handle_release(KernelRequest& request, fuse_ino_t, fuse_file_info file) {
  MountContext& context = request.get_context();
  const OpenFile open_file = context.open_files.at(file.fh);
  const auto is_own_lock = [&](const auto& entry) { return entry.second == file.fh; };
  if (open_file.process_session_id || std::ranges::any_of(open_file.node->lock_owners, is_own_lock))
    co_await open_file.node->mapping.accesses.wait_for_answered_writes();
  // The node can pass to the next generation once it is closed.
  const FileHandle handle = open_file.node->handle;
  remove_open_file(context, file.fh);
  if (is_writable(file.flags)) {
    if (--open_file.node->writer_count == 0) {
      open_file.node->kernel_attributes.set_has_appender(false);
      open_file.node->mapping.shared_pages.clear_contents();
      context.page_writer.get_page_copies().remove_file(open_file.node->handle);
      context.writable_mapping_node_ids.erase(open_file.node->node_id);
    }
    context.last_mutation_time = context.get_time();
  }
  std::list<PendingUnlocks::Unlock> unlocks;
  for (const auto& [key, open_handle] : open_file.node->lock_owners) {
    if (open_handle != file.fh) continue;
    unlocks.emplace_back(context.pending_unlocks, open_file.node->handle.inode_id, key.first);
  }
  if (open_file.write_buffer || !unlocks.empty())
    co_await wait_for_buffered_writes(*open_file.node);
  if (open_file.is_registered_writer) context.client.get_writer_registry().remove_writer(handle);
  const auto lock_owners = open_file.node->lock_owners;
  for (const auto& [key, open_handle] : lock_owners) {
    if (open_handle != file.fh) continue;
    co_await release_owner_locks(context, *open_file.node, key.first, key.second);
  }
  if (open_file.node->may_be_temporary && open_file.node->open_count == 0)
    co_await release_temporary_file(context.client, *open_file.node);
  co_return request.reply_success();
}

void dispatch_open(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* file) {
  if (KernelSession::get_context(request).attribute_refresher.answer_own_request(request, ""))
    return;
  dispatch_request<handle_open>(request, node_id, file);
}

template <auto kHandler>
void dispatch_close(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* file) {
  if (file->fh != AttributeRefresher::kOwnOpenHandle)
    return dispatch_request<kHandler>(request, node_id, file);
  fuse_reply_err(request, 0);
}

}  // namespace

Task<Result<void>> complete_deferred_open(MountContext& context,
                                          NodeReservations::DeferredOpen open,
                                          FileAttributes& attributes) {
  const std::shared_ptr<MountNode> node = context.open_files.at(open.open_handle).node;
  // Another client may have started a further generation before the truncation's response arrived.
  if (attributes.handle != node->handle) attributes = node->kernel_attributes.get_latest();
  PendingWriter writer(context.client);
  co_await register_after_change(attributes, open.flags, writer);
  std::shared_ptr<void> watch;
  if (is_readable(open.flags)) {
    QFS_CO_ASSIGN_OR_RETURN(watch, co_await watch_changed_file(context, attributes));
  }
  attach_generation(context, context.open_files.at(open.open_handle), open.flags, writer,
                    std::move(watch), open.has_space);
  co_return {};
}

bool is_open_certainly_permitted(const fuse_ctx& caller, const FileAttributes& file, int flags) {
  if (caller.uid == 0) return true;
  if (caller.uid != file.uid && !file.get_access_acl().empty()) return false;
  uint32_t granted_bits = file.mode >> 3;
  if (caller.uid == file.uid) {
    granted_bits = file.mode >> 6;
  } else if (caller.gid != file.gid) {
    granted_bits &= file.mode;
  }
  const uint32_t required_bits =
      (is_readable(flags) ? S_IROTH : 0) | (is_writable(flags) || (flags & O_TRUNC) ? S_IWOTH : 0);
  return (granted_bits & required_bits) == required_bits;
}

pid_t get_opener_session_id(const OpenFile& file) {
  const uint32_t session_id = get_process_session_id(file.origin.thread_id);
  return static_cast<pid_t>(session_id != 0 ? session_id : file.opener_session_id);
}

// A write that a frozen or published file refuses must fail at once.
bool may_buffer_writes(const MountContext& context, const OpenFile& file) {
  const MountNode& node = *file.node;
  const FileAttributes& attributes = node.kernel_attributes.get_latest();
  if (attributes.has_final_contents()) return false;
  if (attributes.is_write_once)
    return context.client.get_writer_registry().is_registered(node.handle);
  return context.options.is_writeback || node.is_buffered || file.is_core_dump;
}

std::shared_ptr<WriteBuffer> acquire_write_buffer(MountContext& context, MountNode& node,
                                                  RequestOrigin origin) {
  std::shared_ptr<WriteBuffer> buffer = node.write_buffer.lock();
  // A failure is final only for the handles that were open when it happened.
  if (buffer && !buffer->has_failed()) return buffer;
  node.write_buffer = buffer = std::make_shared<WriteBuffer>(
      context.client, context.options, context.writes.buffer_memory, node.handle,
      std::bind_front(handle_buffered_commit, std::ref(context), node.node_id, origin),
      context.writes.refused_commits);
  if (node.kernel_attributes.get_latest().is_write_once) buffer->enable_commit_delay();
  return buffer;
}

void register_open_operations(fuse_lowlevel_ops& operations) {
  operations.open = dispatch_open;
  operations.create = dispatch_request<handle_create>;
  operations.flush = dispatch_close<handle_flush>;
  operations.release = dispatch_close<handle_release>;
  operations.bmap = dispatch_request<handle_syncfs>;
}

}  // namespace quorumfs
