#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "cluster/cluster_view.h"
#include "io/runtime/task_scope.h"
#include "io/store/store_scrub.h"
#include "protocol/group_method.h"
#include "protocol/routing/routing_header.h"
#include "replication/options.h"
#include "replication/replica.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace quorumfs {

// All replicas of one node, with their shared journal and store in the directory "replication" of
// `disk`. It follows the cluster map: it starts an empty replica of each group whose member_ids
// name this node, and deletes the replica of each group whose member_ids do not.
// While the map suspends the partitions, they replicate and change members, but refuse proposals
// and read barriers, and run no leader tasks.
// Call RpcServer::stop() before destroying it.
class GroupHost {
 public:
  // Must not call Replica::get_state_machine().
  using StateMachineFactory = std::function<std::unique_ptr<StateMachine>(Replica&)>;
  using LeaderTask = std::function<Task<void>(Replica&)>;

  GroupHost(Runtime& runtime, Disk& disk, RpcClient& rpc_client, RpcServer& rpc_server,
            ClusterView& cluster_view, NodeId node_id, ReplicationOptions options,
            StateMachineFactory state_machine_factory);
  ~GroupHost();

  // Spawns `task` whenever a replica of any group starts to lead, and cancels it when that ends.
  // `task` lives as long as the host, so it may capture. Call it before start().
  void add_leader_task(LeaderTask task);

  // Serves `method` for the groups whose state machine is a `Machine`. Callers use GroupClient.
  // `handler` is called as handler(Replica&, Machine&, Request, RequestContext) and returns
  // Task<Result<Response>>. It lives as long as the RpcServer, so it may capture.
  // While a replica has frequent cache misses, Machine::Prefetch::prefetch_request(request, reader)
  // runs first, if it exists. A read-only batch instead has Machine::Prefetch::count_items(request)
  // and make_item_prefetch(request, index), and a large one is always prefetched.
  // For a caller with a credential, Machine::ScopeFilter::
  // filter_response(machine, credential, request, response) runs last, if it exists.
  template <typename Machine, typename Request, typename Response, typename Handler>
  void register_handler(GroupMethod<Request, Response> method, Handler handler) {
    rpc_server_.register_handler(
        method,
        [this, method, handler = std::move(handler)](
            Request request, RequestContext context) -> Task<Result<Envelope<Response>>> {
          QFS_CO_ASSIGN_OR_RETURN(const Route route,
                                  co_await route_request(context, method.routing));
          if (route.leader) {
            std::optional<Result<Envelope<Response>>> forwarded;
            co_await run_until_leader_changes(
                *route.replica, detail::store_result(rpc_client_.call_with_payload(
                                                         *route.leader, method, request,
                                                         route.forwarded_header, context.deadline),
                                                     forwarded));
            if (!forwarded) {
              co_return make_error(ErrorCode::kOutcomeUnknown, "the leader of group_id={} changed",
                                   route.replica->get_group_id());
            }
            co_return std::move(*forwarded);
          }
          if constexpr (requires(const PrefetchReader& reader) {
                          Machine::Prefetch::prefetch_request(request, reader);
                        }) {
            if (has_frequent_cache_misses(*route.replica)) {
              co_await prefetch_records(*route.replica, context.deadline,
                                        [request](const PrefetchReader& reader) {
                                          Machine::Prefetch::prefetch_request(request, reader);
                                        });
            }
          } else if constexpr (requires { Machine::Prefetch::count_items(request); }) {
            const int item_count = Machine::Prefetch::count_items(request);
            if (item_count > kMaxUnprefetchedItemCount ||
                has_frequent_cache_misses(*route.replica)) {
              const auto make_prefetch = [&request](int index) {
                return Machine::Prefetch::make_item_prefetch(request, index);
              };
              QFS_CO_RETURN_IF_ERROR(co_await prefetch_items(*route.replica, context.deadline,
                                                             item_count, make_prefetch));
            }
          }
          QFS_CO_RETURN_IF_ERROR(check_not_stalled(*route.replica));
          const auto run_handler = [&]() -> Task<Result<Response>> {
            QFS_CO_ASSIGN_OR_RETURN(Machine * machine,
                                    get_machine<Machine>(*route.replica, method.name));
            if constexpr (requires(Result<Response>& response) {
                            Machine::ScopeFilter::filter_response(*machine, *context.credential,
                                                                  request, response);
                          }) {
              if (context.credential) {
                Result<Response> response =
                    co_await handler(*route.replica, *machine, request, context);
                Machine::ScopeFilter::filter_response(*machine, *context.credential, request,
                                                      response);
                co_return response;
              }
            }
            co_return co_await handler(*route.replica, *machine, std::move(request),
                                       std::move(context));
          };
          Result<Response> response = co_await route.replica->get_runtime().run_task(run_handler());
          QFS_CO_ASSIGN_OR_RETURN(Buffer leader_hint,
                                  finish_request(*route.replica, route.client_term));
          // kNotLeader makes the client wait for a later term, so only route_request() may send it.
          if (has_error(response, ErrorCode::kNotLeader)) {
            response.error().code = ErrorCode::kUnavailable;
          }
          if (!response) co_return Failure(std::move(response.error()));
          co_return Envelope<Response>{std::move(*response), std::move(leader_hint)};
        });
  }

