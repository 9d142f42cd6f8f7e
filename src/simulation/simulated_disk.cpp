#include "simulation/simulated_disk.h"

#include <algorithm>

#include "common/range_set.h"
#include "common/saturating_arithmetic.h"
#include "simulation/simulated_store.h"

namespace quorumfs {

struct SimulatedFileData {
  struct Write {
    uint64_t offset;
    std::string bytes;
  };

  std::string current;
  std::string durable;
  std::vector<Write> unsynced_writes;
  uint64_t unreadable_begin = 0;
  uint64_t unreadable_end = 0;
  RangeSet holes;
};

namespace {

constexpr uint64_t kSectorBytes = 512;
constexpr Duration kHalfOperationLatency = 60us;

Failure make_not_found_error(const std::string& path) {
  return make_error(ErrorCode::kNotFound, "'{}': No such file or directory", path);
}

Failure make_inaccessible_error(const std::string& path) {
  return make_error(ErrorCode::kIoError, "'{}': Structure needs cleaning", path);
}

// Replaces the entries below `new_path` with those below `old_path`. `entries` is keyed by path.
template <typename Container>
void move_entries(Container& entries, const std::string& old_path, const std::string& new_path) {
  // The character '0' follows '/'.
  entries.erase(entries.lower_bound(new_path + '/'), entries.lower_bound(new_path + '0'));
  while (entries.lower_bound(old_path + '/') != entries.lower_bound(old_path + '0')) {
    auto entry = entries.extract(entries.lower_bound(old_path + '/'));
    if constexpr (requires { entry.key(); }) {
      entry.key().replace(0, old_path.size(), new_path);
    } else {
      entry.value().replace(0, old_path.size(), new_path);
    }
    entries.insert(std::move(entry));
  }
}

void overwrite_bytes(std::string& contents, uint64_t offset, std::string_view bytes) {
  if (contents.size() < offset + bytes.size()) contents.resize(offset + bytes.size());
  std::ranges::copy(bytes, contents.begin() + offset);
}

// Keeps none, all, or a random subset of the sectors of the unsynced writes.
void tear_unsynced_writes(SimulatedFileData& file, Runtime& runtime) {
  const uint64_t kept_quarters = runtime.get_random_below(5);
  for (const auto& [offset, bytes] : std::exchange(file.unsynced_writes, {})) {
    for (uint64_t index = 0; index < bytes.size();) {
      const uint64_t length = kSectorBytes - (offset + index) % kSectorBytes;
      if (runtime.get_random_below(4) < kept_quarters) {
        overwrite_bytes(file.durable, offset + index,
                        std::string_view(bytes).substr(index, length));
      }
      index += length;
    }
  }
  file.current = file.durable;
}

}  // namespace

class SimulatedDisk::SimulatedFile final : public File {
 public:
  SimulatedFile(SimulatedDisk& disk, std::shared_ptr<SimulatedFileData> data, bool is_direct)
      : disk_(disk), data_(std::move(data)), is_direct_(is_direct) {}

  Result<size_t> read(uint64_t offset, std::span<char> destination) override {
    check_alignment(offset, destination.data(), destination.size());
    if (offset < data_->unreadable_end && offset + destination.size() > data_->unreadable_begin) {
      return make_error(ErrorCode::kIoError, "read: Input/output error");
    }
    if (offset >= data_->current.size()) return 0;
    return data_->current.copy(destination.data(), destination.size(), offset);
  }

  Result<void> write(uint64_t offset, std::string_view bytes) override {
    check_alignment(offset, bytes.data(), bytes.size());
    QFS_RETURN_IF_ERROR(disk_.count_operation());
    const uint64_t end = offset + bytes.size();
    if (end > data_->current.size() &&
        end - data_->current.size() > disk_.get_usage()->available_bytes) {
      return make_error(ErrorCode::kNoSpace, "write: No space left on device");
    }
    disk_.queue_.enqueue_operation(disk_.runtime_.get_time(), bytes.size());
    overwrite_bytes(data_->current, offset, bytes);
    data_->unsynced_writes.push_back({offset, std::string(bytes)});
    data_->holes.remove(Range{offset, end});
    return {};
  }

  Result<void> punch_hole(uint64_t offset, uint64_t length) override {
    const Range hole{offset, std::min<uint64_t>(offset + length, data_->current.size())};
    if (hole.begin >= hole.end) return {};
    QFS_RETURN_IF_ERROR(disk_.count_operation());
    const std::string zeros(hole.get_length(), '\0');
    overwrite_bytes(data_->current, offset, zeros);
    data_->unsynced_writes.push_back({offset, zeros});
    data_->holes.add(hole);
    return {};
  }

  Result<void> sync() override {
    QFS_RETURN_IF_ERROR(disk_.count_operation());
    for (const auto& [offset, bytes] : std::exchange(data_->unsynced_writes, {})) {
      overwrite_bytes(data_->durable, offset, bytes);
    }
    return {};
  }

