#include "fuse/caller/process_ancestry.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <vector>

#include "fuse/caller/thread_files.h"

namespace quorumfs {
namespace {

// Returns the thread's process, followed by its ancestors in the session. Empty after an error.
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
// /proc does not show whether a process is a subreaper.
TimePoint read_orphan_start_time(const std::vector<pid_t>& ancestry, pid_t session_id) {
  const auto init = std::find_if(ancestry.begin() + 1, ancestry.end(), is_namespace_init);
  const pid_t process_id = *std::prev(init);
  return process_id == session_id ? TimePoint() : read_start_time(process_id);
}

// Erases the inodes that the process has open, in any file system. Returns false after an error.
bool erase_open_inodes(pid_t process_id, std::set<InodeId>& inode_ids) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fdinfo", process_id), error);
       !error && entry != end(entry) && !inode_ids.empty(); entry.increment(error)) {
    const uint32_t descriptor = std::stoul(entry->path().filename());
    const InodeId inode_id = read_descriptor_state(process_id, descriptor).inode_id;
    // A descriptor that was closed after the listing is no error.
    if (inode_id == 0 && (std::filesystem::exists(entry->path(), error) || error)) return false;
    inode_ids.erase(inode_id);
  }
  return !error;
}

}  // namespace

std::set<InodeId> list_unrelated_inodes(pid_t thread_id, pid_t session_id,
                                        const std::map<InodeId, LockHolders>& holders_by_inode) {
  const std::vector<pid_t> ancestry = read_ancestry(thread_id, session_id);
  if (ancestry.empty()) return {};
  // An orphan that is younger than a lock may have been started under it.
  const TimePoint orphan_start_time = read_orphan_start_time(ancestry, session_id);
  std::set<InodeId> inode_ids;
  for (const auto& [inode_id, holders] : holders_by_inode) {
    const auto is_holder = [&](pid_t process_id) {
      return holders.process_ids.contains(process_id);
    };
    if (orphan_start_time < holders.request_time && std::ranges::none_of(ancestry, is_holder))
      inode_ids.insert(inode_id);
  }
  for (const pid_t process_id : ancestry) {
    if (!erase_open_inodes(process_id, inode_ids)) return {};
  }
  return inode_ids;
}

}  // namespace quorumfs
