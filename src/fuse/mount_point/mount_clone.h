#pragma once

#include <optional>

#include "fuse/mount_point/mount_point.h"
#include "io/runtime/runtime.h"

namespace quorumfs {

// Lets this process reach its mount after a lazy unmount, through a detached bind mount. Unlike a
// descriptor of the root, that does not make the mount busy. It keeps the kernel's connection
// alive, so it exists only while files are open. Creating it needs CAP_SYS_ADMIN.
class MountClone {
 public:
  MountClone(Runtime& runtime, const MountIdentity& mount) : runtime_(runtime), mount_(mount) {}

  void set_open_file_count(size_t count);
  // Returns the identity of the clone if there is one, and otherwise that of the mount.
  MountIdentity get_identity() const;

 private:
  void create_clone();

  Runtime& runtime_;
  const MountIdentity& mount_;
  bool has_open_files_ = false;
  std::optional<Descriptor> clone_;
  Callback removal_callback_{[this] { clone_.reset(); }};
};

}  // namespace quorumfs
