#pragma once

#include <optional>
#include <string>

#include "cluster/cluster_view.h"
#include "io/runtime/task_scope.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

// Orders one client's operations and requests without a clock.
using EventIndex = uint64_t;

// Samples the monotonic clock of one node, which keeps running while this machine is paused.
// Clients select different nodes, and replace one that fails or is slow.
class ReferenceClock {
 public:
  struct Time {
    // 0 if the time is unknown.
    uint64_t clock_id = 0;
    TimePoint time;
  };

  // `client_id` is random, and selects the node.
  ReferenceClock(RpcClient& rpc_client, const ClusterView& cluster_view, uint64_t client_id);

  // Returns a positive index above all earlier ones.
  EventIndex allocate_event_index() { return ++last_event_index_; }

  // Waits for a sample that is requested after `start_index`, unless that request fails or takes
  // longer than `max_latency`. Concurrent calls share requests.
  Task<void> wait_for_sample(EventIndex start_index, Duration max_latency);

  // Returns the local time at which the last sample was requested.
  TimePoint get_sample_time() const { return sample_.request_time; }
  // Returns a lower bound of the node's present time.
  Time get_lower_bound() const;
  // Returns the local time at which the node's clock reaches `time`. The result is TimePoint()
  // unless the last sample has the same clock id and was requested after `start_index`.
  TimePoint convert_to_local_time(Time time, EventIndex start_index) const;

 private:
  struct Sample {
    Time node_time;
    EventIndex request_index = 0;
    TimePoint request_time;
    TimePoint response_time;
  };

  void select_node();
  Task<void> request_samples(Duration max_latency);

  Runtime& runtime_;
  RpcClient& rpc_client_;
  const ClusterView& cluster_view_;
  uint64_t next_node_index_;
  std::optional<Peer> peer_;
  TimePoint selection_time_;
  // The host of a node that was found to share this machine's clock.
  std::optional<std::string> local_host_;
  Sample sample_;
  EventIndex last_event_index_ = 0;
  // The highest `start_index` of wait_for_sample(), and the index of the last finished request.
  EventIndex awaited_index_ = 0;
  EventIndex finished_index_ = 0;
  // Of the request in progress.
  std::optional<TimePoint> request_time_;
  WaitQueue request_finished_;
  TaskScope tasks_;
};

}  // namespace quorumfs
