#include "client/snapshots/snapshot_restore.h"

#include "client/copy/cluster_destination.h"
#include "client/path_resolution.h"
#include "client/snapshots/snapshot_source.h"
#include "client/snapshots/snapshots.h"
#include "client/tree/rollback_detector.h"

namespace quorumfs {
namespace {

// A holder is a prefix and a key, which names the destination's entry. The prefix is random at
// first, so that a run which finds the entry taken releases no other run's hold. Before anything is
// stored in the destination, the holder is bound to it: the prefix becomes "SOURCE_ID-to-COPY_ID-".
// The holders of 0.6.0 have no prefix.
constexpr char kKeyStart[] = "restore-";
constexpr char kBindingSeparator[] = "-to-";
constexpr size_t kMaxPrefixLength = 48;

bool is_bound_holder(const std::string& holder) {
  return holder.find(kBindingSeparator) < holder.find(kKeyStart);
}

// Returns whether `inode` is as a copy of `source` is just after its creation.
Task<Result<bool>> is_initial_copy(Client& client, const FileAttributes& inode,
                                   const FileAttributes& source) {
  if ((inode.mode & S_IFMT) != (source.mode & S_IFMT)) co_return false;
  if (inode.is_regular_file()) co_return inode.size == 0;
  if (!inode.is_directory())
    co_return inode.symlink_target == source.symlink_target&& inode.device_number ==
        source.device_number;
  for (DirectoryReader reader(inode.handle.inode_id); reader.has_more();) {
    QFS_CO_ASSIGN_OR_RETURN(const auto entries, co_await reader.read_page(client));
    if (!entries.empty()) co_return false;
  }
  co_return true;
}

class SnapshotRestore {
 public:
  SnapshotRestore(Client& client, TreeWalk& walk, VolumeId volume_id, std::string name,
                  RestoreRequest request)
      : client_(client),
        walk_(walk),
        snapshot_{.volume_id = volume_id},
        name_(std::move(name)),
        request_(std::move(request)) {}

  Task<Result<void>> restore_path() {
    const RollbackDetector rollbacks(client_);
    QFS_CO_ASSIGN_OR_RETURN(entry_, co_await resolve_parent(client_, request_.destination_path));
    QFS_CO_ASSIGN_OR_RETURN(const proto::SnapshotRecord record,
                            co_await find_snapshot(client_, snapshot_.volume_id, name_));
    snapshot_.snapshot_id = record.snapshot_id();
    QFS_CO_RETURN_IF_ERROR(co_await find_source());
    key_ = fmt::format("{}{}-{}", kKeyStart, entry_.directory_id, entry_.name)
               .substr(0, kMaxNameLength - kMaxPrefixLength);
    for (const std::string& holder : record.holders()) {
      if (holder.substr(std::min(holder.size(), holder.find(kKeyStart))) == key_)
        earlier_holders_.insert(holder);
    }
    QFS_CO_RETURN_IF_ERROR(co_await acquire_hold());

    Result<void> copied = co_await copy_tree();
    if (copied) copied = co_await rollbacks.check_no_rollback();
    // With kAlreadyExists, a destination that this run has not registered is another client's.
    const bool is_taken = has_error(copied, ErrorCode::kAlreadyExists) && !copy_id_;
    if (!walk_.get_result(copied) && !is_taken) {
      const auto partial_copy = co_await client_.look_up_entry(entry_.directory_id, entry_.name);
      if (!has_error(partial_copy, ErrorCode::kNotFound)) co_return copied;
    }
    std::set<std::string> holders{holder_};
    if (!is_taken) holders.merge(earlier_holders_);
    Result<void> released;
    for (const std::string& holder : holders) {
      if (released)
        released = co_await release_snapshot(client_, snapshot_.volume_id, name_, holder);
    }
    co_return copied ? released : copied;
  }

 private:
  Task<Result<void>> find_source() {
    const SnapshotReader reader(client_);
    source_.path = request_.source_path;
    QFS_CO_ASSIGN_OR_RETURN(const SnapshotInode inode,
                            co_await reader.resolve_path(snapshot_, source_.path));
    QFS_CO_ASSIGN_OR_RETURN(source_.attributes, co_await reader.get_attributes(inode));
    if ((entry_.requires_directory || source_.path.ends_with('/')) &&
        !source_.attributes.is_directory()) {
      co_return make_error(ErrorCode::kNotDirectory, "{} is not a directory", source_.path);
    }
    co_return {};
  }

  std::string make_bound_holder(InodeId copy_id) const {
    return fmt::format("{}{}{}-{}", source_.attributes.handle.inode_id, kBindingSeparator, copy_id,
                       key_);
  }

