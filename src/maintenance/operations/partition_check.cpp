#include "maintenance/operations/partition_check.h"

#include <absl/container/btree_map.h>
#include <sys/stat.h>

#include "io/runtime/concurrent_loop.h"
#include "io/runtime/run_all_to_completion.h"
#include "maintenance/operations/volume_check.h"
#include "maintenance/partition_calls.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {

namespace {

// Any replica answers a scan, so concurrent requests use several nodes.
constexpr size_t kInodeRangeCount = 64;
constexpr size_t kConcurrentRangeCount = 6;
constexpr size_t kConcurrentDirectoryCount = 16;

class PartitionCheck {
 public:
  PartitionCheck(GroupClient& group_client, PartitionId partition_id, const CheckSuspects& suspects,
                 std::atomic<uint64_t>& scanned_inode_count)
      : group_client_(group_client),
        partition_id_(partition_id),
        suspects_(suspects),
        scanned_inode_count_(scanned_inode_count),
        extents_(group_client, partition_id, suspects.unreadable_ranges, findings_.report) {}

  Task<Result<PartitionFindings>> run() {
    QFS_CO_ASSIGN_OR_RETURN(
        const proto::PartitionStatistics statistics,
        co_await query_partition(group_client_, partition_id_, kGetPartitionStatistics));
    const bool has_usage_rows = statistics.format_version() >= kVolumesFeature.version;
    QFS_CO_RETURN_IF_ERROR(
        co_await (has_usage_rows ? scan_and_compare_usage() : scan_all_inodes()));
    usage_.add_totals(findings_.report);
    std::vector<Task<Result<void>>> tasks;
    tasks.push_back(extents_.compare_reverse_index(statistics.garbage_range_count() == 0));
    tasks.push_back(run_until_error(directories_.size(), kConcurrentDirectoryCount, [&](size_t i) {
      return read_entries(directories_[i].first, directories_[i].second);
    }));
    QFS_CO_RETURN_IF_ERROR(co_await run_all_to_completion(std::move(tasks)));
    for (const auto& [inode_id, file] : unmatched_files_) {
      proto::InodeAttributes inode;
      inode.set_inode_id(inode_id);
      inode.set_mode(S_IFREG);
      inode.set_link_count(1);
      inode.set_ctime_ns(file.ctime_ns);
      inode.set_volume_id(file.volume_id);
      findings_.names.add_inode(inode);
    }
    findings_.segment_bounds = extents_.get_segment_bounds();
    findings_.suspect_extents = extents_.get_suspect_extents();
    co_return std::move(findings_);
  }

 private:
  struct UnmatchedFile {
    int64_t ctime_ns;
    VolumeId volume_id;
  };

  Task<Result<void>> scan_and_compare_usage() {
    proto::GetUsageRequest request;
    request.set_includes_users(true);
    const auto initial_usage =
        co_await query_partition(group_client_, partition_id_, kGetUsage, request);
    QFS_CO_RETURN_IF_ERROR(co_await scan_all_inodes());
    // The partition has not counted its inodes yet.
    if (has_error(initial_usage, ErrorCode::kBusy)) co_return Result<void>();
    if (!initial_usage) co_return Failure(initial_usage.error());
    QFS_CO_ASSIGN_OR_RETURN(
        const proto::GetUsageResponse final_usage,
        co_await query_partition(group_client_, partition_id_, kGetUsage, request));
    usage_.compare_rows(partition_id_, *initial_usage, final_usage, findings_.report);
    co_return Result<void>();
  }

  Task<Result<proto::ScanInodesResponse>> read_inode_page(InodeId start_id, uint32_t limit) {
    proto::ScanInodesRequest request;
    request.set_start_inode_id(start_id);
    request.set_limit(limit);
    return query_partition(group_client_, partition_id_, kScanInodes, request);
  }

