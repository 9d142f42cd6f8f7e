#pragma once

#include <functional>
#include <map>
#include <random>
#include <string_view>
#include <vector>

#include "simulation/simulator.h"

namespace quorumfs {

// docs/benchmarks.md describes the kinds.
enum class SlownessKind {
  kNetwork,
  kInboundNetwork,
  kClientNetwork,
  kDisk,
  kPause,
  kStarvation,
  kProcessor,
  kRequestQueue,
  kNetworkJitter,
  kPauseJitter,
};

struct Slowness {
  SlownessKind kind = SlownessKind::kNetwork;
  Duration delay{0};
};

// `text` is KIND:MILLISECONDS. Errors: kInvalidArgument.
Result<Slowness> parse_slowness(std::string_view text);

// Makes simulated hosts slow. The simulation must not run after its destruction.
class SlowHostInjector {
 public:
  // `disk_delay` is that of a healthy disk.
  SlowHostInjector(Simulator& simulator, Duration disk_delay);

  // Like a virtual machine, the host pauses for 15% of the time, unless `mean_pause` is 0.
  void add_node(SimulatedHost& host, Duration mean_pause);
  void add_client(SimulatedHost& host, Duration mean_pause);
  // Adds pauses of 10 to 60 ms for `percent` of the time, as other tenants of its machine cause.
  void start_cpu_steal(SimulatedHost& host, double percent);

  void inject_slowness(SimulatedHost& host, Slowness slowness, TimePoint end_time);

 private:
  using DurationSource = std::function<Duration()>;

  Duration draw_exponential(Duration mean);
  // Alternates between pausing and running until `end_time`.
  void start_pauses(SimulatedHost& host, const DurationSource& draw_pause,
                    const DurationSource& draw_run, TimePoint end_time);
  void start_random_pauses(SimulatedHost& host, Duration mean_pause, TimePoint end_time);
  void start_network_jitter(SimulatedHost& host, Duration mean_delay, TimePoint end_time);
  void fill_request_queue(SimulatedHost& host, Duration delay, TimePoint end_time);

  Simulator& simulator_;
  const Duration disk_delay_;
  std::mt19937_64 random_engine_;
  std::vector<SimulatedHost*> hosts_;
  std::vector<SimulatedHost*> client_hosts_;
  std::map<SimulatedHost*, int> pause_counts_;
  std::map<SimulatedHost*, TaskScope> queue_loads_;
};

}  // namespace quorumfs