  // Returns the holder that allows a run to continue in `existing`, or an empty string.
  Task<Result<std::string>> find_resumable_holder(const FileAttributes& existing) {
    const std::string bound_holder = make_bound_holder(existing.handle.inode_id);
    if (earlier_holders_.contains(bound_holder)) co_return bound_holder;
    // A run can have ended between the creation and the binding.
    const auto unbound_holder = std::ranges::find_if_not(earlier_holders_, is_bound_holder);
    if (unbound_holder == earlier_holders_.end()) co_return "";
    QFS_CO_ASSIGN_OR_RETURN(const bool is_initial,
                            co_await is_initial_copy(client_, existing, source_.attributes));
    co_return is_initial ? *unbound_holder : "";
  }

  // Errors: kAlreadyExists.
  Task<Result<void>> acquire_hold() {
    const std::string& path = request_.destination_path;
    const auto existing = co_await client_.look_up_entry(entry_.directory_id, entry_.name);
    if (!has_error(existing, ErrorCode::kNotFound)) {
      QFS_CO_RETURN_IF_ERROR(add_path_to_error(path, existing));
      QFS_CO_ASSIGN_OR_RETURN(holder_,
                              add_path_to_error(path, co_await find_resumable_holder(*existing)));
      if (holder_.empty()) {
        co_return make_error(ErrorCode::kAlreadyExists,
                             "{} exists, and is no unfinished restore of {} from this snapshot",
                             path, source_.path);
      }
      if (!request_.is_resumed) {
        co_return make_error(ErrorCode::kAlreadyExists,
                             "{} exists; the resume option continues its unfinished restore", path);
      }
      if (existing->is_directory() ||
          (existing->is_regular_file() && existing->size == source_.attributes.size &&
           existing->mtime_ns == source_.attributes.mtime_ns)) {
        copy_id_ = existing->handle.inode_id;
        co_return co_await hold_snapshot(client_, snapshot_.volume_id, name_, holder_);
      }
      // The next copy is another inode, so the holder must be unbound at its creation.
      QFS_CO_RETURN_IF_ERROR(
          add_path_to_error(path, co_await client_.remove_file(entry_.directory_id, entry_.name,
                                                               existing->handle.inode_id)));
    }
    holder_ = fmt::format("{:016x}-{}", client_.get_runtime().get_random(), key_);
    if (request_.is_resumed && !earlier_holders_.empty()) {
      co_return co_await replace_snapshot_holder(client_, snapshot_.volume_id, name_,
                                                 *earlier_holders_.begin(), holder_);
    }
    co_return co_await hold_snapshot(client_, snapshot_.volume_id, name_, holder_);
  }

  Task<Result<void>> bind_holder(const DestinationEntry& entry, InodeId inode_id) {
    if (entry.path != request_.destination_path) co_return {};
    if (source_.attributes.is_directory() && copy_id_.value_or(inode_id) != inode_id)
      co_return make_error(ErrorCode::kConflict, "{} was replaced during the restore", entry.path);
    copy_id_ = inode_id;
    std::string bound_holder = make_bound_holder(inode_id);
    if (bound_holder == holder_) co_return {};
    const Result<void> replaced = co_await replace_snapshot_holder(client_, snapshot_.volume_id,
                                                                   name_, holder_, bound_holder);
    // The copy can be completed, but not resumed.
    if (has_error(replaced, ErrorCode::kNoSpace)) co_return {};
    // After a failure, the catalog can have either.
    earlier_holders_.insert(std::exchange(holder_, std::move(bound_holder)));
    co_return replaced;
  }

  Task<Result<void>> copy_tree() {
    const bool is_resumed = copy_id_.has_value();
    SnapshotSource source(client_, snapshot_);
    ClusterDestination destination(
        client_, {.preserves_flags = true,
                  .creates_exclusively = !is_resumed,
                  .keeps_equal_files = is_resumed,
                  .replaces_in_place = is_resumed,
                  .removes_other_attributes = true,
                  .register_inode = std::bind_front(&SnapshotRestore::bind_holder, this)});
    TreeCopy copy(source, destination, walk_, /*preserves_metadata=*/true);
    co_return co_await copy.copy_entry(
        source_, {request_.destination_path, entry_.directory_id, entry_.name});
  }

  Client& client_;
  TreeWalk& walk_;
  SnapshotKey snapshot_;
  const std::string name_;
  const RestoreRequest request_;
  SourceEntry source_;
  EntryLocation entry_;
  std::string key_;
  std::string holder_;
  // The other holders that have `key_`.
  std::set<std::string> earlier_holders_;
  // The destination's inode, once it is known to be this restore's.
  std::optional<InodeId> copy_id_;
};

}  // namespace

Task<Result<void>> restore_from_snapshot(Client& client, TreeWalk& walk, VolumeId volume_id,
                                         std::string name, RestoreRequest request) {
  if (request.source_path.empty()) {
    co_return make_error(ErrorCode::kNotFound,
                         R"(the source path is empty; "." is the volume's root)");
  }
  SnapshotRestore restore(client, walk, volume_id, std::move(name), std::move(request));
  co_return co_await restore.restore_path();
}

}  // namespace quorumfs
