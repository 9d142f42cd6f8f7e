#include <absl/strings/str_split.h>
#include <linux/limits.h>
#include <sys/xattr.h>

#include <filesystem>

#include "cli/files/file_command.h"
#include "cli/files/local_file.h"
#include "cli/files/local_tree.h"
#include "cli/output.h"
#include "common/extended_attribute_names.h"

namespace quorumfs {
namespace {

namespace fs = std::filesystem;

constexpr size_t kPageLength = 256;

// Times outside the years 1678 to 2262 are clamped.
int64_t to_nanoseconds(const timespec& time) {
  constexpr int64_t kMaxSeconds = INT64_MAX / (1s / 1ns) - 1;
  return std::clamp<int64_t>(time.tv_sec, -kMaxSeconds, kMaxSeconds) * (1s / 1ns) + time.tv_nsec;
}

Result<FileAttributes> read_attributes(const std::string& path) {
  struct stat status{};
  if (lstat(path.c_str(), &status) != 0) return make_system_error(errno, "stat " + path);
  FileAttributes attributes = convert_status(status);
  if (attributes.is_symlink()) {
    std::error_code error;
    attributes.symlink_target = fs::read_symlink(path, error);
    if (error) return make_system_error(error.value(), "readlink " + path);
  } else if (!attributes.is_regular_file() && !attributes.is_directory()) {
    return make_error(ErrorCode::kNotSupported, "{} is not a file, directory or symlink", path);
  }
  return attributes;
}

Result<std::vector<DirectoryEntry>> read_entry_page(
    const std::string& path, std::optional<fs::directory_iterator>& iterator) {
  std::error_code error;
  if (!iterator) iterator.emplace(path, error);
  std::vector<DirectoryEntry> entries;
  for (auto& entry = *iterator; !error && entry != end(entry) && entries.size() < kPageLength;
       entry.increment(error)) {
    std::error_code ignored;
    const bool is_directory = !entry->is_symlink(ignored) && entry->is_directory(ignored);
    entries.push_back({.name = entry->path().filename(), .file_type = is_directory ? S_IFDIR : 0U});
  }
  if (error) return make_system_error(error.value(), "list " + path);
  return entries;
}

class LocalSourceFile final : public SourceFile {
 public:
  LocalSourceFile(BlockingPool& pool, std::shared_ptr<LocalFile> file)
      : pool_(pool), file_(std::move(file)) {}

  Task<Result<DataRangePage>> list_data_ranges(uint64_t offset) override {
    // The size of a pipe or of a file in /proc is meaningless, so only a short read ends a file
    // without holes. One byte more than the size lets a small file end with its first read.
    const auto size = static_cast<uint64_t>(file_->get_status().st_size);
    const bool is_first_read = offset == 0 && S_ISREG(file_->get_status().st_mode);
    Range range{offset, is_first_read ? size + 1 : UINT64_MAX};
    if (file_->has_holes()) {
      QFS_CO_ASSIGN_OR_RETURN(range,
                              co_await pool_.run_call([&] { return file_->find_data(offset); }));
    }
    co_return DataRangePage{RangeSet(range), range.end};
  }

  Task<Result<Buffer>> read_range(Range range) override {
    const auto lock = co_await read_mutex_.acquire();
    co_return co_await pool_.run_call([&] { return file_->read_bytes(range); });
  }

 private:
  BlockingPool& pool_;
  std::shared_ptr<LocalFile> file_;
  Semaphore read_mutex_{1};
};

}  // namespace

FileAttributes convert_status(const struct stat& status) {
  return {.handle = {status.st_ino, status.st_dev},
          .mode = status.st_mode,
          .uid = status.st_uid,
          .gid = status.st_gid,
          .link_count = static_cast<uint32_t>(status.st_nlink),
          .size = static_cast<uint64_t>(status.st_size),
          .atime_ns = to_nanoseconds(status.st_atim),
          .mtime_ns = to_nanoseconds(status.st_mtim)};
}

Result<ExtendedAttributes> read_all_extended_attributes(const SourceEntry& entry) {
  // The path of a root entry may be a symlink to it.
  const auto list_names = entry.attributes.is_symlink() ? llistxattr : listxattr;
  const auto get_value = entry.attributes.is_symlink() ? lgetxattr : getxattr;
  ExtendedAttributes attributes;
  std::array<char, XATTR_SIZE_MAX> buffer;
  ssize_t length = list_names(entry.path.c_str(), buffer.data(), buffer.size());
  if (length < 0 && errno == ENOTSUP) return attributes;
  if (length < 0) return make_system_error(errno, "listxattr " + entry.path);
  const std::vector<std::string> names =
      absl::StrSplit(std::string(buffer.data(), length), '\0', absl::SkipEmpty());
  for (const std::string& name : names) {
    if (is_acl_alias(name)) continue;
    length = get_value(entry.path.c_str(), name.c_str(), buffer.data(), buffer.size());
    if (length < 0)
      return make_system_error(errno, fmt::format("getxattr {} of {}", name, entry.path));
    attributes[name].assign(buffer.data(), length);
  }
  return attributes;
}

Result<SourceEntry> LocalSource::get_root_entry(const std::string& path) {
  struct stat status{};
  if ((path == "-" ? fstat(STDIN_FILENO, &status) : stat(path.c_str(), &status)) != 0) {
    return make_system_error(errno, "open " + path);
  }
  if (path != "-" && (S_ISREG(status.st_mode) || S_ISDIR(status.st_mode))) {
    return SourceEntry{path, convert_status(status)};
  }
  return SourceEntry{path, {.mode = S_ISREG(status.st_mode) ? status.st_mode : S_IFREG | 0666}};
}

EntryPageReader LocalSource::open_directory(const SourceEntry& directory) {
  return
      [this, path = directory.path, iterator = std::optional<fs::directory_iterator>()]() mutable {
        return pool_.run_call([&] { return read_entry_page(path, iterator); });
      };
}

Task<Result<FileAttributes>> LocalSource::get_attributes(std::string path, DirectoryEntry entry) {
  return pool_.run_call([path = std::move(path)] { return read_attributes(path); });
}

Task<Result<ExtendedAttributes>> LocalSource::read_extended_attributes(SourceEntry entry) {
  QFS_CO_ASSIGN_OR_RETURN(ExtendedAttributes attributes, co_await pool_.run_call([&] {
    return read_all_extended_attributes(entry);
  }));
  std::erase_if(attributes, [&](const auto& attribute) {
    const std::string& name = attribute.first;
    if (is_supported_attribute_name(name)) return false;
    if (skipped_attribute_names_.insert(name).second) {
      fmt::print(stderr,
                 "quorumfs: warning: the unsupported attribute {} is not copied, first from {}\n",
                 escape_name(name), escape_name(entry.path));
    }
    return true;
  });
  co_return attributes;
}

Task<Result<std::unique_ptr<SourceFile>>> LocalSource::open_file(SourceEntry file) {
  QFS_CO_ASSIGN_OR_RETURN(std::shared_ptr<LocalFile> opened, co_await pool_.run_call([&] {
    return LocalFile::open_for_reading(file.path);
  }));
  co_return std::make_unique<LocalSourceFile>(pool_, std::move(opened));
}

}  // namespace quorumfs
