#pragma once

#include <string>

#include "fuse/caller_inspector.h"

namespace quorumfs {

// What a name that a rename looks up can be. The kernel's request does not say.
enum class RenameRole { kAncestor, kSource, kTarget };

// Compares `name` with the last components of the paths of `call`, which must be a rename.
// Returns kTarget if both match, or if a path is unreadable.
Task<RenameRole> read_rename_role(CallerInspector& inspector, SystemCall call, std::string name);

}  // namespace quorumfs
