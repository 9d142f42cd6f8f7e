#pragma once

#include <cstdint>

#include "common/time.h"

namespace quorumfs {

// The [metadata] section. docs/design/metadata.md explains each key.
struct MetadataOptions {
  // Of the read leases on directories; 0 grants none. An rmdir can wait for it in
  // two partitions.
  Duration directory_lease = 900ms;
  // A client's flock and fcntl locks are released after this long without a renewal.
  Duration lock_timeout = 10s;
  // The response to a change waits this long for the mounts that have the file open.
  Duration watch_timeout = 300ms;
  // How long the sessions of an epoch are kept after it has ended.
  Duration session_retention = 15min;
  // A partition that has commits removes at most this many more entries per second than it
  // creates. 0 is unlimited.
  uint64_t bulk_removal_rate = 1000;
  // Above this many commits per second, a partition creates the inodes of new files in less loaded
  // partitions. 0 never does.
  uint64_t spill_commit_rate = 2000;

  template <typename Visitor>
  void visit_fields(Visitor& visit) {
    visit("directory_lease_ms", directory_lease);
    visit("lock_timeout_ms", lock_timeout);
    visit("watch_timeout_ms", watch_timeout);
    visit("session_retention_ms", session_retention);
    visit("bulk_removal_rate", bulk_removal_rate);
    visit("spill_commit_rate", spill_commit_rate);
  }
};

}  // namespace quorumfs
