#include "fuse/mount_point/mount_clone.h"

#include <sys/mount.h>

#include "fuse/mount_point/mount_search.h"

namespace quorumfs {
namespace {

// The kernel's removal of a clone takes an RCU grace period, so successive opens share one.
// This also delays the exit after an unmount.
constexpr Duration kRemovalDelay = 100ms;
constexpr size_t kMaxSearchCount = 8;

}  // namespace

MountClone::MountClone(EventLoop& loop, const MountIdentity& mount)
    : runtime_(loop),
      mount_(mount),
      search_threads_(loop, kMaxSearchCount),
      closing_thread_(std::make_shared<BlockingPool>(loop, 1)) {
  search_threads_.start_first_thread();
  closing_thread_->start_first_thread();
}

std::shared_ptr<void> MountClone::acquire_reference_by_path() {
  if (!directory_.expired()) return directory_.lock();
  Result<Descriptor> root = mount_.open_root();
  return root ? clone_directory(std::move(*root)) : nullptr;
}

Task<std::shared_ptr<void>> MountClone::acquire_reference(pid_t thread_id) {
  if (std::shared_ptr<void> reference = acquire_reference_by_path()) co_return reference;
  // Another mount point can be below this mount, so resolving it can cause requests.
  const auto search_mount = [mount = mount_, thread_id] {
    return std::make_shared<Result<Descriptor>>(find_mount_directory(mount, {thread_id}));
  };
  const std::shared_ptr<Result<Descriptor>> found = co_await search_threads_.run_call(search_mount);
  if (!directory_.expired() || !*found) co_return directory_.lock();
  co_return clone_directory(std::move(**found));
}

void MountClone::delay_removal() {
  if (!is_bind_mount_) return;
  delayed_reference_ = directory_.lock();
  runtime_.schedule_at(removal_callback_, runtime_.get_time() + kRemovalDelay);
}

MountIdentity MountClone::get_identity() const {
  const std::shared_ptr<Descriptor> directory = directory_.lock();
  if (!directory) return mount_;
  return {fmt::format("/proc/self/fd/{}", directory->get_number()), mount_.device_number,
          mount_.root_inode_id};
}

std::shared_ptr<Descriptor> MountClone::share_descriptor(Descriptor descriptor) {
  return {new Descriptor(std::move(descriptor)),
          [pool = closing_thread_](const Descriptor* shared) {
            pool->submit([shared] { delete shared; });
          }};
}

std::shared_ptr<Descriptor> MountClone::clone_directory(Descriptor directory) {
  Descriptor clone(
      open_tree(directory.get_number(), "", AT_EMPTY_PATH | OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
  is_bind_mount_ = clone.get_number() >= 0;
  auto reference = share_descriptor(std::move(is_bind_mount_ ? clone : directory));
  directory_ = reference;
  delay_removal();
  return reference;
}

}  // namespace quorumfs
