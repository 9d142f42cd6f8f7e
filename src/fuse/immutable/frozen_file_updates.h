#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <tuple>

#include "fuse/nodes/node_table.h"

namespace quorumfs {

struct MountContext;

// Handles the opens of frozen files for writing that do not truncate.
//
// The readers of a frozen generation keep their kernel inode and its pages. So the call's OPEN
// gives ESTALE, and the lookup of the kernel's repetition starts a generation with the same
// contents. See docs/design/immutable-files.md.
class FrozenFileUpdates {
 public:
  FrozenFileUpdates(MountContext& context, Runtime& runtime) : context_(context), scope_(runtime) {}

  // For an OPEN of the frozen `node`. Returns true if the kernel must repeat the call, and false if
  // no repetition can succeed.
  Task<bool> request_repetition(pid_t thread_id, const MountNode& node);
  // As Client::look_up_entry(). For a repeated open, it returns the result of open_for_update().
  Task<Result<FileAttributes>> look_up_entry(pid_t thread_id, fuse_ino_t parent_id,
                                             const std::string& name);
  // Call it after each successful open. The open file has its own count of the WriterRegistry.
  void record_open(pid_t thread_id, InodeId inode_id);

  // Programs take the failure of such an open for an absent file, and open it again with O_TRUNC.
  // So the process may not truncate the inode until the thread has opened it in another way.
  void record_failure(pid_t thread_id, InodeId inode_id, const Error& error);
  // Errors: kNotPermitted if the thread's truncation would follow such a failure.
  Result<void> check_truncation(pid_t thread_id, InodeId inode_id) const;

  // Call it after the state is decoded.
  void resume_timeouts();
  auto get_state_fields() { return std::tie(repetitions_, refusals_); }

 private:
  // A call whose OPEN has given ESTALE.
  struct Repetition {
    auto get_state_fields() { return std::tie(call, inode_id, registered_handle, expiry_time); }

    SystemCall call;
    InodeId inode_id = 0;
    // Has one count of the WriterRegistry, which prevents a freeze between the lookup and the OPEN.
    std::optional<FileHandle> registered_handle;
    // Set by the lookup, after which the kernel can refuse the call without a request.
    TimePoint expiry_time = kNoDeadline;
  };

  struct Refusal {
    auto get_state_fields() { return std::tie(process_id, expiry_time); }

    // A thread pool can make a program's next call on another thread.
    pid_t process_id = 0;
    TimePoint expiry_time;
  };

  // Returns whether the thread's request on `inode_id`, within `call`, belongs to its Repetition.
  bool is_repetition(pid_t thread_id, const SystemCall& call, InodeId inode_id) const;
  Task<Result<FileAttributes>> select_generation(pid_t thread_id, EntryKey entry,
                                                 FileAttributes file);
  void end_repetition(pid_t thread_id);
  Task<void> end_repetition_at_expiry(pid_t thread_id, TimePoint expiry_time);

  MountContext& context_;
  // Keyed by thread id.
  absl::flat_hash_map<pid_t, Repetition> repetitions_;
  // Keyed by inode id and thread id.
  std::map<std::pair<InodeId, pid_t>, Refusal> refusals_;
  TaskScope scope_;
};

}  // namespace quorumfs
