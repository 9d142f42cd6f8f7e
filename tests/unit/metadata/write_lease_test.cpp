#include "common/stripe_geometry.h"
#include "metadata/operations/operation.h"
#include "metadata/operations/reclamation_operations.h"
#include "unit/metadata/test_partition.h"

namespace quorumfs {
namespace {

// Replays the log entries of version 0.5.0. Every write has 10 bytes.
class WriteLeaseTableTest : public PartitionTest {
 protected:
  static constexpr uint64_t kLeaseId = 99;

  proto::MutationRequest make_lease_request() const {
    proto::MutationRequest request = make_append(file, make_extent(10));
    proto::WriteLease& lease = *request.mutable_requested_lease();
    lease.set_lease_id(kLeaseId);
    proto::LeasedSegment& segment = *lease.add_segments();
    segment.set_segment_id(kTestSegmentId);
    segment.mutable_node_ids()->Resize(kShardCount, 1);
    return request;
  }

  // Skips the validation. Returns whether the partition has a lease afterwards.
  bool replay_mutation(const proto::MutationRequest& request) {
    proto::PartitionCommand command;
    ++replayed_count;
    *command.mutable_mutation() = add_session(request, 77, replayed_count, replayed_count);
    get_value(apply<proto::MutationResponse>(command));
    return !get_tables().write_leases.get_leases().empty();
  }

  bool request_lease() { return replay_mutation(make_lease_request()); }

  // Returns the size of the file.
  uint64_t commit_writes(uint64_t write_count, bool ends_lease) {
    proto::PartitionCommand command;
    proto::CommitLeasedWritesRequest& request = *command.mutable_commit_leased_writes();
    request.set_inode_id(file.inode_id());
    request.set_lease_id(kLeaseId);
    request.set_ends_lease(ends_lease);
    for (uint64_t i = 1; i <= write_count; ++i) {
      *request.add_extents() = make_extent(10, 100 * i, kTestSegmentId, 10 * i);
    }
    get_value(apply(command));
    return get_size();
  }

  // The renewal names only `segment_id`. With `has_write`, it commits a write in it instead.
  void renew_lease(uint64_t sequence, SegmentId segment_id, bool has_write = false) {
    proto::PartitionCommand command;
    proto::CommitLeasedWritesRequest& request = *command.mutable_commit_leased_writes();
    request.set_inode_id(file.inode_id());
    request.set_lease_id(kLeaseId);
    request.set_renewal_sequence(sequence);
    if (has_write) {
      *request.add_extents() = make_extent(10, 0, segment_id, get_size());
    } else {
      request.add_segments()->set_segment_id(segment_id);
    }
    get_value(apply(command));
  }

  SegmentId get_leased_segment_id() {
    return get_tables().write_leases.find_lease(file.inode_id())->lease().segments(0).segment_id();
  }

  uint64_t get_size() const { return get_inode(file.inode_id()).size(); }

