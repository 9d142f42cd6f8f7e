#include "unit/metadata/test_partition.h"

namespace quorumfs {
namespace {

class VolumePartitionTest : public PartitionTest {
 protected:
  void activate_volumes() {
    proto::PartitionCommand command;
    command.set_raise_format_version(kVolumesFeature.version);
    get_value(apply(command));
  }

  Result<proto::MutationResponse> create_volume(const std::string& name) {
    proto::MutationRequest request = make_create(kRootInodeId, name);
    request.mutable_create_inode()->set_mode(S_IFDIR);
    request.mutable_create_inode()->set_creates_volume(true);
    return mutate(request);
  }

  Result<proto::MutationResponse> set_user_limit(uint32_t uid, uint64_t byte_limit) {
    proto::MutationRequest request;
    request.mutable_set_quota()->set_uid(uid);
    request.mutable_set_quota()->mutable_limits()->set_byte_count(byte_limit);
    return mutate(request);
  }
};

TEST_F(VolumePartitionTest, ChangesOnBothSidesOfTheCursorAreCountedOnce) {
  for (int index = 0; index < 2000; ++index)
    mutate_inode(make_create(kRootInodeId, std::to_string(index)));
  EXPECT_TRUE(is_error(create_volume("show"), ErrorCode::kNotSupported));
  restart();
  EXPECT_EQ(store.count_keys(keys::kUsageTag), 0);

  activate_volumes();
  EXPECT_TRUE(is_error(get_tables().usage.get_usage({}), ErrorCode::kBusy));
  proto::PartitionCommand count_command;
  count_command.mutable_count_usage();
  for (int index = 0; !get_tables().usage.is_complete(); ++index) {
    for (const std::string& name : {std::to_string(index), std::to_string(1999 - index)}) {
      mutate_inode(make_remove(kRootInodeId, name));
      mutate_inode(make_create(kRootInodeId, name));
    }
    restart();
    get_value(apply(count_command));
  }
  EXPECT_EQ(get_value(get_tables().usage.get_usage({})).rows(0).inode_count(), 2002);
}

TEST_F(VolumePartitionTest, CatalogRefusesVolumesBeyondItsLimit) {
  activate_volumes();
  for (size_t index = 0; index < kMaxVolumeCount; ++index)
    get_value(create_volume(std::to_string(index)));
  restart();
  EXPECT_TRUE(is_error(create_volume("last"), ErrorCode::kNoSpace));
  EXPECT_EQ(get_statistics().directory_count(), kMaxVolumeCount + 1);
}

TEST_F(VolumePartitionTest, FullCatalogAcceptsOnlyChangesOfExistingLimits) {
  activate_volumes();
  proto::VolumeRecord record;
  for (uint32_t uid = 1; uid <= kMaxQuotaCount; ++uid) {
    proto::UserLimits& user = *record.add_user_limits();
    user.set_uid(uid);
    user.mutable_limits()->set_byte_count(1);
  }
  store.put_record(keys::FixedKey(keys::kCatalogTag, kRootVolumeId), record);
  restart();
  EXPECT_TRUE(is_error(set_user_limit(0, 1), ErrorCode::kNoSpace));
  EXPECT_TRUE(is_ok(set_user_limit(5, 2)));
  EXPECT_TRUE(is_ok(set_user_limit(5, kNoQuotaLimit)));
  EXPECT_TRUE(is_ok(set_user_limit(0, 1)));
}

}  // namespace
}  // namespace quorumfs
