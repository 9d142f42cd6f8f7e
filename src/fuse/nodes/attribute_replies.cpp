#include "fuse/nodes/attribute_replies.h"

#include <unistd.h>

#include "common/extended_attribute_names.h"
#include "common/inode_numbers.h"
#include "fuse/caller/thread_files.h"
#include "fuse/nodes/link_removal.h"

namespace quorumfs {
namespace {

// Tools size their buffers by st_blksize. A write of this size is never split by the kernel.
constexpr blksize_t kPreferredIoBytes = 512 << 10;
constexpr uint64_t kStatBlockBytes = 512;
// A cached entry count can change later than the times, which tar takes for a concurrent change.
constexpr uint64_t kDirectorySizeBytes = 4096;
constexpr Duration kRecentLookupLifetime = 10ms;
// How long a caller may take to run after its reply.
constexpr Duration kMaxSchedulingDelay = 10s;
constexpr Duration kStaleAclLifetime = 1s;
constexpr Duration kWakeupPollInterval = 100us;

timespec to_timespec(int64_t time_ns) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(Duration(time_ns));
  return {seconds.count(), (Duration(time_ns) - seconds).count()};
}

double get_cache_seconds(MountContext& context, const FileAttributes& attributes,
                         TimePoint fetch_time) {
  if (context.lifecycle.is_handing_over) return 0;
  const TimePoint expiry =
      std::max(attributes.lease_expiry, fetch_time + context.options.attribute_timeout);
  return std::max(to_seconds(expiry - context.get_time()), 0.0);
}

// Returns the call in which a woken thread sleeps again. While its wakeup is in progress, the file
// `syscall` still shows its old call, but its state is already R.
Task<SystemCall> read_call_after_wakeup(MountContext& context, pid_t thread_id) {
  constexpr std::string_view kSleepCountLabel = "\nvoluntary_ctxt_switches:";
  const uint64_t sleep_count = parse_field(read_thread_file(thread_id, "status"), kSleepCountLabel);
  while (true) {
    const SystemCall call = co_await context.caller_inspector.read_system_call(thread_id);
    const std::string status = read_thread_file(thread_id, "status");
    if (call.number == SystemCall::kUnknown || status.find("\nState:\tR") == std::string::npos ||
        parse_field(status, kSleepCountLabel) != sleep_count) {
      co_return call;
    }
    co_await context.client.get_runtime().sleep_for(kWakeupPollInterval);
  }
}

// Returns whether the refresh of a file can wait for the caller of a GETATTR in progress, as for a
// link(2) into the root. That caller then checks the permissions by its reply alone.
bool may_getattr_block_refresh(const MountContext& context, const MountNode& node) {
  return context.attribute_refresher.needs_root_lock() &&
         std::ranges::any_of(context.requests.pending, [&](const KernelRequest::Link& link) {
           return link.request->is_getattr_of(node.node_id);
         });
}

// The kernel evicts ACLs before a GETATTR, so another thread can restore the old ones before the
// reply. A lookup under a new name evicts none.
void evict_cached_acls(MountContext& context, MountNode& node, const FileAttributes& attributes) {
  const FileAttributes& previous = node.kernel_attributes.get_latest();
  const bool has_same_mode = std::tie(attributes.mode, attributes.uid, attributes.gid) ==
                             std::tie(previous.mode, previous.uid, previous.gid);
  const bool needs_refresh = !has_same_mode || !node.kernel_attributes.is_confirmed(
                                                   node.kernel_attributes.get_change_count());
  // This notification also discards the reply's mode and owner, which only files have refreshed.
  if (attributes.is_regular_file() ? !needs_refresh || !may_getattr_block_refresh(context, node)
                                   : has_same_mode) {
    for (const fuse_ino_t node_id : context.nodes.list_node_ids(node)) {
      context.session.discard_earlier_attribute_replies(node_id);
    }
  } else {
    node.stale_acl_expiry = context.get_time() + kStaleAclLifetime;
  }
}

// Returns a time such that `attributes` include all writes that had been answered before it.
TimePoint find_complete_time(const MountNode& node, const FileAttributes& attributes,
                             TimePoint request_time) {
  if (node.kernel_attributes.lacks_buffered_commit(attributes, request_time)) return {};
  const std::shared_ptr<WriteBuffer> buffer = node.write_buffer.lock();
  return buffer ? std::min(request_time, buffer->get_oldest_write_time()) : request_time;
}

}  // namespace

void prepare_unconditional_reply(KernelRequest& request, MountNode& node) {
  MountContext& context = request.get_context();
  node.kernel_attributes.record_unconditional_reply(request.get_caller().pid, context.get_time());
  context.session.write_next_reply_immediately();
}

