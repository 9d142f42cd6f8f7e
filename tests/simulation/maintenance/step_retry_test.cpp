#include "maintenance/operations/step_retry.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

// Runs a step whose attempts take 20 s, make progress, and fail the first `failure_count` times.
Result<void> run_progressing_step(uint64_t failure_count) {
  Simulator simulator(1);
  SimulatedHost& host = simulator.get_host("administrator");
  uint64_t attempt_count = 0;
  const auto attempt_step = [&]() -> Task<Result<void>> {
    co_await host.sleep_for(20s);
    if (++attempt_count > failure_count) co_return Result<void>();
    co_return make_error(ErrorCode::kOverloaded, "attempt {} failed", attempt_count);
  };
  return simulator.run_task(
      host, retry_step(attempt_step, [&] { return attempt_count; }, [] { return 1; }));
}

TEST(StepRetryTest, ProgressExtendsTheTimeout) { EXPECT_TRUE(is_ok(run_progressing_step(8))); }

TEST(StepRetryTest, StepThatAlwaysProgressesAndFailsEnds) {
  EXPECT_TRUE(is_error(run_progressing_step(20), ErrorCode::kOverloaded));
}

// Runs a step whose attempts take a minute, report no progress, and lose `change_count` leaders.
Result<void> run_step_with_leader_changes(uint64_t change_count) {
  Simulator simulator(1);
  SimulatedHost& host = simulator.get_host("administrator");
  uint64_t attempt_count = 0;
  const auto attempt_step = [&]() -> Task<Result<void>> {
    co_await host.sleep_for(1min);
    if (++attempt_count > change_count) co_return Result<void>();
    co_return make_error(ErrorCode::kUnavailable, "the leader changed during the step");
  };
  return simulator.run_task(
      host, retry_step(attempt_step, [] { return 0; }, [&] { return attempt_count; }));
}

TEST(StepRetryTest, LongStepOutlastsLeaderChanges) {
  EXPECT_TRUE(is_ok(run_step_with_leader_changes(2)));
  EXPECT_TRUE(is_ok(run_step_with_leader_changes(10)));
}

TEST(StepRetryTest, StepWhoseLeaderAlwaysChangesEnds) {
  EXPECT_TRUE(is_error(run_step_with_leader_changes(11), ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace quorumfs
