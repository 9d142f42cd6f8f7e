#include "fuse/operations/replaced_file.h"

#include "fuse/caller/rename_paths.h"

namespace quorumfs {

Task<Result<FileHandle>> find_replacement(KernelRequest& request, const MountNode& node) {
  MountContext& context = request.get_context();
  const pid_t thread_id = request.get_caller().pid;
  const EntryKey entry = context.node_selector.get_last_entry(thread_id);
  const SystemCall call = co_await context.caller_inspector.read_system_call(thread_id);
  const std::string name = co_await read_last_component(context.caller_inspector, call);
  const std::shared_ptr<MountNode> parent = context.nodes.find_node_by_id(entry.parent_id);
  // The kernel can have cached the attributes of a directory.
  if (parent && !S_ISDIR(node.mode) && entry == node.dentry.key &&
      entry == EntryKey(entry.parent_id, name)) {
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes file,
                            co_await context.client.look_up_entry(parent->handle.inode_id, name));
    const FileAttributes& checked = node.kernel_attributes.get_latest();
    if (file.mode == checked.mode && file.uid == checked.uid && file.gid == checked.gid &&
        file.has_same_acls(checked))
      co_return file.handle;
  }
  co_return make_error(ErrorCode::kFileGone, "the file was replaced after its lookup");
}

}  // namespace quorumfs
