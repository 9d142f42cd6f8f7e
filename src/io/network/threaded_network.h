#pragma once

#include <cstddef>
#include <functional>
#include <memory>

#include "io/runtime/event_loop.h"

namespace quorumfs {

// Returns a network that runs on the given loop.
using NetworkFactory = std::function<std::unique_ptr<Network>(EventLoop&)>;

// Which outgoing streams run on worker threads: those of connect_for_bulk(), or all.
enum class ThreadedStreams { kBulk, kAll };

// Returns a network of `loop` that spreads `threaded_streams` over `thread_count`
// worker threads, each with its own loop and network, so that the encryption and system calls of
// large transfers run in parallel. A thread starts with its first stream. All other streams stay on
// `loop`, as do all streams if `thread_count` is 0. Each listener has a further thread, so that
// accepting and authenticating connections does not delay `loop`. The result must outlive its
// streams. See journal/decisions/large-transfers.md and journal/decisions/connection-setup.md.
std::unique_ptr<Network> create_threaded_network(
    EventLoop& loop, size_t thread_count, NetworkFactory create_network,
    ThreadedStreams threaded_streams = ThreadedStreams::kBulk);

}  // namespace quorumfs
