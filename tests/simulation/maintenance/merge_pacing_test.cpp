// The rate of swaps in a partition whose clients append to logs.
#include "cluster/capacity.h"
#include "protocol/maintenance_methods.h"
#include "protocol/segment_methods.h"
#include "simulation/maintenance/maintenance_fixture.h"
#include "support/open_loop_load.h"

namespace quorumfs {
namespace {

constexpr double kAppendsPerSecond = 800;
// The pace at this load is 1,600 extents per second. The rest is for the sampling of the load.
constexpr double kMaxPacedExtentsPerSecond = 3 * kAppendsPerSecond;
constexpr Duration kWindow = 200ms;
constexpr char kBacklogMetric[] = R"(merge_backlog_age_seconds{partition="0"})";

class MergePacingTest : public MaintenanceFixture {
 protected:
  MergePacingTest() {
    shorten_reclamation_delays();
    options_.partition_count = 1;
    options_.node.controller.epoch_interval = 100h;
  }

  void start_logging(const std::string& name) {
    log_ = create_file(name);
    files_.erase(name);
    if (load_) return;
    load_.emplace(simulator_.get_host("writer"), [this]() -> Task<Result<void>> {
      const Buffer line = Buffer::copy_from("a line of a log\n");
      QFS_CO_RETURN_IF_ERROR(co_await writer_->write_file(log_, kAppendOffset, line));
      co_return {};
    });
  }

  // Runs the load for `duration`, and returns the highest rate of swapped extents in a window.
  double measure_peak_rate(Duration duration) {
    double peak_rate = 0;
    for (const TimePoint end = simulator_.get_time() + duration; simulator_.get_time() < end;) {
      const double earlier_count = get_metric("swapped_extents_total");
      EXPECT_EQ(load_->run_for(kAppendsPerSecond, kWindow).get_error_count(), 0);
      peak_rate = std::max(
          peak_rate, (get_metric("swapped_extents_total") - earlier_count) / to_seconds(kWindow));
    }
    return peak_rate;
  }

  // Leaves a log of about 2,400 extents, and continues the load in another.
  void write_idle_log() {
    start_logging("idle");
    load_->run_for(kAppendsPerSecond, 3s);
    start_logging("active");
  }

  FileHandle log_;
  std::optional<OpenLoopLoad> load_;
};

TEST_F(MergePacingTest, MergingIsPacedAndKeepsUpWithTheAppends) {
  start_cluster(kShardCount);
  start_logging("log");
  EXPECT_LE(measure_peak_rate(25s), kMaxPacedExtentsPerSecond);
  EXPECT_GE(get_metric("swapped_extents_total"), 22 * kAppendsPerSecond);
  EXPECT_LE(get_metric(kBacklogMetric), 6);
}

TEST_F(MergePacingTest, MergingIsFastWithoutCommits) {
  start_cluster(kShardCount);
  write_idle_log();
  for (int i = 0; i < 100 && get_metric("swapped_extents_total") == 0; ++i)
    simulator_.run_for(100ms);
  simulator_.run_for(500ms);
  EXPECT_GE(get_metric("swapped_extents_total"), 2000);
}

TEST_F(MergePacingTest, ReclamationRunIsNotPaced) {
  options_.node.maintenance.is_compaction_enabled = false;
  start_cluster(kShardCount);
  write_idle_log();
  TaskScope tasks(administrator_->get_runtime());
  tasks.spawn([](GroupClient& group_client) -> Task<void> {
    proto::RunReclamationRequest request;
    request.set_step(proto::RunReclamationRequest::STEP_MERGE_FILES);
    EXPECT_TRUE(is_ok(co_await call_partition(group_client, 0, kRunReclamation, request)));
  }(*group_client_));
  EXPECT_GT(measure_peak_rate(2s), 2 * kMaxPacedExtentsPerSecond);
}

TEST_F(MergePacingTest, RepairIsNotPaced) {
  options_.node.maintenance.is_compaction_enabled = false;
  start_cluster(kShardCount);
  append_to_file("damaged", 100);
  write_idle_log();
  proto::ReportDamageRequest request;
  request.add_segment_ids(get_inspection("damaged").extents.at(0).segment_id());
  request.set_needs_rewrite(true);
  call_group(0, kReportDamage, request);
  EXPECT_GT(measure_peak_rate(12s), 2 * kMaxPacedExtentsPerSecond);
  EXPECT_TRUE(are_files_intact());
}

TEST_F(MergePacingTest, MergingIsNotPacedWhileSpaceIsLow) {
  options_.node.storage.capacity_bytes = 16 << 20;
  start_cluster(kShardCount);
  const auto is_space_low = [&] {
    const auto usage = estimate_cluster_space(*get_view().get_map());
    return usage.writable_bytes < usage.capacity_bytes / 100 * 14;
  };
  while (!is_space_low()) {
    append_to_file("large", 1 << 20);
    simulator_.run_for(100ms);
  }
  write_idle_log();
  EXPECT_GT(measure_peak_rate(4s), 2 * kMaxPacedExtentsPerSecond);
}

TEST_F(MergePacingTest, BacklogAgeGrowsWhileMergingIsImpossible) {
  start_cluster(kShardCount);
  append_to_file("log", 100, 20);
  crash_nodes({kMetadataNodeCount});
  simulator_.run_for(30s);
  EXPECT_GE(get_metric(kBacklogMetric), 25);
  start_nodes({kMetadataNodeCount});
  EXPECT_TRUE(wait_until([&] { return get_metric(kBacklogMetric) < 3; }, 1min));
  EXPECT_EQ(get_inspection("log").extents.size(), 1);
}

}  // namespace
}  // namespace quorumfs
