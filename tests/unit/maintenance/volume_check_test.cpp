#include "maintenance/operations/volume_check.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

namespace quorumfs {
namespace {

proto::InodeAttributes make_inode(InodeId inode_id, uint32_t mode, VolumeId volume_id) {
  proto::InodeAttributes inode;
  inode.set_inode_id(inode_id);
  inode.set_mode(mode);
  inode.set_link_count(1);
  inode.set_volume_id(volume_id);
  return inode;
}

proto::GetUsageResponse make_usage(uint64_t inode_count, uint64_t change_index) {
  proto::GetUsageResponse usage;
  proto::UsageRow& row = *usage.add_rows();
  row.set_uid(0);
  row.set_inode_count(inode_count);
  row.set_change_index(change_index);
  return usage;
}

TEST(VolumeCheckTest, OnlyAnUnchangedRowThatDiffersFromTheRecountIsReported) {
  UsageRecount recount;
  recount.add_inode(make_inode(kRootInodeId, S_IFDIR, kRootVolumeId));
  const auto count_problems = [&](const proto::GetUsageResponse& initial_usage,
                                  const proto::GetUsageResponse& final_usage) {
    ConsistencyReport report;
    recount.compare_rows(0, initial_usage, final_usage, report);
    return report.problems.size();
  };
  EXPECT_EQ(count_problems(make_usage(1, 5), make_usage(1, 5)), 0);
  EXPECT_EQ(count_problems(make_usage(2, 5), make_usage(2, 5)), 1);
  EXPECT_EQ(count_problems(make_usage(2, 5), make_usage(2, 6)), 0);
  EXPECT_EQ(count_problems({}, {}), 1);
}

TEST(VolumeCheckTest, FileOfAnotherVolumeAndRecordWithoutRootAreReported) {
  const InodeId file_id = make_inode_id(0, 2);
  const VolumeId volume_id = make_inode_id(0, 3);
  NamespaceCheck partition_names;
  partition_names.add_inode(make_inode(kRootInodeId, S_IFDIR, kRootVolumeId));
  partition_names.add_inode(make_inode(file_id, S_IFREG, volume_id));
  proto::DirectoryEntry entry;
  entry.set_inode_id(file_id);
  entry.set_file_type(S_IFREG);
  partition_names.add_entry(kRootInodeId, {}, entry);
  NamespaceCheck names;
  names.merge_inodes(partition_names, {});
  proto::VolumeList catalog;
  catalog.add_volumes()->set_volume_id(volume_id);

  std::vector<std::string> kinds;
  for (const VolumeProblem& problem : find_volume_problems(names, catalog))
    kinds.emplace_back(problem.kind);
  EXPECT_THAT(kinds, testing::ElementsAre("volume_mismatch", "catalog_mismatch"));
}

}  // namespace
}  // namespace quorumfs
