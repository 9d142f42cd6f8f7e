#pragma once

#include <cstdint>
#include <filesystem>

namespace quorumfs {

// Returns the machine's memory, or the lowest limit of the process's control group and its
// ancestors if that is less. `root_directory` contains proc and sys.
uint64_t get_memory_limit_bytes(const std::filesystem::path& root_directory = "/");
// Returns the number of cores in this process's affinity mask, or the processor quota of its
// control groups, rounded up, if that is lower.
int get_usable_core_count(const std::filesystem::path& root_directory = "/");

}  // namespace quorumfs
