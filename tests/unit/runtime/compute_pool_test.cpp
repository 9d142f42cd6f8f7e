#include "io/runtime/compute_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "io/runtime/event_loop.h"

namespace quorumfs {
namespace {

constexpr size_t kLargeByteCount = 1 << 20;

bool runs_in_caller(size_t max_thread_count, size_t byte_count) {
  EventLoop loop;
  ComputePool pool(loop, max_thread_count);
  std::thread::id thread_id;
  loop.run_task(pool.run_computation(byte_count, [&] { thread_id = std::this_thread::get_id(); }));
  EXPECT_NE(thread_id, std::thread::id());
  return thread_id == std::this_thread::get_id();
}

TEST(ComputePoolTest, OnlyLargeComputationsRunOnAWorker) {
  EXPECT_FALSE(runs_in_caller(1, kLargeByteCount));
  EXPECT_TRUE(runs_in_caller(1, 100));
  EXPECT_TRUE(runs_in_caller(0, kLargeByteCount));
}

TEST(ComputePoolTest, CancellationWaitsForTheRunningComputationAndWithdrawsTheNext) {
  EventLoop loop;
  std::atomic<int> started_count = 0;
  std::atomic<int> finished_count = 0;
  const auto compute = [&] {
    ++started_count;
    std::this_thread::sleep_for(50ms);
    ++finished_count;
  };
  int count_at_cancellation = 0;
  {
    ComputePool pool(loop, 1);
    const auto cancel_computations = [&]() -> Task<void> {
      TaskScope first(loop);
      TaskScope second(loop);
      first.spawn(pool.run_computation(kLargeByteCount, compute));
      second.spawn(pool.run_computation(kLargeByteCount, compute));
      while (started_count == 0) co_await loop.yield();
    };
    loop.run_task(cancel_computations());
    count_at_cancellation = finished_count;
  }
  EXPECT_GE(count_at_cancellation, 1);
  EXPECT_EQ(started_count, count_at_cancellation);
}

}  // namespace
}  // namespace quorumfs
