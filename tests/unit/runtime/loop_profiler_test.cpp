#include "io/runtime/loop_profiler.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <thread>

#include "io/runtime/admission_queue.h"
#include "io/runtime/event_loop.h"
#include "io/runtime/strand.h"

namespace quorumfs {
namespace {

using enum WorkSource;

prometheus::ClientMetric::Histogram read_histogram(Runtime& runtime, const std::string& name,
                                                   const std::string& source) {
  return runtime.get_metrics()
      .get_latency_histogram(name, "", {{"source", source}})
      .Collect()
      .histogram;
}

TEST(LoopProfilerTest, BlockedIterationHasItsLargestSourceAndLittleCpuTime) {
  constexpr Duration kBlockedDuration = 300ms;
  EventLoop loop;
  loop.enable_profiling();
  const auto block_loop = [&]() -> Task<void> {
    set_work_source(kMaintenance);
    co_await loop.sleep_for(1ms);
    {
      const WorkSourceGuard guard(kApply);
      std::this_thread::sleep_for(1ms);
    }
    std::this_thread::sleep_for(kBlockedDuration);
  };
  loop.run_task(block_loop());

  EXPECT_GE(read_histogram(loop, "loop_iteration_seconds", "maintenance").sample_sum,
            to_seconds(kBlockedDuration + 1ms));
  const auto cpu_times = read_histogram(loop, "loop_iteration_cpu_seconds", "maintenance");
  EXPECT_GT(cpu_times.sample_sum, 0);
  EXPECT_LT(cpu_times.sample_sum, to_seconds(kBlockedDuration / 2));
  EXPECT_EQ(read_histogram(loop, "loop_iteration_seconds", "apply").sample_count, 0);
  EXPECT_GE(loop.get_metrics().get_values().at("loop_busy_seconds_total{source=\"apply\"}"), 0.001);
}

TEST(LoopProfilerTest, TaskKeepsItsSourceAcrossSuspensionsAndPassesItOnlyToItsChildren) {
  EventLoop loop;
  Strand strand(loop, [] {});
  std::vector<WorkSource> sources;
  Event has_child_run;
  const auto run_child = [&]() -> Task<void> {
    sources.push_back(get_work_source());
    set_work_source(kRaft);
    has_child_run.set();
    co_return;
  };
  const auto run_in_strand = [&]() -> Task<bool> {
    set_work_source(kMaintenance);
    strand.block_on_task(run_child());
    sources.push_back(get_work_source());
    co_await loop.get_request_queue().wait_for_turn({}, kNoDeadline);
    sources.push_back(get_work_source());
    co_return true;
  };
  const auto run_parent = [&]() -> Task<void> {
    set_work_source(kRequests);
    TaskScope scope(strand);
    std::optional<bool> result;
    scope.spawn_immediately(detail::store_result(run_in_strand(), result));
    sources.push_back(get_work_source());
    co_await has_child_run.wait();
    co_await scope.join();
    sources.push_back(get_work_source());
  };
  loop.run_task(run_parent());
  EXPECT_THAT(sources,
              testing::ElementsAre(kRequests, kMaintenance, kMaintenance, kMaintenance, kRequests));
}

}  // namespace
}  // namespace quorumfs
