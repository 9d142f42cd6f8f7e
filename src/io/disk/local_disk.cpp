#include "io/disk/local_disk.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <filesystem>

#include "io/disk/disk_job_queue.h"
#include "io/process/descriptor.h"
#include "io/runtime/blocking_pool.h"
#include "io/runtime/cancellable_job.h"
#include "io/store/rocksdb_store.h"

namespace quorumfs {
namespace {

namespace asio = boost::asio;
namespace fs = std::filesystem;

constexpr int kWorkerThreadCount = 4;
// Journal writes have their own threads, so that they never queue behind reads or checkpoints.
constexpr int kJournalThreadCount = 2;
// Started on demand.
constexpr int kMaxUrgentThreadCount = 16;

Result<void> check_system_call(ssize_t return_value, std::string_view operation,
                               const std::string& path) {
  if (return_value >= 0) return {};
  const int errno_value = errno;
  return make_system_error(errno_value, fmt::format("{} {}", operation, path));
}

// Errors: kUnavailable for lack of descriptors or memory, which says nothing about the disk.
Result<Descriptor> open_descriptor(const std::string& path, int flags) {
  const int number = ::open(path.c_str(), flags | O_CLOEXEC, 0600);
  if (number >= 0) return Descriptor(number);
  const bool lacks_resources = errno == EMFILE || errno == ENFILE || errno == ENOMEM;
  Error error = check_system_call(number, "open", path).error();
  if (lacks_resources) error.code = ErrorCode::kUnavailable;
  return Failure(std::move(error));
}

// Creates `path` and its missing ancestors durably.
Result<void> create_directory_path(const fs::path& path, mode_t mode) {
  std::error_code ignored;
  if (!fs::exists(path.parent_path(), ignored)) {
    QFS_RETURN_IF_ERROR(create_directory_path(path.parent_path(), 0777));
  }
  if (::mkdir(path.c_str(), mode) != 0 && errno != EEXIST) {
    return check_system_call(-1, "mkdir", path);
  }
  return sync_directory_path(path.parent_path());
}

class LocalDisk final : public Disk {
 public:
  LocalDisk(EventLoop& loop, fs::path root, Descriptor lock)
      : loop_(loop), root_(std::move(root)), lock_(std::move(lock)) {}

  Result<std::shared_ptr<File>> open_file(const std::string& path, OpenOptions options) override;

  Result<void> remove_file(const std::string& path) override {
    const fs::path full_path = root_ / path;
    if (::unlink(full_path.c_str()) == 0 || errno == ENOENT) return {};
    return check_system_call(-1, "unlink", full_path);
  }

  Result<void> rename_file(const std::string& old_path, const std::string& new_path) override {
    const std::string source = root_ / old_path;
    const std::string destination = root_ / new_path;
    return check_system_call(::rename(source.c_str(), destination.c_str()), "rename", source);
  }

  Result<void> replace_directory(const std::string& old_path,
                                 const std::string& new_path) override {
    const std::string source = root_ / old_path;
    const std::string destination = root_ / new_path;
    QFS_RETURN_IF_ERROR(check_system_call(
        ::renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, destination.c_str(), RENAME_EXCHANGE),
        "rename", source));
    QFS_RETURN_IF_ERROR(sync_directory(get_parent_path(new_path)));
    std::error_code error;
    fs::remove_all(source, error);
    if (error) return make_system_error(error.value(), "remove " + source);
    return {};
  }

  Result<void> create_directory(const std::string& path) override {
    return create_directory_path(root_ / path, 0700);
  }

  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    std::vector<std::string> names;
    try {
      for (const auto& entry : fs::directory_iterator(root_ / path)) {
        names.push_back(entry.path().filename());
      }
    } catch (const fs::filesystem_error& error) {
      return make_system_error(error.code().value(), "list " + (root_ / path).string());
    }
    std::ranges::sort(names);
    return names;
  }

  Result<void> sync_directory(const std::string& path) override {
    return sync_directory_path(root_ / path);
  }

  Result<DiskUsage> get_usage() override {
    struct statvfs statistics{};
    QFS_RETURN_IF_ERROR(
        check_system_call(::fstatvfs(lock_.get_number(), &statistics), "statvfs", root_));
    return DiskUsage{statistics.f_blocks * statistics.f_frsize,
                     statistics.f_bavail * statistics.f_frsize, statistics.f_files,
                     statistics.f_favail};
  }

  Result<std::unique_ptr<KeyValueStore>> open_key_value_store(const std::string& path) override {
    QFS_RETURN_IF_ERROR(create_directory(path));
    return open_rocksdb_store(root_ / path);
  }

  Task<void> run_on_journal_thread(std::function<void()> function) {
    return run_job([this](auto job) { asio::post(journal_threads_, std::move(job)); },
                   std::move(function));
  }

 private:
  Task<void> run_on_worker(std::function<void()> function, DiskJobClass job_class) override {
    const auto submit = [this, job_class](auto job) {
      job_queue_.add_job({job_class, std::move(job)}, BootClock::now());
      asio::post(worker_threads_, [this] { run_next_job(); });
    };
    // On the loop's thread, the job would overtake the waiting ones, and not be charged.
    const bool has_waiting_jobs = job_queue_.get_job_count() > kWorkerThreadCount;
    return run_job(submit, std::move(function),
                   has_waiting_jobs ? JobThread::kOtherThread : JobThread::kLoopThreadIfIdle);
  }

