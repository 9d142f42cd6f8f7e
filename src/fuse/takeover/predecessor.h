#pragma once

#include <optional>

#include "fuse/mount_options.h"
#include "fuse/takeover/mount_state.h"
#include "fuse/takeover/takeover_socket.h"

namespace quorumfs {

// A process that has offered its mount to this one. It serves no request while this object exists,
// and resumes if it is destroyed before accept_mount().
class Predecessor {
 public:
  // Blocks until the process has drained its requests. Errors: kNotFound; kBusy;
  // kInvalidArgument and kUnsupportedVersion if this process cannot continue that mount.
  static Result<Predecessor> request_mount(const std::string& mount_point,
                                           const MountStateHeader& own_header);

  const MountOptions& get_options() const { return options_; }
  // Errors: kInvalidArgument if `options` differ in one that the kernel has been given.
  Result<void> check_options(const MountOptions& options) const;
  // It is after the MountStateHeader.
  StateDecoder& get_decoder() { return decoder_; }
  const Descriptor& get_device() const { return descriptors_[1]; }
  // On success, this process owns the connection, and the mount is attached at `mount_point`.
  Result<void> accept_mount(const std::string& mount_point);

 private:
  explicit Predecessor(Descriptor connection) : connection_(std::move(connection)) {}

  Result<void> read_state(const MountStateHeader& own_header);

  Descriptor connection_;
  // The state's file, /dev/fuse, and the detached mount if it is parked.
  std::vector<Descriptor> descriptors_;
  std::shared_ptr<void> state_mapping_;
  StateDecoder decoder_{""};
  MountOptions options_;
};

}  // namespace quorumfs
