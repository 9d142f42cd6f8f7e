#include "fuse/kernel/busy_poller.h"

#include <gtest/gtest.h>

#include "io/runtime/event_loop.h"

namespace quorumfs {
namespace {

TEST(BusyPollerTest, PollingEndsAfterThePeriod) {
  EventLoop loop;
  BusyPoller poller(loop, 100ms, [] { return true; });
  const TimePoint start_time = loop.get_time();
  poller.start_polling();
  const auto wait_until_stopped = [&]() -> Task<void> {
    while (poller.is_polling()) co_await loop.sleep_for(1ms);
  };
  loop.run_task(wait_until_stopped());
  EXPECT_GE(loop.get_time() - start_time, 100ms);
}

TEST(BusyPollerTest, BusyCoresOrAPeriodOfZeroPreventPolling) {
  EventLoop loop;
  for (const bool is_idle : {false, true}) {
    BusyPoller poller(loop, is_idle ? 0s : 1s, [&] { return is_idle; });
    poller.start_polling();
    EXPECT_FALSE(poller.is_polling());
  }
}

}  // namespace
}  // namespace quorumfs