struct stat to_stat(const MountContext& context, const FileAttributes& attributes) {
  struct stat status{};
  status.st_ino = make_inode_number(attributes.handle);
  status.st_mode = context.nfs_gateway.get_reported_mode(attributes);
  status.st_nlink =
      std::max<nlink_t>(attributes.link_count, context.options.is_samba_gateway ? 1 : 0);
  status.st_uid = attributes.uid;
  status.st_gid = attributes.gid;
  status.st_rdev = attributes.device_number;
  status.st_size = attributes.is_directory() ? kDirectorySizeBytes : attributes.size;
  status.st_blksize = kPreferredIoBytes;
  status.st_blocks = (attributes.allocated_bytes + kStatBlockBytes - 1) / kStatBlockBytes;
  status.st_atim = to_timespec(attributes.atime_ns);
  status.st_mtim = to_timespec(attributes.mtime_ns);
  status.st_ctim = to_timespec(attributes.ctime_ns);
  return status;
}

FileAttributes record_attributes(MountContext& context, MountNode& node,
                                 const FileAttributes& attributes, TimePoint request_time) {
  context.frozen_files.detach_nodes_after_rollback();
  if (const FileAttributes& previous = node.kernel_attributes.get_latest();
      previous.mode != 0 && !previous.has_same_acls(attributes)) {
    evict_cached_acls(context, node, attributes);
  }
  KernelAttributes& kernel_attributes = node.kernel_attributes;
  const TimePoint complete_time = find_complete_time(node, attributes, request_time);
  const uint64_t old_size = kernel_attributes.get_expected_size();
  FileAttributes recorded = attributes;
  // A recreation keeps the file's names. With a count of 0, the kernel refuses link(2) itself.
  if (attributes.is_frozen && attributes.link_count == 0 && !context.nfs_gateway.is_active()) {
    recorded.link_count = kernel_attributes.get_latest().link_count;
  }
  kernel_attributes.record_attributes(recorded, complete_time, context.get_time());
  const uint64_t size = kernel_attributes.get_expected_size();
  if (size < old_size && node.mapping.may_have_cached_pages)
    context.open_file_updater.record_kernel_size(node, size);
  FileAttributes latest = kernel_attributes.get_latest();
  if (complete_time < request_time) latest.size = size;
  node.mode = latest.mode;
  node.is_buffered = latest.is_buffered;
  // A directory's `lease_expiry` is valid only for the request that got it.
  return attributes.is_directory() ? attributes : latest;
}

fuse_entry_param make_entry_parameters(MountContext& context, NodeSelector::Selection selection,
                                       const FileAttributes& attributes, TimePoint request_time) {
  MountNode& node = *context.nodes.get_node(selection.node_id);
  FileAttributes latest = record_attributes(context, node, attributes, request_time);
  if (has_pending_link_removal(node)) {
    context.session.discard_earlier_attribute_replies(node.node_id);
    // For an unconditional reply. Without a timeout, stat(2) does not return this count.
    ++latest.link_count;
    selection.is_cacheable = false;
  }
  // Only a refresh may raise the size, because it first drops the zeros after the old one.
  // During a page read, the kernel would also zero that page beyond this size at a later time.
  const PageAccessQueue& accesses = node.mapping.accesses;
  if ((accesses.has_page_read() && !node.mapping.has_final_pages) ||
      !accesses.find_zeroed_ranges(latest.size).empty())
    context.session.discard_earlier_attribute_replies(node.node_id);
  if (context.get_time() < node.stale_acl_expiry) selection.is_cacheable = false;
  // Another mount can end a frozen generation. `latest` can be from another hard link.
  const double cache_seconds = selection.is_cacheable && !attributes.may_need_recreation() &&
                                       latest.ctime_ns == attributes.ctime_ns
                                   ? get_cache_seconds(context, attributes, request_time)
                                   : 0;
  node.dentry.may_have_cached_entry |= cache_seconds > 0;
  return {.ino = selection.node_id,
          .generation = node.get_kernel_generation(),
          .attr = to_stat(context, latest),
          .attr_timeout = cache_seconds,
          .entry_timeout = cache_seconds};
}

fuse_entry_param make_created_entry(KernelRequest& request, EntryKey entry,
                                    const FileAttributes& attributes, TimePoint request_time) {
  MountContext& context = request.get_context();
  MountNode& node = *context.nodes.add_reference(attributes);
  context.nodes.set_entry(node, entry);
  const fuse_entry_param parameters =
      make_entry_parameters(context, {node.node_id}, attributes, request_time);
  if (node.lookup_count > 1) prepare_unconditional_reply(request, node);
  return parameters;
}

Result<void> reply_with_entry(KernelRequest& request, EntryKey entry,
                              const FileAttributes& attributes) {
  return send_entry(
      request, make_created_entry(request, entry, attributes, request.get_context().get_time()));
}

