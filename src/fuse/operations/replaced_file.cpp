#include "fuse/operations/replaced_file.h"

#include "fuse/caller/rename_paths.h"

namespace quorumfs {
namespace {

Failure make_replacement_error() {
  return make_error(ErrorCode::kFileGone, "the file was replaced after its lookup");
}

}  // namespace

Task<Result<std::string>> find_resolved_name(KernelRequest& request, const MountNode& node) {
  MountContext& context = request.get_context();
  const pid_t thread_id = request.get_caller().pid;
  const auto lookup = context.node_selector.take_change_lookup(thread_id, context.get_time());
  if (!lookup || lookup->node_id != node.node_id || lookup->entry != node.dentry.key)
    co_return make_replacement_error();
  // A bind mount or a path in /proc reaches the node without a lookup.
  const SystemCall call = co_await context.caller_inspector.read_system_call(thread_id);
  if (call != lookup->call ||
      co_await read_changed_path(context.caller_inspector, call) != lookup->path) {
    co_return make_replacement_error();
  }
  co_return lookup->name;
}

Task<Result<FileHandle>> find_replacement(MountContext& context, const MountNode& node,
                                          EntryKey entry, std::string name) {
  const std::shared_ptr<MountNode> parent = context.nodes.find_node_by_id(entry.parent_id);
  if (!parent) co_return make_replacement_error();
  QFS_CO_ASSIGN_OR_RETURN(const FileAttributes file,
                          co_await context.client.look_up_entry(parent->handle.inode_id, name));
  const FileAttributes& checked = node.kernel_attributes.get_latest();
  if (file.mode == checked.mode && file.uid == checked.uid && file.gid == checked.gid &&
      file.has_same_acls(checked) && file.is_write_once == checked.is_write_once) {
    co_return file.handle;
  }
  co_return make_replacement_error();
}

}  // namespace quorumfs
