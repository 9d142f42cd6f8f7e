#pragma once

#include <deque>

#include "cluster/cluster_view.h"
#include "io/runtime/runtime.h"

namespace quorumfs {

// The order in which one client uses the heartbeat relays. The first is its primary relay, and the
// next ones get its hedges. Clients start with different orders.
class RelayList {
 public:
  RelayList(Runtime& runtime, const ClusterView& cluster_view)
      : runtime_(runtime), cluster_view_(cluster_view) {}

  // Returns 0 if the cluster map has no node. `client_id` is random.
  NodeId select_primary(uint64_t client_id);
  // Returns up to `count` other relays. It replaces those that have been silent for
  // `silence_timeout`, and those that have been asked in vain for a second.
  std::vector<NodeId> select_backups(size_t count, Duration silence_timeout);
  void record_response(NodeId node_id);
  // Makes `old_id` the last relay. Returns false, without a change, unless it is the primary one
  // and `new_id` is another.
  bool replace_primary(NodeId old_id, NodeId new_id);

 private:
  struct Relay {
    NodeId node_id = 0;
    // Until then, it stays behind the others when the set of relays changes.
    TimePoint demotion_end_time;
    // Of its first hedge for the present fault, and of the first one since its last response.
    std::optional<TimePoint> first_hedge_time;
    std::optional<TimePoint> unanswered_hedge_time;
  };

  void sort_relays(uint64_t client_id);
  void demote_relay(const std::deque<Relay>::iterator& relay);

  Runtime& runtime_;
  const ClusterView& cluster_view_;
  uint64_t map_version_ = 0;
  // The result of select_relays() for that version.
  std::vector<NodeId> relay_ids_;
  std::deque<Relay> relays_;
  TimePoint hedge_time_;
};

}  // namespace quorumfs
