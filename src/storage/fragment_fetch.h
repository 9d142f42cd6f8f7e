#pragma once

#include <algorithm>

#include "cluster/cluster_view.h"
#include "common/range_set.h"
#include "proto/storage.pb.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

inline constexpr Duration kFragmentFetchTimeout = 10s;

// Calls `method` of another storage node, for at most kFragmentFetchTimeout.
// Errors: those of the call; kProtocolError unless the payload has `expected_length` bytes.
template <typename Request, typename Response>
Task<Result<Buffer>> fetch_fragment_payload(RpcClient& client, ClusterView& view, NodeId node_id,
                                            Method<Request, Response> method, Request request,
                                            size_t expected_length, Deadline deadline) {
  const std::optional<Peer> peer = view.find_peer(node_id);
  if (!peer) {
    view.request_refresh();
    co_return make_error(ErrorCode::kNotSent, "node {:016x} is not in the cluster map", node_id);
  }
  deadline = std::min(deadline, client.get_runtime().get_time() + kFragmentFetchTimeout);
  QFS_CO_ASSIGN_OR_RETURN(auto response, co_await client.call_with_payload(
                                             *peer, method, request, {}, deadline, Lane::kBulk));
  if (response.payload.size() != expected_length) {
    co_return make_error(ErrorCode::kProtocolError, "node {:016x} returned {} bytes, expected {}",
                         node_id, response.payload.size(), expected_length);
  }
  co_return std::move(response.payload);
}

inline proto::ReadFragmentRequest make_read_request(SegmentId segment_id, uint32_t shard_index,
                                                    const RangeSet& ranges) {
  proto::ReadFragmentRequest request;
  request.set_segment_id(segment_id);
  request.set_shard_index(shard_index);
  *request.mutable_ranges() = ranges.to_proto();
  return request;
}

}  // namespace quorumfs
