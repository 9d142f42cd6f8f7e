// Concurrent writes, reads and deletions against a model, with crashes at random points.
#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include <filesystem>
#include <list>

#include "common/log.h"
#include "io/runtime/event_loop.h"
#include "storage_cluster.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

constexpr uint64_t kFragmentLength = 600'000;
constexpr size_t kFragmentCount = 4;

enum class Corruption {
  kNone,
  // Each flipped bit may cost one block.
  kFragments,
  // A flipped bit may also cost a journal batch, with any number of shards and drop records.
  kFragmentsAndJournal,
};

struct FragmentModel {
  FragmentKey key;
  // Acknowledged or reported as durable, with no deletion in progress or started since.
  RangeSet durable_ranges;
  // May be present.
  RangeSet sent_ranges;
  // Writes that were in progress at or after the start of the last deletion.
  RangeSet ranges_since_deletion;
  std::list<Range> writes_in_progress;
  // Odd from the start of a deletion until one is acknowledged.
  uint64_t deletion_phase = 0;
  uint64_t append_offset = 0;
};

class Workload {
 public:
  // With `corruption`, bytes may be missing but never wrong.
  Workload(StorageClient& client, Corruption corruption)
      : client_(client),
        runtime_(client.client.get_runtime()),
        is_corruption_injected_(corruption != Corruption::kNone),
        is_journal_intact_(corruption != Corruption::kFragmentsAndJournal) {
    for (uint32_t i = 0; i < kFragmentCount; ++i) {
      fragments_.push_back({{make_segment_id(i % 2, 1, i), static_cast<uint8_t>(i)}});
    }
  }

  Task<void> run_for(Duration duration) {
    TaskScope tasks(runtime_);
    for (int i = 0; i < 8; ++i) tasks.spawn(run_operations());
    tasks.spawn(run_deletions());
    co_await runtime_.sleep_for(duration);
  }

  // Returns the total length of the node's ranges.
  Task<uint64_t> verify_after_restart() {
    uint64_t total_length = 0;
    for (FragmentModel& fragment : fragments_) {
      RangeSet ranges = get_value(co_await client_.get_durable_ranges(fragment.key));
      while (!co_await read_and_verify(fragment, ranges) && is_corruption_injected_) {
        ranges = get_value(co_await client_.get_durable_ranges(fragment.key));
      }
      EXPECT_EQ(ranges.get_difference(fragment.sent_ranges), RangeSet());
      if (!is_corruption_injected_) {
        EXPECT_EQ(fragment.durable_ranges.get_difference(ranges), RangeSet());
        EXPECT_TRUE(is_ok(co_await client_.read_and_verify(fragment.key, ranges)));
      }
      lost_block_count_ += get_overlapping_blocks(fragment.durable_ranges.get_difference(ranges))
                               .get_total_length() /
                           kBlockLength;
      if (is_journal_intact_) fragment.sent_ranges = ranges;
      fragment.writes_in_progress.clear();
      fragment.durable_ranges = ranges;
      fragment.deletion_phase = 0;
      total_length += ranges.get_total_length();
    }
    // The empty write waits for a group commit, so that no crash can undo the drops seen above.
    if (is_corruption_injected_) EXPECT_TRUE(is_ok(co_await client_.write({}, {})));
    co_return total_length;
  }

  // Makes each writer and reader pause for up to `pause` between its operations.
  void set_max_pause(Duration pause) { max_pause_ = pause; }

  uint64_t get_acknowledged_count() const { return acknowledged_count_; }
  uint64_t get_lost_block_count() const { return lost_block_count_; }

 private:
  FragmentModel& choose_fragment() { return fragments_[runtime_.get_random_below(kFragmentCount)]; }

