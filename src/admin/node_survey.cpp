#include "admin/node_survey.h"

#include <algorithm>

#include "cluster/map_update.h"
#include "cluster/methods.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {
namespace {

constexpr Duration kRequestTimeout = 1s;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kSlowNodeTimeout = 10s;
constexpr Duration kHandshakeTimePerNode = 3ms;
// A node is slow above both this latency and this multiple of the median.
constexpr Duration kMinSlowLatency = 15ms;
constexpr int kSlowFactor = 5;
// Slow whatever the median. It is below the time for which a node waits for its disk probe.
constexpr Duration kAlwaysSlowLatency = 200ms;
constexpr int kMaxSampleCount = 3;

Task<void> sample_node(AdminContext& cluster, NodeId node_id, bool probes_disks, Deadline deadline,
                       NodeObservation& observation) {
  const std::optional<Peer> peer = cluster.view.find_peer(node_id);
  if (!peer) co_return;
  proto::GetNodeStatusRequest request;
  request.set_probe_disks(probes_disks);
  const TimePoint start_time = cluster.runtime.get_time();
  Result<proto::NodeStatus> status =
      co_await cluster.rpc_client.call(*peer, kGetNodeStatus, request, deadline);
  if (!status) {
    const TimePoint now = cluster.runtime.get_time();
    observation.has_timed_out |= now >= std::min(deadline, start_time + kRequestTimeout / 2);
    // The node has stopped since an earlier sample.
    if (!observation.has_timed_out) observation = {};
    co_return;
  }
  double disk_seconds = 0;
  for (const proto::DiskStatus& disk : status->disks()) {
    disk_seconds = std::max(disk_seconds, disk.latency_seconds());
  }
  if (probes_disks) {
    observation.disk_latency = std::min(observation.disk_latency, from_seconds(disk_seconds));
  }
  observation.round_trip =
      std::min(observation.round_trip, cluster.runtime.get_time() - start_time -
                                           from_seconds(status->disk_probe_seconds()));
  observation.status = std::move(*status);
}

// Opens connections to the nodes of the view that have no observation yet.
Task<void> contact_new_nodes(AdminContext& cluster, NodeObservations& observations) {
  const auto& nodes = cluster.view.get_map()->nodes();
  const Deadline deadline =
      cluster.get_deadline(kRequestTimeout + kHandshakeTimePerNode * nodes.size());
  TaskScope scope(cluster.runtime);
  for (const proto::NodeRecord& node : nodes) {
    if (node.state() == proto::NODE_STATE_DEAD || observations.contains(node.node_id())) continue;
    scope.spawn(
        sample_node(cluster, node.node_id(), false, deadline, observations[node.node_id()]));
  }
  co_await scope.join();
}

// The seed that supplied the map may be cut off from the controller.
Task<void> fetch_newest_map(AdminContext& cluster, const NodeObservations& observations,
                            Duration timeout) {
  proto::GetClusterMapRequest request;
  request.set_known_version(cluster.view.get_map()->version());
  uint64_t newest_version = request.known_version();
  std::optional<Peer> source;
  for (const auto& [node_id, observation] : observations) {
    if (!observation.status || observation.status->map_version() <= newest_version) continue;
    newest_version = observation.status->map_version();
    source = cluster.view.find_peer(node_id);
  }
  if (!source) co_return;
  Result<proto::ClusterMapUpdate> update = co_await cluster.rpc_client.call(
      *source, kGetClusterMap, request, cluster.get_deadline(timeout));
  if (update) std::ignore = apply_map_update(cluster.view, std::move(*update));
}

Duration compute_slow_threshold(const NodeObservations& observations,
                                Duration NodeObservation::* latency) {
  std::vector<Duration> samples;
  for (const auto& [node_id, observation] : observations) {
    if (observation.*latency != Duration::max()) samples.push_back(observation.*latency);
  }
  if (samples.empty()) return kMinSlowLatency;
  std::ranges::sort(samples);
  return std::clamp(kSlowFactor * samples[(samples.size() - 1) / 2], kMinSlowLatency,
                    kAlwaysSlowLatency);
}

void mark_slow_nodes(NodeObservations& observations) {
  const Duration network = compute_slow_threshold(observations, &NodeObservation::round_trip);
  const Duration disk = compute_slow_threshold(observations, &NodeObservation::disk_latency);
  for (auto& [node_id, observation] : observations) {
    observation.is_network_slow = observation.status && observation.round_trip > network;
    // Over a slow network, the answer to a disk probe can miss the deadline.
    const bool is_disk_measured = observation.disk_latency != Duration::max();
    observation.is_disk_slow = observation.status && observation.disk_latency > disk &&
                               (is_disk_measured || !observation.is_network_slow);
    observation.is_slow = observation.is_network_slow || observation.is_disk_slow;
  }
}

}  // namespace

Task<NodeObservations> survey_nodes(AdminContext& cluster) {
  NodeObservations observations;
  co_await contact_new_nodes(cluster, observations);
  co_await fetch_newest_map(cluster, observations, kRequestTimeout);
  co_await contact_new_nodes(cluster, observations);
  const Deadline deadline = cluster.get_deadline(kRequestTimeout);
  // Only suspects are sampled again, so that one delayed response does not make a node slow.
  for (int sample = 0; sample < kMaxSampleCount; ++sample) {
    TaskScope scope(cluster.runtime);
    for (auto& [node_id, observation] : observations) {
      if (observation.status && (sample == 0 || observation.is_slow)) {
        scope.spawn(sample_node(cluster, node_id, true, deadline, observation));
      }
    }
    co_await scope.join();
    mark_slow_nodes(observations);
  }
  co_return observations;
}

Task<Result<void>> wait_for_nodes(AdminContext& cluster, Duration timeout,
                                  std::function<Result<void>(const NodeObservations&)> check) {
  const Deadline deadline = cluster.get_deadline(timeout);
  while (true) {
    const Result<void> result = check(co_await survey_nodes(cluster));
    if (result || cluster.runtime.get_time() >= deadline) co_return result;
    co_await cluster.runtime.sleep_for(kPollInterval);
  }
}

Task<void> resurvey_nodes(AdminContext& cluster, std::vector<NodeId> node_ids,
                          NodeObservations& observations) {
  TaskScope scope(cluster.runtime);
  for (const NodeId node_id : node_ids) {
    observations[node_id].status.reset();
    scope.spawn(sample_node(cluster, node_id, false, cluster.get_deadline(kSlowNodeTimeout),
                            observations[node_id]));
  }
  co_await scope.join();
  co_await fetch_newest_map(cluster, observations, kSlowNodeTimeout);
}

}  // namespace quorumfs
