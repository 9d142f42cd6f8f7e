#include "admin/credential_administration.h"
#include "client/lock_manager.h"
#include "client/metadata_session.h"
#include "client/snapshots/snapshots.h"
#include "cluster/credentials.h"
#include "cluster/methods.h"
#include "protocol/snapshot_diff_methods.h"
#include "protocol/snapshot_methods.h"
#include "protocol/storage_methods.h"
#include "simulation/volumes/volume_fixture.h"
#include "support/lease_holder.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

constexpr ErrorCode kDenied = ErrorCode::kPermissionDenied;

struct Rights {
  std::vector<std::string> volume_paths;
  bool is_read_only = false;
  bool squashes_root = false;
};

// Each credential's client runs on the host of its name.
class CredentialTest : public VolumeFixture {
 protected:
  explicit CredentialTest(uint64_t seed = 1, SimulatedCluster::Options options = {})
      : VolumeFixture(seed, std::move(options)) {
    for (const std::string path : {"/show", "/show/nested", "/other"}) add_volume(path);
    show_id = get_attributes("/show").handle.inode_id;
    other_id = get_attributes("/other").handle.inode_id;
    show_file = add_file("/show/file", 100, /*uid=*/7);
    other_file = add_file("/other/file", 100);
  }

  void add_credential(const std::string& name, const Rights& rights) {
    proto::Credential record;
    record.set_name(name);
    record.set_is_read_only(rights.is_read_only);
    record.set_squashes_root(rights.squashes_root);
    for (const std::string& path : rights.volume_paths) {
      proto::CredentialVolume& volume = *record.add_volumes();
      volume.set_volume_id(get_attributes(path).volume_id);
      volume.set_path(path);
    }
    simulator.get_host(name).set_key_access(
        Access::kClient, get_value(run_task(create_credential(administrator, record))));
  }
  void connect_guest(const Rights& rights, const ClientOptions& options = {}) {
    add_credential("guest", rights);
    guest = cluster.connect_client("guest", options);
  }
  Result<void> revoke_name(const std::string& name, Duration timeout = 30s) {
    return run_task(revoke_credential(administrator, name, timeout));
  }

  template <typename T>
  T run_as_guest(Task<T> task) {
    return simulator.run_task(simulator.get_host("guest"), std::move(task));
  }
  // Returns nullopt after a success.
  template <typename T>
  std::optional<ErrorCode> get_guest_error(Task<Result<T>> task) {
    const Result<T> result = run_as_guest(std::move(task));
    return result ? std::nullopt : std::optional(result.error().code);
  }
  template <typename Request, typename Response>
  std::optional<ErrorCode> get_query_error(GroupMethod<Request, Response> method,
                                           Request request = {}, InodeId inode_id = kRootInodeId) {
    return get_guest_error(guest->get_group_client().call(
        get_inode_partition(inode_id), method, request, guest->get_operation_deadline()));
  }
  template <typename Request, typename Response>
  std::optional<ErrorCode> get_node_error(int node_index, Method<Request, Response> method) {
    const Peer peer =
        *client->get_cluster_view().find_peer(cluster.find_node(node_index)->get_node_id());
    return get_guest_error(
        guest->get_rpc_client().call(peer, method, Request(), simulator.get_time() + 1s));
  }
  Task<Result<WriteResult>> append_as_guest(FileHandle handle) {
    return guest->write_file(handle, kAppendOffset, Buffer::copy_from("x"));
  }
  std::optional<ErrorCode> get_lock_error(FileHandle handle, proto::LockType type) {
    proto::MutationRequest request;
    request.mutable_set_file_lock()->set_inode_id(handle.inode_id);
    request.mutable_set_file_lock()->mutable_lock()->set_type(type);
    request.mutable_set_file_lock()->mutable_lock()->set_end(1);
    return get_guest_error(
        guest->get_metadata_session().send_mutation(request, guest->get_operation_deadline(), {}));
  }
  void isolate_node(int node_index) {
    for (int index = 0; index < cluster.get_node_count(); ++index) {
      if (index == node_index) continue;
      simulator.block_both_directions(cluster.get_host(node_index).get_name(),
                                      cluster.get_host(index).get_name());
    }
  }

