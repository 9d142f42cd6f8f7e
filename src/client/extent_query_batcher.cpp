#include "client/extent_query_batcher.h"

#include "rpc/error_record.h"

namespace quorumfs {
namespace {

// The queries of a request share one limit on extents, so large batches would need more pages.
constexpr int kMaxBatchLength = 128;

}  // namespace

ExtentQueryBatcher::ExtentQueryBatcher(Runtime& runtime, MetadataSession& session,
                                       bool prefers_any_replica)
    : runtime_(runtime),
      session_(session),
      prefers_any_replica_(prefers_any_replica),
      scope_(runtime) {}

Task<Result<proto::ExtentPage>> ExtentQueryBatcher::fetch_page(proto::ExtentQuery query,
                                                               Deadline deadline) {
  const PartitionId partition_id = get_inode_partition(query.inode_id());
  std::shared_ptr<Batch>& open_batch = open_batches_[partition_id];
  if (!open_batch) open_batch = std::make_shared<Batch>();
  const std::shared_ptr<Batch> batch = open_batch;
  const int index = batch->request.queries_size();
  *batch->request.add_queries() = std::move(query);
  batch->deadline = std::max(batch->deadline, deadline);
  if (index + 1 == kMaxBatchLength) {
    open_batches_.erase(partition_id);
    scope_.spawn(send_batch(partition_id, batch));
  } else {
    runtime_.schedule_when_idle(send_callback_);
  }

  if (!co_await batch->finished.wait(deadline)) {
    co_return make_error(ErrorCode::kUnavailable, "partition {} did not answer a read in time",
                         partition_id);
  }
  if (!batch->response) co_return Failure(batch->response.error());
  if (index >= batch->response->pages_size()) {
    co_return make_error(ErrorCode::kProtocolError, "partition {} returned no page for query {}",
                         partition_id, index);
  }
  proto::ExtentPage& page = *batch->response->mutable_pages(index);
  if (page.has_error()) co_return Failure(parse_error_record(page.error()));
  co_return std::move(page);
}

void ExtentQueryBatcher::send_open_batches() {
  for (auto& [partition_id, batch] : std::exchange(open_batches_, {})) {
    scope_.spawn(send_batch(partition_id, std::move(batch)));
  }
}

Task<void> ExtentQueryBatcher::send_batch(PartitionId partition_id, std::shared_ptr<Batch> batch) {
  batch->response =
      co_await session_.send_query(partition_id, kReadExtents, std::move(batch->request),
                                   batch->deadline, {.prefers_any_replica = prefers_any_replica_});
  batch->finished.set();
}

}  // namespace quorumfs
