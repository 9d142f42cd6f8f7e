#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <span>
#include <vector>

#include "common/ids.h"
#include "replication/commit_time_estimator.h"

namespace quorumfs {

// Predicts when slow journals, of this node and its peers, would make a new record durable. All
// groups of a node share its journal, so a leader cannot derive this from its own log.
class SlowJournalTable {
 public:
  // `max_send_delay` is the longest time for which a leader delays an entry for a follower.
  SlowJournalTable(NodeId local_node_id, Duration max_send_delay)
      : local_node_id_(local_node_id), max_send_delay_(max_send_delay) {}

  // Its indexes are the sequence numbers of this node's journal, so each round is one sync.
  CommitTimeEstimator& get_local_estimator() { return local_estimator_; }

  void record_report(NodeId node_id, RoundPrediction prediction, TimePoint now) {
    if (prediction.round_duration > 0s) {
      reports_[node_id] = {now + prediction.start_delay, prediction.round_duration,
                           prediction.start_delay > 0s};
    } else {
      reports_.erase(node_id);
    }
  }

  void erase_expired_reports(TimePoint now) {
    absl::erase_if(reports_, [&](const auto& item) {
      return item.second.sync_end_time + kReportLifetime < now;
    });
  }

  bool has_slow_peer() const { return !reports_.empty(); }

  // Returns when a new entry would be durable on `quorum_size` of `voter_ids`, or `now` if there
  // are fewer voters.
  TimePoint estimate_quorum_time(std::span<const NodeId> voter_ids, size_t quorum_size,
                                 TimePoint now) const {
    if (voter_ids.size() < quorum_size) return now;
    std::vector<TimePoint> times;
    times.reserve(voter_ids.size());
    for (const NodeId node_id : voter_ids) times.push_back(estimate_durable_time(node_id, now));
    std::ranges::sort(times);
    return times[quorum_size - 1];
  }

 private:
  struct Report {
    TimePoint sync_end_time;
    Duration sync_duration{0};
    bool is_syncing = false;
  };

  // A follower replaces its report with each response to a heartbeat.
  static constexpr Duration kReportLifetime = 1s;

  TimePoint estimate_durable_time(NodeId node_id, TimePoint now) const {
    if (node_id == local_node_id_) return local_estimator_.estimate_commit_time(now);
    const auto found = reports_.find(node_id);
    if (found == reports_.end()) return now;
    const Report& report = found->second;
    // The records of another group may start the next sync before the entry arrives.
    const bool may_miss_next_sync =
        report.is_syncing && report.sync_end_time < now + max_send_delay_;
    return std::max(now, report.sync_end_time) +
           (may_miss_next_sync ? 2 : 1) * report.sync_duration;
  }

  const NodeId local_node_id_;
  const Duration max_send_delay_;
  CommitTimeEstimator local_estimator_;
  absl::flat_hash_map<NodeId, Report> reports_;
};

}  // namespace quorumfs
