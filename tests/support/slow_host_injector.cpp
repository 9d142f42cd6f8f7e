#include "support/slow_host_injector.h"

#include <absl/strings/numbers.h>

#include "protocol/metadata_methods.h"
#include "support/queue_load.h"

namespace quorumfs {
namespace {

constexpr int kPausedPercent = 15;
constexpr Duration kMinStealPause = 10ms;
constexpr Duration kMaxStealPause = 60ms;
constexpr Duration kStarvedRunDuration = 2ms;
constexpr Duration kJitterInterval = 20ms;
constexpr Duration kQueueTurnDuration = 100us;
// Above the ids of real connections.
constexpr uint64_t kFirstLoadFlowId = 1 << 30;

}  // namespace

Result<Slowness> parse_slowness(std::string_view text) {
  using enum SlownessKind;
  const std::map<std::string_view, SlownessKind> kinds{{"net", kNetwork},
                                                       {"inbound", kInboundNetwork},
                                                       {"client_net", kClientNetwork},
                                                       {"disk", kDisk},
                                                       {"pause", kPause},
                                                       {"starve", kStarvation},
                                                       {"cpu", kProcessor},
                                                       {"queue", kRequestQueue},
                                                       {"net_jitter", kNetworkJitter},
                                                       {"pause_jitter", kPauseJitter}};
  const size_t colon_index = text.find(':');
  const auto kind = kinds.find(text.substr(0, colon_index));
  double milliseconds = 0;
  if (kind == kinds.end() ||
      !absl::SimpleAtod(std::string(text.substr(colon_index + 1)), &milliseconds) ||
      !(milliseconds > 0)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected KIND:MILLISECONDS with a positive delay, actual \"{}\"", text);
  }
  return Slowness{kind->second, from_seconds(milliseconds / 1000)};
}

SlowHostInjector::SlowHostInjector(Simulator& simulator, Duration disk_delay)
    : simulator_(simulator),
      disk_delay_(disk_delay),
      random_engine_(simulator.get_random_engine()()) {}

void SlowHostInjector::add_node(SimulatedHost& host, Duration mean_pause) {
  hosts_.push_back(&host);
  host.get_disk().set_injected_delay(disk_delay_);
  start_random_pauses(host, mean_pause, kNoDeadline);
}

void SlowHostInjector::add_client(SimulatedHost& host, Duration mean_pause) {
  hosts_.push_back(&host);
  client_hosts_.push_back(&host);
  start_random_pauses(host, mean_pause, kNoDeadline);
}

void SlowHostInjector::start_cpu_steal(SimulatedHost& host, double percent) {
  if (percent == 0) return;
  const auto draw_pause = [this] {
    return kMinStealPause + Duration(random_engine_() % (kMaxStealPause - kMinStealPause).count());
  };
  const auto draw_run = [=, this] {
    return draw_exponential(
        from_seconds(to_seconds(kMinStealPause + kMaxStealPause) / 2 * (100 - percent) / percent));
  };
  simulator_.schedule_event(simulator_.get_time() + draw_run(), [=, this, &host] {
    start_pauses(host, draw_pause, draw_run, kNoDeadline);
  });
}

void SlowHostInjector::inject_slowness(SimulatedHost& host, Slowness slowness, TimePoint end_time) {
  std::function<void(Duration)> set_delay;
  switch (slowness.kind) {
    case SlownessKind::kNetwork:
      set_delay = [&host](Duration delay) { host.set_network_delay(delay); };
      break;
    case SlownessKind::kInboundNetwork:
      set_delay = [this, &host](Duration delay) {
        for (SimulatedHost* source : hosts_) source->set_link_delay(host, delay);
      };
      break;
    case SlownessKind::kClientNetwork:
      set_delay = [this, &host](Duration delay) {
        for (const SimulatedHost* client : client_hosts_) host.set_link_delay(*client, delay);
      };
      break;
    case SlownessKind::kDisk:
      set_delay = [this, &host](Duration delay) {
        host.get_disk().set_injected_delay(disk_delay_ + delay);
      };
      break;
    case SlownessKind::kProcessor:
      set_delay = [&host, base_cost = host.get_processor_costs().work_item](Duration delay) {
        host.get_processor_costs().work_item = base_cost + delay;
      };
      break;
    case SlownessKind::kPause:
    case SlownessKind::kStarvation:
      return start_pauses(
          host, [=] { return slowness.delay; },
          [=] { return slowness.kind == SlownessKind::kPause ? 24h : kStarvedRunDuration; },
          end_time);
    case SlownessKind::kRequestQueue:
      return fill_request_queue(host, slowness.delay, end_time);
    case SlownessKind::kNetworkJitter:
      return start_network_jitter(host, slowness.delay, end_time);
    case SlownessKind::kPauseJitter:
      return start_random_pauses(host, slowness.delay, end_time);
  }
  set_delay(slowness.delay);
  simulator_.schedule_event(end_time, [set_delay] { set_delay(0s); });
}

Duration SlowHostInjector::draw_exponential(Duration mean) {
  return from_seconds(std::exponential_distribution(1 / to_seconds(mean))(random_engine_));
}

void SlowHostInjector::start_pauses(SimulatedHost& host, const DurationSource& draw_pause,
                                    const DurationSource& draw_run, TimePoint end_time) {
  if (simulator_.get_time() >= end_time) return;
  if (++pause_counts_[&host] == 1) host.set_paused(true);
  simulator_.schedule_event(simulator_.get_time() + draw_pause(), [=, this, &host] {
    if (--pause_counts_[&host] == 0) host.set_paused(false);
    simulator_.schedule_event(simulator_.get_time() + draw_run(), [=, this, &host] {
      start_pauses(host, draw_pause, draw_run, end_time);
    });
  });
}

void SlowHostInjector::start_random_pauses(SimulatedHost& host, Duration mean_pause,
                                           TimePoint end_time) {
  if (mean_pause == 0s) return;
  const auto draw_pause = [=, this] { return draw_exponential(mean_pause); };
  const auto draw_run = [=] { return draw_pause() * (100 - kPausedPercent) / kPausedPercent; };
  simulator_.schedule_event(simulator_.get_time() + draw_run(), [=, this, &host] {
    start_pauses(host, draw_pause, draw_run, end_time);
  });
}

void SlowHostInjector::start_network_jitter(SimulatedHost& host, Duration mean_delay,
                                            TimePoint end_time) {
  if (simulator_.get_time() >= end_time) return host.set_network_delay(0s);
  host.set_network_delay(draw_exponential(mean_delay));
  simulator_.schedule_event(simulator_.get_time() + kJitterInterval,
                            [=, this, &host] { start_network_jitter(host, mean_delay, end_time); });
}

// Flows take turns, so a commit waits for one turn of each.
void SlowHostInjector::fill_request_queue(SimulatedHost& host, Duration delay, TimePoint end_time) {
  TaskScope& tasks = queue_loads_.try_emplace(&host, host).first->second;
  for (int i = 0; i < delay / kQueueTurnDuration; ++i) {
    tasks.spawn(occupy_queue(host, host.get_request_queue(),
                             {kCommit.id, kFirstLoadFlowId + i, kCommitWeight},
                             kQueueTurnDuration));
  }
  simulator_.schedule_event(end_time, [&tasks] { tasks.cancel_all(); });
}

}  // namespace quorumfs
