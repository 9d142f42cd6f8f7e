#include <fcntl.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "cli/files/local_file.h"
#include "cli/files/local_tree.h"

namespace quorumfs {
namespace {

timespec to_timespec(int64_t time_ns) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(Duration(time_ns));
  return {seconds.count(), (Duration(time_ns) - seconds).count()};
}

// Writing to an existing entry instead could change a file outside the tree, through a link.
Result<void> remove_existing_entry(const std::string& path) {
  if (unlink(path.c_str()) == 0 || errno == ENOENT) return {};
  return make_system_error(errno, "unlink " + path);
}

// chown(2) clears the setuid bit, and setxattr(2) needs write permission, so the mode follows both.
Result<void> apply_metadata(const std::string& path, const CopiedMetadata& metadata) {
  const FileAttributes& attributes = metadata.attributes;
  mode_t mode = attributes.mode & ALLPERMS;
  if (lchown(path.c_str(), attributes.uid, attributes.gid) != 0) {
    if (errno != EPERM || geteuid() == 0) return make_system_error(errno, "chown " + path);
    std::ignore = lchown(path.c_str(), -1, attributes.gid);
    if (!attributes.is_directory()) mode &= ~(S_ISUID | S_ISGID);
  }
  Result<void> result;
  for (const auto& [name, value] : metadata.extended_attributes) {
    if (lsetxattr(path.c_str(), name.c_str(), value.data(), value.size(), 0) != 0) {
      result = make_system_error(errno, fmt::format("setxattr {} of {}", name, path));
    }
  }
  if (!attributes.is_symlink() && chmod(path.c_str(), mode) != 0) {
    return make_system_error(errno, "chmod " + path);
  }
  const std::array times{to_timespec(attributes.atime_ns), to_timespec(attributes.mtime_ns)};
  if (utimensat(AT_FDCWD, path.c_str(), times.data(), AT_SYMLINK_NOFOLLOW) != 0) {
    return make_system_error(errno, "utimensat " + path);
  }
  return result;
}

Result<std::shared_ptr<LocalFile>> create_file(const std::string& path,
                                               const CopiedMetadata& metadata) {
  if (!metadata.is_preserved) {
    return LocalFile::open_for_writing(path, O_TRUNC, metadata.attributes.mode & ACCESSPERMS);
  }
  QFS_RETURN_IF_ERROR(remove_existing_entry(path));
  return LocalFile::open_for_writing(path, O_EXCL, S_IRUSR | S_IWUSR);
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

// The file is opened with its first chunk, so that a failure to read that changes nothing.
Task<Result<InodeId>> LocalDestination::store_file(DestinationEntry entry, CopiedMetadata metadata,
                                                   ContentsWriter write_contents) {
  std::shared_ptr<LocalFile> file;
  const auto write_bytes = [&](uint64_t offset, std::string_view bytes) -> Result<void> {
    if (!file) {
      QFS_ASSIGN_OR_RETURN(file, create_file(entry.path, metadata));
    }
    return file->write_bytes(offset, bytes);
  };
  const auto write_chunk = [&](uint64_t offset, Buffer data) -> Task<Result<void>> {
    co_return co_await pool_.run_call([&] { return write_bytes(offset, data.get_view()); });
  };
  QFS_CO_ASSIGN_OR_RETURN(const uint64_t size, co_await write_contents(write_chunk));
  co_return co_await pool_.run_call([&]() -> Result<InodeId> {
    QFS_RETURN_IF_ERROR(write_bytes(size, {}));
    QFS_RETURN_IF_ERROR(file->close());
    if (metadata.is_preserved) QFS_RETURN_IF_ERROR(apply_metadata(entry.path, metadata));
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
    QFS_RETURN_IF_ERROR(remove_existing_entry(entry.path));
    if (symlink(metadata.attributes.symlink_target.c_str(), entry.path.c_str()) != 0) {
      return make_system_error(errno, "symlink " + entry.path);
    }
    QFS_RETURN_IF_ERROR(apply_metadata(entry.path, metadata));
    return 0;
  });
}

Task<Result<void>> LocalDestination::store_hard_link(DestinationEntry entry,
                                                     std::string target_path, InodeId target_id) {
  co_return co_await pool_.run_call([&]() -> Result<void> {
    QFS_RETURN_IF_ERROR(remove_existing_entry(entry.path));
    if (link(target_path.c_str(), entry.path.c_str()) == 0) return {};
    return make_system_error(errno, "link " + entry.path);
  });
}

Task<Result<InodeId>> LocalDestination::create_directory(DestinationEntry entry,
                                                         CopiedMetadata metadata) {
  QFS_CO_RETURN_IF_ERROR(
      co_await pool_.run_call([&] { return create_writable_directory(entry.path); }));
  co_return 0;
}

Task<Result<void>> LocalDestination::finish_directory(std::string path, InodeId directory_id,
                                                      CopiedMetadata metadata) {
  co_return co_await pool_.run_call([&] { return apply_metadata(path, metadata); });
}

}  // namespace quorumfs
