#include "io/process/resource_limits.h"

#include <sched.h>
#include <sys/sysinfo.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

namespace quorumfs {
namespace {

// Returns the directories of this process's control groups and of their ancestors.
std::vector<std::filesystem::path> list_control_groups(
    const std::filesystem::path& root_directory) {
  std::vector<std::filesystem::path> directories;
  std::ifstream memberships(root_directory / "proc/self/cgroup");
  // `controllers` is empty in version 2 of cgroups(7).
  for (std::string hierarchy_id, controllers, group_path;
       std::getline(memberships, hierarchy_id, ':') &&
       std::getline(memberships, controllers, ':') && std::getline(memberships, group_path);) {
    const std::filesystem::path mount_point = root_directory / "sys/fs/cgroup" / controllers;
    for (std::filesystem::path group = group_path;; group = group.parent_path()) {
      directories.push_back(mount_point / group.relative_path());
      if (!group.has_relative_path()) break;
    }
  }
  return directories;
}

}  // namespace

uint64_t get_memory_limit_bytes(const std::filesystem::path& root_directory) {
  uint64_t limit_bytes = ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE);
  for (const std::filesystem::path& directory : list_control_groups(root_directory)) {
    for (const char* file_name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      // Without a limit, the file is absent or contains "max".
      std::ifstream file(directory / file_name);
      if (uint64_t bytes = 0; file >> bytes) limit_bytes = std::min(limit_bytes, bytes);
    }
  }
  return limit_bytes;
}

int get_usable_core_count(const std::filesystem::path& root_directory) {
  cpu_set_t cores;
  int64_t core_count =
      ::sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : ::get_nprocs();
  for (const std::filesystem::path& directory : list_control_groups(root_directory)) {
    // Without a limit, the quota is "max" in version 2, and -1 in version 1.
    int64_t quota_us = 0;
    int64_t period_us = 0;
    std::ifstream(directory / "cpu.max") >> quota_us >> period_us;
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota_us;
    std::ifstream(directory / "cpu.cfs_period_us") >> period_us;
    if (quota_us > 0 && period_us > 0) {
      core_count = std::min(core_count, (quota_us - 1) / period_us + 1);
    }
  }
  return static_cast<int>(core_count);
}

}  // namespace quorumfs
