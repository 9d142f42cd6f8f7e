#include "replication/slow_journal_table.h"

#include <gtest/gtest.h>

namespace quorumfs {
namespace {

class SlowJournalTableTest : public testing::Test {
 protected:
  SlowJournalTableTest() {
    table.record_report(2, {.start_delay = 500ms, .round_duration = 1s}, now);
    table.record_report(3, {.round_duration = 5s}, now);
  }

  Duration estimate_latency() const {
    return table.estimate_quorum_time(std::vector<NodeId>{1, 2, 3}, /*quorum_size=*/2, now) - now;
  }

  SlowJournalTable table{/*local_node_id=*/1, /*max_send_delay=*/50ms};
  TimePoint now{1h};
};

TEST_F(SlowJournalTableTest, FastestQuorumDeterminesTheEstimate) {
  EXPECT_EQ(estimate_latency(), 1500ms);
  table.record_report(3, {}, now);
  EXPECT_EQ(estimate_latency(), 0s);
}

TEST_F(SlowJournalTableTest, EntryMayMissASyncThatStartsWithinTheSendDelay) {
  now += 490ms;
  EXPECT_EQ(estimate_latency(), 2010ms);
  table.record_report(2, {.round_duration = 1s}, now);
  EXPECT_EQ(estimate_latency(), 1s);
}

TEST_F(SlowJournalTableTest, ReportsOfSilentNodesExpire) {
  table.erase_expired_reports(now + 1s);
  EXPECT_TRUE(table.has_slow_peer());
  table.erase_expired_reports(now + 2s);
  EXPECT_FALSE(table.has_slow_peer());
}

}  // namespace
}  // namespace quorumfs
