#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>

#include "common/posix_acl.h"
#include "simulation/volumes/volume_fixture.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

std::string encode_acl(const std::vector<posix_acl_xattr_entry>& entries) {
  std::string acl{POSIX_ACL_XATTR_VERSION, 0, 0, 0};
  for (const auto& entry : entries) acl.append(reinterpret_cast<const char*>(&entry), sizeof entry);
  return acl;
}

std::string make_acl(uint32_t uid, uint32_t mode) {
  const auto get_bits = [&](int shift) { return static_cast<uint16_t>(mode >> shift & 7); };
  return encode_acl({{ACL_USER_OBJ, get_bits(6), 0},
                     {ACL_USER, 7, uid},
                     {ACL_GROUP_OBJ, 1, 0},
                     {ACL_MASK, get_bits(3), 0},
                     {ACL_OTHER, get_bits(0), 0}});
}

using AclTest = VolumeFixture;

TEST_F(AclTest, MalformedAclsAreRefused) {
  const FileHandle file = add_file("/file");
  const posix_acl_xattr_entry owner{ACL_USER_OBJ, 7, 0};
  const posix_acl_xattr_entry group{ACL_GROUP_OBJ, 7, 0};
  const posix_acl_xattr_entry other{ACL_OTHER, 7, 0};
  for (const std::string& acl :
       {std::string("\2"), make_acl(1, 0700) + "x", make_acl(1, 0700).replace(0, 1, "\3"),
        encode_acl({owner, group}), encode_acl({group, owner, other}),
        encode_acl({owner, owner, group, other}),
        encode_acl({owner, {ACL_USER, 7, 1}, group, other}),
        encode_acl({owner, group, {ACL_OTHER, 8, 0}}),
        encode_acl({owner, group, other, {64, 0, 0}})}) {
    EXPECT_TRUE(is_error(run_task(client->set_extended_attribute(file, kAccessAclName, acl)),
                         ErrorCode::kInvalidArgument));
  }
}

class AclFaultsTest : public testing::WithParamInterface<uint64_t>, public VolumeFixture {
 protected:
  AclFaultsTest() : VolumeFixture(GetParam()) {}

  // Each default ACL names a higher uid than its predecessor.
  Task<void> replace_default_acls() {
    while (!is_finished) {
      const AttributeChanges changes{.default_acl = make_acl(++requested_uid, 0775)};
      if (co_await client->set_attributes({kRootInodeId, 0}, changes))
        acknowledged_uid = requested_uid;
      co_await client->get_runtime().sleep_for(30ms);
    }
  }

  // Most directories are created in another partition than their parent's.
  Task<Result<void>> create_and_check_directory(std::string name) {
    uint32_t uid = acknowledged_uid;
    QFS_CO_ASSIGN_OR_RETURN(
        FileAttributes directory,
        co_await creator->create_directory(kRootInodeId, name, {.mode = 0757, .umask = 077}));
    while (uid < requested_uid && directory.get_default_acl() != make_acl(uid, 0775)) ++uid;
    EXPECT_EQ(directory.get_default_acl(), make_acl(uid, 0775));
    EXPECT_EQ(directory.get_access_acl(), make_acl(uid, 0755));
    EXPECT_EQ(directory.mode, S_IFDIR | 0755U);
    const uint32_t mode = simulator.get_random_engine()() & ACCESSPERMS;
    std::ignore = co_await creator->set_attributes(directory.handle, {.mode = mode});
    QFS_CO_ASSIGN_OR_RETURN(directory, co_await creator->get_attributes(directory.handle));
    EXPECT_EQ(directory.get_access_acl(), make_acl(uid, directory.mode));
    co_return {};
  }

  Task<void> create_directories_until_finished() {
    for (int index = 0; !is_finished; ++index) {
      checked_count += (co_await create_and_check_directory(std::to_string(index))).has_value();
      co_await creator->get_runtime().sleep_for(20ms);
    }
  }

  const std::unique_ptr<Client> creator = cluster.connect_client("creator");
  uint32_t requested_uid = 0;
  uint32_t acknowledged_uid = 0;
  int checked_count = 0;
  bool is_finished = false;
};

INSTANTIATE_TEST_SUITE_P(Seed, AclFaultsTest, testing::ValuesIn(get_test_seeds(2)),
                         testing::PrintToStringParamName());

TEST_P(AclFaultsTest, DirectoriesInheritACurrentDefaultAclDuringFailovers) {
  TaskScope replacement_task(client->get_runtime());
  replacement_task.spawn(replace_default_acls());
  while (acknowledged_uid == 0) simulator.run_for(10ms);
  TaskScope creation_task(creator->get_runtime());
  creation_task.spawn(create_directories_until_finished());
  for (const int node_index : cluster.get_leader_indexes()) {
    simulator.run_for(simulator.get_random_engine()() % 1000 * 1ms);
    cluster.crash_node(node_index);
    simulator.run_for(1s);
    get_value(cluster.start_node(node_index));
  }
  is_finished = true;
  simulator.run_for(15s);
  EXPECT_GT(checked_count, 0);
  expect_consistent();
}

}  // namespace
}  // namespace quorumfs
