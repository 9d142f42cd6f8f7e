#pragma once

#include <cstddef>
#include <functional>
#include <memory>

#include "io/network/threaded_stream.h"

namespace quorumfs {

// Which outgoing streams run on worker threads: those of connect_for_bulk(), or all.
enum class ThreadedStreams { kBulk, kAll };

// Returns a network of `loop` that spreads `threaded_streams` over `thread_count` worker threads,
// each with its own loop and network, so that encryption and system calls run in parallel. Accepted
// streams move to the workers while `is_busy`, which is optional, returns true. A thread starts
// with its first stream. All other streams stay on `loop`, as do all streams if `thread_count` is
// 0. Each listener has a further thread, so that accepting and authenticating connections does not
// delay `loop`. The result must outlive its streams. See large-transfers.md, connection-setup.md
// and node-threads.md in journal/decisions.
std::unique_ptr<Network> create_threaded_network(
    EventLoop& loop, size_t thread_count, NetworkFactory create_network,
    ThreadedStreams threaded_streams = ThreadedStreams::kBulk,
    std::function<bool()> is_busy = nullptr);

}  // namespace quorumfs
