#include "client/path_resolution.h"
#include "client_fixture.h"

namespace quorumfs {
namespace {

class ClientNamespaceTest : public ClientFixture {
 protected:
  Result<FileAttributes> resolve(Client& client, const std::string& path,
                                 FinalSymlink final_symlink = FinalSymlink::kFollow) {
    return run(client, resolve_path(client, path, final_symlink));
  }

  void create_symlink(const std::string& path, const std::string& target) {
    const EntryLocation entry = get_value(run(*second, resolve_parent(*second, path)));
    get_value(run(*second, second->create_symlink(entry.directory_id, entry.name, target)));
  }

  const FileHandle directory =
      get_value(run(*second, create_directories(*second, "/a/b/c"))).handle;
};

TEST_F(ClientNamespaceTest, PathsResolveAsInPosix) {
  create_symlink("a/relative", "b/c");
  create_symlink("a/b/absolute", "/file");
  create_symlink("loop", "loop");
  EXPECT_EQ(get_value(resolve(*first, "/../a//./relative/")).handle, directory);
  EXPECT_EQ(get_value(resolve(*first, "a/relative/../absolute")).handle, file);
  EXPECT_EQ(get_value(resolve(*first, "loop", FinalSymlink::kDoNotFollow)).symlink_target, "loop");
  EXPECT_GE(get_value(resolve(*first, "/")).link_count, 3);
  EXPECT_TRUE(is_error(resolve(*first, "loop"), ErrorCode::kSymlinkLoop));
  EXPECT_TRUE(is_error(resolve(*first, "file/"), ErrorCode::kNotDirectory));
  EXPECT_TRUE(is_error(resolve(*first, "a/absent/c"), ErrorCode::kNotFound));
  EXPECT_TRUE(is_error(run(*first, resolve_parent(*first, "a/..")), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(is_error(run(*first, create_directories(*first, "file")), ErrorCode::kNotDirectory));
}

TEST_F(ClientNamespaceTest, OwnChangesReplaceLeasedDirectories) {
  ASSERT_TRUE(is_ok(resolve(*second, "a/b/c")));
  ASSERT_TRUE(is_ok(run(*second, second->set_attributes(directory, {.mode = 0700}))));
  EXPECT_EQ(get_value(resolve(*second, "a/b/c")).mode, S_IFDIR | 0700);
  ASSERT_TRUE(is_ok(run(*second, second->rename_entry(kRootInodeId, "a", kRootInodeId, "z"))));
  EXPECT_TRUE(is_error(resolve(*second, "a"), ErrorCode::kNotFound));
  EXPECT_EQ(get_value(resolve(*second, "z/b/c")).handle, directory);
}

class PendingChangeTest : public ClientNamespaceTest {
 protected:
  // `second` has fresh leases and applies `change`, but gets no response.
  template <typename T>
  void start_change(Task<T> change, std::optional<T>& result, TaskScope& scope) {
    simulator.run_for(3s);
    for (int i = 0; i < 2; ++i) ASSERT_TRUE(is_ok(resolve(*second, "a/b/c")));
    block_responses_from_metadata("second");
    scope.spawn(detail::store_result(std::move(change), result));
    simulator.run_for(MetadataOptions().directory_lease + 100ms);
    ASSERT_FALSE(result.has_value());
  }
};

TEST_F(PendingChangeTest, ClientDoesNotSeeTheOldNameOnceOthersHaveSeenItsRename) {
  std::optional<Result<void>> result;
  TaskScope scope(second->get_runtime());
  start_change(second->rename_entry(kRootInodeId, "a", kRootInodeId, "z"), result, scope);
  ASSERT_TRUE(is_error(resolve(*first, "a"), ErrorCode::kNotFound));
  simulator.unblock_all_links();
  EXPECT_TRUE(is_error(resolve(*second, "a"), ErrorCode::kNotFound));
}

TEST_F(PendingChangeTest, ClientDoesNotSeeTheOldModeOnceOthersHaveSeenItsChange) {
  std::optional<Result<FileAttributes>> result;
  TaskScope scope(second->get_runtime());
  start_change(second->set_attributes(directory, {.mode = 0700}), result, scope);
  ASSERT_EQ(get_value(resolve(*first, "a/b/c")).mode, S_IFDIR | 0700);
  simulator.unblock_all_links();
  EXPECT_EQ(get_value(resolve(*second, "a/b/c")).mode, S_IFDIR | 0700);
}

TEST_F(PendingChangeTest, ClientDoesNotSeeADirectoryOnceOthersHaveSeenItsRemoval) {
  const InodeId parent_id = get_value(resolve(*second, "a/b")).handle.inode_id;
  std::optional<Result<void>> result;
  TaskScope scope(second->get_runtime());
  start_change(second->remove_directory(parent_id, "c"), result, scope);
  ASSERT_TRUE(is_error(run(*first, first->get_attributes(directory)), ErrorCode::kFileGone));
  simulator.unblock_all_links();
  EXPECT_TRUE(is_error(run(*second, second->get_attributes(directory)), ErrorCode::kFileGone));
}

TEST_F(ClientNamespaceTest, IsolatedClientDoesNotSeeADirectoryAfterItsRename) {
  simulator.run_for(2s);
  ASSERT_TRUE(is_ok(resolve(*first, "a")));
  ASSERT_TRUE(is_ok(resolve(*first, "a")));
  simulator.isolate_host("first");
  ASSERT_TRUE(is_ok(run(*second, second->rename_entry(kRootInodeId, "a", kRootInodeId, "z"))));
  EXPECT_TRUE(is_error(resolve(*first, "a"), ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace quorumfs
