// The parts of a partition's apply logic that concern snapshots.
#pragma once

#include "metadata/state/partition_tables.h"

namespace quorumfs {

// Returns the encoded result: a SnapshotRecord for `change_catalog`, and otherwise Empty.
std::string apply_snapshot_command(PartitionTables& tables, const proto::SnapshotCommand& command,
                                   int64_t time_ns);

// Returns the volume of the command's mutation, if that awaits a cut which the command has not
// checked.
std::optional<VolumeId> find_unchecked_volume(const PartitionTables& tables,
                                              const proto::PartitionCommand& command);

// Errors: kConflict if the mutation needs a check, and has neither made nor skipped it.
Result<void> admit_mutation_to_round(PartitionTables& tables,
                                     const proto::PartitionCommand& command);

// Errors: kBusy if `change` deletes a volume that has snapshots, or converts a directory in one.
Result<void> check_snapshots_allow_change(const PartitionTables& tables,
                                          const proto::MutationRequest& request,
                                          const proto::CatalogChange& change);

// Fails the unfinished round after a restore or recovery, and skips the ids of discarded rounds.
void fence_snapshot_rounds(PartitionTables& tables, uint32_t allocatable_partition_count);

}  // namespace quorumfs
