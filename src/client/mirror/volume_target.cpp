#include "client/mirror/volume_target.h"

#include <absl/strings/str_split.h>

#include "client/copy/cluster_destination.h"
#include "client/lock_manager.h"
#include "client/path_resolution.h"
#include "client/snapshots/snapshots.h"
#include "client/tree/tree_removal.h"

namespace quorumfs {
namespace {

// Longer than the default time after which the lock of a killed run expires.
constexpr Duration kLockWaitTimeout = 15s;
constexpr Duration kLockPollInterval = 250ms;
constexpr FileLock kTargetLock{
    .type = LockType::kExclusive, .is_flock = true, .process_session_id = 1};

class VolumeTarget final : public MirrorTarget {
 public:
  VolumeTarget(Client& client, VolumeId volume_id)
      : client_(client),
        volume_id_(volume_id),
        destination_(client, {.preserves_buffering = true,
                              .keeps_equal_files = true,
                              .replaces_in_place = true,
                              .removes_other_attributes = true,
                              .authorize_change = [this] { return verify_lock(); }}) {}

  TreeDestination& get_destination() override { return destination_; }

  Task<Result<DestinationEntry>> locate_entry(std::string path) override {
    const size_t name_index = path.rfind('/') + 1;
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes directory,
                            co_await find_inode(path.substr(0, name_index)));
    co_return DestinationEntry{path, directory.handle.inode_id, path.substr(name_index)};
  }

  Task<Result<bool>> is_in_volume(Client& source, VolumeId volume_id) override {
    co_return volume_id == volume_id_&& source.get_cluster_view().get_map()->cluster_id() ==
        client_.get_cluster_view().get_map()->cluster_id();
  }

  Task<Result<bool>> has_entries() override {
    for (DirectoryReader reader(get_volume_root_id(volume_id_)); reader.has_more();) {
      QFS_CO_ASSIGN_OR_RETURN(const auto entries, co_await reader.read_page(client_));
      for (const DirectoryEntry& entry : entries) {
        if (entry.name != kMirrorDirectoryName) co_return true;
      }
    }
    co_return false;
  }

  Task<Result<void>> lock_target() override {
    QFS_CO_ASSIGN_OR_RETURN(const DestinationEntry entry, co_await locate_entry(kMirrorLockPath));
    QFS_CO_ASSIGN_OR_RETURN(
        const FileAttributes file,
        co_await client_.create_file(entry.directory_id, entry.name, CreateMode::kOpenExisting));
    lock_inode_id_ = file.handle.inode_id;
    Runtime& runtime = client_.get_runtime();
    for (const Deadline deadline = runtime.get_time() + kLockWaitTimeout;
         runtime.get_time() < deadline; co_await runtime.sleep_for(kLockPollInterval)) {
      const auto locked = co_await client_.get_lock_manager().set_lock(lock_inode_id_, kTargetLock);
      if (!has_error(locked, ErrorCode::kWouldBlock)) co_return locked;
    }
    co_return make_error(ErrorCode::kBusy, "another run has locked the target");
  }

  // The lock expires if this fails.
  Task<void> unlock_target() override {
    FileLock lock = kTargetLock;
    lock.type = LockType::kUnlocked;
    std::ignore = co_await client_.get_lock_manager().set_lock(lock_inode_id_, lock);
  }

  Task<Result<std::string>> read_state_file() override {
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes file, co_await find_inode(kMirrorStatePath));
    const FileClaim claim = client_.claim_file(file.handle);
    QFS_CO_ASSIGN_OR_RETURN(const Buffer text,
                            co_await client_.read_file(file.handle, 0, kMaxMirrorStateBytes));
    co_return std::string(text.get_view());
  }

