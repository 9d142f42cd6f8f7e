#include <gmock/gmock.h>

#include "admin/backup/backup_file.h"
#include "admin/backup/page_difference.h"
#include "io/runtime/concurrent_loop.h"
#include "simulation/maintenance/administration_fixture.h"

namespace quorumfs {
namespace {

using testing::HasSubstr;

TEST(PageDifferenceTest, MergeUndoesEverySubtraction) {
  // Each of four keys is absent or has one of two values.
  constexpr int kPageVariantCount = 3 * 3 * 3 * 3;
  const auto make_page = [](int variant) {
    proto::BackupPage page;
    for (char key = 'a'; variant > 0; variant /= 3, ++key) {
      if (variant % 3 == 0) continue;
      proto::KeyValueRecord& record = *page.add_records();
      record.set_key(std::string(1, key));
      record.set_value(std::to_string(variant % 3));
    }
    return page;
  };
  for (int index = 0; index < kPageVariantCount * kPageVariantCount; ++index) {
    const proto::BackupPage base_page = make_page(index / kPageVariantCount);
    const proto::BackupPage expected_page = make_page(index % kPageVariantCount);
    proto::BackupPage page = expected_page;
    subtract_base_page(page, base_page, /*base_offset=*/8);
    if (proto::BackupPage copy = page; page.has_base_page()) {
      EXPECT_FALSE(merge_base_page(copy, {}));
    }
    ASSERT_TRUE(merge_base_page(page, base_page));
    ASSERT_EQ(page.SerializeAsString(), expected_page.SerializeAsString());
  }
}

class IncrementalBackupTest : public AdministrationFixture {
 protected:
  void SetUp() override {
    start_cluster(kShardCount);
    append_to_file("kept", 100);
  }

  static std::string make_long_name(size_t number) { return fmt::format("{:0250}", number); }

  void create_empty_files(size_t file_count, size_t first_number, size_t number_step) {
    const auto create_empty_file = [&](size_t index) -> Task<void> {
      get_value(co_await writer_->create_file(kRootInodeId,
                                              make_long_name(first_number + index * number_step),
                                              CreateMode::kExclusive));
    };
    run_as_writer(run_with_concurrency(file_count, 32, create_empty_file));
  }
};

TEST_F(IncrementalBackupTest, ChainStoresOnlyChangesAndRestoresEverything) {
  create_empty_files(3000, 0, 10'000);
  const uint64_t full_bytes = get_value(write_backup_file("full"));
  for (const size_t number : {0, 15'000'000, 29'990'000})
    get_value(run_as_writer(writer_->remove_file(kRootInodeId, make_long_name(number))));
  append_to_file("kept", 100);
  EXPECT_LT(get_value(write_backup_file("first", "full")), full_bytes / 100);
  // These names split one page of the base.
  create_empty_files(2000, 15'000'000, 1);
  ASSERT_TRUE(is_ok(write_backup_file("second", "first")));
  append_to_file("added", 100);
  EXPECT_LT(get_value(write_backup_file("third", "second")), full_bytes / 100);

  const auto backed_up_files = files_;
  remove_file("kept");
  ASSERT_TRUE(is_ok(verify_backup_file(get_backup_path("third"), /*allows_incomplete=*/false)));
  ASSERT_TRUE(is_ok(run_as_administrator(start_restore("third"))));
  files_ = backed_up_files;
  EXPECT_TRUE(are_files_intact());
  const ConsistencyReport report = check_consistency();
  EXPECT_THAT(report.problems, testing::IsEmpty());
  EXPECT_EQ(report.file_count, 3000 - 3 + 2000 + 2);
}

TEST_F(IncrementalBackupTest, SymbolicLinksToBackupsAreResolved) {
  const std::string link_path = get_backup_path("latest");
  ASSERT_TRUE(is_ok(write_backup_file("monday")));
  std::filesystem::create_symlink("monday", link_path);
  ASSERT_TRUE(is_ok(write_backup_file("tuesday", "latest")));
  std::filesystem::remove(link_path);
  std::filesystem::create_symlink("tuesday", link_path);
  EXPECT_TRUE(is_ok(verify_backup_file(link_path, /*allows_incomplete=*/false)));
  std::filesystem::create_directory(get_backup_path("directory"));
  std::filesystem::create_symlink("../tuesday", get_backup_path("directory/link"));
  EXPECT_TRUE(is_ok(write_backup_file("wednesday", "directory/link")));
}

TEST_F(IncrementalBackupTest, MissingReplacedOrTruncatedBaseIsAnError) {
  for (const char* name : {"base", "other"}) ASSERT_TRUE(is_ok(write_backup_file(name)));
  ASSERT_TRUE(is_ok(write_backup_file("incremental", "base")));
  std::filesystem::create_directory(get_backup_path("directory"));
  EXPECT_TRUE(is_error(write_backup_file("directory/file", "base"), ErrorCode::kInvalidArgument));
  const auto get_error_message = [&] {
    const auto header = verify_backup_file(get_backup_path("incremental"), false);
    return header ? "" : header.error().message;
  };
  const std::string base_path = get_backup_path("base");
  std::filesystem::resize_file(base_path, std::filesystem::file_size(base_path) / 3);
  EXPECT_THAT(get_error_message(), HasSubstr("base is truncated"));
  std::filesystem::remove(base_path);
  EXPECT_THAT(get_error_message(), HasSubstr("needs its base"));
  std::filesystem::rename(get_backup_path("other"), base_path);
  EXPECT_THAT(get_error_message(), HasSubstr("another backup"));
}

}  // namespace
}  // namespace quorumfs
