// Clients take turns at every kind of change to a few files, with faults in between. One
// operation runs at a time, so each read has exactly one correct result.
#include <gtest/gtest.h>

#include "client/lock_manager.h"
#include "client/transient_error.h"
#include "common/stripe_geometry.h"
#include "maintenance/operations/reclamation_run.h"
#include "support/result_assertions.h"
#include "support/seeds.h"
#include "support/simulated_cluster.h"

namespace quorumfs {
namespace {

class FileOperationsTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr int kClientCount = 3;

  struct Generation {
    FileHandle handle;
    std::string contents;
  };

  struct File {
    std::string name;
    InodeId directory_id = kRootInodeId;
    Generation current;
    std::optional<Generation> retained;
    FileClaim claim;
  };

  FileOperationsTest() {
    simulator.get_network_options().duplication_probability = 0.1;
    simulator.run_for(3s);
    for (int i = 0; i < kClientCount; ++i) restart_client(i);
    for (const char* name : {"a", "b", "c"}) {
      directory_ids.push_back(
          get_value(run_task(get_client().create_directory(kRootInodeId, name))).handle.inode_id);
    }
    for (File& file : files) create_generation(file, CreateMode::kExclusive);
  }

  static std::string get_host_name(int index) { return fmt::format("client.{}", index); }
  uint64_t draw_below(uint64_t limit) { return simulator.get_random_engine()() % limit; }
  Client& get_client() { return *clients[client_index]; }

  template <typename T>
  T run_task(Task<T> task) {
    return simulator.run_task(simulator.get_host(get_host_name(client_index)), std::move(task));
  }

  void restart_client(int index) {
    simulator.get_host(get_host_name(index)).set_paused(false);
    clients[index] = cluster.connect_client(get_host_name(index));
  }

  void create_generation(File& file, CreateMode mode) {
    file.current = {
        get_value(run_task(get_client().create_file(file.directory_id, file.name, mode))).handle};
  }

  void replace_generation(File& file) {
    file.retained = file.current;
    file.claim = administrator->claim_file(file.current.handle);
    if (draw_below(2) == 0) {
      get_value(run_task(get_client().remove_file(file.directory_id, file.name)));
    }
    create_generation(file, CreateMode::kRecreate);
  }

