#pragma once

#include <boost/intrusive/list.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "common/result.h"
#include "common/time.h"
#include "io/runtime/task.h"
#include "io/store/key_value_store.h"

namespace quorumfs {

// An open file. Thread-safe. All methods but write_durably() block; call them inside Disk::run().
// A crash may drop or tear any write that was not followed by sync().
class File {
 public:
  virtual ~File() = default;

  // Returns the number of bytes read, which is short only at the end of the file.
  virtual Result<size_t> read(uint64_t offset, std::span<char> destination) = 0;
  virtual Result<void> write(uint64_t offset, std::string_view bytes) = 0;
  // Frees the space of the bytes, which then read as zeros. The size of the file stays.
  virtual Result<void> punch_hole(uint64_t offset, uint64_t length) = 0;
  virtual Result<void> sync() = 0;
  virtual Result<uint64_t> get_size() = 0;

  // Writes and syncs without blocking the event loop. Requires OpenOptions::is_direct. If the
  // task is cancelled, the write may still complete.
  virtual Task<Result<void>> write_durably(uint64_t offset, Buffer bytes) = 0;
};

struct OpenOptions {
  bool create = false;
  // Bypasses the page cache. Offsets, lengths and memory must be kDirectIoAlignment-aligned.
  bool is_direct = false;
};

struct DiskUsage {
  uint64_t capacity_bytes = 0;
  uint64_t available_bytes = 0;
  // Both are 0 if the file system does not limit the number of files.
  uint64_t inode_count = 0;
  uint64_t available_inode_count = 0;
};

// Selects a job's share of a busy disk. kWrite includes the operations on metadata and indexes.
enum class DiskJobClass { kWrite, kClientRead, kBackgroundRead };

// One directory tree that this process owns. Paths are relative to its root, which is "". Methods
// that do not return a Task block and are thread-safe; call them inside run(), or at startup.
// Creation, renaming and removal are durable after sync_directory() of the parent.
class Disk {
 public:
  // Registers a run() or write_durably() for get_oldest_operation_id(), while it exists.
  class Operation : public boost::intrusive::list_base_hook<
                        boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    explicit Operation(Disk& disk) : id_(++disk.last_operation_id_) {
      disk.operations_.push_back(*this);
    }
    uint64_t get_id() const { return id_; }

   private:
    uint64_t id_;
  };

  virtual ~Disk() = default;

  // Runs `function` on a worker thread and returns its result. Cancellation waits for a function
  // that has started, so it may capture by reference. It must not touch event loop state.
  template <typename Function>
  Task<std::invoke_result_t<Function>> run(Function function,
                                           DiskJobClass job_class = DiskJobClass::kWrite) {
    std::optional<std::invoke_result_t<Function>> result;
    Operation operation(*this);
    co_await run_on_worker([&] { result.emplace(function()); }, job_class);
    co_return std::move(*result);
  }

  // Like run(), for a short read that must not queue behind other work.
  Task<void> run_urgent_read(std::function<void()> function);

  // Errors: kNotFound if the file is absent and `options.create` is false; kUnavailable for lack of
  // descriptors or memory.
  virtual Result<std::shared_ptr<File>> open_file(const std::string& path, OpenOptions options) = 0;
  // Succeeds if the file is absent.
  virtual Result<void> remove_file(const std::string& path) = 0;
  // `old_path` may be a directory if `new_path` is absent.
  virtual Result<void> rename_file(const std::string& old_path, const std::string& new_path) = 0;
  // Renames `old_path` over the existing directory `new_path`, atomically and durably.
  virtual Result<void> replace_directory(const std::string& old_path,
                                         const std::string& new_path) = 0;
  // Succeeds if the directory exists. Durable on return. Errors: those of sync_directory().
  virtual Result<void> create_directory(const std::string& path) = 0;
  // Returns the sorted entry names.
  virtual Result<std::vector<std::string>> list_directory(const std::string& path) = 0;
  // Errors: kUnavailable if no sync was attempted for lack of descriptors or memory. Only then may
  // the call be repeated: after a failed sync, a later one can succeed without the lost changes.
  virtual Result<void> sync_directory(const std::string& path) = 0;
  virtual Result<DiskUsage> get_usage() = 0;
  // Opens the store in the directory `path`, and creates it if it is absent.
  virtual Result<std::unique_ptr<KeyValueStore>> open_key_value_store(const std::string& path) = 0;

  Result<std::string> read_whole_file(const std::string& path);
  // Replaces the contents of `path` atomically and durably.
  Result<void> replace_file(const std::string& path, std::string_view contents);

  // Returns nullopt while the disk is idle. Call it on the event loop.
  std::optional<uint64_t> get_oldest_operation_id() const {
    return operations_.empty() ? std::nullopt : std::optional(operations_.front().get_id());
  }

  // Fault injection: delays every later run() and write_durably().
  void set_injected_delay(Duration delay) { injected_delay_ = delay; }
  Duration get_injected_delay() const { return injected_delay_; }

 protected:
  virtual Task<void> run_on_worker(std::function<void()> function, DiskJobClass job_class) = 0;
  virtual Task<void> run_on_urgent_worker(std::function<void()> function) {
    return run_on_worker(std::move(function), DiskJobClass::kClientRead);
  }

 private:
  Duration injected_delay_{0};
  boost::intrusive::list<Operation, boost::intrusive::constant_time_size<false>> operations_;
  uint64_t last_operation_id_ = 0;
};

// Returns the directory of `path`, which is relative to the root of a Disk. The root is "".
std::string get_parent_path(const std::string& path);

}  // namespace quorumfs
