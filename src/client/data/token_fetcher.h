#pragma once

#include <memory>

#include "client/data/open_segment.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

// Learns the FenceTokens of a segment before its first write, so that a write lease can name it.
class TokenFetcher {
 public:
  explicit TokenFetcher(DataPathContext& context) : context_(context), tasks_(context.runtime) {}

  // Asks the members whose tokens are unknown, in the background. Does nothing the second time.
  void request_tokens(const std::shared_ptr<OpenSegment>& segment, Lane lane);

 private:
  Task<void> fetch_token(std::shared_ptr<OpenSegment> segment, int shard_index, Lane lane);

  DataPathContext& context_;
  TaskScope tasks_;
};

}  // namespace quorumfs