Result<void> send_entry(KernelRequest& request, const fuse_entry_param& entry) {
  fuse_reply_entry(request.get_raw_request(), &entry);
  return {};
}

Result<void> reply_with_attributes(KernelRequest& request, const MountNode& node,
                                   const FileAttributes& attributes) {
  MountContext& context = request.get_context();
  const struct stat status = to_stat(context, attributes);
  fuse_reply_attr(request.get_raw_request(), &status,
                  context.get_time() < node.stale_acl_expiry
                      ? 0
                      : get_cache_seconds(context, attributes, context.get_time()));
  return {};
}

Result<void> reply_to_setattr(KernelRequest& request, MountNode& node,
                              const FileAttributes& attributes, TimePoint request_time) {
  // This reply has no entry.
  const bool may_have_cached_entry = node.dentry.may_have_cached_entry;
  const fuse_entry_param parameters =
      make_entry_parameters(request.get_context(), {node.node_id}, attributes, request_time);
  node.dentry.may_have_cached_entry = may_have_cached_entry;
  prepare_unconditional_reply(request, node);
  fuse_reply_attr(request.get_raw_request(), &parameters.attr, parameters.attr_timeout);
  return {};
}

Task<void> wait_until_reply_applied(MountContext& context, const MountNode& node, pid_t thread_id,
                                    TimePoint reply_time) {
  const Deadline deadline = reply_time + kMaxSchedulingDelay;
  if (context.get_time() >= deadline) co_return;
  const std::optional<SystemCall> call =
      co_await run_with_deadline(read_call_after_wakeup(context, thread_id), deadline);
  const auto has_exited = [&] { return getpgid(thread_id) < 0 && errno == ESRCH; };
  if (call && call->number == SystemCall::kUnknown && node.lookup_count > 0 && !has_exited()) {
    co_await context.attribute_refresher.wait_for_inode_lock(context.nodes.get_node(node.node_id),
                                                             reply_time);
  }
}

Task<SystemCall> read_reusing_call(const KernelRequest& request, const FileAttributes& attributes) {
  MountContext& context = request.get_context();
  const std::shared_ptr<MountNode> node = context.nodes.find_node(attributes.handle);
  // With a timeout, no getattr follows.
  if (attributes.is_directory() || context.options.attribute_timeout > 0s ||
      (node && node->open_count > 0 && !node->mapping.has_final_pages)) {
    co_return SystemCall{};
  }
  co_return co_await context.caller_inspector.read_system_call(request.get_caller().pid);
}

void remember_lookup(MountNode& node, const SystemCall& call, TimePoint now) {
  // The other numbers do not distinguish one call from the next.
  if (call.number >= 0) node.dentry.recent_lookup = {call, now};
}

Task<bool> take_recent_lookup(const KernelRequest& request, MountNode& node) {
  MountContext& context = request.get_context();
  const pid_t thread_id = request.get_caller().pid;
  std::optional<DentryState::RecentLookup>& recent_lookup = node.dentry.recent_lookup;
  if (!recent_lookup || recent_lookup->call.thread_id != thread_id) co_return false;
  const DentryState::RecentLookup lookup = *std::exchange(recent_lookup, std::nullopt);
  if (context.get_time() - lookup.time > kRecentLookupLifetime) co_return false;
  co_return co_await context.caller_inspector.read_system_call(thread_id) == lookup.call;
}

Result<void> check_attribute_namespace(const std::string& name) {
  if (is_supported_attribute_name(name)) return {};
  return make_error(ErrorCode::kNotSupported, "unsupported extended attribute namespace");
}

void send_attribute_value(fuse_req_t request, std::string_view value, size_t buffer_size) {
  if (buffer_size == 0) {
    fuse_reply_xattr(request, value.size());
  } else if (value.size() > buffer_size) {
    fuse_reply_err(request, ERANGE);
  } else {
    fuse_reply_buf(request, value.data(), value.size());
  }
}

Result<void> reply_with_value(KernelRequest& request, const std::string& value,
                              size_t buffer_size) {
  send_attribute_value(request.get_raw_request(), value, buffer_size);
  return {};
}

Result<void> reply_with_attribute_names(KernelRequest& request,
                                        const std::vector<std::string>& names, size_t buffer_size) {
  std::string list;
  for (const std::string& name : names) {
    if (name.starts_with("trusted.") && request.get_caller().uid != 0) continue;
    list.append(name).push_back('\0');
  }
  return reply_with_value(request, list, buffer_size);
}

InodeTemplate make_inode_template(const KernelRequest& request, mode_t mode) {
  return {.mode = mode,
          .umask = request.get_caller().umask,
          .uid = request.get_caller().uid,
          .gid = request.get_caller().gid};
}

}  // namespace quorumfs
