// Runs namespace workloads across partitions while leaders crash, pause and are cut off.
#include <ranges>
#include <set>

#include "metadata_cluster.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

class RandomFaultsTest : public testing::TestWithParam<uint64_t> {
 protected:
  using EntryName = std::pair<InodeId, std::string>;

  RandomFaultsTest() {
    for (PartitionId id = 0; id < MetadataCluster::kPartitionCount; ++id) {
      directory_ids.push_back(cluster.create_directory(kRootInodeId, std::to_string(id), id));
    }
  }

  uint64_t draw_below(uint64_t bound) { return cluster.simulator.get_random_engine()() % bound; }
  InodeId draw_directory() { return directory_ids[draw_below(directory_ids.size())]; }

  // Sometimes gives up early and aborts, to race the abort with each phase of the transaction.
  Task<Result<proto::MutationResponse>> mutate(MetadataClient& client,
                                               proto::MutationRequest request) {
    co_await client.host.sleep_for(draw_below(20) * 1ms);
    const bool should_abort = draw_below(4) == 0;
    const Duration timeout = should_abort ? 200us + draw_below(5000) * 1us : Duration(2s);
    auto result = co_await client.mutate(std::move(request), timeout, should_abort);
    success_count += result.has_value();
    co_return result;
  }

  // No other client uses these names, so a model predicts every result.
  Task<void> change_private_files(MetadataClient& client) {
    std::map<EntryName, InodeId> entries;
    const auto draw_name = [&] {
      return EntryName(draw_directory(), fmt::format("{:x}.{}", client.client_id, draw_below(2)));
    };
    while (is_running) {
      const EntryName source = draw_name();
      const EntryName target = draw_name();
      const InodeId source_inode_id = entries[source];
      const InodeId target_inode_id = entries[target];
      std::map<EntryName, InodeId> changed_entries = entries;
      proto::MutationRequest request;
      if (source_inode_id == 0) {
        request = make_create(source.first, source.second);
      } else if (target_inode_id == 0 && draw_below(2) == 0) {
        request = make_link(target.first, target.second, source_inode_id);
        changed_entries[target] = source_inode_id;
      } else if (draw_below(3) == 0) {
        request = make_remove(source.first, source.second);
        changed_entries[source] = 0;
      } else {
        request = make_rename(source.first, source.second, target.first, target.second);
        if (source_inode_id != target_inode_id) {
          changed_entries[target] = std::exchange(changed_entries[source], 0);
        }
      }
      const auto result = co_await mutate(client, request);
      if (result) {
        entries = changed_entries;
        if (result->is_created()) entries[source] = result->attributes().inode_id();
      } else {
        EXPECT_TRUE(is_error(result, ErrorCode::kAborted)) << request.DebugString();
      }
      for (const InodeId inode_id : {source_inode_id, target_inode_id}) {
        if (inode_id == 0) continue;
        EXPECT_EQ((co_await client.get_inode(inode_id)).link_count(),
                  std::ranges::count(entries | std::views::values, inode_id));
      }
      EXPECT_EQ(co_await client.look_up(source.first, source.second), entries[source]);
      EXPECT_EQ(co_await client.look_up(target.first, target.second), entries[target]);
    }
  }

  // The clients race to create, remove and move the same few directories into each other.
  Task<void> change_shared_directories(MetadataClient& client) {
    const auto draw_name = [&] { return std::string(1, 'a' + draw_below(2)); };
    const auto draw_parent = [&]() -> Task<InodeId> {
      InodeId parent_id = draw_directory();
      for (int depth = draw_below(4); depth > 0; --depth) {
        const InodeId child_id = co_await client.look_up(parent_id, draw_name());
        if (child_id != 0) parent_id = child_id;
      }
      co_return parent_id;
    };
    const std::set<ErrorCode> expected_codes{ErrorCode::kAborted, ErrorCode::kNotFound,
                                             ErrorCode::kNotEmpty, ErrorCode::kAlreadyExists,
                                             ErrorCode::kInvalidArgument};
    while (is_running) {
      const InodeId source_id = co_await draw_parent();
      const InodeId target_id = co_await draw_parent();
      const uint64_t choice = draw_below(4);
      const auto result = co_await mutate(
          client, choice == 0   ? make_mkdir(source_id, draw_name())
                  : choice == 1 ? make_remove(source_id, draw_name(), true)
                                : make_rename(source_id, draw_name(), target_id, draw_name()));
      EXPECT_TRUE(result || expected_codes.contains(result.error().code))
          << format_error(result.error());
    }
  }