  Task<Result<void>> scan_all_inodes() {
    QFS_CO_ASSIGN_OR_RETURN(const proto::ScanInodesResponse first_page,
                            co_await read_inode_page(0, 1));
    const InodeId id_limit = first_page.inode_id_limit();
    const InodeId range_length =
        std::max(id_limit / kInodeRangeCount + 1, make_inode_id(0, kMaxPageLength));
    const size_t range_count = id_limit / range_length + 1;
    co_return co_await run_until_error(range_count, kConcurrentRangeCount, [&](size_t index) {
      // A damaged partition may have inodes above its limit.
      return scan_inodes(index * range_length,
                         index + 1 < range_count ? (index + 1) * range_length : UINT64_MAX);
    });
  }

  Task<Result<void>> scan_inodes(InodeId start_id, InodeId end_id) {
    while (true) {
      QFS_CO_ASSIGN_OR_RETURN(const proto::ScanInodesResponse page,
                              co_await read_inode_page(start_id, kMaxPageLength));
      const auto end =
          std::ranges::lower_bound(page.inodes(), end_id, {}, &proto::InodeAttributes::inode_id);
      for (auto inode = page.inodes().begin(); inode != end; ++inode) add_inode(*inode);
      scanned_inode_count_ += end - page.inodes().begin();
      QFS_CO_RETURN_IF_ERROR(co_await extents_.add_page(page, end_id));
      if (!page.has_more() || page.inodes().empty() || end != page.inodes().end()) break;
      start_id = page.inodes().rbegin()->inode_id() + 1;
    }
    co_return Result<void>();
  }

  void add_inode(const proto::InodeAttributes& inode) {
    if (inode.link_count() > 0) {
      ++(S_ISDIR(inode.mode()) ? findings_.report.directory_count : findings_.report.file_count);
    }
    usage_.add_inode(inode);
    if (S_ISDIR(inode.mode())) {
      directories_.emplace_back(inode.inode_id(), NamespaceCheck::DirectoryVolume{
                                                      inode.volume_id(), inode.is_converting()});
    }
    if (S_ISREG(inode.mode()) && inode.link_count() == 1 &&
        !suspects_.inode_ids.contains(inode.inode_id())) {
      unmatched_files_.try_emplace(inode.inode_id(),
                                   UnmatchedFile{inode.ctime_ns(), inode.volume_id()});
    } else {
      findings_.names.add_inode(inode);
    }
  }

  Task<Result<void>> read_entries(InodeId directory_id, NamespaceCheck::DirectoryVolume volume) {
    proto::ReadDirectoryRequest request;
    request.set_directory_id(directory_id);
    request.set_is_for_removal(true);
    while (true) {
      const auto page =
          co_await query_partition(group_client_, partition_id_, kReadDirectory, request);
      // The directory was removed after the scan of its inode.
      if (has_error(page, ErrorCode::kNotFound)) break;
      if (!page) co_return Failure(page.error());
      for (const proto::DirectoryEntry& entry : page->entries()) {
        const auto file = unmatched_files_.find(entry.inode_id());
        if (entry.file_type() == S_IFREG && file != unmatched_files_.end() &&
            (volume.is_converting || volume.volume_id == file->second.volume_id)) {
          unmatched_files_.erase(file);
        } else {
          findings_.names.add_entry(directory_id, volume, entry);
        }
      }
      if (!page->has_more() || page->entries().empty()) break;
      request.set_start_after_name(page->entries().rbegin()->name());
    }
    co_return Result<void>();
  }

  GroupClient& group_client_;
  PartitionId partition_id_;
  const CheckSuspects& suspects_;
  std::atomic<uint64_t>& scanned_inode_count_;
  PartitionFindings findings_;
  ExtentCheck extents_;
  UsageRecount usage_;
  std::vector<std::pair<InodeId, NamespaceCheck::DirectoryVolume>> directories_;
  // Each regular file with one link whose entry has not been read. Nearly all are
  // matched here, in a fraction of the memory that NamespaceCheck needs.
  absl::btree_map<InodeId, UnmatchedFile> unmatched_files_;
};

}  // namespace

Task<Result<PartitionFindings>> check_partition(GroupClient& group_client, PartitionId partition_id,
                                                const CheckSuspects& suspects,
                                                std::atomic<uint64_t>& scanned_inode_count) {
  co_return co_await PartitionCheck(group_client, partition_id, suspects, scanned_inode_count)
      .run();
}

}  // namespace quorumfs
