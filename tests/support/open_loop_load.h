#pragma once

#include <functional>
#include <random>

#include "simulation/simulator.h"

namespace quorumfs {

struct WriteCounts {
  int success_count = 0;
  int overloaded_count = 0;
  int other_error_count = 0;

  void add_result(const Result<void>& result) {
    if (result) {
      ++success_count;
    } else {
      ++(has_error(result, ErrorCode::kOverloaded) ? overloaded_count : other_error_count);
    }
  }
  int get_error_count() const { return overloaded_count + other_error_count; }
};

// Starts writes at Poisson arrival times, whether or not the earlier ones have ended.
class OpenLoopLoad {
 public:
  OpenLoopLoad(SimulatedHost& host, std::function<Task<Result<void>>()> write)
      : host_(host), write_(std::move(write)), writes_(host) {}

  // Runs the simulation, and returns the counts of the writes that ended within `duration`.
  WriteCounts run_for(double writes_per_second, Duration duration) {
    counts_ = {};
    host_.get_simulator().run_task(host_, start_writes(writes_per_second, duration));
    return counts_;
  }

 private:
  Task<void> start_writes(double writes_per_second, Duration duration) {
    std::exponential_distribution<double> intervals(writes_per_second);
    for (const TimePoint end_time = host_.get_time() + duration; host_.get_time() < end_time;) {
      writes_.spawn(run_write());
      co_await host_.sleep_for(from_seconds(intervals(host_.get_random_engine())));
    }
  }

  Task<void> run_write() { counts_.add_result(co_await write_()); }

  SimulatedHost& host_;
  const std::function<Task<Result<void>>()> write_;
  WriteCounts counts_;
  TaskScope writes_;
};

}  // namespace quorumfs
