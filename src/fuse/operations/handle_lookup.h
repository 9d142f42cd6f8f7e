// Resolves the handles of open_by_handle_at(2) and of NFS servers.
#pragma once

#include <fuse_lowlevel.h>

#include <string_view>

namespace quorumfs {

// The kernel looks up "." for a handle whose inode it lacks, and then ".." to find a directory's
// path. The node id of the first can have any value.
inline bool is_handle_lookup(std::string_view name) { return name == "." || name == ".."; }
void dispatch_handle_lookup(fuse_req_t request, fuse_ino_t node_id, const char* name);

}  // namespace quorumfs
