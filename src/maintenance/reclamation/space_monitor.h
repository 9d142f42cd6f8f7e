#pragma once

#include "cluster/capacity.h"
#include "cluster/cluster_view.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

// Watches the cluster's writable space, and shortens the delays of reclamation while it is low.
class SpaceMonitor {
 public:
  SpaceMonitor(Runtime& runtime, ClusterView& view);

  // True while less than 15% of the capacity is writable. It stays true for another minute, so that
  // the first freed segments of a large delete do not delay the others.
  bool is_space_low() const { return runtime_.get_time() < low_space_end_time_; }
  uint64_t get_writable_bytes() const { return space_.writable_bytes; }

  // Returns `delay`, or a tenth of it while space is low.
  Duration scale_delay(Duration delay) const;
  // Sleeps for scale_delay(delay), which is evaluated again if space becomes low meanwhile.
  Task<void> sleep_for_scaled_delay(Duration delay);

 private:
  Task<void> watch_map();

  Runtime& runtime_;
  ClusterView& view_;
  ClusterSpace space_;
  TimePoint low_space_end_time_;
  WaitQueue space_became_low_;
  TaskScope tasks_;
};

}  // namespace quorumfs
