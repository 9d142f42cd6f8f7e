// Several clients render one frame, and change a tree while it is published, under random faults.
#include <gtest/gtest.h>

#include "client/immutable/update_open.h"
#include "client/path_resolution.h"
#include "client/transient_error.h"
#include "client/tree/tree_publication.h"
#include "client/tree/tree_removal.h"
#include "io/runtime/concurrent_loop.h"
#include "simulation/cluster/scenario.h"
#include "support/result_assertions.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

class ImmutableFaultsTest : public testing::TestWithParam<uint64_t> {
 protected:
  using Step = Task<Result<void>> (ImmutableFaultsTest::*)(Client&);

  template <typename T>
  T run_task(Task<Result<T>> task) {
    return get_value(
        scenario.simulator.run_task(scenario.simulator.get_host("owner"), std::move(task)));
  }

  void start_client(Step step) {
    Client& client = *clients.emplace_back(
        scenario.cluster.connect_client(fmt::format("immutable.{}", clients.size())));
    scopes.emplace_back(client.get_runtime()).spawn(repeat_step(client, step));
  }

  Task<void> repeat_step(Client& client, Step step) {
    Runtime& runtime = client.get_runtime();
    while (!is_stopping) {
      std::ignore = co_await (this->*step)(client);
      co_await runtime.sleep_for(runtime.get_random_below(100) * 1ms);
    }
  }

  // The first observation of an inode with a flag must equal all later ones.
  void record_final_state(FileHandle handle, const std::string& state) {
    EXPECT_EQ(final_states.try_emplace(handle, state).first->second, state);
  }

 public:
  Task<Result<void>> render_frame(Client& client) {
    WriterRegistry& writers = client.get_writer_registry();
    FileHandle handle;
    if (client.get_runtime().get_random_below(2) == 0) {
      QFS_CO_ASSIGN_OR_RETURN(const FileAttributes old_frame,
                              co_await client.look_up_entry(top_id, "frame"));
      QFS_CO_ASSIGN_OR_RETURN(const FileAttributes frame,
                              co_await writers.recreate_frozen_file(old_frame.handle));
      handle = frame.handle;
    } else {
      const InodeTemplate inode{.registers_writer = true};
      QFS_CO_ASSIGN_OR_RETURN(
          const FileAttributes frame,
          co_await client.create_file(top_id, "frame", CreateMode::kTruncate, inode));
      handle = frame.handle;
    }
    const bool is_registered = (co_await writers.ensure_registration(handle)).value_or(false);
    const Buffer data = Buffer::copy_from(std::to_string(client.get_runtime().get_random()));
    const Result<WriteResult> result = co_await client.write_file(handle, 0, data);
    EXPECT_FALSE(is_registered && has_error(result, ErrorCode::kNotPermitted));
    if (!result) writers.record_failed_write(handle);
    writers.remove_writer(handle);
    co_return {};
  }

