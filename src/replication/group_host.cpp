#include "replication/group_host.h"

#include <deque>

#include "protocol/replication_methods.h"
#include "replication/leader_balancer.h"
#include "replication/listener_probe.h"
#include "replication/replica_set.h"
#include "replication/replication_check.h"
#include "replication/snapshot_server.h"
#include "replication/voter_replacement.h"

namespace quorumfs {
namespace {
constexpr Duration kHousekeepingInterval = 1s;
constexpr Duration kHandOverPollInterval = 5ms;
}  // namespace

class GroupHost::State {
 public:
  State(Runtime& runtime, Disk& disk, RpcClient& rpc_client, RpcServer& rpc_server,
        ClusterView& cluster_view, NodeId node_id, ReplicationOptions options,
        StateMachineFactory state_machine_factory)
      : storage(runtime, disk, [this] { environment.runtime.schedule(stop_callback); }),
        slow_journals(node_id, options.heartbeat_interval),
        batcher(rpc_client, rpc_server, cluster_view, node_id, slow_journals.get_local_estimator()),
        environment{runtime, rpc_client, cluster_view,
                    storage, batcher,    slow_journals,
                    node_id, options,    std::move(state_machine_factory)},
        replicas(environment),
        balancer(environment, replicas),
        listener_probe(rpc_client, rpc_server, cluster_view, node_id),
        snapshot_server(runtime, storage),
        tasks(runtime) {}

  void register_handlers(RpcServer& rpc_server);
  std::vector<proto::ReplicaStatus> get_statuses() const;
  Task<void> run_housekeeping();
  Task<void> monitor_journal_syncs();

  // Declared first, because the destructors of replicas use the disk and can detect an error.
  Callback stop_callback{[this] { replicas.stop_replicas(); }};
  ReplicaStorage storage;
  SlowJournalTable slow_journals;
  MessageBatcher batcher;
  ReplicaEnvironment environment;
  ReplicaSet replicas;
  LeaderBalancer balancer;
  ListenerProbe listener_probe;
  SnapshotServer snapshot_server;
  TaskScope tasks;

 private:
  void deliver_batch(const proto::RaftBatch& batch);
  Task<Result<Envelope<proto::Empty>>> wait_for_later_leader(proto::ReplicaTerm known_term,
                                                             RequestContext context);
  void send_batches_to_leaders();
  void update_gauges();

