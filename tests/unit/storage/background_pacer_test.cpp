#include "storage/background_pacer.h"

#include <gtest/gtest.h>

#include "io/runtime/task_scope.h"
#include "simulation/simulator.h"
#include "support/queue_load.h"

namespace quorumfs {
namespace {

constexpr int kSaturatedWriterCount = 200;

class BackgroundPacerTest : public testing::Test {
 protected:
  void set_writer_count(int writer_count) {
    writers_.cancel_all();
    for (int i = 0; i < writer_count; ++i) writers_.spawn(run_writer());
    simulator_.run_for(3s);
  }

  // Returns the steps per second of one worker for each of `classes`.
  std::vector<double> measure_rates(const std::vector<BackgroundClass>& classes,
                                    double urgency = 0) {
    constexpr Duration kDuration = 20s;
    std::vector<double> rates(classes.size());
    const auto run_worker = [&](size_t index) -> Task<void> {
      while (co_await pacer_.acquire_bytes(classes[index], 1 << 20, index == 0 ? urgency : 0)) {
        rates[index] += 1 / to_seconds(kDuration);
        co_await host_.sleep_for(1ms);
      }
    };
    TaskScope workers(host_);
    for (size_t i = 0; i < classes.size(); ++i) workers.spawn(run_worker(i));
    simulator_.run_for(kDuration);
    return rates;
  }

  double measure_rate(double urgency = 0) {
    return measure_rates({BackgroundClass::kRepair}, urgency)[0];
  }

  Task<void> run_writer() {
    while (true) {
      const TimePoint start_time = host_.get_time();
      co_await host_.sleep_for(20ms);
      pacer_.record_client_write(start_time);
    }
  }

  Simulator simulator_{1};
  SimulatedHost& host_ = simulator_.get_host("node");
  BackgroundPacer pacer_{host_, /*disk_count=*/1};
  TaskScope writers_{host_};
};

TEST_F(BackgroundPacerTest, BacklogOfRequestsLowersTheFloorOnlyWhileClientsWrite) {
  TaskScope requests(host_);
  requests.spawn(occupy_queue(host_, host_.get_request_queue(), {}, 1ms));
  EXPECT_GT(measure_rate(), 100);
  set_writer_count(1);
  EXPECT_NEAR(measure_rate(), 1, 0.1);
  EXPECT_LT(pacer_.get_burst_bytes(), 512 << 10);
  EXPECT_GT(measure_rate(kFullUrgency), 100);
}

TEST_F(BackgroundPacerTest, PiecesStayShortForFiveSecondsAfterABacklog) {
  TaskScope requests(host_);
  requests.spawn(occupy_queue(host_, host_.get_request_queue(), {}, 1ms));
  set_writer_count(1);
  requests.cancel_all();
  simulator_.run_for(4500ms);
  EXPECT_LT(pacer_.get_burst_bytes(), 512 << 10);
  simulator_.run_for(1s);
  EXPECT_GT(pacer_.get_burst_bytes(), 8 << 20);
}

TEST_F(BackgroundPacerTest, LastingBacklogLeavesThreeQuartersOfTheFloor) {
  TaskScope requests(host_);
  requests.spawn(occupy_queue(host_, host_.get_request_queue(), {}, 1ms));
  set_writer_count(kSaturatedWriterCount);
  constexpr int kSampleCount = 12;
  double mean_rate = 0;
  for (int i = 0; i < kSampleCount; ++i) mean_rate += measure_rate() / kSampleCount;
  EXPECT_GT(mean_rate * (1 << 20), 0.75 * BackgroundPacer::kMinBytesPerSecond);
}

TEST_F(BackgroundPacerTest, LargePieceInAShortBacklogIsChargedAtTheFloor) {
  TaskScope requests(host_);
  requests.spawn(occupy_queue(host_, host_.get_request_queue(), {}, 1ms));
  set_writer_count(1);
  ASSERT_TRUE(
      simulator_.run_task(host_, pacer_.acquire_bytes(BackgroundClass::kBackfill, 16 << 20)));
  requests.cancel_all();
  EXPECT_TRUE(
      simulator_.run_task(host_, pacer_.acquire_bytes(BackgroundClass::kBackfill, 1, /*urgency=*/0,
                                                      simulator_.get_time() + 2100ms)));
}

TEST_F(BackgroundPacerTest, RateFallsWithClientConcurrencyToAFloorAndRecovers) {
  EXPECT_NEAR(measure_rate(), 1000, 1);
  set_writer_count(1);
  const double rate_with_one_writer = measure_rate();
  set_writer_count(2);
  EXPECT_NEAR(measure_rate() / rate_with_one_writer, 0.5, 0.05);
  set_writer_count(kSaturatedWriterCount);
  const double floor_rate = measure_rate();
  set_writer_count(2 * kSaturatedWriterCount);
  EXPECT_NEAR(measure_rate() / floor_rate, 1, 0.05);
  set_writer_count(0);
  EXPECT_GT(measure_rate(), 900);
}

TEST_F(BackgroundPacerTest, ClassesShareTheRateEquallyWhateverTheirWorkerCounts) {
  using enum BackgroundClass;
  set_writer_count(kSaturatedWriterCount);
  const double total_rate = measure_rate();
  const std::vector<double> rates = measure_rates({kBackfill, kRepair, kRepair, kRepair});
  EXPECT_NEAR(rates[0] / total_rate, 0.5, 0.05);
  EXPECT_NEAR((rates[1] + rates[2] + rates[3]) / total_rate, 0.5, 0.05);
}

TEST_F(BackgroundPacerTest, ScrubGetsAQuarterAloneAndTakesAFifthFromBackfill) {
  using enum BackgroundClass;
  set_writer_count(kSaturatedWriterCount);
  const double total_rate = measure_rate();
  EXPECT_NEAR(measure_rates({kScrub})[0] / total_rate, 0.25, 0.03);
  EXPECT_NEAR(measure_rates({kBackfill, kScrub})[0] / total_rate, 0.8, 0.05);
}

TEST_F(BackgroundPacerTest, UrgencyShortensTheDelays) {
  using enum BackgroundClass;
  set_writer_count(kSaturatedWriterCount);
  EXPECT_NEAR(measure_rate(0.75) / measure_rate(), 4, 0.2);
  EXPECT_NEAR(measure_rate(std::nan("")) / measure_rate(-1), 1, 0.05);
  EXPECT_NEAR(measure_rates({kRepair, kRepair}, kFullUrgency)[0], 1000, 1);
}

TEST_F(BackgroundPacerTest, RequestThatWouldMissItsDeadlineReservesNothing) {
  set_writer_count(kSaturatedWriterCount);
  const auto acquire_bytes = [&](uint64_t byte_count, Duration timeout) {
    return simulator_.run_task(host_, pacer_.acquire_bytes(BackgroundClass::kScrub, byte_count, 0,
                                                           host_.get_time() + timeout));
  };
  EXPECT_TRUE(acquire_bytes(1 << 20, 1ms));
  EXPECT_FALSE(acquire_bytes(1 << 30, 1ms));
  EXPECT_TRUE(acquire_bytes(1, 1s));
}

}  // namespace
}  // namespace quorumfs
