// From a recovery until the end of its repair, no partition starts a removal, rename or hard link.
#pragma once

#include <algorithm>

#include "common/result.h"
#include "proto/namespace_repair.pb.h"

namespace quorumfs {

inline bool is_repair_pending(const proto::NamespaceRepairState& state) {
  return state.repair_id() > state.completed_repair_id();
}

// Errors: kBusy, which no client retries.
inline Result<void> check_no_repair_pending(const proto::NamespaceRepairState& state) {
  if (!is_repair_pending(state)) return {};
  return make_error(ErrorCode::kBusy,
                    "removals, renames and hard links are refused until the names and link counts "
                    "are corrected after `quorumfs admin recover`");
}

// Keeps the higher of each id.
inline void merge_repair_state(proto::NamespaceRepairState& state,
                               const proto::NamespaceRepairState& other) {
  if (other.repair_id() > state.repair_id()) {
    state.set_repair_id(other.repair_id());
    state.set_partition_id(other.partition_id());
  }
  state.set_completed_repair_id(std::max(state.completed_repair_id(), other.completed_repair_id()));
}

}  // namespace quorumfs
