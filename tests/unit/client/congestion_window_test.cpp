// Clients with congestion windows in front of one first-in, first-out server.
#include "client/data/congestion_window.h"

#include <gtest/gtest.h>

#include <deque>

#include "client/data/data_path_options.h"
#include "io/concurrent_loop.h"
#include "support/open_loop_load.h"

namespace quorumfs {
namespace {

constexpr Duration kLatencyTarget = DataPathOptions().congestion_latency;
constexpr Duration kWriteTimeout = 1s;

class QueueModel {
 public:
  // The server does `capacity` writes per second, also those whose clients have stopped waiting.
  QueueModel(int client_count, double capacity, Duration latency_target = kLatencyTarget)
      : service_time_(from_seconds(1 / capacity)) {
    for (int i = 0; i < client_count; ++i) windows_.emplace_back(host_, "server", latency_target);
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
    CongestionWindow& window = windows_[writer_index % windows_.size()];
    const Deadline deadline = host_.get_time() + kWriteTimeout;
    QFS_CO_ASSIGN_OR_RETURN(const auto permit, co_await window.acquire_permit(deadline));
    const TimePoint start_time = host_.get_time();
    queue_end_time_ = std::max(queue_end_time_, start_time) + service_time_;
    const TimePoint response_time = queue_end_time_ + network_delay +
                                    (host_.get_random_below(100) < late_percent ? 900ms : 0ms);
    co_await host_.sleep_until(std::min(response_time, deadline));
    Result<void> result;
    if (response_time > deadline) result = make_error(ErrorCode::kUnavailable, "timeout");
    permit.record_result(result, host_.get_time() - start_time);
    co_return result;
  }

