#include <gmock/gmock.h>

#include "test_partition.h"

namespace quorumfs {
namespace {

using FileTest = PartitionTest;

proto::MutationRequest make_set_attribute(InodeId inode_id, const std::string& name,
                                          const std::optional<std::string>& value) {
  proto::MutationRequest request;
  request.mutable_set_extended_attribute()->set_inode_id(inode_id);
  request.mutable_set_extended_attribute()->set_name(name);
  if (value) request.mutable_set_extended_attribute()->set_value(*value);
  return request;
}

TEST_F(FileTest, WriteOfSeveralExtentsBeyondTheEndLeavesAHole) {
  proto::MutationRequest write = make_write(file, 1000, make_extent(10));
  *write.mutable_commit_write()->add_extents() = make_extent(20, 500);
  EXPECT_EQ(get_value(mutate(write)).size(), 1030);
  const proto::ExtentPage page = get_value(read_page(make_extent_query(file)));
  ASSERT_EQ(page.extents_size(), 2);
  EXPECT_EQ(page.extents(0).file_offset(), 1000);
  EXPECT_EQ(page.extents(1).file_offset(), 1010);
  EXPECT_EQ(page.extents(1).fragment_offset(), 500);
  EXPECT_EQ(page.attributes().allocated_bytes(), 30);
  EXPECT_EQ(page.attributes().mtime_ns(), time_ns);
}

TEST_F(FileTest, ConditionalWriteAppliesOnlyOverTheExpectedExtents) {
  const auto write_conditionally = [&](const std::vector<proto::Extent>& expected_extents) {
    proto::MutationRequest write = make_write(file, 0, make_extent(20, 900));
    write.mutable_commit_write()->set_is_conditional(true);
    write.mutable_commit_write()->mutable_expected_extents()->Add(expected_extents.begin(),
                                                                  expected_extents.end());
    return mutate(write);
  };
  const proto::Extent first_extent = make_extent(10);
  get_value(mutate(make_write(file, 0, first_extent)));
  EXPECT_TRUE(is_error(write_conditionally({first_extent}), ErrorCode::kWouldBlock));
  get_value(mutate(make_write(file, 15, make_extent(10, 500))));
  EXPECT_TRUE(is_error(write_conditionally({first_extent}), ErrorCode::kWouldBlock));
  get_value(mutate(make_truncate(file.inode_id(), 0)));
  get_value(mutate(make_write(file, 20, make_extent(10, 500))));
  EXPECT_TRUE(is_error(write_conditionally({first_extent}), ErrorCode::kWouldBlock));
  get_value(mutate(make_write(file, 0, first_extent)));
  EXPECT_TRUE(is_error(write_conditionally({}), ErrorCode::kWouldBlock));
  EXPECT_TRUE(is_error(write_conditionally({make_extent(10, 700)}), ErrorCode::kWouldBlock));
  EXPECT_TRUE(is_ok(write_conditionally({first_extent})));
}

TEST_F(FileTest, ExtentKeepsEveryFieldAtItsLimit) {
  proto::Extent extent = make_extent(3, (1 << 30) - (1 << 20), UINT64_MAX, kMaxFileSize - 3);
  extent.set_stripe_length(4 << 20);
  extent.set_stripe_data_offset((4 << 20) - 3);
  get_value(mutate(make_write(file, extent.file_offset(), extent)));
  EXPECT_EQ(get_value(read_page(make_extent_query(file))).extents(0).DebugString(),
            extent.DebugString());
  EXPECT_TRUE(is_error(mutate(make_append(file, make_extent(1))), ErrorCode::kFileTooLarge));
}

TEST_F(FileTest, KnownVersionSuppressesExtentsUntilTheFileChanges) {
  proto::ReadExtentsRequest query = make_extent_query(file);
  query.mutable_queries(0)->set_known_version(
      get_value(mutate(make_append(file, make_extent(10)))).version());
  EXPECT_TRUE(get_value(read_page(query)).is_unchanged());
  get_value(mutate(make_truncate(file.inode_id(), 20)));
  EXPECT_FALSE(get_value(read_page(query)).is_unchanged());
}

TEST_F(FileTest, TruncatingOpenKeepsTheGenerationAndRecreateEndsIt) {
  const auto open_file = [&](proto::ExistingFileAction action) {
    return mutate_inode(make_create(kRootInodeId, "file", S_IFREG | 0600, action));
  };
  get_value(mutate(make_append(file, make_extent(10))));
  EXPECT_EQ(open_file(proto::EXISTING_FILE_OPEN).size(), 10);
  EXPECT_EQ(open_file(proto::EXISTING_FILE_TRUNCATE).size(), 0);
  EXPECT_TRUE(is_ok(mutate(make_append(file, make_extent(10)))));

  const proto::InodeAttributes recreated = open_file(proto::EXISTING_FILE_RECREATE);
  EXPECT_EQ(recreated.inode_id(), file.inode_id());
  EXPECT_TRUE(is_error(mutate(make_append(file, make_extent(10))), ErrorCode::kFileGone));
  delete_unclaimed_files();
  EXPECT_TRUE(is_error(read_page(make_extent_query(file)), ErrorCode::kFileGone));
  EXPECT_EQ(get_value(mutate(make_append(recreated, make_extent(10)))).offset(), 0);
}

TEST_F(FileTest, OnlyAllocatedIdsAndEndedGenerationsAreKnownGone) {
  const InodeTable& inodes = get_tables().inodes;
  EXPECT_FALSE(inodes.is_known_gone({file.inode_id(), 1}));
  EXPECT_FALSE(inodes.is_known_gone({file.inode_id(), 2}));
  EXPECT_FALSE(inodes.is_known_gone({file.inode_id() + make_inode_id(0, 1), 1}));
  EXPECT_FALSE(inodes.is_known_gone({make_inode_id(1, 1), 1}));
  get_value(mutate(make_remove(kRootInodeId, "file")));
  EXPECT_TRUE(inodes.is_known_gone({file.inode_id(), 1}));
}

TEST_F(FileTest, ReplacedFileIsReadableButNotWritableUntilItsRetentionEnds) {
  get_value(mutate(make_append(file, make_extent(10))));
  get_value(mutate(make_create(kRootInodeId, "new")));
  get_value(mutate(make_rename(kRootInodeId, "new", kRootInodeId, "file")));
  const int64_t replacement_time_ns = time_ns;
  EXPECT_TRUE(is_error(mutate(make_append(file, make_extent(1))), ErrorCode::kFileGone));
  EXPECT_TRUE(is_error(mutate(make_truncate(file.inode_id(), 0)), ErrorCode::kFileGone));
  EXPECT_TRUE(
      is_error(mutate(make_link(kRootInodeId, "a", file.inode_id())), ErrorCode::kNotFound));

  proto::PartitionCommand expiry;
  expiry.set_delete_retained_before_ns(replacement_time_ns);
  get_value(apply(expiry));
  EXPECT_EQ(get_value(read_page(make_extent_query(file))).extents_size(), 1);
  expiry.set_delete_retained_before_ns(replacement_time_ns + 1);
  get_value(apply(expiry));
  EXPECT_TRUE(is_error(read_page(make_extent_query(file)), ErrorCode::kFileGone));
  EXPECT_EQ(get_statistics().extent_count(), 0);
  EXPECT_EQ(get_statistics().file_count(), 1);
}

TEST_F(FileTest, SetAttributesChangesOnlyTheGivenFields) {
  proto::MutationRequest request = make_chmod(file.inode_id(), S_IFDIR | 06755);
  request.mutable_set_attributes()->set_gid(5);
  request.mutable_set_attributes()->set_atime_ns(-3);
  const proto::InodeAttributes changed = mutate_inode(request);
  EXPECT_EQ(changed.mode(), S_IFREG | 06755);
  EXPECT_EQ(changed.gid(), 5);
  EXPECT_EQ(changed.atime_ns(), -3);
  EXPECT_EQ(changed.mtime_ns(), file.mtime_ns());
  EXPECT_EQ(changed.ctime_ns(), time_ns);

  proto::MutationRequest write = make_append(file, make_extent(1));
  write.mutable_commit_write()->set_clears_set_id_bits(true);
  get_value(mutate(write));
  EXPECT_EQ(get_inode(file.inode_id()).mode(), S_IFREG | 0755);
}

TEST_F(FileTest, SetAttributesFailsIfTheRequiredOwnerOrGroupDiffers) {
  proto::MutationRequest request = make_chmod(file.inode_id(), 06777);
  proto::SetAttributes& change = *request.mutable_set_attributes();
  change.set_required_uid(file.uid() + 1);
  EXPECT_TRUE(is_error(mutate(request), ErrorCode::kNotPermitted));
  change.set_required_uid(file.uid());
  change.set_required_gid(file.gid() + 1);
  EXPECT_TRUE(is_error(mutate(request), ErrorCode::kNotPermitted));
  EXPECT_EQ(get_inode(file.inode_id()).mode(), file.mode());
  change.set_required_gid(file.gid());
  EXPECT_EQ(mutate_inode(request).mode(), S_IFREG | 06777);
}

TEST_F(FileTest, ChangeThatLowersTheCtimeRaisesTheVersionFromFeatureVersion3) {
  const auto change_mode = [&](int64_t clock_step_ns) {
    time_ns += clock_step_ns;
    return mutate_inode(make_chmod(file.inode_id(), 0600)).version();
  };
  EXPECT_EQ(change_mode(-100), file.version());
  proto::PartitionCommand finalization;
  finalization.set_raise_format_version(kCorrectionsFeature.version);
  get_value(apply(finalization));
  EXPECT_EQ(change_mode(100), file.version());
  EXPECT_EQ(change_mode(-100), file.version() + 1);
}

TEST_F(FileTest, AllocateExtendsTheFileOrPunchesAHole) {
  get_value(mutate(make_append(file, make_extent(100))));
  proto::MutationRequest request;
  proto::AllocateRange& allocate = *request.mutable_allocate_range();
  allocate.set_inode_id(file.inode_id());
  allocate.set_offset(40);
  allocate.set_length(160);
  EXPECT_EQ(mutate_inode(request).size(), 200);
  EXPECT_EQ(get_inode(file.inode_id()).allocated_bytes(), 100);
  allocate.set_length(1000);
  allocate.set_keeps_size(true);
  allocate.set_clears_range(true);
  EXPECT_EQ(mutate_inode(request).size(), 200);
  EXPECT_EQ(get_inode(file.inode_id()).allocated_bytes(), 40);
}

TEST_F(FileTest, ExtendedAttributesFollowTheFlagsAndDieWithTheInode) {
  proto::MutationRequest request = make_set_attribute(file.inode_id(), "user.a", "");
  request.mutable_set_extended_attribute()->set_must_replace(true);
  EXPECT_TRUE(is_error(mutate(request), ErrorCode::kNoAttribute));
  request.mutable_set_extended_attribute()->set_must_replace(false);
  request.mutable_set_extended_attribute()->set_must_create(true);
  get_value(mutate(request));
  EXPECT_TRUE(is_error(mutate(request), ErrorCode::kAlreadyExists));
  get_value(mutate(make_set_attribute(file.inode_id(), "user.b", "value")));

  proto::GetExtendedAttributesRequest query;
  query.set_inode_id(file.inode_id());
  EXPECT_THAT(get_value(get_extended_attributes(get_tables(), query)).names(),
              testing::ElementsAre("user.a", "user.b"));
  query.set_name("user.b");
  EXPECT_EQ(get_value(get_extended_attributes(get_tables(), query)).value(), "value");
  get_value(mutate(make_set_attribute(file.inode_id(), "user.b", std::nullopt)));
  EXPECT_TRUE(is_error(get_extended_attributes(get_tables(), query), ErrorCode::kNoAttribute));
  get_value(mutate(make_remove(kRootInodeId, "file")));
  delete_unclaimed_files();
  EXPECT_EQ(store.count_keys(keys::kExtendedAttributeTag), 0);
}

TEST_F(FileTest, ExtendedAttributesAreLimitedPerInode) {
  const std::string value(kMaxExtendedAttributeLength, 'v');
  for (size_t i = 0; i < kMaxExtendedAttributeBytes / value.size(); ++i) {
    get_value(mutate(make_set_attribute(file.inode_id(), std::to_string(i), value)));
  }
  EXPECT_TRUE(is_ok(mutate(make_set_attribute(file.inode_id(), "0", value))));
  EXPECT_TRUE(is_error(mutate(make_set_attribute(file.inode_id(), "a", "v")), ErrorCode::kNoSpace));
  EXPECT_TRUE(is_error(mutate(make_set_attribute(file.inode_id(), "0", value + "v")),
                       ErrorCode::kTooLarge));
}

TEST_F(FileTest, ByteRangeLocksConflictSplitAndSurviveARestart) {
  constexpr uint64_t kOtherClientId = 8;
  const auto try_lock = [&](proto::LockType type, uint64_t begin, uint64_t end) {
    return mutate(make_lock(file.inode_id(), type, begin, end), kOtherClientId).has_value();
  };
  get_value(mutate(make_lock(file.inode_id(), proto::LOCK_TYPE_EXCLUSIVE, 0, 100)));
  get_value(mutate(make_lock(file.inode_id(), proto::LOCK_TYPE_SHARED, 20, 40)));
  get_value(mutate(make_lock(file.inode_id(), proto::LOCK_TYPE_UNLOCKED, 60, 80)));
  restart();
  EXPECT_FALSE(try_lock(proto::LOCK_TYPE_SHARED, 19, 21));
  EXPECT_FALSE(try_lock(proto::LOCK_TYPE_SHARED, 39, 41));
  EXPECT_FALSE(try_lock(proto::LOCK_TYPE_EXCLUSIVE, 20, 40));
  EXPECT_TRUE(try_lock(proto::LOCK_TYPE_SHARED, 20, 40));
  EXPECT_TRUE(try_lock(proto::LOCK_TYPE_EXCLUSIVE, 60, 80));
  EXPECT_FALSE(try_lock(proto::LOCK_TYPE_SHARED, 99, 101));

  proto::MutationRequest flock = make_lock(file.inode_id(), proto::LOCK_TYPE_EXCLUSIVE);
  flock.mutable_set_file_lock()->mutable_lock()->set_is_flock(true);
  EXPECT_TRUE(is_ok(mutate(flock, kOtherClientId)));

  proto::PartitionCommand release;
  release.set_release_locks_client_id(kClientId);
  get_value(apply(release));
  EXPECT_TRUE(try_lock(proto::LOCK_TYPE_EXCLUSIVE, 0, 200));
  get_value(mutate(make_remove(kRootInodeId, "file")));
  // Below kCorrectionsFeature, this command also deletes a file that has locks.
  proto::PartitionCommand deletion;
  deletion.mutable_delete_unclaimed_files()->add_inode_ids(file.inode_id());
  get_value(apply(deletion));
  EXPECT_TRUE(get_tables().file_locks.get_holders().empty());
  EXPECT_EQ(store.count_keys(keys::kFileLocksTag) + store.count_keys(keys::kLockHolderTag), 0);
}

TEST_F(FileTest, MalformedWritesAreRefused) {
  proto::Extent beyond_stripe = make_extent(10);
  beyond_stripe.set_stripe_data_offset(UINT32_MAX);
  for (const proto::Extent& extent :
       {make_extent(0), make_extent((4 << 20) + 1), make_extent(10, 1 << 30),
        make_extent(10, UINT64_MAX), beyond_stripe}) {
    EXPECT_TRUE(is_error(mutate(make_append(file, extent)), ErrorCode::kInvalidArgument));
  }
  proto::MutationRequest too_long = make_append(file, make_extent(1));
  for (int i = 0; i < 16; ++i)
    *too_long.mutable_commit_write()->add_extents() = make_extent(4 << 20);
  EXPECT_TRUE(is_error(mutate(too_long), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(
      is_error(mutate(make_write(file, UINT64_MAX, make_extent(2))), ErrorCode::kFileTooLarge));
  EXPECT_TRUE(is_error(mutate(make_append(get_inode(kRootInodeId), make_extent(1))),
                       ErrorCode::kIsDirectory));
  EXPECT_TRUE(is_error(mutate({}), ErrorCode::kInvalidArgument));
}

TEST_F(FileTest, FormatVersionStartsAtOneAndRisesOnlyByItsCommand) {
  constexpr Feature kFeature{"the test", 2};
  EXPECT_TRUE(is_error(get_tables().check_feature(kFeature), ErrorCode::kNotSupported));
  restart();
  Partition old_partition(0, store, /*max_version=*/1);
  proto::PartitionCommand command;
  command.set_raise_format_version(2);
  EXPECT_EXIT(old_partition.apply_command(encode_partition_command(command), {}),
              testing::ExitedWithCode(1), "format version 2, and this program supports");
  get_value(apply(command));
  command.set_raise_format_version(1);
  get_value(apply(command));
  restart();
  EXPECT_TRUE(is_ok(get_tables().check_feature(kFeature)));
  EXPECT_EXIT(old_partition.handle_snapshot_installed(), testing::ExitedWithCode(1),
              "format version 2");
}

TEST_F(FileTest, UnknownFormatsStopTheProcessWithAMessage) {
  EXPECT_EXIT(get_partition().apply_command("\x09", {}), testing::ExitedWithCode(1),
              "command at log_index=0 is unknown");
  proto::PartitionHeader header;
  header.set_format_version(99);
  store.put_record(keys::FixedKey(keys::kHeaderTag), header);
  EXPECT_EXIT(Partition(0, store), testing::ExitedWithCode(1),
              "format version 99, and this program supports");
}

}  // namespace
}  // namespace quorumfs
