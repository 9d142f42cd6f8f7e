#include "fuse/mount_accessor.h"

#include <algorithm>

#include "fuse/isolated_call.h"

namespace quorumfs {

Task<Result<void>> MountAccessor::run_call(MountIdentity mount, fuse_ino_t node_id, Call call) {
  const std::optional<Semaphore::Permit> permit = co_await free_slots_.acquire();
  const size_t index = std::ranges::find(slots_, 0, &Slot::node_id) - slots_.begin();
  Slot& slot = slots_[index];
  slot.node_id = node_id;
  const auto access_mount = [&slot, index, mount, call, opener = opener_]() -> Result<void> {
    slot.thread_id = gettid();
    QFS_ASSIGN_OR_RETURN(const Descriptor root, std::invoke(opener, mount));
    return call(root, index);
  };
  Result<void> result =
      co_await threads_.run_call([access_mount] { return run_without_descriptors(access_mount); });
  slot.node_id = 0;
  slot.thread_id = 0;
  co_return result;
}

std::optional<MountAccessor::Access> MountAccessor::find_access(pid_t thread_id) const {
  if (thread_id == 0 || free_slots_.get_available_units() == kMaxCallCount) return {};
  for (size_t index = 0; index < slots_.size(); ++index) {
    if (slots_[index].thread_id == thread_id) return Access{index, slots_[index].node_id};
  }
  return {};
}

}  // namespace quorumfs