  Task<Result<void>> view_frame(Client& client) {
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes frame,
                            co_await client.look_up_entry(top_id, "frame"));
    if (!frame.is_frozen) co_return {};
    ++frozen_view_count;
    co_return co_await verify_final_file(client, frame.handle);
  }

  // Half of the opens append a record. The file then freezes again, unless it has another writer.
  Task<Result<void>> update_frame(Client& client) {
    Runtime& runtime = client.get_runtime();
    WriterRegistry& writers = client.get_writer_registry();
    QFS_CO_ASSIGN_OR_RETURN(FileAttributes frame, co_await client.look_up_entry(top_id, "frame"));
    {
      PendingWriter writer(client);
      QFS_CO_ASSIGN_OR_RETURN(frame, co_await open_for_update(client, frame, writer));
      if (runtime.get_random_below(2) == 0) co_return {};
      const std::string record = fmt::format("{};", runtime.get_random());
      const Result<WriteResult> result =
          co_await client.write_file(frame.handle, kAppendOffset, Buffer::copy_from(record));
      EXPECT_TRUE(result || is_transient_failure(result)) << format_error(result.error());
      if (result) records_by_offset[result->offset] = record;
    }
    co_await writers.wait_for_release(frame.handle);
    QFS_CO_RETURN_IF_ERROR(co_await writers.freeze_idle_file(frame.handle));
    co_await runtime.sleep_for(runtime.get_random_below(300) * 1ms);
    co_return {};
  }

  // Reads a frozen generation for the first time after the updates of the next 200 ms.
  Task<Result<void>> view_updated_frame(Client& client) {
    const std::map<uint64_t, std::string> earlier_records = records_by_offset;
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes frame,
                            co_await client.look_up_entry(top_id, "frame"));
    if (!frame.is_frozen) co_return {};
    const FileClaim claim = client.claim_file(frame.handle);
    co_await client.get_runtime().sleep_for(200ms);
    QFS_CO_ASSIGN_OR_RETURN(const Buffer data, co_await client.read_file(frame.handle, 0, 1 << 20));
    EXPECT_EQ(data.size(), frame.size);
    expect_records(data, earlier_records);
    ++frozen_view_count;
    co_return {};
  }

  static void expect_records(const Buffer& data, const std::map<uint64_t, std::string>& records) {
    for (const auto& [offset, record] : records)
      ASSERT_EQ(data.get_view().substr(std::min(offset, data.size()), record.size()), record);
  }

  Task<Result<void>> verify_final_file(Client& client, FileHandle handle) {
    const Result<WriteResult> write = co_await client.write_file(handle, 0, Buffer::copy_from("x"));
    EXPECT_FALSE(write);
    QFS_CO_ASSIGN_OR_RETURN(const Buffer data, co_await client.read_file(handle, 0, 1 << 20));
    record_final_state(handle, std::string(data.get_view()));
    co_return {};
  }

  // Starts transactions on a new tree at the time of its publication. None may commit after it.
  Task<Result<void>> publish_changing_tree(Client& client) {
    Runtime& runtime = client.get_runtime();
    const std::string name = std::to_string(runtime.get_random());
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes tree,
                            co_await client.create_directory(top_id, name));
    const InodeId tree_id = tree.handle.inode_id;
    QFS_CO_ASSIGN_OR_RETURN(
        const FileAttributes file,
        co_await client.create_file(top_id, name + ".file", CreateMode::kExclusive));
    QFS_CO_RETURN_IF_ERROR(co_await client.write_file(file.handle, 0, Buffer::copy_from(name)));
    QFS_CO_RETURN_IF_ERROR(co_await client.rename_entry(top_id, name + ".file", tree_id, "file"));

    std::vector<Task<Result<FileAttributes>>> changes;
    changes.push_back(set_flag_after_delay(client, tree.handle));
    changes.push_back(set_flag_after_delay(client, file.handle));
    changes.push_back(client.create_directory(tree_id, "inner"));
    changes.push_back(client.create_file(tree_id, "file", CreateMode::kTruncate));
    const std::vector<Result<FileAttributes>> results = co_await run_all(std::move(changes));
    for (const Result<FileAttributes>& published : std::span(results).first(2)) {
      if (!published) continue;
      QFS_CO_ASSIGN_OR_RETURN(const FileAttributes later,
                              co_await client.get_attributes(published->handle));
      EXPECT_EQ(later.size, published->size);
    }

    TreeWalk walk(runtime);
    const std::string path = "/immutable/" + name;
    QFS_CO_RETURN_IF_ERROR(co_await publish_tree(client, walk, path));
    QFS_CO_RETURN_IF_ERROR(co_await resolve_path(client, path + "/file"));
    QFS_CO_RETURN_IF_ERROR(co_await verify_final_file(client, file.handle));
    QFS_CO_RETURN_IF_ERROR(co_await unpublish_tree(client, walk, path));
    const Result<FileAttributes> removed = co_await resolve_path(client, path + "/file");
    EXPECT_FALSE(removed);
    ++unpublished_count;
    co_return {};
  }

 protected:
  static Task<Result<FileAttributes>> set_flag_after_delay(Client& client, FileHandle handle) {
    Runtime& runtime = client.get_runtime();
    co_await runtime.sleep_for(runtime.get_random_below(4000) * 1us);
    const AttributeChanges changes{.sets_immutable = true};
    co_return co_await client.set_attributes(handle, changes);
  }

  void run_clients_with_faults() {
    scenario.simulator.run_for(2s);
    scenario.run_transient_faults(2);
    is_stopping = true;
    while (std::ranges::any_of(scopes, &TaskScope::get_task_count))
      scenario.simulator.run_for(100ms);
  }

  void remove_files_and_verify_cluster() {
    clients.clear();
    TreeWalk walk(owner->get_runtime());
    run_task(remove_tree(*owner, walk, {nullptr, kRootInodeId, {"immutable", top_id, S_IFDIR}},
                         PublishedTrees::kRemove));
    scenario.verify_final_state();
  }

  Scenario scenario{GetParam()};
  std::unique_ptr<Client> owner = scenario.cluster.connect_client("owner");
  InodeId top_id = run_task(create_directories(*owner, "/immutable")).handle.inode_id;
  std::map<FileHandle, std::string> final_states;
  // Of the acknowledged writes of update_frame().
  std::map<uint64_t, std::string> records_by_offset;
  int frozen_view_count = 0;
  int unpublished_count = 0;
  bool is_stopping = false;
  std::vector<std::unique_ptr<Client>> clients;
  std::deque<TaskScope> scopes;
};

