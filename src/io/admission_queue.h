#pragma once

#include <absl/container/node_hash_map.h>

#include "io/runtime.h"

namespace quorumfs {

// Orders the work that waits for one resource. Flows take turns, and each flow is in arrival order,
// so a flow that asks for little waits for at most one turn of the others. It has no clock and
// does no I/O.
class AdmissionQueue {
 public:
  // Destroying an entry removes it from the queue.
  struct Entry : WorkItem {
    Deadline deadline = kNoDeadline;
  };

  // A turn has up to `turn_length` entries.
  explicit AdmissionQueue(int turn_length) : turn_length_(turn_length) {}

  void push_entry(uint64_t flow_id, Entry& entry);
  // Removes and returns the next entry, or null. An entry whose deadline precedes `expiry_time` is
  // expired: the caller does not serve it, so it does not count towards its flow's turn.
  Entry* pop_entry(TimePoint expiry_time);

 private:
  struct Flow : ListHook {
    uint64_t flow_id = 0;
    IntrusiveList<Entry> entries;
    int served_count = 0;
  };

  const int turn_length_;
  absl::node_hash_map<uint64_t, Flow> flows_;
  // The flow at the front has the turn.
  IntrusiveList<Flow> turn_order_;
};

}  // namespace quorumfs
