#include "replication/listener_probe.h"

#include <algorithm>
#include <set>

#include "cluster/map_records.h"
#include "common/log.h"
#include "io/runtime/task_scope.h"
#include "protocol/replication_methods.h"

namespace quorumfs {
namespace {
constexpr Duration kProbeInterval = 1s;
constexpr Duration kConnectTimeout = 1s;
// More than one, because a failure may be the peer's fault.
constexpr int kPeerCount = 3;
// Fills a jumbo frame.
constexpr size_t kLargePayloadBytes = 9000;

// Returns nullopt if `peer` does not answer a small request either.
Task<std::optional<bool>> exchange_large_payload(RpcClient& rpc_client, Peer peer) {
  const auto exchange_payload = [&](size_t length) {
    return rpc_client.call_with_payload(peer, kEchoPayload, {},
                                        Buffer::copy_from(std::string(length, '\0')),
                                        rpc_client.get_runtime().get_time() + kConnectTimeout);
  };
  if (!co_await exchange_payload(0)) co_return std::nullopt;
  co_return (co_await exchange_payload(kLargePayloadBytes)).has_value();
}

}  // namespace

ListenerProbe::ListenerProbe(RpcClient& rpc_client, RpcServer& rpc_server,
                             ClusterView& cluster_view, NodeId node_id)
    : rpc_client_(rpc_client),
      rpc_server_(rpc_server),
      runtime_(rpc_client.get_runtime()),
      cluster_view_(cluster_view),
      node_id_(node_id) {
  rpc_server.register_handler(kProbeListener, [this](auto request, RequestContext) {
    return connect_to_node(request.node_id());
  });
  rpc_server.register_handler(
      kEchoPayload, [](auto, RequestContext context) -> Task<Result<Envelope<proto::Empty>>> {
        co_return Envelope<proto::Empty>{{}, std::move(context.payload)};
      });
}

Task<void> ListenerProbe::run(std::function<void()> handle_failure) {
  prometheus::Gauge& gauge = runtime_.get_metrics().get_gauge(
      "raft_listener_unreachable", "1 while peers report that they cannot connect to this node");
  for (TimePoint probe_time = runtime_.get_time();;) {
    co_await runtime_.sleep_until(probe_time + runtime_.add_jitter(kProbeInterval));
    probe_time = runtime_.get_time();
    if (needs_packet_size_check_) needs_packet_size_check_ = co_await are_large_packets_lost();
    const bool loses_large_packets = needs_packet_size_check_;
    const bool has_failed = loses_large_packets || co_await is_unreachable();
    if (has_failed && gauge.Value() == 0) {
      QFS_LOG_WARNING("peers cannot {} this node, so it gives up its leaderships",
                      loses_large_packets ? "exchange large packets with" : "connect to");
    }
    gauge.Set(has_failed);
    if (has_failed) handle_failure();
  }
}

std::vector<Peer> ListenerProbe::choose_peers() {
  std::set<NodeId> member_ids;
  for (const proto::GroupRecord& group : cluster_view_.get_map()->groups()) {
    if (is_group_member(group, node_id_)) {
      member_ids.insert(group.member_ids().begin(), group.member_ids().end());
    }
  }
  member_ids.erase(node_id_);
  std::vector<NodeId> peer_ids;
  std::sample(member_ids.begin(), member_ids.end(), std::back_inserter(peer_ids), kPeerCount,
              runtime_.get_random_engine());
  std::vector<Peer> peers;
  for (const NodeId peer_id : peer_ids) {
    if (std::optional<Peer> peer = cluster_view_.find_peer(peer_id))
      peers.push_back(std::move(*peer));
  }
  return peers;
}

Task<bool> ListenerProbe::is_unreachable() {
  proto::ProbeListenerRequest request;
  request.set_node_id(node_id_);
  const Deadline deadline = runtime_.get_time() + kConnectTimeout * 3 / 2;
  std::vector<Task<Result<proto::ProbeListenerResponse>>> calls;
  for (const Peer& peer : choose_peers()) {
    calls.push_back(rpc_client_.call(peer, kProbeListener, request, deadline));
  }
  const uint64_t accepted_count = rpc_server_.get_accepted_connection_count();
  const auto responses = co_await run_all(std::move(calls));
  // The probes may have waited behind other handshakes.
  if (rpc_server_.get_accepted_connection_count() > accepted_count) co_return false;
  int failure_count = 0;
  for (const Result<proto::ProbeListenerResponse>& response : responses) {
    if (!response) continue;
    if (response->is_reachable()) co_return false;
    ++failure_count;
  }
  co_return failure_count > kPeerCount / 2;
}

Task<bool> ListenerProbe::are_large_packets_lost() {
  // A lost packet blocks its connection, so these calls share none with Raft.
  RpcClient probe_client(runtime_, rpc_client_.get_network());
  std::vector<Task<std::optional<bool>>> exchanges;
  for (const Peer& peer : choose_peers())
    exchanges.push_back(exchange_large_payload(probe_client, peer));
  const auto results = co_await run_all(std::move(exchanges));
  co_return std::ranges::count(results, std::optional(true)) == 0 &&
      std::ranges::count(results, std::optional(false)) > kPeerCount / 2;
}

Task<Result<proto::ProbeListenerResponse>> ListenerProbe::connect_to_node(NodeId node_id) {
  const std::optional<Peer> peer = cluster_view_.find_peer(node_id);
  if (!peer) {
    co_return make_error(ErrorCode::kNotFound, "node_id={:016x} is not in the cluster map",
                         node_id);
  }
  const auto stream = co_await run_with_deadline(rpc_client_.get_network().connect(peer->address),
                                                 runtime_.get_time() + kConnectTimeout);
  proto::ProbeListenerResponse response;
  response.set_is_reachable(stream && *stream);
  co_return response;
}

}  // namespace quorumfs
