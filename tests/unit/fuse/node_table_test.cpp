#include "fuse/nodes/node_table.h"

#include <gtest/gtest.h>

#include "common/inode_numbers.h"
#include "support/known_issue.h"

namespace quorumfs {
namespace {

constexpr FileHandle kHandle{make_inode_id(3, 7), 1};

TEST(NodeTableTest, NewGenerationGetsNewNodeId) {
  NodeTable table(1);
  const fuse_ino_t old_id = table.add_reference({.handle = kHandle})->node_id;
  EXPECT_EQ(table.add_reference({.handle = kHandle})->node_id, old_id);
  EXPECT_NE(table.add_reference({.handle = {kHandle.inode_id, 2}})->node_id, old_id);
  EXPECT_EQ(table.get_node(old_id)->handle, kHandle);
}

TEST(NodeTableTest, NodeIsRemovedWithItsLastReferenceAndItsIdNamesNoOtherInode) {
  NodeTable table(1);
  const fuse_ino_t node_id = table.add_reference({.handle = kHandle})->node_id;
  table.add_reference({.handle = kHandle});
  table.remove_references(node_id, 1);
  EXPECT_NE(table.find_node(kHandle), nullptr);
  table.remove_references(node_id, 1);
  EXPECT_EQ(table.find_node(kHandle), nullptr);
  EXPECT_NE(table.add_reference({.handle = {make_inode_id(3, 8), 1}})->node_id, node_id);
  EXPECT_EQ(NodeTable(99).add_reference({.handle = kHandle})->node_id, node_id);
  EXPECT_EQ(get_persistent_inode_id(node_id), kHandle.inode_id);
}

TEST(NodeTableTest, CollidingGenerationAndLargeInodeIdGetTemporaryIds) {
  NodeTable table(UINT64_MAX);
  constexpr InodeId kLongInodeId = InodeId{1} << 44;
  table.add_reference({.handle = {kLongInodeId, 1}});
  for (const FileHandle handle : {FileHandle{kLongInodeId, 8}, FileHandle{InodeId{1} << 60, 1}}) {
    const fuse_ino_t node_id = table.add_reference({.handle = handle})->node_id;
    EXPECT_EQ(get_persistent_inode_id(node_id), 0);
    EXPECT_EQ(table.get_node(node_id)->handle, handle);
  }
}

TEST(NodeTableTest, GenerationsOfAnInodeHaveDistinctNumbersAndPersistentIds) {
  NodeTable table(UINT64_MAX);
  std::set<uint64_t> inode_numbers;
  for (uint64_t generation = 1; generation <= 16'000; ++generation) {
    const FileHandle handle{kHandle.inode_id, generation};
    ASSERT_EQ(get_persistent_inode_id(table.add_reference({.handle = handle})->node_id),
              handle.inode_id);
    ASSERT_EQ(parse_inode_number(make_inode_number(handle)), handle.inode_id);
    ASSERT_TRUE(inode_numbers.insert(make_inode_number(handle)).second);
  }
}

TEST(NodeTableTest, GenerationsOfALongInodeIdHaveDistinctNumbers) {
  constexpr InodeId kInodeId = InodeId{1} << 44;
  ASSERT_NE(make_inode_number({kInodeId, 2}), make_inode_number({kInodeId, 3}));
  check_known_issue(make_inode_number({kInodeId, 2}) != make_inode_number({kInodeId, 9}),
                    "repeated-generation-ids", "generations 2 and 9 have one number");
}

}  // namespace
}  // namespace quorumfs
