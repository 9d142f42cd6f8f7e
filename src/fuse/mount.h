#pragma once

#include <memory>
#include <string>

#include "client/client.h"
#include "fuse/mount_options.h"
#include "io/runtime/event_loop.h"

namespace quorumfs {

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
  void request_stop() { stop_requested_.set(); }
  // Returns after request_stop() or an unmount, once the requests in progress and the buffered
  // writes have finished or a few seconds have passed.
  Task<void> run_until_stopped();

 private:
  Task<bool> finish_work();

  std::unique_ptr<MountContext> context_;
  Event stop_requested_;
};

}  // namespace quorumfs
