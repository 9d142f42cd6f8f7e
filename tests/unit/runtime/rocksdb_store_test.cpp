#include "io/store/rocksdb_store.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <rocksdb/comparator.h>
#include <rocksdb/db.h>
#include <rocksdb/env.h>
#include <rocksdb/listener.h>
#include <rocksdb/perf_context.h>
#include <rocksdb/perf_level.h>
#include <rocksdb/sst_file_writer.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <filesystem>
#include <future>
#include <latch>
#include <random>
#include <thread>

#include "common/key_encoding.h"
#include "io/process/descriptor.h"
#include "support/descriptor_limit.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

// Writes the even keys below 2 * `key_count` into one table file of the last level, where a
// compaction would put them. Filters of level 0 are pinned in the cache.
void create_database(const std::string& directory, uint64_t key_count) {
  rocksdb::Options options = create_rocksdb_options();
  // With Zstandard, these keys would fit into a few disk reads.
  options.bottommost_compression = options.compression;
  rocksdb::DB* opened = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, directory, &opened).ok());
  const std::unique_ptr<rocksdb::DB> database(opened);
  const std::string path = directory + "/external";
  rocksdb::SstFileWriter writer({}, options);
  ASSERT_TRUE(writer.Open(path).ok());
  for (uint64_t i = 0; i < key_count; ++i) ASSERT_TRUE(writer.Put(encode_key(2 * i), "").ok());
  ASSERT_TRUE(writer.Finish().ok());
  ASSERT_TRUE(database->IngestExternalFile({path}, {}).ok());
}

#if __has_feature(thread_sanitizer)
// A relaxed atomic fixes the order of the two calls, but does not synchronize them.
void run_without_synchronization(std::function<void()> first, std::function<void()> second) {
  std::atomic<bool> has_first_ended = false;
  std::jthread thread([&] {
    while (!has_first_ended.load(std::memory_order_relaxed)) std::this_thread::yield();
    second();
  });
  first();
  has_first_ended.store(true, std::memory_order_relaxed);
}

void change_key_beside_read(bool is_change_first) {
  const std::string directory = fmt::format("rocksdb-store-test-{}", getpid());
  const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };
  const auto store = get_value(open_rocksdb_store(directory));
  std::string key(4096, 'x');
  std::function<void()> first = [&] { get_value(store->get(key)); };
  std::function<void()> second = [&] { std::ranges::fill(key, 'y'); };
  if (is_change_first) std::swap(first, second);
  run_without_synchronization(first, second);
}

TEST(RocksDbStoreTest, ThreadSanitizerReportsARaceOnAKey) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  for (const bool is_change_first : {false, true}) {
    EXPECT_DEATH((change_key_beside_read(is_change_first), std::_Exit(1)), "data race");
  }
}
#endif

TEST(RocksDbStoreTest, VerificationFindsDamageBelowACachedBlock) {
  const std::string directory = fmt::format("rocksdb-store-test-{}", getpid());
  const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };
  ASSERT_NO_FATAL_FAILURE(create_database(directory, 100));
  const auto store = get_value(open_rocksdb_store(directory));
  ASSERT_TRUE(get_value(store->get(encode_key(uint64_t{0}))));
  const std::vector<std::string> names = store->list_files();
  for (const std::string& name : names) EXPECT_GT(get_value(store->verify_file(name)), 0);

  const Descriptor table = get_value(Descriptor::open_path(directory + names.back(), O_WRONLY));
  ASSERT_EQ(::pwrite(table.get_number(), "damage", 6, 20), 6);
  EXPECT_TRUE(get_value(store->get(encode_key(uint64_t{0}))));
  EXPECT_TRUE(is_error(store->verify_file(names.back()), ErrorCode::kCorruption));
}

