#include "unit/bench/memory_target.h"

namespace quorumfs::bench {
namespace {

using Inode = MemoryFileSystem::Inode;

class MemoryFile final : public TargetFile {
 public:
  MemoryFile(MemoryFileSystem& file_system, std::shared_ptr<Inode> inode)
      : file_system_(file_system), inode_(std::move(inode)), initial_size_(inode_->bytes.size()) {}

  // The scenarios write sequentially, so every write is an append.
  Task<Result<void>> write(uint64_t, Buffer data) override { return append(std::move(data)); }

  Task<Result<void>> append(Buffer data) override {
    Runtime& runtime = Runtime::get_current();
    co_await runtime.sleep_until(get_stall_end(runtime.get_time()));
    const std::lock_guard lock(file_system_.mutex);
    if (inode_->is_deleted && !file_system_.accepts_writes_after_delete) {
      co_return make_error(ErrorCode::kFileGone, "deleted");
    }
    const uint64_t write_index = ++file_system_.write_count;
    co_return apply_write(write_index % 10 == 0 ? file_system_.write_fault : WriteFault::kNone,
                          write_index % 20 == 0, data.get_view());
  }

  Task<Result<Buffer>> read(uint64_t offset, uint64_t length) override {
    co_await Runtime::get_current().yield();
    const std::lock_guard lock(file_system_.mutex);
    std::string_view bytes = inode_->bytes;
    if (file_system_.reads_end_at_initial_size) bytes = bytes.substr(0, initial_size_);
    co_return Buffer::copy_from(bytes.substr(std::min(offset, bytes.size()), length));
  }

  uint64_t get_initial_size() const override { return initial_size_; }

 private:
  TimePoint get_stall_end(TimePoint now) {
    const std::lock_guard lock(file_system_.mutex);
    if (!file_system_.stall_end) file_system_.stall_end = now + file_system_.stall_duration;
    return *file_system_.stall_end;
  }

  Result<void> apply_write(WriteFault fault, bool applies_unknown_write, std::string_view data) {
    std::string& bytes = inode_->bytes;
    switch (fault) {
      case WriteFault::kApplyRefusedWrite:
        bytes += data;
        [[fallthrough]];
      case WriteFault::kRefuseWrite:
        return make_error(ErrorCode::kUnavailable, "refused");
      case WriteFault::kReportUnknown:
        if (applies_unknown_write) bytes += data;
        return make_error(ErrorCode::kOutcomeUnknown, "unknown");
      case WriteFault::kTearUnknownWrite:
        bytes += data.substr(0, data.size() / 2);
        return make_error(ErrorCode::kOutcomeUnknown, "unknown");
      case WriteFault::kReportFileGone:
        return make_error(ErrorCode::kFileGone, "not deleted");
      case WriteFault::kLoseWrite:
        return {};
      case WriteFault::kApplyTwice:
        bytes += data;
        [[fallthrough]];
      default:
        bytes += data;
        if (fault == WriteFault::kFlipBit) bytes.back() ^= 1;
        return {};
    }
  }

  MemoryFileSystem& file_system_;
  std::shared_ptr<Inode> inode_;
  uint64_t initial_size_;
};

class MemoryTarget final : public Target {
 public:
  explicit MemoryTarget(MemoryFileSystem& file_system) : file_system_(file_system) {}

  Task<OpenResult> create_file(std::string path, WriteAccess) override {
    co_await Runtime::get_current().sleep_for(file_system_.creation_delay);
    const std::lock_guard lock(file_system_.mutex);
    co_return std::make_unique<MemoryFile>(file_system_,
                                           file_system_.files[path] = std::make_shared<Inode>());
  }

  Task<OpenResult> open_file(std::string path, WriteAccess) override {
    const std::lock_guard lock(file_system_.mutex);
    const auto entry = file_system_.files.find(path);
    if (entry == file_system_.files.end()) co_return make_error(ErrorCode::kNotFound, "{}", path);
    co_return std::make_unique<MemoryFile>(file_system_, entry->second);
  }

  Task<Result<void>> remove_file(std::string path) override {
    const std::lock_guard lock(file_system_.mutex);
    const auto entry = file_system_.files.find(path);
    if (entry == file_system_.files.end()) co_return make_error(ErrorCode::kNotFound, "{}", path);
    entry->second->is_deleted = true;
    if (!file_system_.keeps_deleted_files) file_system_.files.erase(entry);
    co_return Result<void>{};
  }

  Task<Result<void>> create_directories(std::string) override { co_return Result<void>{}; }
  Task<Result<void>> remove_directory(std::string) override { co_return Result<void>{}; }
  Task<Result<uint64_t>> get_file_size(std::string) override { co_return make_unsupported(); }
  Task<Result<uint64_t>> count_entries(std::string) override { co_return make_unsupported(); }
  Task<Result<void>> rename_file(std::string, std::string) override {
    co_return make_unsupported();
  }
  bool has_delete_fencing() const override { return true; }

 private:
  static Failure make_unsupported() { return make_error(ErrorCode::kNotSupported, "in memory"); }

  MemoryFileSystem& file_system_;
};

class MemoryTargetFactory final : public TargetFactory {
 public:
  explicit MemoryTargetFactory(MemoryFileSystem& file_system) : file_system_(file_system) {}

  Task<Result<std::unique_ptr<Target>>> create_target(size_t) override {
    co_return std::make_unique<MemoryTarget>(file_system_);
  }

 private:
  MemoryFileSystem& file_system_;
};

}  // namespace

TargetFactoryCreator get_memory_factory_creator(MemoryFileSystem& file_system) {
  return [&file_system](EventLoop&) { return std::make_unique<MemoryTargetFactory>(file_system); };
}

}  // namespace quorumfs::bench
