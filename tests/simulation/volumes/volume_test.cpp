#include "admin/recovery/link_count_repair.h"
#include "admin/upgrade.h"
#include "client/copy/cluster_destination.h"
#include "client/snapshots/snapshot_restore.h"
#include "client/snapshots/snapshots.h"
#include "client/tree/tree_removal.h"
#include "io/runtime/concurrent_loop.h"
#include "protocol/repair_methods.h"
#include "simulation/volumes/volume_fixture.h"

namespace quorumfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class VolumeTest : public VolumeFixture {
 protected:
  Result<void> delete_recursively(const std::string& path) {
    TreeWalk walk(client->get_runtime());
    return run_task(delete_volume(*client, path, &walk));
  }
};

TEST_F(VolumeTest, NewClusterReportsItsUsageAtOnce) {
  EXPECT_EQ(get_usage("/"), (UsageCounters{0, 1}));
}

TEST_F(VolumeTest, UsageFollowsEveryKindOfChange) {
  add_volume("/show");
  add_directories("/show/a/b");
  const FileHandle file = add_file("/show/a/b/file", 10'000, 7);
  get_value(link_file(file, "/show/link"));
  EXPECT_EQ(get_usage("/show"), (UsageCounters{10'240, 4}));
  EXPECT_EQ(get_usage("/"), (UsageCounters{0, 1}));

  get_value(run_task(client->allocate_range(file, 0, 8000, {.clears_range = true})));
  get_value(run_task(client->set_attributes(file, {.uid = 8, .size = 1 << 30})));
  EXPECT_EQ(get_value(run_task(get_volume_usage(*client, "/show", true))).by_uid,
            (std::map<uint32_t, UsageCounters>{{0, {0, 3}}, {8, {2048, 1}}}));

  const FileClaim claim = client->claim_file(file);
  get_value(run_task(
      client->create_file(get_attributes("/show").handle.inode_id, "link", CreateMode::kRecreate)));
  EXPECT_EQ(get_usage("/show"), (UsageCounters{0, 4}));
  remove_file("/show/link");
  remove_file("/show/a/b/file");
  EXPECT_EQ(get_usage("/show"), (UsageCounters{0, 3}));
  expect_consistent();
}

TEST_F(VolumeTest, NamesDoNotCrossVolumesAndRootsAreBusy) {
  add_volume("/first");
  add_volume("/second");
  add_directories("/plain");
  add_directories("/first/directory");
  const FileHandle file = add_file("/first/file");
  for (const std::string target : {"/second/new", "/plain/new"}) {
    EXPECT_TRUE(is_error(move_path("/first/file", target), ErrorCode::kCrossVolume));
    EXPECT_TRUE(is_error(move_path("/first/directory", target), ErrorCode::kCrossVolume));
    EXPECT_TRUE(is_error(link_file(file, target), ErrorCode::kCrossVolume));
  }
  EXPECT_TRUE(is_error(move_path("/first", "/second/new"), ErrorCode::kCrossVolume));
  EXPECT_TRUE(is_error(move_path("/plain", "/second"), ErrorCode::kBusy));
  EXPECT_TRUE(
      is_error(run_task(client->remove_directory(kRootInodeId, "second")), ErrorCode::kBusy));

  EXPECT_TRUE(is_ok(move_path("/first/file", "/first/directory/file")));
  EXPECT_TRUE(is_ok(move_path("/first", "/plain/moved")));
  TreeWalk walk(client->get_runtime());
  EXPECT_FALSE(walk.get_result(run_task(remove_path(*client, walk, "/plain", true))));
  EXPECT_EQ(get_usage("/plain/moved").inode_count, 3);
  EXPECT_THAT(list_volume_paths(), ElementsAre("/", "/plain/moved", "/second"));
  expect_consistent();
}

TEST_F(VolumeTest, DeletionChecksNestedVolumesBeforeItRemovesAnything) {
  add_volume("/outer");
  add_volume("/outer/inner");
  const FileHandle file = add_file("/outer/file");
  EXPECT_TRUE(is_error(delete_recursively("/outer"), ErrorCode::kBusy));
  EXPECT_TRUE(is_error(delete_recursively("/"), ErrorCode::kBusy));
  EXPECT_TRUE(is_ok(run_task(delete_volume(*client, "/outer/inner", nullptr))));
  EXPECT_TRUE(is_error(run_task(delete_volume(*client, "/outer", nullptr)), ErrorCode::kNotEmpty));
  EXPECT_TRUE(is_ok(append_bytes(file)));

  EXPECT_TRUE(is_ok(delete_recursively("/outer")));
  EXPECT_TRUE(is_error(append_bytes(file), ErrorCode::kFileGone));
  EXPECT_THAT(list_volume_paths(), ElementsAre("/"));
  expect_consistent();
}

TEST_F(VolumeTest, ByteLimitSumsAllPartitionsAndEndsAfterADeletion) {
  add_volume("/show");
  const FileHandle other_file = add_file("/other");
  std::vector<FileHandle> files;
  for (int index = 0; index < 4; ++index) {
    add_directories(fmt::format("/show/{}", index));
    files.push_back(add_file(fmt::format("/show/{}/file", index), 1024));
  }
  set_limits("/show", {}, 4096 + 512, {});
  EXPECT_TRUE(is_ok(append_bytes(files[0])));
  simulator.run_for(kQuotaDelay);
  for (const FileHandle file : files)
    EXPECT_TRUE(is_error(append_bytes(file), ErrorCode::kQuotaExceeded));
  EXPECT_TRUE(is_error(try_create_file("/show/new"), ErrorCode::kQuotaExceeded));
  EXPECT_TRUE(is_ok(try_create_file("/show/0/file")));
  EXPECT_TRUE(is_ok(append_bytes(other_file)));
  EXPECT_EQ(get_usage("/show"), (UsageCounters{4096 + 512, 9}));

  // The writer has cached the refusal when another client deletes the file.
  const auto cleaner = cluster.connect_client("cleaner");
  get_value(
      simulator.run_task(simulator.get_host("cleaner"),
                         cleaner->remove_file(get_attributes("/show/3").handle.inode_id, "file")));
  EXPECT_TRUE(is_error(append_bytes(files[3]), ErrorCode::kFileGone));
  simulator.run_for(kQuotaDelay);
  EXPECT_TRUE(is_ok(append_bytes(files[1])));
}

TEST_F(VolumeTest, InodeLimitOfAUserRefusesOnlyTheCreationsOfThatUser) {
  add_volume("/show");
  const FileHandle file = add_file("/show/file", 0, 7);
  set_limits("/show", 7, {}, 1);
  EXPECT_TRUE(is_error(try_create_file("/show/new", 7), ErrorCode::kQuotaExceeded));
  for (int index = 0; index < 4; ++index) {
    EXPECT_TRUE(is_error(run_task(create_directories(*client, "/show/directory", {.uid = 7})),
                         ErrorCode::kQuotaExceeded));
  }
  EXPECT_TRUE(is_ok(append_bytes(file)));
  EXPECT_TRUE(is_ok(try_create_file("/show/other", 8)));
  EXPECT_TRUE(is_ok(try_create_file("/outside", 7)));
  set_limits("/show", 7, {}, kNoQuotaLimit);
  EXPECT_TRUE(is_ok(try_create_file("/show/new", 7)));
  expect_consistent();
}

TEST_F(VolumeTest, RefusalOutlastsTheFailoverOfEveryLeader) {
  add_volume("/show");
  std::vector<FileHandle> files;
  for (int index = 0; index < 4; ++index) {
    add_directories(fmt::format("/show/{}", index));
    files.push_back(add_file(fmt::format("/show/{}/file", index), 1024));
  }
  set_limits("/show", {}, 4096, {});
  for (const int node_index : cluster.get_leader_indexes()) {
    cluster.crash_node(node_index);
    for (int attempt = 0; attempt < 60; ++attempt) {
      ASSERT_TRUE(is_error(try_create_file(fmt::format("/show/{}/new", attempt % 4)),
                           ErrorCode::kQuotaExceeded));
      simulator.run_for(50ms);
    }
    get_value(cluster.start_node(node_index));
  }
  get_value(run_task(client->set_attributes(files[0], {.size = 0})));
  simulator.run_for(15s);
  EXPECT_TRUE(is_ok(append_bytes(files[1])));
  expect_consistent();
}

TEST_F(VolumeTest, ConversionRefusesOutsideLinksAndAdoptsNestedVolumes) {
  add_directories("/tree/a/b");
  add_volume("/tree/a/nested");
  add_file("/tree/a/nested/file", 512);
  const FileHandle file = add_file("/tree/a/b/file", 1024);
  get_value(link_file(file, "/tree/link"));
  get_value(link_file(file, "/outside"));
  const Result<void> refusal = run_task(start_conversion("/tree"));
  ASSERT_TRUE(is_error(refusal, ErrorCode::kCrossVolume));
  EXPECT_THAT(refusal.error().message, HasSubstr("/tree/link"));
  EXPECT_THAT(list_volume_paths(), ElementsAre("/", "/tree/a/nested"));

  remove_file("/outside");
  ASSERT_TRUE(is_ok(run_task(start_conversion("/tree"))));
  EXPECT_EQ(get_usage("/tree"), (UsageCounters{1024, 4}));
  EXPECT_EQ(get_usage("/"), (UsageCounters{0, 1}));
  EXPECT_TRUE(is_ok(append_bytes(file)));
  EXPECT_TRUE(is_ok(move_path("/tree/a/nested", "/tree/nested")));
  EXPECT_TRUE(is_error(run_task(start_conversion("/tree")), ErrorCode::kAlreadyExists));
  expect_consistent();
}

TEST_F(VolumeTest, ConversionIncludesDirectoriesThatAreCreatedAtAnyInstant) {
  for (int index = 0; index < 60; ++index) {
    const std::string path = fmt::format("/{}", index);
    add_directories(path);
    const InodeId directory_id = get_attributes(path).handle.inode_id;
    // Lets the directory's lease expire, whose recall would delay the conversion.
    simulator.run_for(3s);
    const auto create_subdirectory = [&]() -> Task<Result<void>> {
      co_await client->get_runtime().sleep_for(index * 100us);
      QFS_CO_RETURN_IF_ERROR(co_await client->create_directory(directory_id, "new"));
      co_return {};
    };
    std::vector<Task<Result<void>>> tasks;
    tasks.push_back(start_conversion(path));
    tasks.push_back(create_subdirectory());
    // A slow participant keeps the creation prepared while the conversion lists the directory.
    const std::vector<int> leader_indexes = cluster.get_leader_indexes();
    SimulatedHost& leader = cluster.get_host(leader_indexes.at(index % leader_indexes.size()));
    const auto pause_leader = [&]() -> Task<Result<void>> {
      leader.set_paused(true);
      co_await client->get_runtime().sleep_for(30ms);
      leader.set_paused(false);
      co_return {};
    };
    tasks.push_back(pause_leader());
    for (const Result<void>& result : run_task(run_all(std::move(tasks))))
      ASSERT_TRUE(is_ok(result));
    EXPECT_EQ(get_usage(path).inode_count, 2) << path;
  }
}

TEST_F(VolumeTest, InterruptedConversionPinsItsUnfinishedDirectories) {
  add_directories("/tree/a/b/c");
  {
    std::optional<Result<void>> result;
    TaskScope scope(client->get_runtime());
    scope.spawn(detail::store_result(start_conversion("/tree"), result));
    while (!get_attributes("/tree/a").is_converting) ASSERT_FALSE(result.has_value());
  }
  EXPECT_TRUE(is_error(move_path("/tree/a", "/tree/z"), ErrorCode::kCrossVolume));
  EXPECT_TRUE(is_error(delete_recursively("/tree"), ErrorCode::kBusy));
  EXPECT_TRUE(is_error(run_task(start_conversion("/tree/a")), ErrorCode::kBusy));
  EXPECT_TRUE(is_ok(run_task(start_conversion("/tree"))));
  EXPECT_TRUE(is_ok(move_path("/tree/a", "/tree/z")));
  expect_consistent();
}

TEST_F(VolumeTest, ConversionRefusesATreeWithAnUnfinishedVolume) {
  add_directories("/shows/tundra/a/b/c");
  {
    std::optional<Result<void>> result;
    TaskScope scope(client->get_runtime());
    scope.spawn(detail::store_result(start_conversion("/shows/tundra"), result));
    while (!get_attributes("/shows/tundra").is_converting) ASSERT_FALSE(result.has_value());
  }
  EXPECT_TRUE(is_error(run_task(start_conversion("/shows")), ErrorCode::kBusy));
  EXPECT_TRUE(
      is_error(run_task(create_snapshot(*client, kRootVolumeId, "monday")), ErrorCode::kBusy));
  for (const char* path : {"/shows/tundra", "/shows"})
    EXPECT_TRUE(is_ok(run_task(start_conversion(path))));
  expect_consistent();
}

// The requests leave the state of a nested conversion by 0.6.0.
TEST_F(VolumeTest, RepeatedConversionTakesNoInodeFromASnapshot) {
  add_directories("/shows/tundra/a");
  const InodeId outer_id = get_attributes("/shows").handle.inode_id;
  const InodeId inner_id = get_attributes("/shows/tundra").handle.inode_id;
  const auto convert_entry = [&](InodeId inode_id, VolumeId volume_id, bool is_converting) {
    proto::MutationRequest request;
    proto::ConvertEntry& conversion = *request.mutable_convert_entry();
    conversion.set_directory_id(inode_id == outer_id ? kRootInodeId : outer_id);
    conversion.set_name(inode_id == outer_id ? "shows" : "tundra");
    conversion.set_inode_id(inode_id);
    conversion.set_volume_id(volume_id);
    conversion.set_is_converting(is_converting);
    get_value(run_task(client->mutate_inode(request)));
  };
  convert_entry(inner_id, inner_id, true);
  convert_entry(outer_id, outer_id, false);
  convert_entry(inner_id, outer_id, true);
  get_value(run_task(create_snapshot(*client, kRootVolumeId, "monday")));
  EXPECT_TRUE(is_error(run_task(start_conversion("/shows/tundra")), ErrorCode::kBusy));
  EXPECT_EQ(get_attributes("/shows/tundra/a").volume_id, kRootVolumeId);
}

TEST_F(VolumeTest, ConversionRefusesAPublishedTreeThatIsBeingRemoved) {
  add_directories("/tools/old");
  add_file("/tools/old/file");
  const FileHandle directory = get_attributes("/tools/old").handle;
  get_value(run_task(client->set_attributes(directory, {.sets_immutable = true})));
  get_value(run_task(client->set_attributes(directory, {.sets_removing = true})));
  const Result<void> refusal = run_task(start_conversion("/tools"));
  ASSERT_FALSE(refusal.has_value());
  EXPECT_THAT(refusal.error().message, HasSubstr("/tools/old"));
  EXPECT_THAT(list_volume_paths(), ElementsAre("/"));
}

TEST_F(VolumeTest, RepeatedReleaseKeepsALaterHold) {
  get_value(run_task(create_snapshot(*client, kRootVolumeId, "monday")));
  proto::ChangeSnapshotsRequest release;
  release.set_name("monday");
  release.set_request_id(1);
  release.set_remove_holder("archive");
  for (int index = 0; index < 2; ++index) {
    get_value(run_task(hold_snapshot(*client, kRootVolumeId, "monday", "archive")));
    get_value(run_task(client->get_group_client().call(kCatalogPartitionId, kChangeSnapshots,
                                                       release, client->get_operation_deadline())));
  }
  EXPECT_TRUE(
      is_error(run_task(delete_snapshot(*client, kRootVolumeId, "monday")), ErrorCode::kBusy));
}

// In sequence, the lookups of the path take longer than a lease lasts.
TEST_F(VolumeTest, DeletionOfADeepTreeEndsOnASlowNetwork) {
  add_volume("/deep");
  std::string path = "/deep";
  for (int depth = 0; depth < 150; ++depth) path += "/d";
  add_directories(path);
  simulator.get_host("client").set_network_delay(10ms);
  const TimePoint start_time = client->get_runtime().get_time();
  ASSERT_TRUE(is_ok(delete_recursively("/deep")));
  // Simulated time, which allows each level 40 network delays.
  EXPECT_LT((client->get_runtime().get_time() - start_time) / 10ms, 150 * 40);
}

TEST_F(VolumeTest, OneOfConcurrentRestoresToOnePathSucceeds) {
  add_directories("/shot");
  add_file("/frame");
  get_value(run_task(create_snapshot(*client, kRootVolumeId, "monday")));
  for (const std::string path : {"/shot", "/frame"}) {
    TreeWalk walk(client->get_runtime());
    int success_count = 0;
    const RestoreRequest request{.source_path = path, .destination_path = path + ".copy"};
    run_task(run_concurrently(2, [&](size_t) -> Task<void> {
      if (co_await restore_from_snapshot(*client, walk, kRootVolumeId, "monday", request))
        ++success_count;
    }));
    EXPECT_EQ(success_count, 1) << path;
  }
  EXPECT_TRUE(is_ok(run_task(delete_snapshot(*client, kRootVolumeId, "monday"))));
}

TEST_F(VolumeTest, CopyThatHasLostItsLockCreatesNoDirectory) {
  const auto refuse_change = []() -> Task<Result<void>> {
    co_return make_error(ErrorCode::kLockLost, "the lock has expired");
  };
  ClusterDestination destination(*client, {.authorize_change = refuse_change});
  EXPECT_TRUE(is_error(run_task(destination.create_directory({"/shot", kRootInodeId, "shot"}, {})),
                       ErrorCode::kLockLost));
  EXPECT_TRUE(is_error(run_task(resolve_path(*client, "/shot")), ErrorCode::kNotFound));
}

class UnfinalizedVolumeTest : public VolumeFixture {
 protected:
  UnfinalizedVolumeTest() : VolumeFixture(1, make_options()) {}

  static SimulatedCluster::Options make_options() {
    SimulatedCluster::Options options;
    options.node.max_feature_version = 1;
    return options;
  }
};

TEST_F(UnfinalizedVolumeTest, VolumesAreRefusedUntilTheFinalizationCountsTheOldFiles) {
  constexpr uint64_t kFileCount = 1200;
  for (uint64_t index = 0; index < kFileCount; ++index)
    add_file(fmt::format("/{}", index), index % 100 == 0 ? 512 : 0);
  proto::MutationRequest request;
  request.mutable_set_quota()->mutable_limits()->set_byte_count(1);
  // A node of version 1 ends the process if it meets a command of version 2.
  for (int index = 0; index < cluster.get_node_count(); ++index) {
    cluster.crash_node(index);
    cluster.set_max_feature_version(index, kMaxFeatureVersion);
    get_value(cluster.start_node(index));
    simulator.run_for(1s);
    EXPECT_TRUE(is_error(run_task(client->mutate_inode(request)), ErrorCode::kNotSupported));
  }
  EXPECT_TRUE(is_error(run_task(create_volume(*client, "/show", {})), ErrorCode::kNotSupported));
  EXPECT_TRUE(is_error(run_task(list_volumes(*client)), ErrorCode::kNotSupported));
  EXPECT_EQ(get_value(run_task(client->get_usage())).inode_capacity, 0);

  simulator.run_for(5s);
  AdminContext context{client->get_runtime(), client->get_rpc_client(), client->get_cluster_view(),
                       client->get_group_client()};
  get_value(run_task(finalize_upgrade(context, true, simulator.get_time() + 30s)));
  remove_file("/0");
  remove_file("/1100");
  simulator.run_for(2s);
  EXPECT_EQ(get_usage("/"), (UsageCounters{5120, kFileCount - 1}));
  add_volume("/show");
  expect_consistent();
}

}  // namespace
}  // namespace quorumfs
