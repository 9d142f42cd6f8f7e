#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "client/data/node_health.h"
#include "common/range_set.h"
#include "proto/storage.pb.h"

namespace quorumfs {

// One read of a fragment from one node, including its repetitions after deferrals.
struct FragmentFetch {
  NodeHealth& node;
  const Lane lane;
  const SegmentId segment_id;
  const int shard_index;
  const RangeSet ranges;
  const TimePoint start_time;
  // Of the latest request.
  TimePoint send_time = start_time;
  // The latest evidence that the response will come.
  TimePoint progress_time = start_time;
  size_t partial_frame_bytes = 0;
  // The node has put it into its queue.
  bool is_deferred = false;
  std::optional<Result<Buffer>> result;
  // Notified at each deferral, and with the result.
  WaitQueue changed;
};

// Sends the read requests of a client, follows the flow control of the nodes (see ReadScheduler),
// and collects the evidence that tells a queue from a silent node.
class FragmentFetcher {
 public:
  FragmentFetcher(DataPathContext& context, NodeHealthTable& health);

  // Fetches that start together must have the same `start_time`. Once the caller has dropped the
  // result, a deferred request is not repeated, but a response is still acknowledged.
  std::shared_ptr<FragmentFetch> start_fetch(NodeHealth& node, Lane lane, SegmentId segment_id,
                                             int shard_index, const RangeSet& ranges,
                                             TimePoint start_time);
  // Later fetches take their bytes from `fetch`, for as long as it is among the last few. Decoding
  // needs cells of other data shards, which a sequential reader is about to read.
  void retain_fetch(std::shared_ptr<FragmentFetch> fetch);
  void drop_retained_fetches();
  // Advances `fetch.progress_time` if its response is arriving or is queued behind earlier ones.
  void update_progress_time(FragmentFetch& fetch) const;
  // Returns true if `node` has recently deferred a read of this client.
  bool is_node_busy(const NodeHealth& node) const;

 private:
  using Fetches = std::vector<std::shared_ptr<FragmentFetch>>;

  // `retained_fetches` overlap the ranges of `fetch`.
  Task<void> run_fetch(std::shared_ptr<FragmentFetch> fetch, Fetches retained_fetches);
  // Errors: those of kReadFragment; kNotSent if the caller has dropped `fetch`.
  Task<Result<Buffer>> request_ranges(const std::shared_ptr<FragmentFetch>& fetch, RangeSet ranges);
  void record_data_response(FragmentFetch& fetch,
                            const Envelope<proto::ReadFragmentResponse>& response);

  DataPathContext& context_;
  NodeHealthTable& health_;
  // The time of the latest response with data, and the highest send time of such a request.
  TimePoint last_response_time_;
  TimePoint answered_request_time_;
  // Oldest first.
  std::deque<std::shared_ptr<FragmentFetch>> retained_fetches_;
  uint64_t retained_bytes_ = 0;
  prometheus::Counter& received_bytes_counter_;
  TaskScope tasks_;
};

}  // namespace quorumfs
