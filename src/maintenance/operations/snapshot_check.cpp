#include "maintenance/operations/snapshot_check.h"

#include <absl/strings/escaping.h>
#include <sys/stat.h>

#include <bitset>

#include "client/snapshots/snapshot_comparer.h"
#include "io/runtime/concurrent_loop.h"
#include "maintenance/partition_calls.h"

namespace quorumfs {
namespace {

// By the index of a snapshot.
using SnapshotMask = std::bitset<kMaxSnapshotCount>;
using Snapshots = std::vector<proto::SnapshotRecord>;

constexpr size_t kConcurrentDirectoryCount = 16;
// Exceeds the time until a snapshot that a recovery has lost is listed as damaged.
constexpr Duration kRetryTimeout = 60s;
constexpr Duration kRetryDelay = 250ms;
constexpr int kMinAttemptCount = 8;

class SnapshotCheck {
 public:
  // `snapshots` is sorted by id.
  SnapshotCheck(GroupClient& group_client, VolumeId volume_id, const Snapshots& snapshots,
                ConsistencyReport& report)
      : comparer_(group_client,
                  {volume_id, snapshots.front().snapshot_id(), snapshots.back().snapshot_id()}),
        volume_id_(volume_id),
        snapshots_(snapshots),
        report_(report) {}

  Task<Result<void>> walk_snapshots() {
    Entries root;
    root.emplace(get_volume_root_id(volume_id_), Entry{".", S_IFDIR, get_mask(0, UINT64_MAX)});
    QFS_CO_RETURN_IF_ERROR(co_await check_entries(std::move(root)));
    while (!next_level_.empty()) {
      const auto level = std::exchange(next_level_, {});
      QFS_CO_RETURN_IF_ERROR(co_await run_until_error(
          level.size(), kConcurrentDirectoryCount,
          [&](size_t index) { return check_directory(level[index].first, level[index].second); }));
    }
    co_return {};
  }

 private:
  struct Entry {
    std::string path;
    uint32_t file_type = 0;
    SnapshotMask mask;
  };
  using Entries = std::multimap<InodeId, Entry>;

  SnapshotMask get_mask(SnapshotId birth_id, SnapshotId death_id) const {
    const auto get_later_snapshots = [&](SnapshotId snapshot_id) {
      const auto next = std::ranges::upper_bound(snapshots_, snapshot_id, {},
                                                 &proto::SnapshotRecord::snapshot_id);
      return ~SnapshotMask() << (next - snapshots_.begin());
    };
    return get_later_snapshots(birth_id) & ~get_later_snapshots(death_id);
  }

  // Names the oldest snapshot of `mask`, if it has any.
  void report_problem(const char* kind, SnapshotMask mask, InodeId inode_id, const Entry& entry,
                      std::string_view problem) {
    if (mask.none()) return;
    size_t index = 0;
    while (!mask[index]) ++index;
    report_.add_problem(
        kind, fmt::format("{} {}", inode_id, snapshots_[index].snapshot_id()),
        fmt::format(R"({} (inode {}) in snapshot "{}" of volume_id={}: {})",
                    absl::CHexEscape(entry.path), inode_id,
                    absl::CHexEscape(snapshots_[index].name()), volume_id_, problem));
  }

  void check_entry(const proto::InodeComparison& inode, Entry entry) {
    SnapshotMask inode_mask;
    for (const proto::InodeLifetime& lifetime : inode.lifetimes()) {
      if (lifetime.file_type() == entry.file_type)
        inode_mask |= get_mask(lifetime.birth_id(), lifetime.death_id());
    }
    report_problem("dangling_snapshot_entry", entry.mask & ~inode_mask, inode.inode_id(), entry,
                   "the snapshot has no inode of the entry's id and type");
    if (!S_ISDIR(entry.file_type)) return;
    SnapshotMask& visited_mask = visited_masks_[inode.inode_id()];
    report_problem("duplicate_snapshot_directory", entry.mask & visited_mask, inode.inode_id(),
                   entry, "another entry names the same directory");
    entry.mask &= ~visited_mask;
    visited_mask |= entry.mask;
    if (entry.mask.any()) next_level_.emplace_back(inode.inode_id(), std::move(entry));
  }

  Task<Result<void>> check_entries(Entries entries) {
    std::vector<InodeId> inode_ids;
    for (const auto& [inode_id, entry] : entries) {
      if (inode_ids.empty() || inode_ids.back() != inode_id) inode_ids.push_back(inode_id);
    }
    co_return co_await comparer_.visit_inodes(
        inode_ids, /*lists_lifetimes=*/true, [&](const proto::InodeComparison& inode) {
          const auto [begin, end] = entries.equal_range(inode.inode_id());
          for (auto entry = begin; entry != end; ++entry)
            check_entry(inode, std::move(entry->second));
        });
  }

  Task<Result<void>> check_directory(InodeId directory_id, const Entry& directory) {
    proto::EntryVersionQuery query;
    query.set_directory_id(directory_id);
    query.set_lists_all(true);
    return comparer_.visit_entry_versions(query, [&](const proto::CompareSnapshotsResponse& page) {
      Entries entries;
      for (const proto::EntryVersion& version : page.entries()) {
        const proto::DirectoryEntry& entry = version.entry();
        const SnapshotMask mask = directory.mask & get_mask(entry.birth_id(), version.death_id());
        if (mask.none() || entry.is_volume_root()) continue;
        entries.emplace(entry.inode_id(),
                        Entry{directory.path + '/' + entry.name(), entry.file_type(), mask});
      }
      return check_entries(std::move(entries));
    });
  }

  const SnapshotComparer comparer_;
  const VolumeId volume_id_;
  const Snapshots& snapshots_;
  ConsistencyReport& report_;
  // Of directories.
  std::map<InodeId, SnapshotMask> visited_masks_;
  std::vector<std::pair<InodeId, Entry>> next_level_;
};

}  // namespace

// The deletion of another snapshot than the oldest or the newest can cause false problems. They
// name that snapshot, so the next pass does not confirm them.
Task<Result<void>> check_snapshot_namespaces(GroupClient& group_client, VolumeId volume_id,
                                             ConsistencyReport& report) {
  proto::ListSnapshotsRequest request;
  request.set_volume_id(volume_id);
  Runtime& runtime = Runtime::get_current();
  const Deadline deadline = runtime.get_time() + kRetryTimeout;
  for (int attempt_count = 1;; ++attempt_count) {
    QFS_CO_ASSIGN_OR_RETURN(
        const proto::SnapshotList list,
        co_await query_partition(group_client, kCatalogPartitionId, kListSnapshots, request));
    Snapshots snapshots;
    for (const proto::SnapshotRecord& record : list.snapshots()) {
      if (!record.is_damaged() && snapshots.size() < kMaxSnapshotCount) snapshots.push_back(record);
    }
    if (snapshots.empty()) co_return {};
    std::ranges::sort(snapshots, {}, &proto::SnapshotRecord::snapshot_id);
    const Result<void> result =
        co_await SnapshotCheck(group_client, volume_id, snapshots, report).walk_snapshots();
    if (result) report.snapshot_count += snapshots.size();
    if (!has_error(result, ErrorCode::kFileGone)) co_return result;
    if (attempt_count >= kMinAttemptCount && runtime.get_time() >= deadline) {
      report.add_problem("unreadable_snapshot", std::to_string(volume_id),
                         fmt::format("the snapshots of volume_id={} are not checked: {}", volume_id,
                                     result.error().message));
      co_return {};
    }
    co_await runtime.sleep_for(kRetryDelay);
  }
}

}  // namespace quorumfs
