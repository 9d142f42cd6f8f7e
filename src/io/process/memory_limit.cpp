#include "io/process/memory_limit.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>

namespace quorumfs {

uint64_t get_memory_limit_bytes(const std::filesystem::path& root_directory) {
  uint64_t limit_bytes = ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE);
  std::ifstream memberships(root_directory / "proc/self/cgroup");
  // `controllers` is empty in version 2 of cgroups(7).
  for (std::string hierarchy_id, controllers, group_path;
       std::getline(memberships, hierarchy_id, ':') &&
       std::getline(memberships, controllers, ':') && std::getline(memberships, group_path);) {
    const std::filesystem::path mount_point = root_directory / "sys/fs/cgroup" / controllers;
    for (std::filesystem::path group = group_path;; group = group.parent_path()) {
      for (const char* file_name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
        // Without a limit, the file is absent or contains "max".
        std::ifstream file(mount_point / group.relative_path() / file_name);
        if (uint64_t bytes = 0; file >> bytes) limit_bytes = std::min(limit_bytes, bytes);
      }
      if (!group.has_relative_path()) break;
    }
  }
  return limit_bytes;
}

}  // namespace quorumfs
