#pragma once

#include <set>

#include "client/copy/tree_copy.h"

namespace quorumfs {

// In the target's root. It has the lock, the state and the staged entries.
inline constexpr char kMirrorDirectoryName[] = ".quorumfs-mirror";
inline constexpr char kMirrorLockPath[] = ".quorumfs-mirror/lock";
inline constexpr char kMirrorStatePath[] = ".quorumfs-mirror/state";
inline constexpr char kMirrorStagingPath[] = ".quorumfs-mirror/staging";
// Names in kMirrorDirectoryName. Each is the last readable version of a moved file, whose path the
// file that it replaces still has. They stay until a run succeeds.
inline constexpr char kRetainedFilePrefix[] = "retained-";
// A source that is itself a mirror's target has the reserved name too.
inline constexpr char kSourceMirrorPath[] = ".quorumfs-mirror/source";
inline constexpr size_t kMaxMirrorStateBytes = 1 << 20;

struct TargetStatus {
  bool has_mtime(int64_t mtime_ns) const {
    return attributes.mtime_ns <= mtime_ns &&
           __int128_t{mtime_ns} - attributes.mtime_ns < time_resolution_ns;
  }
  // Whether a regular file has the size and mtime of `source`, or another inode its type and value.
  bool resembles_source(const FileAttributes& source) const {
    if ((attributes.mode & S_IFMT) != (source.mode & S_IFMT)) return false;
    if (source.is_regular_file())
      return attributes.size == source.size && has_mtime(source.mtime_ns);
    return attributes.symlink_target == source.symlink_target &&
           attributes.device_number == source.device_number;
  }

  FileAttributes attributes;
  // It is the root of another volume or file system, which a mirror never changes.
  bool is_foreign = false;
  // The file system rounds times down to a multiple of this.
  int64_t time_resolution_ns = 1;
};

// The tree that a mirror writes to. Paths are relative to its root, which is ".", and lead through
// no symlink. A change is durable when its method returns, except that a new entry is durable only
// after update_metadata() or finish_directory() of its directory.
// Errors of each method with a path: kNotFound; kNotSupported from one that stores an inode or its
// metadata, if it has stored all that the target can hold.
class MirrorTarget {
 public:
  virtual ~MirrorTarget() = default;

  // It creates no temporary entries.
  virtual TreeDestination& get_destination() = 0;
  // Returns the argument for get_destination(). The entry need not exist.
  virtual Task<Result<DestinationEntry>> locate_entry(std::string path) = 0;

  // Returns whether the root is in that volume of the cluster of `source`.
  virtual Task<Result<bool>> is_in_volume(Client& source, VolumeId volume_id) = 0;
  // Creates and locks kMirrorLockPath, until unlock_target(). Errors: kBusy.
  virtual Task<Result<void>> lock_target() = 0;
  virtual Task<void> unlock_target() = 0;
  // Fails once the lock has expired.
  virtual Task<Result<void>> verify_lock() = 0;
  // Fails if a restore or recovery of the target may have undone a change by this object.
  virtual Task<Result<void>> check_no_rollback() = 0;
  // Returns whether a recovery may have undone a part of the run that took the snapshot `name`.
  virtual Task<Result<bool>> may_have_lost_changes(std::string name) = 0;
  virtual Task<Result<std::string>> read_state_file() = 0;

  virtual Task<Result<TargetStatus>> get_status(std::string path) = 0;
  virtual Task<Result<std::set<std::string>>> list_names(std::string path) = 0;
  // Returns whether update_metadata() would change nothing but the atime, and succeed.
  virtual Task<bool> has_metadata(std::string path, FileAttributes attributes,
                                  CopiedMetadata metadata) = 0;
  // Lets this process change the directory's entries, until its metadata is set again.
  virtual Task<Result<void>> make_directory_writable(std::string path) = 0;
  virtual Task<Result<void>> rename_entry(std::string old_path, std::string new_path) = 0;
  // Makes `path` a hard link to the inode of `existing_path`.
  virtual Task<Result<void>> link_entry(std::string existing_path, std::string path) = 0;
  // Errors: kBusy for another volume, file system or mirror, which keeps its contents.
  virtual Task<Result<void>> remove_tree(std::string path) = 0;
  // Resizes the file, makes `cleared_ranges` holes and stores the data of `write_contents`.
  virtual Task<Result<void>> update_contents(std::string path, uint64_t size,
                                             RangeSet cleared_ranges,
                                             TreeDestination::ContentsWriter write_contents) = 0;
  // Also removes the extended attributes that `metadata` lacks.
  virtual Task<Result<void>> update_metadata(std::string path, CopiedMetadata metadata) = 0;

  // If the target has snapshots, takes `new_name` and deletes the obsolete ones. Idempotent.
  virtual Task<Result<void>> replace_snapshots(
      std::string new_name, std::function<bool(const std::string&)> is_obsolete) = 0;
};

inline std::string get_target_directory_path(const std::string& path) {
  const size_t separator_index = path.rfind('/');
  return separator_index == std::string::npos ? "." : path.substr(0, separator_index);
}

// For the repetition of a step that an interrupted run has completed.
inline Result<void> ignore_error(ErrorCode code, Result<void> result) {
  return has_error(result, code) ? Result<void>() : std::move(result);
}

inline bool is_space_error(const Result<void>& result) {
  return has_error(result, ErrorCode::kNoSpace) || has_error(result, ErrorCode::kQuotaExceeded);
}

// Accepts an existing directory.
inline Task<Result<void>> create_private_directory(MirrorTarget& target, std::string path) {
  QFS_CO_ASSIGN_OR_RETURN(const DestinationEntry entry, co_await target.locate_entry(path));
  const CopiedMetadata metadata{.attributes = {.mode = S_IFDIR | S_IRWXU}};
  QFS_CO_RETURN_IF_ERROR(co_await target.get_destination().create_directory(entry, metadata));
  co_return {};
}

}  // namespace quorumfs
