#include "fuse/operations/replaced_file.h"

#include "fuse/caller/rename_paths.h"

namespace quorumfs {
namespace {

Failure make_replacement_error() {
  return make_error(ErrorCode::kFileGone, "the file was replaced after its lookup");
}

Task<bool> is_own_lookup(KernelRequest& request, const MountNode& node,
                         std::optional<NodeSelector::ChangeLookup> lookup) {
  if (!lookup || lookup->node_id != node.node_id || lookup->entry != node.dentry.key)
    co_return false;
  CallerInspector& inspector = request.get_context().caller_inspector;
  // A bind mount or a path in /proc reaches the node without a lookup.
  const SystemCall call = co_await inspector.read_system_call(request.get_caller().pid);
  if (call != lookup->call) co_return false;
  co_return co_await read_changed_path(inspector, call) == lookup->path;
}

}  // namespace

Task<bool> may_follow_cached_entry(KernelRequest& request, const MountNode& node) {
  MountContext& context = request.get_context();
  if (context.options.attribute_timeout == 0s || !node.dentry.may_have_cached_entry)
    co_return false;
  co_return !co_await is_own_lookup(
      request, node, context.node_selector.find_change_lookup(request.get_caller().pid));
}

Task<Result<std::string>> find_resolved_name(KernelRequest& request, const MountNode& node) {
  MountContext& context = request.get_context();
  const auto lookup =
      context.node_selector.take_change_lookup(request.get_caller().pid, context.get_time());
  if (!lookup || !co_await is_own_lookup(request, node, lookup)) co_return make_replacement_error();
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
