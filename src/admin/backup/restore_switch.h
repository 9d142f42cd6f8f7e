// The steps of a restore that need only the cluster map. The command and the controller's leader
// may run them at the same time.
#pragma once

#include "admin/admin_context.h"

namespace quorumfs {

// Returns once every node that answers has `map_version`. Errors: kUnavailable.
Task<Result<void>> wait_for_map_on_nodes(AdminContext& cluster, uint64_t map_version);

// Resumes the partitions in their old state.
// Errors: kConflict if a switch has started, or another restore owns the suspension.
Task<Result<void>> cancel_restore(AdminContext& cluster, uint64_t restore_id);

// Switches the partitions to SuspensionOwner.staged_imports, and resumes them.
// Errors: kConflict if another restore owns the suspension; those of kImportGroup.
Task<Result<void>> finish_restore_switch(AdminContext& cluster, uint64_t restore_id);

}  // namespace quorumfs