TEST(RocksDbStoreTest, CompactionIsSkippedAtTheThreadLimit) {
  const std::string directory = fmt::format("rocksdb-store-test-{}", getpid());
  const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };
  const auto store = get_value(open_rocksdb_store(directory));
  pthread_attr_t attributes;
  size_t stack_bytes = 0;
  pthread_getattr_default_np(&attributes);
  pthread_attr_getstacksize(&attributes, &stack_bytes);
  // No stack of the first size can be mapped.
  for (const size_t size : {size_t{1} << 60, stack_bytes}) {
    pthread_attr_setstacksize(&attributes, size);
    ASSERT_EQ(pthread_setattr_default_np(&attributes), 0);
    EXPECT_NO_THROW(store->start_compaction());
  }
  pthread_attr_destroy(&attributes);
}

TEST(RocksDbStoreTest, GetsDoNotRereadAFilterThatExceedsACacheShard) {
  const std::string directory = fmt::format("rocksdb-store-test-{}", getpid());
  const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };
  // At 10 bits per key, the filter of one table file has 5 MB. A cache shard holds less.
  constexpr uint64_t kKeyCount = 4'000'000;
  ASSERT_NO_FATAL_FAILURE(create_database(directory, kKeyCount));

  set_max_block_cache_bytes(256 << 20);
  const auto store = get_value(open_rocksdb_store(directory));
  rocksdb::SetPerfLevel(rocksdb::kEnableCount);
  rocksdb::get_perf_context()->Reset();
  constexpr uint64_t kGetCount = 2000;
  for (uint64_t i = 0; i < kGetCount; ++i) {
    const uint64_t key = i * (2 * kKeyCount / kGetCount) + 1;
    ASSERT_EQ(get_value(store->get(encode_key(key))), std::nullopt);
  }
  const uint64_t read_bytes = rocksdb::get_perf_context()->block_read_byte;
  EXPECT_GT(read_bytes, 0);
  EXPECT_LT(read_bytes, 20'000'000);
}

void evict_from_page_cache(const std::string& directory) {
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const Descriptor file = get_value(Descriptor::open_path(entry.path(), O_RDONLY));
    ASSERT_EQ(posix_fadvise(file.get_number(), 0, 0, POSIX_FADV_DONTNEED), 0);
  }
}

int64_t count_sectors_read_by_thread() {
  rusage usage{};
  EXPECT_EQ(getrusage(RUSAGE_THREAD, &usage), 0);
  return usage.ru_inblock;
}

TEST(RocksDbStoreTest, ReaderPassesAllDiskReadsAndNoCachedReadsToItsRunner) {
  const std::string directory = fmt::format("rocksdb-reader-test-{}", getpid());
  const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };
  // The keys exceed the block cache, so that the second pass reads from the page cache.
  constexpr uint64_t kKeyCount = 500'000;
  ASSERT_NO_FATAL_FAILURE(create_database(directory, kKeyCount));
  set_max_block_cache_bytes(kMinBlockCacheBytes);
  const absl::Cleanup restore_limit = [] { set_max_block_cache_bytes(256 << 20); };
  const auto store = get_value(open_rocksdb_store(directory));
  int runner_call_count = 0;
  const auto reader = store->create_reader([&](absl::FunctionRef<void()> step) {
    ++runner_call_count;
    std::thread(step).join();
  });
  const auto check_all_keys = [&] {
    uint64_t next_key = 0;
    get_value(reader->scan("", encode_key(UINT64_MAX), [&](std::string_view key, auto) {
      EXPECT_EQ(key, encode_key(next_key));
      next_key += 2;
      return true;
    }));
    EXPECT_EQ(next_key, 2 * kKeyCount);
  };
  const auto check_sampled_keys = [&] {
    for (uint64_t key = 0; key < 2 * kKeyCount; key += 997) {
      EXPECT_EQ(get_value(reader->get(encode_key(key))).has_value(), key % 2 == 0);
    }
  };
  for (const auto& check_keys : {std::function(check_all_keys), {check_sampled_keys}}) {
    // Loads the code, whose page faults would count as disk reads.
    check_keys();
    evict_from_page_cache(directory);
    const int64_t sector_count = count_sectors_read_by_thread();
    check_keys();
    EXPECT_GT(std::exchange(runner_call_count, 0), 100);
    EXPECT_EQ(count_sectors_read_by_thread(), sector_count);
    get_value(store->scan("", encode_key(UINT64_MAX), [](auto, auto) { return true; }));
    check_all_keys();
    EXPECT_EQ(runner_call_count, 0);
  }
}

