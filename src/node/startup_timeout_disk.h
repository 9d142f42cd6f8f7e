#pragma once

#include <atomic>
#include <memory>
#include <thread>

#include "io/disk/disk.h"

namespace quorumfs {

// A node recovers its disks by blocking calls on its event loop. The returned disk runs the calls
// of the thread `startup_thread_id` on other threads, and abandons one that makes no progress for
// `timeout`. That call and all later ones fail with kIoError, and the disk counts as hung from
// then on. `startup_thread_id` must outlive the disk, and is cleared once the node has started.
std::unique_ptr<Disk> add_startup_timeout(std::unique_ptr<Disk> disk,
                                          const std::atomic<std::thread::id>& startup_thread_id,
                                          Duration timeout);

}  // namespace quorumfs
