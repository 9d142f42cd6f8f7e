#pragma once

#include <cstdint>

#include "proto/metadata.pb.h"

namespace quorumfs {

// Returns whether the inode has no link, and is not a temporary file of `client_id`.
inline bool is_gone_for_client(const proto::InodeAttributes& inode, uint64_t client_id) {
  return inode.link_count() == 0 && (client_id == 0 || inode.owner_client_id() != client_id);
}

}  // namespace quorumfs
