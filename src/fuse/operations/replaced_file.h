// Completes a change by path whose file another client has recreated or replaced since its lookup.
#pragma once

#include "fuse/mount_context.h"

namespace quorumfs {

// Returns whether the request's call may have found `node` by a cached entry, which can name a file
// that was gone before the call.
Task<bool> may_follow_cached_entry(KernelRequest& request, const MountNode& node);
// Returns the name under which the request's call has found `node`.
// Errors: kFileGone if the kernel must resolve the path again.
Task<Result<std::string>> find_resolved_name(KernelRequest& request, const MountNode& node);
// Call it after a change that has not needed that name, so that no later call gets it.
inline void discard_change_lookup(KernelRequest& request) {
  MountContext& context = request.get_context();
  context.node_selector.take_change_lookup(request.get_caller().pid, context.get_time());
}
// Returns the file that has that name now. The kernel has checked the permissions of `node`, so
// they must be equal. Errors: also kNotFound.
Task<Result<FileHandle>> find_replacement(MountContext& context, const MountNode& node,
                                          EntryKey entry, std::string name);

// Runs `change(handle)` on the file that has the name of `node` now.
template <typename Change>
std::invoke_result_t<Change, FileHandle> change_replacement(KernelRequest& request,
                                                            const MountNode& node, Change change) {
  constexpr int kMaxReplacementCount = 100;
  const EntryKey entry = node.dentry.key;
  QFS_CO_ASSIGN_OR_RETURN(const std::string name, co_await find_resolved_name(request, node));
  for (int attempt = 1;; ++attempt) {
    QFS_CO_ASSIGN_OR_RETURN(const FileHandle handle,
                            co_await find_replacement(request.get_context(), node, entry, name));
    auto result = co_await change(handle);
    if (attempt == kMaxReplacementCount || !has_error(result, ErrorCode::kFileGone))
      co_return result;
  }
}

// The same, after an attempt on the next generation of `node`, which keeps all but the contents.
template <typename Change>
std::invoke_result_t<Change, FileHandle> change_replaced_file(KernelRequest& request,
                                                              const MountNode& node,
                                                              Change change) {
  auto result = co_await change(FileHandle{node.handle.inode_id, 0});
  if (!has_error(result, ErrorCode::kFileGone)) co_return result;
  co_return co_await change_replacement(request, node, change);
}

}  // namespace quorumfs
