#include "fuse/caller/lock_calls.h"

#include <sys/syscall.h>

#include "fuse/caller/thread_files.h"

namespace quorumfs {
namespace {

// struct flock and struct flock64 of 32-bit x86.
template <typename Offset>
struct [[gnu::packed]] CompatLock {
  int16_t l_type;
  int16_t l_whence;
  Offset l_start;
  Offset l_len;
};

template <typename Lock>
std::optional<int64_t> read_offset(const SystemCall& call) {
  const std::vector<Lock> locks = read_array<Lock>(call.thread_id, call.arguments[2], 1);
  if (locks.empty() || locks.front().l_whence != SEEK_END) return {};
  const Lock lock = locks.front();
  return static_cast<uint64_t>(lock.l_start) + (lock.l_len < 0 ? lock.l_len : 0);
}

}  // namespace

Task<std::optional<int64_t>> read_lock_offset_from_end(CallerInspector& inspector,
                                                       pid_t thread_id) {
  const SystemCall call = co_await inspector.read_system_call(thread_id);
  if (call.number != SYS_fcntl) co_return std::nullopt;
  const auto read_argument = [call] {
    if (!call.is_32_bit) return read_offset<struct flock>(call);
    return call.arguments[1] <= F_SETLKW ? read_offset<CompatLock<int32_t>>(call)
                                         : read_offset<CompatLock<int64_t>>(call);
  };
  co_return co_await inspector.run_memory_reader(read_argument);
}

}  // namespace quorumfs
