// Clients keep reading counters that change rarely enough to be leased, under faults that are aimed
// at leaders and readers. QUORUMFS_FIRST_SEED and QUORUMFS_SEED_COUNT select the seeds.
#include <deque>

#include "client/path_resolution.h"
#include "common/stripe_geometry.h"
#include "protocol/session_methods.h"
#include "support/result_assertions.h"
#include "support/seeds.h"
#include "support/simulated_cluster.h"

namespace quorumfs {
namespace {

constexpr int kReaderCount = 3;
constexpr int kRoundCount = 24;

// A value that only grows, and that is stored in the contents or the uid of `path`.
struct Counter {
  enum class Change { kOverwrite, kChangeOwner, kReplaceFile, kReplaceDirectory, kChangeAsHolder };

  std::string path;
  Change change;
  FileHandle handle;
  // The highest value that a finished change or read has returned.
  uint32_t observed_value = 0;
};

class ReadLeaseFaultsTest : public testing::TestWithParam<uint64_t> {
 protected:
  Task<void> create_counters() {
    for (Counter& counter : counters) {
      const auto inode =
          co_await (counter.path.starts_with("directory")
                        ? writer->create_directory(kRootInodeId, counter.path)
                        : writer->create_file(kRootInodeId, counter.path, CreateMode::kExclusive));
      counter.handle = get_value(inode).handle;
    }
  }

  Task<Result<void>> store_value(const Counter& counter, uint32_t value) {
    const std::string text = std::to_string(value);
    if (counter.change == Counter::Change::kOverwrite) {
      const TimePoint start_time = simulator.get_time();
      QFS_CO_RETURN_IF_ERROR(
          co_await writer->write_file(counter.handle, 0, Buffer::copy_from(text)));
      EXPECT_LT(simulator.get_time() - start_time, 2s);
    } else if (counter.change == Counter::Change::kChangeOwner) {
      QFS_CO_RETURN_IF_ERROR(co_await writer->set_attributes(counter.handle, {.uid = value}));
    } else if (counter.change == Counter::Change::kChangeAsHolder) {
      // The writer is the only holder of the new directory until a reader polls it.
      const Counter replaced{counter.path, Counter::Change::kReplaceDirectory};
      QFS_CO_RETURN_IF_ERROR(co_await store_value(replaced, counter.observed_value));
      QFS_CO_ASSIGN_OR_RETURN(const FileAttributes directory,
                              co_await resolve_path(*writer, counter.path));
      QFS_CO_RETURN_IF_ERROR(co_await writer->set_attributes(directory.handle, {.uid = value}));
    } else {
      const std::string name = fmt::format("{}.{}", counter.path, text);
      QFS_CO_RETURN_IF_ERROR(co_await (
          counter.change == Counter::Change::kReplaceFile
              ? writer->create_file(kRootInodeId, name, CreateMode::kExclusive, {.uid = value})
              : writer->create_directory(kRootInodeId, name, {.uid = value})));
      co_return co_await writer->rename_entry(kRootInodeId, name, kRootInodeId, counter.path);
    }
    co_return {};
  }

  Task<void> change_counter(Counter& counter, uint32_t value) {
    EXPECT_TRUE(is_ok(co_await store_value(counter, value))) << counter.path;
    counter.observed_value = value;
  }

  static Task<Result<uint32_t>> read_value(Client& client, const Counter& counter) {
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes attributes,
                            co_await resolve_path(client, counter.path));
    if (counter.change != Counter::Change::kOverwrite) co_return attributes.uid;
    QFS_CO_ASSIGN_OR_RETURN(const Buffer text, co_await client.read_file(counter.handle, 0, 10));
    co_return text.empty() ? 0 : std::stoul(std::string(text.get_view()));
  }

  static Task<void> poll_counter(Client& client, Counter& counter) {
    while (true) {
      const uint32_t min_value = counter.observed_value;
      if (const Result<uint32_t> value = co_await read_value(client, counter)) {
        EXPECT_GE(*value, min_value) << counter.path << ": stale read";
        counter.observed_value = std::max(counter.observed_value, *value);
      } else {
        EXPECT_TRUE(is_error(value, ErrorCode::kUnavailable)) << counter.path;
      }
      co_await client.get_runtime().sleep_for(client.get_runtime().add_jitter(10ms));
    }
  }

  uint64_t draw_below(uint64_t bound) { return simulator.get_random_engine()() % bound; }

  SimulatedHost& get_reader_host(uint64_t index) {
    return simulator.get_host(fmt::format("reader.{}", index));
  }

  void set_disk_delay(Duration delay) {
    for (int index = 0; index < kVoterCount; ++index) {
      cluster.get_host(index).get_disk().set_injected_delay(delay);
    }
  }

