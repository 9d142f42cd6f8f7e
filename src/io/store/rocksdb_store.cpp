#include "io/store/rocksdb_store.h"

#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/snapshot.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>
#include <rocksdb/write_batch.h>
#include <rocksdb/write_buffer_manager.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <future>
#include <shared_mutex>
#include <thread>

#include "common/mutex.h"
#include "io/store/rocksdb_cached_reads.h"
#include "io/store/rocksdb_environment.h"
#include "io/store/rocksdb_verification.h"
#include "io/store/sanitized_read.h"

namespace quorumfs {
namespace {

// Until set_max_block_cache_bytes().
constexpr uint64_t kInitialBlockCacheBytes = 256 << 20;
// The cache holds blocks uncompressed.
constexpr uint64_t kCacheBytesPerTableByte = 8;
constexpr uint64_t kMaxSkippedKeyCount = 1024;
constexpr size_t kMemtableBytes = 32 << 20;
// Every four flushes rewrite the base level, and together they have only about 8 MB.
constexpr size_t kBaseLevelBytes = 32 << 20;
// Near this total of all stores of the process, a write starts a flush.
constexpr size_t kTotalMemtableBytes = 1 << 30;
// A scan skips deleted keys one by one, on the event loop, so a file with a long run of them is
// compacted at once. Merging or deleting a file of many extents leaves such runs.
constexpr size_t kDeletionWindowLength = 16384;
constexpr size_t kDeletionTriggerCount = 15000;
// An idle store never flushes such a run from its memtable. So it is flushed once scans have
// skipped this many keys, and as many as it has entries, which amortizes the cost of the flush.
constexpr uint64_t kMinSkippedKeysPerFlush = 32768;

Result<void> convert_status(const rocksdb::Status& status, const std::string& directory) {
  if (status.ok()) return {};
  ErrorCode code = ErrorCode::kIoError;
  if (status.IsCorruption()) code = ErrorCode::kCorruption;
  if (status.IsNoSpace()) code = ErrorCode::kNoSpace;
  return make_error(code, "database {}: {}", directory, status.ToString());
}

struct SharedMemory {
  void update_cache_capacity() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    block_cache->SetCapacity(
        std::clamp(kCacheBytesPerTableByte * table_bytes, kMinBlockCacheBytes, max_cache_bytes));
  }

  // It also holds indexes and filters, so that memory does not grow with the stored data.
  std::shared_ptr<rocksdb::Cache> block_cache = rocksdb::NewLRUCache(kInitialBlockCacheBytes);
  std::shared_ptr<rocksdb::WriteBufferManager> write_buffer_manager =
      std::make_shared<rocksdb::WriteBufferManager>(kTotalMemtableBytes);
  Mutex mutex;
  // The size of the live table files of all stores.
  uint64_t table_bytes ABSL_GUARDED_BY(mutex) = 0;
  uint64_t max_cache_bytes ABSL_GUARDED_BY(mutex) = kInitialBlockCacheBytes;
};

SharedMemory& get_shared_memory() {
  static SharedMemory memory;
  return memory;
}

// RocksDB leaves the blocks of deleted table files in the cache until newer blocks evict them, so
// even a tiny store would fill any fixed capacity. This listener of one store keeps the capacity in
// proportion to the live files.
class BlockCacheSizer final : public rocksdb::EventListener {
 public:
  ~BlockCacheSizer() override { set_table_bytes(0); }

  void OnFlushCompleted(rocksdb::DB* database, const rocksdb::FlushJobInfo&) override {
    update_capacity(*database);
  }
  void OnCompactionCompleted(rocksdb::DB* database, const rocksdb::CompactionJobInfo&) override {
    update_capacity(*database);
  }

  void update_capacity(rocksdb::DB& database) {
    uint64_t table_bytes = 0;
    if (database.GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &table_bytes)) {
      set_table_bytes(table_bytes);
    }
  }

 private:
  void set_table_bytes(uint64_t table_bytes) {
    SharedMemory& memory = get_shared_memory();
    const MutexLock lock(memory.mutex);
    memory.table_bytes = memory.table_bytes - table_bytes_ + table_bytes;
    table_bytes_ = table_bytes;
    memory.update_cache_capacity();
  }

  // Guarded by SharedMemory::mutex.
  uint64_t table_bytes_ = 0;
};

