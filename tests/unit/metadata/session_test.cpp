#include "test_partition.h"

namespace quorumfs {
namespace {

class SessionTest : public PartitionTest {
 protected:
  proto::MutationRequest make_numbered_append(uint64_t sequence, uint64_t lowest_sequence = 1,
                                              Epoch epoch = 1, uint64_t client_id = 1) {
    return add_session(make_append(file, make_extent(10)), client_id, sequence, lowest_sequence,
                       epoch);
  }

  void expire_sessions(Epoch watermark) {
    proto::PartitionCommand command;
    command.mutable_expire_sessions()->set_watermark(watermark);
    while (command.expire_sessions().watermark() != 0) {
      *command.mutable_expire_sessions() = get_value(apply<proto::ExpireSessions>(command));
    }
  }

  uint64_t get_file_size() const { return get_inode(file.inode_id()).size(); }
};

TEST_F(SessionTest, RetryAfterRestartReturnsTheFirstResult) {
  EXPECT_EQ(get_value(apply_mutation(make_numbered_append(2))).offset(), 0);
  EXPECT_EQ(get_value(apply_mutation(make_numbered_append(1))).offset(), 10);
  restart();
  EXPECT_EQ(get_value(apply_mutation(make_numbered_append(2))).offset(), 0);
  EXPECT_EQ(get_file_size(), 20);
}

TEST_F(SessionTest, RetryAfterDeleteReturnsTheFirstResult) {
  get_value(apply_mutation(make_numbered_append(1)));
  get_value(mutate(make_remove(kRootInodeId, "file")));
  EXPECT_TRUE(is_ok(apply_mutation(make_numbered_append(1))));
  EXPECT_TRUE(is_error(apply_mutation(make_numbered_append(2)), ErrorCode::kFileGone));
}

TEST_F(SessionTest, RetryOfAFailureFailsEvenIfItWouldSucceedNow) {
  const proto::MutationRequest create = add_session(make_create(kRootInodeId, "file"), 1, 1, 1);
  EXPECT_TRUE(is_error(apply_mutation(create), ErrorCode::kAlreadyExists));
  get_value(mutate(make_remove(kRootInodeId, "file")));
  EXPECT_TRUE(is_error(apply_mutation(create), ErrorCode::kAlreadyExists));
}

TEST_F(SessionTest, AbortReturnsTheResultOrFencesTheSequence) {
  get_value(apply_mutation(make_numbered_append(1)));
  EXPECT_EQ(get_value(apply_mutation(add_session(make_abort(), 1, 1, 1))).size(), 10);
  EXPECT_TRUE(is_error(apply_mutation(add_session(make_abort(), 1, 2, 1)), ErrorCode::kAborted));
  EXPECT_TRUE(is_error(apply_mutation(make_numbered_append(2)), ErrorCode::kAborted));
  EXPECT_EQ(get_file_size(), 10);
}

TEST_F(SessionTest, LateDuplicateOfAResolvedSequenceIsRefused) {
  get_value(apply_mutation(make_numbered_append(1)));
  get_value(apply_mutation(make_numbered_append(2, 2)));
  EXPECT_TRUE(is_error(apply_mutation(make_numbered_append(1)), ErrorCode::kSessionExpired));
  EXPECT_EQ(get_file_size(), 20);
}

TEST_F(SessionTest, OldRetryIsRefusedAfterItsSessionWasDroppedAndReopened) {
  get_value(apply_mutation(make_numbered_append(1)));
  expire_sessions(2);
  get_value(apply_mutation(make_numbered_append(2, 1, 2)));
  EXPECT_TRUE(is_error(apply_mutation(make_numbered_append(1)), ErrorCode::kSessionExpired));
  EXPECT_EQ(get_file_size(), 20);
}

TEST_F(SessionTest, ExpiryDropsOnlyOldSessionsOfMoreThanFitTheCache) {
  constexpr int kClientCount = 10'000;
  for (int i = 0; i < kClientCount; ++i) {
    get_value(apply_mutation(make_numbered_append(1, 1, 1 + i % 2, 100 + i)));
  }
  expire_sessions(2);
  EXPECT_EQ(get_statistics().session_count(), kClientCount / 2);
  EXPECT_EQ(store.count_keys(keys::kSessionTag), kClientCount / 2);
  EXPECT_EQ(get_value(apply_mutation(make_numbered_append(1, 1, 2, 101))).offset(), 10);
}

TEST_F(SessionTest, UnresolvedResultsAreLimitedButTheLowestIsAdmitted) {
  for (uint64_t sequence = 2; sequence < 2 + kMaxSessionResultCount; ++sequence) {
    get_value(apply_mutation(make_numbered_append(sequence)));
  }
  const uint64_t next_sequence = 2 + kMaxSessionResultCount;
  EXPECT_TRUE(
      is_error(apply_mutation(make_numbered_append(next_sequence)), ErrorCode::kOverloaded));
  EXPECT_TRUE(is_error(apply_mutation(add_session(make_abort(), 1, 1, 1)), ErrorCode::kAborted));
  EXPECT_TRUE(is_ok(apply_mutation(make_numbered_append(next_sequence, 10))));
}

TEST_F(SessionTest, FenceRefusesEarlierEpochsAndSkipsTheirInodeIds) {
  get_partition().apply_command(encode_fence_command(3), {});
  EXPECT_TRUE(is_error(apply_mutation(make_numbered_append(1, 1, 2)), ErrorCode::kSessionExpired));
  EXPECT_TRUE(is_error(apply_mutation(make_numbered_append(1, 1, 3)), ErrorCode::kSegmentClosed));
  const auto response = apply_mutation(add_session(make_create(kRootInodeId, "new"), 1, 2, 2, 3));
  EXPECT_EQ(get_value(response).attributes().inode_id(), make_inode_id(0, 3 << 24));
}

TEST_F(SessionTest, FenceReleasesFileLocks) {
  get_value(mutate(make_lock(file.inode_id(), proto::LOCK_TYPE_EXCLUSIVE)));
  proto::MutationRequest change;
  change.mutable_set_attributes()->set_inode_id(file.inode_id());
  change.add_required_lock_owners()->set_owner(1);
  EXPECT_TRUE(is_ok(mutate(change)));
  EXPECT_TRUE(is_error(mutate(change, kClientId + 1), ErrorCode::kLockLost));

  get_partition().apply_command(encode_fence_command(3), {});
  EXPECT_TRUE(
      is_error(apply_mutation(add_session(change, kClientId, 9, 9, 3)), ErrorCode::kLockLost));
}

TEST_F(SessionTest, FenceSkipsTheGenerationsOfTheDiscardedState) {
  const proto::MutationRequest recreate =
      make_create(kRootInodeId, "file", S_IFREG | 0644, proto::EXISTING_FILE_RECREATE);
  get_partition().flush_to_store();
  const MemoryGroupStore backup = store.contents;
  const uint64_t discarded_generation = mutate_inode(recreate).generation();
  store.contents = backup;
  get_partition().handle_snapshot_installed();
  get_partition().apply_command(encode_fence_command(3), {});
  const auto response = apply_mutation(add_session(recreate, 1, 1, 1, 3));
  EXPECT_GT(get_value(response).attributes().generation(), discarded_generation);
}

TEST_F(SessionTest, SnapshotInstallationDropsUnflushedState) {
  get_partition().flush_to_store();
  const MemoryGroupStore snapshot = store.contents;
  get_value(apply_mutation(make_numbered_append(1)));
  store.contents = snapshot;
  get_partition().handle_snapshot_installed();
  get_partition().flush_to_store();
  EXPECT_EQ(get_file_size(), 0);
  EXPECT_EQ(store.contents.get_records(), snapshot.get_records());
}

}  // namespace
}  // namespace quorumfs
