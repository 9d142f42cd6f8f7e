#include "fuse/mount_point.h"

#include <fcntl.h>
#include <mntent.h>
#include <spawn.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstring>
#include <filesystem>

namespace quorumfs {
namespace {

constexpr std::string_view kFileSystemType = "fuse.quorumfs";

// An unprivileged process unmounts through libfuse's setuid helper.
Result<void> run_unmount_helper(const std::string& path) {
  std::array<const char*, 6> arguments{"fusermount3", "-u", "-z", "--", path.c_str(), nullptr};
  pid_t process_id = 0;
  const int error = posix_spawnp(&process_id, arguments[0], nullptr, nullptr,
                                 const_cast<char**>(arguments.data()), environ);
  if (error != 0) return make_system_error(error, "run fusermount3");
  int status = 0;
  if (waitpid(process_id, &status, 0) < 0 || status != 0) {
    return make_error(ErrorCode::kIoError, "fusermount3 could not unmount {}", path);
  }
  return {};
}

}  // namespace

Result<void> check_fuse_available() {
  const int descriptor = open("/dev/fuse", O_RDWR | O_CLOEXEC);
  if (descriptor < 0) {
    return make_error(ErrorCode::kNotSupported,
                      "FUSE is unavailable: cannot open /dev/fuse: {}. Load the fuse module, or "
                      "give the container the device; the library and the file commands work "
                      "without it",
                      std::strerror(errno));
  }
  close(descriptor);
  return {};
}

std::string normalize_mount_point(const std::string& path) {
  std::error_code error;
  std::filesystem::path absolute = std::filesystem::absolute(path, error).lexically_normal();
  if (!absolute.has_filename()) absolute = absolute.parent_path();
  const std::filesystem::path parent = std::filesystem::canonical(absolute.parent_path(), error);
  return error ? absolute : parent / absolute.filename();
}

bool is_mounted(const std::string& path) {
  const std::string mount_point = normalize_mount_point(path);
  const std::unique_ptr<FILE, decltype(&endmntent)> table(setmntent("/proc/self/mounts", "re"),
                                                          endmntent);
  mntent entry{};
  std::array<char, 3 * PATH_MAX> line{};
  while (table && getmntent_r(table.get(), &entry, line.data(), line.size()) != nullptr) {
    if (entry.mnt_dir == mount_point && entry.mnt_type == kFileSystemType) return true;
  }
  return false;
}

Result<void> detach_mount(const std::string& path) {
  if (!is_mounted(path)) return {};
  const std::string mount_point = normalize_mount_point(path);
  if (umount2(mount_point.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW) == 0) return {};
  const int error = errno;
  // The mount process may have unmounted meanwhile.
  if (!is_mounted(path)) return {};
  if (error == EPERM) return run_unmount_helper(mount_point);
  return make_system_error(error, "unmount " + mount_point);
}

Result<void> prepare_mount_point(const std::string& path) {
  if (is_mounted(path)) {
    struct statvfs usage{};
    if (statvfs(path.c_str(), &usage) == 0 || errno != ENOTCONN) {
      return make_error(ErrorCode::kBusy, "{} is mounted already", path);
    }
    QFS_RETURN_IF_ERROR(detach_mount(path));
  }
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return make_system_error(errno, "mount point " + path);
  if (!S_ISDIR(status.st_mode)) {
    return make_error(ErrorCode::kNotDirectory, "mount point {} is not a directory", path);
  }
  return {};
}

}  // namespace quorumfs