  // Like register_handler(), for a request that changes nothing. `handler` runs on any replica,
  // after a read barrier.
  template <typename Machine, typename Request, typename Response, typename Handler>
  void register_read_handler(GroupMethod<Request, Response> method, Handler handler) {
    register_handler<Machine>(
        method,
        [handler = std::move(handler)](Replica& replica, Machine& machine, Request request,
                                       RequestContext context) -> Task<Result<Response>> {
          QFS_CO_RETURN_IF_ERROR(co_await replica.wait_for_read_barrier(context.deadline));
          co_return co_await handler(replica, machine, std::move(request), std::move(context));
        });
  }

  // Recovers the replicas that are on the disk. Group requests fail with kUnavailable until then.
  // Errors: kIoError, kCorruption, kNoSpace, kUnsupportedVersion, kInvalidArgument (options).
  Task<Result<void>> start();

  // Durably creates this node's replica of a new group, which votes at once. Every founder must
  // get the same `voter_ids` and `initial_command`; the latter is applied first unless it is
  // empty. Does nothing if the replica has state already. Only the bootstrap of a new cluster may
  // call it.
  Task<Result<void>> bootstrap_group(GroupId group_id, std::vector<NodeId> voter_ids,
                                     std::string initial_command = {});

  // Transfers every leadership to another node and stops campaigning, before a graceful stop.
  // Returns false if a replica still leads at `deadline`.
  Task<bool> hand_over_leaderships(Deadline deadline);

  // Returns null if this node has no replica of the group. The result must not outlive the host.
  std::shared_ptr<Replica> find_replica(GroupId group_id);
  std::vector<proto::ReplicaStatus> get_statuses() const;
  // After a disk error, every replica has stopped until the process restarts.
  const std::optional<Error>& get_disk_error() const;
  // Stores the changes of all replicas, and calls KeyValueStore::start_compaction().
  Task<void> compact_store();
  // Starts ReplicaStorage::run_scrubber(). Requires a successful start().
  void start_scrubber(Duration interval, ScrubThrottle throttle);
  RpcClient& get_rpc_client() { return rpc_client_; }
  RpcServer& get_rpc_server() { return rpc_server_; }

 private:
  // Bounds the cache misses with which one batch can block a replica.
  static constexpr int kMaxUnprefetchedItemCount = 32;

  class State;
  struct Route {
    std::shared_ptr<Replica> replica;
    uint64_t client_term = 0;
    // Set if the request must be forwarded.
    std::optional<Peer> leader;
    Buffer forwarded_header;
  };

  template <typename Machine>
  static Result<Machine*> get_machine(Replica& replica, const char* method_name) {
    if (auto* machine = dynamic_cast<Machine*>(&replica.get_state_machine())) return machine;
    return make_error(ErrorCode::kInvalidArgument, "group_id={} does not serve {}",
                      replica.get_group_id(), method_name);
  }

  // Also replaces the principal and credential of `context` if a node has forwarded the request.
  Task<Result<Route>> route_request(RequestContext& context, Routing routing);
  static bool has_frequent_cache_misses(Replica& replica);
  Task<void> prefetch_records(Replica& replica, Deadline deadline, PrefetchFunction function);
  // Errors: kUnavailable at `deadline`, after which the batch must not run.
  Task<Result<void>> prefetch_items(Replica& replica, Deadline deadline, int item_count,
                                    std::function<PrefetchFunction(int)> make_prefetch);
  // Errors: kUnavailable.
  static Result<void> check_not_stalled(Replica& replica);
  static Task<void> run_until_leader_changes(Replica& replica, Task<void> call);
  // Returns the leader hint, or kOutcomeUnknown if `replica` stopped while the handler ran.
  static Result<Buffer> finish_request(Replica& replica, uint64_t client_term);

  RpcClient& rpc_client_;
  RpcServer& rpc_server_;
  std::unique_ptr<State> state_;
};

}  // namespace quorumfs
