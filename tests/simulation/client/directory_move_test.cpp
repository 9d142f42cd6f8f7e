#include "client_fixture.h"

namespace quorumfs {
namespace {

class DirectoryMoveTest : public ClientFixture, public testing::WithParamInterface<uint32_t> {
 protected:
  DirectoryMoveTest()
      : ClientFixture({.node_count = kMetadataNodeCount + kStorageNodeCount,
                       .metadata_node_count = kMetadataNodeCount,
                       .partition_count = GetParam()}) {}

  InodeId create_directory(InodeId parent_id, const std::string& name) {
    return get_value(run(*first, first->create_directory(parent_id, name))).handle.inode_id;
  }
};

INSTANTIATE_TEST_SUITE_P(PartitionCount, DirectoryMoveTest, testing::Values(4, 32),
                         testing::PrintToStringParamName());

TEST_P(DirectoryMoveTest, ConcurrentMovesQueueInsteadOfConflicting) {
  constexpr uint32_t kMoveCount = 600;
  std::vector<InodeId> parent_ids;
  parent_ids.reserve(GetParam());
  for (uint32_t i = 0; i < GetParam(); ++i) {
    parent_ids.push_back(create_directory(kRootInodeId, std::to_string(i)));
  }
  std::vector<Task<Result<void>>> moves;
  for (uint32_t i = 0; i < kMoveCount; ++i) {
    const InodeId source_id = parent_ids[i % GetParam()];
    const std::string name = std::to_string(i);
    create_directory(source_id, name);
    moves.push_back(first->rename_entry(source_id, name, parent_ids[(i + 1) % GetParam()], name));
  }
  simulator.run_for(3s);
  for (const Result<void>& result : run(*first, run_all(std::move(moves)))) {
    ASSERT_TRUE(is_ok(result));
  }
  EXPECT_LT(cluster.sum_metric("metadata_transaction_conflicts_total"), kMoveCount);
}

}  // namespace
}  // namespace quorumfs