  // Tries each mutation of `file`, whose entry in `directory_id` is "file".
  void expect_changes_denied(InodeId directory_id, FileHandle file) {
    EXPECT_EQ(get_guest_error(append_as_guest(file)), kDenied);
    EXPECT_EQ(get_guest_error(guest->set_attributes(file, {.size = 0})), kDenied);
    EXPECT_EQ(get_guest_error(guest->set_attributes({directory_id, 0}, {.mode = 0})), kDenied);
    EXPECT_EQ(get_guest_error(guest->allocate_range(file, 0, 1000, {})), kDenied);
    EXPECT_EQ(get_guest_error(guest->set_extended_attribute(file, "user.name", "value")), kDenied);
    EXPECT_EQ(get_guest_error(guest->create_file(directory_id, "file", CreateMode::kRecreate)),
              kDenied);
    EXPECT_EQ(get_guest_error(guest->create_directory(directory_id, "new")), kDenied);
    EXPECT_EQ(get_guest_error(guest->create_hard_link(file.inode_id, directory_id, "new")),
              kDenied);
    EXPECT_EQ(get_guest_error(guest->rename_entry(directory_id, "file", directory_id, "new")),
              kDenied);
    EXPECT_EQ(get_guest_error(guest->remove_file(directory_id, "file")), kDenied);
    std::ignore = run_as_guest(guest->remove_files(directory_id, {"file"}));
    EXPECT_EQ(get_lock_error(file, proto::LOCK_TYPE_EXCLUSIVE), kDenied);

    EXPECT_EQ(get_value(run_task(client->look_up_entry(directory_id, "file"))).size, 100U);
    expect_consistent();
  }

  AdminContext administrator{client->get_runtime(),
                             client->get_rpc_client(),
                             client->get_cluster_view(),
                             client->get_group_client(),
                             {}};
  std::unique_ptr<Client> guest;
  InodeId show_id = 0;
  InodeId other_id = 0;
  FileHandle show_file;
  FileHandle other_file;
};

TEST_F(CredentialTest, PathsStartAtTheFirstVolume) {
  connect_guest({{"/show", "/other"}});
  EXPECT_EQ(get_value(run_as_guest(resolve_path(*guest, "/../file"))).handle, show_file);
  EXPECT_TRUE(run_as_guest(create_directories(*guest, "/a/b/c/d/e")));
  EXPECT_TRUE(run_as_guest(rename_path(*guest, "/a/b/c", "/c", RenameMode::kReplace)));
  EXPECT_TRUE(get_attributes("/show/c/d/e").is_directory());
  EXPECT_TRUE(run_as_guest(append_as_guest(other_file)));
  EXPECT_TRUE(run_as_guest(resolve_path(*guest, "/nested")));
  EXPECT_EQ(get_guest_error(resolve_path(*guest, "/nested/absent")), kDenied);
}

TEST_F(CredentialTest, RootVolumeOptionSelectsAnotherVolumeOfTheCredential) {
  connect_guest({{"/show", "/other"}}, {.root_volume = "/other"});
  EXPECT_EQ(get_value(run_as_guest(resolve_path(*guest, "/file"))).handle, other_file);
  guest = cluster.create_client("guest", {.root_volume = "/"});
  EXPECT_EQ(get_guest_error(guest->connect(simulator.get_time() + 5s)), kDenied);
}

TEST_F(CredentialTest, MutationsOutsideTheVolumesAreDenied) {
  connect_guest({{"/show"}});
  expect_changes_denied(other_id, other_file);
}

TEST_F(CredentialTest, RelayedMutationKeepsItsCredential) {
  connect_guest({{"/show"}});
  for (int index = 0; index < cluster.get_node_count(); ++index) {
    if (cluster.find_node(index)->get_node_id() ==
        client->get_group_client().get_presumed_leader(get_inode_partition(other_file.inode_id))) {
      simulator.block_both_directions("guest", cluster.get_host(index).get_name());
    }
  }
  EXPECT_EQ(get_guest_error(guest->set_attributes(other_file, {.size = 0})), kDenied);
}

TEST_F(CredentialTest, QueriesOutsideTheVolumesAreDenied) {
  connect_guest({{"/show"}});
  EXPECT_EQ(get_guest_error(guest->look_up_entry(other_id, "file")), kDenied);
  EXPECT_EQ(get_guest_error(guest->look_up_entry(other_id, "absent")), kDenied);
  EXPECT_EQ(get_guest_error(guest->read_directory(kRootInodeId, "")), kDenied);
  EXPECT_EQ(get_guest_error(guest->get_attributes(other_file)), kDenied);
  EXPECT_EQ(get_guest_error(guest->read_file(other_file, 0, 100)), kDenied);
  EXPECT_EQ(get_guest_error(guest->list_extended_attributes(other_file)), kDenied);
  EXPECT_EQ(get_query_error(kScanInodes), kDenied);
  EXPECT_EQ(get_query_error(kGetLiveRanges), kDenied);
  EXPECT_EQ(get_query_error(kScanPreservedRows), kDenied);
  EXPECT_EQ(get_query_error(kListVolumes), kDenied);
  EXPECT_EQ(get_query_error(kGetVolumeStatus), kDenied);
  EXPECT_EQ(get_query_error(kGetUsage), kDenied);
  EXPECT_EQ(get_value(run_as_guest(get_volume_usage(*guest, "/", false))).total,
            get_usage("/show"));
}

