// An abandoned call may resume at any time, so it owns everything that it accesses.
#include "node/startup_timeout_disk.h"

#include <pthread.h>

#include <algorithm>
#include <future>
#include <variant>

#include "io/store/key_value_copy.h"

namespace quorumfs {
namespace {

constexpr Duration kSampleInterval = 100ms;
constexpr size_t kScanPageLength = 256;

// Returns 0 once the thread has exited.
Duration get_processor_time(std::thread& thread) {
  clockid_t clock_id = 0;
  timespec time{};
  if (pthread_getcpuclockid(thread.native_handle(), &clock_id) == 0) clock_gettime(clock_id, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

class CallGuard {
 public:
  CallGuard(Disk& disk, const std::atomic<std::thread::id>& startup_thread_id, Duration timeout)
      : disk_(disk), startup_thread_id_(startup_thread_id), timeout_(timeout) {}

  bool is_active() const {
    return has_timed_out_ || startup_thread_id_ == std::this_thread::get_id();
  }
  bool has_timed_out() const { return has_timed_out_; }

  // Returns std::invoke(function, arguments...).
  template <typename Function, typename... Arguments,
            typename Outcome = std::invoke_result_t<Function, const Arguments&...>>
  Outcome run_call(Function function, const Arguments&... arguments) {
    if (!is_active()) return std::invoke(function, arguments...);
    std::packaged_task<Outcome()> call(std::bind_front(std::move(function), arguments...));
    std::future<Outcome> outcome = call.get_future();
    if (!has_timed_out_ && wait_for_thread(std::thread(std::move(call)), outcome)) {
      return outcome.get();
    }
    return make_error(ErrorCode::kIoError, "the disk hung for {} s while the node started",
                      timeout_ / 1s);
  }

  // Closing a file or a store can block too.
  void destroy_object(std::shared_ptr<void> object) {
    if (!is_active()) return;
    std::packaged_task<void()> call([object = std::move(object)]() mutable { object.reset(); });
    const std::future<void> outcome = call.get_future();
    wait_for_thread(std::thread(std::move(call)), outcome);
  }

 private:
  // Opening a large store is one call that may take longer than the timeout, so any use of the
  // processor counts as progress. Counting samples excludes pauses of the process.
  template <typename Outcome>
  bool wait_for_thread(std::thread thread, const std::future<Outcome>& outcome) {
    Duration processor_time{0};
    for (Duration stall_duration{0}; !has_timed_out_ && stall_duration < timeout_;) {
      if (outcome.wait_for(kSampleInterval) == std::future_status::ready) {
        thread.join();
        return true;
      }
      const Duration previous_time = std::exchange(processor_time, get_processor_time(thread));
      stall_duration = processor_time == previous_time ? stall_duration + kSampleInterval : 0s;
    }
    thread.detach();
    if (!has_timed_out_.exchange(true)) abandoned_operation_.emplace(disk_);
    return false;
  }

  Disk& disk_;
  const std::atomic<std::thread::id>& startup_thread_id_;
  const Duration timeout_;
  std::atomic<bool> has_timed_out_ = false;
  std::optional<Disk::Operation> abandoned_operation_;
};

class GuardedFile final : public File {
 public:
  GuardedFile(Disk& disk, Disk& inner_disk, CallGuard& guard, std::shared_ptr<File> file)
      : disk_(disk), inner_disk_(inner_disk), guard_(guard), file_(std::move(file)) {}
  ~GuardedFile() override { guard_.destroy_object(std::move(file_)); }

  Result<size_t> read(uint64_t offset, std::span<char> destination) override {
    if (!guard_.is_active() || destination.empty()) return file_->read(offset, destination);
    Buffer buffer = Buffer::allocate_aligned(destination.size());
    const std::span<char> bytes(buffer.get_mutable_data(), destination.size());
    return guard_
        .run_call([file = file_, offset, buffer, bytes] { return file->read(offset, bytes); })
        .map([&](size_t length) { return buffer.get_view().copy(destination.data(), length); });
  }

  Result<void> write(uint64_t offset, std::string_view bytes) override {
    if (!guard_.is_active() || bytes.empty()) return file_->write(offset, bytes);
    Buffer buffer = Buffer::allocate_aligned(bytes.size());
    std::ranges::copy(bytes, buffer.get_mutable_data());
    return guard_.run_call(
        [file = file_, offset, buffer] { return file->write(offset, buffer.get_view()); });
  }

  Result<void> punch_hole(uint64_t offset, uint64_t length) override {
    return guard_.run_call(&File::punch_hole, file_, offset, length);
  }

  Result<void> sync() override { return guard_.run_call(&File::sync, file_); }
  Result<uint64_t> get_size() override { return guard_.run_call(&File::get_size, file_); }

  Task<Result<void>> write_durably(uint64_t offset, Buffer bytes) override {
    Disk::Operation operation(disk_);
    inner_disk_.set_injected_delay(disk_.get_injected_delay());
    co_return co_await file_->write_durably(offset, std::move(bytes));
  }

 private:
  Disk& disk_;
  Disk& inner_disk_;
  CallGuard& guard_;
  std::shared_ptr<File> file_;
};

// While the guard is active it reads from `guarded_store`, which has the same contents.
class GuardedReader final : public KeyValueReader {
 public:
  GuardedReader(const CallGuard& guard, const KeyValueReader& guarded_store,
                std::unique_ptr<KeyValueReader> reader)
      : guard_(guard), guarded_store_(guarded_store), reader_(std::move(reader)) {}

  Result<std::optional<std::string>> get(std::string_view key) const override {
    return select_reader().get(key);
  }
  Result<void> scan(std::string_view begin, std::string_view end,
                    const Visitor& visitor) const override {
    return select_reader().scan(begin, end, visitor);
  }
  Result<void> scan_interruptibly(std::string_view begin, std::string_view end,
                                  const Visitor& visitor,
                                  const GapHandler& gap_handler) const override {
    return select_reader().scan_interruptibly(begin, end, visitor, gap_handler);
  }

 private:
  const KeyValueReader& select_reader() const {
    return guard_.is_active() ? guarded_store_ : *reader_;
  }

  const CallGuard& guard_;
  const KeyValueReader& guarded_store_;
  std::unique_ptr<KeyValueReader> reader_;
};

using Rows = std::vector<std::pair<std::string, std::string>>;

Result<Rows> read_page(const std::shared_ptr<KeyValueStore>& store, const std::string& begin,
                       const std::string& end) {
  Rows rows;
  QFS_RETURN_IF_ERROR(store->scan(begin, end, [&](std::string_view key, std::string_view value) {
    rows.emplace_back(key, value);
    return rows.size() < kScanPageLength;
  }));
  return rows;
}

class GuardedStore final : public KeyValueStore {
 public:
  GuardedStore(CallGuard& guard, std::shared_ptr<KeyValueStore> store)
      : guard_(guard), store_(std::move(store)) {}
  ~GuardedStore() override { guard_.destroy_object(std::move(store_)); }

  Result<std::optional<std::string>> get(std::string_view key) const override {
    if (!guard_.is_active()) return store_->get(key);
    return guard_.run_call(&KeyValueStore::get, store_, std::string(key));
  }

  Result<void> scan(std::string_view begin, std::string_view end,
                    const Visitor& visitor) const override {
    if (!guard_.is_active()) return store_->scan(begin, end, visitor);
    for (std::string start_key(begin);;) {
      QFS_ASSIGN_OR_RETURN(const Rows rows,
                           guard_.run_call(&read_page, store_, start_key, std::string(end)));
      const auto visit_row = [&](const auto& row) { return visitor(row.first, row.second); };
      if (!std::ranges::all_of(rows, visit_row) || rows.size() < kScanPageLength) return {};
      start_key = rows.back().first + '\0';
    }
  }

  Result<void> scan_interruptibly(std::string_view begin, std::string_view end,
                                  const Visitor& visitor,
                                  const GapHandler& gap_handler) const override {
    if (guard_.is_active()) return scan(begin, end, visitor);
    return store_->scan_interruptibly(begin, end, visitor, gap_handler);
  }

  Result<void> write(std::span<const KeyValueUpdate> updates) override {
    if (!guard_.is_active()) return store_->write(updates);
    std::vector<KeyValueUpdate> copies(updates.begin(), updates.end());
    const Buffer bytes = copy_referenced_bytes(copies);
    return guard_.run_call([store = store_, copies, bytes] { return store->write(copies); });
  }

  Result<void> flush() override { return guard_.run_call(&KeyValueStore::flush, store_); }
  std::unique_ptr<KeyValueReader> create_reader(DiskReadRunner runner) override {
    return std::make_unique<GuardedReader>(guard_, *this, store_->create_reader(std::move(runner)));
  }

  // A start calls none of these.
  std::unique_ptr<KeyValueSnapshot> create_snapshot() override { return store_->create_snapshot(); }
  void start_compaction() override { store_->start_compaction(); }
  std::vector<std::string> list_files() override { return store_->list_files(); }
  Result<uint64_t> verify_file(const std::string& name) override {
    return store_->verify_file(name);
  }

 private:
  CallGuard& guard_;
  std::shared_ptr<KeyValueStore> store_;
};

class GuardedDisk final : public Disk {
 public:
  GuardedDisk(std::shared_ptr<Disk> disk, const std::atomic<std::thread::id>& startup_thread_id,
              Duration timeout)
      : disk_(std::move(disk)), guard_(*this, startup_thread_id, timeout) {}

  Result<std::shared_ptr<File>> open_file(const std::string& path, OpenOptions options) override {
    QFS_ASSIGN_OR_RETURN(auto file, guard_.run_call(&Disk::open_file, disk_, path, options));
    return std::make_shared<GuardedFile>(*this, *disk_, guard_, std::move(file));
  }
  Result<std::unique_ptr<KeyValueStore>> open_key_value_store(const std::string& path) override {
    QFS_ASSIGN_OR_RETURN(auto store, guard_.run_call(&Disk::open_key_value_store, disk_, path));
    return std::make_unique<GuardedStore>(guard_, std::move(store));
  }
  Result<void> remove_file(const std::string& path) override {
    return guard_.run_call(&Disk::remove_file, disk_, path);
  }
  Result<void> rename_file(const std::string& old_path, const std::string& new_path) override {
    return guard_.run_call(&Disk::rename_file, disk_, old_path, new_path);
  }
  Result<void> replace_directory(const std::string& old_path,
                                 const std::string& new_path) override {
    return guard_.run_call(&Disk::replace_directory, disk_, old_path, new_path);
  }
  Result<void> create_directory(const std::string& path) override {
    return guard_.run_call(&Disk::create_directory, disk_, path);
  }
  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    return guard_.run_call(&Disk::list_directory, disk_, path);
  }
  Result<void> sync_directory(const std::string& path) override {
    return guard_.run_call(&Disk::sync_directory, disk_, path);
  }
  Result<DiskUsage> get_usage() override { return guard_.run_call(&Disk::get_usage, disk_); }

 private:
  Task<void> run_on_worker(std::function<void()> function, DiskJobClass job_class) override {
    disk_->set_injected_delay(get_injected_delay());
    co_await disk_->run(
        [&] {
          function();
          return std::monostate();
        },
        job_class);
  }
  Task<void> run_on_urgent_worker(std::function<void()> function) override {
    disk_->set_injected_delay(get_injected_delay());
    return disk_->run_urgent_read(std::move(function));
  }

  std::shared_ptr<Disk> disk_;
  CallGuard guard_;
};

}  // namespace

std::unique_ptr<Disk> add_startup_timeout(std::unique_ptr<Disk> disk,
                                          const std::atomic<std::thread::id>& startup_thread_id,
                                          Duration timeout) {
  return std::make_unique<GuardedDisk>(std::move(disk), startup_thread_id, timeout);
}

}  // namespace quorumfs
