#include "storage/fragment_file.h"

#include <absl/cleanup/cleanup.h>
#include <sys/resource.h>

#include <filesystem>

#include "io/descriptor.h"
#include "io/event_loop.h"
#include "storage_cluster.h"

namespace quorumfs {
namespace {

TEST(FragmentFileWriterTest, OneFreeDescriptorSufficesForManyFiles) {
  constexpr uint32_t kFileCount = 10;
  const std::string directory = fmt::format("{}fragment-file-{}", testing::TempDir(), getpid());
  const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };
  EventLoop loop;
  const std::unique_ptr<Disk> disk = get_value(loop.open_disk(directory));
  get_value(create_storage_directories(*disk));
  const auto get_key = [](uint32_t index) {
    return FragmentKey{make_segment_id(index % 2, 1, index)};
  };

  rlimit old_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &old_limit), 0);
  const absl::Cleanup restore_limit = [&] { setrlimit(RLIMIT_NOFILE, &old_limit); };
  const rlim_t lowest_free_descriptor =
      get_value(Descriptor::open_path(directory, O_RDONLY)).get_number();
  const rlimit limit{lowest_free_descriptor + 1, old_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);

  FragmentFileWriter writer(*disk);
  for (uint32_t i = 0; i < kFileCount; ++i) {
    const DataPiece piece{0, get_expected_bytes(get_key(i), get_block_at(0))};
    ASSERT_TRUE(
        is_ok(writer.write_blocks(get_key(i), RangeSet(get_block_at(0)), {&piece, 1}, true)));
  }
  ASSERT_TRUE(is_ok(writer.sync_files()));
  for (uint32_t i = 0; i < kFileCount; ++i) {
    EXPECT_EQ(get_value(get_fragment_file_end(*disk, get_key(i))), kBlockLength);
  }
}

}  // namespace
}  // namespace quorumfs
