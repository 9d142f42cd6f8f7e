#pragma once

#include "client/tree/tree_walk.h"

namespace quorumfs {

// Makes the directory `path` a volume without moving data, while other clients use it. A repetition
// completes an interrupted conversion.
// Errors: those of create_volume(); kCrossVolume, which lists the files with a link outside the
// tree; kBusy if the enclosing volume is being converted, or a file with several links keeps
// changing.
Task<Result<void>> convert_to_volume(Client& client, TreeWalk& walk, std::string path);

}  // namespace quorumfs
