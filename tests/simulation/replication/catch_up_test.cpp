// An empty replica copies a snapshot of many pages while the group is busy.
#include "replicated_cluster.h"
#include "support/known_issue.h"

namespace quorumfs {
namespace {

class CatchUpTest : public testing::Test {
 protected:
  static constexpr double kSnapshotBytes = 5e6;

  void SetUp() override {
    // The state machine keeps half of the values.
    for (int i = 0; i < 1000; ++i) get_value(cluster_.insert(std::to_string(i), 0, 10'000));
    cluster_.crash_node(node_id_);
    host_.get_disk().erase_contents();
    host_.get_disk().set_injected_delay(5ms);
    get_value(cluster_.start_node(node_id_));
    load_.spawn(repeat_insertion());
    ASSERT_TRUE(cluster_.simulator.run_until(
        [&] { return get_received_bytes() > kSnapshotBytes * 0.6; }, 10s));
  }

  // Extends the log by `retained_log_bytes` every 20 ms, without adding records.
  Task<void> repeat_insertion() {
    while (true) {
      std::ignore = co_await cluster_.insert_async("0", 0, 4000);
      co_await cluster_.client_host.sleep_for(2ms);
    }
  }

  double get_received_bytes() {
    return cluster_.get_metric(node_id_, "raft_snapshot_received_bytes_total");
  }

  void expect_catch_up_from_one_copy() {
    cluster_.simulator.run_for(5s);
    const uint64_t commit_index = cluster_.get_status(cluster_.find_leader()).commit_index();
    cluster_.simulator.run_for(200ms);
    EXPECT_GE(cluster_.get_status(node_id_).applied_index(), commit_index);
    EXPECT_LT(get_received_bytes(), kSnapshotBytes * 1.1);
    EXPECT_TRUE(cluster_.read_records(node_id_) == cluster_.read_records(cluster_.find_leader()));
  }

  void expect_records_of_leader() {
    load_.cancel_all();
    ASSERT_TRUE(cluster_.wait_until_converged(20s));
    EXPECT_TRUE(cluster_.read_records(node_id_) == cluster_.read_records(cluster_.find_leader()));
  }

  ReplicatedCluster cluster_;
  const NodeId node_id_ = cluster_.get_followers()[0];
  SimulatedHost& host_ = cluster_.get_host(node_id_);
  TaskScope load_{cluster_.client_host};
};

TEST_F(CatchUpTest, CopyResumesAfterAPageTimesOut) {
  cluster_.simulator.isolate_host(host_.get_name());
  cluster_.simulator.run_for(12s);
  cluster_.simulator.unblock_all_links();
  expect_catch_up_from_one_copy();
}

TEST_F(CatchUpTest, CopySurvivesAChangeOfLeader) {
  const NodeId leader_id = cluster_.find_leader();
  GroupHost& group_host = cluster_.get_process(leader_id).group_host;
  ASSERT_TRUE(cluster_.simulator.run_task(
      cluster_.get_host(leader_id), group_host.hand_over_leaderships(cluster_.get_deadline())));
  expect_catch_up_from_one_copy();
}

TEST_F(CatchUpTest, CopySurvivesAnInstallationLongerThanTheElectionTimeout) {
  host_.get_disk().set_injected_delay(500ms);
  ASSERT_TRUE(cluster_.simulator.run_until(
      [&] { return cluster_.get_metric(node_id_, "raft_installed_snapshots_total") > 0; }, 20s));
  host_.get_disk().set_injected_delay(0s);
  expect_catch_up_from_one_copy();
}

TEST_F(CatchUpTest, CopyRestartsFromTheNewLeaderAfterItsSourceIsLost) {
  cluster_.crash_node(cluster_.find_leader());
  cluster_.simulator.run_for(12s);
  load_.cancel_all();
  EXPECT_TRUE(cluster_.wait_until_converged(1s));
}

TEST_F(CatchUpTest, CopyResumesAfterARestartOfItsReceiver) {
  cluster_.crash_node(node_id_);
  get_value(cluster_.start_node(node_id_));
  const double bytes_at_restart = get_received_bytes();
  cluster_.simulator.run_for(12s);
  load_.cancel_all();
  ASSERT_TRUE(cluster_.wait_until_converged(1s));
  const double copied_bytes = get_received_bytes() - bytes_at_restart;
  EXPECT_LT(copied_bytes, kSnapshotBytes * 0.6);
  expect_records_of_leader();
}

TEST_F(CatchUpTest, CopyIsCompleteAfterRestartsOfItsReceiverAtAnyStep) {
  for (Duration uptime = 1ms; uptime < 200ms; uptime += 3ms) {
    cluster_.crash_node(node_id_);
    get_value(cluster_.start_node(node_id_));
    cluster_.simulator.run_for(uptime);
  }
  expect_records_of_leader();
}

TEST_F(CatchUpTest, CopyRestartsIfItsSnapshotExpiresWhileItsReceiverIsDown) {
  cluster_.crash_node(node_id_);
  load_.cancel_all();
  cluster_.simulator.run_for(40s);
  get_value(cluster_.start_node(node_id_));
  expect_records_of_leader();
}

TEST_F(CatchUpTest, CopyResumesAfterARestartOfItsSource) {
  const NodeId source_id = cluster_.find_leader();
  cluster_.crash_node(source_id);
  get_value(cluster_.start_node(source_id));
  expect_records_of_leader();
  check_known_issue(get_received_bytes() < kSnapshotBytes * 1.2,
                    "the copy starts from its first page; total bytes", get_received_bytes());
}

}  // namespace
}  // namespace quorumfs
