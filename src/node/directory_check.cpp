#include "node/directory_check.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "config/node_config.h"
#include "mount_table/mount_table.h"
#include "node/node_identity.h"

namespace quorumfs {
namespace {

namespace fs = std::filesystem;

Result<void> check_fstab(const fs::path& directory, const std::string& fstab_path) {
  for (const MountTableEntry& entry : read_mount_table(fstab_path)) {
    if (!entry.mount_point.starts_with('/')) continue;
    // Resolving the mount point itself could wait for a network file system.
    std::error_code ignored;
    fs::path mount_point = fs::path(entry.mount_point).lexically_normal();
    if (!mount_point.has_filename()) mount_point = mount_point.parent_path();
    mount_point = fs::weakly_canonical(mount_point.parent_path(), ignored) / mount_point.filename();
    const bool is_ancestor = (directory / "").native().starts_with((mount_point / "").native());
    if (is_ancestor && !is_mount_point(mount_point)) {
      return make_error(ErrorCode::kNotFound, "the disk of {} is not mounted: {} lists {}",
                        directory.native(), fstab_path, entry.mount_point);
    }
  }
  return {};
}

}  // namespace

bool is_mount_point(const std::string& path) {
  struct statx status{};
  return statx(AT_FDCWD, path.c_str(), 0, 0, &status) == 0 &&
         (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

Result<void> check_disk_is_mounted(const std::string& directory,
                                   const std::vector<std::string>& directories,
                                   const std::string& fstab_path) {
  std::error_code ignored;
  fs::path path = fs::weakly_canonical(directory, ignored);
  // Opening the directory reports why its path cannot be resolved.
  if (path.empty()) return {};
  if (!path.has_filename()) path = path.parent_path();
  QFS_RETURN_IF_ERROR(check_fstab(path, fstab_path));
  if (fs::exists(path, ignored)) return {};

  const bool is_new_node = std::ranges::none_of(directories, [&](const fs::path& other) {
    return fs::exists(other / kIdentityPath, ignored);
  });
  // A mount point without its disk is absent or empty.
  const fs::path parent = path.parent_path();
  if (is_new_node &&
      (is_mount_point(parent) || (fs::exists(parent, ignored) && !fs::is_empty(parent, ignored)))) {
    return {};
  }
  return make_error(ErrorCode::kNotFound,
                    "{} does not exist; mount its disk, or create the directory on a new disk",
                    directory);
}

Result<void> check_fast_directory(const std::string& fast_directory,
                                  const std::vector<std::string>& data_directories) {
  std::error_code error;
  const fs::path path = fs::canonical(fast_directory, error);
  if (!error && !fs::is_directory(path, error) && !error)
    error = std::make_error_code(std::errc::not_a_directory);
  if (error) {
    return make_error(ErrorCode::kNotFound,
                      "storage.fast_directory: {}: {}; mount the SSD, and create the directory",
                      fast_directory, error.message());
  }
  for (const std::string& directory : data_directories) {
    const fs::path data_path = fs::weakly_canonical(directory, error);
    if (error) continue;
    if (const Result<void> result = check_separate_directories(path, data_path); !result) {
      return make_error(ErrorCode::kInvalidArgument, "storage.fast_directory: {}",
                        result.error().message);
    }
  }
  return {};
}

}  // namespace quorumfs
