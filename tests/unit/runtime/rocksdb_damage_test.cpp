// Flips single bits in all parts of a store's files.
#include <gtest/gtest.h>
#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/table.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <map>
#include <random>

#include "io/process/descriptor.h"
#include "io/store/rocksdb_store.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

using Rows = std::map<std::string, std::string>;

constexpr int kRowCount = 400;
constexpr uint64_t kFooterBytes = 53;
// Less than the size of any block with its checksum.
constexpr uint64_t kOffsetStride = 13;

void flip_bit(const std::string& path, uint64_t bit_index) {
  const Descriptor file = get_value(Descriptor::open_path(path, O_RDWR));
  unsigned char byte = 0;
  ASSERT_EQ(::pread(file.get_number(), &byte, 1, bit_index / 8), 1);
  byte ^= 1 << (bit_index % 8);
  ASSERT_EQ(::pwrite(file.get_number(), &byte, 1, bit_index / 8), 1);
}

// The last level has several tables, each with several data blocks, index partitions and filter
// partitions. A table in level 0 has newer values, deletions and a range deletion.
class RocksDbDamageTest : public testing::Test {
 protected:
  void SetUp() override {
    std::filesystem::create_directory(root_directory_);
    ASSERT_NO_FATAL_FAILURE(write_last_level());
    store_ = get_value(open_rocksdb_store(directory_, make_options()));
    get_value(
        store_->write(std::array{KeyValueUpdate{KeyValueUpdate::Kind::kDiscardRange, "a", "b"}}));
    for (int i = 0; i < kRowCount; i += 20) {
      const std::string erased_key = make_key(i);
      const std::string changed_key = make_key(i + 1);
      get_value(store_->write(std::array{KeyValueUpdate{KeyValueUpdate::Kind::kErase, erased_key},
                                         KeyValueUpdate{.key = changed_key, .value = "changed"}}));
      expected_rows_.erase(erased_key);
      expected_rows_[changed_key] = "changed";
    }
    get_value(store_->flush());
    table_names_ = store_->list_files();
    std::erase(table_names_, "/CURRENT");
    ASSERT_GE(table_names_.size(), 3);
  }

  void TearDown() override {
    store_.reset();
    std::filesystem::remove_all(root_directory_);
  }

  static std::string make_key(int index) { return fmt::format("k{:04}", index); }

  static rocksdb::Options make_options() {
    rocksdb::Options options = create_rocksdb_options();
    auto& table = *options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>();
    table.block_size = 256;
    table.metadata_block_size = 128;
    table.block_cache = rocksdb::NewLRUCache(0);
    options.target_file_size_base = 4000;
    options.disable_auto_compactions = true;
    return options;
  }