  std::shared_ptr<void> batch_subscription_;
};

void GroupHost::State::register_handlers(RpcServer& rpc_server) {
  rpc_server.register_handler(
      kDeliverRaftBatch,
      [this](proto::RaftBatch batch, RequestContext context) -> Task<Result<proto::Empty>> {
        batcher.record_inbound_connection(batch.sender_id(), context.connection_id);
        deliver_batch(batch);
        co_return proto::Empty();
      });
  batch_subscription_ = environment.rpc_client.subscribe_to_notifications(
      kDeliverRaftBatch, [this](const proto::RaftBatch& batch) { deliver_batch(batch); });
  rpc_server.register_handler(kWaitForLeader, [this](auto request, RequestContext context) {
    return wait_for_later_leader(std::move(request), std::move(context));
  });
  rpc_server.register_handler(
      kGetReplicaStatuses,
      [this](auto, RequestContext) -> Task<Result<proto::GetReplicaStatusesResponse>> {
        proto::GetReplicaStatusesResponse response;
        for (auto& status : get_statuses()) *response.add_replicas() = std::move(status);
        co_return response;
      });
  rpc_server.register_handler(
      kReadSnapshot,
      [this](auto request, RequestContext context) -> Task<Result<proto::ReadSnapshotResponse>> {
        QFS_CO_ASSIGN_OR_RETURN(const auto replica, replicas.get_replica(request.group_id()));
        co_return co_await snapshot_server.read_page(*replica, request, context.deadline);
      });
  rpc_server.register_handler(kReleaseSnapshot,
                              [this](auto request, RequestContext) -> Task<Result<proto::Empty>> {
                                snapshot_server.release_snapshot(request.snapshot_id());
                                co_return proto::Empty();
                              });
  rpc_server.register_handler(kImportGroup, [this](auto request, RequestContext) {
    return replicas.import_records(std::move(request));
  });
  rpc_server.register_handler(
      kRecopyReplica, [this](auto request, RequestContext context) -> Task<Result<proto::Empty>> {
        QFS_CO_RETURN_IF_ERROR(
            co_await replicas.recopy_replica(request.group_id(), context.deadline));
        co_return proto::Empty();
      });
  rpc_server.register_handler(kRecoverGroup,
                              [this](auto request, RequestContext) -> Task<Result<proto::Empty>> {
                                QFS_CO_RETURN_IF_ERROR(co_await replicas.recover_group(request));
                                co_return proto::Empty();
                              });
}

void GroupHost::State::deliver_batch(const proto::RaftBatch& batch) {
  const WorkSourceGuard source_guard(WorkSource::kRaft);
  if (environment.cluster_view.find_node(batch.sender_id()) != nullptr) {
    balancer.record_peer_load(batch);
    slow_journals.record_report(batch.sender_id(),
                                {batch.remaining_sync_ms() * 1ms, batch.sync_duration_ms() * 1ms},
                                environment.runtime.get_time());
  }
  for (const proto::RaftMessage& message : batch.messages()) {
    replicas.deliver_message(batch.sender_id(), message);
  }
}

Task<Result<Envelope<proto::Empty>>> GroupHost::State::wait_for_later_leader(
    proto::ReplicaTerm known_term, RequestContext context) {
  QFS_CO_ASSIGN_OR_RETURN(const RoutingHeader header, decode_routing_header(context.payload));
  QFS_CO_ASSIGN_OR_RETURN(const auto replica, replicas.get_replica(header.group_id));
  const Deadline deadline = std::min(context.deadline - kLeaderWaitMargin,
                                     environment.runtime.get_time() + kMaxLeaderWaitDuration);
  const std::optional<Leadership> leadership =
      co_await replica->wait_for_later_leader({known_term.lineage(), known_term.term()}, deadline);
  co_return Envelope<proto::Empty>{{}, leadership ? encode_leadership(*leadership) : Buffer()};
}

std::vector<proto::ReplicaStatus> GroupHost::State::get_statuses() const {
  std::vector<proto::ReplicaStatus> statuses;
  for (const auto& [group_id, replica] : replicas.get_replicas()) {
    statuses.push_back(replica->get_status());
  }
  return statuses;
}

Task<void> GroupHost::State::run_housekeeping() {
  Runtime& runtime = environment.runtime;
  while (true) {
    update_gauges();
    co_await runtime.sleep_for(runtime.add_jitter(kHousekeepingInterval));
    snapshot_server.drop_expired_snapshots();
    slow_journals.erase_expired_reports(runtime.get_time());
    balancer.balance_leaders();
  }
}

Task<void> GroupHost::State::monitor_journal_syncs() {
  const Journal& journal = storage.get_journal();
  CommitTimeEstimator& estimator = slow_journals.get_local_estimator();
  while (true) {
    if (!storage.has_pending_write()) {
      co_await storage.wait_for_pending_write();
    } else if (!co_await storage.wait_until_durable(journal.get_durable_sequence() + 1)) {
      co_return;
    }
    const TimePoint now = environment.runtime.get_time();
    const TimePoint old_estimate = estimator.estimate_commit_time(now);
    estimator.record_indexes(journal.get_durable_sequence(), journal.get_last_sequence(), now);
    // Otherwise leaders would use `old_estimate` until their next heartbeat.
    if (estimator.estimate_commit_time(now) != old_estimate) send_batches_to_leaders();
  }
}

void GroupHost::State::send_batches_to_leaders() {
  for (const auto& [group_id, replica] : replicas.get_replicas()) {
    const NodeId leader_id = replica->get_leader_id();
    if (leader_id != 0 && leader_id != environment.node_id) batcher.schedule_batch(leader_id);
  }
}

void GroupHost::State::update_gauges() {
  const auto set_gauge = [&](const std::string& name, const std::string& help, double value) {
    environment.runtime.get_metrics().get_gauge(name, help).Set(value);
  };
  const ReplicaSet::Replicas& all_replicas = replicas.get_replicas();
  set_gauge("raft_replicas", "Replicas on this node", all_replicas.size());
  set_gauge("raft_leaders", "Groups that this node leads", batcher.get_leader_count());
  set_gauge("raft_leaderless_replicas", "Replicas that know no leader",
            std::ranges::count_if(
                all_replicas, [](const auto& item) { return item.second->get_leader_id() == 0; }));
  set_gauge("raft_conflicting_replicas",
            "Replicas that stopped because a leader lacks committed entries",
            std::ranges::count_if(all_replicas, [](const auto& item) {
              return item.second->get_consensus().get_conflict_index() != 0;
            }));
  set_gauge("raft_disk_failed", "1 after a disk error has stopped this node's replicas",
            storage.get_failure().has_value());
}

GroupHost::GroupHost(Runtime& runtime, Disk& disk, RpcClient& rpc_client, RpcServer& rpc_server,
                     ClusterView& cluster_view, NodeId node_id, ReplicationOptions options,
                     StateMachineFactory state_machine_factory)
    : rpc_client_(rpc_client),
      rpc_server_(rpc_server),
      state_(std::make_unique<State>(runtime, disk, rpc_client, rpc_server, cluster_view, node_id,
                                     options, std::move(state_machine_factory))) {
  state_->register_handlers(rpc_server);
  add_leader_task([this](Replica&) -> Task<void> { co_return state_->balancer.publish_load(); });
  register_handler<StateMachine>(
      kGetLeaderTime,
      [this, &runtime](Replica&, StateMachine&, auto,
                       RequestContext context) -> Task<Result<proto::LeaderTime>> {
        QFS_CO_ASSIGN_OR_RETURN(const RoutingHeader header, decode_routing_header(context.payload));
        if (header.is_relayed) state_->listener_probe.request_packet_size_check();
        proto::LeaderTime response;
        response.set_time_ns(runtime.get_time().time_since_epoch() / 1ns);
        co_return response;
      });
  register_handler<StateMachine>(
      kCompareRoutes,
      [this](Replica&, StateMachine&, auto report, RequestContext) -> Task<Result<proto::Empty>> {
        if (report.is_direct_route_slow())
          state_->balancer.handle_slow_route_report(report.reporter_id());
        co_return proto::Empty();
      });
  register_handler<StateMachine>(
      kReplaceVoter, [this](Replica& replica, StateMachine&, auto request, RequestContext context) {
        return replace_voter(static_cast<RaftReplica&>(replica), state_->environment,
                             std::move(request), context.deadline);
      });
  register_handler<StateMachine>(
      kCheckReplication,
      [](Replica& replica, StateMachine&, auto mark,
         RequestContext) -> Task<Result<proto::CheckReplicationResponse>> {
        co_return check_replication(static_cast<RaftReplica&>(replica), std::move(mark));
      });
  register_handler<StateMachine>(
      kPauseProposals, [](Replica& replica, StateMachine&, auto request, RequestContext context) {
        return static_cast<RaftReplica&>(replica).pause_proposals(1ms * request.duration_ms(),
                                                                  context.deadline);
      });
}

GroupHost::~GroupHost() = default;

void GroupHost::add_leader_task(LeaderTask task) {
  state_->environment.leader_tasks.push_back(std::move(task));
}

Task<Result<void>> GroupHost::start() {
  QFS_CO_RETURN_IF_ERROR(validate_replication_options(state_->environment.options));
  QFS_CO_RETURN_IF_ERROR(state_->replicas.open());
  state_->tasks.spawn(state_->run_housekeeping());
  state_->tasks.spawn(state_->monitor_journal_syncs());
  state_->tasks.spawn(state_->listener_probe.run([this] {
    const ReplicaEnvironment& environment = state_->environment;
    state_->replicas.avoid_leadership_until(environment.runtime.get_time() +
                                            environment.options.demotion_period);
  }));
  co_return Result<void>();
}

Task<Result<void>> GroupHost::bootstrap_group(GroupId group_id, std::vector<NodeId> voter_ids,
                                              std::string initial_command) {
  return state_->replicas.bootstrap_group(group_id, std::move(voter_ids),
                                          std::move(initial_command));
}

Task<bool> GroupHost::hand_over_leaderships(Deadline deadline) {
  Runtime& runtime = state_->environment.runtime;
  state_->replicas.avoid_leadership_until(kNoDeadline);
  const auto is_handing_over = [](const auto& item) {
    return !item.second->is_stopped() && !item.second->has_handed_over();
  };
  while (std::ranges::any_of(state_->replicas.get_replicas(), is_handing_over)) {
    if (runtime.get_time() >= deadline) co_return false;
    co_await runtime.sleep_for(kHandOverPollInterval);
  }
  co_return true;
}

std::shared_ptr<Replica> GroupHost::find_replica(GroupId group_id) {
  return state_->replicas.get_replica(group_id).value_or(nullptr);
}

std::vector<proto::ReplicaStatus> GroupHost::get_statuses() const { return state_->get_statuses(); }

Task<void> GroupHost::compact_store() {
  const ReplicaSet::Replicas replicas = state_->replicas.get_replicas();
  for (const auto& [group_id, replica] : replicas) {
    if (!co_await replica->save_state()) co_return;
  }
  if (co_await state_->storage.flush_store()) state_->storage.get_store().start_compaction();
}

void GroupHost::start_scrubber(Duration interval, ScrubThrottle throttle) {
  state_->tasks.spawn(state_->storage.run_scrubber(interval, std::move(throttle)));
}

const std::optional<Error>& GroupHost::get_disk_error() const {
  return state_->storage.get_disk_error();
}

Task<Result<GroupHost::Route>> GroupHost::route_request(RequestContext& context, Routing routing) {
  QFS_CO_ASSIGN_OR_RETURN(const RoutingHeader header, decode_routing_header(context.payload));
  QFS_CO_ASSIGN_OR_RETURN(auto replica, state_->replicas.get_replica(header.group_id));
  if (header.is_forwarded && context.principal.access == Access::kNode) {
    context.principal = header.principal;
    QFS_CO_ASSIGN_OR_RETURN(context.credential, rpc_server_.find_credential(context.principal));
  }
  // Probes of routes and administration are no load.
  if (replica->is_leader() && routing != Routing::kLeaderEvenIfSuspended)
    state_->balancer.record_request(header.group_id, context.connection_id);
  Route route{replica, header.term};
  if (routing == Routing::kAnyReplica) co_return route;
  const NodeId node_id = state_->environment.node_id;
  const bool is_for_any_term = routing == Routing::kForwardedToLeader;
  // A leader that has just been elected first applies the entries of earlier terms.
  if (is_for_any_term || (replica->get_leader_id() == node_id && !replica->is_leader())) {
    QFS_CO_RETURN_IF_ERROR(co_await replica->wait_for_leader(context.deadline));
  }
  if (routing != Routing::kLeaderEvenIfSuspended) QFS_CO_RETURN_IF_ERROR(replica->check_writable());
  if (!replica->is_stopped() && replica->get_leader_id() == node_id &&
      (is_for_any_term || header.term == replica->get_term())) {
    if (header.is_relayed) {
      QFS_CO_RETURN_IF_ERROR(header.get_remaining_time(context.connection_start_time,
                                                       state_->environment.runtime.get_time()));
    }
    co_return route;
  }
  route.leader = state_->environment.cluster_view.find_peer(replica->get_leader_id());
  if (header.is_relayed && !header.is_forwarded) {
    // Only the term's leader may report kNotLeader, because this replica may lag.
    if (!route.leader || header.term != replica->get_term()) {
      co_return make_error(ErrorCode::kUnavailable,
                           "node_id={:016x} does not follow term={} of group_id={}", node_id,
                           header.term, header.group_id);
    }
    RoutingHeader forwarded_header = header;
    forwarded_header.is_forwarded = true;
    forwarded_header.principal = context.principal;
    route.forwarded_header = encode_routing_header(forwarded_header);
    co_return route;
  }
  if (!is_for_any_term || header.is_forwarded || !route.leader) {
    co_return make_error(ErrorCode::kNotLeader,
                         "node_id={:016x} does not lead term={} of group_id={}", node_id,
                         header.term, header.group_id);
  }
  route.forwarded_header = encode_routing_header({.group_id = header.group_id,
                                                  .term = header.term,
                                                  .is_forwarded = true,
                                                  .principal = context.principal});
  co_return route;
}

bool GroupHost::has_frequent_cache_misses(Replica& replica) {
  return static_cast<RaftReplica&>(replica).has_frequent_cache_misses();
}

Task<void> GroupHost::prefetch_records(Replica& replica, Deadline deadline,
                                       PrefetchFunction function) {
  const auto finished = static_cast<RaftReplica&>(replica).start_prefetch(std::move(function));
  if (finished) co_await state_->environment.prefetcher.wait_for_prefetch(*finished, deadline);
}

Task<Result<void>> GroupHost::prefetch_items(Replica& replica, Deadline deadline, int item_count,
                                             std::function<PrefetchFunction(int)> make_prefetch) {
  // Leaves most of the prefetcher's threads to other requests.
  constexpr size_t kMaxPendingItemCount = 4;
  ReplicaEnvironment& environment = state_->environment;
  std::deque<std::shared_ptr<Event>> pending_items;
  for (int index = 0; index < item_count || !pending_items.empty();) {
    if (index < item_count && pending_items.size() < kMaxPendingItemCount) {
      if (auto finished = static_cast<RaftReplica&>(replica).start_prefetch(make_prefetch(index++)))
        pending_items.push_back(std::move(finished));
      continue;
    }
    co_await environment.prefetcher.wait_for_prefetch(*pending_items.front(), deadline);
    if (environment.runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable,
                           "group_id={} has read {} of {} items from its disk by the deadline",
                           replica.get_group_id(), index - pending_items.size(), item_count);
    }
    if (!pending_items.front()->is_set()) break;
    pending_items.pop_front();
  }
  co_return Result<void>();
}

Result<void> GroupHost::check_not_stalled(Replica& replica) {
  if (!static_cast<RaftReplica&>(replica).is_stalled()) return {};
  return make_error(ErrorCode::kUnavailable, "a disk read of group_id={} has taken {} ms",
                    replica.get_group_id(), replica.get_runtime().get_blocked_duration() / 1ms);
}

Task<void> GroupHost::run_until_leader_changes(Replica& replica, Task<void> call) {
  return static_cast<RaftReplica&>(replica).run_until_leader_changes(std::move(call));
}

Result<Buffer> GroupHost::finish_request(Replica& replica, uint64_t client_term) {
  if (static_cast<RaftReplica&>(replica).is_stopped()) {
    return make_error(ErrorCode::kOutcomeUnknown, "the replica of group_id={} has stopped",
                      replica.get_group_id());
  }
  if (replica.get_leader_id() == 0 || replica.get_term() == client_term) return Buffer();
  return encode_leadership(static_cast<RaftReplica&>(replica).get_leadership());
}

}  // namespace quorumfs
