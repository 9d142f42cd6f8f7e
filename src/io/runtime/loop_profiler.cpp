#include "io/runtime/loop_profiler.h"

#include <algorithm>
#include <ctime>
#include <utility>

namespace quorumfs {
namespace {

// Indexed by WorkSource.
constexpr std::array<const char*, kWorkSourceCount> kSourceNames = {
    "other", "network", "requests", "reads", "raft", "apply", "store_flush", "maintenance"};

thread_local WorkSource current_source = WorkSource::kOther;
// Null outside a profiled iteration.
thread_local LoopProfiler* current_profiler = nullptr;

// Reading the CPU time is a system call, so short iterations do without. That of a longer one
// includes up to this much earlier work.
constexpr Duration kCpuSampleInterval = 1ms;
// The last reading of this thread.
thread_local TimePoint cpu_sample_time;
thread_local Duration sampled_cpu_time;

Duration get_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace

// These two are not inlined, because a caller on a Fiber may change its thread between two calls.
[[gnu::noinline]] WorkSource get_work_source() { return current_source; }

[[gnu::noinline]] void set_work_source(WorkSource source) {
  if (source == current_source) return;
  if (current_profiler != nullptr) current_profiler->charge_current_source();
  current_source = source;
}

LoopProfiler::LoopProfiler(Metrics& metrics) {
  for (size_t i = 0; i < kWorkSourceCount; ++i) {
    const prometheus::Labels labels{{"source", kSourceNames[i]}};
    sources_[i].duration_histogram = &metrics.get_latency_histogram(
        "loop_iteration_seconds", "Iterations of the main loop, by their largest source", labels);
    sources_[i].cpu_time_histogram = &metrics.get_latency_histogram(
        "loop_iteration_cpu_seconds", "CPU time of the main loop's iterations", labels);
    sources_[i].busy_seconds_counter = &metrics.get_counter(
        "loop_busy_seconds_total", "Time that the main loop spent on each source", labels);
  }
}

void LoopProfiler::begin_iteration() {
  if (std::exchange(current_profiler, this) == this) return;
  charge_time_ = BootClock::now();
  if (charge_time_ - cpu_sample_time < kCpuSampleInterval) return;
  cpu_sample_time = charge_time_;
  sampled_cpu_time = get_thread_cpu_time();
}

void LoopProfiler::end_iteration() {
  charge_current_source();
  current_profiler = nullptr;
  const Source& largest_source = *std::ranges::max_element(sources_, {}, &Source::busy_time);
  Duration duration{0};
  for (Source& source : sources_) {
    if (source.busy_time == 0s) continue;
    source.busy_seconds_counter->Increment(to_seconds(source.busy_time));
    duration += std::exchange(source.busy_time, 0s);
  }
  largest_source.duration_histogram->Observe(to_seconds(duration));
  if (duration > kCpuSampleInterval)
    duration = std::min(duration, get_thread_cpu_time() - sampled_cpu_time);
  largest_source.cpu_time_histogram->Observe(to_seconds(duration));
}

void LoopProfiler::charge_current_source() {
  const TimePoint now = BootClock::now();
  sources_[static_cast<size_t>(current_source)].busy_time += now - std::exchange(charge_time_, now);
}

}  // namespace quorumfs
