#include "node/node_identity.h"

#include <gmock/gmock.h>

#include "common/checksum.h"
#include "common/key_encoding.h"
#include "node/record_file.h"
#include "simulation/simulator.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class NodeIdentityTest : public testing::Test {
 protected:
  Result<NodeIdentity> open_disks(const std::vector<Disk*>& disks, const std::string& name = "a") {
    std::vector<NodeDisk> node_disks;
    node_disks.reserve(disks.size());
    for (Disk* disk : disks) node_disks.push_back({disk});
    return establish_identity(host_, node_disks, name);
  }

  static void flip_identity_byte(Disk& disk, size_t offset) {
    std::string contents = get_value(disk.read_whole_file("identity"));
    contents[offset] ^= 2;
    get_value(disk.replace_file("identity", contents));
  }

  Simulator simulator_{1};
  SimulatedHost& host_ = simulator_.get_host("node");
  SimulatedDisk& first_ = host_.get_disk(0);
  SimulatedDisk& second_ = host_.get_disk(1);
};

TEST_F(NodeIdentityTest, IdSurvivesPowerLossAndAnEmptyDiskIsANewNode) {
  const NodeId node_id = get_value(open_disks({&first_})).node_id;
  first_.lose_power();
  EXPECT_EQ(get_value(open_disks({&first_})).node_id, node_id);
  first_.erase_contents();
  EXPECT_NE(get_value(open_disks({&first_})).node_id, node_id);
}

TEST_F(NodeIdentityTest, ReplacedDiskTakesTheIdOfTheOthers) {
  const NodeId node_id = get_value(open_disks({&first_, &second_})).node_id;
  first_.erase_contents();
  EXPECT_EQ(get_value(open_disks({&first_, &second_})).node_id, node_id);
  EXPECT_EQ(get_value(open_disks({&first_})).node_id, node_id);
}

TEST_F(NodeIdentityTest, DiskOfAnotherClusterOrNodeIsRefused) {
  get_value(open_disks({&first_}));
  EXPECT_THAT(open_disks({&first_}, "b").error().message,
              HasSubstr("belongs to the cluster \"a\""));
  get_value(open_disks({&second_}));
  EXPECT_THAT(open_disks({&first_, &second_}).error().message, HasSubstr("belongs to node"));
}

TEST_F(NodeIdentityTest, UnknownFormatIsRefusedEvenWithAnotherGoodDisk) {
  get_value(open_disks({&first_, &second_}));
  const uint32_t version = 99;
  get_value(second_.replace_file("identity", encode_key(std::string_view("QFSR"), version,
                                                        compute_crc32c(encode_key(version)))));
  EXPECT_TRUE(is_error(open_disks({&first_, &second_}), ErrorCode::kUnsupportedVersion));
}

TEST_F(NodeIdentityTest, DamagedVersionFieldFailsOnlyItsDisk) {
  get_value(open_disks({&first_, &second_}));
  flip_identity_byte(second_, 6);
  EXPECT_THAT(get_value(open_disks({&first_, &second_})).disks, ElementsAre(&first_));
}

TEST_F(NodeIdentityTest, EmptyDirectoryInPlaceOfADiskIsNoticed) {
  EXPECT_FALSE(get_value(open_disks({&first_})).has_replaced_disk);
  EXPECT_FALSE(get_value(open_disks({&first_, &second_})).has_replaced_disk);
  EXPECT_FALSE(get_value(open_disks({&first_, nullptr})).has_replaced_disk);
  second_.erase_contents();
  EXPECT_TRUE(get_value(open_disks({&first_, &second_})).has_replaced_disk);
  const NodeIdentity identity = get_value(open_disks({&first_, &second_}));
  EXPECT_TRUE(identity.has_replaced_disk);
  for (size_t i = 0; i < identity.disks.size(); ++i) {
    get_value(write_record_file(*identity.disks[i], kIdentityPath, identity.disk_identities[i]));
  }
  EXPECT_FALSE(get_value(open_disks({&first_, &second_})).has_replaced_disk);
}

TEST_F(NodeIdentityTest, MountPointWithoutItsDiskIsNotFormatted) {
  std::vector<NodeDisk> disks{{&first_, "first"}, {&second_, "second", {}, true}};
  get_value(establish_identity(host_, disks, "a"));
  second_.erase_contents();
  disks[1].is_mount_point = false;
  for (int start = 0; start < 2; ++start) {
    EXPECT_THAT(get_value(establish_identity(host_, disks, "a")).disks, ElementsAre(&first_));
  }
  disks[1].is_mount_point = true;
  EXPECT_EQ(get_value(establish_identity(host_, disks, "a")).disks.size(), 2);
}

TEST_F(NodeIdentityTest, ReplicasAreNotCreatedWhileTheirDiskMayBeAbsent) {
  get_value(open_disks({&first_, &second_}));
  get_value(first_.create_directory("replication"));
  EXPECT_TRUE(get_value(open_disks({nullptr, &second_})).may_lack_replica_disk);
  EXPECT_FALSE(get_value(open_disks({&first_, nullptr})).may_lack_replica_disk);
  first_.erase_contents();
  EXPECT_FALSE(get_value(open_disks({&first_, &second_})).may_lack_replica_disk);
}

TEST_F(NodeIdentityTest, UnusedReplicasOfAnEarlierReleaseAreNeverSelected) {
  get_value(open_disks({&first_, &second_}));
  for (Disk* disk : {&first_, &second_}) get_value(disk->create_directory("replication"));
  get_value(open_disks({&first_, &second_}));
  second_.lose_power();
  EXPECT_THAT(get_value(open_disks({&second_, &first_})).disks, ElementsAre(&first_, &second_));
  EXPECT_TRUE(get_value(open_disks({nullptr, &second_})).may_lack_replica_disk);
}

TEST_F(NodeIdentityTest, DamagedDiskIsLeftOutAndNeverReformatted) {
  get_value(open_disks({&first_, &second_}));
  flip_identity_byte(first_, 14);
  EXPECT_THAT(get_value(open_disks({&first_, &second_})).disks, ElementsAre(&second_));
  EXPECT_TRUE(is_error(open_disks({&first_}), ErrorCode::kCorruption));
  second_.erase_contents();
  EXPECT_TRUE(is_error(open_disks({&first_, &second_}), ErrorCode::kCorruption));
}

TEST_F(NodeIdentityTest, DataWithoutAnIdentityIsRefused) {
  get_value(first_.create_directory("storage"));
  EXPECT_TRUE(is_error(open_disks({&first_}), ErrorCode::kCorruption));
}

TEST_F(NodeIdentityTest, ReplicasStayOnTheirDiskWhenTheOrderChanges) {
  get_value(open_disks({&first_, &second_}));
  get_value(first_.create_directory("replication"));
  EXPECT_THAT(get_value(open_disks({&second_, &first_})).disks, ElementsAre(&first_, &second_));
}

}  // namespace
}  // namespace quorumfs
