#include "fuse/mount_point/mount_clone.h"

#include <sys/mount.h>

namespace quorumfs {
namespace {

// The kernel's removal of a clone blocks the loop for an RCU grace period, so successive opens
// share one. This also delays the exit after an unmount.
constexpr Duration kRemovalDelay = 100ms;

}  // namespace

void MountClone::set_open_file_count(size_t count) {
  if (std::exchange(has_open_files_, count > 0) == (count > 0)) return;
  if (!has_open_files_) {
    return runtime_.schedule_at(removal_callback_, runtime_.get_time() + kRemovalDelay);
  }
  removal_callback_.cancel();
  if (!clone_) create_clone();
}

MountIdentity MountClone::get_identity() const {
  if (!clone_) return mount_;
  return {fmt::format("/proc/self/fd/{}", clone_->get_number()), mount_.device_number};
}

void MountClone::create_clone() {
  const Result<Descriptor> root = mount_.open_root();
  if (!root) return;
  const int number =
      open_tree(root->get_number(), "", AT_EMPTY_PATH | OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC);
  if (number >= 0) clone_.emplace(number);
}

}  // namespace quorumfs
