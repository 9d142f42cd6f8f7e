#include "fuse/caller/open_calls.h"

#include <sys/syscall.h>

#include "fuse/caller/thread_files.h"

namespace quorumfs {
namespace {

// Returns the index of the path among the arguments. The flags of an open follow it.
std::optional<size_t> find_path_index(const SystemCall& call) {
  switch (call.number) {
#ifdef SYS_open
    case SYS_open:
      return 0;
#endif
    case SYS_openat:
    case SYS_openat2:
    case SYS_open_by_handle_at:
      return 1;
    default:
      return std::nullopt;
  }
}

Task<std::optional<uint64_t>> read_flags(CallerInspector& inspector, SystemCall call) {
#ifdef SYS_creat
  if (call.number == SYS_creat) co_return O_CREAT | O_WRONLY | O_TRUNC;
#endif
  const pid_t thread_id = call.thread_id;
  const std::optional<size_t> path_index = find_path_index(call);
  if (!path_index) co_return std::nullopt;
  const uint64_t argument = call.arguments[*path_index + 1];
  if (call.number != SYS_openat2) co_return argument;
  const std::vector<uint64_t> open_how = co_await inspector.run_memory_reader(
      [thread_id, argument] { return read_array<uint64_t>(thread_id, argument, 1); });
  if (open_how.empty()) co_return std::nullopt;
  co_return open_how.front();
}

}  // namespace

Task<std::optional<uint64_t>> read_open_flags(CallerInspector& inspector, pid_t thread_id) {
  co_return co_await read_flags(inspector, co_await inspector.read_system_call(thread_id));
}

Task<std::optional<bool>> is_truncating_call(CallerInspector& inspector, pid_t thread_id) {
  const SystemCall call = co_await inspector.read_system_call(thread_id);
  if (call.number == SystemCall::kUnknown || call.is_running_io_uring()) co_return std::nullopt;
  if (call.number == SYS_truncate) co_return call.arguments[1] == 0;
  const uint64_t flags = (co_await read_flags(inspector, call)).value_or(0);
  const bool opens_existing_file =
      (flags & O_PATH) == 0 && !((flags & O_CREAT) && (flags & O_EXCL));
  co_return (flags & O_TRUNC) != 0 && opens_existing_file;
}

Task<bool> is_overlay_lookup(CallerInspector& inspector, pid_t thread_id) {
  co_return (co_await inspector.read_kernel_stack(thread_id)).find(" ovl_") != std::string::npos;
}

Task<bool> is_lookup_of_exclusive_creation(CallerInspector& inspector, pid_t thread_id) {
  constexpr uint64_t kRequiredFlags = O_CREAT | O_EXCL;
  const std::optional<uint64_t> flags = co_await read_open_flags(inspector, thread_id);
  if ((flags.value_or(0) & kRequiredFlags) != kRequiredFlags) co_return false;
  // The call's path is no proof, because a symbolic link can add the same name as a directory.
  const std::string stack = co_await inspector.read_kernel_stack(thread_id);
  co_return stack.find(" fuse_atomic_open+") != std::string::npos;
}

}  // namespace quorumfs
