#pragma once

#include "admin/admin_context.h"

namespace quorumfs {

// Closes all open segments to commits. If this fails, the next periodic epoch closes them.
Task<void> close_segments(AdminContext& cluster);

}  // namespace quorumfs
