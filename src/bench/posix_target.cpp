#include "bench/posix_target.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "io/runtime/blocking_pool.h"
#include "mount_table/mount_table.h"

namespace quorumfs::bench {
namespace {

constexpr size_t kMaxThreadsPerLoop = 1024;

// Inverts the mapping of a mount, on which EIO means that a mutation was not applied.
Failure make_call_error(int errno_value, std::string_view call, const std::string& path) {
  Failure failure = make_system_error(errno_value, fmt::format("{} {}", call, path));
  if (errno_value == ESTALE) failure.value().code = ErrorCode::kFileGone;
  if (errno_value == EIO) failure.value().code = ErrorCode::kUnavailable;
  if (errno_value == ENOTEMPTY) failure.value().code = ErrorCode::kNotEmpty;
  // ENOTCONN and ECONNABORTED: the process that serves the mount has ended.
  if (errno_value == ETIMEDOUT || errno_value == ENOTCONN || errno_value == ECONNABORTED) {
    failure.value().code = ErrorCode::kOutcomeUnknown;
  }
  return failure;
}

Result<void> check_call(int return_value, std::string_view call, const std::string& path) {
  if (return_value < 0) return make_call_error(errno, call, path);
  return {};
}

bool is_quorumfs_device(dev_t device) {
  return std::ranges::any_of(read_mount_table(), [&](const MountTableEntry& entry) {
    return entry.device_number == device && entry.is_quorumfs();
  });
}

struct OpenDescriptor {
  ~OpenDescriptor() {
    if (number >= 0) close(number);
  }

  Result<void> check_write(ssize_t written_bytes, size_t expected_bytes) const {
    if (written_bytes < 0) return make_call_error(errno, "write", path);
    if (static_cast<size_t>(written_bytes) == expected_bytes) return {};
    return make_error(ErrorCode::kOutcomeUnknown, "write {}: stored {} of {} bytes", path,
                      written_bytes, expected_bytes);
  }

  int number = -1;
  std::string path;
  uint64_t initial_size = 0;
};
using SharedDescriptor = std::shared_ptr<OpenDescriptor>;

class PosixFile final : public TargetFile {
 public:
  PosixFile(BlockingPool& pool, SharedDescriptor descriptor)
      : pool_(pool), descriptor_(std::move(descriptor)) {}
  // close() can block, so the pool drops the last reference.
  ~PosixFile() override {
    pool_.submit([descriptor = std::move(descriptor_)] {});
  }

  Task<Result<void>> write(uint64_t offset, Buffer data) override {
    return pool_.run_call([file = descriptor_, offset, data] {
      return file->check_write(pwrite(file->number, data.data(), data.size(), offset), data.size());
    });
  }

  Task<Result<void>> append(Buffer data) override {
    return pool_.run_call([file = descriptor_, data] {
      return file->check_write(::write(file->number, data.data(), data.size()), data.size());
    });
  }

  Task<Result<Buffer>> read(uint64_t offset, uint64_t length) override {
    return pool_.run_call([file = descriptor_, offset, length]() -> Result<Buffer> {
      Buffer data = Buffer::allocate(length);
      const ssize_t read_bytes = pread(file->number, data.get_mutable_data(), length, offset);
      if (read_bytes < 0) return make_call_error(errno, "read", file->path);
      return data.get_slice(0, read_bytes);
    });
  }

  uint64_t get_initial_size() const override { return descriptor_->initial_size; }

 private:
  BlockingPool& pool_;
  SharedDescriptor descriptor_;
};

Result<SharedDescriptor> open_descriptor(const std::string& path, int flags) {
  auto descriptor = std::make_shared<OpenDescriptor>();
  descriptor->path = path;
  descriptor->number = open(path.c_str(), flags | O_CLOEXEC, 0644);
  QFS_RETURN_IF_ERROR(check_call(descriptor->number, "open", path));
  if ((flags & O_CREAT) == 0) {
    struct stat status{};
    QFS_RETURN_IF_ERROR(check_call(fstat(descriptor->number, &status), "fstat", path));
    descriptor->initial_size = status.st_size;
  }
  return descriptor;
}

class PosixTarget final : public Target {
 public:
  PosixTarget(BlockingPool& pool, std::string root, bool is_quorumfs)
      : pool_(pool), root_(std::move(root)), is_quorumfs_(is_quorumfs) {}

