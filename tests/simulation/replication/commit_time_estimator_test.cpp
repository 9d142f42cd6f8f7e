#include "replication/commit_time_estimator.h"

#include <gtest/gtest.h>

namespace quorumfs {
namespace {

class CommitTimeEstimatorTest : public testing::Test {
 protected:
  void append_entry() { estimator.record_indexes(commit_index, commit_index + 1, now); }

  void run_round(Duration duration) {
    append_entry();
    now += duration;
    ++commit_index;
    estimator.record_indexes(commit_index, commit_index, now);
  }

  Duration estimate_latency() const { return estimator.estimate_commit_time(now) - now; }

  CommitTimeEstimator estimator;
  TimePoint now{1h};
  uint64_t commit_index = 0;
};

TEST_F(CommitTimeEstimatorTest, NewEntryWaitsForTheRestOfTheRunningRound) {
  run_round(1200ms);
  run_round(1200ms);
  EXPECT_EQ(estimate_latency(), 1200ms);
  append_entry();
  now += 200ms;
  EXPECT_EQ(estimate_latency(), 2200ms);
}

TEST_F(CommitTimeEstimatorTest, OnlyTwoConsecutiveSlowRoundsPredictADelay) {
  run_round(3s);
  EXPECT_EQ(estimate_latency(), 0s);
  run_round(2s);
  EXPECT_EQ(estimate_latency(), 2s);
  run_round(400ms);
  EXPECT_EQ(estimate_latency(), 0s);
}

TEST_F(CommitTimeEstimatorTest, PredictionExpiresAfterOneIdleSecond) {
  run_round(3s);
  run_round(3s);
  now += 1s;
  EXPECT_EQ(estimate_latency(), 0s);
}

TEST_F(CommitTimeEstimatorTest, EntryThatOverlapsASlowRoundDoesNotEndThePrediction) {
  run_round(1200ms);
  append_entry();
  now += 1200ms;
  estimator.record_indexes(/*commit_index=*/2, /*last_index=*/3, now);
  now += 1ms;
  estimator.record_indexes(/*commit_index=*/3, /*last_index=*/3, now);
  EXPECT_EQ(estimate_latency(), 1200ms);
}

}  // namespace
}  // namespace quorumfs