INSTANTIATE_TEST_SUITE_P(Seed, ImmutableFaultsTest, testing::ValuesIn(get_test_seeds(2)),
                         testing::PrintToStringParamName());

TEST_P(ImmutableFaultsTest, FrozenFilesAndPublishedInodesNeverChange) {
  run_task(owner->set_attributes({top_id, 0}, {.is_write_once = true}));
  for (const Step step : {&ImmutableFaultsTest::render_frame, &ImmutableFaultsTest::view_frame,
                          &ImmutableFaultsTest::publish_changing_tree}) {
    start_client(step);
    start_client(step);
  }
  run_clients_with_faults();
  EXPECT_GT(frozen_view_count, 0);
  EXPECT_GT(unpublished_count, 0);
  remove_files_and_verify_cluster();
}

TEST_P(ImmutableFaultsTest, UpdatesKeepAllRecordsAndFrozenGenerationsNeverChange) {
  const FileHandle handle =
      run_task(owner->create_file(top_id, "frame", CreateMode::kExclusive)).handle;
  // The holes keep the extents from merging, so each copy needs two batches.
  const auto write_record = [&](size_t index) -> Task<Result<void>> {
    const uint64_t offset = index * 100;
    const Buffer record = Buffer::copy_from(records_by_offset[offset] = std::to_string(index));
    QFS_CO_RETURN_IF_ERROR(co_await owner->write_file(handle, offset, record));
    co_return {};
  };
  run_task(run_until_error(600, 16, write_record));
  run_task(owner->set_attributes(handle, {.is_write_once = true}));
  ASSERT_TRUE(run_task(owner->get_writer_registry().freeze_idle_file(handle)).is_frozen);
  for (const Step step :
       {&ImmutableFaultsTest::update_frame, &ImmutableFaultsTest::view_updated_frame}) {
    start_client(step);
    start_client(step);
  }
  run_clients_with_faults();
  EXPECT_GT(frozen_view_count, 0);
  const FileHandle last_handle = run_task(owner->look_up_entry(top_id, "frame")).handle;
  EXPECT_GT(last_handle.generation, handle.generation + 1);
  expect_records(run_task(owner->read_file(last_handle, 0, 1 << 20)), records_by_offset);
  remove_files_and_verify_cluster();
}

}  // namespace
}  // namespace quorumfs
