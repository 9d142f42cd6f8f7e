#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

namespace quorumfs {

// Tells a program's ftruncate(2) of one open file from the kernel's own truncation.
//
// When an AIO or io_uring write that extends a file fails, the kernel truncates the file to the
// size that it last saw, which would delete the appends of other clients. The two requests are
// identical, but only ftruncate(2) is preceded by a privilege check: a request of the same thread
// for the attribute security.capability. See journal/mount-system-calls.md.
//
// All threads outside the mount's PID namespace share the id 0.
class TruncationFilter {
 public:
  void record_privilege_check(pid_t thread_id) { ++check_counts_[thread_id]; }
  // The thread's earlier checks were not for a truncation.
  void record_other_change(pid_t thread_id) {
    if (thread_id != 0) check_counts_.erase(thread_id);
  }
  void record_failed_write(pid_t thread_id) { check_counts_.erase(thread_id); }

  // Returns whether a program asked for the thread's truncation through a descriptor.
  bool admit_truncation(pid_t thread_id) {
    const int check_count = check_counts_[thread_id]--;
    if (thread_id != 0 || check_count <= 1) check_counts_.erase(thread_id);
    return check_count > 0;
  }

 private:
  absl::flat_hash_map<pid_t, int> check_counts_;
};

}  // namespace quorumfs