  Result<uint64_t> get_size() override { return data_->current.size(); }

  // Like O_DSYNC, it makes only its own bytes durable.
  Task<Result<void>> write_durably(uint64_t offset, Buffer bytes) override {
    QFS_CHECK(is_direct_);
    Operation operation(disk_);
    co_await disk_.wait_for_latency();
    QFS_CO_RETURN_IF_ERROR(write(offset, bytes.get_view()));
    co_await disk_.wait_for_latency();
    QFS_CO_RETURN_IF_ERROR(disk_.count_operation());
    overwrite_bytes(data_->durable, offset, bytes.get_view());
    std::erase_if(data_->unsynced_writes, [&](const SimulatedFileData::Write& write) {
      return write.offset < offset + bytes.size() && offset < write.offset + write.bytes.size();
    });
    co_return Result<void>();
  }

 private:
  void check_alignment(uint64_t offset, const char* address, size_t size) const {
    QFS_CHECK(!is_direct_ ||
              (offset | reinterpret_cast<uintptr_t>(address) | size) % kDirectIoAlignment == 0);
  }

  SimulatedDisk& disk_;
  std::shared_ptr<SimulatedFileData> data_;
  bool is_direct_;
};

void SimulatedDisk::lose_power() {
  for (const std::string& directory : contents_.directories) {
    remaining_operations_ = UINT64_MAX;
    if (runtime_.get_random_below(2) == 0) std::ignore = sync_directory(directory);
  }
  contents_.files = synced_files_;
  for (const auto& [path, file] : contents_.files) tear_unsynced_writes(*file, runtime_);
  for (const auto& [path, store] : contents_.stores) {
    store->persist_batches(runtime_.get_random_below(store->unflushed_batches.size() + 1));
    store->current = store->durable;
    store->is_key_unreadable = nullptr;
  }
}

void SimulatedDisk::fail_store_reads(const std::string& path,
                                     std::function<bool(std::string_view key)> predicate) {
  // A wiped disk has no store.
  if (const auto store = contents_.stores.find(path); store != contents_.stores.end())
    store->second->is_key_unreadable = std::move(predicate);
}

void SimulatedDisk::fail_file_reads(const std::string& path, uint64_t begin, uint64_t end) {
  contents_.files.at(path)->unreadable_begin = begin;
  contents_.files.at(path)->unreadable_end = end;
}

void SimulatedDisk::erase_contents() { restore_contents({}); }

SimulatedDisk::Contents SimulatedDisk::copy_durable_contents() const {
  Contents copy{.directories = contents_.directories};
  for (const auto& [path, file] : synced_files_) {
    copy.files[path] =
        std::make_shared<SimulatedFileData>(SimulatedFileData{file->durable, file->durable});
  }
  for (const auto& [path, store] : contents_.stores) {
    copy.stores[path] =
        std::make_shared<SimulatedStoreData>(SimulatedStoreData{store->durable, store->durable});
  }
  return copy;
}

void SimulatedDisk::restore_contents(Contents contents) {
  contents_ = std::move(contents);
  synced_files_ = contents_.files;
  remaining_operations_ = UINT64_MAX;
}

bool SimulatedDisk::flip_random_bit(const std::string& path_prefix) {
  std::vector<SimulatedFileData*> candidates;
  for (const auto& [path, file] : contents_.files) {
    if (path.starts_with(path_prefix) && !file->durable.empty()) candidates.push_back(file.get());
  }
  if (candidates.empty()) return false;
  SimulatedFileData& file = *candidates[runtime_.get_random_below(candidates.size())];
  const uint64_t offset = runtime_.get_random_below(file.durable.size());
  const int mask = 1 << runtime_.get_random_below(8);
  file.durable[offset] ^= mask;
  file.current[offset] ^= mask;
  return true;
}

Result<std::shared_ptr<File>> SimulatedDisk::open_file(const std::string& path,
                                                       OpenOptions options) {
  if (inaccessible_paths_.contains(path)) return make_inaccessible_error(path);
  if (!contents_.files.contains(path)) {
    if (!options.create || !contents_.directories.contains(get_parent_path(path))) {
      return make_not_found_error(path);
    }
    QFS_RETURN_IF_ERROR(count_operation());
    contents_.files[path] = std::make_shared<SimulatedFileData>();
  }
  return std::make_shared<SimulatedFile>(*this, contents_.files[path], options.is_direct);
}

Result<void> SimulatedDisk::remove_file(const std::string& path) {
  if (inaccessible_paths_.contains(path)) return make_inaccessible_error(path);
  QFS_RETURN_IF_ERROR(count_operation());
  const auto entry = contents_.files.extract(path);
  if (entry && runtime_.get_time() < removal_stall_end_time_) {
    stalled_bytes_ += entry.mapped()->current.size();
  }
  return {};
}

Result<void> SimulatedDisk::rename_file(const std::string& old_path, const std::string& new_path) {
  QFS_RETURN_IF_ERROR(count_operation());
  if (contents_.directories.contains(old_path)) return replace_directory(old_path, new_path);
  const auto entry = contents_.files.extract(old_path);
  if (!entry) return make_not_found_error(old_path);
  contents_.files[new_path] = entry.mapped();
  return {};
}

Result<void> SimulatedDisk::replace_directory(const std::string& old_path,
                                              const std::string& new_path) {
  QFS_RETURN_IF_ERROR(count_operation());
  if (contents_.directories.erase(old_path) == 0) return make_not_found_error(old_path);
  contents_.directories.insert(new_path);
  contents_.stores.erase(new_path);
  if (const auto store = contents_.stores.extract(old_path)) {
    contents_.stores[new_path] = store.mapped();
  }
  move_entries(contents_.directories, old_path, new_path);
  move_entries(contents_.stores, old_path, new_path);
  move_entries(contents_.files, old_path, new_path);
  move_entries(synced_files_, old_path, new_path);
  return {};
}

Result<void> SimulatedDisk::create_directory(const std::string& path) {
  if (contents_.directories.contains(path)) return {};
  QFS_RETURN_IF_ERROR(create_directory(get_parent_path(path)));
  QFS_RETURN_IF_ERROR(count_operation());
  contents_.directories.insert(path);
  return {};
}

Result<std::vector<std::string>> SimulatedDisk::list_directory(const std::string& path) {
  if (!contents_.directories.contains(path)) return make_not_found_error(path);
  std::vector<std::string> names;
  const auto add_if_child = [&](const std::string& candidate) {
    if (!candidate.empty() && get_parent_path(candidate) == path) {
      names.push_back(candidate.substr(candidate.rfind('/') + 1));
    }
  };
  for (const std::string& directory : contents_.directories) add_if_child(directory);
  for (const auto& [file_path, file] : contents_.files) add_if_child(file_path);
  std::ranges::sort(names);
  return names;
}

Result<void> SimulatedDisk::sync_directory(const std::string& path) {
  QFS_RETURN_IF_ERROR(count_operation());
  const auto is_child = [&](const auto& entry) { return get_parent_path(entry.first) == path; };
  std::erase_if(synced_files_, is_child);
  std::ranges::copy_if(contents_.files, std::inserter(synced_files_, synced_files_.end()),
                       is_child);
  return {};
}

Result<DiskUsage> SimulatedDisk::get_usage() {
  uint64_t used_bytes = runtime_.get_time() < removal_stall_end_time_ ? stalled_bytes_ : 0;
  for (const auto& [path, file] : contents_.files)
    used_bytes += subtract_saturating(file->current.size(), file->holes.get_total_length());
  return DiskUsage{capacity_bytes_, capacity_bytes_ - std::min(used_bytes, capacity_bytes_)};
}

Result<std::unique_ptr<KeyValueStore>> SimulatedDisk::open_key_value_store(
    const std::string& path) {
  QFS_RETURN_IF_ERROR(create_directory(path));
  std::shared_ptr<SimulatedStoreData>& data = contents_.stores[path];
  if (!data) data = std::make_shared<SimulatedStoreData>();
  return open_simulated_store(
      data, [this] { return count_operation(); },
      [this](std::string_view key) { return is_key_uncached_ && is_key_uncached_(key); });
}

Task<void> SimulatedDisk::run_on_worker(std::function<void()> function, DiskJobClass) {
  co_await wait_for_latency();
  const uint64_t earlier_stalled_bytes = stalled_bytes_;
  function();
  if (stalled_bytes_ > earlier_stalled_bytes) {
    co_await runtime_.sleep_until(removal_stall_end_time_);
  }
  co_await wait_for_latency();
}

Task<void> SimulatedDisk::run_on_urgent_worker(std::function<void()> function) {
  while (are_urgent_reads_hung_) co_await hang_ended_.wait();
  co_await run_on_worker(
      [&] {
        is_in_urgent_read_ = true;
        function();
        is_in_urgent_read_ = false;
      },
      DiskJobClass::kClientRead);
}

void SimulatedDisk::enable_cold_cache() {
  is_key_uncached_ = [this](std::string_view key) {
    if (is_in_urgent_read_) cached_keys_.emplace(key);
    return !cached_keys_.contains(key);
  };
}

Task<void> SimulatedDisk::wait_for_latency() {
  co_await runtime_.sleep_for(runtime_.add_jitter(kHalfOperationLatency) +
                              get_injected_delay() / 2 +
                              queue_.enqueue_operation(runtime_.get_time(), 0));
  while (is_hung_) co_await hang_ended_.wait();
}

Result<void> SimulatedDisk::count_operation() {
  if (remaining_operations_ == 0) return make_error(ErrorCode::kIoError, "injected disk failure");
  --remaining_operations_;
  return {};
}

}  // namespace quorumfs
