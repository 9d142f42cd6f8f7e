#include "bench/slow_nodes.h"

#include <algorithm>
#include <cmath>

#include "cluster/methods.h"
#include "common/log.h"
#include "io/runtime/task_scope.h"

namespace quorumfs::bench {
namespace {

constexpr Duration kFaultTimeout = 5s;

std::vector<Peer> draw_nodes(Runtime& runtime, const proto::ClusterMap& map, double percent) {
  std::vector<Peer> peers;
  for (const proto::NodeRecord& node : map.nodes()) {
    if (node.state() == proto::NODE_STATE_UP) peers.push_back({node.address(), node.node_id()});
  }
  std::ranges::shuffle(peers, runtime.get_random_engine());
  const size_t count = std::max(1L, std::lround(static_cast<double>(peers.size()) * percent / 100));
  peers.resize(std::min(count, peers.size()));
  return peers;
}

proto::InjectFaultRequest make_fault_request(uint32_t disk_delay_ms, uint32_t network_delay_ms) {
  proto::InjectFaultRequest request;
  request.set_disk_delay_ms(disk_delay_ms);
  request.set_network_delay_ms(network_delay_ms);
  return request;
}

proto::InjectFaultRequest draw_fault(Runtime& runtime, const SlowNodeOptions& options) {
  const auto [min_ms, max_ms] = std::minmax(options.min_delay_ms, options.max_delay_ms);
  std::uniform_real_distribution<double> exponent(std::log(min_ms), std::log(max_ms));
  const uint32_t delay_ms = std::lround(std::exp(exponent(runtime.get_random_engine())));
  const bool is_disk =
      options.kind == "disk" || (options.kind == "mixed" && runtime.get_random_below(2) == 0);
  return is_disk ? make_fault_request(delay_ms, 0) : make_fault_request(0, delay_ms);
}

}  // namespace

Task<Result<void>> check_fault_injection(RpcClient& rpc_client, ClusterView& view) {
  Runtime& runtime = rpc_client.get_runtime();
  for (const Peer& peer : draw_nodes(runtime, *view.get_map(), 100)) {
    const auto response = co_await rpc_client.call(peer, kInjectFault, proto::InjectFaultRequest(),
                                                   runtime.get_time() + kFaultTimeout);
    if (response) co_return Result<void>{};
    if (has_error(response, ErrorCode::kNotSent) || has_error(response, ErrorCode::kNoResponse)) {
      continue;
    }
    co_return make_error(response.error().code, "fault injection on {}: {}", peer.address,
                         response.error().message);
  }
  co_return make_error(ErrorCode::kUnavailable, "no node answered a fault injection request");
}

Task<uint64_t> inject_slow_nodes(RpcClient& rpc_client, ClusterView& view, SlowNodeOptions options,
                                 Event& stop) {
  Runtime& runtime = rpc_client.get_runtime();
  uint64_t unconfirmed_count = 0;
  const auto send_request = [&](Peer peer, proto::InjectFaultRequest request) -> Task<void> {
    const Deadline deadline =
        runtime.get_time() + kFaultTimeout + std::chrono::milliseconds(options.max_delay_ms);
    const auto response = co_await rpc_client.call(peer, kInjectFault, request, deadline);
    if (response) co_return;
    ++unconfirmed_count;
    QFS_LOG_WARNING("fault injection on {}: {}", peer.address, format_error(response.error()));
  };
  // A slow node's response is late, so the schedule does not wait for it.
  TaskScope requests(runtime);
  while (!stop.is_set()) {
    const std::vector<Peer> peers = draw_nodes(runtime, *view.get_map(), options.percent);
    for (const Peer& peer : peers) requests.spawn(send_request(peer, draw_fault(runtime, options)));
    co_await stop.wait(runtime.get_time() + from_seconds(options.period_seconds));
    for (const Peer& peer : peers) requests.spawn(send_request(peer, make_fault_request(0, 0)));
  }
  co_await requests.join();
  co_return unconfirmed_count;
}

}  // namespace quorumfs::bench
