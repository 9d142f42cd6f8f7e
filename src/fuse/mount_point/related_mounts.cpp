#include "fuse/mount_point/related_mounts.h"

#include <absl/strings/ascii.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <filesystem>

#include "mount_table/mount_table.h"
#include "mount_table/namespace_mounts.h"

namespace quorumfs {
namespace {

// Returns "" after an error. std::filesystem::read_symlink() would resolve the path twice.
std::string read_link(const std::filesystem::path& path) {
  std::array<char, PATH_MAX> target;
  const ssize_t length = readlink(path.c_str(), target.data(), target.size());
  return {target.data(), static_cast<size_t>(std::max<ssize_t>(length, 0))};
}

void add_table(const std::vector<MountTableEntry>& table, dev_t device_number,
               RelatedMounts& mounts) {
  std::map<int, MountTableEntry> entries_by_id;
  for (const MountTableEntry& entry : table) entries_by_id[entry.mount_id] = entry;
  for (const MountTableEntry& entry : table) {
    const MountTableEntry& parent = entries_by_id[entry.parent_mount_id];
    if (entry.device_number == device_number) {
      mounts.roots[entry.mount_id] = entry.root;
      mounts.locations.emplace(parent.device_number, entry.mount_point);
    }
    if (parent.device_number == device_number && entry.mount_point.starts_with(parent.mount_point))
      mounts.covered_paths.insert(parent.root + "/" +
                                  entry.mount_point.substr(parent.mount_point.size()));
  }
}

}  // namespace

RelatedMounts RelatedMounts::read_from_kernel(dev_t device_number) {
  RelatedMounts mounts;
  // A process sees only the mounts below its root directory.
  std::set<std::pair<std::string, std::string>> known_views;
  std::error_code error;
  for (std::filesystem::directory_iterator process("/proc", error), end; process != end;
       process.increment(error)) {
    const std::filesystem::path& path = process->path();
    if (!absl::ascii_isdigit(path.filename().native().front())) continue;
    // A process with the root "/" has shown the whole namespace.
    std::pair<std::string, std::string> view{read_link(path / "ns/mnt"), "/"};
    if (view.first.empty() || known_views.contains(view)) continue;
    view.second = read_link(path / "root");
    if (known_views.contains(view)) continue;
    const std::vector<MountTableEntry> table = read_mount_table(path / "mountinfo");
    if (!table.empty()) known_views.insert(view);
    add_table(table, device_number, mounts);
  }
  std::set<std::string> complete_namespaces;
  for (const auto& [mount_namespace, root] : known_views) {
    if (root == "/") complete_namespaces.insert(mount_namespace);
  }
  mounts.roots.merge(list_roots_in_other_namespaces(device_number, complete_namespaces));
  return mounts;
}

RelatedMounts RelatedMounts::read_from_thread(dev_t device_number, pid_t thread_id) {
  RelatedMounts mounts;
  add_table(read_mount_table("/proc/" + std::to_string(thread_id) + "/mountinfo"), device_number,
            mounts);
  return mounts;
}

}  // namespace quorumfs
