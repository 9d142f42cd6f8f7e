// Write-once files, published trees and temporary files, without faults of the nodes.
#include "client/immutable/published_tree_cache.h"
#include "client/immutable/writer_registry.h"
#include "client/path_resolution.h"
#include "client/tree/tree_publication.h"
#include "io/runtime/concurrent_loop.h"
#include "maintenance/operations/consistency_check.h"
#include "maintenance/operations/reclamation_run.h"
#include "protocol/claim_timing.h"
#include "protocol/writer_timing.h"
#include "simulation/client/client_fixture.h"

namespace quorumfs {
namespace {

class ImmutableFileTest : public ClientFixture {
 protected:
  using ClientFixture::ClientFixture;

  InodeId create_directory(const std::string& path, AttributeChanges changes = {}) {
    const FileHandle handle = get_value(run(*second, create_directories(*second, path))).handle;
    get_value(run(*second, second->set_attributes(handle, changes)));
    return handle.inode_id;
  }

  // Each file contains its name.
  void create_files(InodeId directory_id, size_t file_count, bool are_empty = false) {
    const auto create_one_file = [&](size_t index) -> Task<Result<void>> {
      const std::string name = std::to_string(index);
      QFS_CO_ASSIGN_OR_RETURN(
          const FileAttributes created,
          co_await second->create_file(directory_id, name, CreateMode::kExclusive));
      if (are_empty) co_return {};
      QFS_CO_RETURN_IF_ERROR(
          co_await second->write_file(created.handle, 0, Buffer::copy_from(name)));
      co_return {};
    };
    get_value(run(*second, run_until_error(file_count, 128, create_one_file)));
  }

  Result<PublicationReport> publish_path(const std::string& path) {
    TreeWalk walk(second->get_runtime());
    return run(*second, publish_tree(*second, walk, path));
  }

  Result<void> unpublish_path(const std::string& path) {
    TreeWalk walk(second->get_runtime());
    return run(*second, unpublish_tree(*second, walk, path));
  }

  void open_for_writing(Client& client) {
    client.get_writer_registry().add_writer(file);
    EXPECT_TRUE(get_value(run(client, client.get_writer_registry().ensure_registration(file))));
  }

  // Returns whether the file is then frozen.
  bool close_writer(Client& client) {
    client.get_writer_registry().remove_writer(file);
    EXPECT_TRUE(run(client, client.get_writer_registry().wait_for_release(file)));
    return get_value(run(client, client.get_attributes(file))).is_frozen;
  }

