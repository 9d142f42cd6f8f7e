#include "client/data/fragment_fetcher.h"

#include <algorithm>

#include "client/data/shard_pieces.h"
#include "protocol/storage_methods.h"

namespace quorumfs {
namespace {

// A read gives a request up much earlier, unless it has evidence of progress.
constexpr Duration kRequestTimeout = 1min;
constexpr Duration kBusyPeriod = 3s;
constexpr uint64_t kMinRetainedFetchBytes = 8 << 10;
// Each new fetch is compared with all of them.
constexpr size_t kMaxRetainedFetchCount = 64;
// Two stripes.
constexpr uint64_t kMaxRetainedBytes = 8 << 20;

}  // namespace

FragmentFetcher::FragmentFetcher(DataPathContext& context, NodeHealthTable& health)
    : context_(context),
      health_(health),
      received_bytes_counter_(context.runtime.get_metrics().get_counter(
          "client_received_shard_bytes_total", "Bytes of shards that reads received from nodes")),
      tasks_(context.runtime) {}

std::shared_ptr<FragmentFetch> FragmentFetcher::start_fetch(NodeHealth& node, Lane lane,
                                                            SegmentId segment_id, int shard_index,
                                                            const RangeSet& ranges,
                                                            TimePoint start_time) {
  auto fetch =
      std::make_shared<FragmentFetch>(node, lane, segment_id, shard_index, ranges, start_time);
  Fetches overlapping_fetches;
  for (const auto& retained : retained_fetches_) {
    if (&retained->node == &node && retained->segment_id == segment_id &&
        retained->shard_index == shard_index &&
        !retained->ranges.get_intersection(ranges).empty()) {
      overlapping_fetches.push_back(retained);
    }
  }
  tasks_.spawn(run_fetch(fetch, std::move(overlapping_fetches)));
  return fetch;
}

void FragmentFetcher::retain_fetch(std::shared_ptr<FragmentFetch> fetch) {
  const uint64_t length = fetch->ranges.get_total_length();
  if (length < kMinRetainedFetchBytes) return;
  retained_fetches_.push_back(std::move(fetch));
  for (retained_bytes_ += length;
       retained_bytes_ > kMaxRetainedBytes || retained_fetches_.size() > kMaxRetainedFetchCount;
       retained_fetches_.pop_front())
    retained_bytes_ -= retained_fetches_.front()->ranges.get_total_length();
}

void FragmentFetcher::drop_retained_fetches() {
  retained_fetches_.clear();
  retained_bytes_ = 0;
}

// A later request that has been answered has passed the same queues, so they explain nothing.
void FragmentFetcher::update_progress_time(FragmentFetch& fetch) const {
  if (answered_request_time_ <= fetch.send_time)
    fetch.progress_time = std::max(fetch.progress_time, last_response_time_);
  if (fetch.node.answered_read_times[static_cast<int>(fetch.lane)] > fetch.send_time) return;
  const size_t byte_count =
      context_.rpc_client.get_partial_frame_bytes(fetch.node.peer, fetch.lane);
  if (std::exchange(fetch.partial_frame_bytes, byte_count) != byte_count && byte_count > 0)
    fetch.progress_time = context_.runtime.get_time();
}

bool FragmentFetcher::is_node_busy(const NodeHealth& node) const {
  return context_.runtime.get_time() < node.read_busy_end_time;
}

Task<void> FragmentFetcher::run_fetch(std::shared_ptr<FragmentFetch> fetch,
                                      Fetches retained_fetches) {
  ShardPieces pieces;
  RangeSet missing_ranges = fetch->ranges;
  for (const auto& retained : retained_fetches) {
    // One that has been silent for long may be lost, while a new request would be answered.
    while (!retained->result &&
           co_await retained->changed.wait(retained->progress_time + 2 * kMaxReadQueueDuration)) {
      fetch->is_deferred |= retained->is_deferred;
      fetch->progress_time = std::max(fetch->progress_time, retained->progress_time);
      fetch->changed.notify_all();
    }
    if (!retained->result || !*retained->result ||
        !retained->ranges.get_intersection(fetch->ranges).get_difference(missing_ranges).empty()) {
      continue;
    }
    pieces.add_piece(retained->ranges, **retained->result);
    missing_ranges.remove(retained->ranges);
  }
  Result<Buffer> bytes = Buffer();
  if (!missing_ranges.empty()) bytes = co_await request_ranges(fetch, missing_ranges);
  if (bytes && missing_ranges != fetch->ranges) {
    pieces.add_piece(std::move(missing_ranges), std::move(*bytes));
    bytes = pieces.get_bytes(fetch->ranges);
  }
  fetch->result = std::move(bytes);
  fetch->changed.notify_all();
}

Task<Result<Buffer>> FragmentFetcher::request_ranges(const std::shared_ptr<FragmentFetch>& fetch,
                                                     RangeSet ranges) {
  Runtime& runtime = context_.runtime;
  NodeHealth& node = fetch->node;
  if (node.peer.address.empty()) {
    context_.cluster_view.request_refresh();
    co_return make_error(ErrorCode::kNotSent, "the cluster map does not have node {:016x}",
                         node.peer.node_id);
  }
  proto::ReadFragmentRequest request;
  request.set_segment_id(fetch->segment_id);
  request.set_shard_index(fetch->shard_index);
  *request.mutable_ranges() = ranges.to_proto();
  request.set_accepts_flow_control(true);
  while (fetch.use_count() > 1) {
    const Deadline deadline = runtime.get_time() + kRequestTimeout;
    auto response = co_await context_.rpc_client.call_with_payload(
        node.peer, kReadFragment, request, {}, deadline, fetch->lane);
    const TimePoint now = runtime.get_time();
    if (has_error(response, ErrorCode::kNotSent) ||
        (has_error(response, ErrorCode::kNoResponse) && now < deadline)) {
      health_.record_failure(node, response.error());
    }
    if (!response) co_return Failure(std::move(response.error()));
    health_.record_response(node, fetch->lane);
    node.has_stalled_read = false;
    fetch->progress_time = now;
    if (!response->message.has_ticket()) {
      record_data_response(*fetch, *response);
      if (response->payload.size() == ranges.get_total_length())
        co_return std::move(response->payload);
      co_return make_error(ErrorCode::kCorruption, "requested {} bytes, received {}",
                           ranges.get_total_length(), response->payload.size());
    }
    *request.mutable_ticket() = response->message.ticket();
    node.read_busy_end_time = now + kBusyPeriod;
    fetch->is_deferred = true;
    fetch->send_time = now;
    fetch->changed.notify_all();
  }
  co_return make_error(ErrorCode::kNotSent, "no read needs the fetch any more");
}

void FragmentFetcher::record_data_response(FragmentFetch& fetch,
                                           const Envelope<proto::ReadFragmentResponse>& response) {
  if (const uint64_t acknowledgement_id = response.message.acknowledgement_id()) {
    proto::AcknowledgeReadsRequest acknowledgement;
    acknowledgement.set_acknowledgement_id(acknowledgement_id);
    context_.rpc_client.send(fetch.node.peer, kAcknowledgeReads, acknowledgement, {}, fetch.lane);
  }
  received_bytes_counter_.Increment(static_cast<double>(response.payload.size()));
  last_response_time_ = context_.runtime.get_time();
  answered_request_time_ = std::max(answered_request_time_, fetch.send_time);
  TimePoint& node_request_time = fetch.node.answered_read_times[static_cast<int>(fetch.lane)];
  node_request_time = std::max(node_request_time, fetch.send_time);
}

}  // namespace quorumfs
