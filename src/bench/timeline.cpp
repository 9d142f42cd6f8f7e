#include "bench/timeline.h"

#include <cmath>

#include "io/process/process_usage.h"

namespace quorumfs::bench {
namespace {

constexpr Duration kSampleInterval = 5s;

ProcessUsage get_total_usage(const std::vector<pid_t>& process_ids) {
  ProcessUsage total;
  for (const pid_t process_id : process_ids) {
    const ProcessUsage usage = get_process_usage(process_id);
    total.cpu_seconds += usage.cpu_seconds;
    total.resident_bytes += usage.resident_bytes;
  }
  return total;
}

}  // namespace

Timeline::Timeline(Runtime& runtime, Report& report, Options options, ClusterSampler* sampler,
                   std::function<Task<void>()> collect_measurements)
    : runtime_(runtime),
      report_(report),
      options_(std::move(options)),
      collect_measurements_(std::move(collect_measurements)),
      sampler_(sampler),
      scope_(runtime) {
  report_.start_time = static_cast<double>(runtime.get_wall_time_ns()) / 1e9 - get_current_second();
  scope_.spawn(record_seconds());
  if (sampler_ != nullptr) scope_.spawn(sample_cluster());
}

Task<void> Timeline::begin_phase(std::string name) {
  co_await runtime_.sleep_until(get_time_of_second(next_phase_second_));
  report_.phases.push_back({std::move(name), next_phase_second_, INFINITY});
  request_sample();
}

void Timeline::end_phase(bool round_up) {
  skip_to_next_second();
  report_.phases.back().end_second = round_up ? next_phase_second_ : get_current_second();
  request_sample();
}

void Timeline::skip_to_next_second() {
  next_phase_second_ = static_cast<uint64_t>(get_current_second()) + 1;
}

Task<void> Timeline::run_timed_phase(std::string name, uint64_t seconds, Event& interrupted) {
  if (co_await interrupted.wait(get_time_of_second(next_phase_second_))) co_return;
  if (!name.empty()) co_await begin_phase(name);
  next_phase_second_ += seconds;
  const bool is_interrupted = co_await interrupted.wait(get_time_of_second(next_phase_second_));
  if (name.empty()) co_return;
  report_.phases.back().end_second = is_interrupted ? get_current_second() : next_phase_second_;
  request_sample();
}

Task<void> Timeline::finish() {
  finished_.set();
  request_sample();
  co_await scope_.join();
}

double Timeline::get_current_second() const {
  return to_seconds(runtime_.get_time() - options_.start_time);
}

TimePoint Timeline::get_time_of_second(uint64_t second) const {
  return options_.start_time + std::chrono::seconds(second);
}

void Timeline::request_sample() {
  is_sample_requested_ = true;
  sample_requested_.notify_all();
}

Task<void> Timeline::sample_cluster() {
  // The first sample opens the connections before the measurement starts.
  do {
    is_sample_requested_ = false;
    const double second = get_current_second();
    std::map<std::string, double> values = co_await sampler_->take_sample();
    report_.cluster_samples.push_back({second, std::move(values)});
    if (!is_sample_requested_ && !finished_.is_set()) {
      co_await sample_requested_.wait(runtime_.get_time() + kSampleInterval);
    }
  } while (is_sample_requested_ || !finished_.is_set());
}

Task<void> Timeline::record_seconds() {
  if (co_await finished_.wait(options_.start_time)) co_return;
  ProcessUsage previous = get_total_usage(options_.client_process_ids);
  for (uint64_t second = 0; !finished_.is_set(); ++second) {
    co_await finished_.wait(get_time_of_second(second + 1));
    const ProcessUsage usage = get_total_usage(options_.client_process_ids);
    co_await collect_measurements_();
    if (second >= report_.intervals.size()) report_.intervals.resize(second + 1);
    Interval& interval = report_.intervals[second];
    interval.client_cpu_seconds = std::max(0.0, usage.cpu_seconds - previous.cpu_seconds);
    interval.client_memory_bytes = usage.resident_bytes;
    previous = usage;
    if (options_.show_progress && !finished_.is_set()) print_progress(second);
  }
}

// Operations that are still in progress are missing from the line, but not from the report.
void Timeline::print_progress(uint64_t second) const {
  std::string phase_name = "-";
  for (const Phase& phase : report_.phases) {
    if (phase.begin_second <= second && static_cast<double>(second) < phase.end_second) {
      phase_name = phase.name;
    }
  }
  std::string line = fmt::format("{:>4} s  {:<10}", second + 1, phase_name);
  const auto& operations = report_.intervals[second].operations;
  for (const auto& [name, statistics] : operations) {
    if (operations.contains("write") && name != "write" && name != "read") continue;
    const auto file_gone =
        statistics.errors.find(std::string(get_error_name(ErrorCode::kFileGone)));
    const uint64_t file_gone_count = file_gone == statistics.errors.end() ? 0 : file_gone->second;
    line += fmt::format("  {} {:>6}/s  p50 {:>7.2f} ms  p99 {:>7.2f} ms  {} errors", name,
                        statistics.latency.get_count(),
                        static_cast<double>(statistics.latency.get_quantile_us(0.5)) / 1e3,
                        static_cast<double>(statistics.latency.get_quantile_us(0.99)) / 1e3,
                        statistics.error_latency.get_count() - file_gone_count);
    if (file_gone_count > 0)
      line += fmt::format("  {} file_gone (expected after a delete)", file_gone_count);
  }
  fmt::print(stderr, "{}\n", line);
}

}  // namespace quorumfs::bench
