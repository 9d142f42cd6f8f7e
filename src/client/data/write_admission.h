#pragma once

#include <map>

#include "client/data/data_path_context.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

// Slows or refuses this client's writes while the backfill of shards that it missed falls behind.
// It polls only the owners of segments with missed shards, so a client without any sends nothing.
class WriteAdmission {
 public:
  explicit WriteAdmission(DataPathContext& context) : context_(context), tasks_(context.runtime) {}

  void record_missed_shard(SegmentId segment_id);
  // Returns the time that a write must wait. Errors: kOverloaded.
  Result<Duration> get_write_delay() const;

 private:
  struct Owner {
    proto::WriteAdmission admission;
    bool has_new_debt = false;
  };

  Task<void> poll_owner(PartitionId partition);

  DataPathContext& context_;
  std::map<PartitionId, Owner> owners_;
  TaskScope tasks_;
};

}  // namespace quorumfs
