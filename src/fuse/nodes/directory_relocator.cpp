#include "fuse/nodes/directory_relocator.h"

#include <climits>

#include "client/metadata_session.h"
#include "fuse/caller/path_calls.h"
#include "fuse/mount_context.h"

namespace quorumfs {
namespace {

constexpr Duration kMaxBlockedTime = 2s;
constexpr Duration kBlockingPollInterval = 20ms;
constexpr Duration kRelocationTimeout = 10s;
// A retry waits for this fraction of the time that has passed.
constexpr int kRetryDelayDivisor = 32;

// Errors: kConflict if the directory has moved again.
Task<Result<std::string>> find_name(Client& client, InodeId parent_id, InodeId directory_id) {
  for (std::string last_name;;) {
    QFS_CO_ASSIGN_OR_RETURN(const DirectoryPage page,
                            co_await client.read_directory(parent_id, last_name));
    const auto entry = std::ranges::find(page.entries, directory_id, &DirectoryEntry::inode_id);
    if (entry != page.entries.end()) co_return entry->name;
    if (!page.has_more || page.entries.empty()) {
      co_return make_error(ErrorCode::kConflict, "directory {} is no longer in directory {}",
                           directory_id, parent_id);
    }
    last_name = page.entries.back().name;
  }
}

// Returns the path from the root.
Task<Result<std::string>> find_path(Client& client, FileAttributes directory) {
  std::string path;
  while (path.size() < PATH_MAX) {
    QFS_CO_ASSIGN_OR_RETURN(const std::string name, co_await find_name(client, directory.parent_id,
                                                                       directory.handle.inode_id));
    path.insert(0, path.empty() ? name : name + "/");
    if (directory.parent_id == client.get_root_inode_id()) co_return path;
    QFS_CO_ASSIGN_OR_RETURN(directory, co_await client.get_attributes({directory.parent_id, 0}));
  }
  co_return make_error(ErrorCode::kTooLarge, "the path exceeds {} bytes", PATH_MAX);
}

// The GETATTR that this forces confirms the move.
Result<void> look_up_path(const Descriptor& root, const std::string& path) {
  struct statx status{};
  if (statx(root.get_number(), path.c_str(),
            AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_FORCE_SYNC, STATX_MODE,
            &status) == 0) {
    return {};
  }
  return make_system_error(errno, "statx of the new path");
}

bool is_permanent_failure(const Result<void>& result) {
  return has_error(result, ErrorCode::kNotSupported) || has_error(result, ErrorCode::kTooLarge) ||
         has_error(result, ErrorCode::kPermissionDenied) || has_error(result, ErrorCode::kFileGone);
}

}  // namespace

DirectoryRelocator::DirectoryRelocator(EventLoop& loop, MountContext& context)
    : context_(context),
      loop_(loop),
      failure_log_(loop, "the kernel keeps the old parent of a directory"),
      accessor_(loop, context, find_mount_root),
      scope_(loop) {}

Task<Result<bool>> DirectoryRelocator::update_parent(std::shared_ptr<MountNode> directory,
                                                     InodeId parent_id, pid_t caller_thread_id,
                                                     bool follows_lookup) {
  if (!directory->dentry.has_name() || directory->dentry.has_parent(parent_id) ||
      directory->dentry.unreachable_parent_id == parent_id ||
      accessor_.find_access(caller_thread_id)) {
    co_return true;
  }
  // A rename of the directory holds the locks that the move needs.
  if (follows_lookup &&
      find_rename_flags(co_await context_.caller_inspector.read_system_call(caller_thread_id))) {
    co_return true;
  }
  // A relocation in progress may be for an earlier move.
  for (int attempt = 0; attempt < 2 && !directory->dentry.has_parent(parent_id); ++attempt) {
    const auto [position, is_new] = relocations_.try_emplace(directory->node_id);
    if (is_new) {
      position->second = std::make_shared<Relocation>(directory, parent_id);
      scope_.spawn(run_relocation(position->second));
    }
    const std::shared_ptr<Relocation> relocation = position->second;
    co_await wait_for_relocation(*relocation);
    if (directory->dentry.has_parent(parent_id)) break;
    const Result<void>& result = relocation->result;
    if (has_error(result, ErrorCode::kNotSupported)) co_return false;
    if (is_transient_failure(result) || has_error(result, ErrorCode::kIoError))
      co_return Failure(result.error());
    if (is_new) break;
  }
  co_return true;
}

// Neither a slow cluster nor a pause of this process counts as blocked time.
Task<void> DirectoryRelocator::wait_for_relocation(Relocation& relocation) {
  const auto is_own_request = [&](const KernelRequest::Link& link) {
    return find_directory(link.request->get_caller().pid) == relocation.directory;
  };
  while (relocation.blocked_time < kMaxBlockedTime) {
    const Duration next_time = relocation.blocked_time + kBlockingPollInterval;
    if (co_await relocation.finished.wait(loop_.get_time() + kBlockingPollInterval)) break;
    if (*relocation.has_reached_kernel &&
        std::ranges::none_of(context_.requests.pending, is_own_request)) {
      relocation.blocked_time = std::max(relocation.blocked_time, next_time);
    }
  }
}

std::shared_ptr<MountNode> DirectoryRelocator::find_directory(pid_t thread_id) const {
  const auto access = accessor_.find_access(thread_id);
  if (!access) return nullptr;
  const std::shared_ptr<MountNode>& directory = relocations_.at(access->node_id)->directory;
  return directory->lookup_count > 0 ? directory : nullptr;
}

Task<void> DirectoryRelocator::run_relocation(std::shared_ptr<Relocation> relocation) {
  MountNode& directory = *relocation->directory;
  const TimePoint start_time = loop_.get_time();
  Result<void> result = co_await look_up_new_path(relocation);
  while (!result && !is_permanent_failure(result) &&
         loop_.get_time() < start_time + kRelocationTimeout) {
    co_await loop_.sleep_for((loop_.get_time() - start_time) / kRetryDelayDivisor);
    result = co_await look_up_new_path(relocation);
  }
  if (!result) failure_log_.record_failure({.inode_id = directory.handle.inode_id}, result.error());
  relocation->result = result;
  directory.dentry.unreachable_parent_id =
      is_permanent_failure(result) && !has_error(result, ErrorCode::kNotSupported)
          ? relocation->parent_id
          : 0;
  relocations_.erase(directory.node_id);
  relocation->finished.set();
}

Task<Result<void>> DirectoryRelocator::look_up_new_path(std::shared_ptr<Relocation> relocation) {
  const MountNode& directory = *relocation->directory;
  QFS_CO_ASSIGN_OR_RETURN(FileAttributes attributes,
                          co_await context_.client.get_attributes(directory.handle));
  if (directory.lookup_count == 0 || directory.dentry.has_parent(attributes.parent_id)) {
    co_return Result<void>{};
  }
  QFS_CO_ASSIGN_OR_RETURN(const std::string path, co_await find_path(context_.client, attributes));
  const MountAccessor::Call call = [path, has_reached_kernel = relocation->has_reached_kernel](
                                       const Descriptor& root, size_t) {
    *has_reached_kernel = true;
    return look_up_path(root, path);
  };
  QFS_CO_RETURN_IF_ERROR(co_await accessor_.run_call(directory.node_id, call));
  if (directory.dentry.has_parent(attributes.parent_id)) co_return Result<void>{};
  co_return make_error(ErrorCode::kConflict, "the kernel has cached another node at the new path");
}

}  // namespace quorumfs