  uint64_t replayed_count = 0;
};

TEST_F(WriteLeaseTableTest, RepeatedBatchesApplyEachWriteOnce) {
  ASSERT_TRUE(request_lease());
  for (const uint64_t write_count : {2, 3, 2}) {
    commit_writes(write_count, /*ends_lease=*/false);
    restart();
  }
  EXPECT_EQ(get_size(), 40);
  EXPECT_EQ(get_inode(file.inode_id()).version(), file.version() + 4);
}

TEST_F(WriteLeaseTableTest, MutationsConflictWithoutAStoredResultUntilTheLeaseEnds) {
  ASSERT_TRUE(request_lease());
  restart();
  const std::vector requests{
      make_append(file, make_extent(10)),
      make_truncate(file.inode_id(), 0),
      make_chmod(file.inode_id(), 0600),
      make_lock(file.inode_id(), proto::LOCK_TYPE_SHARED),
      make_create(kRootInodeId, "file", S_IFREG, proto::EXISTING_FILE_RECREATE),
      make_link(kRootInodeId, "link", file.inode_id()),
      make_rename(kRootInodeId, "file", kRootInodeId, "link"),
      make_remove(kRootInodeId, "file")};
  for (size_t i = 0; i < requests.size(); ++i) {
    EXPECT_TRUE(
        is_error(apply_mutation(add_session(requests[i], 8, i + 1, 1)), ErrorCode::kConflict))
        << i;
  }
  commit_writes(1, /*ends_lease=*/true);
  for (size_t i = 0; i < requests.size(); ++i) {
    EXPECT_TRUE(is_ok(apply_mutation(add_session(requests[i], 8, i + 1, 1)))) << i;
  }
}

TEST_F(WriteLeaseTableTest, RevokedLeaseAcceptsOnlyItsFirstSettlement) {
  ASSERT_TRUE(request_lease());
  proto::PartitionCommand command;
  command.mutable_revoke_write_lease()->set_inode_id(file.inode_id());
  command.mutable_revoke_write_lease()->set_lease_id(kLeaseId);
  get_value(apply(command));
  restart();
  EXPECT_EQ(commit_writes(3, /*ends_lease=*/false), 10);
  EXPECT_EQ(commit_writes(1, /*ends_lease=*/true), 20);
  get_value(mutate(make_append(file, make_extent(10))));
  restart();
  EXPECT_EQ(commit_writes(3, /*ends_lease=*/true), 30);
}

TEST_F(WriteLeaseTableTest, RecordOfAnEndedLeaseBlocksNothingAndIsErasedWithSessions) {
  proto::WriteLeaseRecord record;
  record.set_inode_id(file.inode_id());
  record.mutable_lease()->set_lease_id(kLeaseId);
  record.set_final_size(0);
  store.put_record(keys::FixedKey(keys::kWriteLeaseTag, file.inode_id(), kLeaseId), record);
  restart();
  get_value(mutate(make_append(file, make_extent(10))));
  proto::PartitionCommand command;
  command.mutable_expire_sessions()->set_watermark(2);
  get_value(apply(command));
  EXPECT_EQ(store.count_keys(keys::kWriteLeaseTag), 0);
}

TEST_F(WriteLeaseTableTest, LeaseKeepsTheEpochOfItsSegmentOpen) {
  ASSERT_TRUE(request_lease());
  proto::PartitionCommand command;
  command.set_raise_commit_watermark(5);
  EXPECT_EQ(get_value(apply<proto::PartitionStatistics>(command)).commit_watermark(), 5);
  EXPECT_EQ(get_live_ranges(get_tables(), {}).commit_watermark(),
            get_segment_epoch(kTestSegmentId));
  EXPECT_EQ(commit_writes(1, /*ends_lease=*/true), 20);
  EXPECT_EQ(get_live_ranges(get_tables(), {}).commit_watermark(), 5);

  proto::MutationRequest request = make_lease_request();
  request.mutable_commit_write()->mutable_extents(0)->set_segment_id(make_segment_id(0, 5, 1));
  EXPECT_FALSE(replay_mutation(request));
}

TEST_F(WriteLeaseTableTest, DelayedRenewalDoesNotReplaceTheSegmentsOfALaterOne) {
  ASSERT_TRUE(request_lease());
  renew_lease(2, kTestSegmentId + 2);
  restart();
  renew_lease(1, kTestSegmentId + 1);
  renew_lease(2, kTestSegmentId + 2);
  EXPECT_EQ(get_leased_segment_id(), kTestSegmentId + 2);
}

TEST_F(WriteLeaseTableTest, RenewalAddsNoReferenceToAClosedSegment) {
  ASSERT_TRUE(request_lease());
  proto::PartitionCommand command;
  command.set_raise_commit_watermark(5);
  get_value(apply<proto::PartitionStatistics>(command));
  renew_lease(1, kTestSegmentId + 1);
  renew_lease(2, kTestSegmentId + 1, /*has_write=*/true);
  EXPECT_EQ(get_leased_segment_id(), kTestSegmentId);
  EXPECT_EQ(get_size(), 10);
}

TEST_F(WriteLeaseTableTest, OnlyANewRegularFileGetsALeaseAtItsCreation) {
  const auto create_with_lease = [&](proto::MutationRequest request) {
    request.mutable_requested_lease()->set_lease_id(kLeaseId);
    return replay_mutation(request);
  };
  EXPECT_FALSE(
      create_with_lease(make_create(kRootInodeId, "file", S_IFREG, proto::EXISTING_FILE_OPEN)));
  EXPECT_FALSE(create_with_lease(make_create(kRootInodeId, "fifo", S_IFIFO)));
  EXPECT_TRUE(create_with_lease(make_create(kRootInodeId, "new", S_IFREG)));
  EXPECT_EQ(store.count_keys(keys::kWriteLeaseTag), 1);
}

TEST_F(WriteLeaseTableTest, RestoreDiscardsLeases) {
  ASSERT_TRUE(request_lease());
  proto::PartitionCommand command;
  command.set_fence_epoch(5);
  command.set_discards_write_leases(true);
  get_value(apply(command));
  EXPECT_EQ(commit_writes(1, /*ends_lease=*/false), 10);
  EXPECT_EQ(store.count_keys(keys::kWriteLeaseTag), 0);
}

TEST_F(WriteLeaseTableTest, FileWithLockOrSetIdBitGetsNoLease) {
  get_value(mutate(make_lock(file.inode_id(), proto::LOCK_TYPE_SHARED)));
  EXPECT_FALSE(request_lease());
  get_value(mutate(make_lock(file.inode_id(), proto::LOCK_TYPE_UNLOCKED)));
  get_value(mutate(make_chmod(file.inode_id(), 04755)));
  EXPECT_FALSE(request_lease());
  get_value(mutate(make_chmod(file.inode_id(), 0755)));
  EXPECT_TRUE(request_lease());
}

TEST_F(WriteLeaseTableTest, FileInAPreparedTransactionGetsNoLease) {
  proto::PartitionCommand command;
  proto::PrepareBranchRequest& request = *command.mutable_prepare_branch();
  request.mutable_header()->set_coordinator_id(1);
  request.mutable_header()->set_branch_id(1);
  *request.mutable_transaction()->mutable_request() = make_remove(make_inode_id(1, 2), "link");
  request.mutable_transaction()->add_steps()->mutable_old_entry()->set_inode_id(file.inode_id());
  get_value(apply<proto::BranchResponse>(command));
  EXPECT_FALSE(request_lease());
}

TEST_F(WriteLeaseTableTest, NewRequestForALeaseIsInvalid) {
  proto::MutationRequest request = add_session(make_lease_request(), kClientId, 1, 1);
  EXPECT_TRUE(is_error(validate_mutation(request, 0, 1), ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace quorumfs
