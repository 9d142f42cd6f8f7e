#include "fuse/writes/blocked_writes.h"

#include <fcntl.h>

#include "client/change_interrupter.h"
#include "client/metadata_session.h"
#include "fuse/caller/mapping_query.h"
#include "fuse/caller/thread_files.h"
#include "fuse/mount_context.h"

namespace quorumfs {
namespace {

constexpr Duration kSearchInterval = 200ms;

bool is_waiting_for(const SystemCall& call, InodeId inode_id, dev_t device_number,
                    KernelLock lock) {
  if (read_descriptor_state(call.thread_id, call.arguments[0]).inode_id != inode_id ||
      is_on_other_device(call.thread_id, call.arguments[0], device_number)) {
    return false;
  }
  const std::string function_name = read_thread_file(call.thread_id, "wchan");
  return (lock == KernelLock::kPage) == (function_name.find("folio") != std::string::npos ||
                                         function_name.find("page") != std::string::npos);
}

}  // namespace

std::optional<KernelLock> find_cancellable_lock(const fuse_in_header& header) {
  switch (header.opcode) {
    case FUSE_READ:
      if (reinterpret_cast<const fuse_read_in*>(&header + 1)->lock_owner != 0) return {};
      return KernelLock::kPage;
    case FUSE_SETATTR:
      if (reinterpret_cast<const fuse_setattr_in*>(&header + 1)->valid & FATTR_SIZE)
        return KernelLock::kContents;
      return KernelLock::kInode;
    case FUSE_OPEN:
      if (!(reinterpret_cast<const fuse_open_in*>(&header + 1)->flags & O_TRUNC)) return {};
      return KernelLock::kContents;
    case FUSE_FALLOCATE:
    case FUSE_LINK:
    case FUSE_UNLINK:
    case FUSE_RENAME:
    case FUSE_RENAME2:
      return KernelLock::kContents;
    case FUSE_GETATTR:
      // That of lseek(2) names its descriptor.
      if (!(reinterpret_cast<const fuse_getattr_in*>(&header + 1)->getattr_flags & FUSE_GETATTR_FH))
        return {};
      return KernelLock::kInode;
    case FUSE_SETXATTR:
    case FUSE_REMOVEXATTR:
      return KernelLock::kInode;
    default:
      return {};
  }
}

std::vector<std::shared_ptr<MountNode>> list_locked_nodes(MountContext& context,
                                                          const fuse_in_header& header) {
  const NodeTable& nodes = context.nodes;
  const char* body = reinterpret_cast<const char*>(&header + 1);
  switch (header.opcode) {
    case FUSE_LINK:
      return {nodes.find_node_by_id(reinterpret_cast<const fuse_link_in*>(body)->oldnodeid)};
    case FUSE_UNLINK:
      return {nodes.find_node_at_entry({header.nodeid, body})};
    case FUSE_RENAME:
    case FUSE_RENAME2: {
      // Both structures begin with `newdir`, and the two names follow them.
      const std::string_view old_name =
          body + (header.opcode == FUSE_RENAME ? sizeof(fuse_rename_in) : sizeof(fuse_rename2_in));
      const char* new_name = old_name.data() + old_name.size() + 1;
      return {nodes.find_node_at_entry({header.nodeid, old_name}),
              nodes.find_node_at_entry(
                  {reinterpret_cast<const fuse_rename_in*>(body)->newdir, new_name})};
    }
    default:
      return {nodes.find_node_by_id(header.nodeid)};
  }
}

Duration get_blocking_timeout(const MountContext& context) {
  return context.client.get_write_timeout() * 3 / 4;
}

Task<void> wait_for_blocked_write(MountContext& context, std::shared_ptr<MountNode> node,
                                  InodeId request_inode_id, KernelLock lock,
                                  Duration min_duration) {
  Runtime& runtime = context.client.get_runtime();
  const TimePoint cancellation_time = runtime.get_time() + min_duration;
  std::shared_ptr<ChangeInterrupter> interrupter;
  if (lock != KernelLock::kPage) {
    interrupter = context.client.get_metadata_session().make_changes_interruptible(
        request_inode_id, get_blocking_timeout(context));
  }
  // The search precedes the end of a change's first attempt.
  co_await runtime.sleep_for(min_duration * 2 / 3);
  const auto is_blocked =
      [inode_id = node->handle.inode_id, lock,
       device_number = context.session.get_identity().device_number](const BlockedWrite& write) {
        return is_waiting_for(write.call, inode_id, device_number, lock);
      };
  while (true) {
    std::set<pid_t> session_ids;
    for (const auto& [open_handle, file] : context.open_files) {
      if (file.node == node && node->writer_count > 0)
        session_ids.insert(get_opener_session_id(file));
    }
    if (!session_ids.empty()) {
      const std::vector<BlockedWrite> writes =
          co_await context.caller_inspector.list_blocked_writes(std::move(session_ids),
                                                                {node->handle.inode_id});
      const auto find_write = [writes, is_blocked] {
        return std::ranges::any_of(writes, is_blocked);
      };
      if (!writes.empty() && co_await context.caller_inspector.run_memory_reader(find_write)) {
        if (interrupter && interrupter->has_running_changes()) {
          if (co_await interrupter->interrupt_changes()) co_return;
        } else if (lock != KernelLock::kContents && runtime.get_time() >= cancellation_time) {
          co_return;
        }
      }
    }
    const TimePoint now = runtime.get_time();
    co_await runtime.sleep_until(now < cancellation_time
                                     ? std::min(now + kSearchInterval, cancellation_time)
                                     : now + kSearchInterval);
  }
}

}  // namespace quorumfs
