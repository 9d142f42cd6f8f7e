#include "metadata/sessions/change_forwarder.h"

#include <absl/container/flat_hash_set.h>

#include "protocol/forwarding_methods.h"
#include "protocol/relay_selection.h"

namespace quorumfs {
namespace {

constexpr Duration kForwardingTimeout = kForwardedAcknowledgementTimeout + 10ms;
// A client that has got the change with a response of the leader acknowledges it to that.
constexpr Duration kCheckInterval = 10ms;
// After the relays have missed most watchers, because either are slow.
constexpr Duration kSuspensionDuration = 2s;

}  // namespace

ChangeForwarder::ChangeForwarder(Replica& replica, RpcClient& rpc_client,
                                 const ClusterView& cluster_view, ClientSessionTable& sessions)
    : replica_(replica),
      runtime_(replica.get_runtime()),
      rpc_client_(rpc_client),
      cluster_view_(cluster_view),
      sessions_(sessions) {}

bool ChangeForwarder::should_forward(size_t watcher_count) const {
  return watcher_count >= kMinWatcherCount && runtime_.get_time() >= suspension_end_time_ &&
         cluster_view_.get_cluster_version() >= kHeartbeatRelayFeature.version;
}

Task<void> ChangeForwarder::forward_change(std::shared_ptr<const proto::WatchNotification> change,
                                           std::vector<uint64_t> client_ids) {
  proto::ForwardChangeRequest request;
  proto::ForwardedChange& forwarded = *request.mutable_forwarded();
  forwarded.set_partition_id(replica_.get_group_id());
  forwarded.set_lineage(replica_.get_status().lineage());
  forwarded.set_term(replica_.get_term());
  *forwarded.mutable_change() = *change;
  request.mutable_client_ids()->Add(client_ids.begin(), client_ids.end());

  const Deadline deadline = runtime_.get_time() + kForwardingTimeout;
  absl::flat_hash_set<uint64_t> awaited_ids(client_ids.begin(), client_ids.end());
  size_t call_count = 0;
  WaitQueue progressed;
  const auto call_relay = [&](Peer relay) -> Task<void> {
    forwarded.set_relay_id(relay.node_id);
    if (const auto response = co_await rpc_client_.call(relay, kForwardChange, request, deadline)) {
      for (const uint64_t client_id : response->acknowledged_client_ids()) {
        const std::shared_ptr<ClientSession> session = sessions_.find_session(client_id);
        if (awaited_ids.erase(client_id) > 0 && session)
          session->acknowledge_change(change->change_id());
      }
    }
    --call_count;
    progressed.notify_all();
  };
  TaskScope calls(runtime_);
  for (const NodeId relay_id : select_relays(*cluster_view_.get_map())) {
    ++call_count;
    calls.spawn(call_relay(*cluster_view_.find_peer(relay_id)));
  }
  // A silent relay delays nothing once its clients have moved to others.
  const auto is_finished = [&] { return call_count == 0 || awaited_ids.empty(); };
  while (runtime_.get_time() < deadline &&
         !co_await progressed.wait_until(is_finished, runtime_.get_time() + kCheckInterval)) {
    absl::erase_if(awaited_ids, [&](uint64_t client_id) {
      const std::shared_ptr<ClientSession> session = sessions_.find_session(client_id);
      return !session || session->is_change_acknowledged(change->change_id());
    });
  }
  if (2 * awaited_ids.size() > client_ids.size()) {
    suspension_end_time_ = runtime_.get_time() + kSuspensionDuration;
  }
}

}  // namespace quorumfs
