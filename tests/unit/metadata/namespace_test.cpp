#include "metadata/queries/consistency_queries.h"
#include "test_partition.h"

namespace quorumfs {
namespace {

constexpr InodeId kRoot = kRootInodeId;

// Adds /directory/child/.
class NamespaceTest : public PartitionTest {
 protected:
  const InodeId directory_id = mutate_inode(make_mkdir(kRoot, "directory")).inode_id();
  const InodeId child_id = mutate_inode(make_mkdir(directory_id, "child")).inode_id();
};

TEST_F(NamespaceTest, InvalidOperationsFailAsPosixSpecifies) {
  const std::vector<std::pair<proto::MutationRequest, ErrorCode>> cases{
      {make_create(kRoot, "file"), ErrorCode::kAlreadyExists},
      {make_mkdir(kRoot, "directory"), ErrorCode::kAlreadyExists},
      {make_create(kRoot, "directory", S_IFREG, proto::EXISTING_FILE_OPEN),
       ErrorCode::kIsDirectory},
      {make_create(file.inode_id(), "a"), ErrorCode::kNotDirectory},
      {make_create(make_inode_id(0, 999), "a"), ErrorCode::kNotFound},
      {make_create(make_inode_id(1, 2), "a"), ErrorCode::kInvalidArgument},
      {make_create(kRoot, std::string(256, 'a')), ErrorCode::kNameTooLong},
      {make_create(kRoot, "a/b"), ErrorCode::kInvalidArgument},
      {make_create(kRoot, std::string("a\0b", 3)), ErrorCode::kInvalidArgument},
      {make_create(kRoot, ".."), ErrorCode::kInvalidArgument},
      {make_create(kRoot, "a", 0644), ErrorCode::kInvalidArgument},
      {make_create(kRoot, "a", S_IFLNK), ErrorCode::kInvalidArgument},
      {make_remove(kRoot, "absent"), ErrorCode::kNotFound},
      {make_remove(kRoot, "directory"), ErrorCode::kIsDirectory},
      {make_remove(kRoot, "file", true), ErrorCode::kNotDirectory},
      {make_remove(kRoot, "directory", true), ErrorCode::kNotEmpty},
      {make_link(kRoot, "a", directory_id), ErrorCode::kNotPermitted},
      {make_link(kRoot, "directory", file.inode_id()), ErrorCode::kAlreadyExists},
      {make_link(kRoot, "a", make_inode_id(100, 2)), ErrorCode::kInvalidArgument},
      {make_rename(kRoot, "absent", kRoot, "a"), ErrorCode::kNotFound},
      {make_rename(kRoot, "file", kRoot, "directory"), ErrorCode::kIsDirectory},
      {make_rename(kRoot, "directory", kRoot, "file"), ErrorCode::kNotDirectory},
      {make_rename(kRoot, "file", kRoot, "file", true), ErrorCode::kAlreadyExists},
      {make_rename(kRoot, "directory", directory_id, "a"), ErrorCode::kInvalidArgument},
      {make_rename(kRoot, "directory", child_id, "a"), ErrorCode::kInvalidArgument},
      {make_rename(directory_id, "child", kRoot, "directory"), ErrorCode::kNotEmpty},
      {make_truncate(directory_id, 0), ErrorCode::kIsDirectory},
  };
  for (const auto& [request, expected_code] : cases) {
    EXPECT_TRUE(is_error(mutate(request), expected_code)) << request.DebugString();
  }
  EXPECT_EQ(store.count_keys(keys::kEntryTag), 3);
  EXPECT_EQ(get_statistics().transaction_count(), 0);
}

TEST_F(NamespaceTest, DirectoryMoveUpdatesParentLinkCountsAndTimes) {
  const InodeId replaced_id = mutate_inode(make_mkdir(kRoot, "target")).inode_id();
  const proto::MutationResponse response =
      get_value(mutate(make_rename(directory_id, "child", kRoot, "target")));
  EXPECT_EQ(response.attributes().parent_id(), kRoot);
  EXPECT_EQ(response.replaced_attributes().inode_id(), replaced_id);
  EXPECT_EQ(get_inode(replaced_id).inode_id(), 0);
  EXPECT_EQ(get_value(look_up(kRoot, "target")).inode_id(), child_id);
  EXPECT_EQ(get_inode(kRoot).link_count(), 4);
  EXPECT_EQ(get_inode(directory_id).link_count(), 2);
  EXPECT_EQ(get_inode(directory_id).mtime_ns(), response.attributes().ctime_ns());
  EXPECT_EQ(get_statistics().directory_count(), 3);
  EXPECT_TRUE(is_ok(mutate(make_remove(kRoot, "directory", true))));
}

TEST_F(NamespaceTest, FileLivesUntilItsLastLinkIsRemoved) {
  EXPECT_EQ(mutate_inode(make_link(child_id, "link", file.inode_id())).link_count(), 2);
  // Both names are links to one inode, so the rename changes nothing.
  get_value(mutate(make_rename(kRoot, "file", child_id, "link")));
  EXPECT_EQ(mutate_inode(make_remove(kRoot, "file")).link_count(), 1);
  EXPECT_TRUE(is_ok(mutate(make_append(file, make_extent(1)))));
  EXPECT_EQ(mutate_inode(make_remove(child_id, "link")).link_count(), 0);
  EXPECT_TRUE(is_error(mutate(make_append(file, make_extent(1))), ErrorCode::kFileGone));
  EXPECT_NE(mutate_inode(make_create(kRoot, "file")).inode_id(), file.inode_id());
}

TEST_F(NamespaceTest, SetgidDirectoryPassesOnItsGroup) {
  proto::MutationRequest request = make_chmod(directory_id, S_ISGID | 0775);
  request.mutable_set_attributes()->set_gid(42);
  get_value(mutate(request));
  const proto::InodeAttributes new_file = mutate_inode(make_create(directory_id, "a"));
  const proto::InodeAttributes new_directory = mutate_inode(make_mkdir(directory_id, "b"));
  EXPECT_EQ(new_file.gid(), 42);
  EXPECT_EQ(new_file.mode() & S_ISGID, 0);
  EXPECT_EQ(new_directory.gid(), 42);
  EXPECT_NE(new_directory.mode() & S_ISGID, 0);
}

TEST_F(NamespaceTest, OpenReturnsAnExistingSymlinkUnchanged) {
  proto::MutationRequest request = make_create(kRoot, "link", S_IFLNK | 0777);
  request.mutable_create_inode()->set_symlink_target("\xff/target");
  get_value(mutate(request));
  const proto::MutationResponse response =
      get_value(mutate(make_create(kRoot, "link", S_IFREG, proto::EXISTING_FILE_RECREATE)));
  EXPECT_FALSE(response.is_created());
  EXPECT_EQ(response.attributes().symlink_target(), "\xff/target");
  EXPECT_EQ(response.attributes().size(), 8);
}

TEST_F(NamespaceTest, DirectoryAndInodePagesListEverythingOnce) {
  constexpr int kFileCount = 10'000;
  std::set<std::string> expected_names;
  for (int i = 0; i < kFileCount; ++i) {
    const std::string name = fmt::format("\xff{}", i);
    expected_names.insert(name);
    get_value(mutate(make_append(mutate_inode(make_create(child_id, name)), make_extent(5))));
  }
  TimeSlice unlimited;
  proto::ReadDirectoryRequest request;
  request.set_directory_id(child_id);
  request.set_includes_attributes(true);
  std::vector<std::string> names;
  for (bool has_more = true; has_more; request.set_start_after_name(names.back())) {
    const auto response = get_value(read_directory(get_tables(), request, unlimited));
    for (const proto::DirectoryEntry& entry : response.entries()) {
      names.push_back(entry.name());
      EXPECT_EQ(entry.attributes().size(), 5);
    }
    has_more = response.has_more();
  }
  EXPECT_TRUE(std::ranges::equal(names, expected_names));

  proto::ScanInodesRequest scan;
  uint64_t total_size = 0;
  for (bool has_more = true; has_more;) {
    const auto response = get_value(scan_inodes(get_tables(), scan, unlimited));
    for (const auto& inode : response.inodes()) total_size += inode.size();
    scan.set_start_inode_id(response.inodes().rbegin()->inode_id() + 1);
    has_more = response.has_more();
  }
  // A directory's size is its entry count.
  EXPECT_EQ(total_size, 5 * kFileCount + kFileCount + 3);
}

}  // namespace
}  // namespace quorumfs
