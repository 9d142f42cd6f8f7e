#include "io/runtime/strand.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "io/runtime/admission_queue.h"
#include "simulation/simulator.h"

namespace quorumfs {
namespace {

using testing::ElementsAre;

class StrandTest : public testing::Test {
 protected:
  Task<void> wait_for_release() { co_await released_.wait(); }

  Task<bool> block_until_released() {
    const bool has_completed = strand_.block_on_task(wait_for_release());
    events_.emplace_back(has_completed ? "completed" : "cancelled");
    co_return has_completed;
  }

  Task<void> run_blocking_task() { co_await strand_.run_task(block_until_released()); }

  template <typename CreateAwaitable>
  Task<void> record_after(CreateAwaitable create_awaitable, std::string event) {
    co_await create_awaitable();
    events_.push_back(event);
  }

  Simulator simulator_{1};
  SimulatedHost& host_ = simulator_.get_host("host");
  std::vector<std::string> events_;
  Event released_;
  Strand strand_{host_, [this] { events_.emplace_back("handler"); }};
  TaskScope strand_tasks_{strand_};
  TaskScope host_tasks_{host_};
};

TEST_F(StrandTest, BlockedItemDelaysEveryKindOfItemOfItsStrandAndNoOther) {
  WaitQueue queue;
  strand_tasks_.spawn(record_after(
      [&] { return host_.get_request_queue().wait_for_turn({}, kNoDeadline); }, "turn"));
  strand_tasks_.spawn(record_after([&] { return host_.sleep_for(1ms); }, "timer"));
  strand_tasks_.spawn(record_after([&] { return queue.wait(); }, "notification"));
  host_tasks_.spawn(run_blocking_task());
  host_tasks_.spawn(record_after([&] { return host_.sleep_for(2ms); }, "parent"));
  simulator_.run_for(5ms);
  queue.notify_all();
  simulator_.run_for(5ms);
  EXPECT_THAT(events_, ElementsAre("parent"));
  EXPECT_EQ(strand_.get_blocked_duration(), 10ms);

  released_.set();
  simulator_.run_for(1ms);
  EXPECT_THAT(events_,
              ElementsAre("parent", "completed", "handler", "turn", "timer", "notification"));
  EXPECT_FALSE(strand_.is_blocked());
}

TEST_F(StrandTest, CancellationFinishesTheBlockedItemAndKeepsTheOthers) {
  strand_tasks_.spawn(record_after([&] { return host_.sleep_for(1ms); }, "timer"));
  host_tasks_.spawn(run_blocking_task());
  host_tasks_.spawn(run_blocking_task());
  simulator_.run_for(5ms);
  host_tasks_.cancel_all();
  EXPECT_THAT(events_, ElementsAre("cancelled", "handler"));
  simulator_.run_for(1ms);
  EXPECT_THAT(events_, ElementsAre("cancelled", "handler", "timer"));
}

TEST_F(StrandTest, CallerOutsideTheStrandDoesNotBlock) {
  EXPECT_FALSE(simulator_.run_task(host_, block_until_released()));
}

}  // namespace
}  // namespace quorumfs
