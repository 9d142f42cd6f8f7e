#include "cli/recovery/link_count_repair.h"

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
// With this many members down, a partition elects a leader even after a restart.
constexpr int kToleratedDownCount = 2;
constexpr Duration kProbeTimeout = 2s;
constexpr Duration kLinkTimeout = 15s;
constexpr Duration kRetryDelay = 20ms;

// Avoids a scan while other partitions still await their recovery.
Task<Result<void>> check_partitions_available(ClusterConnection& cluster,
                                              PartitionId recovered_id) {
  const auto probe_partition = [&](PartitionId id) -> Task<Result<void>> {
    const auto down_count =
        std::ranges::count_if(cluster.view.find_group(id)->member_ids(), [&](NodeId node_id) {
          const proto::NodeRecord* node = cluster.view.find_node(node_id);
          return node == nullptr || node->state() != proto::NODE_STATE_UP;
        });
    if (id == recovered_id || down_count <= kToleratedDownCount) co_return {};
    QFS_CO_RETURN_IF_ERROR(co_await cluster.group_client.call(
        id, kGetPartitionStatistics, {}, cluster.get_deadline(kProbeTimeout),
        {.is_read_only = true, .is_long_running = true}));
    co_return {};
  };
  co_return co_await run_for_all_partitions(cluster.view, probe_partition);
}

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

}  // namespace

Task<Result<void>> repair_link_counts(ClusterConnection& cluster, PartitionId recovered_id) {
  QFS_CO_RETURN_IF_ERROR(co_await check_partitions_available(cluster, recovered_id));
  QFS_CO_ASSIGN_OR_RETURN(LinkCountsByInode missing_counts, co_await scan_missing_links(cluster));
  for (int scan_index = 1; scan_index < kScanCount && !missing_counts.empty(); ++scan_index) {
    co_await cluster.loop.sleep_for(kScanDelay);
    QFS_CO_ASSIGN_OR_RETURN(LinkCountsByInode new_counts, co_await scan_missing_links(cluster));
    for (auto& [inode_id, count] : missing_counts) count = std::min(count, new_counts[inode_id]);
    std::erase_if(missing_counts, [](const auto& entry) { return entry.second == 0; });
  }
  Result<void> outcome;
  for (const auto& [inode_id, count] : missing_counts) {
    for (uint32_t link_index = 0; link_index < count; ++link_index) {
      Result<void> result = co_await add_missing_link(cluster, inode_id, link_index);
      if (outcome) outcome = std::move(result);
    }
  }
  co_return outcome;
}

}  // namespace quorumfs