// After a failed write, RocksDB starts a thread that resumes the store, and terminates the process
// if it cannot create one. This listener of one store then leaves that to the store's callers.
class RecoveryGuard final : public rocksdb::EventListener {
 public:
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason, rocksdb::Status,
                            bool* is_automatic) override {
    try {
      std::thread([] {}).join();
    } catch (const std::system_error&) {
      *is_automatic = false;
      needs_resume_ = true;
    }
  }

  void resume_store(rocksdb::DB& database) {
    if (needs_resume_.exchange(false) && !database.Resume().ok()) needs_resume_ = true;
  }

 private:
  std::atomic<bool> needs_resume_ = false;
};

// Reads `snapshot`, or the current contents if it is null.
class RocksDbReader final : public KeyValueSnapshot {
 public:
  // Both functions may be null. `skip_observer` is called after kMaxSkippedKeyCount deleted keys.
  RocksDbReader(rocksdb::DB& database, const rocksdb::Snapshot* snapshot,
                KeyValueStore::DiskReadRunner runner, std::function<void()> skip_observer)
      : database_(database),
        snapshot_(snapshot),
        runner_(std::move(runner)),
        skip_observer_(std::move(skip_observer)) {}
  ~RocksDbReader() override { database_.ReleaseSnapshot(snapshot_); }

  Result<std::optional<std::string>> get(std::string_view key) const override {
    const SanitizedRead key_read(key);
    rocksdb::ReadOptions options;
    options.snapshot = snapshot_;
    std::string value;
    rocksdb::Status status;
    const auto read_value = [&] { status = database_.Get(options, key, &value); };
    run_step(read_value, read_value);
    if (status.IsNotFound()) return std::nullopt;
    QFS_RETURN_IF_ERROR(convert_status(status, database_.GetName()));
    return value;
  }

  Result<void> scan(std::string_view begin, std::string_view end,
                    const Visitor& visitor) const override {
    return scan_interruptibly(begin, end, visitor, nullptr);
  }

  Result<void> scan_interruptibly(std::string_view begin, std::string_view end,
                                  const Visitor& visitor,
                                  const GapHandler& gap_handler) const override {
    const SanitizedRead end_read(end);
    const rocksdb::Slice upper_bound(end);
    rocksdb::ReadOptions options = make_scan_options(upper_bound);
    if (gap_handler) options.max_skippable_internal_keys = kMaxSkippedKeyCount;
    std::unique_ptr<rocksdb::Iterator> iterator;
    std::string resume_key(begin);
    const auto seek_iterator = [&] {
      iterator.reset(database_.NewIterator(options));
      iterator->Seek(resume_key);
    };
    while (true) {
      const std::string seek_key = resume_key;
      run_step(seek_iterator, seek_iterator);
      while (iterator->Valid()) {
        if (!visitor(iterator->key().ToStringView(), iterator->value().ToStringView())) return {};
        resume_key.assign(iterator->key().ToStringView()).push_back('\0');
        run_step([&] { iterator->Next(); }, seek_iterator);
      }
      std::string skipped_key;
      if (!iterator->status().IsIncomplete() ||
          !iterator->GetProperty("rocksdb.iterator.internal-key", &skipped_key).ok()) {
        return convert_status(iterator->status(), database_.GetName());
      }
      if (skip_observer_) skip_observer_();
      resume_key = std::max(resume_key, skipped_key);
      if (resume_key == seek_key) return scan(resume_key, end, visitor);
      if (!gap_handler(resume_key)) return {};
    }
  }

  Result<void> scan_descending(std::string_view begin, std::string_view end,
                               const Visitor& visitor) const override {
    const SanitizedRead begin_read(begin);
    const SanitizedRead end_read(end);
    const rocksdb::Slice lower_bound(begin);
    const rocksdb::Slice upper_bound(end);
    rocksdb::ReadOptions options = make_scan_options(upper_bound);
    options.iterate_lower_bound = &lower_bound;
    const std::unique_ptr<rocksdb::Iterator> iterator(database_.NewIterator(options));
    for (iterator->SeekForPrev(upper_bound); iterator->Valid(); iterator->Prev()) {
      if (!visitor(iterator->key().ToStringView(), iterator->value().ToStringView())) break;
    }
    return convert_status(iterator->status(), database_.GetName());
  }

 private:
  rocksdb::ReadOptions make_scan_options(const rocksdb::Slice& upper_bound) const {
    rocksdb::ReadOptions options;
    options.snapshot = snapshot_;
    options.iterate_upper_bound = &upper_bound;
    // Before RocksDB 8.7, the code that applies range deletions drops read errors, even in a store
    // without such deletions (MergingIterator::SkipNextDeleted() and SeekImpl()).
    options.ignore_range_deletions = true;
    return options;
  }

