// How clients and leaders divide the timeout of a write. Each reserve and margin is a time before
// the commit's deadline. The margins also apply to the other mutations.
#pragma once

#include <algorithm>

#include "common/time.h"

namespace quorumfs {

inline constexpr Duration kDefaultWriteTimeout = 2s;
// The client sends no commit later than this, so its shards must be stored by then.
inline constexpr Duration kDefaultCommitReserve = 900ms;
// A busy leader refuses the commits in its queue. If it failed, they would need an election and a
// repetition.
inline constexpr Duration kFailoverReserve = 800ms;
// The leader stops waiting for the watchers of an applied change, and responds.
inline constexpr Duration kWatcherWaitMargin = 400ms;
// The client aborts an unanswered mutation.
inline constexpr Duration kClientAbortMargin = 300ms;
// The leader aborts a repeated mutation instead of refusing it, because no further attempt fits.
inline constexpr Duration kLeaderAbortMargin = 170ms;
// The leader stops waiting for a lock or for admission, and refuses the mutation.
inline constexpr Duration kLockWaitMargin = 64ms;

// The longest delay before a leader repeats a mutation after a conflict. Jitter adds up to half.
inline constexpr Duration kMaxConflictDelay = 64ms;

// Returns the time from the start of a write to its commit's deadline. The rest of `write_timeout`
// is left for returning the result to the caller.
constexpr Duration get_commit_timeout(Duration write_timeout) {
  return write_timeout - write_timeout / 20;
}

// Returns the time that a write has for storing its shards.
constexpr Duration get_shard_timeout(Duration write_timeout, Duration commit_reserve) {
  const Duration commit_timeout = get_commit_timeout(write_timeout);
  return commit_timeout - std::min(commit_reserve, commit_timeout * 3 / 4);
}

// Returns how long a commit that arrives with `remaining_time` may wait in a leader's queue.
constexpr Duration get_commit_queue_timeout(Duration remaining_time) {
  return std::clamp(remaining_time - kFailoverReserve, remaining_time / 8, remaining_time / 2);
}

static_assert(get_shard_timeout(kDefaultWriteTimeout, kDefaultCommitReserve) +
                      kDefaultCommitReserve ==
                  get_commit_timeout(kDefaultWriteTimeout),
              "the default timeout must have room for the whole commit reserve");
static_assert(kDefaultCommitReserve > kFailoverReserve,
              "the latest commit must survive a failover");
static_assert(kFailoverReserve > kWatcherWaitMargin,
              "a queued commit must leave time for its watchers");
static_assert(kWatcherWaitMargin > kClientAbortMargin, "a slow watcher must not cause an abort");
static_assert(kClientAbortMargin > kLeaderAbortMargin,
              "the client's abort also crosses the network");
static_assert(kLeaderAbortMargin > kLockWaitMargin + kMaxConflictDelay * 3 / 2,
              "a repeated mutation whose wait for a lock has ended must get a definite result");

}  // namespace quorumfs
