#include "metadata/queries/read_handlers.h"

#include <algorithm>

#include "metadata/lease_migration/lease_migrator.h"
#include "metadata/operations/reclamation_operations.h"
#include "metadata/operations/request_validation.h"
#include "metadata/partition_leader.h"
#include "metadata/queries/consistency_queries.h"
#include "metadata/queries/partition_queries.h"
#include "metadata/queries/query_registration.h"
#include "metadata/queries/read_admission.h"
#include "metadata/sessions/leased_read.h"
#include "metadata/transactions/key_lock_waits.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kMaxWaitTime = 30s;

bool is_empty(const proto::ReadDirectoryResponse& page) { return page.entries().empty(); }
bool is_empty(const proto::ScanInodesResponse& page) { return page.inodes().empty(); }

// Runs `query` in one turn after another, until its page has an element or is the last.
template <typename Request, typename Response>
Task<Result<Response>> read_page(PartitionService& partition, GroupMethod<Request, Response> method,
                                 const Request& request, const RequestContext& request_context,
                                 Result<Response> query(const PartitionTables&, const Request&,
                                                        TimeSlice&)) {
  TimeSlice time_slice(partition.get_runtime());
  while (true) {
    QFS_CO_RETURN_IF_ERROR(
        co_await wait_for_read_turn(partition, method.id, ReadWeight::kScan, request_context));
    time_slice.renew();
    Result<Response> page = query(partition.get_tables(), request, time_slice);
    if (!page || !page->has_more() || !is_empty(*page)) co_return page;
  }
}

Task<Result<proto::LookupResponse>> handle_lookup(PartitionService& partition,
                                                  const proto::LookupRequest& request,
                                                  Deadline deadline) {
  const std::string key = keys::make_entry_key(request.directory_id(), request.name());
  if (partition.get_tables().key_locks.find_lock(key) != nullptr) {
    QFS_CO_RETURN_IF_ERROR(co_await wait_for_locked_keys(partition.get_runtime(), partition, key,
                                                         key + '\0', deadline));
  }
  co_return look_up_entry(partition.get_tables(), request);
}

Task<Result<proto::GetAttributesResponse>> handle_get_attributes(
    PartitionService& partition, const proto::GetAttributesRequest& request, Deadline deadline) {
  for (const InodeId inode_id : request.inode_ids()) {
    QFS_CO_RETURN_IF_ERROR(co_await wait_for_locked_contents(
        partition.get_runtime(), partition, inode_id, InodeAccess::kRead, deadline));
    QFS_CO_RETURN_IF_ERROR(co_await wait_for_lease_migration(partition, inode_id, deadline));
  }
  co_return get_attributes(partition.get_tables(), request);
}

Task<Result<proto::ReadExtentsResponse>> handle_read_extents(Replica& replica,
                                                             PartitionService& partition,
                                                             proto::ReadExtentsRequest request,
                                                             RequestContext request_context) {
  const Deadline deadline = request_context.deadline;
  QFS_CO_RETURN_IF_ERROR(co_await replica.wait_for_read_barrier(deadline));
  if (request.queries_size() == 1) {
    const InodeId inode_id = request.queries(0).inode_id();
    QFS_CO_RETURN_IF_ERROR(co_await wait_for_locked_contents(
        partition.get_runtime(), partition, inode_id, InodeAccess::kRead, deadline));
    QFS_CO_RETURN_IF_ERROR(co_await wait_for_lease_migration(partition, inode_id, deadline));
  }
  QFS_CO_RETURN_IF_ERROR(co_await wait_for_read_turn(partition, kReadExtents.id,
                                                     ReadWeight::kFileRead, request_context));
  const PartitionTables& tables = partition.get_tables();
  QFS_CO_ASSIGN_OR_RETURN(proto::ReadExtentsResponse response,
                          read_extents(tables, request, TimeSlice(Runtime::get_current())));
  // The other queries of a batch must not wait, so the client repeats this one.
  for (proto::ExtentPage& page : *response.mutable_pages()) {
    const InodeId inode_id = page.attributes().inode_id();
    if (!are_contents_locked(tables.key_locks, inode_id, InodeAccess::kRead) &&
        tables.write_leases.find_lease(inode_id) == nullptr)
      continue;
    page.Clear();
    *page.mutable_error() =
        make_error_record({ErrorCode::kConflict, "an unfinished operation may change the file"});
  }
  co_return response;
}

Task<Result<proto::ReadDirectoryResponse>> handle_read_directory(
    Replica& replica, PartitionService& partition, proto::ReadDirectoryRequest request,
    RequestContext request_context) {
  const Deadline deadline = request_context.deadline;
  QFS_CO_RETURN_IF_ERROR(co_await replica.wait_for_read_barrier(deadline));
  QFS_CO_RETURN_IF_ERROR(co_await wait_for_locked_keys(
      partition.get_runtime(), partition,
      keys::make_entry_key(request.directory_id(), request.start_after_name()),
      get_prefix_end(keys::make_entry_key(request.directory_id())), deadline));
  co_return co_await read_page(partition, kReadDirectory, request, request_context,
                               &read_directory);
}

Task<Result<proto::ScanInodesResponse>> handle_scan_inodes(Replica& replica,
                                                           PartitionService& partition,
                                                           proto::ScanInodesRequest request,
                                                           RequestContext request_context) {
  QFS_CO_RETURN_IF_ERROR(co_await replica.wait_for_read_barrier(request_context.deadline));
  co_return co_await read_page(partition, kScanInodes, request, request_context, &scan_inodes);
}

