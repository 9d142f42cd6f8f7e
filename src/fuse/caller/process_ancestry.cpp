#include "fuse/caller/process_ancestry.h"

#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <vector>

#include "fuse/caller/thread_files.h"

namespace quorumfs {
namespace {

// A marked limit is kMarkBase + 2 * Mark::process_id + Mark::was_adopted. It is no real limit for a
// program that heeds it.
constexpr rlim_t kMarkBase = rlim_t{1} << 62;

struct Mark {
  // The nearest marked process among those from which the limit was inherited, or 0.
  pid_t process_id = 0;
  // That process had lost its parent when it was marked.
  bool was_adopted = false;
};

Mark read_mark(pid_t process_id) {
  // Unlike prlimit(2), this file needs no permission.
  const rlim_t limit = parse_field(read_thread_file(process_id, "limits"), "Max file locks");
  if (limit < kMarkBase || limit - kMarkBase > UINT32_MAX) return {};
  return {static_cast<pid_t>((limit - kMarkBase) / 2), limit % 2 != 0};
}

// A process that is older than the mark of its parent can seem to be adopted too.
bool is_adopted(pid_t process_id, pid_t parent_id) {
  const Mark mark = read_mark(process_id);
  if (mark.process_id == process_id) return mark.was_adopted;
  return mark.process_id != 0 && mark.process_id != read_mark(parent_id).process_id;
}

// Returns an upper bound of the process's start time.
TimePoint read_start_time(pid_t process_id) {
  constexpr int kStartTimeField = 22;
  const auto tick_count = static_cast<int64_t>(read_stat_field(process_id, kStartTimeField));
  if (tick_count == 0) return TimePoint::max();
  return TimePoint(Duration(1s) / ::sysconf(_SC_CLK_TCK) * (tick_count + 1));
}

// The last field of NSpid is the id in the process's own PID namespace.
bool is_namespace_init(pid_t process_id) {
  return read_thread_file(process_id, "status").find("\t1\nNSpgid:") != std::string::npos;
}

// Returns the start time of the youngest process that may have lost its parent, or TimePoint().
TimePoint read_orphan_start_time(const std::vector<pid_t>& ancestry, pid_t session_id) {
  const auto orphan = std::ranges::adjacent_find(ancestry, [](pid_t child_id, pid_t parent_id) {
    return is_namespace_init(parent_id) || is_adopted(child_id, parent_id);
  });
  const pid_t process_id = orphan != ancestry.end() ? *orphan : ancestry.back();
  return process_id == session_id ? TimePoint() : read_start_time(process_id);
}

// It sends no request, so it works for a mount that is paused or dead.
bool is_on_device(pid_t process_id, uint32_t descriptor, dev_t device_number) {
  struct statx status{};
  return statx(AT_FDCWD, fmt::format("/proc/{}/fd/{}", process_id, descriptor).c_str(),
               AT_STATX_DONT_SYNC, 0, &status) == 0 &&
         makedev(status.stx_dev_major, status.stx_dev_minor) == device_number;
}

// Erases the inodes that the process has open. Returns false after an error.
bool erase_open_inodes(pid_t process_id, std::optional<dev_t> device_number,
                       std::set<InodeId>& inode_ids) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fdinfo", process_id), error);
       !error && entry != end(entry) && !inode_ids.empty(); entry.increment(error)) {
    const uint32_t descriptor = std::stoul(entry->path().filename());
    const InodeId inode_id = read_descriptor_state(process_id, descriptor).inode_id;
    // A descriptor that was closed after the listing is no error.
    if (inode_id == 0 && (std::filesystem::exists(entry->path(), error) || error)) return false;
    if (inode_ids.contains(inode_id) &&
        (!device_number || is_on_device(process_id, descriptor, *device_number))) {
      inode_ids.erase(inode_id);
    }
  }
  return !error;
}

}  // namespace

std::vector<pid_t> read_ancestry(pid_t thread_id, pid_t session_id) {
  std::vector<pid_t> process_ids;
  while (true) {
    const std::string status = read_thread_file(thread_id, "status");
    if (status.empty()) return {};
    if (::getsid(thread_id) != session_id) return process_ids;
    process_ids.push_back(static_cast<pid_t>(parse_field(status, "\nTgid:")));
    thread_id = static_cast<pid_t>(parse_field(status, "\nPPid:"));
    if (process_ids.back() == session_id || thread_id == 0) return process_ids;
  }
}

std::set<InodeId> list_unrelated_inodes(pid_t thread_id, pid_t session_id,
                                        const std::map<InodeId, LockHolders>& holders_by_inode) {
  const auto distances =
      list_related_inodes(thread_id, session_id, holders_by_inode, {}, /*is_mount_running=*/true);
  std::set<InodeId> inode_ids;
  for (const auto& [inode_id, holders] : holders_by_inode) {
    if (!distances.contains(inode_id)) inode_ids.insert(inode_id);
  }
  return inode_ids;
}

std::map<InodeId, size_t> list_related_inodes(
    pid_t thread_id, pid_t session_id, const std::map<InodeId, LockHolders>& holders_by_inode,
    std::optional<dev_t> device_number, bool is_mount_running) {
  const std::vector<pid_t> ancestry = read_ancestry(thread_id, session_id);
  bool is_inspected = !ancestry.empty();
  std::map<InodeId, size_t> distances;
  std::set<InodeId> inode_ids;
  for (const auto& [inode_id, holders] : holders_by_inode) inode_ids.insert(inode_id);
  for (size_t distance = 0; distance < ancestry.size() && !inode_ids.empty(); ++distance) {
    const pid_t process_id = ancestry[distance];
    const bool is_readable = erase_open_inodes(process_id, device_number, inode_ids);
    std::erase_if(inode_ids, [&](InodeId inode_id) {
      return (is_mount_running || !is_readable) &&
             holders_by_inode.at(inode_id).process_ids.contains(process_id);
    });
    // A library often cannot inspect its dispatcher, which has a mark if it has opened a lock.
    is_inspected &=
        is_readable || (device_number && read_mark(process_id).process_id != process_id);
    for (const auto& [inode_id, holders] : holders_by_inode) {
      if (!inode_ids.contains(inode_id)) distances.try_emplace(inode_id, distance);
    }
  }
  if (!is_mount_running || inode_ids.empty()) return distances;
  // An orphan that is younger than a lock may have been started under it.
  const TimePoint orphan_start_time =
      is_inspected ? read_orphan_start_time(ancestry, session_id) : TimePoint::max();
  for (const InodeId inode_id : inode_ids) {
    if (orphan_start_time >= holders_by_inode.at(inode_id).request_time)
      distances[inode_id] = SIZE_MAX;
  }
  return distances;
}

void mark_descendants(pid_t thread_id) {
  const std::string status = read_thread_file(thread_id, "status");
  const auto process_id = static_cast<pid_t>(parse_field(status, "\nTgid:"));
  rlimit limit{};
  if (process_id == 0 || prlimit(process_id, RLIMIT_LOCKS, nullptr, &limit) != 0) return;
  const rlim_t mark = kMarkBase + 2 * static_cast<rlim_t>(process_id);
  if (limit.rlim_cur / 2 == mark / 2) return;
  const auto parent_id = static_cast<pid_t>(parse_field(status, "\nPPid:"));
  limit.rlim_cur = mark + (is_adopted(process_id, parent_id) ? 1 : 0);
  prlimit(process_id, RLIMIT_LOCKS, &limit, nullptr);
}

}  // namespace quorumfs
