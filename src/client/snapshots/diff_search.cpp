// Only entries show that an inode was created, moved or deleted: its own part of a transaction can
// be in a later snapshot than its entries. That part is never in an earlier one, and it is complete
// before the next round. So the new version of an inode names the directory of each link that both
// snapshots have, and the other links are in changed directories.
#include "client/snapshots/diff_search.h"

#include <absl/strings/escaping.h>

#include "client/snapshots/snapshots.h"
#include "client/volumes/partition_count.h"
#include "io/runtime/concurrent_loop.h"

namespace quorumfs {
namespace {

using Page = proto::CompareSnapshotsResponse;

constexpr size_t kQueryConcurrency = 64;
// A search for more inodes in one directory lists all of its entries.
constexpr size_t kMaxSearchedInodeCount = 4096;

class DiffSearch {
 public:
  DiffSearch(Client& client, SnapshotPair snapshots)
      : client_(client),
        comparer_(client.get_group_client(), snapshots),
        root_id_(get_volume_root_id(snapshots.volume_id)),
        diff_{snapshots} {}

  Task<Result<SnapshotDiff>> compute_diff() {
    QFS_CO_RETURN_IF_ERROR(co_await find_changed_inodes());
    // Each iteration goes one level up from the changes, and one level down into new directories.
    while (!pending_ids_.empty()) {
      QFS_CO_RETURN_IF_ERROR(co_await comparer_.visit_inodes(
          std::exchange(pending_ids_, {}), /*lists_lifetimes=*/false,
          std::bind_front(&DiffSearch::plan_searches, this)));
      QFS_CO_RETURN_IF_ERROR(co_await search_directories());
      if (pending_ids_.empty()) QFS_CO_RETURN_IF_ERROR(co_await search_volume());
    }
    QFS_CO_RETURN_IF_ERROR(co_await compare_extents());
    for (const DiffSide side : {kOldSide, kNewSide}) erase_unreachable_links(side);
    co_return std::move(diff_);
  }

 private:
  DiffInode& add_inode(InodeId inode_id) {
    const auto [entry, is_new] = diff_.inodes.try_emplace(inode_id);
    if (is_new) pending_ids_.push_back(inode_id);
    return entry->second;
  }

  void add_link(InodeId directory_id, const proto::EntryVersion& version) {
    add_inode(directory_id);
    DiffInode& inode = add_inode(version.entry().inode_id());
    inode.file_type = version.entry().file_type();
    inode.is_nested_volume = version.entry().is_volume_root();
    const DiffLink link{directory_id, version.entry().name()};
    if (is_in_snapshot(version, diff_.snapshots.old_id)) inode.links[kOldSide].insert(link);
    if (is_in_snapshot(version, diff_.snapshots.new_id)) inode.links[kNewSide].insert(link);
  }

  Task<Result<void>> find_changed_inodes() {
    const auto add_page = [&](const Page& page) -> Task<Result<void>> {
      for (const InodeId inode_id : page.changed_inode_ids()) {
        add_inode(inode_id);
        indexed_ids_.insert(inode_id);
      }
      co_return {};
    };
    QFS_CO_ASSIGN_OR_RETURN(const uint32_t partition_count,
                            co_await fetch_partition_count(client_, diff_.snapshots.volume_id));
    co_return co_await run_until_error(
        partition_count, kQueryConcurrency, [&](PartitionId partition_id) {
          return comparer_.visit_changed_inodes(partition_id, add_page);
        });
  }

  void plan_searches(const proto::InodeComparison& comparison) {
    const InodeId inode_id = comparison.inode_id();
    const bool is_in_both = comparison.is_in_old() && comparison.is_in_new();
    const bool is_indexed = indexed_ids_.erase(inode_id) > 0;
    if (S_ISDIR(comparison.file_type()) && (is_indexed || !is_in_both))
      searched_ids_by_directory_.try_emplace(inode_id);
    if (!is_in_both) return;
    DiffInode& inode = diff_.inodes.at(inode_id);
    inode.file_type = comparison.file_type();
    inode.is_changed = comparison.difference() == proto::InodeComparison::ATTRIBUTES;
    if (comparison.difference() == proto::InodeComparison::EXTENTS)
      remapped_ids_.push_back(inode_id);
    if (inode_id == root_id_) return;
    for (const InodeId directory_id : comparison.directory_ids())
      searched_ids_by_directory_[directory_id].insert(inode_id);
    const bool names_all_directories =
        std::cmp_greater_equal(comparison.directory_ids_size(), comparison.link_count());
    expected_link_counts_[inode_id] = names_all_directories ? comparison.link_count() : SIZE_MAX;
  }

  Task<Result<void>> search_directories() {
    co_return co_await run_until_error(
        searched_ids_by_directory_.size(), kQueryConcurrency, [&](size_t) {
          auto search = searched_ids_by_directory_.extract(searched_ids_by_directory_.begin());
          return search_directory(search.key(), std::move(search.mapped()));
        });
  }

  // Adds the links that differ, and those of `inode_ids`.
  Task<Result<void>> search_directory(InodeId directory_id, std::set<InodeId> inode_ids) {
    proto::EntryVersionQuery query;
    query.set_directory_id(directory_id);
    query.set_lists_all(inode_ids.size() > kMaxSearchedInodeCount);
    if (!query.lists_all()) query.mutable_inode_ids()->Add(inode_ids.begin(), inode_ids.end());
    co_return co_await comparer_.visit_entry_versions(
        query, [&](const Page& page) -> Task<Result<void>> {
          for (const proto::EntryVersion& version : page.entries()) {
            const bool is_in_old = is_in_snapshot(version, diff_.snapshots.old_id);
            if (is_in_old != is_in_snapshot(version, diff_.snapshots.new_id) ||
                (is_in_old && inode_ids.contains(version.entry().inode_id()))) {
              add_link(directory_id, version);
            }
          }
          co_return {};
        });
  }

