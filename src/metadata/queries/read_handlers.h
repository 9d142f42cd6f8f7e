#pragma once

#include "replication/group_host.h"

namespace quorumfs {

// Serves the methods of protocol/metadata_methods.h that change no replicated state. `context` must
// outlive the host.
void register_read_handlers(GroupHost& group_host);

}  // namespace quorumfs
