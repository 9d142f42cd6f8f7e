#include "storage/fragment_file.h"

#include <filesystem>

#include "io/runtime/event_loop.h"
#include "storage_cluster.h"
#include "support/descriptor_limit.h"

namespace quorumfs {
namespace {

FragmentKey get_key(uint32_t index) { return {make_segment_id(index % 2, 1, index)}; }

Result<void> write_new_file(FragmentFileWriter& writer, uint32_t index) {
  const DataPiece piece{0, get_expected_bytes(get_key(index), get_block_at(0))};
  return writer.write_blocks(get_key(index), RangeSet(get_block_at(0)), {&piece, 1}, true)
      .map([](const RangeSet& damaged_blocks) { EXPECT_TRUE(damaged_blocks.empty()); });
}

class FragmentFileWriterTest : public testing::Test {
 protected:
  FragmentFileWriterTest() { get_value(create_storage_directories(*disk)); }
  ~FragmentFileWriterTest() override { std::filesystem::remove_all(directory); }

  const std::string directory = fmt::format("{}fragment-file-{}", testing::TempDir(), getpid());
  EventLoop loop;
  const std::unique_ptr<Disk> disk = get_value(loop.open_disk(directory));
};

TEST_F(FragmentFileWriterTest, OneFreeDescriptorSufficesForManyFiles) {
  constexpr uint32_t kFileCount = 10;
  const ScopedDescriptorLimit limit(1);
  FragmentFileWriter writer(*disk);
  for (uint32_t i = 0; i < kFileCount; ++i) ASSERT_TRUE(is_ok(write_new_file(writer, i)));
  ASSERT_TRUE(is_ok(writer.sync_files()));
  for (uint32_t i = 0; i < kFileCount; ++i) {
    EXPECT_EQ(get_value(get_fragment_file_end(*disk, get_key(i))), kBlockLength);
  }
}

TEST_F(FragmentFileWriterTest, DirectorySyncWithoutAFreeDescriptorIsRetryable) {
  FragmentFileWriter writer(*disk);
  ASSERT_TRUE(is_ok(write_new_file(writer, 0)));
  const ScopedDescriptorLimit limit(0);
  const Result<void> result = writer.sync_files();
  ASSERT_FALSE(result);
  EXPECT_TRUE(is_retryable_write_error(result.error())) << format_error(result.error());
}

TEST_F(FragmentFileWriterTest, DirectoryCreationWithoutAFreeDescriptorIsRetryable) {
  FragmentFileWriter writer(*disk);
  const ScopedDescriptorLimit limit(0);
  EXPECT_TRUE(is_error(write_new_file(writer, 0), ErrorCode::kUnavailable));
}

TEST(FragmentFileWriterFaultTest, FailedDirectoryCreationOrSyncIsNotRetryable) {
  // The operations are the creation of the directory and of the file, the write and two syncs.
  for (const int operation_count : {0, 3, 4}) {
    Simulator simulator(1);
    SimulatedDisk& disk = simulator.get_host("node").get_disk();
    get_value(create_storage_directories(disk));
    disk.fail_after(operation_count);
    FragmentFileWriter writer(disk);
    const Result<void> result =
        write_new_file(writer, 0).and_then([&] { return writer.sync_files(); });
    EXPECT_TRUE(is_error(result, ErrorCode::kIoError)) << "operation_count=" << operation_count;
  }
}

}  // namespace
}  // namespace quorumfs
