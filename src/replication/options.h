#pragma once

#include <cstdint>

#include "common/time.h"

namespace quorumfs {

// The [replication] section. docs/design/replication.md explains each key.
struct ReplicationOptions {
  Duration heartbeat_interval = 50ms;
  // A follower campaigns after between 1 and 1.5 times this without a message from the leader.
  Duration election_timeout = 300ms;
  uint64_t journal_bytes = 32 << 20;
  // Memory for cached keys and values, shared by the replicas of the node.
  uint64_t cache_bytes = 64 << 20;

  template <typename Visitor>
  void visit_fields(Visitor& visit) {
    visit("heartbeat_interval_ms", heartbeat_interval);
    visit("election_timeout_ms", election_timeout);
    visit("journal_bytes", journal_bytes);
    visit("cache_bytes", cache_bytes);
  }
};

}  // namespace quorumfs
