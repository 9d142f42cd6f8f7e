#include "cli/recovery/link_count_repair.h"

#include <sys/stat.h>

#include "cli/recovery/group_replicas.h"
#include "cli/recovery/orphaned_branches.h"
#include "maintenance/operations/partition_check.h"
#include "maintenance/partition_calls.h"
#include "metadata/repair_methods.h"

namespace quorumfs {
namespace {

using LinkCountsByInode = std::map<InodeId, uint32_t>;

// One scan can see both names of a concurrent rename, so only what all scans find is corrected.
constexpr int kScanCount = 3;
constexpr Duration kScanDelay = 500ms;
constexpr int kScanAttemptCount = 3;
constexpr Duration kLinkTimeout = 15s;
constexpr Duration kRetryDelay = 20ms;

Task<Result<LinkCountsByInode>> attempt_scan(ClusterConnection& cluster) {
  NamespaceCheck names;
  const CheckSuspects suspects;
  std::atomic<uint64_t> scanned_inode_count = 0;
  const auto add_partition = [&](PartitionId id) -> Task<Result<void>> {
    QFS_CO_ASSIGN_OR_RETURN(
        PartitionFindings findings,
        co_await check_partition(cluster.group_client, id, suspects, scanned_inode_count));
    names.merge_inodes(std::move(findings.names), suspects.inode_ids);
    co_return {};
  };
  QFS_CO_RETURN_IF_ERROR(co_await run_for_all_partitions(cluster.view, add_partition));
  co_return names.count_missing_links();
}

Task<Result<LinkCountsByInode>> scan_missing_links(ClusterConnection& cluster) {
  for (int attempt = 1;; ++attempt) {
    Result<LinkCountsByInode> counts = co_await attempt_scan(cluster);
    if (counts || attempt == kScanAttemptCount) co_return counts;
  }
}

Task<Result<void>> add_missing_link(ClusterConnection& cluster, InodeId inode_id,
                                    uint32_t link_index) {
  proto::MutationRequest request;
  request.mutable_link_inode()->set_inode_id(inode_id);
  request.mutable_link_inode()->set_directory_id(inode_id);
  // Concurrent commands derive the same session, so they add each link once.
  proto::SessionHeader& session = *request.mutable_session();
  session.set_client_id(inode_id);
  session.set_epoch(cluster.view.get_map()->epoch());
  session.set_lowest_unresolved_sequence(uint64_t{cluster.view.get_map()->rollback_epoch()} << 32);
  session.set_sequence(session.lowest_unresolved_sequence() + link_index);
  const Deadline deadline = cluster.get_deadline(kLinkTimeout);
  while (true) {
    const Result<proto::MutationResponse> response = co_await call_partition(
        cluster.group_client, get_inode_partition(inode_id), kAddMissingLink, request);
    if (response) {
      fmt::print(stderr, "Raised the link count of inode {} to {}.\n", inode_id,
                 response->attributes().link_count());
      co_return {};
    }
    // A lost inode or a directory, both of which `fsck` reports.
    if (has_error(response, ErrorCode::kNotFound) || has_error(response, ErrorCode::kNotPermitted))
      co_return {};
    if (cluster.loop.get_time() >= deadline) co_return Failure(response.error());
    co_await cluster.loop.sleep_for(kRetryDelay);
  }
}

// Succeeds if add_missing_link() would change nothing, because the inode is lost or a directory.
Task<Result<void>> check_read_only_inode(ClusterConnection& cluster, InodeId inode_id) {
  const PartitionId partition_id = get_inode_partition(inode_id);
  proto::ScanInodesRequest request;
  request.set_start_inode_id(inode_id);
  request.set_limit(1);
  QFS_CO_ASSIGN_OR_RETURN(
      const proto::ScanInodesResponse page,
      co_await query_partition(cluster.group_client, partition_id, kScanInodes, request));
  if (page.inodes().empty() || page.inodes(0).inode_id() != inode_id ||
      S_ISDIR(page.inodes(0).mode())) {
    co_return {};
  }
  co_return make_error(ErrorCode::kUnavailable, "partition {} is read-only", partition_id);
}

}  // namespace

Task<Result<void>> repair_link_counts(ClusterConnection& cluster) {
  QFS_CO_ASSIGN_OR_RETURN(
      const std::set<PartitionId> read_only_ids,
      co_await list_read_only_partitions(cluster, list_all_partitions(*cluster.view.get_map())));
  // The locks of orphaned branches block the scan.
  if (read_only_ids.empty()) QFS_CO_RETURN_IF_ERROR(co_await abort_orphaned_branches(cluster));
  QFS_CO_ASSIGN_OR_RETURN(LinkCountsByInode missing_counts, co_await scan_missing_links(cluster));
  for (int scan_index = 1; scan_index < kScanCount && !missing_counts.empty(); ++scan_index) {
    co_await cluster.loop.sleep_for(kScanDelay);
    QFS_CO_ASSIGN_OR_RETURN(LinkCountsByInode new_counts, co_await scan_missing_links(cluster));
    for (auto& [inode_id, count] : missing_counts) count = std::min(count, new_counts[inode_id]);
    std::erase_if(missing_counts, [](const auto& entry) { return entry.second == 0; });
  }
  Result<void> outcome;
  for (const auto& [inode_id, count] : missing_counts) {
    if (read_only_ids.contains(get_inode_partition(inode_id))) {
      if (outcome) outcome = co_await check_read_only_inode(cluster, inode_id);
      continue;
    }
    // In descending order, a repeated command uses only the indexes that have not succeeded.
    for (uint32_t remaining_count = count; remaining_count > 0; --remaining_count) {
      Result<void> result = co_await add_missing_link(cluster, inode_id, remaining_count - 1);
      if (result) continue;
      outcome = std::move(result);
      break;
    }
  }
  co_return outcome;
}

}  // namespace quorumfs
