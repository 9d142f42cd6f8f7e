#pragma once

#include <string>
#include <vector>

#include "common/result.h"

namespace quorumfs {

bool is_mount_point(const std::string& path);

// Refuses `directory`, one of the node's `directories`, if its disk may not be mounted: the node
// would store data on the file system below the mount point. An absent directory is accepted only
// for a new node. Blocks.
// Errors: kNotFound.
Result<void> check_disk_is_mounted(const std::string& directory,
                                   const std::vector<std::string>& directories,
                                   const std::string& fstab_path = "/etc/fstab");

// Refuses a `fast_directory` that is absent, even for a new node. Blocks.
// Errors: kNotFound; kInvalidArgument if symbolic links make it overlap a data directory.
Result<void> check_fast_directory(const std::string& fast_directory,
                                  const std::vector<std::string>& data_directories);

}  // namespace quorumfs
