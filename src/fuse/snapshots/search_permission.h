// The kernel's permission check, for inodes that it does not check, or checks only later.
#pragma once

#include <fuse_lowlevel.h>

#include <span>

#include "client/file_types.h"

namespace quorumfs {

bool is_searchable_by_all(const FileAttributes& directory);

// Only uid 0 overrides the permissions. If /proc does not show the supplementary groups of
// `caller`, as for nfsd, each directory must be searchable with any such groups.
bool may_search_directories(const fuse_ctx& caller, std::span<const FileAttributes> directories);
bool may_write_file(const fuse_ctx& caller, const FileAttributes& file);

}  // namespace quorumfs
