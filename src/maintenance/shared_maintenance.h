#pragma once

#include "io/runtime/admission_queue.h"
#include "maintenance/reclamation/space_monitor.h"
#include "maintenance/reclamation/watermark_cache.h"
#include "maintenance/reference_collector.h"
#include "maintenance/repair/probe_pacer.h"

namespace quorumfs {

// What the leaders on one node share, so that the node's background requests do not grow with the
// number of partitions that it leads, and an election repeats none of them.
struct SharedMaintenance {
  static constexpr double kStorageRequestsPerSecond = 2000;
  // The night's load needs about 300. `status` waits for a probe of every unsealed segment.
  static constexpr double kUnsealedProbeRequestsPerSecond = 4000;
  static constexpr double kSealedProbeRequestsPerSecond = 6000;

  SharedMaintenance(Runtime& runtime, GroupClient& group_client, ClusterView& view)
      : references(runtime, group_client, view),
        watermarks(group_client, view),
        space(runtime, view),
        scan_queue(runtime) {}

  ReferenceCollector references;
  WatermarkCache watermarks;
  // These are separate, so that backfill and the repair of a lost node do not delay each other.
  ProbePacer unsealed_probe_pacer{kUnsealedProbeRequestsPerSecond};
  ProbePacer sealed_probe_pacer{kSealedProbeRequestsPerSecond};
  // A new leader must know that space was low within the last minute.
  SpaceMonitor space;
  // For comparisons and listings of one node's fragments.
  RequestBudget storage_budget{kStorageRequestsPerSecond};
  // See LeaderContext::wait_for_scan_turn(). In the request queue, a long scan would be a backlog.
  AdmissionQueue scan_queue;
};

}  // namespace quorumfs