  // Walks the new snapshot, if the directories that an inode names may lack some of its links.
  Task<Result<void>> search_volume() {
    std::set<InodeId> inode_ids;
    for (const auto& [inode_id, link_count] : std::exchange(expected_link_counts_, {})) {
      const DiffInode& inode = diff_.inodes.at(inode_id);
      if (inode.links[kNewSide].size() + inode.list_exclusive_links(kOldSide).size() < link_count)
        inode_ids.insert(inode_id);
    }
    if (inode_ids.empty()) co_return {};
    client_.get_runtime()
        .get_metrics()
        .get_counter("client_snapshot_walks_total",
                     "Comparisons of snapshots that had to list every directory of the volume")
        .Increment();
    std::set<InodeId> visited_ids{root_id_};
    std::vector<InodeId> next_level{root_id_};
    const auto list_directory = [&](InodeId directory_id) -> Task<Result<void>> {
      proto::EntryVersionQuery query;
      query.set_directory_id(directory_id);
      query.set_lists_all(true);
      co_return co_await comparer_.visit_entry_versions(
          query, [&](const Page& page) -> Task<Result<void>> {
            for (const proto::EntryVersion& version : page.entries()) {
              const proto::DirectoryEntry& entry = version.entry();
              if (!is_in_snapshot(version, diff_.snapshots.new_id)) continue;
              if (inode_ids.contains(entry.inode_id())) add_link(directory_id, version);
              if (S_ISDIR(entry.file_type()) && visited_ids.insert(entry.inode_id()).second)
                next_level.push_back(entry.inode_id());
            }
            co_return {};
          });
    };
    while (!next_level.empty()) {
      const std::vector<InodeId> level = std::exchange(next_level, {});
      QFS_CO_RETURN_IF_ERROR(
          co_await run_until_error(level.size(), kQueryConcurrency,
                                   [&](size_t index) { return list_directory(level[index]); }));
    }
    co_return {};
  }

  Task<Result<void>> compare_extents() {
    // An inode without a link is not preserved, so it can disappear from a snapshot.
    std::erase_if(remapped_ids_, [&](InodeId inode_id) {
      return std::ranges::any_of(diff_.inodes.at(inode_id).links, &std::set<DiffLink>::empty);
    });
    co_return co_await run_until_error(
        remapped_ids_.size(), kQueryConcurrency, [&](size_t index) -> Task<Result<void>> {
          QFS_CO_ASSIGN_OR_RETURN(
              const ContentsDiff contents,
              co_await compare_contents(client_, diff_.snapshots, remapped_ids_[index]));
          diff_.inodes.at(remapped_ids_[index]).is_changed =
              !contents.written_ranges.empty() || !contents.cleared_ranges.empty();
          co_return {};
        });
  }

  // A recovery can leave a directory without an entry, or in a cycle.
  void erase_unreachable_links(DiffSide side) {
    std::multimap<InodeId, InodeId> subdirectory_ids;
    for (const auto& [inode_id, inode] : diff_.inodes) {
      if (S_ISDIR(inode.file_type) && !inode.links[side].empty())
        subdirectory_ids.emplace(inode.links[side].begin()->directory_id, inode_id);
    }
    std::set<InodeId> reachable_ids;
    for (std::vector<InodeId> stack{root_id_}; !stack.empty();) {
      const InodeId directory_id = stack.back();
      stack.pop_back();
      if (!reachable_ids.insert(directory_id).second) continue;
      const auto [begin, end] = subdirectory_ids.equal_range(directory_id);
      for (auto entry = begin; entry != end; ++entry) stack.push_back(entry->second);
    }
    for (auto& [inode_id, inode] : diff_.inodes) {
      std::erase_if(inode.links[side], [&](const DiffLink& link) {
        return !reachable_ids.contains(link.directory_id);
      });
    }
  }

  Client& client_;
  const SnapshotComparer comparer_;
  const InodeId root_id_;
  SnapshotDiff diff_;
  // The inodes of `diff_` that have not been compared, and those of them that the index has named.
  std::vector<InodeId> pending_ids_;
  std::set<InodeId> indexed_ids_;
  std::map<InodeId, std::set<InodeId>> searched_ids_by_directory_;
  std::map<InodeId, size_t> expected_link_counts_;
  // Files with equal attributes and other extents.
  std::vector<InodeId> remapped_ids_;
};

}  // namespace

Task<Result<SnapshotDiff>> compare_snapshots(Client& client, SnapshotPair snapshots) {
  co_return co_await DiffSearch(client, snapshots).compute_diff();
}

Task<Result<std::vector<PathChange>>> list_snapshot_changes(Client& client, VolumeId volume_id,
                                                            std::string old_name,
                                                            std::string new_name) {
  SnapshotPair snapshots{volume_id};
  QFS_CO_ASSIGN_OR_RETURN(snapshots.old_id,
                          co_await find_intact_snapshot(client, volume_id, old_name));
  QFS_CO_ASSIGN_OR_RETURN(snapshots.new_id,
                          co_await find_intact_snapshot(client, volume_id, new_name));
  if (snapshots.old_id >= snapshots.new_id) {
    co_return make_error(ErrorCode::kInvalidArgument, R"(snapshot "{}" does not precede "{}")",
                         absl::CHexEscape(old_name), absl::CHexEscape(new_name));
  }
  QFS_CO_ASSIGN_OR_RETURN(const SnapshotDiff diff, co_await compare_snapshots(client, snapshots));
  co_return diff.list_changes();
}

}  // namespace quorumfs
