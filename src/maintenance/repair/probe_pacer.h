#pragma once

#include <set>

#include "common/ids.h"
#include "io/runtime/sync.h"
#include "proto/segments.pb.h"

namespace quorumfs {

// Admits probes of segments in steps of bounded size, so that the work between two commits does
// not depend on what has triggered the probes, or on the numbers of nodes and segments. The probes
// of a step share one request per node. See journal/decisions/commit-loop.md.
class ProbePacer {
 public:
  // A step also admits the probes that arrive this long after its start. Its requests then leave.
  static constexpr Duration kStepDuration = 1ms;
  static constexpr size_t kMaxStepNodeCount = 32;
  static constexpr size_t kMaxStepProbeCount = 256;

  explicit ProbePacer(double requests_per_second) : requests_per_second_(requests_per_second) {}

  // Returns once the caller may ask all nodes of `layout`. Callers proceed in arrival order.
  Task<void> wait_for_step(const proto::SegmentLayout& layout);

 private:
  bool fits_current_step(const proto::SegmentLayout& layout, TimePoint arrival_time) const;

  const double requests_per_second_;
  Semaphore mutex_{1};
  TimePoint step_start_time_;
  std::set<NodeId> step_node_ids_;
  size_t step_probe_count_ = 0;
};

}  // namespace quorumfs
