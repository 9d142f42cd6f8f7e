#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

namespace quorumfs {

struct MountTableEntry {
  bool is_quorumfs() const {
    return file_system_type == "fuse.quorumfs" || file_system_type == "fuseblk.quorumfs";
  }

  std::string mount_point;
  std::string file_system_type;
  // 0 in an fstab.
  dev_t device_number = 0;
  bool is_read_only = false;
  int mount_id = 0;
  int parent_mount_id = 0;
  // The mounted file or directory, as a path within its file system.
  std::string root;
};

// Parses a mountinfo or fstab file without accessing its mount points. The result is empty if the
// file cannot be read.
std::vector<MountTableEntry> read_mount_table(const std::string& path = "/proc/self/mountinfo");

}  // namespace quorumfs
