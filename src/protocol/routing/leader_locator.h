#pragma once

#include <map>

#include "io/runtime/task_scope.h"
#include "protocol/routing/leader_route.h"
#include "protocol/routing/replica_selector.h"
#include "protocol/routing/routing_header.h"

namespace quorumfs {

// Tracks the leader of one group for all calls of a client. It finds a successor with queries that
// the other members answer once they know one, so its requests do not grow with the number of calls
// and never add load to the leader.
class LeaderLocator {
 public:
  // `changed` is notified whenever the leadership or the route changes, until the subscription is
  // destroyed.
  struct Subscription : ListHook {
    WaitQueue changed;
  };

  // A member that has failed silently delays the search by this long.
  static constexpr Duration kQueryInterval = 100ms;

  // `handle_leader_change` is called whenever get_leadership() has changed.
  LeaderLocator(RpcClient& rpc_client, ReplicaSelector& selector, GroupId group_id,
                std::function<void()> handle_leader_change);

  GroupId get_group_id() const { return group_id_; }
  // `leader_id` is 0 while no leader is known.
  const Leadership& get_leadership() const { return leadership_; }
  // Names the term of get_leadership().
  const Buffer& get_routing_header() const { return routing_header_; }
  LeaderRoute& get_route() { return route_; }
  void add_subscription(Subscription& subscription) { subscriptions_.push_back(subscription); }

  // Keeps the connection to the leader open while the client is idle.
  void hold_connection(const Peer& leader) {
    leader_connection_ = rpc_client_.hold_connection(leader, Lane::kLatency);
  }

  // Ignores a leadership that is not later than the known one.
  void record_leadership(const Leadership& leadership);
  // For a node that no longer leads the term of `leadership`.
  void record_leadership_ended(const Leadership& leadership);
  // Asks two members for a later leader, and one more per kQueryInterval. Returns the time from
  // which it will ask the next.
  TimePoint continue_search();
  // Keeps queries for a later leader outstanding at enough followers that one of them answers.
  void monitor_leader();

 private:
  void notify_subscribers();
  void start_query(bool may_ask_suspected_member);
  Task<void> run_query(Peer peer, Duration wait_duration);

  RpcClient& rpc_client_;
  Runtime& runtime_;
  ReplicaSelector& selector_;
  const GroupId group_id_;
  const std::function<void()> handle_leader_change_;
  Leadership leadership_;
  Buffer routing_header_;
  std::shared_ptr<void> leader_connection_;
  IntrusiveList<Subscription> subscriptions_;
  // The members with an outstanding query.
  std::vector<NodeId> queried_ids_;
  // The failed queries of each member since the last change of the leadership.
  std::map<NodeId, int> failure_counts_;
  TimePoint next_query_time_;
  TimePoint next_monitoring_time_;
  LeaderRoute route_;
  TaskScope queries_;
};

}  // namespace quorumfs
