#include "replication/slow_route_detector.h"

#include <gtest/gtest.h>

namespace quorumfs {
namespace {

// A node with 120 recent clients, which needs 20 reports.
class SlowRouteDetectorTest : public testing::Test {
 protected:
  SlowRouteDetectorTest() {
    for (uint64_t connection_id = 0; connection_id < 120; ++connection_id)
      detector_.record_request(connection_id, now_);
  }

  // Returns the number of new reporters after which the route is slow, or 0.
  int send_reports(int report_count, Duration interval) {
    for (int i = 1; i <= report_count; ++i) {
      now_ += interval;
      if (detector_.record_report(++last_reporter_id_, now_)) return i;
    }
    return 0;
  }

  TimePoint now_{1h};
  uint64_t last_reporter_id_ = 0;
  SlowRouteDetector detector_;
};

TEST_F(SlowRouteDetectorTest, ReportsOfASixthOfTheClientsShowASlowRoute) {
  EXPECT_EQ(send_reports(120, 1ms), 20);
}

TEST_F(SlowRouteDetectorTest, OneBurstOfReportsIsIgnoredAlsoAfterAStrayReport) {
  EXPECT_EQ(send_reports(1, 1ms), 0);
  now_ += 30ms;
  EXPECT_EQ(send_reports(119, 5us), 0);
}

TEST_F(SlowRouteDetectorTest, RepeatedReportsOfOneClientCountOnce) {
  for (int i = 0; i < 50; ++i) EXPECT_FALSE(detector_.record_report(1, now_ += 1ms));
}

}  // namespace
}  // namespace quorumfs
