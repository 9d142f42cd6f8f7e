// Scenarios that consist of the night's load.
#pragma once

#include "bench/benchmark.h"
#include "bench/night_workload.h"

namespace quorumfs::bench {

struct NightScenarioOptions {
  NightOptions load;
  SlowNodeOptions slow_nodes;
  // Of each phase.
  uint64_t duration_seconds = 10;
  // Of run_stragglers().
  uint32_t round_count = 3;
  // Of run_overload().
  double recovery_rate = 100;
};

// Starts the timeline and the night's load on the benchmark's first worker group.
Task<Result<void>> start_night_load(Benchmark& benchmark, NightOptions options);

// One phase, "night".
Task<Result<void>> run_night(Benchmark& benchmark, NightScenarioOptions options);
// The phases "overload" at `load.rate` and "recovery" at `recovery_rate`.
Task<Result<void>> run_overload(Benchmark& benchmark, NightScenarioOptions options);
// Alternates the phases "healthy" and "slow", so that a drift in speed affects both alike.
Task<Result<void>> run_stragglers(Benchmark& benchmark, NightScenarioOptions options);

}  // namespace quorumfs::bench
