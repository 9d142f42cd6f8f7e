#include "raft/round_scheduler.h"

#include <gtest/gtest.h>

namespace quorumfs::raft {
namespace {

constexpr TimePoint kStartTime(1h);

TEST(RoundSchedulerTest, SequentialWriterNeverWaits) {
  RoundScheduler rounds;
  for (uint64_t index = 1; index <= 10; ++index) {
    rounds.advance_rounds(index, index - 1, true, kStartTime + index * 10us);
    EXPECT_EQ(rounds.get_last_index(), index);
  }
}

TEST(RoundSchedulerTest, RoundAfterALongRoundWaitsForOneMillisecond) {
  RoundScheduler rounds;
  rounds.advance_rounds(4, 0, true, kStartTime);
  rounds.advance_rounds(5, 4, true, kStartTime + 200us);
  EXPECT_EQ(rounds.get_last_index(), 4);
  ASSERT_EQ(rounds.get_due_time(), kStartTime + 1ms);
  rounds.advance_rounds(6, 4, true, rounds.get_due_time());
  EXPECT_EQ(rounds.get_last_index(), 6);
  EXPECT_EQ(rounds.get_due_time(), kNoDeadline);
}

TEST(RoundSchedulerTest, OverlappingRoundsOfDifferentGroupsStartTogether) {
  for (const Duration offset : {0us, 1400us}) {
    RoundScheduler rounds;
    rounds.advance_rounds(1, 0, true, kStartTime + offset);
    rounds.advance_rounds(2, 0, true, kStartTime + 2ms);
    EXPECT_EQ(rounds.get_last_index(), 1);
    EXPECT_EQ(rounds.get_due_time(), kStartTime + 2500us);
  }
}

TEST(RoundSchedulerTest, RoundWaitsForThePrecedingCommitWithoutOverlap) {
  RoundScheduler rounds;
  rounds.advance_rounds(1, 0, false, kStartTime);
  rounds.advance_rounds(2, 0, false, kStartTime + 1s);
  EXPECT_EQ(rounds.get_last_index(), 1);
  rounds.advance_rounds(2, 1, false, kStartTime + 1s);
  EXPECT_EQ(rounds.get_last_index(), 2);
}

}  // namespace
}  // namespace quorumfs::raft