  // Runs `step`. If that needs the disk, the runner runs `replacement` instead.
  void run_step(absl::FunctionRef<void()> step, absl::FunctionRef<void()> replacement) const {
    if (!runner_) return step();
    if (!try_without_disk_reads(step)) runner_(replacement);
  }

  rocksdb::DB& database_;
  const rocksdb::Snapshot* snapshot_;
  KeyValueStore::DiskReadRunner runner_;
  std::function<void()> skip_observer_;
};

class RocksDbStore final : public KeyValueStore {
 public:
  RocksDbStore(rocksdb::DB* database, std::shared_ptr<RecoveryGuard> recovery_guard)
      : database_(database),
        recovery_guard_(std::move(recovery_guard)),
        reader_(create_reader(nullptr)) {}
  ~RocksDbStore() override { database_->DisableManualCompaction(); }

  Result<std::optional<std::string>> get(std::string_view key) const override {
    return reader_->get(key);
  }

  Result<void> scan(std::string_view begin, std::string_view end,
                    const Visitor& visitor) const override {
    return reader_->scan(begin, end, visitor);
  }

  Result<void> scan_interruptibly(std::string_view begin, std::string_view end,
                                  const Visitor& visitor,
                                  const GapHandler& gap_handler) const override {
    return reader_->scan_interruptibly(begin, end, visitor, gap_handler);
  }

  std::unique_ptr<KeyValueReader> create_reader(DiskReadRunner runner) override {
    return std::make_unique<RocksDbReader>(*database_, nullptr, std::move(runner),
                                           [this] { record_skipped_keys(kMaxSkippedKeyCount); });
  }

  Result<void> write(std::span<const KeyValueUpdate> updates) override {
    rocksdb::WriteBatch batch;
    for (const KeyValueUpdate& update : updates) {
      QFS_RETURN_IF_ERROR(convert_status(add_update(batch, update), database_->GetName()));
    }
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    options.memtable_insert_hint_per_batch = true;
    const std::shared_lock lock(write_mutex_);
    recovery_guard_->resume_store(*database_);
    return convert_status(database_->Write(options, &batch), database_->GetName());
  }

  std::unique_ptr<KeyValueSnapshot> create_snapshot() override {
    return std::make_unique<RocksDbReader>(*database_, database_->GetSnapshot(), nullptr, nullptr);
  }

  // Each concurrent Flush() would add an immutable memtable, and RocksDB delays writes at three. So
  // the calls that arrive during one flush share the next one.
  Result<void> flush() override {
    const uint64_t required_flush_number = started_flush_count_ + 1;
    const MutexLock lock(flush_mutex_);
    if (last_successful_flush_number_ >= required_flush_number) return {};
    const uint64_t flush_number = ++started_flush_count_;
    recovery_guard_->resume_store(*database_);
    QFS_RETURN_IF_ERROR(convert_status(database_->Flush({}), database_->GetName()));
    last_successful_flush_number_ = flush_number;
    return {};
  }

  void start_compaction() override {
    using Clock = std::chrono::steady_clock;
    const MutexLock lock(compaction_mutex_);
    if (Clock::now() < next_compaction_time_.load()) return;
    next_compaction_time_ = Clock::time_point::max();
    const auto compact_all = [this] {
      const Clock::time_point start_time = Clock::now();
      rocksdb::CompactRangeOptions options;
      options.exclusive_manual_compaction = false;
      // The next write or flush reports a failure.
      database_->CompactRange(options, nullptr, nullptr).PermitUncheckedError();
      next_compaction_time_ = start_time + 10 * (Clock::now() - start_time);
    };
    try {
      // It can take longer than a disk's operations may.
      compaction_ = std::async(std::launch::async, compact_all);
    } catch (const std::system_error&) {
      // At the process's limit of threads, a later call starts it.
      next_compaction_time_ = Clock::now();
    }
  }

  std::vector<std::string> list_files() override { return list_rocksdb_files(*database_); }

  Result<uint64_t> verify_file(const std::string& name) override {
    return verify_rocksdb_file(*database_, name);
  }

 private:
  void record_skipped_keys(uint64_t count) {
    skipped_key_count_ += count;
    if (skipped_key_count_ < kMinSkippedKeysPerFlush) return;
    // Even without `wait`, Flush() queues behind a write, which RocksDB may delay for seconds.
    const std::unique_lock lock(write_mutex_, std::try_to_lock);
    if (!lock) return;
    uint64_t entry_count = 0;
    uint64_t deletion_count = 0;
    database_->GetIntProperty(rocksdb::DB::Properties::kNumEntriesActiveMemTable, &entry_count);
    database_->GetIntProperty(rocksdb::DB::Properties::kNumDeletesActiveMemTable, &deletion_count);
    if (skipped_key_count_ < entry_count) return;
    skipped_key_count_ = 0;
    if (deletion_count < kDeletionTriggerCount) return;
    rocksdb::FlushOptions options;
    options.wait = false;
    options.allow_write_stall = true;
    // The next write or flush reports a failure.
    database_->Flush(options).PermitUncheckedError();
  }

