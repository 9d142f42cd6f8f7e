// Clients with write windows in front of one first-in, first-out server.
#include "client/write_window.h"

#include <gtest/gtest.h>

#include <deque>

#include "client/data/data_path_options.h"
#include "io/runtime/concurrent_loop.h"
#include "support/open_loop_load.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

// The target for storage nodes that all have the same queue.
constexpr Duration kLatencyTarget = DataPathOptions().congestion_latency;
constexpr Duration kWriteTimeout = 1s;
constexpr Duration kMaxBackoff = 2s;
// What FileWriter counts for a commit.
constexpr uint64_t kWriteBytes = WriteWindow::kAllowanceBytes / 3;

class QueueModel {
 public:
  // The server does `capacity` writes per second, also those whose clients have stopped waiting.
  QueueModel(int client_count, double capacity, Duration latency_target = kLatencyTarget)
      : service_time_(from_seconds(1 / capacity)) {
    for (int i = 0; i < client_count; ++i)
      windows_.emplace_back(host_, latency_target, DataPathOptions().write_buffer_bytes,
                            kMaxBackoff);
  }

  WriteCounts offer_load(double rate, Duration duration) { return load_.run_for(rate, duration); }

  // Each of `writer_count` tasks starts a write when its previous one has ended.
  WriteCounts run_writers(int writer_count, int writes_per_writer) {
    WriteCounts counts;
    simulator_.run_task(host_, run_concurrently(writer_count, [&](size_t index) -> Task<void> {
                          for (int i = 0; i < writes_per_writer; ++i)
                            counts.add_result(co_await write_once(index));
                        }));
    return counts;
  }

  void stall_server(Duration duration) { queue_end_time_ = host_.get_time() + duration; }
  TimePoint get_time() const { return host_.get_time(); }

  Duration network_delay = 2ms;
  // The share of the responses that take 900 ms longer.
  uint64_t late_percent = 0;

 private:
  Task<Result<void>> write_once(size_t writer_index) {
    WriteWindow& window = windows_[writer_index % windows_.size()];
    const Deadline deadline = host_.get_time() + kWriteTimeout;
    WriteWindow::Permit permit(window, kWriteBytes);
    QFS_CO_RETURN_IF_ERROR(co_await permit.wait_for_admission(deadline));
    const TimePoint start_time = host_.get_time();
    queue_end_time_ = std::max(queue_end_time_, start_time) + service_time_;
    const TimePoint response_time = queue_end_time_ + network_delay +
                                    (host_.get_random_below(100) < late_percent ? 900ms : 0ms);
    co_await host_.sleep_until(std::min(response_time, deadline));
    Result<void> result;
    if (response_time > deadline) result = make_error(ErrorCode::kUnavailable, "timeout");
    if (result) permit.record_success();
    co_return result;
  }

  Simulator simulator_{get_test_seeds(1).front()};
  SimulatedHost& host_ = simulator_.get_host("clients");
  const Duration service_time_;
  TimePoint queue_end_time_;
  std::deque<WriteWindow> windows_;
  OpenLoopLoad load_{host_, [this] { return write_once(host_.get_random()); }};
};

TEST(WriteWindowTest, WithoutItGoodputCollapses) {
  QueueModel model(8, 2000, 0s);
  model.offer_load(4000, 5s);
  EXPECT_EQ(model.offer_load(4000, 5s).success_count, 0);
}

TEST(WriteWindowTest, GoodputStaysAtTheCapacityAndRefusalsEndWithTheOverload) {
  for (const auto [client_count, capacity] : {std::pair{1, 2000}, {8, 2000}, {100, 5000}}) {
    SCOPED_TRACE(fmt::format("client_count={} capacity={}", client_count, capacity));
    QueueModel model(client_count, capacity);
    model.offer_load(2 * capacity, 15s);
    const WriteCounts counts = model.offer_load(2 * capacity, 10s);
    EXPECT_GT(counts.success_count, 0.98 * capacity * 10);
    EXPECT_LT(counts.other_error_count, 0.01 * capacity * 10);

    model.offer_load(0.5 * capacity, 5s);
    EXPECT_EQ(model.offer_load(0.5 * capacity, 5s).get_error_count(), 0);
  }
}