TEST_F(CredentialTest, OnlySnapshotsOfTheVolumesAreAccessible) {
  connect_guest({{"/show"}});
  for (const VolumeId volume_id : {show_id, other_id}) {
    const auto expected = volume_id == show_id ? std::nullopt : std::optional(kDenied);
    get_value(run_task(create_snapshot(*client, volume_id, "first")));
    const auto snapshot = get_value(run_task(find_snapshot(*client, volume_id, "first")));
    EXPECT_EQ(get_guest_error(list_snapshots(*guest, volume_id)), expected);
    proto::QuerySnapshotRequest query;
    query.mutable_snapshot()->set_volume_id(volume_id);
    query.mutable_snapshot()->set_snapshot_id(snapshot.snapshot_id());
    query.set_inode_id(volume_id);
    query.set_entry_name("file");
    EXPECT_EQ(get_query_error(kQuerySnapshot, query, volume_id), expected);
    proto::CompareSnapshotsRequest comparison;
    comparison.set_volume_id(volume_id);
    EXPECT_EQ(get_query_error(kCompareSnapshots, comparison) == kDenied, expected == kDenied);
    proto::ChangeSnapshotsRequest hold;
    hold.set_volume_id(volume_id);
    hold.set_name("first");
    hold.set_request_id(1);
    hold.set_add_holder("guest");
    EXPECT_EQ(get_query_error(kChangeSnapshots, hold), expected);
  }
}

TEST_F(CredentialTest, ReadOnlyCredentialReadsAndTakesSharedLocks) {
  connect_guest({.is_read_only = true});
  EXPECT_EQ(get_value(run_as_guest(guest->read_file(show_file, 0, 1000))).size(), 100U);
  EXPECT_EQ(get_lock_error(show_file, proto::LOCK_TYPE_SHARED), std::nullopt);
  EXPECT_EQ(get_lock_error(show_file, proto::LOCK_TYPE_UNLOCKED), std::nullopt);
  EXPECT_EQ(get_node_error(0, kWriteShard), kDenied);
  expect_changes_denied(show_id, show_file);
}

TEST_F(CredentialTest, RootSquashDeniesRootOwnersSetIdFilesAndDevices) {
  connect_guest({.squashes_root = true});
  for (const InodeTemplate inode : {InodeTemplate{.mode = S_IFREG | 0644, .uid = 0},
                                    {.mode = S_IFREG | 04755, .uid = 7},
                                    {.mode = S_IFBLK | 0666, .uid = 7}}) {
    EXPECT_EQ(get_guest_error(guest->create_special_file(show_id, "new", inode)), kDenied);
  }
  EXPECT_EQ(get_guest_error(guest->set_attributes(show_file, {.uid = 8})), kDenied);
  EXPECT_EQ(get_guest_error(guest->set_attributes(show_file, {.mode = 02755})), kDenied);
  EXPECT_TRUE(run_as_guest(guest->set_attributes(show_file, {.mode = 0600, .uid = 7, .gid = 9})));
  EXPECT_TRUE(run_as_guest(guest->create_directory(show_id, "new", {.mode = 02775, .uid = 7})));

  get_value(run_task(client->set_attributes(show_file, {.mode = 06666})));
  EXPECT_EQ(get_guest_error(guest->set_attributes(show_file, {.gid = 0})), kDenied);
  EXPECT_TRUE(run_as_guest(guest->set_attributes(show_file, {.mode = 02666})));
}

TEST_F(CredentialTest, RootSquashClearsSetIdBitsAtEachChangeOfTheContents) {
  connect_guest({.squashes_root = true});
  const auto expect_cleared_bits = [&](auto change) {
    get_value(run_task(client->set_attributes(show_file, {.mode = 06755})));
    get_value(run_as_guest(std::move(change)));
    EXPECT_EQ(get_attributes("/show/file").mode, S_IFREG | 0755);
  };
  expect_cleared_bits(guest->write_file(show_file, 0, Buffer::copy_from("x")));
  expect_cleared_bits(guest->allocate_range(show_file, 0, 1, {.clears_range = true}));
  expect_cleared_bits(guest->set_attributes(show_file, {.mode = 06755, .size = 5}));
  expect_cleared_bits(guest->create_file(show_id, "file", CreateMode::kTruncate, {.uid = 7}));
  expect_cleared_bits(guest->create_file(show_id, "file", CreateMode::kRecreate, {.uid = 7}));
}

