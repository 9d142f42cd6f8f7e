// What a leader needs in order to queue the renames that give a directory a new parent.
#pragma once

#include "metadata/state/partition.h"

namespace quorumfs {

bool starts_directory_move(const PartitionTables& tables, const proto::MutationRequest& request);
// Returns whether `command` would prepare the step LOCK_DIRECTORY_MOVES in `partition`.
bool takes_move_lock(const Partition& partition, const proto::PartitionCommand& command);

}  // namespace quorumfs