  void inject_reader_fault() {
    SimulatedHost& host = get_reader_host(draw_below(kReaderCount));
    const uint64_t fault = draw_below(5);
    if (fault == 0) host.set_paused(true);
    if (fault == 1) host.set_network_delay(1ms * draw_below(400));
    for (int index = 0; index < kVoterCount; ++index) {
      if (fault == 2) simulator.block_link(cluster.get_host(index).get_name(), host.get_name());
      if (fault == 3) simulator.block_link(host.get_name(), cluster.get_host(index).get_name());
    }
  }

  void inject_leader_fault() {
    const std::vector<int> leader_indexes = cluster.get_leader_indexes();
    const int leader_index = leader_indexes.at(draw_below(leader_indexes.size()));
    SimulatedHost& host = cluster.get_host(leader_index);
    const uint64_t fault = draw_below(5);
    if (fault == 0) {
      GroupHost& group_host = *cluster.find_node(leader_index)->find_group_host();
      simulator.run_task(host, group_host.hand_over_leaderships(simulator.get_time() + 1s));
    }
    if (fault <= 1) cluster.crash_node(leader_index);
    if (fault == 2) host.set_paused(true);
    // Only the readers still reach this leader.
    if (fault == 3) simulator.block_link("writer", host.get_name());
    for (int index = 0; fault == 3 && index < kVoterCount; ++index) {
      if (index == leader_index) continue;
      simulator.block_both_directions(host.get_name(), cluster.get_host(index).get_name());
    }
  }

  void remove_faults() {
    simulator.unblock_all_links();
    for (int index = 0; index < kReaderCount; ++index) {
      get_reader_host(index).set_paused(false);
      get_reader_host(index).set_network_delay(0s);
    }
    for (int index = 0; index < kVoterCount; ++index) get_value(cluster.start_node(index));
  }

  Simulator simulator{GetParam()};
  SimulatedCluster cluster{simulator,
                           {.node_count = kVoterCount + kShardCount,
                            .metadata_node_count = kVoterCount,
                            .partition_count = 2}};
  std::unique_ptr<Client> writer = cluster.connect_client("writer");
  // Consecutive directories are in different partitions.
  std::vector<Counter> counters{{"file0", Counter::Change::kOverwrite},
                                {"file1", Counter::Change::kChangeOwner},
                                {"file2", Counter::Change::kReplaceFile},
                                {"directory0", Counter::Change::kChangeOwner},
                                {"directory1", Counter::Change::kChangeOwner},
                                {"directory2", Counter::Change::kReplaceDirectory},
                                {"directory3", Counter::Change::kChangeAsHolder}};
};

INSTANTIATE_TEST_SUITE_P(Seed, ReadLeaseFaultsTest, testing::ValuesIn(get_test_seeds(3)),
                         testing::PrintToStringParamName());

TEST_P(ReadLeaseFaultsTest, NoReadIsStaleAndNoChangeFails) {
  simulator.run_task(simulator.get_host("writer"), create_counters());
  std::vector<std::unique_ptr<Client>> readers;
  std::deque<TaskScope> reads;
  for (int index = 0; index < kReaderCount; ++index) {
    readers.push_back(cluster.connect_client(get_reader_host(index).get_name()));
    reads.emplace_back(get_reader_host(index));
    for (Counter& counter : counters) reads.back().spawn(poll_counter(*readers.back(), counter));
  }
  for (uint32_t value = 1; value <= kRoundCount && !HasFailure(); ++value) {
    simulator.run_for(2 * kReadLeaseBackoff + 1ms * draw_below(500));
    // Slow disks keep transactions prepared while readers ask for leases.
    set_disk_delay(draw_below(3) == 0 ? 20ms : 0ms);
    inject_reader_fault();
    simulator.run_for(1ms * draw_below(100));
    const bool is_leader_fault_first = draw_below(2) == 0;
    if (is_leader_fault_first) inject_leader_fault();
    TaskScope changes(writer->get_runtime());
    for (Counter& counter : counters) {
      // The unchanged counters keep the readers' sessions renewed.
      if (draw_below(2) == 0) changes.spawn(change_counter(counter, value));
    }
    simulator.run_for(1us * (1 << draw_below(19)));
    if (!is_leader_fault_first) inject_leader_fault();
    ASSERT_TRUE(simulator.run_until([&] { return changes.get_task_count() == 0; }, 20s));
    remove_faults();
  }
  EXPECT_GT(cluster.sum_metric("metadata_read_lease_timeouts_total"), 0);
  EXPECT_GT(cluster.sum_metric("metadata_read_lease_recalls_total"),
            cluster.sum_metric("metadata_read_lease_timeouts_total"));
}

}  // namespace
}  // namespace quorumfs
