// A partition's part of the namespace repair that follows a recovery.
#pragma once

#include "metadata/state/partition_tables.h"
#include "proto/cluster.pb.h"

namespace quorumfs {

// Adds the repair state of the proposer's `map` to `command`, if there has been a recovery.
void add_repair_state(const proto::ClusterMap& map, proto::PartitionCommand& command);

// Errors: kBusy if `request` must wait for the repair.
Result<void> check_repair_allows_mutation(const proto::NamespaceRepairState& state,
                                          const proto::MutationRequest& request);

// See kCorrectNamespace.
Result<proto::CorrectNamespaceResponse> correct_namespace(
    PartitionTables& tables, const proto::CorrectNamespaceRequest& request, int64_t time_ns);

}  // namespace quorumfs
