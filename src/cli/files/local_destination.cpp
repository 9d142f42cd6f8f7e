#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <filesystem>
#include <mutex>

#include "cli/files/file_command.h"
#include "cli/files/local_file.h"
#include "cli/files/local_replacement.h"
#include "cli/files/local_tree.h"
#include "cli/files/mounted_inode.h"
#include "common/posix_acl.h"
#include "io/process/descriptor.h"

namespace quorumfs {
namespace {

// Writing to an existing entry instead could change a file outside the tree, through a link.
Result<void> remove_existing_entry(const std::string& path) {
  if (unlink(path.c_str()) == 0 || errno == ENOENT) return {};
  return make_system_error(errno, "unlink " + path);
}

// Only root may set such an attribute. Like an owner, it is left out for other users.
bool skip_privileged_attribute(const std::string& name) {
  if (geteuid() == 0 || !(name.starts_with("security.") || name.starts_with("trusted.")))
    return false;
  static std::once_flag warning_flag;
  std::call_once(warning_flag, [] {
    fmt::print(stderr,
               "quorumfs: warning: only root can copy the attributes security.* and trusted.*\n");
  });
  return true;
}

// chown(2) clears the setuid bit, and setxattr(2) needs write permission, so the mode follows both.
Result<void> apply_metadata(const std::string& path, const CopiedMetadata& metadata) {
  const FileAttributes& attributes = metadata.attributes;
  mode_t mode = attributes.mode & ALLPERMS;
  if (lchown(path.c_str(), attributes.uid, attributes.gid) != 0) {
    if (errno != EPERM) return make_system_error(errno, "chown " + path);
    std::ignore = lchown(path.c_str(), -1, attributes.gid);
    if (!attributes.is_directory()) mode &= ~(S_ISUID | S_ISGID);
  }
  // The copy may have inherited its directory's default ACL.
  for (const char* name : {kAccessAclName, kDefaultAclName}) {
    if (!metadata.extended_attributes.contains(name) &&
        lgetxattr(path.c_str(), name, nullptr, 0) > 0 && lremovexattr(path.c_str(), name) != 0) {
      return make_system_error(errno, fmt::format("removexattr {} of {}", name, path));
    }
  }
  Result<void> result;
  // In this order, an ACL removes the owner's write permission only after the "user." attributes.
  const ExtendedAttributes& values = metadata.extended_attributes;
  for (auto attribute = values.rbegin(); attribute != values.rend(); ++attribute) {
    const auto& [name, value] = *attribute;
    if (is_acl_alias(name) || skip_privileged_attribute(name)) continue;
    if (lsetxattr(path.c_str(), name.c_str(), value.data(), value.size(), 0) != 0) {
      result = make_system_error(errno, fmt::format("setxattr {} of {}", name, path));
      // Without the ACL, its mask would apply to the owning group.
      if (name == kAccessAclName) mode &= ~S_IRWXG;
    }
  }
  if (!attributes.is_symlink() && chmod(path.c_str(), mode) != 0) {
    return make_system_error(errno, "chmod " + path);
  }
  const std::array times{to_file_timespec(attributes.atime_ns),
                         to_file_timespec(attributes.mtime_ns)};
  if (utimensat(AT_FDCWD, path.c_str(), times.data(), AT_SYMLINK_NOFOLLOW) != 0) {
    return make_system_error(errno, "utimensat " + path);
  }
  return result;
}

Result<void> check_not_source(const std::string& path, const FileAttributes& source,
                              int flags = O_NOFOLLOW) {
  if (is_mounted_inode(path, source, flags)) {
    return make_error(ErrorCode::kInvalidArgument, "{} and its source are the same file", path);
  }
  return {};
}

// True for a path such as /dev/stdout, which leads to an open file instead of a name.
bool is_descriptor_link(const std::string& path) {
  open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_NO_MAGICLINKS};
  const Descriptor entry(syscall(SYS_openat2, AT_FDCWD, path.c_str(), &how, sizeof how));
  return entry.get_number() < 0 && errno == ELOOP;
}

// Gives `new_path` the owner, if permitted, and the group, extended attributes, ACL and mode of the
// file that it replaces.
Result<void> copy_permissions(const std::string& path, const struct stat& status,
                              const std::string& new_path) {
  if (chown(new_path.c_str(), status.st_uid, status.st_gid) != 0 &&
      chown(new_path.c_str(), -1, status.st_gid) != 0) {
    return make_system_error(errno, "keep the group of " + path);
  }
  // The new file may have inherited the directory's default ACL.
  removexattr(new_path.c_str(), kAccessAclName);
  QFS_ASSIGN_OR_RETURN(ExtendedAttributes attributes, read_all_extended_attributes({path}));
  // A write would clear it.
  attributes.erase("security.capability");
  for (const auto& [name, value] : attributes) {
    if (skip_privileged_attribute(name)) continue;
    if (setxattr(new_path.c_str(), name.c_str(), value.data(), value.size(), 0) != 0) {
      return make_system_error(errno, fmt::format("keep the attribute {} of {}", name, path));
    }
  }
  if (chmod(new_path.c_str(), status.st_mode & ACCESSPERMS) == 0) return {};
  return make_system_error(errno, "keep the mode of " + path);
}

// Sets `replacement` unless the file is written in place.
Result<std::shared_ptr<LocalFile>> create_file(std::string path, const CopiedMetadata& metadata,
                                               std::optional<LocalReplacement>& replacement) {
  mode_t mode = metadata.is_preserved ? S_IRUSR | S_IWUSR : metadata.attributes.mode & ACCESSPERMS;
  const auto open_in_place = [&]() -> Result<std::shared_ptr<LocalFile>> {
    QFS_RETURN_IF_ERROR(
        check_not_source(path == "-" ? "/dev/stdout" : path, metadata.attributes, 0));
    return LocalFile::open_for_writing(path, O_TRUNC, mode);
  };
  if (path == "-") return open_in_place();
  struct stat status{};
  const bool keeps_permissions = !metadata.is_preserved && lstat(path.c_str(), &status) == 0;
  if (keeps_permissions) {
    if (stat(path.c_str(), &status) != 0) return make_system_error(errno, "stat " + path);
    if (!S_ISREG(status.st_mode) || is_descriptor_link(path)) return open_in_place();
    if (eaccess(path.c_str(), W_OK) != 0) return make_system_error(errno, "open " + path);
    std::error_code error;
    const std::string target_path = std::filesystem::canonical(path, error);
    if (error) return make_system_error(error.value(), "resolve " + path);
    path = target_path;
    mode = S_IRUSR | S_IWUSR;
  }
  QFS_RETURN_IF_ERROR(check_not_source(path, metadata.attributes));
  const std::string& temporary_path = replacement.emplace(path).get_temporary_path();
  QFS_ASSIGN_OR_RETURN(auto file, LocalFile::open_for_writing(temporary_path, O_EXCL, mode));
  if (keeps_permissions) QFS_RETURN_IF_ERROR(copy_permissions(path, status, temporary_path));
  return file;
}

Result<void> create_writable_directory(const std::string& path) {
  struct stat status{};
  if (lstat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode)) {
    if ((status.st_mode & S_IRWXU) == S_IRWXU ||
        chmod(path.c_str(), status.st_mode | S_IRWXU) == 0) {
      return {};
    }
    return make_system_error(errno, "chmod " + path);
  }
  if (S_ISLNK(status.st_mode)) QFS_RETURN_IF_ERROR(remove_existing_entry(path));
  if (mkdir(path.c_str(), S_IRWXU) != 0) return make_system_error(errno, "mkdir " + path);
  return {};
}

}  // namespace

