#include "client/snapshots/snapshot_comparer.h"

#include "io/runtime/concurrent_loop.h"

namespace quorumfs {
namespace {

using Request = proto::CompareSnapshotsRequest;
using Response = proto::CompareSnapshotsResponse;

constexpr Duration kQueryTimeout = 10s;
constexpr size_t kBatchConcurrency = 16;

}  // namespace

Task<Result<Response>> SnapshotComparer::send_query(PartitionId partition_id,
                                                    Request request) const {
  request.set_volume_id(snapshots_.volume_id);
  request.set_old_snapshot_id(snapshots_.old_id);
  request.set_new_snapshot_id(snapshots_.new_id);
  return group_client_.call(
      partition_id, kCompareSnapshots, std::move(request),
      Runtime::get_current().get_time() + kQueryTimeout,
      {.is_read_only = true, .prefers_any_replica = true, .is_long_running = true});
}

Task<Result<void>> SnapshotComparer::visit_pages(PartitionId partition_id, Request request,
                                                 PageVisitor visitor) const {
  std::string& start_key = request.has_entries()
                               ? *request.mutable_entries()->mutable_start_key()
                               : *request.mutable_changed_inodes()->mutable_start_key();
  do {
    QFS_CO_ASSIGN_OR_RETURN(const Response page, co_await send_query(partition_id, request));
    QFS_CO_RETURN_IF_ERROR(co_await visitor(page));
    start_key = page.resume_key();
  } while (!start_key.empty());
  co_return {};
}

Task<Result<void>> SnapshotComparer::visit_changed_inodes(PartitionId partition_id,
                                                          PageVisitor visitor) const {
  return visit_pages(partition_id, {}, std::move(visitor));
}

Task<Result<void>> SnapshotComparer::visit_entry_versions(proto::EntryVersionQuery query,
                                                          PageVisitor visitor) const {
  const PartitionId partition_id = get_inode_partition(query.directory_id());
  Request request;
  *request.mutable_entries() = std::move(query);
  return visit_pages(partition_id, std::move(request), std::move(visitor));
}

Task<Result<void>> SnapshotComparer::visit_inodes(
    std::vector<InodeId> inode_ids, bool lists_lifetimes,
    std::function<void(const proto::InodeComparison&)> visitor) const {
  std::ranges::sort(inode_ids, {}, [](InodeId inode_id) {
    return std::pair(get_inode_partition(inode_id), inode_id);
  });
  std::vector<std::pair<PartitionId, Request>> batches;
  for (const InodeId inode_id : inode_ids) {
    if (batches.empty() || batches.back().first != get_inode_partition(inode_id) ||
        batches.back().second.inodes().inode_ids_size() == kMaxInodeComparisonCount) {
      batches.emplace_back(get_inode_partition(inode_id), Request());
    }
    proto::InodeComparisonQuery& query = *batches.back().second.mutable_inodes();
    query.add_inode_ids(inode_id);
    query.set_lists_lifetimes(lists_lifetimes);
  }
  co_return co_await run_until_error(
      batches.size(), kBatchConcurrency, [&](size_t index) -> Task<Result<void>> {
        QFS_CO_ASSIGN_OR_RETURN(
            const Response response,
            co_await send_query(batches[index].first, std::move(batches[index].second)));
        for (const proto::InodeComparison& inode : response.inodes()) visitor(inode);
        co_return {};
      });
}

}  // namespace quorumfs
