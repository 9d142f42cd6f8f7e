// A symlink must not replace the file to which it leads, which may be the only copy of its data.
// Errors of each check: kInvalidArgument.
#pragma once

#include "client/copy/tree_copy.h"

namespace quorumfs {

// Returns the path to which the symlink `path` of the cluster points. An absolute `target` can
// start with a mount point.
Task<Result<std::string>> get_symlink_destination(Client& client, std::string path,
                                                  std::string target);

// For a rename of `source_path` to `destination_path`. It also refuses two names of one file.
Task<Result<void>> check_distinct_files(Client& client, std::string source_path,
                                        std::string destination_path);
// For the copy of a local symlink into the cluster.
Task<Result<void>> check_uploaded_symlink(Client& client, SourceEntry source,
                                          DestinationEntry destination);
// For the copy of a symlink of the cluster to this machine.
Task<Result<void>> check_downloaded_symlink(Client& client, SourceEntry source,
                                            DestinationEntry destination);

}  // namespace quorumfs
