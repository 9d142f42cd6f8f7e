#pragma once

#include <memory>
#include <string>
#include <vector>

#include "bench/target.h"
#include "io/runtime/event_loop.h"

namespace quorumfs::bench {

// Returns a factory of targets that make blocking system calls on a thread pool, with O_DSYNC.
// `mount_paths` are views of one namespace; client i uses the one at i modulo their count.
std::unique_ptr<TargetFactory> create_posix_target_factory(EventLoop& loop,
                                                           std::vector<std::string> mount_paths);

}  // namespace quorumfs::bench
