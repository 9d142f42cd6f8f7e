#include "client/sessions/reference_clock.h"

#include "cluster/methods.h"
#include "io/network/address.h"
#include "rpc/clock_drift.h"

namespace quorumfs {
namespace {

constexpr Duration kRequestTimeout = 1s;
// Limits the rate of new connections while all nodes, or this client, are slow.
constexpr Duration kMinSelectionInterval = 1s;

std::string get_host(const std::string& address) {
  return split_address(address).value_or(Address()).host;
}

}  // namespace

ReferenceClock::ReferenceClock(RpcClient& rpc_client, const ClusterView& cluster_view,
                               uint64_t client_id)
    : runtime_(rpc_client.get_runtime()),
      rpc_client_(rpc_client),
      cluster_view_(cluster_view),
      // Client ids are odd.
      next_node_index_(client_id / 2),
      tasks_(runtime_) {}

Task<void> ReferenceClock::wait_for_sample(EventIndex start_index, Duration max_latency) {
  if (finished_index_ > start_index) co_return;
  awaited_index_ = std::max(awaited_index_, start_index);
  if (!request_time_) {
    request_time_ = runtime_.get_time();
    tasks_.spawn(request_samples(max_latency));
  }
  while (finished_index_ < start_index) {
    if (!co_await request_finished_.wait(*request_time_ + max_latency)) co_return;
  }
}

ReferenceClock::Time ReferenceClock::get_lower_bound() const {
  const Duration elapsed = subtract_clock_drift(runtime_.get_time() - sample_.response_time);
  return {sample_.node_time.clock_id, sample_.node_time.time + elapsed};
}

TimePoint ReferenceClock::convert_to_local_time(Time time, EventIndex start_index) const {
  if (sample_.request_index <= start_index || time.clock_id != sample_.node_time.clock_id) {
    return {};
  }
  return sample_.request_time + (time.time - sample_.node_time.time);
}

// A node on this machine is paused together with it, and is selected only if no other is up.
void ReferenceClock::select_node() {
  std::vector<NodeId> local_ids;
  std::vector<NodeId> remote_ids;
  for (const proto::NodeRecord& node : cluster_view_.get_map()->nodes()) {
    if (node.state() != proto::NODE_STATE_UP) continue;
    (get_host(node.address()) == local_host_ ? local_ids : remote_ids).push_back(node.node_id());
  }
  const std::vector<NodeId>& node_ids = remote_ids.empty() ? local_ids : remote_ids;
  if (node_ids.empty()) return;
  peer_ = cluster_view_.find_peer(node_ids[next_node_index_++ % node_ids.size()]);
  selection_time_ = runtime_.get_time();
}

Task<void> ReferenceClock::request_samples(Duration max_latency) {
  while (finished_index_ < awaited_index_) {
    if (!peer_) select_node();
    Sample sample{.request_index = allocate_event_index(), .request_time = runtime_.get_time()};
    request_time_ = sample.request_time;
    Result<proto::NodeTime> response = make_error(ErrorCode::kNotSent, "no node is up");
    if (peer_) {
      response = co_await rpc_client_.call(*peer_, kGetNodeTime, proto::Empty(),
                                           sample.request_time + kRequestTimeout);
    }
    sample.response_time = runtime_.get_time();
    if (response) {
      const TimePoint node_time{Duration(response->time_ns())};
      sample.node_time = {response->clock_id(), node_time};
      sample_ = sample;
      if (!local_host_ && sample.request_time <= node_time && node_time <= sample.response_time) {
        local_host_ = get_host(peer_->address);
        peer_.reset();
      }
    }
    const bool is_slow = sample.response_time - sample.request_time > max_latency &&
                         sample.request_time - selection_time_ > kMinSelectionInterval;
    if (!response || is_slow) peer_.reset();
    finished_index_ = sample.request_index;
    request_finished_.notify_all();
  }
  request_time_.reset();
}

}  // namespace quorumfs
