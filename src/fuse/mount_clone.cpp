#include "fuse/mount_clone.h"

#include <sys/mount.h>

namespace quorumfs {
namespace {

// The kernel's removal of a clone blocks the loop for an RCU grace period, so short opens get none.
constexpr Duration kCreationDelay = 1s;

}  // namespace

void MountClone::set_open_file_count(size_t count) {
  if (std::exchange(has_open_files_, count > 0) == (count > 0)) return;
  if (has_open_files_) {
    return runtime_.schedule_at(creation_callback_, runtime_.get_time() + kCreationDelay);
  }
  creation_callback_.cancel();
  clone_.reset();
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
