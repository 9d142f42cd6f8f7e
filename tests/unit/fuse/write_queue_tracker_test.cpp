#include "fuse/writes/write_queue_tracker.h"

#include <gtest/gtest.h>

namespace quorumfs {
namespace {

constexpr Duration kMinAge = 150ms;

class WriteQueueTrackerTest : public testing::Test {
 protected:
  std::optional<WriteQueueTracker::Queue> run_write(pid_t thread_id, Duration duration) {
    const auto queue = tracker_.record_start(thread_id, now_, kMinAge);
    tracker_.record_end(now_, now_ + duration);
    now_ += duration;
    return queue;
  }

  TimePoint get_start_time(const std::optional<WriteQueueTracker::Queue>& queue) {
    return queue ? queue->start_time : kNoDeadline;
  }

  WriteQueueTracker tracker_;
  const TimePoint first_time_ = TimePoint() + 1h;
  TimePoint now_ = first_time_;
};

TEST_F(WriteQueueTrackerTest, ShortQueuesWithGapsAreNotReported) {
  for (int round = 0; round < 100; ++round) {
    for (pid_t thread_id = 1; thread_id <= 4; ++thread_id) EXPECT_FALSE(run_write(thread_id, 25ms));
    now_ += 21ms;
  }
}

TEST_F(WriteQueueTrackerTest, LongQueueOfFastWritesIsReportedWithItsWholeAge) {
  for (pid_t thread_id = 1; thread_id <= 15; ++thread_id) EXPECT_FALSE(run_write(thread_id, 10ms));
  const auto queue = run_write(16, 10ms);
  EXPECT_EQ(get_start_time(queue), first_time_);
  EXPECT_TRUE(queue && queue->holder_id == 0);
}

TEST_F(WriteQueueTrackerTest, QueueBehindASlowWriteIsReportedAtOnce) {
  run_write(1, 400ms);
  const auto queue = run_write(2, 400ms);
  EXPECT_EQ(get_start_time(queue), first_time_);
  EXPECT_TRUE(queue && queue->holder_id == 1);
}

TEST_F(WriteQueueTrackerTest, AgeCoversOnlyTwoWritesOfALoneWriter) {
  for (int index = 0; index < 100; ++index) EXPECT_FALSE(run_write(1, 100ms));
  const TimePoint expected_time = now_ - 200ms;
  EXPECT_EQ(get_start_time(run_write(2, 100ms)), expected_time);
}

TEST_F(WriteQueueTrackerTest, AgeStartsAgainAfterASearch) {
  for (pid_t thread_id = 1; thread_id <= 10; ++thread_id) run_write(thread_id, 100ms);
  tracker_.forget_queue();
  const TimePoint expected_time = now_ - 100ms;
  EXPECT_FALSE(run_write(11, 100ms));
  EXPECT_EQ(get_start_time(run_write(12, 100ms)), expected_time);
}

}  // namespace
}  // namespace quorumfs
