#include "client/extent_query_batcher.h"

#include "protocol/read_lease_methods.h"
#include "rpc/error_record.h"

namespace quorumfs {
namespace {

// The queries of a request share one limit on extents, so large batches would need more pages.
constexpr int kMaxBatchLength = 128;

// Returns whether an uncommitted append could change what `query` reads.
bool depends_on_write_lease(const proto::ExtentQuery& query, const proto::ExtentPage& page) {
  return page.attributes().write_lease_id() != 0 &&
         query.offset() + query.length() > page.attributes().size();
}

Result<proto::ExtentPage> take_page(Result<proto::ReadExtentsResponse>& response, int index) {
  if (!response) return Failure(response.error());
  if (index >= response->pages_size()) {
    return make_error(ErrorCode::kProtocolError, "a partition returned no page for query {}",
                      index);
  }
  proto::ExtentPage& page = *response->mutable_pages(index);
  if (page.has_error()) return Failure(parse_error_record(page.error()));
  return std::move(page);
}

}  // namespace

ExtentQueryBatcher::ExtentQueryBatcher(Runtime& runtime, MetadataSession& session,
                                       MetadataCache& cache, const WriteLeaseSet& write_leases,
                                       bool prefers_any_replica)
    : runtime_(runtime),
      session_(session),
      cache_(cache),
      write_leases_(write_leases),
      prefers_any_replica_(prefers_any_replica),
      scope_(runtime) {}

Task<Result<proto::ExtentPage>> ExtentQueryBatcher::fetch_page(proto::ExtentQuery query,
                                                               Deadline deadline) {
  Result<proto::ExtentPage> page = co_await fetch_committed_page(query, deadline);
  if (!page || !depends_on_write_lease(query, *page)) co_return page;
  if (const auto lease = write_leases_.find_active_lease(page->attributes())) {
    if (lease->get_acknowledged_size() <= page->attributes().size()) co_return page;
    if (co_await lease->commit_acknowledged_writes(deadline)) {
      co_return co_await fetch_committed_page(std::move(query), deadline);
    }
  }
  // It is sent alone, so that no other query waits for the recall.
  proto::ReadExtentsRequest request;
  *request.add_queries() = query;
  Result<proto::ReadExtentsResponse> response =
      co_await session_.send_query(get_inode_partition(query.inode_id()), kReadExtents,
                                   std::move(request), deadline, {.is_long_running = true});
  co_return take_page(response, 0);
}

Task<Result<proto::ExtentPage>> ExtentQueryBatcher::fetch_committed_page(proto::ExtentQuery query,
                                                                         Deadline deadline) {
  const PartitionId partition_id = get_inode_partition(query.inode_id());
  const Destination destination{partition_id, should_request_read_lease(query.inode_id())};
  std::shared_ptr<Batch>& open_batch = open_batches_[destination];
  if (!open_batch) open_batch = std::make_shared<Batch>();
  const std::shared_ptr<Batch> batch = open_batch;
  const int index = batch->request.queries_size();
  *batch->request.add_queries() = std::move(query);
  batch->deadline = std::max(batch->deadline, deadline);
  if (index + 1 == kMaxBatchLength) {
    open_batches_.erase(destination);
    scope_.spawn(send_batch(destination, batch));
  } else {
    runtime_.schedule_when_idle(send_callback_);
  }

  if (!co_await batch->finished.wait(deadline)) {
    co_return make_error(ErrorCode::kUnavailable, "partition {} did not answer a read in time",
                         partition_id);
  }
  co_return take_page(batch->response, index);
}

void ExtentQueryBatcher::send_open_batches() {
  for (auto& [destination, batch] : std::exchange(open_batches_, {})) {
    scope_.spawn(send_batch(destination, std::move(batch)));
  }
}

Task<void> ExtentQueryBatcher::send_batch(Destination destination, std::shared_ptr<Batch> batch) {
  batch->request.set_ignores_write_leases(true);
  if (destination.requests_read_leases) {
    batch->response = co_await cache_.send_query(destination.partition_id, kReadExtents,
                                                 batch->request, batch->deadline);
    for (const proto::ExtentQuery& query : batch->request.queries()) {
      if (batch->response && !is_lease_granted(batch->response->read_leases(), query.inode_id())) {
        unleased_inode_ids_.insert(query.inode_id());
      }
    }
  } else {
    batch->response = co_await session_.send_query(destination.partition_id, kReadExtents,
                                                   std::move(batch->request), batch->deadline,
                                                   {.prefers_any_replica = prefers_any_replica_});
  }
  batch->finished.set();
}

// The readers of a file that is being written ask its leader no more often than holders would.
bool ExtentQueryBatcher::should_request_read_lease(InodeId inode_id) {
  if (const TimePoint now = runtime_.get_time(); now >= lease_retry_time_) {
    lease_retry_time_ = now + kFileLeaseDuration;
    unleased_inode_ids_.clear();
  }
  return !unleased_inode_ids_.contains(inode_id);
}

}  // namespace quorumfs