Task<Result<InodeId>> LocalDestination::store_file(DestinationEntry entry, CopiedMetadata metadata,
                                                   ContentsWriter write_contents) {
  if (!has_live_source_) metadata.attributes.handle = {};
  std::optional<LocalReplacement> replacement;
  QFS_CO_ASSIGN_OR_RETURN(const std::shared_ptr<LocalFile> file, co_await pool_.run_call([&] {
    return create_file(entry.path, metadata, replacement);
  }));
  const auto write_chunk = [&](uint64_t offset, Buffer data) -> Task<Result<void>> {
    co_return co_await pool_.run_call([&] { return file->write_bytes(offset, data.get_view()); });
  };
  QFS_CO_ASSIGN_OR_RETURN(const uint64_t size, co_await write_contents(write_chunk));
  co_return co_await pool_.run_call([&]() -> Result<InodeId> {
    QFS_RETURN_IF_ERROR(file->write_bytes(size, {}));
    // Otherwise a power loss after the rename could leave neither the old nor the new contents.
    if (replacement && access(entry.path.c_str(), F_OK) == 0) {
      QFS_RETURN_IF_ERROR(file->sync_contents());
    }
    QFS_RETURN_IF_ERROR(file->close());
    if (!replacement) return 0;
    // The contents are kept if only their metadata cannot be set.
    Result<void> result;
    if (metadata.is_preserved) result = apply_metadata(replacement->get_temporary_path(), metadata);
    QFS_RETURN_IF_ERROR(replacement->commit_entry());
    replacement.reset();
    QFS_RETURN_IF_ERROR(add_path_to_error(entry.path, result));
    return 0;
  });
}

Task<Result<InodeId>> LocalDestination::store_special_file(DestinationEntry entry,
                                                           CopiedMetadata metadata) {
  if (!metadata.attributes.is_symlink()) {
    co_return make_error(ErrorCode::kNotSupported,
                         "the source of {} is not a file, directory or symlink", entry.path);
  }
  co_return co_await pool_.run_call([&]() -> Result<InodeId> {
    if (has_live_source_) QFS_RETURN_IF_ERROR(check_not_source(entry.path, metadata.attributes));
    const LocalReplacement replacement(entry.path);
    if (symlink(metadata.attributes.symlink_target.c_str(),
                replacement.get_temporary_path().c_str()) != 0) {
      return make_system_error(errno, "symlink " + entry.path);
    }
    QFS_RETURN_IF_ERROR(replacement.commit_entry());
    QFS_RETURN_IF_ERROR(apply_metadata(entry.path, metadata));
    return 0;
  });
}

Task<Result<void>> LocalDestination::store_hard_link(DestinationEntry entry,
                                                     std::string target_path, InodeId target_id) {
  co_return co_await pool_.run_call([&]() -> Result<void> {
    const LocalReplacement replacement(entry.path);
    if (link(target_path.c_str(), replacement.get_temporary_path().c_str()) != 0) {
      return make_system_error(errno, "link " + entry.path);
    }
    return replacement.commit_entry();
  });
}

Task<Result<InodeId>> LocalDestination::create_directory(DestinationEntry entry,
                                                         CopiedMetadata metadata) {
  QFS_CO_RETURN_IF_ERROR(
      co_await pool_.run_call([&] { return create_writable_directory(entry.path); }));
  co_return 0;
}

Task<Result<bool>> LocalDestination::is_same_directory(SourceEntry source, std::string path,
                                                       InodeId directory_id) {
  if (!has_live_source_) co_return false;
  co_return co_await pool_.run_call([=] { return is_mounted_inode(path, source.attributes); });
}

Task<Result<void>> LocalDestination::finish_directory(std::string path, InodeId directory_id,
                                                      CopiedMetadata metadata) {
  co_return co_await pool_.run_call([&] { return apply_metadata(path, metadata); });
}

}  // namespace quorumfs
