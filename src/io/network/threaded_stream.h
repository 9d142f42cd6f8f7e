// Streams whose transport runs on another event loop than their user.
#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "io/runtime/loop_channel.h"

namespace quorumfs {

// Returns a network that runs on the given loop.
using NetworkFactory = std::function<std::unique_ptr<Network>(EventLoop&)>;

// A thread with an event loop that runs transports for `owner_loop`. The two loops share no mutable
// state but byte counters; all else passes through the channels. It must outlive its streams.
struct NetworkWorker {
  // Throws std::system_error if the process lacks threads or descriptors.
  NetworkWorker(EventLoop& owner_loop, const NetworkFactory& create_network);
  ~NetworkWorker();

  EventLoop loop;
  std::unique_ptr<Network> network;
  LoopChannel channel_to_worker;
  LoopChannel channel_to_owner;
  std::thread thread;
};

// Returns a stream of `owner_loop` whose transport runs on `worker`.
Task<Result<std::unique_ptr<Stream>>> connect_on_worker(EventLoop& owner_loop,
                                                        NetworkWorker& worker, std::string address);

// Decides on which loop the transports of movable streams run.
class StreamPlacement {
 public:
  virtual ~StreamPlacement() = default;
  // Called for each input and output, so it must be cheap.
  virtual bool should_use_workers() = 0;
  // Returns null if no worker can start.
  virtual NetworkWorker* choose_worker() = 0;
};

// Wraps `transport`, which is attached to `owner_loop`. When it has traffic, it moves to a worker
// or back as `placement` decides, which must outlive it. A move neither loses nor reorders bytes.
std::unique_ptr<Stream> create_movable_stream(EventLoop& owner_loop, StreamPlacement& placement,
                                              std::unique_ptr<Stream> transport);

}  // namespace quorumfs
