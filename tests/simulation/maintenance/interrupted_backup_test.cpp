// The next backup removes the file and the retention of an interrupted one.
#include <gmock/gmock.h>

#include "admin/backup/backup_file.h"
#include "maintenance/partition_calls.h"
#include "protocol/controller_methods.h"
#include "simulation/maintenance/administration_fixture.h"

namespace quorumfs {
namespace {

class InterruptedBackupTest : public AdministrationFixture {
 protected:
  void SetUp() override {
    AdministrationFixture::SetUp();
    start_cluster(kShardCount);
    write_segment(0, {{"first", 0}, {"second", 1}});
  }

  void start_backup(const std::string& name) {
    result_.reset();
    command_.emplace(simulator_.get_host("administrator"));
    command_->spawn(detail::store_result(
        quorumfs::create_backup(get_admin(), get_backup_path(name), {.retention_seconds = 3600}),
        result_));
  }

  void wait_for_retention() {
    ASSERT_TRUE(simulator_.run_until(
        [&] { return !get_view().get_map()->backup_retention().backups().empty(); }, 1min));
    ASSERT_FALSE(result_);
  }

  std::vector<std::filesystem::path> list_files() const {
    return {std::filesystem::directory_iterator(get_backup_path("")), {}};
  }

  std::set<uint64_t> list_retained_ids() {
    const proto::DeletionConstraints constraints = get_value(run_as_administrator(
        query_partition(*group_client_, kControllerGroupId, kGetDeletionConstraints)));
    std::set<uint64_t> ids;
    for (const auto& backup : constraints.backup_retention().backups())
      ids.insert(backup.backup_id());
    return ids;
  }

  void expect_only_complete_backups(size_t expected_count) {
    std::set<uint64_t> ids;
    for (const std::filesystem::path& path : list_files()) {
      const auto header = verify_backup_file(path, /*allows_incomplete=*/false);
      ASSERT_TRUE(is_ok(header));
      ids.insert(header->backup_id());
    }
    EXPECT_EQ(ids.size(), expected_count);
    EXPECT_EQ(list_retained_ids(), ids);
  }

  std::optional<Result<uint64_t>> result_;
  std::optional<TaskScope> command_;
};

TEST_F(InterruptedBackupTest, RepetitionCleansUpAfterAnInterruptionAtAnyTime) {
  const TimePoint start_time = simulator_.get_time();
  ASSERT_TRUE(is_ok(write_backup_file("0")));
  const Duration step = (simulator_.get_time() - start_time) / 20;
  size_t backup_count = 1;
  while (!result_ && !HasFailure()) {
    const std::string name = std::to_string(backup_count);
    start_backup(name);
    simulator_.run_for(step * static_cast<int>(backup_count - 1));
    command_.reset();
    ASSERT_TRUE(is_ok(result_ ? *result_ : write_backup_file(name)));
    expect_only_complete_backups(++backup_count);
  }
  const auto backed_up_files = files_;
  remove_file("first");
  EXPECT_TRUE(is_ok(run_reclamation()));
  EXPECT_TRUE(is_ok(run_as_administrator(start_restore("1"))));
  files_ = backed_up_files;
  EXPECT_TRUE(are_files_intact());
}

TEST_F(InterruptedBackupTest, InterruptedCleanupIsRepeated) {
  start_backup("first");
  wait_for_retention();
  command_.reset();
  const std::vector<int> controller_indexes = list_member_indexes(kControllerGroupId);
  crash_nodes(controller_indexes);
  EXPECT_FALSE(write_backup_file("second"));
  EXPECT_EQ(list_files().size(), 1);
  start_nodes(controller_indexes);
  ASSERT_TRUE(is_ok(write_backup_file("third")));
  expect_only_complete_backups(1);
}

TEST_F(InterruptedBackupTest, BackupThatFailsWithoutTheControllerIsReleasedByTheNext) {
  start_backup("failed");
  wait_for_retention();
  const std::vector<int> controller_indexes = list_member_indexes(kControllerGroupId);
  crash_nodes(controller_indexes);
  ASSERT_TRUE(simulator_.run_until([&] { return result_.has_value(); }, 10min));
  start_nodes(controller_indexes);
  ASSERT_TRUE(is_ok(write_backup_file("next")));
  expect_only_complete_backups(1);
}

TEST_F(InterruptedBackupTest, RunningBackupIsNotRemoved) {
  start_backup("running");
  wait_for_retention();
  const uint64_t backup_id = get_view().get_map()->backup_retention().backups(0).backup_id();
  ASSERT_TRUE(is_ok(write_backup_file("concurrent")));
  ASSERT_TRUE(simulator_.run_until([&] { return result_.has_value(); }, 1min));
  expect_only_complete_backups(2);
  EXPECT_THAT(list_retained_ids(), testing::Contains(backup_id));
}

TEST_F(InterruptedBackupTest, PartialFileOfAnotherClusterIsNotRemoved) {
  const uint64_t other_cluster_id = get_view().get_map()->cluster_id() + 1;
  BackupWriter::create(get_backup_path("other"), other_cluster_id, /*backup_id=*/1,
                       /*is_incremental=*/false)
      .value()
      ->set_may_be_retained(true);
  ASSERT_TRUE(is_ok(write_backup_file("own")));
  EXPECT_EQ(list_files().size(), 2);
}

TEST_F(InterruptedBackupTest, CopyOfAPartialFileDoesNotReleaseTheFinishedBackup) {
  start_backup("finished");
  wait_for_retention();
  const std::filesystem::path partial_path = list_files().at(0);
  for (const char* name : {"copies", "links"})
    std::filesystem::create_directory(get_backup_path(name));
  std::filesystem::copy(partial_path, get_backup_path("copies"));
  std::filesystem::create_hard_link(partial_path,
                                    get_backup_path("links") / partial_path.filename());
  ASSERT_TRUE(simulator_.run_until([&] { return result_.has_value(); }, 1min));
  for (const char* name : {"copies/next", "links/next"})
    ASSERT_TRUE(is_ok(write_backup_file(name)));
  EXPECT_EQ(list_retained_ids().size(), 3);
}

}  // namespace
}  // namespace quorumfs
