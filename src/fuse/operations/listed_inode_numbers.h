#pragma once

#include <vector>

#include "client/client.h"

namespace quorumfs {

// Returns d_ino for each of `entries`. An entry has no generation, so this queries the regular
// files that lack attributes. A file whose partition does not answer gets the number of
// generation 1.
Task<std::vector<uint64_t>> fetch_inode_numbers(Client& client,
                                                const std::vector<DirectoryEntry>& entries);

}  // namespace quorumfs
