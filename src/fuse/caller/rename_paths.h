#pragma once

#include <string>

#include "fuse/caller/caller_inspector.h"

namespace quorumfs {

// What a name that a rename looks up can be. The kernel's request does not say.
enum class RenameRole { kAncestor, kSource, kSourceInTargetDirectory, kTarget };

// Compares `name` with the last components of the paths of `call`, which must be a rename.
// Returns kTarget if both match, or if a path is unreadable.
Task<RenameRole> read_rename_role(CallerInspector& inspector, SystemCall call, std::string name);
// Returns the path whose file's attributes `call` changes. Returns "" for other calls, or if the
// path is unreadable.
Task<std::string> read_changed_path(CallerInspector& inspector, SystemCall call);
// Returns the last component of the new path of mkdir, mknod, symlink, link or bind, or "".
Task<std::string> read_created_name(CallerInspector& inspector, SystemCall call);

}  // namespace quorumfs