TEST(RocksDbStoreTest, FlushWaitsForAFreeDescriptor) {
  const std::string directory = fmt::format("rocksdb-descriptor-test-{}", getpid());
  const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };
  const auto store = get_value(open_rocksdb_store(directory));
  const std::array updates{KeyValueUpdate{.key = "key", .value = "value"}};
  get_value(store->write(updates));
  std::future<Result<void>> flush;
  {
    const ScopedDescriptorLimit limit(0);
    flush = std::async(std::launch::async, [&] { return store->flush(); });
    flush.wait_for(std::chrono::milliseconds(500));
  }
  EXPECT_TRUE(is_ok(flush.get()));
  EXPECT_TRUE(is_ok(store->write(updates)));
  EXPECT_TRUE(is_ok(store->flush()));
}

TEST(RocksDbStoreTest, StoreSurvivesMoreThanAMinuteWithoutAFreeDescriptor) {
  const std::string directory = fmt::format("rocksdb-exhaustion-test-{}", getpid());
  const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };
  auto store = get_value(open_rocksdb_store(directory));
  get_value(store->write(std::array{KeyValueUpdate{.key = "stored", .value = "value"}}));
  get_value(store->flush());
  store.reset();
  store = get_value(open_rocksdb_store(directory));
  get_value(store->write(std::array{KeyValueUpdate{.key = "new", .value = "value"}}));
  std::future<Result<void>> flush;
  {
    const ScopedDescriptorLimit limit(0);
    EXPECT_EQ(get_value(store->get("stored")), "value");
    for (const std::string& name : store->list_files()) {
      EXPECT_TRUE(is_error(store->verify_file(name), ErrorCode::kUnavailable)) << name;
    }
    flush = std::async(std::launch::async, [&] { return store->flush(); });
    flush.wait_for(std::chrono::seconds(65));
  }
  EXPECT_TRUE(is_ok(flush.get()));
}

constexpr uint64_t kDeletedKeyCount = 50'000;

void write_consecutive_keys(KeyValueStore& store, KeyValueUpdate::Kind kind) {
  for (uint64_t i = 0; i < kDeletedKeyCount; ++i) {
    const std::string key = encode_key(i);
    get_value(store.write(std::array{KeyValueUpdate{kind, key, ""}}));
  }
}

int count_gaps(const KeyValueStore& store) {
  int gap_count = 0;
  get_value(store.scan_interruptibly(
      encode_key(uint64_t{0}), encode_key(kDeletedKeyCount), [](auto, auto) { return true; },
      [&](std::string_view) { return ++gap_count > 0; }));
  return gap_count;
}

void expect_scans_to_remove_gaps(const KeyValueStore& store) {
  for (int i = 0; i < 600 && count_gaps(store) > 0; ++i) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
  EXPECT_EQ(count_gaps(store), 0);
}

TEST(RocksDbStoreTest, RepeatedScansRemoveARunOfDeletedKeysFromTheMemtable) {
  const std::string directory = fmt::format("rocksdb-deletion-test-{}", getpid());
  const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };
  const auto store = get_value(open_rocksdb_store(directory));
  write_consecutive_keys(*store, KeyValueUpdate::Kind::kPut);
  get_value(store->flush());
  write_consecutive_keys(*store, KeyValueUpdate::Kind::kErase);
  EXPECT_GT(count_gaps(*store), 0);
  expect_scans_to_remove_gaps(*store);
}

