#include "client/tree/tree_removal.h"

#include "client/path_resolution.h"
#include "io/runtime/concurrent_loop.h"
#include "simulation/client/client_fixture.h"

namespace quorumfs {
namespace {

constexpr size_t kFileCount = 300;

class TreeRemovalTest : public ClientFixture {
 protected:
  using ClientFixture::ClientFixture;

  std::vector<FileHandle> create_files(const std::string& path, size_t file_count) {
    const InodeId directory_id =
        get_value(run(*second, create_directories(*second, path))).handle.inode_id;
    std::vector<FileHandle> files(file_count);
    const auto create_one_file = [&](size_t index) -> Task<Result<void>> {
      QFS_CO_ASSIGN_OR_RETURN(const FileAttributes attributes,
                              co_await second->create_file(directory_id, std::to_string(index),
                                                           CreateMode::kExclusive));
      files[index] = attributes.handle;
      co_return Result<void>();
    };
    get_value(run(*second, run_until_error(file_count, 32, create_one_file)));
    return files;
  }

  Task<Result<void>> start_removal(std::string path) {
    TreeWalk walk(first->get_runtime());
    co_return walk.get_result(co_await remove_path(*first, walk, path, /*is_recursive=*/true));
  }

  // Returns the number of mutations that the removal of /tree has needed.
  double remove_tree_and_verify(const std::vector<FileHandle>& files) {
    const double initial_count = cluster.sum_metric("metadata_other_mutations_total");
    EXPECT_TRUE(is_ok(run(*first, start_removal("/tree"))));
    const double final_count = cluster.sum_metric("metadata_other_mutations_total");
    expect_tree_gone(files);
    return final_count - initial_count;
  }

  void expect_tree_gone(const std::vector<FileHandle>& files) {
    EXPECT_TRUE(is_error(run(*second, resolve_path(*second, "/tree")), ErrorCode::kNotFound));
    for (const FileHandle handle : files) {
      ASSERT_TRUE(is_error(run(*second, second->set_attributes(handle, {.size = 1})),
                           ErrorCode::kFileGone));
    }
  }
};

TEST_F(TreeRemovalTest, BatchesEndEveryGenerationWithoutAnotherLink) {
  std::vector<FileHandle> files = create_files("/tree", kFileCount);
  std::ranges::copy(create_files("/tree/a/b", kFileCount), std::back_inserter(files));
  const FileHandle linked_file = files.back();
  files.pop_back();
  get_value(run(*second, second->create_hard_link(linked_file.inode_id, kRootInodeId, "link")));

  EXPECT_LT(remove_tree_and_verify(files), 30);
  EXPECT_TRUE(is_ok(run(*second, second->write_file(linked_file, 0, Buffer::copy_from("x")))));
}

TEST_F(TreeRemovalTest, FileInAnotherPartitionIsSkippedAndRemovedSingly) {
  std::vector<FileHandle> files = create_files("/tree", 3);
  const InodeId tree_id = get_value(run(*second, resolve_path(*second, "/tree"))).handle.inode_id;
  for (int index = 0; files.size() == 3; ++index) {
    const FileHandle handle = create_files(fmt::format("/{}", index), 1).front();
    if (get_inode_partition(handle.inode_id) == get_inode_partition(tree_id)) continue;
    get_value(run(*second, rename_path(*second, fmt::format("/{}/0", index), "/tree/remote",
                                       RenameMode::kNoReplace)));
    files.push_back(handle);
  }
  create_files("/tree/directory", 0);

  EXPECT_EQ(get_value(run(
                *first, first->remove_files(tree_id, {"0", "remote", "absent", "0", "directory"}))),
            (std::vector<uint32_t>{1, 4}));
  EXPECT_TRUE(is_error(run(*first, first->remove_files(tree_id, {"1", ".."})),
                       ErrorCode::kInvalidArgument));
  EXPECT_FALSE(run(*first, first->remove_files(tree_id, std::vector<std::string>(65, "1"))));
  EXPECT_TRUE(is_ok(run(*first, resolve_path(*first, "/tree/1"))));
  remove_tree_and_verify(files);
}

TEST_F(TreeRemovalTest, RemovalContinuesAfterTheLeadersCrash) {
  const std::vector<FileHandle> files = create_files("/tree", 4 * kFileCount);
  const double initial_count = cluster.sum_metric("metadata_other_mutations_total");
  std::optional<Result<void>> result;
  TaskScope scope(first->get_runtime());
  scope.spawn(detail::store_result(start_removal("/tree"), result));
  while (cluster.sum_metric("metadata_other_mutations_total") == initial_count)
    simulator.run_for(200us);
  ASSERT_FALSE(result.has_value());
  for (const int index : cluster.get_leader_indexes()) cluster.crash_node(index);
  while (!result) simulator.run_for(100ms);

  EXPECT_TRUE(is_ok(*result));
  expect_tree_gone(files);
}

class UnfinalizedTreeRemovalTest : public TreeRemovalTest {
 protected:
  UnfinalizedTreeRemovalTest() : TreeRemovalTest(get_unfinalized_options()) {}
};

TEST_F(UnfinalizedTreeRemovalTest, FilesAreRemovedSingly) {
  EXPECT_GT(remove_tree_and_verify(create_files("/tree", kFileCount)), kFileCount);
}

}  // namespace
}  // namespace quorumfs