  static rocksdb::Status add_update(rocksdb::WriteBatch& batch, const KeyValueUpdate& update) {
    const SanitizedRead key_read(update.key);
    const SanitizedRead value_read(update.value);
    if (update.kind == KeyValueUpdate::Kind::kPut) return batch.Put(update.key, update.value);
    if (update.kind == KeyValueUpdate::Kind::kErase) return batch.Delete(update.key);
    return batch.DeleteRange(update.key, update.value);
  }

  std::unique_ptr<rocksdb::DB> database_;
  std::shared_ptr<RecoveryGuard> recovery_guard_;
  std::unique_ptr<KeyValueReader> reader_;
  // Shared by the writes in progress.
  std::shared_mutex write_mutex_;
  Mutex flush_mutex_;
  std::atomic<uint64_t> started_flush_count_ = 0;
  uint64_t last_successful_flush_number_ ABSL_GUARDED_BY(flush_mutex_) = 0;
  std::atomic<uint64_t> skipped_key_count_ = 0;
  std::atomic<std::chrono::steady_clock::time_point> next_compaction_time_;
  Mutex compaction_mutex_;
  // Its destructor waits for the compaction.
  std::future<void> compaction_ ABSL_GUARDED_BY(compaction_mutex_);
};

}  // namespace

rocksdb::Options create_rocksdb_options() {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = get_shared_memory().block_cache;
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  table.cache_index_and_filter_blocks = true;
  // The whole filter of a file with small keys can exceed a shard of the cache, so that every get
  // would read it from the file again.
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  table.pin_l0_filter_and_index_blocks_in_cache = true;

  rocksdb::Options options;
  options.create_if_missing = true;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.compression = rocksdb::kLZ4Compression;
  // The last level has 90% of the records, which this makes 30% smaller.
  options.bottommost_compression = rocksdb::kZSTD;
  options.write_buffer_size = kMemtableBytes;
  options.write_buffer_manager = get_shared_memory().write_buffer_manager;
  options.max_write_buffer_number = 4;
  options.memtable_prefix_bloom_size_ratio = 0.02;
  options.memtable_whole_key_filtering = true;
  options.level_compaction_dynamic_level_bytes = true;
  options.max_bytes_for_level_base = kBaseLevelBytes;
  options.table_properties_collector_factories.push_back(
      rocksdb::NewCompactOnDeletionCollectorFactory(kDeletionWindowLength, kDeletionTriggerCount));
  // With these two, no read opens or deletes a file.
  options.max_open_files = -1;
  options.avoid_unnecessary_blocking_io = true;
  options.max_file_opening_threads = 1;
  options.allow_fallocate = false;
  options.avoid_flush_during_shutdown = true;
  options.max_manifest_file_size = 16 << 20;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

Result<std::unique_ptr<KeyValueStore>> open_rocksdb_store(const std::string& directory) {
  return open_rocksdb_store(directory, create_rocksdb_options());
}

Result<std::unique_ptr<KeyValueStore>> open_rocksdb_store(const std::string& directory,
                                                          rocksdb::Options options) {
  const auto cache_sizer = std::make_shared<BlockCacheSizer>();
  options.listeners.push_back(cache_sizer);
  const auto recovery_guard = std::make_shared<RecoveryGuard>();
  options.listeners.push_back(recovery_guard);
  install_file_system(options);
  redirect_info_log(options, directory);
  add_background_threads(options);
  rocksdb::DB* database = nullptr;
  QFS_RETURN_IF_ERROR(convert_status(rocksdb::DB::Open(options, directory, &database), directory));
  cache_sizer->update_capacity(*database);
  return std::make_unique<RocksDbStore>(database, recovery_guard);
}

void set_max_block_cache_bytes(uint64_t byte_count) {
  SharedMemory& memory = get_shared_memory();
  const MutexLock lock(memory.mutex);
  memory.max_cache_bytes = byte_count;
  memory.update_cache_capacity();
}

RocksDbMemoryUsage get_rocksdb_memory_usage() {
  return {.memtable_bytes = get_shared_memory().write_buffer_manager->memory_usage(),
          .block_cache_bytes = get_shared_memory().block_cache->GetUsage()};
}

}  // namespace quorumfs
