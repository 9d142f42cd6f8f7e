#pragma once

#include <memory>
#include <string>

#include "client/client.h"
#include "fuse/mount_options.h"
#include "io/runtime/event_loop.h"

namespace quorumfs {

class LockRecorder;
class Predecessor;
struct MountContext;

// Serves a FUSE mount from `client`, which runs on `loop`. Both must outlive it. Requests wait
// until `client` is connected. Destroying it fails the requests in progress and unmounts, even if
// files are open.
class Mount {
 public:
  Mount(EventLoop& loop, Client& client, MountOptions options);
  ~Mount();

  // Mounts at the absolute path `mount_point`. Errors: kNotSupported if FUSE is unavailable.
  Result<void> start(const std::string& mount_point);
  // Continues the mount of another process instead. The client must be new, and have the cluster
  // map. The loop must not run after an error.
  Result<void> take_over(const std::string& mount_point, Predecessor& predecessor);
  void request_stop() { stop_requested_.set(); }
  // Returns after request_stop() or an unmount, once the requests in progress and the buffered
  // writes have finished or a few seconds have passed. If another process gets the connection, it
  // calls `exit_process` instead, which must end the process without destroying this object.
  Task<void> run_until_stopped(std::function<void()> exit_process);

 private:
  Task<bool> finish_work();

  EventLoop& loop_;
  std::unique_ptr<MountContext> context_;
  std::unique_ptr<LockRecorder> lock_recorder_;
  Event stop_requested_;
};

}  // namespace quorumfs
