#pragma once

#include <cstdint>

#include "common/time.h"

namespace quorumfs::raft {

// A member that catches up from a snapshot continues after a silence of up to this duration.
inline constexpr Duration kMaxCatchUpInterruption = 30s;
// The followers that monitor a leader most closely. One of them may be slow together with it.
inline constexpr uint32_t kSuccessorCount = 2;
// With this many demoted or saturated voters, another leader would be no faster.
inline constexpr uint32_t kSlowVoterLimit = 3;

// docs/design/replication.md explains each key.
struct Options {
  Duration heartbeat_interval = 50ms;
  // A follower campaigns after between 1 and 1.5 times this without a message from the leader.
  Duration election_timeout = 300ms;
  // A follower takes over once its pings of the leader have been late for this long, or longer if
  // all round trips vary. 0 disables that.
  Duration takeover_timeout = 20ms;
  // A leader whose disk repeatedly lags this far behind the commits hands over. 0 disables that.
  Duration slow_leader_threshold = 50ms;
  // How long a replica that was slow or was deposed avoids leadership.
  Duration demotion_period = 10s;
  // Followers beyond a quorum and one spare get entries with their heartbeats, or once a commit is
  // this late. With 0, every follower gets them at once.
  Duration lazy_follower_delay = 4ms;
  uint32_t max_batches_in_flight = 2;
  uint64_t max_batch_bytes = 512 << 10;

  // Replaces `election_timeout` after the connection to the leader has closed.
  Duration get_disconnection_timeout() const { return 3 * takeover_timeout; }

  template <typename Visitor>
  void visit_fields(Visitor& visit) {
    visit("heartbeat_interval_ms", heartbeat_interval);
    visit("election_timeout_ms", election_timeout);
    visit("takeover_timeout_ms", takeover_timeout);
    visit("slow_leader_threshold_ms", slow_leader_threshold);
    visit("demotion_period_ms", demotion_period);
    visit("lazy_follower_delay_ms", lazy_follower_delay);
    visit("max_batches_in_flight", max_batches_in_flight);
    visit("max_batch_bytes", max_batch_bytes);
  }
};

}  // namespace quorumfs::raft