// With a capacity of 1,500, each client has less than one write in flight.
TEST(WriteWindowTest, GoodputOf3000ClientsStaysAtTheCapacity) {
  for (const int capacity : {5000, 1500}) {
    QueueModel model(3000, capacity);
    model.offer_load(2 * capacity, 15s);
    const WriteCounts counts = model.offer_load(2 * capacity, 10s);
    EXPECT_GT(counts.success_count, 0.98 * capacity * 10);
    EXPECT_LT(counts.other_error_count, 0.01 * capacity * 10);

    model.offer_load(0.5 * capacity, 5s);
    EXPECT_EQ(model.offer_load(0.5 * capacity, 5s).get_error_count(), 0);
  }
}

TEST(WriteWindowTest, LoadBelowTheCapacityIsNotRefused) {
  for (const int client_count : {1, 40, 3000}) {
    QueueModel model(client_count, 2000);
    EXPECT_EQ(model.offer_load(1900, 10s).get_error_count(), 0);
    model.network_delay = 300ms;
    const WriteCounts counts = model.offer_load(1900, 10s);
    EXPECT_EQ(counts.get_error_count(), 0);
    EXPECT_GT(counts.success_count, 1800 * 10);
  }
}

TEST(WriteWindowTest, LateResponsesToSomeWritesCauseNoRefusal) {
  for (const int client_count : {1, 40, 3000}) {
    QueueModel model(client_count, 4000);
    model.late_percent = 5;
    EXPECT_EQ(model.offer_load(2000, 20s).get_error_count(), 0) << "client_count=" << client_count;
  }
}

TEST(WriteWindowTest, BurstsThatFitInTheDeadlineAreNotRefused) {
  QueueModel model(1, 2000);
  for (int i = 0; i < 5; ++i) EXPECT_EQ(model.run_writers(1500, 1).get_error_count(), 0);
}

TEST(WriteWindowTest, SmallWindowFromAnEarlierOverloadRefusesNoBurst) {
  QueueModel model(1, 20'000);
  model.network_delay = 900ms;
  model.run_writers(1, 2);
  model.network_delay = 100ms;
  model.run_writers(1, 1);
  EXPECT_EQ(model.run_writers(500, 1).get_error_count(), 0);
}

TEST(WriteWindowTest, ShortBurstAboveTheLimitIsSentWhileItCanFinish) {
  QueueModel model(1, 20'000);
  model.network_delay = 550ms;
  model.run_writers(1, 1);
  EXPECT_EQ(model.run_writers(12, 1).get_error_count(), 0);
}

TEST(WriteWindowTest, BackoffEndsAlthoughALongFixedDelayRemains) {
  QueueModel model(1, 20'000);
  model.network_delay = 2s;
  model.run_writers(1, 2);
  model.network_delay = 600ms;
  model.run_writers(1, 30);
  EXPECT_EQ(model.run_writers(1, 30).get_error_count(), 0);
}

TEST(WriteWindowTest, WritersThatWaitForEachWriteAreNotRefused) {
  QueueModel model(4, 2000);
  EXPECT_EQ(model.run_writers(1200, 20).get_error_count(), 0);
}

TEST(WriteWindowTest, TimeoutsAheadOfTheTargetDelayNoLaterWrite) {
  Simulator simulator(1);
  SimulatedHost& host = simulator.get_host("client");
  WriteWindow window(host, kLatencyTarget / 3, DataPathOptions().write_buffer_bytes, kMaxBackoff);
  for (int i = 0; i < 10; ++i) {
    const TimePoint start_time = host.get_time();
    WriteWindow::Permit permit(window, kWriteBytes);
    ASSERT_TRUE(simulator.run_task(host, permit.wait_for_admission(start_time + kWriteTimeout)));
    EXPECT_EQ(host.get_time(), start_time);
    permit.suspend_measurement();
    simulator.run_for(kWriteTimeout);
  }
}

TEST(WriteWindowTest, OneStallDelaysNoLaterWrite) {
  for (const int writer_count : {1, 64}) {
    QueueModel model(1, 20'000);
    model.run_writers(writer_count, 100);
    const TimePoint start_time = model.get_time();
    model.run_writers(writer_count, 100);
    const Duration normal_duration = model.get_time() - start_time;
    model.stall_server(900ms);
    EXPECT_EQ(model.run_writers(writer_count, 100).get_error_count(), 0);
    EXPECT_LT(model.get_time() - start_time, 2 * normal_duration + 910ms);
  }
}

}  // namespace
}  // namespace quorumfs
