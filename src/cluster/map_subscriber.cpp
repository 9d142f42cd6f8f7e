#include "cluster/map_subscriber.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "cluster/map_records.h"
#include "cluster/map_update.h"
#include "cluster/methods.h"
#include "common/log.h"
#include "rpc/peer_release.h"

namespace quorumfs {
namespace {

constexpr Duration kLongPollDuration = 10s;
constexpr Duration kResponseTimeout = 3s;
constexpr Duration kMinRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 1s;
constexpr Duration kMinRefreshInterval = 200ms;
constexpr Duration kPrefetchRetryDelay = 30s;
constexpr int kMaxRandomDrawCount = 8;

Task<void> discard_result(Task<bool> task) { co_await task; }

}  // namespace

Result<void> check_own_access(const RpcClient& rpc_client, const ClusterView& view) {
  if (view.get_revocation()) return Failure(*view.get_revocation());
  return check_program_version("this program", rpc_client.get_program_version(),
                               view.get_cluster_version());
}

MapSubscriber::MapSubscriber(RpcClient& rpc_client, ClusterView& view,
                             std::vector<std::string> seed_addresses, MapSource source)
    : runtime_(rpc_client.get_runtime()),
      rpc_client_(rpc_client),
      view_(view),
      seed_addresses_(std::move(seed_addresses)),
      source_(source),
      next_seed_index_(runtime_.get_random()),
      scope_(runtime_) {
  QFS_CHECK(!seed_addresses_.empty());
  scope_.spawn(run_long_polls());
}

Task<Result<void>> MapSubscriber::wait_for_map(Deadline deadline) {
  const auto has_map = [this] { return view_.get_map()->version() != 0 || view_.get_revocation(); };
  if (!co_await view_.get_change_queue().wait_until(has_map, deadline)) {
    co_return make_error(ErrorCode::kUnavailable,
                         "none of the {} seeds returned a cluster map ({})", seed_addresses_.size(),
                         latest_failure_);
  }
  QFS_CO_RETURN_IF_ERROR(check_own_access(rpc_client_, view_));
  // After the upgrade of a stopped cluster, the map has a node's old release until its heartbeat.
  co_await view_.get_change_queue().wait_until([this] { return check_node_releases().has_value(); },
                                               deadline);
  co_return check_node_releases();
}

// Without a controller, the map's releases can be outdated for an unlimited time.
Result<void> MapSubscriber::check_node_releases() const {
  if (!is_map_confirmed_) return {};
  for (const proto::NodeRecord& node : view_.get_map()->nodes()) {
    if (node.state() == proto::NODE_STATE_UP)
      QFS_RETURN_IF_ERROR(check_peer_release(node.name(), node.program_version()));
  }
  return {};
}

void MapSubscriber::accept_unconfirmed_map() {
  accepts_unconfirmed_map_ = true;
  const auto cluster = std::ranges::max_element(unconfirmed_clusters_, {}, [](const auto& entry) {
    return entry.second.seed_addresses.size();
  });
  if (cluster == unconfirmed_clusters_.end()) return;
  std::ignore = apply_map_update(view_, cluster->second.newest_update);
}

Result<void> MapSubscriber::apply_update(const std::string& source_address,
                                         proto::ClusterMapUpdate update) {
  is_map_confirmed_ = update.is_confirmed();
  if (view_.get_map()->version() != 0 || update.map().version() == 0 || update.is_confirmed() ||
      accepts_unconfirmed_map_) {
    return apply_map_update(view_, std::move(update));
  }
  UnconfirmedCluster& cluster = unconfirmed_clusters_[update.map().cluster_id()];
  cluster.seed_addresses.insert(source_address);
  if (update.map().version() > cluster.newest_update.map().version()) {
    cluster.newest_update = std::move(update);
  }
  if (2 * cluster.seed_addresses.size() > seed_addresses_.size()) {
    return apply_map_update(view_, cluster.newest_update);
  }
  return make_error(
      ErrorCode::kUnavailable,
      "it has no contact with the controller, and only {} seeds are known to be in its cluster",
      cluster.seed_addresses.size());
}

// A minority of the seeds may belong to an earlier cluster.
void MapSubscriber::record_revocation(const Peer& source, const Error& refusal) {
  if (source.node_id == 0) refusing_seed_addresses_.insert(source.address);
  if (source.node_id != 0 || 2 * refusing_seed_addresses_.size() > seed_addresses_.size()) {
    // Before the first map, wait_for_map() reports it.
    if (!view_.get_revocation() && view_.get_map()->version() != 0)
      QFS_LOG_WARNING("{}", refusal.message);
    view_.set_revocation(refusal);
  }
}

bool MapSubscriber::is_eligible_source(NodeId node_id) const {
  const proto::NodeRecord* node = view_.find_node(node_id);
  if (node == nullptr || node->state() != proto::NODE_STATE_UP) return false;
  return source_ == MapSource::kAnyNode ||
         is_group_member(*view_.find_group(kControllerGroupId), node_id);
}

Peer MapSubscriber::choose_source(bool prefer_seed) {
  const auto& nodes = view_.get_map()->nodes();
  for (int draw = 0; draw < kMaxRandomDrawCount && !prefer_seed && !nodes.empty(); ++draw) {
    const auto& member_ids = view_.find_group(kControllerGroupId)->member_ids();
    const NodeId node_id = source_ == MapSource::kAnyNode
                               ? nodes[runtime_.get_random_below(nodes.size())].node_id()
                               : member_ids[runtime_.get_random_below(member_ids.size())];
    if (is_eligible_source(node_id)) return *view_.find_peer(node_id);
  }
  return {seed_addresses_[next_seed_index_++ % seed_addresses_.size()]};
}

// Returns whether `source` has a map that is as new as the view was.
Task<bool> MapSubscriber::fetch_map(Peer source, Duration wait_duration) {
  proto::GetClusterMapRequest request;
  request.set_known_version(view_.get_map()->version());
  request.set_wait_ms(wait_duration / 1ms);
  Result<proto::ClusterMapUpdate> update = co_await rpc_client_.call(
      source, kGetClusterMap, request, runtime_.get_time() + wait_duration + kResponseTimeout);
  if (has_error(update, ErrorCode::kUnauthenticated)) record_revocation(source, update.error());
  const uint64_t source_version = update ? update->map().version() : 0;
  const Result<void> result =
      update ? apply_update(source.address, std::move(*update)) : Failure(update.error());
  if (!result) {
    latest_failure_ = fmt::format("{}: {}", source.address, format_error(result.error()));
  } else if (source_version == 0) {
    latest_failure_ = source.address + " is in no cluster yet; run `quorumfs cluster bootstrap`";
  }
  co_return result.has_value() && source_version != 0 && source_version >= request.known_version();
}

// Overlaps the requests, so that a paused seed costs one retry delay instead of a timeout.
Task<void> MapSubscriber::fetch_first_map() {
  TaskScope requests(runtime_);
  for (size_t attempt = 0; view_.get_map()->version() == 0 && !view_.get_revocation(); ++attempt) {
    requests.spawn(discard_result(fetch_map(choose_source(true), 0s)));
    if (!unconfirmed_clusters_.empty() && attempt + 1 < seed_addresses_.size()) continue;
    const size_t round_count = 1 + attempt / seed_addresses_.size();
    const Duration delay = std::min<Duration>(kMinRetryDelay * round_count, kMaxRetryDelay);
    co_await view_.get_change_queue().wait(runtime_.get_time() + runtime_.add_jitter(delay));
  }
}

Task<void> MapSubscriber::run_long_polls() {
  co_await fetch_first_map();
  unconfirmed_clusters_.clear();
  scope_.spawn(serve_refresh_requests());
  scope_.spawn(prefetch_node_addresses());
  Duration retry_delay = kMinRetryDelay;
  for (uint64_t failure_count = 0; !view_.get_revocation();) {
    const Peer source = choose_source(failure_count++ % 2 == 1);
    while (co_await fetch_map(source, runtime_.add_jitter(kLongPollDuration))) {
      failure_count = 0;
      retry_delay = kMinRetryDelay;
      // A seed has no id, so subscribers leave it and spread over the nodes.
      if (!is_eligible_source(source.node_id)) break;
    }
    co_await runtime_.sleep_for(runtime_.add_jitter(retry_delay));
    retry_delay = std::min(retry_delay * 2, kMaxRetryDelay);
  }
}

Task<void> MapSubscriber::serve_refresh_requests() {
  TaskScope requests(runtime_);
  while (true) {
    co_await view_.get_refresh_queue().wait();
    requests.spawn(discard_result(fetch_map(choose_source(false), 0s)));
    co_await runtime_.sleep_for(runtime_.add_jitter(kMinRefreshInterval));
  }
}

// One lookup at a time, because thousands of clients may start together.
Task<void> MapSubscriber::prefetch_node_addresses() {
  absl::flat_hash_set<std::string> resolved_addresses;
  while (true) {
    const std::shared_ptr<const proto::ClusterMap> map = view_.get_map();
    Deadline retry_time = kNoDeadline;
    for (const proto::NodeRecord& node : map->nodes()) {
      if (resolved_addresses.contains(node.address())) continue;
      if (co_await rpc_client_.get_network().prefetch_address(node.address())) {
        resolved_addresses.insert(node.address());
      } else {
        retry_time = runtime_.get_time() + kPrefetchRetryDelay;
      }
    }
    if (view_.get_map() == map) co_await view_.get_change_queue().wait(retry_time);
  }
}

}  // namespace quorumfs