  // Renames ever newer inodes of partition 0 from partition 1 over an entry in partition 2.
  Task<void> publish_files(MetadataClient& client) {
    while (is_running) {
      co_await client.mutate(make_create(directory_ids[0], "new"));
      co_await client.mutate(make_rename(directory_ids[0], "new", directory_ids[1], "draft", true));
      co_await mutate(client,
                      make_rename(directory_ids[1], "draft", directory_ids[2], "published"));
    }
  }

  // Checks that the rename appears to happen at one instant in all partitions.
  Task<void> read_published_files(MetadataClient& client) {
    InodeId published_id = 0;
    while (is_running) {
      const InodeId draft_id = co_await client.look_up(directory_ids[1], "draft");
      const bool was_draft_moved = co_await client.look_up(directory_ids[1], "draft") != draft_id;
      const InodeId previous_id = published_id;
      if (was_draft_moved && previous_id != 0 && draft_id != 0) {
        EXPECT_EQ((co_await client.get_inode(previous_id)).link_count(), 0);
      }
      published_id = co_await client.look_up(directory_ids[2], "published");
      EXPECT_GE(published_id, was_draft_moved ? std::max(draft_id, previous_id) : previous_id);
      if (published_id == previous_id) continue;
      EXPECT_NE(co_await client.look_up(directory_ids[1], "draft"), published_id);
      if (previous_id != 0) EXPECT_EQ((co_await client.get_inode(previous_id)).link_count(), 0);
    }
  }

  Task<void> append_to_log(MetadataClient& client, proto::InodeAttributes log_file) {
    while (is_running) {
      const auto result = co_await mutate(client, make_append(log_file, make_extent(1)));
      if (result) {
        EXPECT_TRUE(appended_offsets.insert(result->offset()).second);
      } else {
        EXPECT_TRUE(is_error(result, ErrorCode::kAborted));
      }
    }
  }

  void inject_fault() {
    Simulator& simulator = cluster.simulator;
    const NodeId leader_id = cluster.find_leader(draw_below(MetadataCluster::kPartitionCount));
    const uint64_t choice = draw_below(10);
    if (choice < 5) {
      cluster.crash_node(leader_id);
    } else if (choice < 7) {
      cluster.get_host(leader_id).set_paused(true);
    } else if (choice < 9) {
      simulator.isolate_host(cluster.get_host(leader_id).get_name());
    } else {
      for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id) cluster.crash_node(node_id);
    }
    simulator.run_for(draw_below(2000) * 1ms);
    simulator.unblock_all_links();
    for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id) {
      cluster.get_host(node_id).set_paused(false);
      if (!cluster.is_running(node_id)) cluster.start_node(node_id);
    }
    simulator.run_for(draw_below(700) * 1ms);
  }

  // Short leases keep the directory workload busy although leaders change often.
  MetadataCluster cluster{GetParam(), {.directory_lease = 20ms}};
  std::vector<InodeId> directory_ids;
  bool is_running = true;
  int success_count = 0;
  std::set<uint64_t> appended_offsets;
};

TEST_P(RandomFaultsTest, TransactionsAreAtomicAndApplyOnce) {
  const proto::InodeAttributes log_file = cluster.mutate_inode(make_create(kRootInodeId, "log"));
  std::vector<std::unique_ptr<TaskScope>> workloads;
  const auto start_workload = [&](auto workload, auto... arguments) {
    MetadataClient& client = cluster.get_client(workloads.size() + 1);
    workloads.push_back(std::make_unique<TaskScope>(client.host));
    workloads.back()->spawn((this->*workload)(client, arguments...));
  };
  using Test = std::remove_pointer_t<decltype(this)>;
  for (int i = 0; i < 2; ++i) start_workload(&Test::change_private_files);
  for (int i = 0; i < 4; ++i) start_workload(&Test::change_shared_directories);
  for (int i = 0; i < 2; ++i) start_workload(&Test::append_to_log, log_file);
  start_workload(&Test::publish_files);
  start_workload(&Test::read_published_files);
  for (int i = 0; i < 8; ++i) inject_fault();

  is_running = false;
  for (const auto& workload : workloads) {
    ASSERT_TRUE(cluster.simulator.run_until([&] { return workload->get_task_count() == 0; }, 1min));
  }
  EXPECT_GT(success_count, 100);
  EXPECT_EQ(cluster.run(cluster.get_client().get_inode(log_file.inode_id())).size(),
            appended_offsets.size());
  cluster.expect_consistent_state();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultsTest, testing::ValuesIn(get_test_seeds(6)),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace quorumfs