  void expect_consistency() {
    GroupClient group_client(second->get_rpc_client(), second->get_cluster_view());
    const ConsistencyReport report =
        get_value(run(*second, check_consistency(second->get_rpc_client(), group_client,
                                                 second->get_cluster_view())));
    for (const auto& [identity, problem] : report.problems) ADD_FAILURE() << problem.description;
  }
};

TEST_F(ImmutableFileTest, OtherWriterPreventsTheFreezeUntilItsRegistrationExpires) {
  get_value(run(*first, first->set_attributes(file, {.is_write_once = true})));
  const auto write_and_close = [&] {
    open_for_writing(*first);
    get_value(append_text(*first, "data"));
    return close_writer(*first);
  };
  open_for_writing(*second);
  simulator.run_for(kWriterTimeout + 1s);
  EXPECT_FALSE(write_and_close());
  second.reset();
  simulator.run_for(kWriterTimeout);
  EXPECT_TRUE(write_and_close());
  EXPECT_TRUE(is_error(append_text(*first, "more"), ErrorCode::kNotPermitted));
}

TEST_F(ImmutableFileTest, OtherWriterPreventsTheFreezeAfterAStepOfTheWallClock) {
  get_value(run(*first, first->set_attributes(file, {.is_write_once = true})));
  open_for_writing(*second);
  for (int i = 0; i < kMetadataNodeCount; ++i) cluster.get_host(i).shift_wall_clock(kWriterTimeout);
  open_for_writing(*first);
  get_value(append_text(*first, "data"));
  EXPECT_FALSE(close_writer(*first));
}

TEST_F(ImmutableFileTest, FileWhoseLastWriterFailedIsNotFrozenByAnEarlierWriter) {
  get_value(run(*first, first->set_attributes(file, {.is_write_once = true})));
  for (Client* client : {first.get(), second.get()}) {
    open_for_writing(*client);
    get_value(append_text(*client, "data"));
  }
  second->get_writer_registry().record_failed_write(file);
  EXPECT_FALSE(close_writer(*second));
  EXPECT_FALSE(close_writer(*first));
}

TEST_F(ImmutableFileTest, FailedWriteOfTheOnlyWriterPreventsTheFreeze) {
  get_value(run(*first, first->set_attributes(file, {.is_write_once = true})));
  open_for_writing(*first);
  get_value(append_text(*first, "data"));
  first->get_writer_registry().record_failed_write(file);
  EXPECT_FALSE(close_writer(*first));
}

TEST_F(ImmutableFileTest, TruncatingOpenWaitsForTheRepeatedReleaseOfTheLastClose) {
  get_value(run(*first, first->set_attributes(file, {.is_write_once = true})));
  WriterRegistry& writers = first->get_writer_registry();
  open_for_writing(*first);
  for (Duration outage = 9500ms; outage < 10500ms; outage += 50ms) {
    get_value(append_text(*first, "old"));
    block_requests_to_metadata("first");
    writers.remove_writer(file);
    simulator.run_for(outage);
    simulator.unblock_all_links();
    file = get_value(run(*first, first->create_file(kRootInodeId, "file", CreateMode::kTruncate,
                                                    {.registers_writer = true})))
               .handle;
    // Otherwise that release could freeze the file after the next write.
    ASSERT_FALSE(writers.has_pending_release(file));
  }
}

TEST_F(ImmutableFileTest, AbandonedCopyOfAnUpdateIsDeletedAndOldGenerationSurvivesCompaction) {
  constexpr size_t kExtentCount = 1100;
  const auto write_byte = [&](size_t index) -> Task<Result<void>> {
    QFS_CO_RETURN_IF_ERROR(co_await first->write_file(file, 2 * index, Buffer::copy_from("x")));
    co_return {};
  };
  get_value(run(*first, run_until_error(kExtentCount, 16, write_byte)));
  get_value(run(*first, first->set_attributes(file, {.is_write_once = true})));
  WriterRegistry& writers = first->get_writer_registry();
  ASSERT_TRUE(get_value(run(*first, writers.freeze_idle_file(file))).is_frozen);
  const std::string contents = read_text(*first);
  const auto get_extent_count = [&] {
    const proto::Empty request;
    return get_value(run(*first, first->get_metadata_session().send_query(
                                     get_inode_partition(file.inode_id), kGetPartitionStatistics,
                                     request, first->get_operation_deadline())))
        .extent_count();
  };

  proto::MutationRequest batch;
  batch.mutable_update_writers()->set_inode_id(file.inode_id);
  batch.mutable_update_writers()->set_action(proto::WRITER_ACTION_UNFREEZE);
  const proto::MutationResponse response = get_value(run(
      *first, first->get_metadata_session().send_mutation(batch, first->get_operation_deadline())));
  EXPECT_TRUE(response.attributes().is_frozen());
  EXPECT_GT(get_extent_count(), kExtentCount);
  expect_consistency();
  simulator.run_for(30s);
  EXPECT_EQ(get_extent_count(), kExtentCount);

  FileClaim claim = second->claim_file(file);
  const FileAttributes updated = get_value(run(*first, writers.unfreeze_file(file.inode_id)));
  EXPECT_EQ(get_value(run(*first, first->read_file(updated.handle, 0, 1 << 20))).get_view(),
            contents);
  get_value(run(*first, first->set_attributes(updated.handle, {.size = 0})));
  simulator.run_for(30s);
  GroupClient group_client(second->get_rpc_client(), second->get_cluster_view());
  get_value(run(*second, run_reclamation(group_client, second->get_cluster_view())));
  EXPECT_EQ(read_text(*second), contents);
  EXPECT_TRUE(is_error(append_text(*second, "x"), ErrorCode::kFileGone));
  expect_consistency();
  claim.reset();
  simulator.run_for(90s);
  EXPECT_EQ(get_extent_count(), 0);
}

TEST_F(ImmutableFileTest, CachedExtentsAreFetchedAgainAfterCompaction) {
  const InodeId directory_id = create_directory("/tree");
  create_files(directory_id, 2);
  get_value(append_text(*second, std::string(20'000, 'x')));
  get_value(run(*second, second->set_attributes(file, {.size = 0})));
  get_value(publish_path("/tree"));
  // This also fetches the extents of the other file.
  file = get_value(run(*first, resolve_path(*first, "/tree/0"))).handle;
  EXPECT_EQ(read_text(*first), "0");

  GroupClient group_client(second->get_rpc_client(), second->get_cluster_view());
  get_value(run(*second, run_reclamation(group_client, second->get_cluster_view())));
  EXPECT_GT(cluster.sum_metric("compaction_written_bytes_total"), 0);
  file = get_value(run(*first, resolve_path(*first, "/tree/1"))).handle;
  EXPECT_EQ(read_text(*first), "1");
}

TEST_F(ImmutableFileTest, FirstReadsOfAPublishedDirectoryFetchTheMetadataOfAllItsFiles) {
  constexpr int kFileCount = 170;
  constexpr int kFirstUnneededIndex = 43;
  const InodeId directory_id = create_directory("/tree");
  create_files(directory_id, kFileCount);
  get_value(publish_path("/tree"));
  get_value(run(*first, resolve_path(*first, "/tree")));
  const DirectoryPage page = get_value(run(*first, first->read_directory(directory_id, "")));
  ASSERT_EQ(page.entries.size(), kFileCount);
  for (int index = 0; index < kFileCount; ++index) {
    if (index == kFirstUnneededIndex) block_requests_to_metadata("first");
    const std::string& name = page.entries[index].name;
    PublishedTreeCache& cache = first->get_published_tree_cache();
    const PublishedEntry entry = get_value(run(*first, cache.look_up_entry(directory_id, name)));
    file = entry.attributes.value_or(FileAttributes()).handle;
    EXPECT_EQ(get_value(run(*first, first->get_attributes(file))).size, name.size());
    EXPECT_EQ(read_text(*first), name);
  }
  EXPECT_TRUE(
      is_error(run(*first, first->look_up_entry(directory_id, "absent")), ErrorCode::kNotFound));
}

TEST_F(ImmutableFileTest, LookupsAndListingsOfDirectoriesWithSeveralPagesAreComplete) {
  for (const size_t file_count : {1100, 4200}) {
    const std::string path = fmt::format("/{}", file_count);
    const InodeId directory_id = create_directory(path);
    create_files(directory_id, file_count, /*are_empty=*/true);
    get_value(publish_path(path));
    get_value(run(*first, resolve_path(*first, path)));
    for (size_t index = 0; index < 2 * file_count; index += 37) {
      const auto entry = run(*first, first->look_up_entry(directory_id, std::to_string(index)));
      ASSERT_TRUE(index < file_count ? is_ok(entry) : is_error(entry, ErrorCode::kNotFound));
    }
    size_t entry_count = 0;
    for (DirectoryReader reader(directory_id); reader.has_more();)
      entry_count += get_value(run(*first, reader.read_page(*first))).size();
    EXPECT_EQ(entry_count, file_count);
  }
}

TEST_F(ImmutableFileTest, InterruptedPublishAndUnpublishGiveNoWrongAnswerAndAreRepeated) {
  const InodeId directory_id = create_directory("/tree");
  create_files(directory_id, 2);
  get_value(run(*second, second->set_attributes({directory_id, 0}, {.sets_immutable = true})));
  file = get_value(run(*first, resolve_path(*first, "/tree/0"))).handle;
  get_value(append_text(*second, "more"));
  EXPECT_EQ(get_value(run(*first, resolve_path(*first, "/tree/0"))).size, 5);
  EXPECT_EQ(read_text(*first), "0more");
  get_value(publish_path("/tree"));
  EXPECT_TRUE(is_error(append_text(*second, "more"), ErrorCode::kNotPermitted));

  const std::unique_ptr<Client> third = cluster.connect_client("third");
  get_value(run(*third, resolve_path(*third, "/tree")));
  const std::string path = fmt::format("/.unpublishing-{}", directory_id);
  get_value(run(*second, rename_path(*second, "/tree", path, RenameMode::kNoReplace)));
  get_value(run(*second, second->set_attributes({directory_id, 0}, {.sets_removing = true})));
  get_value(run(*second, second->remove_file(directory_id, "0")));
  EXPECT_TRUE(is_error(run(*third, third->look_up_entry(directory_id, "0")), ErrorCode::kFileGone));
  expect_consistency();
  get_value(unpublish_path(path));
  EXPECT_TRUE(is_error(run(*third, third->read_directory(directory_id, "")), ErrorCode::kFileGone));
  expect_consistency();
  simulator.run_for(kPublishedCacheLifetime);
  EXPECT_TRUE(is_error(run(*first, first->look_up_entry(directory_id, "2")), ErrorCode::kFileGone));
}

TEST_F(ImmutableFileTest, UnnamedFileBelongsToItsCreatorAndIsDeletedAfterItsClaim) {
  file = create_file("unnamed", CreateMode::kUnnamed);
  FileClaim claim = second->claim_file(file);
  simulator.run_for(2 * kUnclaimedFileRetention);
  EXPECT_TRUE(is_error(append_text(*first, "other"), ErrorCode::kFileGone));
  EXPECT_TRUE(is_error(run(*first, first->create_hard_link(file.inode_id, kRootInodeId, "name")),
                       ErrorCode::kNotFound));
  // The query after a refusal must not take the file for deleted.
  set_three_storage_nodes_paused(true);
  EXPECT_TRUE(is_error(append_text(*second, "refused"), ErrorCode::kUnavailable));
  set_three_storage_nodes_paused(false);
  simulator.run_for(5s);
  get_value(append_text(*second, "own"));
  EXPECT_EQ(read_text(*second), "own");
  expect_consistency();
  // A mount does this at the last close, which ends the charge to the quota.
  get_value(run(*second, second->set_attributes(file, {.allows_unlinked_writes = false})));
  EXPECT_TRUE(is_error(append_text(*second, "closed"), ErrorCode::kFileGone));
  claim.reset();
  simulator.run_for(2 * kUnclaimedFileRetention);
  EXPECT_TRUE(is_error(run(*second, second->get_attributes(file)), ErrorCode::kFileGone));
}

class UnfinalizedImmutableFileTest : public ImmutableFileTest {
 protected:
  UnfinalizedImmutableFileTest() : ImmutableFileTest(get_unfinalized_options()) {}
};

TEST_F(UnfinalizedImmutableFileTest, NewFlagsAndUnnamedFilesAreRefused) {
  for (const AttributeChanges& changes :
       {AttributeChanges{.is_write_once = true}, AttributeChanges{.allows_unlinked_writes = true},
        AttributeChanges{.sets_immutable = true}}) {
    EXPECT_TRUE(
        is_error(run(*first, first->set_attributes(file, changes)), ErrorCode::kNotSupported));
  }
  EXPECT_TRUE(
      is_error(run(*first, first->create_file(kRootInodeId, "unnamed", CreateMode::kUnnamed)),
               ErrorCode::kNotSupported));
}

}  // namespace
}  // namespace quorumfs
