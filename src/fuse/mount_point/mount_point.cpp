#include "fuse/mount_point/mount_point.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstring>
#include <filesystem>
#include <map>

#include "mount_table/mount_table.h"

namespace quorumfs {
namespace {

// MOVE_MOUNT_BENEATH of Linux 6.5.
constexpr unsigned kMoveMountBeneathFlag = 0x200;
// Other processes can take and free device numbers during an attempt.
constexpr int kMaxNumberAttemptCount = 100;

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

Result<void> detach_top_mount(const std::string& path) {
  const std::string mount_point = normalize_mount_point(path);
  if (umount2(mount_point.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW) == 0) return {};
  const int error = errno;
  // The mount process may have unmounted meanwhile.
  if (!is_mounted(path)) return {};
  if (error == EPERM) return run_unmount_helper(mount_point);
  return make_system_error(error, "unmount " + mount_point);
}

Result<dev_t> read_device_number(const Descriptor& file) {
  struct statx status{};
  if (statx(file.get_number(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) != 0) {
    return make_system_error(errno, "statx of the mount point");
  }
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

// `option` is a flag or KEY=VALUE, as for libfuse.
Result<void> set_file_system_option(const Descriptor& context, const std::string& option) {
  auto [key, value] =
      std::pair<std::string, std::string>(absl::StrSplit(option, absl::MaxSplits('=', 1)));
  if (key == "fsname") key = "source";
  std::erase(value, '"');
  if (fsconfig(context.get_number(), value.empty() ? FSCONFIG_SET_FLAG : FSCONFIG_SET_STRING,
               key.c_str(), value.empty() ? nullptr : value.c_str(), 0) == 0) {
    return {};
  }
  return make_system_error(errno, "mount option " + option);
}

Result<Descriptor> create_tree(const Descriptor& context, unsigned attributes) {
  if (context.get_number() < 0 ||
      fsconfig(context.get_number(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
    return make_system_error(errno, "create a file system");
  }
  Descriptor tree(fsmount(context.get_number(), FSMOUNT_CLOEXEC, attributes));
  if (tree.get_number() < 0) return make_system_error(errno, "fsmount");
  return tree;
}

Result<DetachedMount> create_fuse_mount(const char* type, std::vector<std::string> options) {
  QFS_ASSIGN_OR_RETURN(Descriptor device, Descriptor::open_path("/dev/fuse", O_RDWR));
  options.insert(options.end(),
                 {fmt::format("fd={}", device.get_number()), fmt::format("rootmode={:o}", S_IFDIR),
                  fmt::format("user_id={}", getuid()), fmt::format("group_id={}", getgid())});
  const std::map<std::string, unsigned> attributes_by_option{{"ro", MOUNT_ATTR_RDONLY},
                                                             {"nosuid", MOUNT_ATTR_NOSUID},
                                                             {"nodev", MOUNT_ATTR_NODEV},
                                                             {"noexec", MOUNT_ATTR_NOEXEC},
                                                             {"noatime", MOUNT_ATTR_NOATIME}};
  const Descriptor context(fsopen(type, FSOPEN_CLOEXEC));
  if (context.get_number() < 0) return make_system_error(errno, "fsopen");
  unsigned attributes = MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV;
  for (const std::string& option : options) {
    const std::string negation = option == "rw" ? "ro" : "no" + option;
    if (attributes_by_option.contains(option)) {
      attributes |= attributes_by_option.at(option);
    } else if (attributes_by_option.contains(negation)) {
      attributes &= ~attributes_by_option.at(negation);
    } else {
      QFS_RETURN_IF_ERROR(set_file_system_option(context, option));
    }
  }
  if (attributes & MOUNT_ATTR_RDONLY) QFS_RETURN_IF_ERROR(set_file_system_option(context, "ro"));
  QFS_ASSIGN_OR_RETURN(Descriptor tree, create_tree(context, attributes));
  return DetachedMount{std::move(device), std::move(tree)};
}

}  // namespace

Result<MountIdentity> MountIdentity::read_from_path(const std::string& path) {
  QFS_ASSIGN_OR_RETURN(const Descriptor root, Descriptor::open_path(path, O_PATH));
  QFS_ASSIGN_OR_RETURN(const dev_t device_number, read_device_number(root));
  return MountIdentity{path, device_number};
}

Result<Descriptor> MountIdentity::open_root() const {
  Result<Descriptor> root = Descriptor::open_path(path, O_PATH | O_DIRECTORY);
  if (root && read_device_number(*root) == device_number) return root;
  return make_error(ErrorCode::kNotSupported, "this mount is no longer at {}", path);
}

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
  // Unlike std::filesystem::canonical(), it calls only readlink(2), which works on a dead mount.
  std::array<char, PATH_MAX> resolved{};
  return realpath(absolute.c_str(), resolved.data()) != nullptr ? resolved.data()
                                                                : absolute.string();
}

bool is_mounted(const std::string& path) {
  const std::string mount_point = normalize_mount_point(path);
  return std::ranges::any_of(read_mount_table(), [&](const MountTableEntry& entry) {
    return entry.mount_point == mount_point && entry.is_quorumfs();
  });
}

Result<void> detach_mount(const std::string& path) {
  while (is_mounted(path)) QFS_RETURN_IF_ERROR(detach_top_mount(path));
  return {};
}

bool is_dead_mount(const std::string& path) {
  // A live mount answers this without the cluster, and the kernel checks no permission for it.
  // ECONNABORTED means that the connection has ended during the request.
  return is_mounted(path) && getxattr(path.c_str(), "system.quorumfs", nullptr, 0) < 0 &&
         (errno == ENOTCONN || errno == ECONNABORTED);
}

Result<void> detach_dead_mounts(const std::string& path) {
  while (is_dead_mount(path)) QFS_RETURN_IF_ERROR(detach_top_mount(path));
  return {};
}

// The kernel assigns the lowest free number, so empty file systems occupy the lower ones meanwhile.
Result<DetachedMount> create_detached_mount(const std::vector<std::string>& options,
                                            uint32_t device_minor) {
  std::vector<Descriptor> placeholders;
  for (int attempt = 0; attempt < kMaxNumberAttemptCount; ++attempt) {
    while (device_minor != 0) {
      QFS_ASSIGN_OR_RETURN(Descriptor tree,
                           create_tree(Descriptor(fsopen("tmpfs", FSOPEN_CLOEXEC)), 0));
      QFS_ASSIGN_OR_RETURN(const dev_t number, read_device_number(tree));
      if (minor(number) >= device_minor) break;
      placeholders.push_back(std::move(tree));
    }
    QFS_ASSIGN_OR_RETURN(DetachedMount mount, create_fuse_mount("fuse", options));
    if (device_minor == 0 || read_device_number(mount.tree) == makedev(0, device_minor))
      return mount;
  }
  return make_error(ErrorCode::kBusy, "device_minor={} is in use by another file system",
                    device_minor);
}

Result<DetachedMount> create_block_device_mount(std::vector<std::string> options,
                                                const std::string& device_path) {
  std::erase_if(options, [](const std::string& option) { return option.starts_with("fsname="); });
  options.insert(options.end(),
                 {"fsname=" + device_path, fmt::format("blksize={}", getpagesize())});
  return create_fuse_mount("fuseblk", std::move(options));
}

Result<void> attach_mount(const std::string& path, const Descriptor& tree, unsigned flags) {
  if (move_mount(tree.get_number(), "", AT_FDCWD, path.c_str(), MOVE_MOUNT_F_EMPTY_PATH | flags) ==
      0)
    return {};
  return make_system_error(errno, "attach the mount at " + path);
}

Result<void> replace_dead_mount(const std::string& path, const Descriptor& tree) {
  if (attach_mount(path, tree, kMoveMountBeneathFlag)) return detach_top_mount(path);
  return attach_mount(path, tree);
}

Result<void> prepare_mount_point(const std::string& path) {
  if (is_dead_mount(path)) {
    if (geteuid() == 0) return {};
    return make_error(ErrorCode::kNotPermitted,
                      "{0} is a dead mount, which only root can replace without exposing the local "
                      "directory. Stop the programs that use it, and run `fusermount3 -u {0}`",
                      path);
  }
  if (is_mounted(path)) return make_error(ErrorCode::kBusy, "{} is mounted already", path);
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return make_system_error(errno, "mount point " + path);
  if (!S_ISDIR(status.st_mode)) {
    return make_error(ErrorCode::kNotDirectory, "mount point {} is not a directory", path);
  }
  return {};
}

}  // namespace quorumfs
