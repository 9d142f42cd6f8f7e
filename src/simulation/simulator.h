#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "io/network/network.h"
#include "io/runtime/runtime.h"
#include "io/runtime/task_scope.h"
#include "simulation/simulated_disk.h"

namespace quorumfs {

class Simulator;
class SimulatedNetwork;

// One machine: a Runtime, a network interface and disks. Its addresses are "<name>:<port>".
class SimulatedHost final : public Runtime {
 public:
  // The processor time of each operation. The host does nothing else meanwhile.
  struct ProcessorCosts {
    Duration work_item{0};
    // Of one send or receive, and of each KiB that it transfers.
    Duration system_call{0};
    Duration kibibyte{0};
    // On each side of a new connection.
    Duration handshake{0};
  };

  SimulatedHost(Simulator& simulator, std::string name);
  ~SimulatedHost() override;

  const std::string& get_name() const { return name_; }
  Simulator& get_simulator() { return simulator_; }
  Network& get_network();
  // Only connects. Its streams take the processor time of another core, like those of a
  // NetworkWorker.
  Network& get_threaded_network();
  // Created on first use. To simulate power loss, destroy the objects that run on this host and
  // call SimulatedDisk::lose_power().
  SimulatedDisk& get_disk(int index = 0);

  // A paused host runs nothing; input waits for it, and its clock keeps running.
  void set_paused(bool is_paused);
  // What this host proves to the peers of its connections.
  Principal get_principal() const { return principal_; }
  void set_key_access(Access access, CredentialId credential_id = kDefaultCredentialId) {
    principal_ = {access, credential_id};
  }
  void shift_wall_clock(Duration offset) { wall_clock_offset_ += offset; }
  // Adds `delay` to everything that this host sends.
  void set_network_delay(Duration delay) { network_delay_ = delay; }
  // Adds `delay` to what this host sends to `destination`.
  void set_link_delay(const SimulatedHost& destination, Duration delay) {
    link_delays_[&destination] = delay;
  }
  // Returns the sum of both.
  Duration get_delay_to(const SimulatedHost& destination) const;
  // The two directions of the network interface.
  SimulatedResource& get_outbound_link() { return outbound_link_; }
  SimulatedResource& get_inbound_link() { return inbound_link_; }

  ProcessorCosts& get_processor_costs() { return processor_costs_; }
  // Advances this host's clock ahead of the simulator's. It next runs once that has caught up.
  void consume_processor_time(Duration duration);
  // The same for another core, which delays nothing.
  void consume_thread_time(Duration duration) { processor_time_ += duration; }
  // Of all cores.
  Duration get_processor_time() const { return processor_time_; }

  // Counts the calls of Stream::send(), each of which would be a system call.
  void count_send() { ++send_count_; }
  uint64_t get_send_count() const { return send_count_; }

  void run_work_item(WorkItem& item) override;
  TimePoint get_time() const override;
  int64_t get_wall_time_ns() const override;

 private:
  void request_wakeup(TimePoint due_time) override;
  void handle_wakeup(TimePoint wakeup_time);

  Simulator& simulator_;
  std::string name_;
  bool is_paused_ = false;
  Principal principal_{Access::kNode};
  uint64_t send_count_ = 0;
  TimePoint next_wakeup_time_ = kNoDeadline;
  Duration wall_clock_offset_{0};
  Duration network_delay_{0};
  std::map<const SimulatedHost*, Duration> link_delays_;
  ProcessorCosts processor_costs_;
  Duration processor_time_{0};
  TimePoint busy_end_time_;
  SimulatedResource outbound_link_;
  SimulatedResource inbound_link_;
  std::unique_ptr<SimulatedNetwork> network_;
  std::map<int, std::unique_ptr<SimulatedDisk>> disks_;
};

// Runs any number of hosts on one thread in virtual time, reproducibly from `seed`. It must
// outlive everything that runs on its hosts.
class Simulator {
 public:
  struct NetworkOptions {
    // One-way; each transmission gets between half and one and a half times this.
    Duration latency = 100us;
    // Probability that a transmission is lost. That delays a stream by a retransmission timeout.
    double loss_probability = 0;
    // Probability that a datagram is transmitted once more.
    double duplication_probability = 0;
    // That of an MTU of 1,500 bytes.
    size_t max_datagram_bytes = 1432;
    // Datagrams of this length or more are dropped silently, as by a firewall or a wrong MTU.
    size_t min_dropped_datagram_bytes = SIZE_MAX;
  };

  explicit Simulator(uint64_t seed);
  ~Simulator();

  // Created on first use.
  SimulatedHost& get_host(const std::string& name);
  SimulatedHost* find_host(const std::string& name);

  TimePoint get_time() const { return now_; }
  std::mt19937_64& get_random_engine() { return random_engine_; }
  NetworkOptions& get_network_options() { return network_options_; }

  // Holds back traffic from `source` to `destination`, in that direction only.
  void block_link(const std::string& source, const std::string& destination);
  void block_both_directions(const std::string& first, const std::string& second);
  // Blocks both directions between `host_name` and every other existing host.
  void isolate_host(const std::string& host_name);
  void unblock_all_links() { blocked_links_.clear(); }
  bool is_link_blocked(const std::string& source, const std::string& destination) const;

  void run_for(Duration duration);
  // Returns false if `predicate` did not hold within `timeout` of virtual time.
  bool run_until(const std::function<bool()>& predicate, Duration timeout);

  // Runs the simulation until `task` finishes on `host`. Aborts after an hour of virtual time.
  template <typename T>
  T run_task(SimulatedHost& host, Task<T> task) {
    if constexpr (std::is_void_v<T>) {
      TaskScope scope(host);
      scope.spawn(std::move(task));
      QFS_CHECK(run_until([&] { return scope.get_task_count() == 0; }, 1h));
    } else {
      std::optional<T> result;
      run_task(host, detail::store_result(std::move(task), result));
      return std::move(*result);
    }
  }

  // Calls `action` at `due_time`, outside any host.
  void schedule_event(TimePoint due_time, std::function<void()> action);

 private:
  TimePoint now_{24h};
  std::mt19937_64 random_engine_;
  NetworkOptions network_options_;
  std::set<std::pair<std::string, std::string>> blocked_links_;
  std::multimap<TimePoint, std::function<void()>> events_;
  std::map<std::string, std::unique_ptr<SimulatedHost>> hosts_;
};

}  // namespace quorumfs
