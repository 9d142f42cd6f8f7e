#include "io/process/cpu_load_monitor.h"

#include <gtest/gtest.h>

namespace quorumfs {
namespace {

TEST(CpuLoadMonitorTest, ProcessIsBusyUntilOneSecondAfterItsLastHighSample) {
  TimePoint now(1h);
  Duration cpu_time = 10s;
  CpuLoadMonitor monitor([&] { return cpu_time; });
  const auto run_sample = [&](Duration duration, int cpu_percent) {
    cpu_time += duration * cpu_percent / 100;
    return monitor.is_busy(now += duration);
  };
  EXPECT_FALSE(monitor.is_busy(now));
  EXPECT_FALSE(run_sample(10ms, 100));
  EXPECT_FALSE(run_sample(90ms, 70));
  EXPECT_TRUE(run_sample(100ms, 80));
  EXPECT_TRUE(run_sample(900ms, 0));
  EXPECT_FALSE(run_sample(100ms, 70));
}

}  // namespace
}  // namespace quorumfs