  void write_last_level() {
    rocksdb::DB* opened = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open(make_options(), directory_, &opened).ok());
    const std::unique_ptr<rocksdb::DB> database(opened);
    std::mt19937 random_engine(1);
    for (const int first_index : {0, 1}) {
      for (int i = first_index; i < kRowCount; i += 2) {
        const std::string& value = expected_rows_[make_key(i)] =
            fmt::format("{:020}", random_engine());
        ASSERT_TRUE(database->Put({}, make_key(i), value).ok());
      }
      ASSERT_TRUE(database->Flush({}).ok());
    }
    ASSERT_TRUE(database->CompactRange({}, nullptr, nullptr).ok());
  }

  // Calls `check` with one flipped bit at a time in each block of each table.
  void flip_bits_in_blocks(const std::function<void(const std::string& name)>& check) {
    for (const std::string& name : table_names_) {
      const uint64_t footer_offset = std::filesystem::file_size(directory_ + name) - kFooterBytes;
      for (uint64_t offset = 0; offset < footer_offset && !HasFailure(); offset += kOffsetStride)
        run_with_flipped_bit(name, offset * 8 + offset % 8, [&] { check(name); });
    }
  }

  void run_with_flipped_bit(const std::string& name, uint64_t bit_index,
                            const std::function<void()>& check) {
    SCOPED_TRACE(fmt::format("{}: offset={} bit={}", name, bit_index / 8, bit_index % 8));
    flip_bit(directory_ + name, bit_index);
    check();
    flip_bit(directory_ + name, bit_index);
  }

  // Expects each kind of scan to visit all rows or fail. Returns true if none failed.
  bool check_scans(KeyValueStore& store) const {
    Rows rows;
    const auto add_row = [&](auto key, auto value) { return rows.emplace(key, value).second; };
    bool has_succeeded = true;
    const auto check_result = [&](const Result<void>& result) {
      EXPECT_TRUE(!result || rows == expected_rows_)
          << rows.size() << " of " << expected_rows_.size() << " rows";
      has_succeeded &= result.has_value();
      rows.clear();
    };
    check_result(store.scan("", "z", add_row));
    check_result(store.create_reader([](auto read) { read(); })
                     ->scan_interruptibly("", "z", add_row, [](auto) { return true; }));
    check_result(store.create_snapshot()->scan_descending("", "z", add_row));
    return has_succeeded;
  }

  // Expects each get() to return the row or fail. Returns true if none failed.
  bool check_gets(const KeyValueStore& store) const {
    return std::ranges::all_of(expected_rows_, [&](const auto& row) {
      const auto value = store.get(row.first);
      EXPECT_TRUE(!value || *value == row.second) << row.first;
      return value.has_value();
    });
  }

  // Returns true if a copy of the files can be opened and read.
  bool check_restart() const {
    const std::string copy_directory = root_directory_ + "/copy";
    std::filesystem::remove_all(copy_directory);
    std::filesystem::copy(directory_, copy_directory);
    const auto store = open_rocksdb_store(copy_directory, make_options());
    return store && check_scans(**store) && check_gets(**store);
  }

  const std::string root_directory_ = fmt::format("rocksdb-damage-test-{}", getpid());
  const std::string directory_ = root_directory_ + "/store";
  Rows expected_rows_;
  std::unique_ptr<KeyValueStore> store_;
  std::vector<std::string> table_names_;
};

TEST_F(RocksDbDamageTest, ReadsOfADamagedBlockReturnAllRowsOrFail) {
  ASSERT_TRUE(check_scans(*store_) && check_gets(*store_));
  int failure_count = 0;
  flip_bits_in_blocks([&](const std::string&) {
    failure_count += check_scans(*store_) ? 0 : 1;
    check_gets(*store_);
  });
  EXPECT_GT(failure_count, 0);
}

TEST_F(RocksDbDamageTest, RestartWithADamagedBlockReturnsAllRowsOrFails) {
  ASSERT_TRUE(check_restart());
  flip_bits_in_blocks([&](const std::string&) { check_restart(); });
}

TEST_F(RocksDbDamageTest, VerificationFindsDamageInEveryBlock) {
  flip_bits_in_blocks([&](const std::string& name) {
    EXPECT_TRUE(is_error(store_->verify_file(name), ErrorCode::kCorruption));
  });
}

// A footer has no checksum.
TEST_F(RocksDbDamageTest, VerificationFindsFooterDamageThatAffectsARestart) {
  for (const std::string& name : {table_names_.front(), table_names_.back()}) {
    const uint64_t end_index = 8 * std::filesystem::file_size(directory_ + name);
    for (uint64_t index = end_index - 8 * kFooterBytes; index < end_index; ++index)
      run_with_flipped_bit(name, index,
                           [&] { EXPECT_TRUE(check_restart() || !store_->verify_file(name)); });
  }
}

TEST_F(RocksDbDamageTest, VerificationFindsManifestDamageThatAffectsARestart) {
  for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
    const std::string name = "/" + entry.path().filename().string();
    if (name != "/CURRENT" && !name.starts_with("/MANIFEST")) continue;
    for (uint64_t index = 0; index < 8 * entry.file_size() && !HasFailure(); index += 3)
      run_with_flipped_bit(
          name, index, [&] { EXPECT_TRUE(!store_->verify_file("/CURRENT") || check_restart()); });
  }
}

}  // namespace
}  // namespace quorumfs
