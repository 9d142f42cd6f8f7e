#include "fuse/nodes/node_table.h"

#include <gtest/gtest.h>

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
  table.add_reference({.handle = kHandle});
  for (const FileHandle handle :
       {FileHandle{kHandle.inode_id, 8}, FileHandle{InodeId{1} << 60, 1}}) {
    const fuse_ino_t node_id = table.add_reference({.handle = handle})->node_id;
    EXPECT_EQ(get_persistent_inode_id(node_id), 0);
    EXPECT_EQ(table.get_node(node_id)->handle, handle);
  }
}

}  // namespace
}  // namespace quorumfs
