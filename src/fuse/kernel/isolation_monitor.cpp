#include "fuse/kernel/isolation_monitor.h"

#include "cluster/cluster_view.h"
#include "cluster/methods.h"
#include "common/log.h"
#include "protocol/gateway_locks.h"
#include "rpc/rpc_client.h"

namespace quorumfs {
namespace {

constexpr Duration kProbeInterval = 500ms;
// With the timeout of a mutation, it stays below the 15 s after which the next gateway may start.
constexpr Duration kContactLifetime = 4s;
// For the old requests that have waited in a lookup, in the kernel or in the NFS server.
constexpr Duration kRefusalPeriod = 5s;

}  // namespace

IsolationMonitor::IsolationMonitor(Client& client)
    : client_(client),
      runtime_(client.get_runtime()),
      contact_time_(runtime_.get_time()),
      scope_(runtime_) {
  scope_.spawn(send_probes());
}

Result<void> IsolationMonitor::check_contact() const {
  if (client_.get_cluster_view().get_revocation()) return {};
  const TimePoint now = runtime_.get_time();
  if (now - contact_time_ >= kGatewayFailureTimeout || now < refusal_end_time_) {
    return make_error(ErrorCode::kWouldBlock, "another gateway may have served this request");
  }
  if (now - contact_time_ < kContactLifetime) return {};
  return make_error(ErrorCode::kUnavailable, "no member of the controller has answered for {} s",
                    to_seconds(kContactLifetime));
}

Task<void> IsolationMonitor::send_probes() {
  const ClusterView& view = client_.get_cluster_view();
  while (!view.get_revocation()) {
    std::vector<Peer> members;
    if (const proto::GroupRecord* controller = view.find_group(kControllerGroupId)) {
      for (const NodeId node_id : controller->member_ids()) {
        if (const std::optional<Peer> member = view.find_peer(node_id)) members.push_back(*member);
      }
    }
    for (const Peer& member : members) scope_.spawn(probe_node(member));
    co_await runtime_.sleep_for(kProbeInterval);
  }
}

Task<void> IsolationMonitor::probe_node(Peer node) {
  const TimePoint request_time = runtime_.get_time();
  proto::GetClusterMapRequest request;
  request.set_known_version(client_.get_cluster_view().get_map()->version());
  const Result<proto::ClusterMapUpdate> response = co_await client_.get_rpc_client().call(
      node, kGetClusterMap, request, request_time + kContactLifetime);
  if (has_error(response, ErrorCode::kNotSent) || has_error(response, ErrorCode::kNoResponse))
    co_return;
  const TimePoint now = runtime_.get_time();
  if (now - contact_time_ >= kGatewayFailureTimeout) {
    if (now >= refusal_end_time_) {
      QFS_LOG_WARNING("after a silence of {:.0f} s, the NFS server's changes give EAGAIN for {} s",
                      to_seconds(now - contact_time_), to_seconds(kRefusalPeriod));
    }
    refusal_end_time_ = now + kRefusalPeriod;
  }
  contact_time_ = std::max(contact_time_, request_time);
}

}  // namespace quorumfs