  void write_bytes(Generation& generation, uint64_t offset) {
    std::string data(1 + draw_below(draw_below(30) == 0 ? 300'000 : 500), '\0');
    std::ranges::generate(data, std::ref(simulator.get_random_engine()));
    const auto result =
        run_task(get_client().write_file(generation.handle, offset, Buffer::copy_from(data)));
    ASSERT_TRUE(is_ok(result));
    std::string& contents = generation.contents;
    ASSERT_EQ(result->offset, offset == kAppendOffset ? contents.size() : offset);
    contents.resize(std::max(contents.size(), result->offset + data.size()));
    contents.replace(result->offset, data.size(), data);
  }

  void verify_contents(const File& file) {
    std::vector<const Generation*> generations{&file.current};
    if (file.retained) generations.push_back(&*file.retained);
    std::ranges::shuffle(generations, simulator.get_random_engine());
    const uint64_t offset = draw_below(2) * draw_below(file.current.contents.size() + 1);
    const uint64_t length = draw_below(2) == 0 ? kMaxWriteLength : 1 + draw_below(1000);
    std::vector<Task<Result<Buffer>>> reads;
    reads.reserve(generations.size());
    for (const Generation* generation : generations) {
      reads.push_back(get_client().read_file(generation->handle, offset, length));
    }
    const auto results = run_task(run_all(std::move(reads)));
    for (size_t i = 0; i < results.size(); ++i) {
      const std::string_view contents = generations[i]->contents;
      ASSERT_TRUE(get_value(results[i]).get_view() ==
                  contents.substr(std::min(offset, contents.size()), length));
    }
  }

  void run_rare_operation(File& file) {
    Client& client = get_client();
    auto& [handle, contents] = file.current;
    const InodeId directory_id = directory_ids[draw_below(directory_ids.size())];
    switch (draw_below(7)) {
      case 0:
        return write_bytes(file.current, draw_below(contents.size() + 100));
      case 1:
        contents.resize(draw_below(contents.size() + 100));
        get_value(run_task(client.set_attributes(handle, {.size = contents.size()})));
        return;
      case 2:
        return replace_generation(file);
      case 3:
        return get_value(run_task(client.rename_entry(
            std::exchange(file.directory_id, directory_id), file.name, directory_id, file.name)));
      case 4:
        for (const LockType type : {LockType::kExclusive, LockType::kUnlocked}) {
          get_value(run_task(client.get_lock_manager().set_lock(handle.inode_id, {.type = type})));
          write_bytes(file.current, kAppendOffset);
        }
        return;
      case 5:
        return create_generation(file, CreateMode::kTruncate);
      default:
        if (!file.retained) return;
        ASSERT_TRUE(is_error(run_task(client.write_file(file.retained->handle, kAppendOffset,
                                                        Buffer::copy_from("late"))),
                             ErrorCode::kFileGone));
    }
  }

  void run_turn() {
    File& file = files[draw_below(files.size())];
    const bool is_reader = draw_below(2) == 0;
    for (uint64_t count = 1 + draw_below(12); count > 0 && !HasFailure(); --count) {
      const uint64_t choice = draw_below(is_reader ? 3 : 24);
      if (choice < 2) {
        verify_contents(file);
      } else if (choice < 3) {
        const auto attributes =
            get_value(run_task(get_client().look_up_entry(file.directory_id, file.name)));
        ASSERT_TRUE(attributes.handle == file.current.handle);
        ASSERT_EQ(attributes.size, file.current.contents.size());
      } else if (choice < 6) {
        run_rare_operation(file);
      } else {
        write_bytes(file.current, choice % 2 == 0 ? kAppendOffset : file.current.contents.size());
      }
    }
  }

  // A client stays paused or cut off at most until its next turn.
  void end_turn() {
    const int previous_index =
        std::exchange(client_index, static_cast<int>(draw_below(kClientCount)));
    const std::string previous_name = get_host_name(previous_index);
    simulator.unblock_all_links();
    const uint64_t choice = draw_below(40);
    if (choice < 10) {
      simulator.get_host(previous_name).set_paused(true);
    } else if (choice < 20) {
      if (previous_index != client_index) simulator.isolate_host(previous_name);
    } else if (choice < 23) {
      restart_client(previous_index);
    }
    if (draw_below(10) == 0) {
      const int node_index = static_cast<int>(draw_below(cluster.get_node_count()));
      cluster.crash_node(node_index);
      get_value(cluster.start_node(node_index));
    } else if (draw_below(40) == 0) {
      get_value(
          simulator.run_task(simulator.get_host("administrator"),
                             run_reclamation(group_client, administrator->get_cluster_view())));
    }
    if (draw_below(3) == 0) simulator.run_for(draw_below(4000) * 1ms);
    simulator.get_host(get_host_name(client_index)).set_paused(false);
  }

  Simulator simulator{GetParam()};
  SimulatedCluster cluster{simulator, {.node_count = 16}};
  std::unique_ptr<Client> administrator = cluster.connect_client("administrator");
  GroupClient group_client{administrator->get_rpc_client(), administrator->get_cluster_view()};
  std::array<std::unique_ptr<Client>, kClientCount> clients;
  int client_index = 0;
  std::vector<InodeId> directory_ids;
  std::array<File, 2> files{{{"first"}, {"second"}}};
};

INSTANTIATE_TEST_SUITE_P(Seed, FileOperationsTest, testing::ValuesIn(get_test_seeds(2)),
                         testing::PrintToStringParamName());

TEST_P(FileOperationsTest, EachReadReturnsTheLatestContents) {
  for (int turn = 0; turn < 200 && !HasFailure(); ++turn) {
    SCOPED_TRACE(fmt::format("turn {}", turn));
    run_turn();
    end_turn();
  }
}

}  // namespace
}  // namespace quorumfs