  Task<Result<uint32_t>> get_file_type(std::string path) override {
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes inode, co_await find_inode(path));
    co_return (inode.mode & S_IFMT);
  }

  Task<Result<void>> make_directory_writable(std::string path) override { co_return {}; }

  Task<Result<void>> rename_entry(std::string old_path, std::string new_path) override {
    QFS_CO_ASSIGN_OR_RETURN(const DestinationEntry source, co_await locate_entry(old_path));
    QFS_CO_ASSIGN_OR_RETURN(const DestinationEntry target, co_await locate_entry(new_path));
    // The cluster moves one directory at a time, and refuses the moves that would wait too long.
    const auto permit = co_await rename_limit_.acquire();
    QFS_CO_RETURN_IF_ERROR(co_await verify_lock());
    co_return add_path_to_error(old_path,
                                co_await client_.rename_entry(source.directory_id, source.name,
                                                              target.directory_id, target.name));
  }

  Task<Result<void>> link_entry(std::string existing_path, std::string path) override {
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes inode, co_await find_inode(existing_path));
    QFS_CO_ASSIGN_OR_RETURN(const DestinationEntry entry, co_await locate_entry(path));
    co_return co_await destination_.store_hard_link(entry, existing_path, inode.handle.inode_id);
  }

  // No later run moves an inode into a tree that this phase removes, so one verification suffices.
  Task<Result<void>> remove_tree(std::string path) override {
    QFS_CO_ASSIGN_OR_RETURN(const DestinationEntry entry, co_await locate_entry(path));
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes inode, co_await find_inode(path));
    QFS_CO_RETURN_IF_ERROR(co_await verify_lock());
    const VisitedEntry visited{.directory_id = entry.directory_id,
                               .entry = {entry.name, inode.handle.inode_id, inode.mode & S_IFMT},
                               .path = path};
    co_return removal_walk_.get_result(
        co_await quorumfs::remove_tree(client_, removal_walk_, visited));
  }

  Task<Result<void>> update_contents(std::string path, uint64_t size, RangeSet cleared_ranges,
                                     TreeDestination::ContentsWriter write_contents) override {
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes file, co_await find_inode(path));
    if (file.is_write_once || file.has_final_contents())
      co_return make_error(ErrorCode::kNotSupported, "{} is written only once", path);
    if (file.size != size) {
      QFS_CO_RETURN_IF_ERROR(co_await verify_lock());
      QFS_CO_RETURN_IF_ERROR(
          add_path_to_error(path, co_await client_.set_attributes(file.handle, {.size = size})));
    }
    for (const Range range : cleared_ranges) {
      QFS_CO_RETURN_IF_ERROR(co_await verify_lock());
      QFS_CO_RETURN_IF_ERROR(add_path_to_error(
          path, co_await client_.allocate_range(file.handle, range.begin, range.get_length(),
                                                {.keeps_size = true, .clears_range = true})));
    }
    const auto write_chunk = [&](uint64_t offset, Buffer chunk) {
      return destination_.write_chunk(file.handle, offset, std::move(chunk));
    };
    QFS_CO_RETURN_IF_ERROR(add_path_to_error(path, co_await write_contents(write_chunk)));
    co_return {};
  }

  Task<Result<void>> update_metadata(std::string path, CopiedMetadata metadata) override {
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes inode, co_await find_inode(path));
    co_return add_path_to_error(path, co_await destination_.apply_metadata(inode.handle, metadata));
  }

  Task<Result<void>> replace_snapshot(std::string old_name, std::string new_name) override {
    QFS_CO_RETURN_IF_ERROR(co_await verify_lock());
    QFS_CO_RETURN_IF_ERROR(ignore_error(ErrorCode::kAlreadyExists,
                                        co_await create_snapshot(client_, volume_id_, new_name)));
    if (old_name.empty()) co_return {};
    co_return co_await delete_snapshot_unless_held(client_, volume_id_, old_name);
  }

 private:
  // A run that was paused until its lock expired must not change the target under its successor.
  Task<Result<void>> verify_lock() {
    return client_.get_lock_manager().verify_locks(kTargetLock.process_session_id, {},
                                                   client_.get_operation_deadline());
  }

  // Only the handle and the type of the root are set.
  Task<Result<FileAttributes>> find_inode(std::string path) {
    FileAttributes inode{.handle = {get_volume_root_id(volume_id_), 0}, .mode = S_IFDIR};
    const std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
    const uint64_t start_index = client_.start_path_resolution();
    for (const std::string& name : names) {
      if (name == ".") continue;
      QFS_CO_ASSIGN_OR_RETURN(
          inode, add_path_to_error(path, co_await client_.look_up_entry(inode.handle.inode_id, name,
                                                                        start_index)));
      if (!inode.is_directory() && (&name != &names.back() || path.ends_with('/')))
        co_return make_error(ErrorCode::kNotFound, "a component of {} is not a directory", path);
    }
    co_return inode;
  }

  Client& client_;
  const VolumeId volume_id_;
  ClusterDestination destination_;
  TreeWalk removal_walk_{client_.get_runtime()};
  Semaphore rename_limit_{16};
  InodeId lock_inode_id_ = 0;
};

}  // namespace

std::unique_ptr<MirrorTarget> make_volume_target(Client& client, VolumeId volume_id) {
  return std::make_unique<VolumeTarget>(client, volume_id);
}

}  // namespace quorumfs
