#pragma once

#include <filesystem>
#include <vector>

namespace quorumfs {

// Exits with status 0 without running destructors, which would wait for the hung disks.
//
// The kernel keeps all descriptors of the process open until its last thread has left such a disk.
// So this first closes the sockets, and the files and locks in `working_directories`, which must be
// canonical. A new process can then use those. A hung disk stays locked, because a write to it may
// still complete.
[[noreturn]] void exit_with_hung_disks(
    const std::vector<std::filesystem::path>& working_directories);

}  // namespace quorumfs
