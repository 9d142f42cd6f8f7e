#include "io/disk/stall_detector.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"

namespace quorumfs {
namespace {

// A client opens a new segment after 600 ms, whose fragment must not be placed on the same disk.
TEST(StallDetectorTest, HungOperationIsDetectedAfter250To500Milliseconds) {
  for (Duration start_delay = 1ms; start_delay < 1s; start_delay += 50ms) {
    Simulator simulator(1);
    SimulatedHost& host = simulator.get_host("node");
    const StallDetector detector(host, host.get_disk(), [] {});
    simulator.run_for(start_delay);
    host.get_disk().set_hung(true);
    const auto run_operation = [&]() -> Task<void> {
      co_await host.get_disk().run([] { return 0; });
    };
    TaskScope tasks(host);
    tasks.spawn(run_operation());
    simulator.run_for(250ms);
    EXPECT_FALSE(detector.is_stalled());
    simulator.run_for(250ms);
    EXPECT_TRUE(detector.is_stalled());
  }
}

}  // namespace
}  // namespace quorumfs
