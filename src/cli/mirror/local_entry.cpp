#include "cli/mirror/local_entry.h"

#include <absl/strings/str_split.h>
#include <linux/limits.h>
#include <sys/statvfs.h>
#include <sys/xattr.h>

#include <filesystem>

#include "cli/files/local_file.h"
#include "cli/files/local_tree.h"
#include "client/mirror/mirror_target.h"
#include "common/extended_attribute_names.h"

namespace quorumfs {
namespace {

// For the calls that have no variant with a directory descriptor.
std::string get_descriptor_path(int descriptor) {
  return fmt::format("/proc/self/fd/{}/", descriptor);
}

// A repetition would fail again.
bool is_permanent_refusal(int errno_value) {
  return errno_value == EPERM || errno_value == ENOTSUP || errno_value == E2BIG ||
         errno_value == ERANGE || errno_value == EINVAL;
}

bool has_free_space(int descriptor) {
  constexpr uint64_t kMinFreeBytes = 16 << 20;
  struct statvfs usage{};
  return fstatvfs(descriptor, &usage) == 0 && usage.f_bavail * usage.f_frsize >= kMinFreeBytes;
}

}  // namespace

Result<LocalEntry> LocalEntry::open_parent(const Descriptor& root, const std::string& path) {
  std::vector<std::string> names = absl::StrSplit(path, '/');
  names.pop_back();
  if (names.empty()) names.emplace_back(".");
  std::shared_ptr<Descriptor> directory;
  for (const std::string& name : names) {
    const int number = openat((directory ? *directory : root).get_number(), name.c_str(),
                              O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
    if (number < 0) {
      const int errno_value = errno == ENOTDIR ? ENOENT : errno;
      return make_system_error(errno_value, "open the directory of " + path);
    }
    directory = std::make_shared<Descriptor>(number);
    if (name == ".") continue;
    QFS_ASSIGN_OR_RETURN(const bool is_foreign,
                         LocalEntry(directory, path + "/.").is_foreign_directory());
    if (is_foreign)
      return make_error(ErrorCode::kBusy, "{} in the target is in another file system or volume",
                        path);
  }
  return LocalEntry(std::move(directory), path);
}

Result<void> LocalEntry::check_call(int64_t return_value, std::string_view call_name) const {
  if (return_value >= 0) return {};
  const int errno_value = errno;
  Failure failure = make_system_error(errno_value, fmt::format("{} {}", call_name, path_));
  if (errno_value == EFBIG) failure.value().code = ErrorCode::kFileTooLarge;
  return failure;
}

Result<struct stat> LocalEntry::get_status() const {
  struct stat status{};
  QFS_RETURN_IF_ERROR(
      check_call(fstatat(get_directory(), get_name(), &status, AT_SYMLINK_NOFOLLOW), "stat"));
  return status;
}

std::string LocalEntry::get_process_path() const {
  return get_descriptor_path(get_directory()) + get_name();
}

Result<FileAttributes> LocalEntry::get_attributes() const {
  QFS_ASSIGN_OR_RETURN(const struct stat status, get_status());
  FileAttributes attributes = convert_status(status);
  attributes.device_number = status.st_rdev;
  attributes.allocated_bytes = status.st_blocks * S_BLKSIZE;
  std::error_code error;
  if (attributes.is_symlink())
    attributes.symlink_target = std::filesystem::read_symlink(get_process_path(), error);
  if (error) return make_system_error(error.value(), "readlink " + path_);
  return attributes;
}

Result<bool> LocalEntry::is_foreign_directory() const {
  if (path_ == ".") return false;
  struct statx status{};
  QFS_RETURN_IF_ERROR(check_call(
      statx(get_directory(), get_name(), AT_SYMLINK_NOFOLLOW, STATX_TYPE, &status), "stat"));
  if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) return true;
  char value = 0;
  const ssize_t length = lgetxattr(get_process_path().c_str(), kVolumeRootAttributeName, &value, 1);
  // Other file systems refuse the name in these ways, depending on the directory's mode.
  if (length < 0 && (errno == ENOTSUP || errno == ENODATA || errno == EACCES)) return false;
  QFS_RETURN_IF_ERROR(check_call(length, "getxattr"));
  return value == '1';
}

Result<ExtendedAttributes> LocalEntry::read_extended_attributes(
    const FileAttributes& attributes) const {
  QFS_ASSIGN_OR_RETURN(ExtendedAttributes values,
                       read_all_extended_attributes({get_process_path(), attributes}));
  std::erase_if(values,
                [](const auto& value) { return !is_supported_attribute_name(value.first); });
  return values;
}

Result<Descriptor> LocalEntry::open_inode(int flags) const {
  Descriptor inode(openat(get_directory(), get_name(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC,
                          S_IRUSR | S_IWUSR));
  QFS_RETURN_IF_ERROR(check_call(inode.get_number(), "open"));
  return inode;
}

Result<std::vector<std::string>> LocalEntry::list_names() const {
  QFS_ASSIGN_OR_RETURN(const Descriptor directory, open_inode(O_PATH | O_DIRECTORY));
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(get_descriptor_path(directory.get_number()),
                                                 error);
       !error && entry != end(entry); entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) return make_system_error(error.value(), "list " + path_);
  return names;
}

Result<void> LocalEntry::set_mode(mode_t mode) const {
  return check_call(fchmodat(get_directory(), get_name(), mode & ALLPERMS, AT_SYMLINK_NOFOLLOW),
                    "chmod");
}

Result<void> LocalEntry::add_permissions(mode_t permissions) const {
  QFS_ASSIGN_OR_RETURN(const struct stat status, get_status());
  if ((status.st_mode & permissions) == permissions) return {};
  return set_mode(status.st_mode | permissions);
}

Result<void> LocalEntry::create_directory() const {
  if (const auto status = get_status()) {
    if (S_ISDIR(status->st_mode)) return add_permissions(S_IRWXU);
    QFS_RETURN_IF_ERROR(unlink_recursively());
  }
  const int return_value = mkdirat(get_directory(), get_name(), S_IRWXU);
  // Several threads create the staging directory.
  if (return_value != 0 && errno == EEXIST) {
    QFS_ASSIGN_OR_RETURN(const struct stat status, get_status());
    if (!S_ISDIR(status.st_mode))
      return make_error(ErrorCode::kAlreadyExists, "{} is no directory", get_name());
  } else {
    QFS_RETURN_IF_ERROR(check_call(return_value, "mkdir"));
  }
  // The default ACL of its parent can remove them.
  return add_permissions(S_IRWXU);
}

Result<Descriptor> LocalEntry::create_file() const {
  QFS_RETURN_IF_ERROR(unlink_recursively());
  return open_inode(O_WRONLY | O_CREAT | O_EXCL);
}

Result<void> LocalEntry::create_special_file(const FileAttributes& attributes,
                                             const OmissionHandler& report_omission) const {
  QFS_RETURN_IF_ERROR(unlink_recursively());
  const char* call_name = attributes.is_symlink() ? "symlink" : "mknod";
  const int return_value =
      attributes.is_symlink()
          ? symlinkat(attributes.symlink_target.c_str(), get_directory(), get_name())
          : mknodat(get_directory(), get_name(), (attributes.mode & S_IFMT) | S_IWUSR,
                    attributes.device_number);
  if (return_value == 0 || (errno != EPERM && errno != ENAMETOOLONG))
    return check_call(return_value, call_name);
  report_omission(check_call(return_value, call_name).error());
  return create_file().map([](const Descriptor&) {});
}

Result<void> LocalEntry::create_link(const LocalEntry& existing) const {
  QFS_ASSIGN_OR_RETURN(const struct stat existing_status, existing.get_status());
  if (const auto status = get_status(); status && status->st_ino == existing_status.st_ino)
    return {};
  QFS_RETURN_IF_ERROR(unlink_recursively());
  return check_call(
      linkat(existing.get_directory(), existing.get_name(), get_directory(), get_name(), 0),
      "link");
}

Result<void> LocalEntry::rename_to(const LocalEntry& target) const {
  QFS_RETURN_IF_ERROR(check_call(
      renameat(get_directory(), get_name(), target.get_directory(), target.get_name()), "rename"));
  QFS_RETURN_IF_ERROR(target.sync_directory());
  return sync_directory();
}

Result<void> LocalEntry::remove_tree() const {
  QFS_RETURN_IF_ERROR(unlink_recursively());
  return sync_directory();
}

// An absent entry is no error.
Result<void> LocalEntry::unlink_recursively() const {
  const int return_value = unlinkat(get_directory(), get_name(), 0);
  if (return_value == 0 || errno == ENOENT) return {};
  if (errno != EISDIR) return check_call(return_value, "unlink");
  QFS_ASSIGN_OR_RETURN(const bool is_foreign, is_foreign_directory());
  if (is_foreign)
    return make_error(ErrorCode::kBusy, "{} in the target is another file system or volume", path_);
  QFS_RETURN_IF_ERROR(add_permissions(S_IRWXU));
  QFS_ASSIGN_OR_RETURN(const std::vector<std::string> names, list_names());
  if (std::ranges::count(names, kMirrorDirectoryName) > 0)
    return make_error(ErrorCode::kBusy,
                      "{} in the target is another mirror; remove it if that has ended", path_);
  QFS_ASSIGN_OR_RETURN(Descriptor opened, open_inode(O_PATH | O_DIRECTORY));
  const auto directory = std::make_shared<Descriptor>(std::move(opened));
  Result<void> result;
  for (const std::string& name : names) {
    if (auto removed = LocalEntry(directory, path_ + '/' + name).unlink_recursively(); !removed)
      result = std::move(removed);
  }
  QFS_RETURN_IF_ERROR(result);
  return check_call(unlinkat(get_directory(), get_name(), AT_REMOVEDIR), "rmdir");
}

Result<void> LocalEntry::sync_directory() const {
  const Descriptor directory(openat(get_directory(), ".", O_RDONLY | O_CLOEXEC));
  QFS_RETURN_IF_ERROR(check_call(directory.get_number(), "open the directory of"));
  return check_call(fsync(directory.get_number()), "fsync the directory of");
}

Result<void> LocalEntry::set_extended_attributes(const ExtendedAttributes& attributes,
                                                 const OmissionHandler& report_omission) const {
  const std::string path = get_process_path();
  std::array<char, XATTR_LIST_MAX> buffer;
  ssize_t length = llistxattr(path.c_str(), buffer.data(), buffer.size());
  if (length < 0 && errno == ENOTSUP) length = 0;
  QFS_RETURN_IF_ERROR(check_call(length, "listxattr"));
  if (length > 0 || !attributes.empty()) QFS_RETURN_IF_ERROR(add_permissions(S_IWUSR));
  const std::vector<std::string> old_names =
      absl::StrSplit(std::string(buffer.data(), length), '\0', absl::SkipEmpty());
  for (const std::string& name : old_names) {
    // The others belong to this machine, like the labels of SELinux.
    if (!is_supported_attribute_name(name) || is_acl_alias(name)) continue;
    QFS_RETURN_IF_ERROR(check_call(lremovexattr(path.c_str(), name.c_str()), "removexattr"));
  }
  // In this order, an ACL removes the owner's write permission only after the "user." attributes.
  for (auto attribute = attributes.rbegin(); attribute != attributes.rend(); ++attribute) {
    const auto& [name, value] = *attribute;
    if (is_acl_alias(name)) continue;
    const bool had_space = has_free_space(get_directory());
    if (lsetxattr(path.c_str(), name.c_str(), value.data(), value.size(), 0) == 0) continue;
    const int errno_value = errno;
    Failure failure = make_system_error(errno_value, fmt::format("setxattr {} of {}", name, path_));
    // ext4 gives ENOSPC for attributes beyond one block too.
    const bool is_too_large = errno_value == ENOSPC && had_space && has_free_space(get_directory());
    if (!is_too_large && !is_permanent_refusal(errno_value)) return failure;
    report_omission(failure.value());
  }
  return {};
}

Result<void> LocalEntry::set_metadata(const CopiedMetadata& metadata,
                                      const OmissionHandler& report_omission) const {
  const FileAttributes& attributes = metadata.attributes;
  // The new mode may forbid the opening.
  std::optional<Descriptor> inode;
  if (attributes.is_regular_file() || attributes.is_directory()) {
    QFS_RETURN_IF_ERROR(add_permissions(S_IRUSR));
    QFS_ASSIGN_OR_RETURN(Descriptor opened, open_inode(O_RDONLY));
    inode.emplace(std::move(opened));
  }
  const auto change_owner = [&](uid_t uid) {
    return fchownat(get_directory(), get_name(), uid, attributes.gid, AT_SYMLINK_NOFOLLOW);
  };
  mode_t mode = attributes.mode;
  if (change_owner(attributes.uid) != 0) {
    // EINVAL is for an id that the user namespace lacks.
    if (errno != EPERM && errno != EINVAL) return check_call(-1, "chown");
    change_owner(-1);
    if (!attributes.is_directory()) mode &= ~(S_ISUID | S_ISGID);
  }
  QFS_RETURN_IF_ERROR(
      set_extended_attributes(metadata.extended_attributes, [&](const Error& error) {
        // The group bits are the ACL's mask, which without the ACL would grant access to the group.
        if (error.message.starts_with("setxattr system.posix_acl_access ")) mode &= ~S_IRWXG;
        report_omission(error);
      }));
  if (!attributes.is_symlink()) QFS_RETURN_IF_ERROR(set_mode(mode));
  const std::array times{to_file_timespec(attributes.atime_ns),
                         to_file_timespec(attributes.mtime_ns)};
  QFS_RETURN_IF_ERROR(check_call(
      utimensat(get_directory(), get_name(), times.data(), AT_SYMLINK_NOFOLLOW), "utimensat"));
  return inode ? check_call(fsync(inode->get_number()), "fsync") : sync_directory();
}

}  // namespace quorumfs
