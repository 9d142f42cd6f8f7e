#include "fuse/attribute_replies.h"

namespace quorumfs {
namespace {

// Tools size their buffers by st_blksize. A write of this size is never split by the kernel.
constexpr blksize_t kPreferredIoBytes = 512 << 10;
constexpr uint64_t kStatBlockBytes = 512;
constexpr Duration kRecentLookupLifetime = 10ms;

timespec to_timespec(int64_t time_ns) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(Duration(time_ns));
  return {seconds.count(), (Duration(time_ns) - seconds).count()};
}

struct stat to_stat(const FileAttributes& attributes) {
  struct stat status{};
  status.st_ino = attributes.handle.inode_id;
  status.st_mode = attributes.mode;
  status.st_nlink = attributes.link_count;
  status.st_uid = attributes.uid;
  status.st_gid = attributes.gid;
  status.st_rdev = attributes.device_number;
  status.st_size = attributes.size;
  status.st_blksize = kPreferredIoBytes;
  status.st_blocks = (attributes.allocated_bytes + kStatBlockBytes - 1) / kStatBlockBytes;
  status.st_atim = to_timespec(attributes.atime_ns);
  status.st_mtim = to_timespec(attributes.mtime_ns);
  status.st_ctim = to_timespec(attributes.ctime_ns);
  return status;
}

double get_cache_seconds(MountContext& context, const FileAttributes& attributes,
                         TimePoint fetch_time) {
  const TimePoint expiry =
      std::max(attributes.lease_expiry, fetch_time + context.options.attribute_timeout);
  return std::max(to_seconds(expiry - context.get_time()), 0.0);
}

}  // namespace

fuse_entry_param make_entry_parameters(MountContext& context, const FileAttributes& attributes,
                                       TimePoint fetch_time) {
  const double cache_seconds = get_cache_seconds(context, attributes, fetch_time);
  return {.ino = context.nodes.add_reference(attributes)->node_id,
          .attr = to_stat(attributes),
          .attr_timeout = cache_seconds,
          .entry_timeout = cache_seconds};
}

Result<void> reply_with_entry(KernelRequest& request, const FileAttributes& attributes) {
  MountContext& context = request.get_context();
  return send_entry(request, make_entry_parameters(context, attributes, context.get_time()));
}

Result<void> send_entry(KernelRequest& request, const fuse_entry_param& entry) {
  fuse_reply_entry(request.get_raw_request(), &entry);
  return {};
}

Result<void> reply_with_attributes(KernelRequest& request, MountNode& node,
                                   const FileAttributes& attributes) {
  MountContext& context = request.get_context();
  node.mode = attributes.mode;
  node.is_buffered = attributes.is_buffered;
  const struct stat status = to_stat(attributes);
  fuse_reply_attr(request.get_raw_request(), &status,
                  get_cache_seconds(context, attributes, context.get_time()));
  return {};
}

void remember_lookup(const KernelRequest& request, MountNode& node,
                     const FileAttributes& attributes) {
  const MountContext& context = request.get_context();
  const pid_t thread_id = request.get_caller().pid;
  // A thread outside the mount's PID namespace has id 0. With a timeout, no getattr follows.
  if (thread_id == 0 || attributes.is_directory() || context.options.attribute_timeout > 0s) return;
  node.recent_lookup =
      std::make_unique<MountNode::RecentLookup>(thread_id, context.get_time(), attributes);
}

std::optional<FileAttributes> take_recent_lookup(const KernelRequest& request, MountNode& node) {
  if (!node.recent_lookup || node.recent_lookup->thread_id != request.get_caller().pid) return {};
  const std::unique_ptr<MountNode::RecentLookup> lookup = std::move(node.recent_lookup);
  if (request.get_context().get_time() - lookup->time > kRecentLookupLifetime) return {};
  return std::move(lookup->attributes);
}

InodeTemplate make_inode_template(const KernelRequest& request, mode_t mode) {
  return {.mode = mode, .uid = request.get_caller().uid, .gid = request.get_caller().gid};
}

}  // namespace quorumfs