TEST_F(CredentialTest, ConfirmedRevocationSurvivesACrashOfAnIsolatedNode) {
  connect_guest({});
  simulator.run_for(3s);
  // A node stores at most one map per second by itself.
  add_credential("successor", {});
  get_value(revoke_name("guest"));
  const int node_index = cluster.get_node_count() - 1;
  cluster.crash_node(node_index);
  isolate_node(node_index);
  get_value(cluster.start_node(node_index));
  simulator.run_for(3s);
  EXPECT_EQ(get_node_error(node_index, kGetNodeTime), ErrorCode::kUnauthenticated);
}

class TwoDiskCredentialTest : public CredentialTest {
 protected:
  TwoDiskCredentialTest() : CredentialTest(1, {.disks_per_node = 2}) {}
};

TEST_F(TwoDiskCredentialTest, NodeWithAFailedFirstDiskStoresARevocation) {
  connect_guest({});
  const int node_index = cluster.get_node_count() - 1;
  cluster.get_host(node_index).get_disk(0).fail_after(0);
  EXPECT_TRUE(is_ok(revoke_name("guest")));
  cluster.crash_node(node_index);
  // The disk works again, and has the older map.
  cluster.get_host(node_index).get_disk(0).lose_power();
  isolate_node(node_index);
  get_value(cluster.start_node(node_index));
  simulator.run_for(3s);
  EXPECT_EQ(get_node_error(node_index, kGetNodeTime), ErrorCode::kUnauthenticated);
}

TEST_F(TwoDiskCredentialTest, HungSecondDiskDoesNotBlockTheMapOfTheFirst) {
  SimulatedHost& host = cluster.get_host(cluster.get_node_count() - 1);
  const uint64_t capacity_bytes = get_value(host.get_disk(0).get_usage()).capacity_bytes;
  host.get_disk(0).set_capacity(0);
  host.get_disk(1).set_hung(true);
  connect_guest({});
  simulator.run_for(3s);
  host.get_disk(0).set_capacity(capacity_bytes);
  EXPECT_TRUE(is_ok(revoke_name("guest")));
}

TEST_F(CredentialTest, MapOfAClientHasOnlyItsOwnCredential) {
  connect_guest({{"/show"}});
  add_credential("secret project", {{"/other"}});
  simulator.run_for(1s);
  const proto::ClusterMap& map = *guest->get_cluster_view().get_map();
  EXPECT_EQ(map.credentials().modified_version(),
            administrator.view.get_map()->credentials().modified_version());
  EXPECT_EQ(guest->get_credential().name(), "guest");
  EXPECT_THAT(map.SerializeAsString(), testing::Not(testing::HasSubstr("secret project")));
}

TEST_F(CredentialTest, RelayConfirmsTheWatchesOfALimitedCredentialUntilItsRevocation) {
  connect_guest({.volume_paths = {"/show"}, .is_read_only = true});
  FileWatcher watcher(*guest);
  const auto holder = std::make_shared<LeaseHolder>(*guest, show_file);
  get_value(run_as_guest(watcher.watch_file(show_file, holder)));
  simulator.run_for(1s);
  EXPECT_TRUE(holder->has_lease());
  EXPECT_GT(cluster.sum_metric("relay_rounds_total"), 0);
  get_value(revoke_name("guest"));
  simulator.run_for(LeaseHolder::kLeaseDuration);
  EXPECT_FALSE(holder->has_lease());
  EXPECT_EQ(get_guest_error(
                guest->get_session_set().confirm_session(get_inode_partition(show_file.inode_id))),
            ErrorCode::kUnauthenticated);
}

TEST_F(CredentialTest, NewCredentialOfTheSameNameDoesNotRestoreARevokedKey) {
  connect_guest({});
  const Principal revoked = simulator.get_host("guest").get_principal();
  get_value(revoke_name("guest"));
  add_credential("guest", {});
  simulator.get_host("guest").set_key_access(revoked.access, revoked.credential_id);
  guest = cluster.create_client("guest");
  EXPECT_EQ(get_guest_error(guest->connect(simulator.get_time() + 5s)),
            ErrorCode::kUnauthenticated);
}

