#pragma once

#include <absl/container/btree_map.h>

#include "common/ids.h"
#include "common/time.h"
#include "proto/cluster.pb.h"

namespace quorumfs {

// Decides NodeRecord::is_slow by comparing the latencies that the metadata nodes report.
class SlowNodeDetector {
 public:
  // A node is slow after `slow_timeout`, and fast again after five times as long.
  explicit SlowNodeDetector(Duration slow_timeout) : slow_timeout_(slow_timeout) {}

  // `latencies` have applied for `duration`. The history of other nodes is dropped.
  void record_latencies(const absl::btree_map<NodeId, Duration>& latencies, Duration duration);
  bool is_slow(const proto::NodeRecord& node) const;

 private:
  struct History {
    // The time as an outlier, less the other time.
    Duration slow_duration{0};
    // The reverse.
    Duration fast_duration{0};
  };

  Duration slow_timeout_;
  absl::btree_map<NodeId, History> histories_;
};

}  // namespace quorumfs
