#include "bench/scenarios/night.h"

namespace quorumfs::bench {

Task<Result<void>> start_night_load(Benchmark& benchmark, NightOptions options) {
  QFS_CO_RETURN_IF_ERROR(co_await benchmark.start_timeline());
  benchmark.start_load(benchmark.get_workers(), [&benchmark, options](Worker& worker) {
    return run_night_workload(worker, benchmark.get_directories(), options);
  });
  co_return Result<void>{};
}

Task<Result<void>> run_night(Benchmark& benchmark, NightScenarioOptions options) {
  QFS_CO_RETURN_IF_ERROR(co_await benchmark.check_slow_nodes(options.slow_nodes));
  QFS_CO_RETURN_IF_ERROR(co_await start_night_load(benchmark, options.load));
  co_await benchmark.run_slow_phase("night", options.duration_seconds, options.slow_nodes);
  co_return Result<void>{};
}

Task<Result<void>> run_overload(Benchmark& benchmark, NightScenarioOptions options) {
  QFS_CO_RETURN_IF_ERROR(co_await benchmark.check_slow_nodes(options.slow_nodes));
  options.load.rate_steps[options.duration_seconds] = options.recovery_rate;
  QFS_CO_RETURN_IF_ERROR(co_await start_night_load(benchmark, options.load));
  co_await benchmark.run_slow_phase("overload", options.duration_seconds, options.slow_nodes);
  co_await benchmark.run_slow_phase("recovery", options.duration_seconds, options.slow_nodes);
  co_return Result<void>{};
}

Task<Result<void>> run_stragglers(Benchmark& benchmark, NightScenarioOptions options) {
  QFS_CO_RETURN_IF_ERROR(co_await benchmark.check_slow_nodes(options.slow_nodes));
  QFS_CO_RETURN_IF_ERROR(co_await start_night_load(benchmark, options.load));
  // Lets delayed messages and the operations that wait for them end before a healthy phase.
  const uint64_t settling_seconds = options.slow_nodes.max_delay_ms / 1000 + 2;
  for (uint32_t round = 0; round < options.round_count; ++round) {
    if (round > 0) co_await benchmark.run_timed_phase("", settling_seconds);
    co_await benchmark.run_timed_phase("healthy", options.duration_seconds);
    // Keeps the files that arrived at the end of the healthy phase clear of the delays.
    co_await benchmark.run_timed_phase("", 1);
    co_await benchmark.run_slow_phase("slow", options.duration_seconds, options.slow_nodes);
  }
  co_return Result<void>{};
}

}  // namespace quorumfs::bench
