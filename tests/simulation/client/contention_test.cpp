// Concurrent transactions across partitions on one entry, inode or directory.
#include "client_fixture.h"

namespace quorumfs {
namespace {

class ContentionTest : public ClientFixture {
 protected:
  ContentionTest() {
    for (int i = 0; get_inode_partition(remote_id) == get_inode_partition(kRootInodeId); ++i) {
      remote_id = get_value(run(*second, second->create_directory(kRootInodeId, std::to_string(i))))
                      .handle.inode_id;
    }
    for (int i = 0; i < kMetadataNodeCount; ++i)
      cluster.get_host(i).get_disk().set_injected_delay(5ms);
    simulator.run_for(3s);
  }

  template <typename Operation>
  void expect_success_with_few_conflicts(Operation start_operation) {
    const double conflict_count = cluster.sum_metric(kConflictMetric);
    std::vector<decltype(start_operation(""))> operations;
    operations.reserve(kOperationCount);
    for (int i = 0; i < kOperationCount; ++i)
      operations.push_back(start_operation(fmt::format("name{}", i)));
    for (const auto& result : run(*first, run_all(std::move(operations))))
      ASSERT_TRUE(is_ok(result));
    EXPECT_LE(cluster.sum_metric(kConflictMetric) - conflict_count, 2 * kOperationCount);
  }

  static constexpr int kOperationCount = 150;
  static constexpr char kConflictMetric[] = "metadata_transaction_conflicts_total";
  // A directory outside the root's partition.
  InodeId remote_id = kRootInodeId;
};

TEST_F(ContentionTest, TruncatingOpensOfAMovedFileWaitOutsideTheLog) {
  get_value(run(*second, second->rename_entry(kRootInodeId, "file", remote_id, "file")));
  expect_success_with_few_conflicts([&](const std::string&) {
    return first->create_file(remote_id, "file", CreateMode::kTruncate);
  });
}

TEST_F(ContentionTest, LinksOfOneFileWaitOutsideTheLog) {
  expect_success_with_few_conflicts([&](const std::string& name) {
    return first->create_hard_link(file.inode_id, remote_id, name);
  });
}

TEST_F(ContentionTest, RenamesOverOneEntryWaitOutsideTheLog) {
  expect_success_with_few_conflicts(
      [&](const std::string& name) { return first->create_symlink(remote_id, name, "target"); });
  expect_success_with_few_conflicts([&](const std::string& name) {
    return first->rename_entry(remote_id, name, kRootInodeId, "file");
  });
}

TEST_F(ContentionTest, RenameThatCommitsAfterALaterCreationIncreasesTheDirectoryTimes) {
  const auto get_times = [&] {
    simulator.run_for(1s);
    const FileAttributes directory = get_value(run(*first, first->get_attributes({remote_id, 0})));
    return std::pair(directory.mtime_ns, directory.ctime_ns);
  };
  get_times();
  std::optional<Result<void>> renamed;
  TaskScope scope(second->get_runtime());
  scope.spawn(detail::store_result(second->rename_entry(kRootInodeId, "file", remote_id, "frame"),
                                   renamed));
  simulator.run_for(2ms);
  const int64_t creation_time_ns =
      get_value(run(*first, first->create_symlink(remote_id, "other", "target"))).ctime_ns;
  ASSERT_FALSE(renamed);
  const auto [mtime_ns, ctime_ns] = get_times();
  ASSERT_TRUE(renamed && renamed->has_value());
  EXPECT_GT(mtime_ns, creation_time_ns);
  EXPECT_GT(ctime_ns, creation_time_ns);
}

TEST_F(ContentionTest, CachedDirectoryTimesFollowAClockThatWasSetBack) {
  const auto get_mtime = [&] {
    simulator.run_for(1s);
    // The second call is answered from the cache.
    get_value(run(*first, first->get_attributes({remote_id, 0})));
    return get_value(run(*first, first->get_attributes({remote_id, 0}))).mtime_ns;
  };
  // These calls find the leader, and get a lease.
  for (int i = 0; i < 3; ++i) get_mtime();
  for (int i = 0; i < kMetadataNodeCount; ++i) cluster.get_host(i).shift_wall_clock(-1h);
  const FileAttributes link = get_value(run(*second, second->create_symlink(remote_id, "a", "b")));
  EXPECT_EQ(get_mtime(), link.ctime_ns);
}

}  // namespace
}  // namespace quorumfs
