#pragma once

#include <functional>

#include "proto/common.pb.h"

namespace quorumfs {

// Reports the progress of a one-stripe write to an overlapped commit.
struct StripeObserver {
  // Called once the location of the stripe's first copy is fixed, before its shards are durable.
  std::function<void(const proto::Extent&)> handle_first_copy;
  // Set if the first copy reached its quorum on nodes that were neither fenced nor restarted since
  // before handle_first_copy was called. Every settlement then finds these shards.
  bool has_unfenced_quorum = false;
};

}  // namespace quorumfs
