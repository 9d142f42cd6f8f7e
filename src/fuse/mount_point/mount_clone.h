#pragma once

#include <memory>

#include "fuse/mount_point/mount_point.h"
#include "io/runtime/blocking_pool.h"

namespace quorumfs {

// Lets this process reach its mount while files are open, even if it is lazily unmounted or
// covered. It uses a detached bind mount, which does not make the mount busy. If it may not create
// one, it uses a descriptor of a directory. Either keeps the kernel's connection alive.
class MountClone {
 public:
  MountClone(EventLoop& loop, const MountIdentity& mount);

  // The mount stays reachable while the result exists. Returns null if neither this process nor
  // the thread has a path to one of its directories.
  Task<std::shared_ptr<void>> acquire_reference(pid_t thread_id);
  // The same, but only through the mount's own path.
  std::shared_ptr<void> acquire_reference_by_path();
  // Keeps a bind mount for a short time after its last reference.
  void delay_removal();
  // Returns the identity of the referenced directory, or without one that of the mount.
  MountIdentity get_identity() const;
  // Another thread closes the result. See create_block_device_mount().
  std::shared_ptr<Descriptor> share_descriptor(Descriptor descriptor);

 private:
  std::shared_ptr<Descriptor> clone_directory(Descriptor directory);

  Runtime& runtime_;
  const MountIdentity& mount_;
  std::weak_ptr<Descriptor> directory_;
  bool is_bind_mount_ = false;
  std::shared_ptr<void> delayed_reference_;
  Callback removal_callback_{[this] { delayed_reference_.reset(); }};
  BlockingPool search_threads_;
  // References can outlive this object.
  std::shared_ptr<BlockingPool> closing_thread_;
};

}  // namespace quorumfs
