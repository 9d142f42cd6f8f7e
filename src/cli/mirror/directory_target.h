#pragma once

#include "cli/mirror/local_entry.h"
#include "client/mirror/mirror_target.h"
#include "io/runtime/event_loop.h"

namespace quorumfs {

// Returns the existing directory `path` of this machine. Like cp, it keeps owners only if the
// process may change them.
Result<std::unique_ptr<MirrorTarget>> open_directory_target(EventLoop& loop,
                                                            const std::string& path);

}  // namespace quorumfs
