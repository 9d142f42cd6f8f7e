// An incremental second copy of a volume (docs/mirrors.md).
#pragma once

#include "client/mirror/mirror_target.h"

namespace quorumfs {

struct MirrorOptions {
  VolumeId volume_id = kRootVolumeId;
  std::string name;
  // Receives a sentence at the start of each phase.
  std::function<void(const std::string&)> report_phase = [](const std::string&) {};
  // Receives the error of each entry in which the target differs from the snapshot at the end.
  TreeWalk::ErrorHandler report_failure = [](const Error&) {};
  // After a complete run, compare only the entries that have changed in the source.
  bool trusts_target = false;
  // Ignore the recorded snapshots, and copy every file again.
  bool copies_all = false;
};

// Finishes an interrupted run, and then makes `target` equal to a new snapshot. Returns the name of
// that snapshot, which stays held for the next run. `client` needs the node key.
// If entries fail, it updates all others, and returns the code of the last failure.
// Errors: kNotEmpty in the first run; kBusy if another run has locked the target; kConflict if the
// target belongs to another mirror or to a deleted snapshot; kCorruption if that one is damaged.
Task<Result<std::string>> update_mirror(Client& client, MirrorTarget& target, TreeWalk& walk,
                                        MirrorOptions options);

}  // namespace quorumfs
