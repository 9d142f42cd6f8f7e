#include "metadata/sessions/file_lock_waiters.h"

#include <gtest/gtest.h>

#include "io/runtime/task_scope.h"
#include "simulation/simulator.h"

namespace quorumfs {
namespace {

TEST(FileLockWaitersTest, OnlyAnOverlappingChangeOfTheSameInodeResumesAWaiter) {
  Simulator simulator(1);
  FileLockWaiters waiters;
  int resume_count = 0;
  const auto count_changes = [&]() -> Task<void> {
    while (true) {
      co_await waiters.wait_for_change(7, {10, 20}, kNoDeadline);
      ++resume_count;
    }
  };
  TaskScope scope(simulator.get_host("leader"));
  scope.spawn(count_changes());
  const auto take_resume_count = [&] {
    simulator.run_for(1ms);
    return std::exchange(resume_count, 0);
  };
  EXPECT_EQ(take_resume_count(), 0);
  waiters.notify_range(8, {10, 20});
  waiters.notify_range(7, {0, 10});
  waiters.notify_range(7, {20, UINT64_MAX});
  EXPECT_EQ(take_resume_count(), 0);
  for (const Range range : {Range{0, 11}, Range{19, 30}, Range{0, UINT64_MAX}}) {
    waiters.notify_range(7, range);
    EXPECT_EQ(take_resume_count(), 1);
  }
  waiters.notify_all();
  EXPECT_EQ(take_resume_count(), 1);
}

}  // namespace
}  // namespace quorumfs