TEST_F(CredentialTest, NodeWithAnOldMapIsNamedAndDoesNotCallANewCredentialRevoked) {
  const int node_index = cluster.get_node_count() - 1;
  isolate_node(node_index);
  simulator.run_for(10s);
  connect_guest({});
  EXPECT_EQ(get_node_error(node_index, kGetNodeTime), ErrorCode::kUnavailable);

  for (int repetition = 0; repetition < 2; ++repetition) {
    const Result<void> revoked = revoke_name("default", 3s);
    ASSERT_TRUE(has_error(revoked, ErrorCode::kDeadlineExceeded));
    EXPECT_THAT(revoked.error().message,
                testing::HasSubstr(": " + cluster.get_host(node_index).get_name()));
  }
  simulator.unblock_all_links();
  EXPECT_TRUE(has_error(revoke_name("default"), ErrorCode::kNotFound));
  EXPECT_EQ(get_node_error(node_index, kGetNodeTime), std::nullopt);
  EXPECT_TRUE(run_as_guest(append_as_guest(show_file)));
}

class RevocationFaultsTest : public testing::WithParamInterface<uint64_t>, public CredentialTest {
 protected:
  static constexpr size_t kRecordLength = 8;

  struct Append {
    TimePoint start_time;
    Result<WriteResult> result;
    bool is_from_guest = false;
  };

  RevocationFaultsTest() : CredentialTest(GetParam()) {}

  Task<void> append_records(Client& writer) {
    while (!is_finished) {
      const std::string record = fmt::format("{:0{}}", ++record_count, kRecordLength);
      const TimePoint start_time = simulator.get_time();
      const auto result =
          co_await writer.write_file(show_file, kAppendOffset, Buffer::copy_from(record));
      EXPECT_LE(simulator.get_time() - start_time, 2s);
      appends.emplace(record, Append{start_time, result, &writer == guest.get()});
      co_await writer.get_runtime().sleep_for(2ms);
    }
  }
  void run_for_random_time() { simulator.run_for(simulator.get_random_engine()() % 500 * 1ms); }

  std::map<std::string, Append> appends;
  int record_count = 0;
  bool is_finished = false;
};

INSTANTIATE_TEST_SUITE_P(Seed, RevocationFaultsTest, testing::ValuesIn(get_test_seeds(4)),
                         testing::PrintToStringParamName());

TEST_P(RevocationFaultsTest, ResultsOfAppendsStayTrueAndNoneSucceedsAfterTheRevocation) {
  connect_guest({{"/show"}});
  add_credential("farm", {{"/other", "/show"}});
  const std::unique_ptr<Client> farm = cluster.connect_client("farm");
  TaskScope guest_tasks(guest->get_runtime());
  for (int index = 0; index < 4; ++index) guest_tasks.spawn(append_records(*guest));
  TaskScope farm_task(farm->get_runtime());
  farm_task.spawn(append_records(*farm));
  simulator.run_for(200ms);

  const std::vector<int> leader_indexes = cluster.get_leader_indexes();
  const int node_index = leader_indexes[GetParam() % leader_indexes.size()];
  cluster.crash_node(node_index);
  run_for_random_time();
  EXPECT_TRUE(has_error(revoke_name("guest", 0s), ErrorCode::kDeadlineExceeded));
  run_for_random_time();
  get_value(cluster.start_node(node_index));
  EXPECT_TRUE(has_error(revoke_name("guest"), ErrorCode::kNotFound));
  const TimePoint revocation_time = simulator.get_time();
  simulator.run_for(3s);
  is_finished = true;
  simulator.run_for(3s);

  const Buffer contents = get_value(run_task(client->read_file(show_file, 100, 1 << 20)));
  std::map<std::string, size_t> stored_counts;
  for (size_t offset = 0; offset < contents.size(); offset += kRecordLength) {
    ++stored_counts[std::string(contents.get_view().substr(offset, kRecordLength))];
  }
  int later_success_count = 0;
  for (const auto& [record, append] : appends) {
    if (append.start_time >= revocation_time) {
      later_success_count += append.result.has_value();
      EXPECT_TRUE(!append.is_from_guest || stored_counts[record] == 0) << record;
    }
    if (has_error(append.result, ErrorCode::kOutcomeUnknown)) continue;
    EXPECT_EQ(stored_counts[record], append.result ? 1U : 0U) << record;
  }
  EXPECT_GT(later_success_count, 0);
  EXPECT_EQ(get_guest_error(guest->read_file(show_file, 0, 1)), ErrorCode::kUnauthenticated);
  for (int index = 0; index < cluster.get_node_count(); ++index) {
    EXPECT_NE(get_node_error(index, kGetNodeTime), std::nullopt);
  }
}

}  // namespace
}  // namespace quorumfs