  Simulator simulator_{1};
  SimulatedHost& host_ = simulator_.get_host("clients");
  const Duration service_time_;
  TimePoint queue_end_time_;
  std::deque<CongestionWindow> windows_;
  OpenLoopLoad load_{host_, [this] { return write_once(host_.get_random()); }};
};

TEST(CongestionWindowTest, WithoutItGoodputCollapses) {
  QueueModel model(8, 2000, 0s);
  model.offer_load(4000, 5s);
  EXPECT_EQ(model.offer_load(4000, 5s).success_count, 0);
}

// With 3,000 clients and a capacity of 1,500, each has less than one write in flight.
TEST(CongestionWindowTest, GoodputStaysAtTheCapacityAndRefusalsEndWithTheOverload) {
  for (const auto [client_count, capacity] :
       {std::pair{1, 2000}, {8, 2000}, {100, 5000}, {3000, 5000}, {3000, 1500}}) {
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

TEST(CongestionWindowTest, StartOfSaturationLimitsTheWindowBeforeAnyWriteEnds) {
  for (const Duration latency_target : {kLatencyTarget, Duration(0)}) {
    Simulator simulator(1);
    SimulatedHost& host = simulator.get_host("client");
    SaturationEstimate saturation(host);
    CongestionWindow window(host, "server", latency_target, &saturation);
    const auto acquire_permit = [&] {
      return simulator.run_task(host, window.acquire_permit(host.get_time() + kWriteTimeout));
    };
    const std::array permits{acquire_permit(), acquire_permit(), acquire_permit()};
    for (const auto& permit : permits) EXPECT_TRUE(permit);
    for (int i = 0; i < 10; ++i) saturation.record_response(1, true);
    EXPECT_EQ(has_error(acquire_permit(), ErrorCode::kOverloaded), latency_target != 0s);
  }
}

class SaturatedWindowTest : public testing::Test {
 protected:
  Result<CongestionWindow::Permit> acquire_permit() {
    return simulator.run_task(host, window.acquire_permit(host.get_time() + kWriteTimeout));
  }

  void report_saturation() {
    for (int i = 0; i < 10; ++i) saturation.record_response(1, true);
  }

  Simulator simulator{1};
  SimulatedHost& host = simulator.get_host("client");
  SaturationEstimate saturation{host};
  CongestionWindow window{host, "server", kLatencyTarget, &saturation};
};

TEST_F(SaturatedWindowTest, LimitEndsOnlyAfterATimeWithoutLateWrites) {
  const Result<void> refusal = make_error(ErrorCode::kOverloaded, "the queue is full");
  for (int i = 0; i < 6; ++i) {
    const auto permit = acquire_permit();
    ASSERT_TRUE(permit);
    if (i == 0) report_saturation();
    if (i > 0) EXPECT_TRUE(has_error(acquire_permit(), ErrorCode::kOverloaded));
    permit->record_result(refusal, 0s);
    simulator.run_for(6s);
  }
  simulator.run_for(5s);
  const std::array permits{acquire_permit(), acquire_permit(), acquire_permit()};
  for (const auto& permit : permits) EXPECT_TRUE(permit);
}

TEST_F(SaturatedWindowTest, PauseFollowsTheSaturatedTargetAndNotALongerLatency) {
  report_saturation();
  for (int i = 0; i < 2; ++i) {
    const auto permit = acquire_permit();
    ASSERT_TRUE(permit);
    permit->record_result(Result<void>(make_error(ErrorCode::kOverloaded, "full")), i * 1s);
  }
  // The window is 1/4, and a pause of three times the regular target would last 1.9 s.
  simulator.run_for(1s);
  EXPECT_TRUE(acquire_permit());
}

TEST_F(SaturatedWindowTest, ErrorWithinTheSaturatedTargetIsNoTimeout) {
  report_saturation();
  for (int round = 0; round < 2; ++round) {
    const std::array permits{acquire_permit(), acquire_permit()};
    for (const auto& permit : permits) {
      ASSERT_TRUE(permit);
      permit->record_result(Result<void>(make_error(ErrorCode::kFileGone, "deleted")),
                            kLatencyTarget / 4);
    }
  }
}

TEST_F(SaturatedWindowTest, SharedWindowIgnoresFailuresWithoutSaturation) {
  for (int i = 0; i < 3; ++i) {
    const auto permit = acquire_permit();
    ASSERT_TRUE(permit);
    permit->record_result_if_saturated(Result<void>(make_error(ErrorCode::kOverloaded, "full")),
                                       1s);
  }
}

TEST(CongestionWindowTest, LoadBelowTheCapacityIsNotRefused) {
  for (const int client_count : {1, 40, 3000}) {
    QueueModel model(client_count, 2000);
    EXPECT_EQ(model.offer_load(1900, 10s).get_error_count(), 0);
    model.network_delay = 300ms;
    const WriteCounts counts = model.offer_load(1900, 10s);
    EXPECT_EQ(counts.get_error_count(), 0);
    EXPECT_GT(counts.success_count, 1800 * 10);
  }
}

TEST(CongestionWindowTest, LateResponsesToSomeWritesCauseNoRefusal) {
  for (const int client_count : {1, 40, 3000}) {
    QueueModel model(client_count, 4000);
    model.late_percent = 5;
    EXPECT_EQ(model.offer_load(2000, 20s).get_error_count(), 0) << "client_count=" << client_count;
  }
}

TEST(CongestionWindowTest, BurstsThatFitInTheDeadlineAreNotRefused) {
  QueueModel model(1, 2000);
  for (int i = 0; i < 5; ++i) EXPECT_EQ(model.run_writers(1500, 1).get_error_count(), 0);
}

TEST(CongestionWindowTest, SmallWindowFromAnEarlierOverloadRefusesNoBurst) {
  QueueModel model(1, 20'000);
  model.network_delay = 900ms;
  model.run_writers(1, 2);
  model.network_delay = 100ms;
  model.run_writers(1, 1);
  EXPECT_EQ(model.run_writers(500, 1).get_error_count(), 0);
}

TEST(CongestionWindowTest, WritersThatWaitForEachWriteAreNotRefused) {
  QueueModel model(4, 2000);
  EXPECT_EQ(model.run_writers(1200, 20).get_error_count(), 0);
}

TEST(CongestionWindowTest, OneStallDelaysNoLaterWrite) {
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