  Task<OpenResult> create_file(std::string path, WriteAccess access) override {
    return open_with_flags(std::move(path), access, O_CREAT | O_EXCL);
  }

  Task<OpenResult> open_file(std::string path, WriteAccess access) override {
    return open_with_flags(std::move(path), access, 0);
  }

  Task<Result<uint64_t>> get_file_size(std::string path) override {
    return pool_.run_call([path = root_ + path]() -> Result<uint64_t> {
      struct stat status{};
      QFS_RETURN_IF_ERROR(check_call(stat(path.c_str(), &status), "stat", path));
      return status.st_size;
    });
  }

  Task<Result<void>> rename_file(std::string old_path, std::string new_path) override {
    return pool_.run_call([old_path = root_ + old_path, new_path = root_ + new_path] {
      return check_call(rename(old_path.c_str(), new_path.c_str()), "rename", old_path);
    });
  }

  Task<Result<void>> remove_file(std::string path) override {
    return pool_.run_call(
        [path = root_ + path] { return check_call(unlink(path.c_str()), "unlink", path); });
  }

  Task<Result<void>> create_directories(std::string path) override {
    return pool_.run_call([path = root_ + path]() -> Result<void> {
      std::error_code error;
      std::filesystem::create_directories(path, error);
      if (error) return make_call_error(error.value(), "mkdir", path);
      return {};
    });
  }

  Task<Result<uint64_t>> count_entries(std::string path) override {
    return pool_.run_call([path = root_ + path]() -> Result<uint64_t> {
      std::error_code error;
      uint64_t entry_count = 0;
      for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
           entry.increment(error)) {
        ++entry_count;
      }
      if (error) return make_call_error(error.value(), "readdir", path);
      return entry_count;
    });
  }

  Task<Result<void>> remove_directory(std::string path) override {
    return pool_.run_call(
        [path = root_ + path] { return check_call(rmdir(path.c_str()), "rmdir", path); });
  }

  bool has_delete_fencing() const override { return is_quorumfs_; }

 private:
  Task<OpenResult> open_with_flags(std::string path, WriteAccess access, int flags) {
    if (access != WriteAccess::kNone) flags |= O_RDWR | O_DSYNC;
    if (access == WriteAccess::kAppend) flags |= O_APPEND;
    const auto call = [path = root_ + path, flags] { return open_descriptor(path, flags); };
    QFS_CO_ASSIGN_OR_RETURN(SharedDescriptor descriptor, co_await pool_.run_call(call));
    co_return std::make_unique<PosixFile>(pool_, std::move(descriptor));
  }

  BlockingPool& pool_;
  std::string root_;
  bool is_quorumfs_;
};

class PosixTargetFactory final : public TargetFactory {
 public:
  PosixTargetFactory(EventLoop& loop, std::vector<std::string> mount_paths)
      : pool_(loop, kMaxThreadsPerLoop), mount_paths_(std::move(mount_paths)) {}

  Task<Result<std::unique_ptr<Target>>> create_target(size_t client_index) override {
    const std::string& root = mount_paths_[client_index % mount_paths_.size()];
    const auto call = [root]() -> Result<bool> {
      struct stat status{};
      QFS_RETURN_IF_ERROR(check_call(stat((root + "/").c_str(), &status), "stat", root));
      return is_quorumfs_device(status.st_dev);
    };
    QFS_CO_ASSIGN_OR_RETURN(const bool is_quorumfs, co_await pool_.run_call(call));
    co_return std::make_unique<PosixTarget>(pool_, root, is_quorumfs);
  }

 private:
  BlockingPool pool_;
  std::vector<std::string> mount_paths_;
};

}  // namespace

std::unique_ptr<TargetFactory> create_posix_target_factory(EventLoop& loop,
                                                           std::vector<std::string> mount_paths) {
  return std::make_unique<PosixTargetFactory>(loop, std::move(mount_paths));
}

}  // namespace quorumfs::bench
