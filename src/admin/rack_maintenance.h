#pragma once

#include "admin/admin_context.h"

namespace quorumfs {

// Starts or extends the maintenance, and returns once no unsealed segment uses `rack`.
// Errors: those of kSetRackMaintenance; kBusy if a segment in `rack` awaits repair; kNotPermitted
// if it has over two fragments of one; kDeadlineExceeded, after which the maintenance continues.
Task<Result<void>> start_rack_maintenance(AdminContext& cluster, std::string rack,
                                          Duration duration);
// Succeeds if `rack` is not in maintenance.
Task<Result<void>> end_rack_maintenance(AdminContext& cluster, std::string rack);

}  // namespace quorumfs
