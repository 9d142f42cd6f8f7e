#include "io/runtime/batch_scheduler.h"

#include <gmock/gmock.h>

#include "simulation/simulator.h"

namespace quorumfs {
namespace {

using testing::ElementsAre;

class BatchSchedulerTest : public testing::Test {
 protected:
  // Adds `count` requests that take `latency` once they are sent, and then lets 100 us pass.
  void add_requests(int count, Duration latency, TaskScope* scope = nullptr) {
    for (int i = 0; i < count; ++i) (scope ? *scope : scope_).spawn(run_request(latency));
    simulator_.run_for(100us);
  }

  // Returns (send time in us, request count) for each batch.
  std::map<int64_t, int> get_batches() {
    simulator_.run_for(1s);
    return request_counts_by_send_time_;
  }

  Task<void> run_request(Duration latency) {
    BatchScheduler::Request request(*scheduler_);
    co_await request.wait_until_sendable();
    ++request_counts_by_send_time_[(host_.get_time() - start_time_) / 1us];
    co_await host_.sleep_for(latency);
  }

  Simulator simulator_{1};
  SimulatedHost& host_ = simulator_.get_host("host");
  const TimePoint start_time_ = host_.get_time();
  std::optional<BatchScheduler> scheduler_{std::in_place, host_, 4ms};
  std::map<int64_t, int> request_counts_by_send_time_;
  TaskScope scope_{host_};
};

using Batch = std::pair<int64_t, int>;

TEST_F(BatchSchedulerTest, NothingWaitsBehindFewerThanFourRequests) {
  for (int i = 0; i < 5; ++i) add_requests(1, 1ms);
  EXPECT_THAT(get_batches(), ElementsAre(Batch(0, 1), Batch(100, 1), Batch(200, 1), Batch(300, 1),
                                         Batch(1000, 1)));
}

TEST_F(BatchSchedulerTest, BatchStartsWhenItIsAsLargeAsTheRequestsInFlight) {
  add_requests(6, 3ms);
  for (int i = 0; i < 3; ++i) add_requests(2, 3ms);
  EXPECT_THAT(get_batches(), ElementsAre(Batch(0, 6), Batch(300, 6)));
}

TEST_F(BatchSchedulerTest, CompletionsStartTheWaitingRequests) {
  add_requests(20, 1ms);
  for (int i = 0; i < 3; ++i) add_requests(1, 1ms);
  EXPECT_THAT(get_batches(), ElementsAre(Batch(0, 20), Batch(1000, 3)));
}

TEST_F(BatchSchedulerTest, SlowRequestsDelayOthersOnlyUntilMaxDelay) {
  add_requests(20, 500ms);
  add_requests(1, 1ms);
  simulator_.run_for(9800us);
  add_requests(1, 1ms);
  EXPECT_THAT(get_batches(), ElementsAre(Batch(0, 20), Batch(4000, 1), Batch(10'000, 1)));
}

TEST_F(BatchSchedulerTest, CancelledRequestsAreNotCounted) {
  TaskScope in_flight_scope(host_);
  TaskScope waiting_scope(host_);
  add_requests(6, 3ms, &in_flight_scope);
  add_requests(5, 3ms, &waiting_scope);
  waiting_scope.cancel_all();
  add_requests(1, 3ms);
  in_flight_scope.cancel_all();
  EXPECT_THAT(get_batches(), ElementsAre(Batch(0, 6), Batch(300, 1)));
}

TEST_F(BatchSchedulerTest, ZeroMaxDelayDisablesBatching) {
  scheduler_.emplace(host_, 0s);
  add_requests(20, 1ms);
  add_requests(1, 1ms);
  EXPECT_THAT(get_batches(), ElementsAre(Batch(0, 20), Batch(100, 1)));
}

}  // namespace
}  // namespace quorumfs
