#include "controller/slow_node_detector.h"

#include <algorithm>
#include <vector>

namespace quorumfs {
namespace {

// An outlier exceeds this multiple of the median by kOutlierMargin.
constexpr int kOutlierFactor = 4;
constexpr Duration kOutlierMargin = 25ms;
// More outliers than one in this many nodes have a common cause, which a move would not remove.
constexpr size_t kNodesPerOutlier = 3;
constexpr int kRecoveryTimeoutFactor = 5;

// Returns Duration::max() if no node counts as an outlier.
Duration compute_latency_limit(const absl::btree_map<NodeId, Duration>& latencies) {
  if (latencies.empty()) return Duration::max();
  std::vector<Duration> values;
  values.reserve(latencies.size());
  for (const auto& [node_id, latency] : latencies) values.push_back(latency);
  std::ranges::sort(values, std::greater());
  const Duration limit = kOutlierFactor * values[values.size() / 2] + kOutlierMargin;
  return values[values.size() / kNodesPerOutlier] > limit ? Duration::max() : limit;
}

}  // namespace

void SlowNodeDetector::record_latencies(const absl::btree_map<NodeId, Duration>& latencies,
                                        Duration duration) {
  absl::erase_if(histories_, [&](const auto& item) { return !latencies.contains(item.first); });
  const Duration limit = compute_latency_limit(latencies);
  for (const auto& [node_id, latency] : latencies) {
    History& history = histories_[node_id];
    const Duration change = latency > limit ? duration : -duration;
    history.slow_duration = std::clamp<Duration>(history.slow_duration + change, 0s, slow_timeout_);
    history.fast_duration = std::clamp<Duration>(history.fast_duration - change, 0s,
                                                 kRecoveryTimeoutFactor * slow_timeout_);
    if (history.slow_duration == slow_timeout_) history.fast_duration = 0s;
  }
}

bool SlowNodeDetector::is_slow(const proto::NodeRecord& node) const {
  if (slow_timeout_ == 0s || !node.has_metadata_role()) return false;
  const auto history = histories_.find(node.node_id());
  if (history == histories_.end()) return node.is_slow();
  return node.is_slow() ? history->second.fast_duration < kRecoveryTimeoutFactor * slow_timeout_
                        : history->second.slow_duration == slow_timeout_;
}

}  // namespace quorumfs
