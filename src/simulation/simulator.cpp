#include "simulation/simulator.h"

#include <algorithm>

#include "common/log.h"
#include "simulation/simulated_network.h"

namespace quorumfs {
namespace {
constexpr Duration kWallTimeAtStart = 1'800'000'000s;
}

SimulatedHost::SimulatedHost(Simulator& simulator, std::string name)
    : Runtime(simulator.get_random_engine()()),
      simulator_(simulator),
      name_(std::move(name)),
      network_(std::make_unique<SimulatedNetwork>(*this)) {}

SimulatedHost::~SimulatedHost() = default;

Network& SimulatedHost::get_network() { return *network_; }

Network& SimulatedHost::get_threaded_network() { return network_->get_threaded_network(); }

SimulatedDisk& SimulatedHost::get_disk(int index) {
  std::unique_ptr<SimulatedDisk>& disk = disks_[index];
  if (!disk) disk = std::make_unique<SimulatedDisk>(*this);
  return *disk;
}

void SimulatedHost::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  request_wakeup(TimePoint::min());
}

Duration SimulatedHost::get_delay_to(const SimulatedHost& destination) const {
  const auto link = link_delays_.find(&destination);
  return network_delay_ + (link == link_delays_.end() ? 0s : link->second);
}

void SimulatedHost::consume_processor_time(Duration duration) {
  processor_time_ += duration;
  busy_end_time_ = get_time() + duration;
}

void SimulatedHost::run_work_item(WorkItem& item) {
  consume_processor_time(processor_costs_.work_item);
  Runtime::run_work_item(item);
}

TimePoint SimulatedHost::get_time() const {
  return std::max(simulator_.get_time(), busy_end_time_);
}

int64_t SimulatedHost::get_wall_time_ns() const {
  return (get_time().time_since_epoch() + kWallTimeAtStart + wall_clock_offset_).count();
}

void SimulatedHost::request_wakeup(TimePoint due_time) {
  // A timer that is due already still takes time, so that a yielding loop cannot stop the clock.
  const TimePoint wakeup_time =
      due_time == TimePoint::min() ? get_time() : std::max(due_time, get_time() + 1us);
  if (wakeup_time >= next_wakeup_time_) return;
  next_wakeup_time_ = wakeup_time;
  simulator_.schedule_event(wakeup_time, [this, wakeup_time] { handle_wakeup(wakeup_time); });
}

void SimulatedHost::handle_wakeup(TimePoint wakeup_time) {
  if (wakeup_time != next_wakeup_time_) return;
  next_wakeup_time_ = kNoDeadline;
  if (is_paused_) return;
  if (is_log_level_enabled(LogLevel::kWarning)) {
    set_log_prefix(fmt::format("[{:.6f} {}] ", to_seconds(get_time().time_since_epoch()), name_));
  }
  run_due_work();
}

Simulator::Simulator(uint64_t seed) : random_engine_(seed) {}

Simulator::~Simulator() = default;

SimulatedHost& Simulator::get_host(const std::string& name) {
  std::unique_ptr<SimulatedHost>& host = hosts_[name];
  if (!host) host = std::make_unique<SimulatedHost>(*this, name);
  return *host;
}

SimulatedHost* Simulator::find_host(const std::string& name) {
  const auto found = hosts_.find(name);
  return found == hosts_.end() ? nullptr : found->second.get();
}

void Simulator::block_link(const std::string& source, const std::string& destination) {
  blocked_links_.emplace(source, destination);
}

void Simulator::block_both_directions(const std::string& first, const std::string& second) {
  block_link(first, second);
  block_link(second, first);
}

void Simulator::isolate_host(const std::string& host_name) {
  for (const auto& [other_name, other_host] : hosts_) {
    if (other_name == host_name) continue;
    block_both_directions(host_name, other_name);
  }
}

bool Simulator::is_link_blocked(const std::string& source, const std::string& destination) const {
  return !blocked_links_.empty() && blocked_links_.contains({source, destination});
}

void Simulator::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Simulator::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const TimePoint end_time = now_ + timeout;
  while (!predicate()) {
    if (events_.empty() || events_.begin()->first > end_time) {
      now_ = end_time;
      return predicate();
    }
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
  return true;
}

void Simulator::schedule_event(TimePoint due_time, std::function<void()> action) {
  events_.emplace(std::max(due_time, now_), std::move(action));
}

}  // namespace quorumfs
