#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "client/sessions/reference_clock.h"
#include "client/sessions/session_set.h"
#include "common/latency_estimate.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

inline bool is_lease_granted(const proto::ReadLeaseStatus& status, InodeId inode_id) {
  return std::ranges::count(status.granted_inode_ids(), inode_id) > 0;
}

// As a `start_index`, it selects the expiry by the local clock alone.
inline constexpr EventIndex kUnconfirmed = 0;

// A client's read leases in each partition: when they expire, and their recalls.
// The local clock may have stopped during a pause. So an operation that starts at `start_index`
// uses a directory's lease only after a later renewal, or a later sample of the reference clock.
// With ClientOptions::pins_directories, an earlier one counts for the length of a kernel's timeout.
class ReadLeaseSet {
 public:
  // Must discard what is cached of the inode under the partition's lease, or of all without an id.
  using InvalidationHandler = std::function<void(PartitionId, std::optional<InodeId>)>;

  // Identifies the moment before a request was sent.
  struct Ticket {
    TimePoint time;
    uint64_t session_id = 0;
    EventIndex event_index = 0;
    ReferenceClock::Time reference_time;
  };

  ReadLeaseSet(RpcClient& rpc_client, SessionSet& session_set, const ClusterView& cluster_view,
               const uint64_t& client_id, bool pins_directories, InvalidationHandler invalidate);
  ~ReadLeaseSet() { session_set_.set_recall_handler(nullptr); }

  Ticket prepare_request(PartitionId partition_id, proto::ReadLeaseRequest& request);
  // Returns whether the leases that `status` grants may be used.
  bool record_response(Ticket ticket, const proto::ReadLeaseStatus& status);
  // Returns until when the unrecalled leases of the partition may be used.
  TimePoint get_expiry_time(PartitionId partition_id, EventIndex start_index) const;
  EventIndex allocate_event_index() { return reference_clock_.allocate_event_index(); }
  // Samples the reference clock after `start_index`, unless that takes longer than a renewal.
  Task<void> confirm_leases(EventIndex start_index);

  // Returns until when a kernel may cache a directory that is leased until `expiry_time`. Until
  // then a recall of it is not released. The result is in the past if it may not.
  TimePoint pin_directory(InodeId directory_id, TimePoint expiry_time);
  // Ends all present and future leases.
  void release_leases();

 private:
  struct Session {
    uint64_t session_id = 0;
    uint64_t recall_count = 0;
    uint64_t released_count = 0;
    TimePoint expiry_time;
    // The same by the reference clock, and the request that has set it.
    ReferenceClock::Time reference_expiry_time;
    EventIndex renewal_index = 0;
    TimePoint renewal_time;
    // When the pins of all recalled directories have ended.
    TimePoint release_time;
  };

  void handle_recalls(const proto::ReadLeaseStatus& status);
  Task<void> release_after_pins(PartitionId partition_id, uint64_t session_id,
                                uint64_t released_count, TimePoint release_time);
  void send_release(PartitionId partition_id, const Session& session);

  Runtime& runtime_;
  SessionSet& session_set_;
  const uint64_t& client_id_;
  const bool pins_directories_;
  InvalidationHandler invalidate_;
  ReferenceClock reference_clock_;
  LatencyEstimate renewal_latency_{0s};
  std::map<PartitionId, Session> sessions_;
  absl::flat_hash_map<InodeId, TimePoint> pin_end_times_;
  TimePoint next_pin_sweep_time_;
  TimePoint pin_backoff_end_time_;
  bool is_stopped_ = false;
  TaskScope tasks_;
};

}  // namespace quorumfs
