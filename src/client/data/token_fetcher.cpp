#include "client/data/token_fetcher.h"

#include "protocol/storage_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kFetchTimeout = 5s;

}  // namespace

void TokenFetcher::request_tokens(const std::shared_ptr<OpenSegment>& segment, Lane lane) {
  if (std::exchange(segment->has_requested_tokens, true)) return;
  for (int i = 0; i < kShardCount; ++i) {
    if (segment->latest_tokens[i].incarnation == 0) tasks_.spawn(fetch_token(segment, i, lane));
  }
}

// After a failure, the member's first response to a write provides the token.
Task<void> TokenFetcher::fetch_token(std::shared_ptr<OpenSegment> segment, int shard_index,
                                     Lane lane) {
  // A shard without bytes stores nothing.
  proto::WriteShardRequest request;
  request.set_segment_id(segment->segment_id);
  const Result<proto::FenceToken> response =
      co_await context_.rpc_client.call(segment->members[shard_index]->peer, kWriteShard, request,
                                        context_.runtime.get_time() + kFetchTimeout, lane);
  FenceToken& token = segment->latest_tokens[shard_index];
  if (response && token.incarnation == 0)
    token = {response->incarnation(), response->fence_count()};
}

}  // namespace quorumfs
