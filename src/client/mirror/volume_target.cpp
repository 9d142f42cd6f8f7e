#include "client/mirror/volume_target.h"

#include <absl/strings/str_split.h>

#include "client/copy/cluster_destination.h"
#include "client/lock_manager.h"
#include "client/path_resolution.h"
#include "client/snapshots/snapshot_reader.h"
#include "client/snapshots/snapshots.h"
#include "client/tree/rollback_detector.h"
#include "cluster/partition_counts.h"

namespace quorumfs {
namespace {

// Covers the default timeout of a killed run's lock, which a change of the leader starts again.
constexpr Duration kLockWaitTimeout = 30s;
constexpr Duration kLockPollInterval = 250ms;
constexpr FileLock kTargetLock{
    .type = LockType::kExclusive, .is_flock = true, .process_session_id = 1};

class VolumeTarget final : public MirrorTarget {
 public:
  VolumeTarget(Client& client, VolumeId volume_id)
      : client_(client),
        volume_id_(volume_id),
        destination_(client, {.preserves_flags = true,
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

  Task<Result<std::set<std::string>>> list_names(std::string path) override {
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes directory, co_await find_inode(path));
    std::set<std::string> names;
    for (DirectoryReader reader(directory.handle.inode_id); reader.has_more();) {
      QFS_CO_ASSIGN_OR_RETURN(const auto entries,
                              add_path_to_error(path, co_await reader.read_page(client_)));
      for (const DirectoryEntry& entry : entries) names.insert(entry.name);
    }
    co_return names;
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

  Task<Result<TargetStatus>> get_status(std::string path) override {
    QFS_CO_ASSIGN_OR_RETURN(FileAttributes inode, co_await find_inode(path));
    // A lookup can return an older mtime of a directory.
    if (inode.is_directory()) {
      QFS_CO_ASSIGN_OR_RETURN(
          inode, add_path_to_error(path, co_await client_.get_attributes(inode.handle)));
    }
    co_return TargetStatus{inode, is_foreign(inode)};
  }

  Task<bool> has_metadata(std::string path, FileAttributes attributes,
                          CopiedMetadata metadata) override {
    const auto get_fields = [](const FileAttributes& inode) {
      return std::tuple(inode.mode, inode.uid, inode.gid, inode.mtime_ns, inode.is_buffered,
                        inode.is_write_once, inode.allows_unlinked_writes);
    };
    if (get_fields(attributes) != get_fields(metadata.attributes) ||
        (metadata.attributes.is_frozen && attributes.needs_writer_registration())) {
      co_return false;
    }
    const auto names = co_await client_.list_extended_attributes(attributes.handle);
    if (!names || names->size() != metadata.extended_attributes.size()) co_return false;
    for (const auto& [name, value] : metadata.extended_attributes) {
      if (co_await client_.get_extended_attribute(attributes.handle, name) != value)
        co_return false;
    }
    co_return true;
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
    const auto existing = co_await client_.look_up_entry(entry.directory_id, entry.name);
    if (existing && existing->handle.inode_id == inode.handle.inode_id) co_return {};
    co_return co_await destination_.store_hard_link(entry, existing_path, inode.handle.inode_id);
  }

  Task<Result<void>> remove_tree(std::string path) override {
    QFS_CO_ASSIGN_OR_RETURN(const DestinationEntry entry, co_await locate_entry(path));
    const auto inode = co_await client_.look_up_entry(entry.directory_id, entry.name);
    // A dangling entry has no attributes, but can be removed.
    if (has_error(inode, ErrorCode::kCorruption)) {
      const Result<void> result = co_await remove_entry(entry, {.file_type = S_IFREG});
      if (!has_error(result, ErrorCode::kIsDirectory)) co_return result;
      co_return add_path_to_error(
          path, co_await client_.remove_directory(entry.directory_id, entry.name));
    }
    QFS_CO_RETURN_IF_ERROR(add_path_to_error(path, inode));
    co_return co_await remove_entry(entry, {.inode_id = inode->handle.inode_id,
                                            .file_type = inode->mode & S_IFMT,
                                            .is_volume_root = is_foreign(*inode)});
  }

  Task<Result<void>> update_contents(std::string path, uint64_t size, RangeSet cleared_ranges,
                                     TreeDestination::ContentsWriter write_contents) override {
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes file, co_await find_inode(path));
    if (file.is_write_once || file.has_final_contents())
      co_return make_error(ErrorCode::kNotSupported, "{} is written only once", path);
    if ((file.mode & (S_ISUID | S_ISGID)) != 0) {
      QFS_CO_RETURN_IF_ERROR(co_await verify_lock());
      QFS_CO_RETURN_IF_ERROR(add_path_to_error(
          path, co_await client_.set_attributes(file.handle, {.mode = file.mode & ACCESSPERMS})));
    }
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

  Task<Result<void>> replace_snapshots(
      std::string new_name, std::function<bool(const std::string&)> is_obsolete) override {
    QFS_CO_ASSIGN_OR_RETURN(const proto::SnapshotList list,
                            co_await list_snapshots(client_, volume_id_));
    QFS_CO_RETURN_IF_ERROR(co_await verify_lock());
    QFS_CO_RETURN_IF_ERROR(ignore_error(ErrorCode::kAlreadyExists,
                                        co_await create_snapshot(client_, volume_id_, new_name)));
    for (const proto::SnapshotRecord& record : list.snapshots()) {
      if (is_obsolete(record.name()) && !record.is_damaged())
        QFS_CO_RETURN_IF_ERROR(
            co_await delete_snapshot_unless_held(client_, volume_id_, record.name()));
    }
    co_return {};
  }

  // A run that was paused until its lock expired must not change the target under its successor.
  Task<Result<void>> verify_lock() override {
    return client_.get_lock_manager().verify_locks(kTargetLock.process_session_id, {},
                                                   client_.get_operation_deadline());
  }

  Task<Result<void>> check_no_rollback() override { return rollbacks_.check_no_rollback(); }

  // A partition that has the snapshot has all earlier changes. The catalog notices a loss later.
  Task<Result<bool>> may_have_lost_changes(std::string name) override {
    const std::shared_ptr<const proto::ClusterMap> map = client_.get_cluster_view().get_map();
    if (map->rollback_epoch() == 0) co_return false;
    const Result<SnapshotId> snapshot_id = co_await find_intact_snapshot(client_, volume_id_, name);
    if (has_error(snapshot_id, ErrorCode::kNotFound) ||
        has_error(snapshot_id, ErrorCode::kCorruption))
      co_return true;
    QFS_CO_RETURN_IF_ERROR(snapshot_id);
    for (PartitionId id = 0; id < get_allocatable_partition_count(*map); ++id) {
      const SnapshotInode probe{{volume_id_, *snapshot_id}, make_inode_id(id, 1)};
      const auto inode = co_await SnapshotReader(client_).get_attributes(probe);
      if (has_error(inode, ErrorCode::kFileGone)) co_return true;
      if (!has_error(inode, ErrorCode::kNotFound)) QFS_CO_RETURN_IF_ERROR(inode);
    }
    co_return false;
  }

 private:
  bool is_foreign(const FileAttributes& inode) const {
    return inode.is_volume_root() && inode.volume_id != volume_id_;
  }

  // A successor can fill the tree again, so each removal verifies the lock.
  Task<Result<void>> remove_entry(DestinationEntry entry, DirectoryEntry inode) {
    if (inode.is_volume_root) {
      co_return make_error(ErrorCode::kBusy, "{} in the target is another volume", entry.path);
    }
    const bool is_directory = S_ISDIR(inode.file_type);
    Result<void> result;
    for (DirectoryReader reader(inode.inode_id); is_directory && reader.has_more();) {
      auto children = co_await reader.read_page(client_);
      if (has_error(children, ErrorCode::kNotFound)) break;
      QFS_CO_RETURN_IF_ERROR(add_path_to_error(entry.path, children));
      const auto remove_child = [&](DirectoryEntry child) -> Task<Result<void>> {
        const auto removed = co_await remove_entry(
            {join_path(entry.path, child.name), inode.inode_id, child.name}, child);
        if (!removed) result = removed;
        co_return {};
      };
      const auto read_page = [&]() -> Task<Result<std::vector<DirectoryEntry>>> {
        co_return std::exchange(*children, {});
      };
      QFS_CO_RETURN_IF_ERROR(co_await removal_walk_.visit_entries(read_page, remove_child));
    }
    QFS_CO_RETURN_IF_ERROR(result);
    QFS_CO_RETURN_IF_ERROR(co_await verify_lock());
    result = co_await (is_directory
                           ? client_.remove_directory(entry.directory_id, entry.name)
                           : client_.remove_file(entry.directory_id, entry.name, inode.inode_id));
    co_return add_path_to_error(entry.path, ignore_error(ErrorCode::kNotFound, std::move(result)));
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
      if (&name == &names.back() && !path.ends_with('/')) break;
      if (!inode.is_directory())
        co_return make_error(ErrorCode::kNotFound, "a component of {} is not a directory", path);
      if (is_foreign(inode))
        co_return make_error(ErrorCode::kBusy, "{} in the target is in another volume", path);
    }
    co_return inode;
  }

  Client& client_;
  const VolumeId volume_id_;
  ClusterDestination destination_;
  const RollbackDetector rollbacks_{client_};
  TreeWalk removal_walk_{client_.get_runtime()};
  Semaphore rename_limit_{16};
  InodeId lock_inode_id_ = 0;
};

}  // namespace

std::unique_ptr<MirrorTarget> make_volume_target(Client& client, VolumeId volume_id) {
  return std::make_unique<VolumeTarget>(client, volume_id);
}

}  // namespace quorumfs