  Range choose_range(FragmentModel& fragment) {
    constexpr std::array<uint64_t, 4> kLimits{100, 3000, 3 * kBlockLength, 60'000};
    const uint64_t length = 1 + runtime_.get_random_below(kLimits[runtime_.get_random_below(4)]);
    if (runtime_.get_random_below(4) == 0) {
      const uint64_t begin = runtime_.get_random_below(kFragmentLength);
      const Range unaligned{begin, begin + length};
      return runtime_.get_random_below(2) == 0 ? unaligned : get_overlapping_blocks(unaligned);
    }
    const uint64_t begin = fragment.append_offset;
    fragment.append_offset = (begin + length) % kFragmentLength;
    return {begin, begin + length};
  }

  Task<bool> read_and_verify(FragmentModel& fragment, RangeSet ranges) {
    const Result<void> result = co_await client_.read_and_verify(fragment.key, ranges);
    EXPECT_TRUE(is_corruption_injected_ || !has_error(result, ErrorCode::kCorruption));
    co_return !has_error(result, ErrorCode::kRangeMissing) &&
        !has_error(result, ErrorCode::kCorruption);
  }

  Task<void> run_operations() {
    while (true) {
      if (max_pause_ > 0s)
        co_await runtime_.sleep_for(Duration(runtime_.get_random_below(max_pause_.count())));
      FragmentModel& fragment = choose_fragment();
      const uint64_t phase = fragment.deletion_phase;
      const auto is_undisturbed = [&] {
        return phase % 2 == 0 && phase == fragment.deletion_phase;
      };
      const uint64_t choice = runtime_.get_random_below(10);
      if (choice < 6) {
        const Range range = choose_range(fragment);
        fragment.sent_ranges.add(range);
        fragment.ranges_since_deletion.add(range);
        const auto write =
            fragment.writes_in_progress.insert(fragment.writes_in_progress.end(), range);
        const Result<proto::Empty> result = co_await client_.write(fragment.key, range);
        if (result) fragment.writes_in_progress.erase(write);
        EXPECT_FALSE(has_error(result, ErrorCode::kConflict));
        if (result && is_undisturbed()) fragment.durable_ranges.add(range);
        acknowledged_count_ += result.has_value();
      } else if (choice < 7) {
        const Result<RangeSet> ranges = co_await client_.get_durable_ranges(fragment.key);
        if (ranges && is_undisturbed()) fragment.durable_ranges.add(*ranges);
      } else {
        const uint64_t begin = runtime_.get_random_below(kFragmentLength);
        const bool is_present = co_await read_and_verify(
            fragment, fragment.durable_ranges.get_intersection({begin, begin + 50'000}));
        EXPECT_TRUE(is_present || is_corruption_injected_ || !is_undisturbed());
      }
    }
  }

  Task<void> run_deletions() {
    while (true) {
      co_await runtime_.sleep_for(1us * runtime_.get_random_below(20'000));
      FragmentModel& fragment = choose_fragment();
      fragment.deletion_phase |= 1;
      fragment.durable_ranges = {};
      fragment.ranges_since_deletion = {};
      for (const Range& range : fragment.writes_in_progress)
        fragment.ranges_since_deletion.add(range);
      if (!co_await client_.delete_fragment(fragment.key)) continue;
      ++fragment.deletion_phase;
      if (is_journal_intact_) fragment.sent_ranges = fragment.ranges_since_deletion;
    }
  }

  StorageClient& client_;
  Runtime& runtime_;
  bool is_corruption_injected_;
  bool is_journal_intact_;
  std::vector<FragmentModel> fragments_;
  Duration max_pause_{0};
  uint64_t acknowledged_count_ = 0;
  uint64_t lost_block_count_ = 0;
};

void run_seed(uint64_t seed, Corruption corruption) {
  if (testing::Test::HasFailure()) return;
  SCOPED_TRACE(testing::Message() << "seed " << seed);
  StorageCluster cluster(seed);
  SimulatedHost& host = cluster.client_host;
  cluster.options.journal_bytes = (64 << 10) << host.get_random_below(5);
  cluster.options.checkpoint_interval = 1ms * (1 + host.get_random_below(20));
  cluster.options.min_direct_write_bytes = 4000 * host.get_random_below(5);
  cluster.options.scrub_interval = 5ms;
  cluster.options.scrub_bytes_per_second = 500'000'000;
  // The failure of one of several disks would make ranges disappear.
  const bool has_several_disks = host.get_random_below(4) == 0;
  if (has_several_disks) cluster.disk_indexes = {0, 1};
  get_value(cluster.start_node());

  Workload workload(cluster.get_client(), corruption);
  const bool is_journal_corrupted = corruption == Corruption::kFragmentsAndJournal;
  uint64_t flipped_bit_count = 0;
  for (int crash = 0; crash < 12; ++crash) {
    // A failure stops the disk in the middle of a worker's function, where no crash is simulated.
    const bool is_failure_injected = !has_several_disks && host.get_random_below(2) == 0;
    if (is_failure_injected) cluster.get_disk().fail_after(host.get_random_below(300));
    {
      TaskScope tasks(host);
      tasks.spawn(workload.run_for(1h));
      for (uint64_t step = host.get_random_below(16); step > 0; --step) {
        // A change of the delay reorders disk operations.
        cluster.get_disk().set_injected_delay(host.get_random_below(3) == 0 ? 2ms : 0ms);
        if (corruption != Corruption::kNone) {
          flipped_bit_count += cluster.get_disk().flip_random_bit("storage/fragments");
        }
        cluster.simulator.run_for(1us * host.get_random_below(3000));
      }
    }
    cluster.stop_node();
    cluster.get_disk().fail_after(UINT64_MAX);
    if (is_journal_corrupted) cluster.get_disk().flip_random_bit("storage/journal");
    // Each start follows a process kill or a power loss, and may crash during recovery.
    for (uint64_t start = host.get_random_below(3); start-- > 0;) {
      if (host.get_random_below(2) == 0) cluster.get_disk().lose_power();
      cluster.get_disk().fail_after(host.get_random_below(20));
      std::ignore = cluster.start_node();
      cluster.simulator.run_for(1us * host.get_random_below(1000));
      cluster.stop_node();
      cluster.get_disk().fail_after(UINT64_MAX);
    }
    if (host.get_random_below(3) == 0) {
      get_value(cluster.start_node());
    } else {
      cluster.restart_after_power_loss();
    }
    const uint64_t total_length = cluster.run(workload.verify_after_restart());
    if (!is_journal_corrupted) {
      EXPECT_EQ(cluster.get_status().used_bytes, total_length);
      EXPECT_LE(workload.get_lost_block_count(), flipped_bit_count);
    }
  }
  EXPECT_GT(workload.get_acknowledged_count(), 0);
}

// Returns the bytes that left the fast disk.
double run_seed_with_fast_disk(uint64_t seed) {
  SCOPED_TRACE(testing::Message() << "seed " << seed);
  StorageCluster cluster(seed);
  SimulatedHost& host = cluster.client_host;
  cluster.set_cluster_version(kFastDirectoryFeature.version);
  cluster.disk_indexes = host.get_random_below(2) == 0 ? std::vector{0, 1} : std::vector{0, 1, 2};
  cluster.options.fast_disk_index = 0;
  cluster.options.fast_retention = 1ms * host.get_random_below(5);
  cluster.options.fast_capacity_bytes = 100'000 * host.get_random_below(4);
  cluster.options.checkpoint_interval = 1ms * (1 + host.get_random_below(5));
  cluster.options.min_direct_write_bytes = 4000 * host.get_random_below(5);
  cluster.options.scrub_interval = 20ms;
  get_value(cluster.start_node());

  Workload workload(cluster.get_client(), Corruption::kNone);
  workload.set_max_pause(2ms * (1 << host.get_random_below(4)));
  for (int crash = 0; crash < 8 && !testing::Test::HasFailure(); ++crash) {
    {
      TaskScope tasks(host);
      tasks.spawn(workload.run_for(1h));
      for (uint64_t step = host.get_random_below(32); step > 0; --step) {
        // Operations that started on one disk then end after a move, or begin before one.
        for (const int disk_index : cluster.disk_indexes) {
          const bool is_slow = host.get_random_below(3) == 0;
          cluster.get_disk(disk_index)
              .set_injected_delay(1ms * (is_slow ? 1 + host.get_random_below(8) : 0));
        }
        cluster.simulator.run_for(1us * host.get_random_below(6000));
      }
    }
    if (host.get_random_below(3) == 0) {
      get_value(cluster.start_node());
    } else {
      cluster.restart_after_power_loss();
    }
    cluster.run(workload.verify_after_restart());
  }

  // Every interrupted move is completed, and leaves one copy.
  cluster.simulator.run_for(1s);
  EXPECT_EQ(cluster.get_status().fast_used_bytes, 0);
  EXPECT_EQ(cluster.get_status().used_bytes, cluster.run(workload.verify_after_restart()));
  EXPECT_THAT(cluster.damaged_segments, testing::IsEmpty());
  return cluster.get_metric("storage_moved_bytes_total");
}

class RandomFaultsTest : public testing::Test {
 protected:
  RandomFaultsTest() { set_log_level(LogLevel::kError); }
};

TEST_F(RandomFaultsTest, DurableRangesSurviveCrashesAndPowerLoss) {
  for (const uint64_t seed : get_test_seeds(40)) run_seed(seed, Corruption::kNone);
}

TEST_F(RandomFaultsTest, DurableRangesSurviveMovesFromAFastDisk) {
  double moved_bytes = 0;
  for (const uint64_t seed : get_test_seeds(60)) {
    moved_bytes += run_seed_with_fast_disk(seed);
    if (HasFailure()) return;
  }
  EXPECT_GT(moved_bytes, 0);
}

TEST_F(RandomFaultsTest, FlippedBitsNeverCauseWrongBytes) {
  for (const uint64_t seed : get_test_seeds(20)) run_seed(seed, Corruption::kFragmentsAndJournal);
}

TEST_F(RandomFaultsTest, FlippedBitInFragmentCostsAtMostOneBlock) {
  for (const uint64_t seed : get_test_seeds(20)) run_seed(seed, Corruption::kFragments);
}

TEST_F(RandomFaultsTest, DurableRangesSurviveRestartsOnRealDisk) {
  std::string directory = testing::TempDir() + "quorumfs-storage-XXXXXX";
  ASSERT_NE(mkdtemp(directory.data()), nullptr);
  const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };
  EventLoop loop;
  const std::unique_ptr<Disk> disk = get_value(loop.open_disk(directory));
  ClusterView view;
  RpcClient rpc_client(loop, loop.get_network());
  StorageClient client{rpc_client};
  Workload workload(client, Corruption::kNone);
  const StorageOptions options{.journal_bytes = 1 << 20,
                               .min_direct_write_bytes = 8000,
                               .scrub_bytes_per_second = 100'000'000,
                               .scrub_interval = 20ms};
  for (int restart = 0; restart < 10 || workload.get_acknowledged_count() < 1000; ++restart) {
    StorageProcess process(loop, loop.get_network(), 1);
    process.service = get_value(
        StorageService::open(loop, process.server, process.client, view, 1, {disk.get()}, options));
    client.peer = {get_value(process.server.listen("127.0.0.1:0")), 1};
    const uint64_t total_length = loop.run_task(workload.verify_after_restart());
    ASSERT_EQ(process.service->get_status().used_bytes, total_length);
    loop.run_task(workload.run_for(100ms));
    ASSERT_EQ(process.service->get_status().failed_disk_count, 0);
  }
}

}  // namespace
}  // namespace quorumfs
