#include "support/known_issue.h"
#include "test_partition.h"

namespace quorumfs {
namespace {

class RetentionTest : public PartitionTest {
 protected:
  // Returns the holder's sequence.
  uint64_t update_claim(uint64_t sequence, bool is_claimed) {
    proto::PartitionCommand command;
    command.mutable_update_claims()->set_sequence(sequence);
    proto::ClaimChange& change = *command.mutable_update_claims()->add_changes();
    change.set_inode_id(file.inode_id());
    change.set_generation(file.generation());
    change.set_is_claimed(is_claimed);
    return get_value(apply<proto::UpdateClaimsResponse>(command)).sequence();
  }

  void append_extents(const proto::InodeAttributes& target, int extent_count) {
    for (int i = 0; i < extent_count; ++i)
      get_value(mutate(make_append(target, make_extent(10, i))));
  }

  bool is_readable() const { return read_page(make_extent_query(file)).has_value(); }

  const proto::MutationRequest recreation =
      make_create(kRootInodeId, "file", S_IFREG, proto::EXISTING_FILE_RECREATE);
};

TEST_F(RetentionTest, ClaimThatPrecedesTheDeletionInTheLogPreventsIt) {
  get_value(mutate(make_remove(kRootInodeId, "file")));
  proto::PartitionCommand deletion;
  deletion.mutable_delete_unclaimed_files()->add_inode_ids(file.inode_id());
  update_claim(1, true);
  restart();
  get_value(apply(deletion));
  EXPECT_TRUE(is_readable());
  update_claim(2, false);
  get_value(apply(deletion));
  EXPECT_FALSE(is_readable());
  for (const char tag : {keys::kClaimTag, keys::kClaimHolderTag, keys::kRetainedFileTag}) {
    EXPECT_EQ(store.count_keys(tag), 0) << tag;
  }
}

TEST_F(RetentionTest, LockThatPrecedesTheDeletionInTheLogPreventsIt) {
  proto::PartitionCommand finalization;
  finalization.set_raise_format_version(kCorrectionsFeature.version);
  get_value(apply(finalization));
  get_value(mutate(make_remove(kRootInodeId, "file")));
  proto::MutationRequest request;
  request.mutable_set_file_lock()->set_inode_id(file.inode_id());
  request.mutable_set_file_lock()->mutable_lock()->set_type(proto::LOCK_TYPE_EXCLUSIVE);
  request.mutable_set_file_lock()->mutable_lock()->set_end(1);
  get_value(mutate(request));
  proto::PartitionCommand deletion;
  deletion.mutable_delete_unclaimed_files()->add_inode_ids(file.inode_id());
  get_value(apply(deletion));
  EXPECT_EQ(store.count_keys(keys::kFileLocksTag), 1);
}

TEST_F(RetentionTest, UpdateOutOfSequenceChangesNothing) {
  EXPECT_EQ(update_claim(2, true), 0);
  EXPECT_EQ(update_claim(1, true), 1);
  EXPECT_EQ(update_claim(1, false), 1);
  EXPECT_EQ(update_claim(3, false), 1);
  EXPECT_EQ(store.count_keys(keys::kClaimTag), 1);
}

TEST_F(RetentionTest, RecreationWithPendingGarbageKeepsBothGenerationsIntact) {
  append_extents(file, 1000);
  get_value(mutate(make_truncate(file.inode_id(), 5000)));
  ASSERT_GT(get_statistics().garbage_range_count(), 0);
  store.operation_count = 0;
  const proto::InodeAttributes recreated = mutate_inode(recreation);
  EXPECT_LT(store.operation_count, 20);
  append_extents(recreated, 500);
  restart();
  while (get_statistics().garbage_range_count() > 0) collect_garbage_batch();
  EXPECT_EQ(get_value(read_page(make_extent_query(file))).extents_size(), 500);

  delete_unclaimed_files();
  while (get_statistics().garbage_range_count() > 0) collect_garbage_batch();
  EXPECT_FALSE(is_readable());
  EXPECT_EQ(get_value(read_page(make_extent_query(recreated))).extents_size(), 500);
  EXPECT_EQ(get_inode(file.inode_id()).allocated_bytes(), 5000);
  EXPECT_EQ(get_statistics().extent_count(), 500);
}

TEST_F(RetentionTest, EntriesOfTheEarlierFormatRetainNothing) {
  command_format = kLegacyPartitionCommandFormat;
  uint64_t sequence = 0;
  for (const proto::MutationRequest& request : {recreation, make_remove(kRootInodeId, "file")}) {
    proto::PartitionCommand command;
    *command.mutable_mutation() = add_session(request, kClientId + 1, ++sequence, 1);
    get_value(apply<proto::MutationResponse>(command));
    EXPECT_FALSE(is_readable());
  }
  EXPECT_EQ(get_statistics().file_count(), 0);
}

// A session stores the message, so a replay must give the text of the release that wrote the entry.
TEST_F(RetentionTest, ReplayedWriteToAReplacedFileHasTheErrorOfRelease03) {
  mutate_inode(make_create(kRootInodeId, "new"));
  get_value(mutate(make_rename(kRootInodeId, "new", kRootInodeId, "file")));
  command_format = kLegacyPartitionCommandFormat;
  const auto result = mutate(make_append(file, make_extent(10, 0)));
  ASSERT_TRUE(is_error(result, ErrorCode::kFileGone));
  check_known_issue(result.error().message.ends_with("was replaced by a rename"),
                    "replicas-differ-after-0.3.0", result.error().message);
}

}  // namespace
}  // namespace quorumfs
