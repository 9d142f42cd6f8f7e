#pragma once

#include <functional>
#include <optional>

#include "io/runtime/task_scope.h"
#include "protocol/routing/replica_selector.h"
#include "protocol/routing/routing_header.h"

namespace quorumfs {

// Decides whether a client sends its calls directly to the leader of one term, or through another
// member. All calls to the group share its probes, so those do not grow with the load.
class LeaderRoute {
 public:
  struct Relay {
    // Returns a lower bound of the leader's clock at the future `time`.
    Duration get_leader_time_at(TimePoint time) const;

    Peer member;
    Duration leader_time;
    // When `leader_time` arrived.
    TimePoint response_time;
  };

  // A route is checked only after this long without a result. Most failovers end sooner.
  static constexpr Duration kMinSilence = 300ms;
  // A route that has failed silently delays the choice by this long.
  static constexpr Duration kProbeInterval = 100ms;

  LeaderRoute(RpcClient& rpc_client, ReplicaSelector& selector, GroupId group_id,
              std::function<void()> handle_change);

  // Returns nullopt for the direct route.
  const std::optional<Relay>& get_relay() const { return relay_; }
  // Returns 0 for the direct route.
  NodeId get_relay_id() const { return relay_ ? relay_->member.node_id : 0; }

  // Probes the direct route and then one member after another in the background, and chooses the
  // first route on which `leader` answers. Does nothing during and shortly after another check.
  // On the direct route, it also does nothing shortly after a response of `leader`, and until
  // `delay` after the first call since that response.
  void start_check(const Peer& leader, uint64_t term, Duration delay);
  // Probes the direct route and one other at once in the background, and tells `leader` if the
  // other is faster. Does nothing shortly after another comparison, or if `leader` has
  // answered within `silence_timeout`.
  void start_comparison(const Peer& leader, uint64_t term, Duration silence_timeout);
  // The direct route works, so a call that is only slow needs no check.
  void record_direct_response();
  // For a new leader. It is not checked at once, because the handshakes and
  // repeated calls of all its clients delay it.
  void restore_direct_route();

 private:
  Task<void> run_check(Peer leader, uint64_t term);
  Task<void> run_comparison(Peer leader, Peer member, uint64_t term);
  Task<void> probe_route(Peer peer, RoutingHeader header, Event& has_response);

  RpcClient& rpc_client_;
  Runtime& runtime_;
  ReplicaSelector& selector_;
  const GroupId group_id_;
  const std::function<void()> handle_change_;
  std::optional<Relay> relay_;
  TimePoint next_check_time_;
  // Of the first call of start_check() since the last response of the leader.
  TimePoint suspicion_time_;
  TimePoint next_comparison_time_;
  TimePoint direct_response_time_;
  TaskScope check_;
};

}  // namespace quorumfs
