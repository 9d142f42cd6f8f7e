#pragma once

#include "io/runtime/admission_queue.h"
#include "maintenance/connection_pacer.h"
#include "maintenance/reclamation/space_monitor.h"
#include "maintenance/reclamation/watermark_cache.h"
#include "maintenance/reference_collector.h"

namespace quorumfs {

// What the leaders on one node share, so that the node's background requests do not grow with the
// number of partitions that it leads, and an election repeats none of them.
struct SharedMaintenance {
  // The night's load needs about 300.
  static constexpr double kStorageRequestsPerSecond = 2000;

  SharedMaintenance(Runtime& runtime, GroupClient& group_client, ClusterView& view)
      : references(runtime, group_client, view),
        watermarks(group_client, view),
        connection_pacer(group_client.get_rpc_client()),
        space(runtime, view),
        scan_queue(runtime) {}

  ReferenceCollector references;
  WatermarkCache watermarks;
  ConnectionPacer connection_pacer;
  // A new leader must know that space was low within the last minute.
  SpaceMonitor space;
  // For probes and listings of fragments.
  RequestBudget storage_budget{kStorageRequestsPerSecond};
  // See LeaderContext::wait_for_scan_turn(). In the request queue, a long scan would be a backlog.
  AdmissionQueue scan_queue;
};

}  // namespace quorumfs
