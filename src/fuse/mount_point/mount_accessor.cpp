#include "fuse/mount_point/mount_accessor.h"

#include <algorithm>

#include "fuse/mount_context.h"
#include "fuse/mount_point/isolated_call.h"

namespace quorumfs {

Task<Result<void>> MountAccessor::run_call(fuse_ino_t node_id, Call call) {
  const std::optional<Semaphore::Permit> permit = co_await free_slots_.acquire();
  const size_t index = std::ranges::find(slots_, 0, &Slot::node_id) - slots_.begin();
  Slot& slot = slots_[index];
  slot.node_id = node_id;
  const auto access_mount = [&](std::set<pid_t> thread_ids) {
    const auto open_and_call = [&slot, index, call, opener = opener_,
                                mount = context_.session.get_clone().get_identity(),
                                thread_ids = std::move(thread_ids)]() -> Result<void> {
      slot.thread_id = gettid();
      QFS_ASSIGN_OR_RETURN(const Descriptor root, opener(mount, thread_ids));
      return call(root, index);
    };
    return threads_.run_call([open_and_call] { return run_without_descriptors(open_and_call); });
  };
  Result<void> result = co_await access_mount(std::set<pid_t>());
  if (has_error(result, ErrorCode::kNotSupported))
    result = co_await access_mount(list_caller_ids(node_id));
  slot.node_id = 0;
  slot.thread_id = 0;
  co_return result;
}

std::set<pid_t> MountAccessor::list_caller_ids(fuse_ino_t node_id) const {
  constexpr size_t kMaxCallerCount = 16;
  std::set<pid_t> thread_ids;
  const auto add_thread = [&](pid_t thread_id) {
    if (thread_id != 0 && thread_ids.size() < kMaxCallerCount) thread_ids.insert(thread_id);
  };
  for (const KernelRequest::Link& link : context_.requests.pending)
    add_thread(link.request->get_caller().pid);
  for (const auto& [open_handle, file] : context_.open_files) {
    if (file.node->node_id == node_id) add_thread(file.origin.thread_id);
  }
  return thread_ids;
}

std::optional<MountAccessor::Access> MountAccessor::find_access(pid_t thread_id) const {
  if (thread_id == 0 || free_slots_.get_available_units() == kMaxCallCount) return {};
  for (size_t index = 0; index < slots_.size(); ++index) {
    if (slots_[index].thread_id == thread_id) return Access{index, slots_[index].node_id};
  }
  return {};
}

bool MountAccessor::has_call(fuse_ino_t node_id) const {
  return node_id != 0 && std::ranges::count(slots_, node_id, &Slot::node_id) > 0;
}

}  // namespace quorumfs
