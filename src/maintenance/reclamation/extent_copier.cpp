#include "maintenance/reclamation/extent_copier.h"

#include <map>

#include "common/stripe_geometry.h"
#include "io/runtime/concurrent_loop.h"
#include "protocol/maintenance_methods.h"
#include "rpc/error_record.h"
#include "storage/batches.h"

namespace quorumfs {

namespace {

// Planning and decoding a read blocks the event loop for about 1 us per extent.
constexpr size_t kMaxExtentsPerRead = 1024;
constexpr size_t kConcurrentSegmentCount = 8;

Result<uint64_t> get_total_length(const proto::CopyExtentsRequest& request) {
  uint64_t length = 0;
  for (const proto::Extent& extent : request.extents()) length += extent.length();
  if (length > kMaxStripeLength || request.extents_size() > kMaxCopiedExtentCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "request has {} extents of {} bytes in total, the limits are {} and {}",
                      request.extents_size(), length, kMaxCopiedExtentCount, kMaxStripeLength);
  }
  return length;
}

Buffer concatenate_buffers(std::vector<Buffer> buffers) {
  size_t length = 0;
  for (const Buffer& buffer : buffers) length += buffer.size();
  Buffer result = Buffer::allocate(length);
  char* output = result.get_mutable_data();
  for (const Buffer& buffer : buffers) output = std::ranges::copy(buffer.get_view(), output).out;
  return result;
}

}  // namespace

ExtentCopier::ExtentCopier(RpcServer& rpc_server, RpcClient& rpc_client, GroupClient& group_client,
                           ClusterView& view, BackgroundPacer& pacer)
    : runtime_(rpc_client.get_runtime()),
      pacer_(pacer),
      segment_directory_(runtime_, group_client, view),
      // Hedging adds requests, and the latency of a copy does not matter.
      data_path_(runtime_, rpc_client, view, segment_directory_, {.use_hedged_reads = false}),
      written_bytes_counter_(runtime_.get_metrics().get_counter(
          "compaction_written_bytes_total", "File bytes that compaction and merging rewrote")) {
  rpc_server.register_handler(kCopyExtents, std::bind_front(&ExtentCopier::copy_extents, this));
}

Task<Result<proto::CopyExtentsResponse>> ExtentCopier::copy_extents(
    proto::CopyExtentsRequest request, RequestContext context) {
  QFS_CO_ASSIGN_OR_RETURN(const uint64_t length, get_total_length(request));
  proto::CopyExtentsResponse response;
  response.set_is_node_busy(pacer_.is_node_busy());
  if (length == 0) co_return response;
  // The pacer, the reads and the write each have a third of the timeout.
  const Duration phase_timeout = (context.deadline - runtime_.get_time()) / 3;
  const uint64_t transferred_bytes = length * (kDataShardCount + kShardCount) / kDataShardCount;
  if (!co_await pacer_.acquire_bytes(BackgroundClass::kCompaction, transferred_bytes,
                                     request.urgency(), runtime_.get_time() + phase_timeout)) {
    co_return make_error(ErrorCode::kBusy, "client writes leave no time for a copy of {} bytes",
                         length);
  }

  std::map<SegmentId, std::vector<int>> indexes_by_segment;
  for (int i = 0; i < request.extents_size(); ++i)
    indexes_by_segment[request.extents(i).segment_id()].push_back(i);
  std::vector<Buffer> contents(request.extents_size());
  const Deadline read_deadline = runtime_.get_time() + phase_timeout;
  auto next_segment = indexes_by_segment.begin();
  const auto read_next_segment = [&](size_t) -> Task<void> {
    auto& [segment_id, indexes] = *next_segment++;
    std::ranges::sort(indexes, {},
                      [&](int index) { return request.extents(index).fragment_offset(); });
    const Result<void> result = co_await read_extents(request, indexes, contents, read_deadline);
    if (result) co_return;
    for (const int index : indexes) contents[index] = {};
    proto::CopyExtentsResponse::ReadError& read_error = *response.add_read_errors();
    read_error.set_segment_id(segment_id);
    *read_error.mutable_error() = make_error_record(result.error());
  };
  co_await run_with_concurrency(indexes_by_segment.size(), kConcurrentSegmentCount,
                                read_next_segment);
  const Buffer data = concatenate_buffers(std::move(contents));
  if (data.empty()) co_return response;

  // Requests that arrived during the decoding run before the encoding.
  co_await runtime_.yield();
  if (request.closed_segment_id() != 0) data_path_.abandon_segments(request.closed_segment_id());
  const WriteMode mode =
      request.may_use_headroom() ? WriteMode::kCompactionIntoHeadroom : WriteMode::kCompaction;
  QFS_CO_ASSIGN_OR_RETURN(
      const std::vector<proto::Extent> stripes,
      co_await data_path_.write_data(data, runtime_.get_time() + phase_timeout, mode));
  QFS_CHECK(stripes.size() == 1);
  written_bytes_counter_.Increment(static_cast<double>(data.size()));
  *response.mutable_stripe() = stripes.front();
  co_return response;
}

Task<Result<void>> ExtentCopier::read_extents(const proto::CopyExtentsRequest& request,
                                              const std::vector<int>& indexes,
                                              std::vector<Buffer>& contents, Deadline deadline) {
  for (const auto& batch : split_into_batches(indexes, kMaxExtentsPerRead)) {
    std::vector<proto::Extent> extents;
    uint64_t length = 0;
    for (const int index : batch) {
      extents.emplace_back(request.extents(index)).set_file_offset(length);
      length += extents.back().length();
    }
    QFS_CO_ASSIGN_OR_RETURN(
        const Buffer data,
        co_await data_path_.read_data(extents, 0, length, deadline, ReadMode::kUncached));
    for (size_t i = 0; i < batch.size(); ++i) {
      contents[batch[i]] = data.get_slice(extents[i].file_offset(), extents[i].length());
    }
  }
  co_return Result<void>();
}

}  // namespace quorumfs
