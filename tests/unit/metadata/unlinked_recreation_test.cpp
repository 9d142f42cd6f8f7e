// The recreation of a frozen file that has no link.
#include "test_partition.h"

namespace quorumfs {
namespace {

// A partition with the frozen file /frame, which its client may keep writing after an unlink.
class FrozenFilePartition : public TestPartition {
 public:
  explicit FrozenFilePartition(FeatureVersion version, bool is_unnamed = false) {
    raise_version(version);
    proto::MutationRequest flags;
    flags.mutable_set_attributes()->set_inode_id(kRootInodeId);
    flags.mutable_set_attributes()->set_is_write_once(true);
    flags.mutable_set_attributes()->set_allows_unlinked_writes(true);
    get_value(mutate(flags));
    proto::MutationRequest creation = make_create(kRootInodeId, "frame");
    creation.mutable_create_inode()->set_is_unnamed(is_unnamed);
    file = mutate_inode(creation);
    get_value(mutate(make_append(file, make_extent(10))));
    EXPECT_TRUE(mutate_inode(make_action(proto::WRITER_ACTION_UNREGISTER_AND_FREEZE)).is_frozen());
  }

  void raise_version(FeatureVersion version) {
    proto::PartitionCommand command;
    command.set_raise_format_version(version);
    get_value(apply(command));
  }

  proto::MutationRequest make_action(proto::WriterAction action) const {
    proto::MutationRequest request;
    request.mutable_update_writers()->set_inode_id(file.inode_id());
    request.mutable_update_writers()->set_action(action);
    return request;
  }

  proto::MutationRequest make_recreation() const {
    return make_action(proto::WRITER_ACTION_RECREATE_FROZEN);
  }

  proto::MutationRequest make_unlink() const {
    proto::MutationRequest request = make_remove(kRootInodeId, "frame");
    request.mutable_remove_entry()->set_kept_inode_id(file.inode_id());
    return request;
  }

  // Of the retained copy of the frozen generation.
  InodeId get_copy_id() const {
    return get_tables().retained_files.find_inode_id({file.inode_id(), file.generation()}).value();
  }

  void delete_files(const std::vector<InodeId>& inode_ids) {
    proto::PartitionCommand command;
    command.mutable_delete_unclaimed_files()->mutable_inode_ids()->Add(inode_ids.begin(),
                                                                       inode_ids.end());
    get_value(apply(command));
  }

  std::map<std::string, std::string> read_rows() {
    get_partition().flush_to_store();
    std::map<std::string, std::string> rows;
    store.scan("", "\xff", [&](std::string_view key, std::string_view value) {
      return rows.emplace(key, value).second;
    });
    return rows;
  }

  proto::InodeAttributes file;
};

constexpr FeatureVersion kPreviousVersion = kCorrectionsFeature.version - 1;

TEST(UnlinkedRecreationTest, GivesFileGone) {
  for (const bool is_unnamed : {false, true}) {
    FrozenFilePartition partition(kCorrectionsFeature.version, is_unnamed);
    if (!is_unnamed) get_value(partition.mutate(partition.make_unlink()));
    EXPECT_TRUE(has_error(partition.mutate(partition.make_recreation()), ErrorCode::kFileGone));
    EXPECT_EQ(partition.store.count_keys(keys::kRetainedFileTag), 1);
  }
}

TEST(UnlinkedRecreationTest, EarlierLogEntriesApplyAlikeWithAndWithoutARestart) {
  for (const bool is_unnamed : {false, true}) {
    FrozenFilePartition running(kPreviousVersion, is_unnamed);
    FrozenFilePartition restarted(kPreviousVersion, is_unnamed);
    for (FrozenFilePartition* partition : {&running, &restarted}) {
      const InodeId inode_id = partition->file.inode_id();
      if (!is_unnamed) get_value(partition->mutate(partition->make_unlink()));
      get_value(partition->mutate(partition->make_recreation()));
      EXPECT_EQ(partition->get_statistics().retained_file_count(), 2);
      if (partition == &restarted) partition->restart();
      if (is_unnamed) get_value(partition->mutate(make_link(kRootInodeId, "linked", inode_id)));
      partition->delete_files({inode_id, partition->get_copy_id()});
      EXPECT_EQ(partition->store.count_keys(keys::kRetainedFileTag), 0);
    }
    EXPECT_EQ(running.read_rows(), restarted.read_rows());
  }
}

TEST(UnlinkedRecreationTest, FinalizationMakesDivergedReplicasEqual) {
  FrozenFilePartition complete(kPreviousVersion);
  FrozenFilePartition incomplete(kPreviousVersion);
  for (FrozenFilePartition* partition : {&complete, &incomplete}) {
    const InodeId inode_id = partition->file.inode_id();
    get_value(partition->mutate(partition->make_unlink()));
    get_value(partition->mutate(partition->make_recreation()));
    // Without a restart, a replica of 0.6.0 deleted only the copy of the old generation.
    partition->delete_files(partition == &complete ? std::vector{inode_id, partition->get_copy_id()}
                                                   : std::vector{partition->get_copy_id()});
  }
  ASSERT_NE(complete.read_rows(), incomplete.read_rows());
  for (FrozenFilePartition* partition : {&complete, &incomplete})
    partition->raise_version(kCorrectionsFeature.version);
  EXPECT_EQ(complete.read_rows(), incomplete.read_rows());
}

}  // namespace
}  // namespace quorumfs
