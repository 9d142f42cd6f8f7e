#pragma once

#include <sys/types.h>

#include <optional>
#include <tuple>
#include <utility>

namespace quorumfs {

// Tells a program's ftruncate(2) of one open file from the kernel's own truncation.
//
// When an AIO or io_uring write that extends a file fails, the kernel truncates the file to the
// size that it last saw, which would delete the appends of other clients. The two requests are
// identical. But before ftruncate(2), the kernel asks for the length of security.capability. If
// that is not 0, it removes the attribute, under the same hold of the inode's lock as the
// truncation. See journal/bugs/failed-aio-truncation.md.
class TruncationFilter {
 public:
  void record_capability_removal(pid_t thread_id) { remover_id_ = thread_id; }
  // A program can also remove the attribute itself.
  void record_failed_write(pid_t thread_id) {
    if (remover_id_ == thread_id) remover_id_.reset();
  }
  // Call it for every setattr. Returns whether that follows a removal.
  bool take_capability_removal(pid_t thread_id) {
    return std::exchange(remover_id_, {}) == thread_id;
  }
  auto get_state_fields() { return std::tie(remover_id_); }

 private:
  std::optional<pid_t> remover_id_;
};

}  // namespace quorumfs