  Task<void> run_on_urgent_worker(std::function<void()> function) override {
    return run_job([this](auto job) { urgent_threads_.submit(std::move(job)); },
                   std::move(function));
  }

  void run_next_job() {
    const DiskJobQueue::Job job = job_queue_.start_next_job(BootClock::now());
    job.function();
    job_queue_.finish_job(job.job_class, BootClock::now());
  }

  template <typename Submit>
  Task<void> run_job(Submit submit, std::function<void()> function,
                     JobThread thread = JobThread::kLoopThreadIfIdle) {
    if (get_injected_delay() > 0ns) co_await loop_.sleep_for(get_injected_delay());
    co_await run_cancellable_job(loop_, submit, std::move(function), thread);
  }

  EventLoop& loop_;
  fs::path root_;
  Descriptor lock_;
  DiskJobQueue job_queue_;
  asio::thread_pool worker_threads_{kWorkerThreadCount};
  asio::thread_pool journal_threads_{kJournalThreadCount};
  BlockingPool urgent_threads_{loop_, kMaxUrgentThreadCount};
};

class LocalFile final : public File {
 public:
  LocalFile(LocalDisk& disk, std::string path, Descriptor descriptor, bool is_direct)
      : disk_(disk),
        path_(std::move(path)),
        descriptor_(std::move(descriptor)),
        is_direct_(is_direct) {}

  Result<size_t> read(uint64_t offset, std::span<char> destination) override {
    size_t total_size = 0;
    while (total_size < destination.size()) {
      const ssize_t size = ::pread(descriptor_.get_number(), destination.data() + total_size,
                                   destination.size() - total_size, offset + total_size);
      QFS_RETURN_IF_ERROR(check_system_call(size, "read", path_));
      if (size == 0) break;
      total_size += size;
    }
    return total_size;
  }

  Result<void> write(uint64_t offset, std::string_view bytes) override {
    return write_with_flags(offset, bytes, 0);
  }

  Result<void> punch_hole(uint64_t offset, uint64_t length) override {
    const int status = ::fallocate(descriptor_.get_number(),
                                   FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, length);
    if (status != 0 && errno == EOPNOTSUPP)
      return make_error(ErrorCode::kNotSupported, "the file system of {} has no holes", path_);
    return check_system_call(status, "fallocate", path_);
  }

  Result<void> sync() override {
    return check_system_call(::fdatasync(descriptor_.get_number()), "fdatasync", path_);
  }

  Result<uint64_t> get_size() override {
    struct stat status{};
    QFS_RETURN_IF_ERROR(
        check_system_call(::fstat(descriptor_.get_number(), &status), "stat", path_));
    return status.st_size;
  }

  Task<Result<void>> write_durably(uint64_t offset, Buffer bytes) override {
    QFS_CHECK(is_direct_);
    Disk::Operation operation(disk_);
    Result<void> result;
    co_await disk_.run_on_journal_thread(
        [&] { result = write_with_flags(offset, bytes.get_view(), RWF_DSYNC); });
    co_return result;
  }

 private:
  Result<void> write_with_flags(uint64_t offset, std::string_view bytes, int flags) {
    while (!bytes.empty()) {
      const iovec vector{const_cast<char*>(bytes.data()), bytes.size()};
      const ssize_t size = ::pwritev2(descriptor_.get_number(), &vector, 1, offset, flags);
      QFS_RETURN_IF_ERROR(check_system_call(size, "write", path_));
      bytes.remove_prefix(size);
      offset += size;
    }
    return {};
  }

  LocalDisk& disk_;
  std::string path_;
  Descriptor descriptor_;
  bool is_direct_;
};

Result<std::shared_ptr<File>> LocalDisk::open_file(const std::string& path, OpenOptions options) {
  const int flags = O_RDWR | (options.create ? O_CREAT : 0) | (options.is_direct ? O_DIRECT : 0);
  QFS_ASSIGN_OR_RETURN(Descriptor descriptor, open_descriptor(root_ / path, flags));
  return std::make_shared<LocalFile>(*this, root_ / path, std::move(descriptor), options.is_direct);
}

}  // namespace

Result<void> sync_directory_path(const std::string& path) {
  QFS_ASSIGN_OR_RETURN(const Descriptor descriptor, open_descriptor(path, O_RDONLY | O_DIRECTORY));
  return check_system_call(::fsync(descriptor.get_number()), "fsync", path);
}

Result<std::unique_ptr<Disk>> open_local_disk(EventLoop& loop, const std::string& directory) {
  std::error_code error;
  fs::path root = fs::absolute(directory, error);
  if (error) return make_system_error(error.value(), fmt::format("resolve '{}'", directory));
  if (!root.has_filename()) root = root.parent_path();
  QFS_RETURN_IF_ERROR(create_directory_path(root, 0700));
  QFS_ASSIGN_OR_RETURN(Descriptor lock, Descriptor::open_path(root, O_RDONLY | O_DIRECTORY));
  if (::flock(lock.get_number(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return Failure(check_system_call(-1, "lock", root).error());
    return make_error(ErrorCode::kBusy, "directory {} is locked by another node", root.string());
  }
  return std::make_unique<LocalDisk>(loop, std::move(root), std::move(lock));
}

Result<std::unique_ptr<Disk>> open_local_disk_without_lock(EventLoop& loop,
                                                           const std::string& directory) {
  QFS_ASSIGN_OR_RETURN(Descriptor root, Descriptor::open_path(directory, O_RDONLY | O_DIRECTORY));
  return std::make_unique<LocalDisk>(loop, directory, std::move(root));
}

}  // namespace quorumfs
