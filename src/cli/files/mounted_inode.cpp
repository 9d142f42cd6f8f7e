#include "cli/files/mounted_inode.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include "common/inode_numbers.h"
#include "io/process/descriptor.h"
#include "mount_table/mount_table.h"

namespace quorumfs {

bool is_same_time(const timespec& time, int64_t time_ns) {
  return __int128_t{time.tv_sec} * std::nano::den + time.tv_nsec == time_ns;
}

// A mount shows the cluster's inode numbers. The access time, which reads do not change, separates
// equal numbers of other FUSE file systems. It is 0 for the root of every cluster.
bool is_mounted_inode(const std::string& local_path, const FileAttributes& inode, int flags) {
  const Result<Descriptor> entry = Descriptor::open_path(local_path, O_PATH | flags);
  struct stat status{};
  struct statfs file_system{};
  return entry && fstat(entry->get_number(), &status) == 0 &&
         status.st_ino == make_inode_number(inode.handle) &&
         is_same_time(status.st_atim, inode.atime_ns) &&
         (status.st_ino != kRootInodeId || is_same_time(status.st_ctim, inode.ctime_ns)) &&
         fstatfs(entry->get_number(), &file_system) == 0 && file_system.f_type == FUSE_SUPER_MAGIC;
}

std::string strip_mount_point(const std::string& path, const FileAttributes& root) {
  for (const MountTableEntry& mount : read_mount_table()) {
    if (mount.is_quorumfs() && (path + "/").starts_with(mount.mount_point + "/") &&
        is_mounted_inode(mount.mount_point, root)) {
      return path == mount.mount_point ? "/" : path.substr(mount.mount_point.size());
    }
  }
  return path;
}

}  // namespace quorumfs
