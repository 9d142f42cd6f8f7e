#pragma once

#include <map>
#include <memory>
#include <optional>
#include <tuple>

#include "client/file_types.h"
#include "client/metadata_session.h"

namespace quorumfs {

class LockManager;

// What an earlier mutation has done. One on an existing file can be overtaken by this client's own
// release of it.
enum class Registration { kNone, kPossible, kConfirmed };

// Registers a client with the write-once files that it has open for writing, and freezes each after
// its last close. See docs/design/immutable-files.md.
class WriterRegistry {
 public:
  WriterRegistry(Runtime& runtime, MetadataSession& session, LockManager& locks,
                 Duration operation_timeout)
      : runtime_(runtime),
        session_(session),
        locks_(locks),
        timeout_(operation_timeout),
        scope_(runtime) {}

  // Counts one open. It sends no request.
  void add_writer(FileHandle handle, Registration registration = Registration::kNone);
  // Call it after add_writer(). Returns true if no other client can now freeze the file, and false
  // if it is frozen, gone or no longer write-once. Errors: kUnavailable, kOverloaded.
  Task<Result<bool>> ensure_registration(FileHandle handle);
  // Keeps the present writers from freezing the file. Does nothing if there are none.
  void record_failed_write(FileHandle handle);
  // After the last writer, the registration ends in the background, which may freeze the file.
  void remove_writer(FileHandle handle);

  bool is_registered(FileHandle handle) const;
  bool has_pending_release(FileHandle handle) const;
  // These return false if a registration is still ending at the timeout or at `deadline`.
  Task<bool> wait_for_release(FileHandle handle);
  Task<bool> wait_for_all_releases(Deadline deadline);

  // Recreates the file if its generation `handle` is frozen. Returns the resulting generation,
  // after add_writer(). Errors: kFileGone (`handle` has ended), kNotPermitted (it is published).
  Task<Result<FileAttributes>> recreate_frozen_file(FileHandle handle);
  // Returns the inode's unfrozen generation. If there is none, it starts one with the same
  // contents. Errors: kFileGone, kNotPermitted (it is published), kNotSupported, kNoSpace,
  // kUnavailable.
  Task<Result<FileAttributes>> unfreeze_file(InodeId inode_id);
  // Freezes a write-once file unless it is empty or has a writer.
  Task<Result<FileAttributes>> freeze_idle_file(FileHandle handle);

  // See Client::encode_state().
  bool is_quiescent() const { return pending_release_count_ == 0; }
  void resume_renewals();
  auto get_state_fields() { return std::tie(files_); }

 private:
  struct File {
    auto get_state_fields() {
      return std::tie(writer_count, has_failed_write, may_be_registered, is_registered,
                      renewal_time);
    }

    uint32_t writer_count = 0;
    bool has_failed_write = false;
    bool may_be_registered = false;
    bool is_registered = false;
    TimePoint renewal_time;
    std::optional<proto::WriterAction> pending_release;
    WaitQueue changed;
  };

  Task<Result<FileAttributes>> send_action(FileHandle handle, proto::WriterAction action);
  Task<void> maintain_registration(FileHandle handle, std::shared_ptr<File> file);

  Runtime& runtime_;
  MetadataSession& session_;
  LockManager& locks_;
  const Duration timeout_;
  // Each entry has one task of maintain_registration().
  std::map<FileHandle, std::shared_ptr<File>> files_;
  size_t pending_release_count_ = 0;
  WaitQueue release_finished_;
  TaskScope scope_;
};

}  // namespace quorumfs
