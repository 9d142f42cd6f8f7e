#pragma once

#include <map>
#include <memory>
#include <set>

#include "io/disk/disk.h"
#include "io/runtime/runtime.h"
#include "io/runtime/sync.h"
#include "simulation/simulated_resource.h"

namespace quorumfs {

struct SimulatedFileData;
struct SimulatedStoreData;

// An in-memory Disk that distinguishes synced from unsynced state.
class SimulatedDisk final : public Disk {
 public:
  struct Contents {
    std::set<std::string> directories{""};
    std::map<std::string, std::shared_ptr<SimulatedFileData>> files;
    std::map<std::string, std::shared_ptr<SimulatedStoreData>> stores;
  };

  explicit SimulatedDisk(Runtime& runtime) : runtime_(runtime) {}

  // The next four require that no file or store is open.
  // Drops, keeps or tears each unsynced change at random, and clears an injected failure.
  void lose_power();
  void erase_contents();
  // Returns a deep copy of what is durable, for restore_contents().
  Contents copy_durable_contents() const;
  void restore_contents(Contents contents);

  // Flips one random bit in a non-empty file whose path starts with `path_prefix`. Returns false
  // if there is none.
  bool flip_random_bit(const std::string& path_prefix);
  // Lets `operation_count` more modifications or syncs succeed; later ones fail with kIoError.
  void fail_after(uint64_t operation_count) { remaining_operations_ = operation_count; }
  // Until lose_power(), reads of the keys that `predicate` selects fail in the store at `path`.
  void fail_store_reads(const std::string& path,
                        std::function<bool(std::string_view key)> predicate);
  // A read of a store is a cache miss if `predicate` returns true for its key. Null means never.
  void set_uncached_keys(std::function<bool(std::string_view key)> predicate) {
    is_key_uncached_ = std::move(predicate);
  }
  // Makes every key uncached until a run_urgent_read() has read it.
  void enable_cold_cache();
  // Reads that overlap [begin, end) of the file at `path` fail with kIoError, until the next call.
  void fail_file_reads(const std::string& path, uint64_t begin, uint64_t end);
  // Opening or removing the file at `path` fails with kIoError, as with a corrupt inode.
  void make_file_inaccessible(const std::string& path) { inaccessible_paths_.insert(path); }
  void set_capacity(uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }
  // Every operation, and the bytes of every write, wait in this queue.
  SimulatedResource& get_queue() { return queue_; }
  // While the disk hangs, no run() or write_durably() makes progress.
  void set_hung(bool is_hung) {
    is_hung_ = is_hung;
    hang_ended_.notify_all();
  }
  // The same for run_urgent_read() alone.
  void set_urgent_reads_hung(bool are_hung) {
    are_urgent_reads_hung_ = are_hung;
    hang_ended_.notify_all();
  }
  // Until `end_time`, a run() that removes a file neither returns nor frees the file's space.
  void stall_removals(TimePoint end_time) { removal_stall_end_time_ = end_time; }

  Result<std::shared_ptr<File>> open_file(const std::string& path, OpenOptions options) override;
  Result<void> remove_file(const std::string& path) override;
  Result<void> rename_file(const std::string& old_path, const std::string& new_path) override;
  Result<void> replace_directory(const std::string& old_path, const std::string& new_path) override;
  Result<void> create_directory(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Result<void> sync_directory(const std::string& path) override;
  Result<DiskUsage> get_usage() override;
  Result<std::unique_ptr<KeyValueStore>> open_key_value_store(const std::string& path) override;

 private:
  class SimulatedFile;

  Task<void> run_on_worker(std::function<void()> function, DiskJobClass job_class) override;
  Task<void> run_on_urgent_worker(std::function<void()> function) override;
  Task<void> wait_for_latency();
  Result<void> count_operation();

  Runtime& runtime_;
  SimulatedResource queue_;
  Contents contents_;
  // The directory entries that are durable.
  std::map<std::string, std::shared_ptr<SimulatedFileData>> synced_files_;
  std::set<std::string> inaccessible_paths_;
  uint64_t remaining_operations_ = UINT64_MAX;
  uint64_t capacity_bytes_ = uint64_t{64} << 30;
  std::function<bool(std::string_view key)> is_key_uncached_;
  bool is_in_urgent_read_ = false;
  std::set<std::string, std::less<>> cached_keys_;
  bool is_hung_ = false;
  bool are_urgent_reads_hung_ = false;
  WaitQueue hang_ended_;
  TimePoint removal_stall_end_time_;
  // The size of the files that were removed during a stall.
  uint64_t stalled_bytes_ = 0;
};

}  // namespace quorumfs
