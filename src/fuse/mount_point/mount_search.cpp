#include "fuse/mount_point/mount_search.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <filesystem>
#include <vector>

#include "common/ids.h"
#include "mount_table/mount_table.h"

namespace quorumfs {
namespace {

// Appends the mount points that the process in `process_path` sees. Writable ones are first,
// because a refresh creates a file.
void append_mount_points(dev_t device_number, const std::string& process_path,
                         std::vector<std::string>& paths) {
  std::set<std::pair<bool, std::string>> mount_points;
  for (const MountTableEntry& entry : read_mount_table(process_path + "/mountinfo")) {
    if (entry.device_number == device_number)
      mount_points.emplace(entry.is_read_only, entry.mount_point);
  }
  for (const auto& [is_read_only, path] : mount_points)
    paths.push_back(fmt::format("{}/root{}", process_path, path));
}

std::vector<std::string> list_candidate_paths(dev_t device_number,
                                              const std::set<pid_t>& thread_ids) {
  std::vector<std::string> paths;
  append_mount_points(device_number, "/proc/self", paths);
  for (const pid_t thread_id : thread_ids) {
    const std::string process_path = fmt::format("/proc/{}", thread_id);
    append_mount_points(device_number, process_path, paths);
    paths.push_back(process_path + "/cwd");
    paths.push_back(process_path + "/root");
    std::error_code error;
    for (std::filesystem::directory_iterator entry(process_path + "/fd", error), end; entry != end;
         entry.increment(error)) {
      paths.push_back(entry->path());
    }
  }
  return paths;
}

Result<Descriptor> open_topmost_ancestor(const MountIdentity& mount, Descriptor directory,
                                         InodeId child_id) {
  struct statx status{};
  if (statx(directory.get_number(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) !=
          0 ||
      makedev(status.stx_dev_major, status.stx_dev_minor) != mount.device_number ||
      status.stx_ino == child_id) {
    return make_error(ErrorCode::kNotSupported, "the root is not an ancestor of the directory");
  }
  if (status.stx_ino == mount.root_inode_id) return directory;
  return open_topmost_ancestor(
      mount, Descriptor(openat(directory.get_number(), "..", O_PATH | O_CLOEXEC)), status.stx_ino);
}

Result<Descriptor> search_mount(const MountIdentity& mount, const std::set<pid_t>& thread_ids,
                                bool needs_root) {
  const auto open_candidate = [&](const std::string& path) -> Result<Descriptor> {
    Result<Descriptor> directory = MountIdentity{path, mount.device_number}.open_root();
    if (!directory || !needs_root) return directory;
    return open_topmost_ancestor(mount, std::move(*directory), 0);
  };
  Result<Descriptor> first_result = open_candidate(mount.path);
  if (first_result) return first_result;
  for (const std::string& path : list_candidate_paths(mount.device_number, thread_ids)) {
    if (Result<Descriptor> directory = open_candidate(path)) return directory;
  }
  return first_result;
}

}  // namespace

Result<Descriptor> find_mount_directory(const MountIdentity& mount,
                                        const std::set<pid_t>& thread_ids) {
  return search_mount(mount, thread_ids, false);
}

Result<Descriptor> find_mount_root(const MountIdentity& mount, const std::set<pid_t>& thread_ids) {
  return search_mount(mount, thread_ids, true);
}

}  // namespace quorumfs