// Occupies one of RocksDB's flush threads until destruction, as a slow disk would.
class FlushBlocker {
 public:
  FlushBlocker() {
    const auto hold_thread = [](void* argument) {
      const std::unique_ptr<std::future<void>> released(static_cast<std::future<void>*>(argument));
      released->wait();
    };
    rocksdb::Env::Default()->Schedule(hold_thread, new std::future<void>(release_.get_future()),
                                      rocksdb::Env::HIGH);
  }

 private:
  std::promise<void> release_;
};

TEST(RocksDbStoreTest, BlockedFlushDoesNotDelayAnotherStore) {
  const std::string directory = fmt::format("rocksdb-thread-test-{}", getpid());
  const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };
  std::filesystem::create_directory(directory);
  const auto blocked_store = get_value(open_rocksdb_store(directory + "/blocked"));
  const auto store = get_value(open_rocksdb_store(directory + "/working"));
  get_value(store->write(std::array{KeyValueUpdate{.key = "key", .value = "value"}}));
  std::future<Result<void>> flush;
  const FlushBlocker blocker;
  flush = std::async(std::launch::async, [&] { return store->flush(); });
  EXPECT_EQ(flush.wait_for(std::chrono::seconds(30)), std::future_status::ready);
}

// Delays each flush, as a slow disk would, and counts the changes of the write stall condition.
struct SlowFlushListener final : rocksdb::EventListener {
  void OnFlushBegin(rocksdb::DB*, const rocksdb::FlushJobInfo&) override {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
  void OnStallConditionsChanged(const rocksdb::WriteStallInfo&) override { ++stall_change_count; }

  std::atomic<int> stall_change_count = 0;
};

TEST(RocksDbStoreTest, ConcurrentFlushesAreDurableAndStallNoWrite) {
  const std::string directory = fmt::format("rocksdb-flush-test-{}", getpid());
  const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };
  const auto listener = std::make_shared<SlowFlushListener>();
  rocksdb::Options options = create_rocksdb_options();
  options.listeners.push_back(listener);
  auto store = get_value(open_rocksdb_store(directory, options));
  constexpr uint64_t kThreadCount = 32;
  // A flush switches only a memtable that has an entry.
  std::optional<std::jthread> writer([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested())
      EXPECT_TRUE(is_ok(store->write(std::array{KeyValueUpdate{.key = "other"}})));
  });
  std::vector<std::jthread> threads;
  for (uint64_t i = 0; i < kThreadCount; ++i) {
    threads.emplace_back([&, key = encode_key(i)] {
      EXPECT_TRUE(is_ok(store->write(std::array{KeyValueUpdate{.key = key, .value = "value"}})));
      EXPECT_TRUE(is_ok(store->flush()));
    });
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  threads.clear();
  writer.reset();
  store.reset();
  EXPECT_EQ(listener->stall_change_count, 0);
  store = get_value(open_rocksdb_store(directory));
  for (uint64_t i = 0; i < kThreadCount; ++i)
    EXPECT_EQ(get_value(store->get(encode_key(i))), "value");
}

TEST(RocksDbStoreTest, OpenFailsWithoutAbortingIfNoFileCanGrow) {
  const std::string directory = fmt::format("rocksdb-full-test-{}", getpid());
  const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };
  {
    const auto store = get_value(open_rocksdb_store(directory));
    get_value(store->write(std::array{KeyValueUpdate{.key = "key", .value = "value"}}));
    get_value(store->flush());
  }
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original_limit), 0);
  const rlimit zero_limit{0, original_limit.rlim_max};
  const auto original_handler = std::signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &zero_limit), 0);
  const bool is_opened = open_rocksdb_store(directory).has_value();
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &original_limit), 0);
  std::ignore = std::signal(SIGXFSZ, original_handler);
  EXPECT_FALSE(is_opened);
  EXPECT_EQ(get_value(get_value(open_rocksdb_store(directory))->get("key")), "value");
}

// Blocks the first write of kBlockedKey in its memtable insertion. Like a write that RocksDB
// delays, it then heads the write queue and does not hold the database's mutex.
class BlockingComparator final : public rocksdb::Comparator {
 public:
  static constexpr const char* kBlockedKey = "blocked";

