// A partition whose quorum needs more than half of a write's timeout for each sync.
#include "client_fixture.h"
#include "support/known_issue.h"

namespace quorumfs {
namespace {

class SlowCommitTest : public ClientFixture {
 protected:
  SlowCommitTest() {
    first = cluster.connect_client("first");
    second = cluster.connect_client("second");
    simulator.run_for(5s);
    get_value(append_text(*first, "a"));
    get_value(append_text(*second, "a"));
  }

  void set_follower_disk_delay(Duration delay) {
    const std::vector<int> leader_indexes = cluster.get_leader_indexes();
    for (int index = 0; index < kMetadataNodeCount; ++index) {
      const bool is_leader = std::ranges::count(leader_indexes, index) > 0;
      cluster.get_host(index).get_disk().set_injected_delay(is_leader ? 0s : delay);
    }
  }

  // The append of `second` starts 200 ms after that of `first` to `first_file`.
  void run_overlapping_appends(FileHandle first_file) {
    std::optional<Result<WriteResult>> first_result;
    TaskScope tasks(first->get_runtime());
    tasks.spawn(detail::store_result(
        first->write_file(first_file, kAppendOffset, Buffer::copy_from("b")), first_result));
    simulator.run_for(200ms);
    results.push_back(append_text(*second, "b"));
    ASSERT_TRUE(simulator.run_until([&] { return first_result.has_value(); }, 2s));
    results.push_back(first_result.value());
  }

  std::vector<Result<WriteResult>> results;
};

TEST_F(SlowCommitTest, WriteBehindARunningSyncIsRefusedInsteadOfUnknown) {
  set_follower_disk_delay(1150ms);
  // The leader measures these two rounds.
  create_file("other1");
  create_file("other2");
  for (int i = 0; i < 20; ++i) run_overlapping_appends(file);
  size_t success_count = 0;
  for (const Result<WriteResult>& result : results) {
    success_count += result.has_value();
    EXPECT_FALSE(has_error(result, ErrorCode::kOutcomeUnknown));
  }
  EXPECT_GE(success_count, 10);
  set_follower_disk_delay(0s);
  EXPECT_EQ(read_text(*first), "aa" + std::string(success_count, 'b'));
}

TEST_F(SlowCommitTest, WriteDuringASyncOfAnotherPartitionIsRefusedInsteadOfUnknown) {
  const FileHandle other_file = create_file_in_other_partition();
  get_value(run(*first, first->write_file(other_file, kAppendOffset, Buffer::copy_from("a"))));
  set_follower_disk_delay(1150ms);
  create_file("other1");
  create_file("other2");
  run_overlapping_appends(other_file);
  EXPECT_TRUE(has_error(results.at(0), ErrorCode::kOverloaded));
  EXPECT_TRUE(is_ok(results.at(1)));
  set_follower_disk_delay(0s);
  EXPECT_EQ(read_text(*first), "aa");
  simulator.run_for(1s);
  EXPECT_TRUE(is_ok(append_text(*second, "c")));
}

// The shards and the commit of a write then take at most 400 ms each.
TEST_F(SlowCommitTest, FewWritersAreNotRefusedWhenSyncsRiseTo200Milliseconds) {
  constexpr int kWriterCount = 8;
  Runtime& runtime = first->get_runtime();
  const auto run_writer = [&]() -> Task<void> {
    while (true) {
      co_await runtime.sleep_for(runtime.add_jitter(20ms));
      Result<WriteResult> result =
          co_await first->write_file(file, kAppendOffset, Buffer::copy_from("b"));
      results.push_back(std::move(result));
    }
  };
  TaskScope writers(runtime);
  for (int i = 0; i < kWriterCount; ++i) writers.spawn(run_writer());
  for (Duration interval = 60ms; interval <= 100ms; interval += 40ms) {
    simulator.run_for(1s);
    const int leader_index = cluster.get_leader_indexes()[get_inode_partition(file.inode_id)];
    for (int offset = 0; offset < kMetadataNodeCount; ++offset) {
      const int index = (leader_index + offset) % kMetadataNodeCount;
      for (const int host_index : {index, kMetadataNodeCount + index})
        cluster.get_host(host_index).get_disk().set_injected_delay(200ms);
      simulator.run_for(interval);
    }
    simulator.run_for(6s);
    for (int index = 0; index < 2 * kMetadataNodeCount; ++index)
      cluster.get_host(index).get_disk().set_injected_delay(0s);
  }
  size_t refusal_count = 0;
  for (const Result<WriteResult>& result : results) {
    EXPECT_FALSE(has_error(result, ErrorCode::kOutcomeUnknown));
    refusal_count += !result;
  }
  check_known_issue(refusal_count == 0, "the write window refuses writes on slow disks",
                    refusal_count);
}

TEST_F(SlowCommitTest, WriteThatWaitsForItsSettlementIsNotRefused) {
  const auto client = cluster.connect_client("third", {.waits_for_settlement = true});
  get_value(append_text(*client, "b"));
  set_follower_disk_delay(2s);
  create_file("other1");
  create_file("other2");
  EXPECT_TRUE(is_ok(append_text(*client, "c")));
}

}  // namespace
}  // namespace quorumfs
