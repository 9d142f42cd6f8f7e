#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <string>

namespace quorumfs {

// The mounts of one file system and those on it, in all mount namespaces that have a process.
struct RelatedMounts {
  // It takes a few microseconds per process, and accesses no mount. `roots` also gets the mounts of
  // the other namespaces, where the kernel lists those.
  static RelatedMounts read_from_kernel(dev_t device_number);
  // Only the mounts that are visible to the thread.
  static RelatedMounts read_from_thread(dev_t device_number, pid_t thread_id);

  // MountTableEntry::root of each mount of the file system, by mount id.
  std::map<int, std::string> roots;
  // Where those are attached: the parent mount's device number, and the mount point. The copy of a
  // mount in a new namespace has the same location.
  std::set<std::pair<dev_t, std::string>> locations;
  // The paths within the file system that are mount points.
  std::set<std::string> covered_paths;
};

}  // namespace quorumfs