  void wait_for_blocked_write() const { has_blocked_.wait(false); }
  void resume_write() { resumed_.count_down(); }

  int Compare(const rocksdb::Slice& left, const rocksdb::Slice& right) const override {
    if ((left == kBlockedKey || right == kBlockedKey) && !has_blocked_.exchange(true)) {
      has_blocked_.notify_all();
      resumed_.wait();
    }
    return left.compare(right);
  }
  const char* Name() const override { return "BlockingComparator"; }
  void FindShortestSeparator(std::string*, const rocksdb::Slice&) const override {}
  void FindShortSuccessor(std::string*) const override {}

 private:
  mutable std::atomic<bool> has_blocked_ = false;
  std::latch resumed_{1};
};

TEST(RocksDbStoreTest, ScanOverDeletedKeysDoesNotWaitForAStalledWrite) {
  const std::string directory = fmt::format("rocksdb-stall-test-{}", getpid());
  const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };
  BlockingComparator comparator;
  rocksdb::Options options = create_rocksdb_options();
  options.comparator = &comparator;
  const auto store = get_value(open_rocksdb_store(directory, options));
  write_consecutive_keys(*store, KeyValueUpdate::Kind::kPut);
  get_value(store->flush());
  write_consecutive_keys(*store, KeyValueUpdate::Kind::kErase);

  auto stalled_write = std::async(std::launch::async, [&] {
    return store->write(std::array{KeyValueUpdate{.key = BlockingComparator::kBlockedKey}});
  });
  comparator.wait_for_blocked_write();
  auto scans = std::async(std::launch::async, [&] {
    for (int i = 0; i < 2; ++i) EXPECT_GT(count_gaps(*store), 0);
  });
  // The write cannot end before resume_write(), so the timeout only ends a deadlock.
  EXPECT_EQ(scans.wait_for(std::chrono::seconds(60)), std::future_status::ready);
  comparator.resume_write();
  EXPECT_TRUE(is_ok(stalled_write.get()));
  scans.get();
  expect_scans_to_remove_gaps(*store);
}

// Writes `key_count` incompressible values of 4 KiB into a new table file, and reads them.
void write_and_read_values(KeyValueStore& store, uint64_t key_count, std::mt19937& random_engine) {
  std::string value(4096, 0);
  for (uint64_t i = 0; i < key_count; ++i) {
    std::ranges::generate(value, std::ref(random_engine));
    const std::string key = encode_key(i);
    get_value(store.write(std::array{KeyValueUpdate{KeyValueUpdate::Kind::kPut, key, value}}));
  }
  get_value(store.flush());
  for (uint64_t i = 0; i < key_count; ++i) ASSERT_TRUE(get_value(store.get(encode_key(i))));
}

TEST(RocksDbStoreTest, BlockCacheFollowsTheSizeOfTheLiveTableFiles) {
  const std::string directory = fmt::format("rocksdb-cache-test-{}", getpid());
  const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };
  auto store = get_value(open_rocksdb_store(directory));
  std::mt19937 random_engine(1);
  // 25 MiB pass through the cache. Writes stop at 36 files in level 0, which would be 2.3 MiB.
  for (int i = 0; i < 400; ++i) write_and_read_values(*store, 16, random_engine);
  EXPECT_LT(get_rocksdb_memory_usage().block_cache_bytes, 20 << 20);

  constexpr uint64_t kKeyCount = 7000;
  write_and_read_values(*store, kKeyCount, random_engine);
  store.reset();
  store = get_value(open_rocksdb_store(directory));
  for (uint64_t i = 0; i < kKeyCount; ++i) ASSERT_TRUE(get_value(store->get(encode_key(i))));
  EXPECT_GE(get_rocksdb_memory_usage().block_cache_bytes, kKeyCount * 4096);
}

}  // namespace
}  // namespace quorumfs
