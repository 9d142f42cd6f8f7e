// Operations on a mount point. None sends a request to the mount unless it says so, so they work
// while its process is paused or dead.
#pragma once

#include <string>
#include <vector>

#include "common/ids.h"
#include "common/result.h"
#include "io/process/descriptor.h"

namespace quorumfs {

// Tells one mount from whatever its path leads to later.
struct MountIdentity {
  // Identifies the mount that is at `path` now.
  static Result<MountIdentity> read_from_path(const std::string& path);
  // Returns an O_PATH descriptor. Errors: kNotSupported if the mount is detached or covered.
  Result<Descriptor> open_root() const;

  std::string path;
  dev_t device_number = 0;
  InodeId root_inode_id = kRootInodeId;
};

// Errors: kNotSupported, with the cause, if this process cannot use FUSE.
Result<void> check_fuse_available();

// Returns the absolute path of `path` as the kernel lists it, without accessing `path` itself.
std::string normalize_mount_point(const std::string& path);

// Returns whether a quorumfs mount, live or dead, is attached at `path`.
bool is_mounted(const std::string& path);

// Detaches the quorumfs mounts at `path`, even if files are open. Succeeds if there is none.
Result<void> detach_mount(const std::string& path);

// A mount without a mount point.
struct DetachedMount {
  // Of /dev/fuse.
  Descriptor device;
  Descriptor tree;
};
// `options` are those of libfuse. A `device_minor` of 0 leaves the device number to the kernel. It
// needs CAP_SYS_ADMIN. Errors: kBusy if that number is in use.
Result<DetachedMount> create_detached_mount(const std::vector<std::string>& options,
                                            uint32_t device_minor);
// The same with the type fuseblk. Whoever closes the last reference to such a mount waits for its
// process, so that process's loop must not.
Result<DetachedMount> create_block_device_mount(std::vector<std::string> options,
                                                const std::string& device_path);
Result<void> attach_mount(const std::string& path, const Descriptor& tree, unsigned flags = 0);

// The functions below call getxattr(2) on `path`.

// Returns whether `path` leads to a quorumfs mount whose process has ended.
bool is_dead_mount(const std::string& path);
// Detaches such mounts until `path` leads to something else.
Result<void> detach_dead_mounts(const std::string& path);
// Replaces the dead mount at `path` by the detached mount `tree`, so that no program reaches the
// local directory. Before Linux 6.5, the dead one stays below it.
Result<void> replace_dead_mount(const std::string& path, const Descriptor& tree);

// Checks that `path` is a directory or a dead mount. Errors: kBusy if a live mount is there;
// kNotPermitted for a dead one, unless the user is root.
Result<void> prepare_mount_point(const std::string& path);

}  // namespace quorumfs
