// Completes a change by path whose file another client has recreated or replaced since its lookup.
#pragma once

#include "fuse/mount_context.h"

namespace quorumfs {

// Returns the file that has replaced `node` since the lookup of the request's call by path. The
// kernel has checked the permissions of `node`, so they must be equal.
// Errors: kNotFound; kFileGone if the kernel must resolve the path again.
Task<Result<FileHandle>> find_replacement(KernelRequest& request, const MountNode& node);

// Runs `change(handle)` on the next generation of `node`, which keeps all but the contents, or else
// on the file that has its name now.
template <typename Change>
std::invoke_result_t<Change, FileHandle> change_replaced_file(KernelRequest& request,
                                                              const MountNode& node,
                                                              Change change) {
  constexpr int kMaxReplacementCount = 100;
  auto result = co_await change(FileHandle{node.handle.inode_id, 0});
  for (int attempt = 0; attempt < kMaxReplacementCount && has_error(result, ErrorCode::kFileGone);
       ++attempt) {
    QFS_CO_ASSIGN_OR_RETURN(const FileHandle handle, co_await find_replacement(request, node));
    result = co_await change(handle);
  }
  co_return result;
}

}  // namespace quorumfs
