#include "client/extent_query_batcher.h"

#include "rpc/error_record.h"

namespace quorumfs {
namespace {

// The queries of a request share one limit on extents, so large batches would need more pages.
constexpr int kMaxBatchLength = 128;
// The leader answers one round trip sooner than a follower, so it gets a file's first query in each
// such interval. Further queries are spread over the replicas.
constexpr Duration kLeaderQueryInterval = 200ms;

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

ExtentQueryBatcher::ExtentQueryBatcher(Runtime& runtime, MetadataSession& session)
    : runtime_(runtime), session_(session), scope_(runtime) {}

Task<Result<proto::ExtentPage>> ExtentQueryBatcher::fetch_page(proto::ExtentQuery query,
                                                               Deadline deadline) {
  const PartitionId partition_id = get_inode_partition(query.inode_id());
  const Destination destination{partition_id, was_recently_queried(query.inode_id())};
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
  batch->response = co_await session_.send_query(
      destination.partition_id, kReadExtents, batch->request, batch->deadline,
      {.prefers_any_replica = destination.prefers_any_replica});
  if (batch->response && !destination.prefers_any_replica) {
    for (const proto::ExtentQuery& query : batch->request.queries())
      queried_inode_ids_.insert(query.inode_id());
  }
  batch->finished.set();
}

bool ExtentQueryBatcher::was_recently_queried(InodeId inode_id) {
  if (const TimePoint now = runtime_.get_time(); now >= next_reset_time_) {
    next_reset_time_ = now + kLeaderQueryInterval;
    queried_inode_ids_.clear();
  }
  return queried_inode_ids_.contains(inode_id);
}

}  // namespace quorumfs
