// Disk calls on the threads of an EventLoop.
#include <gmock/gmock.h>

#include <filesystem>
#include <future>
#include <latch>
#include <thread>

#include "io/runtime/concurrent_loop.h"
#include "io/runtime/event_loop.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

class BlockingCallTest : public testing::Test {
 protected:
  ~BlockingCallTest() override { std::filesystem::remove_all(directory); }

  const std::string directory =
      fmt::format("{}blocking-call-test-{}", testing::TempDir(), getpid());
  EventLoop loop;
  std::unique_ptr<Disk> disk = get_value(loop.open_disk(directory));
};

TEST_F(BlockingCallTest, IdleLoopRunsTheCallOnItsOwnThread) {
  EXPECT_EQ(loop.run_task(disk->run([] { return std::this_thread::get_id(); })),
            std::this_thread::get_id());
}

TEST_F(BlockingCallTest, BusyLoopDelegatesTheCall) {
  const auto keep_loop_busy = [&]() -> Task<void> {
    while (true) co_await loop.yield();
  };
  TaskScope tasks(loop);
  tasks.spawn(keep_loop_busy());
  EXPECT_NE(loop.run_task(disk->run([] { return std::this_thread::get_id(); })),
            std::this_thread::get_id());
}

TEST_F(BlockingCallTest, TimersAndPostedFunctionsRunDuringTheCall) {
  std::promise<void> timer_promise;
  std::promise<void> post_promise;
  Callback timer([&] { timer_promise.set_value(); });
  loop.schedule_at(timer, loop.get_time() + 20ms);
  EXPECT_TRUE(loop.run_task(disk->run([&] {
    const auto timer_status = timer_promise.get_future().wait_for(30s);
    loop.post([&] { post_promise.set_value(); });
    return timer_status == std::future_status::ready &&
           post_promise.get_future().wait_for(30s) == std::future_status::ready;
  })));
}

TEST_F(BlockingCallTest, LoopContinuesWhileMoreCallsBlockThanItHasThreads) {
  constexpr size_t kCallCount = 10;
  std::latch last_call_submitted(1);
  size_t finished_count = 0;
  loop.run_task(run_concurrently(kCallCount + 1, [&](size_t index) -> Task<void> {
    co_await loop.sleep_for(index * 5ms);
    if (index == kCallCount) co_return last_call_submitted.count_down();
    finished_count += co_await disk->run([&] {
      last_call_submitted.wait();
      return 1;
    });
  }));
  EXPECT_EQ(finished_count, kCallCount);
}

TEST_F(BlockingCallTest, EveryCallCompletesAndTheLoopRunsOnOneThreadAtATime) {
  constexpr int kCallCount = 2000;
  std::atomic<int> running_count = 0;
  int completed_count = 0;
  for (const size_t task_count : {2, 5}) {
    loop.run_task(run_concurrently(task_count, [&](size_t) -> Task<void> {
      for (int i = 0; i < kCallCount; ++i) {
        const Duration delay = 1us * loop.get_random_below(40);
        co_await loop.sleep_for(delay / 2);
        co_await disk->run([delay] {
          std::this_thread::sleep_for(delay);
          return true;
        });
        EXPECT_EQ(++running_count, 1);
        ++completed_count;
        std::this_thread::yield();
        --running_count;
      }
    }));
  }
  EXPECT_EQ(completed_count, 7 * kCallCount);
}

TEST_F(BlockingCallTest, CancellationWaitsForTheRunningCall) {
  std::atomic<bool> has_started = false;
  std::atomic<bool> has_finished = false;
  const auto cancel_running_call = [&]() -> Task<void> {
    std::optional<bool> result;
    TaskScope tasks(loop);
    tasks.spawn(detail::store_result(disk->run([&] {
      has_started = true;
      std::this_thread::sleep_for(50ms);
      return has_finished = true;
    }),
                                     result));
    while (!has_started) co_await loop.sleep_for(1ms);
    tasks.cancel_all();
    EXPECT_TRUE(has_finished);
  };
  loop.run_task(cancel_running_call());
}

}  // namespace
}  // namespace quorumfs