Task<Result<proto::TestFileLockResponse>> handle_test_file_lock(Replica& replica,
                                                                PartitionService& partition,
                                                                proto::TestFileLockRequest request,
                                                                Deadline deadline) {
  QFS_CO_RETURN_IF_ERROR(validate_partition(request.inode_id(), replica.get_group_id()));
  QFS_CO_RETURN_IF_ERROR(validate_file_lock(request.lock()));
  QFS_CO_RETURN_IF_ERROR(co_await replica.wait_for_read_barrier(deadline));
  const Duration wait_time =
      std::min<Duration>(std::chrono::milliseconds(request.wait_ms()), kMaxWaitTime);
  const Deadline wait_deadline = std::min(deadline, partition.get_runtime().get_time() + wait_time);
  std::optional<proto::FileLock> conflict;
  while (true) {
    conflict = partition.get_tables().file_locks.find_conflict(request.inode_id(), request.lock());
    if (!conflict || partition.get_runtime().get_time() >= wait_deadline) break;
    co_await partition.get_file_lock_queue().wait_for_change(
        request.inode_id(), {request.lock().begin(), request.lock().end()}, wait_deadline);
  }
  proto::TestFileLockResponse response;
  if (conflict) *response.mutable_conflicting_lock() = std::move(*conflict);
  co_return response;
}

Task<Result<proto::RenewLocksResponse>> handle_renew_locks(Replica& replica,
                                                           PartitionService& partition,
                                                           proto::RenewLocksRequest request,
                                                           Deadline deadline) {
  QFS_CO_RETURN_IF_ERROR(co_await replica.wait_for_read_barrier(deadline));
  QFS_CO_RETURN_IF_ERROR(co_await partition.renew_locks(request.client_id(), deadline));
  if (partition.find_leader()->is_releasing_holder(request.client_id())) {
    co_return make_error(ErrorCode::kUnavailable, "the locks of client_id={:x} are expiring",
                         request.client_id());
  }
  for (const proto::RequiredFileLock& lock : request.required_locks()) {
    if (partition.get_tables().file_locks.has_lock(request.client_id(), lock)) continue;
    co_return make_error(
        ErrorCode::kLockLost,
        "a lock on inode_id={} has expired; unlock or close that file before changing any other",
        lock.inode_id());
  }
  proto::RenewLocksResponse response;
  response.set_timeout_ms(partition.get_context().options.lock_timeout / 1ms);
  co_return response;
}

Task<Result<proto::PartitionStatistics>> handle_get_statistics(Replica&,
                                                               PartitionService& partition,
                                                               proto::Empty, RequestContext) {
  const PartitionTables& tables = partition.get_tables();
  proto::PartitionStatistics statistics = tables.header.statistics();
  statistics.set_format_version(tables.header.format_version());
  statistics.set_unclaimed_file_count(tables.retained_files.get_unclaimed_count());
  statistics.set_commit_watermark(
      tables.write_leases.limit_watermark(statistics.commit_watermark()));
  statistics.set_unmigrated_file_count(tables.write_leases.get_leases().size());
  if (PartitionLeader* leader = partition.find_leader()) {
    statistics.set_commit_rate(leader->get_spill_policy().get_commit_rate());
  }
  co_return statistics;
}

// Registers handler(replica, partition, request, deadline).
template <typename Request, typename Response, typename Handler>
void register_handler(GroupHost& group_host, GroupMethod<Request, Response> method,
                      Handler handler) {
  group_host.register_handler<PartitionService>(
      method, [handler](Replica& replica, PartitionService& partition, Request request,
                        const RequestContext& request_context) {
        return handler(replica, partition, std::move(request), request_context.deadline);
      });
}

// Registers handler(partition, request, deadline), which runs as in run_leased_read().
template <typename Request, typename Response, typename Handler>
void register_leased_read(GroupHost& group_host, GroupMethod<Request, Response> method,
                          Handler handler) {
  group_host.register_handler<PartitionService>(
      method, [handler](Replica& replica, PartitionService& partition, Request request,
                        RequestContext request_context) {
        return run_leased_read<Response>(replica, partition, std::move(request),
                                         std::move(request_context), handler);
      });
}

}  // namespace

void register_read_handlers(GroupHost& group_host) {
  register_leased_read(group_host, kLookup, &handle_lookup);
  register_leased_read(group_host, kGetAttributes, &handle_get_attributes);
  group_host.register_handler<PartitionService>(kReadDirectory, &handle_read_directory);
  group_host.register_handler<PartitionService>(kScanInodes, &handle_scan_inodes);
  register_handler(group_host, kTestFileLock, &handle_test_file_lock);
  register_handler(group_host, kRenewLocks, &handle_renew_locks);
  group_host.register_handler<PartitionService>(kReadExtents, &handle_read_extents);
  register_query(group_host, kGetExtendedAttributes, &get_extended_attributes);
  register_query(group_host, kGetLiveRanges, &get_live_ranges);
  register_query(group_host, kScanReferences, &scan_reverse_index);
  register_query(group_host, kListHints, &list_hints);
  group_host.register_read_handler<PartitionService>(kGetPartitionStatistics,
                                                     &handle_get_statistics);
}

}  // namespace quorumfs
