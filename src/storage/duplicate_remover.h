#pragma once

#include "storage/disk_set.h"

namespace quorumfs {

// Deletes the copy of a fragment whose bytes another data disk of the node also holds, after
// reading them there. Such copies remain when an absent or hung disk returns. Never returns.
Task<void> run_duplicate_remover(Runtime& runtime, DiskSet& disks, BackgroundPacer& pacer);

}  // namespace quorumfs
