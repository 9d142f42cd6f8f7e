// Background work on nodes that always have many client writes in progress.
#include <deque>

#include "maintenance/repair/rebuild_scheduler.h"
#include "simulation/maintenance/maintenance_fixture.h"
#include "storage/background_pacer.h"

namespace quorumfs {
namespace {

constexpr size_t kChunkBytes = 4 << 20;
constexpr char kDelayMetric[] = "storage_background_delay_seconds_total";

class BackgroundPriorityTest : public MaintenanceFixture {
 protected:
  BackgroundPriorityTest() { options_.node.storage.journal_bytes = 4 << 20; }

  // Slow disks give a high concurrency with few writes.
  void start_client_load() {
    for (int i = kMetadataNodeCount; i < cluster_->get_node_count(); ++i) {
      cluster_->get_host(i).get_disk().set_injected_delay(100ms);
    }
    for (int i = 0; i < 24; ++i) {
      const std::string name = fmt::format("load{}", i);
      Client& client = *load_clients_.emplace_back(cluster_->connect_client(name));
      load_tasks_.emplace_back(client.get_runtime())
          .spawn(overwrite_repeatedly(client, create_file(name)));
      files_.erase(name);
    }
    simulator_.run_for(3s);
  }

  void write_sparse_segment_and_start_load(size_t removed_bytes = 2 * kChunkBytes) {
    start_cluster(14);
    append_to_file("kept", kChunkBytes, 2);
    append_to_file("removed", removed_bytes);
    remove_file("removed");
    start_client_load();
  }

  static Task<void> overwrite_repeatedly(Client& client, FileHandle handle) {
    while (true) {
      const auto result = co_await client.write_file(handle, 0, Buffer::copy_from("x"));
      EXPECT_TRUE(is_ok(result));
    }
  }

  // Returns the rate of `metric_name` from its first increase until it reaches `total`.
  double measure_rate(const std::string& metric_name, double total) {
    EXPECT_TRUE(wait_until([&] { return get_metric(metric_name) > 0; }, 1min));
    const TimePoint start_time = simulator_.get_time() - 1s;
    EXPECT_TRUE(wait_until([&] { return get_metric(metric_name) >= total; }, 1min));
    return total / to_seconds(simulator_.get_time() - start_time);
  }

  std::vector<std::unique_ptr<Client>> load_clients_;
  std::deque<TaskScope> load_tasks_;
};

TEST_F(BackgroundPriorityTest, BackfillIsSlowedAndOutlastsItsRequestTimeoutWithoutAFailure) {
  constexpr int kSegmentCount = 10;
  constexpr int kChunksPerSegment = 5;
  options_.node.controller.dead_timeout = 10s;
  start_cluster(14);
  const Buffer chunk = Buffer::copy_from(make_random_bytes(kChunkBytes));
  const FileHandle handle = create_file("file");
  for (int i = 0; i < kSegmentCount * kChunksPerSegment; ++i) {
    if (i % kChunksPerSegment == 0) writer_ = cluster_->connect_client("writer");
    get_value(run_as_writer(writer_->write_file(handle, i * kChunkBytes, chunk)));
    simulator_.run_for(100ms);
  }
  crash_nodes({kMetadataNodeCount});
  cluster_->add_node();
  start_client_load();

  const double rebuilt_rate =
      measure_rate("storage_rebuilt_bytes_total{class=\"backfill\"}",
                   1.0 * kSegmentCount * kChunksPerSegment * kChunkBytes / kDataShardCount);
  EXPECT_NEAR(rebuilt_rate * kDataShardCount / BackgroundPacer::kMinBytesPerSecond, 1, 0.2);
  EXPECT_EQ(get_metric("rebuild_failures_total"), 0);
}

TEST_F(BackgroundPriorityTest, AutomaticCompactionIsDelayed) {
  shorten_reclamation_delays();
  write_sparse_segment_and_start_load();
  EXPECT_TRUE(wait_until(
      [&] { return get_metric("compaction_written_bytes_total") >= 2 * kChunkBytes; }, 1min));
  EXPECT_GT(get_metric(kDelayMetric), 0.1);
}

TEST_F(BackgroundPriorityTest, CompactionThatFreesLittleWaitsUntilTheLoadEnds) {
  shorten_reclamation_delays();
  options_.node.maintenance.compaction_delay = 100ms;
  write_sparse_segment_and_start_load(/*removed_bytes=*/kChunkBytes / 2);
  const auto has_compacted = [&] {
    return get_metric("compaction_written_bytes_total") >= kChunkBytes;
  };
  EXPECT_FALSE(wait_until(has_compacted, 30s));
  load_tasks_.clear();
  EXPECT_TRUE(wait_until(has_compacted, 10s));
}

TEST_F(BackgroundPriorityTest, CompactionOfAReclamationRunIsNotDelayed) {
  write_sparse_segment_and_start_load();
  EXPECT_GE(get_value(run_reclamation()).rewritten_bytes, 2 * kChunkBytes);
  EXPECT_EQ(get_metric(kDelayMetric), 0);
}

TEST_F(BackgroundPriorityTest, ScrubIsDelayed) {
  options_.node.storage.scrub_interval = 5s;
  write_sparse_segment_and_start_load();
  simulator_.run_for(10s);
  EXPECT_GT(get_metric(kDelayMetric), 0.1);
}

TEST(RebuildUrgencyTest, UrgencyIsFullBeforeWritersAreSlowedOrTheBackfillLimitPasses) {
  const MaintenanceOptions options;
  const TimePoint start_time = TimePoint() + 1h;
  RebuildJob job{.lowest_shard_count = kWriteQuorum, .debt_start_time = start_time};
  EXPECT_EQ(compute_urgency(job, options, start_time + 2min), 0);
  EXPECT_EQ(compute_urgency(job, options, start_time + 3min), 0.5);
  EXPECT_EQ(compute_urgency(job, options, start_time + options.admission_debt_age), kFullUrgency);
  job.payable_time = start_time + 8min;
  EXPECT_EQ(compute_urgency(job, options, job.payable_time), kFullUrgency);
}

TEST(RebuildUrgencyTest, UrgencyOfARepairDependsOnlyOnItsShardCount) {
  const auto get_urgency = [](int shard_count) {
    return compute_urgency({.is_repair = true, .lowest_shard_count = shard_count}, {},
                           TimePoint() + 24h);
  };
  EXPECT_EQ(get_urgency(13), 0);
  EXPECT_EQ(get_urgency(12), 0);
  EXPECT_EQ(get_urgency(11), 0.5);
  EXPECT_EQ(get_urgency(10), kFullUrgency);
}

}  // namespace
}  // namespace quorumfs
