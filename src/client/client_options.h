#pragma once

#include <cstdint>
#include <string>

#include "client/data/data_path_options.h"
#include "common/feature_version.h"
#include "common/time.h"
#include "protocol/routing/group_client.h"
#include "protocol/write_deadline.h"

namespace quorumfs {

// The [client] section of the configuration.
struct ClientOptions {
  // Shown on the dashboard. A configuration file defaults to <host name>:<process id>.
  std::string name;
  // The path of the credential's volume that is the client's root. Empty selects the first.
  std::string root_volume;
  // The client reports no higher feature version, so that a rolling upgrade can be rehearsed.
  FeatureVersion max_feature_version = kMaxFeatureVersion;
  // Covers queueing, placement, shards, commit and retries of one write.
  Duration write_timeout = kDefaultWriteTimeout;
  // A commit is sent only while this much of `write_timeout` is left, to survive a failover, plus
  // the recent latency of the leaders.
  Duration commit_reserve = kDefaultCommitReserve;
  // Of reads and namespace operations.
  Duration operation_timeout = 10s;
  // Writes beyond this count are refused with kOverloaded.
  uint32_t max_pending_write_count = 16384;
  // Per sequentially read file. 0 disables read-ahead.
  uint64_t max_read_ahead_bytes = uint64_t{32} << 20;
  // Threads that encrypt, send and receive large transfers. 0 leaves that to the event loop.
  uint32_t network_thread_count = 4;
  // Moves all other connections to those threads too. That gains 8 to 100% where the event loop is
  // the limit, but costs a single writer 5 to 13%. Turn it on for a mount with dozens of concurrent
  // writers. See journal/experiments/mount-throughput.md.
  bool use_threads_for_small_requests = false;
  // Defence: writes to a generation that is known to have ended fail without a request.
  bool remember_file_gone = true;
  // Defence: after a write missed its deadline, writes to the same target are refused at once
  // until a probe succeeds.
  bool refuse_unreachable_targets = true;
  // Caches directories. Off, every path component takes a request.
  bool use_read_leases = true;
  // A mutation whose outcome is unknown at its deadline waits, without a limit, until its partition
  // reports whether it was applied. Set by the mount option `hard`; not a configuration key.
  bool waits_for_settlement = false;
  // Results have FileAttributes::lease_expiry. Set by the mount; not a configuration key.
  bool pins_directories = false;
  DataPathOptions data_path;
  GroupClientOptions group_client;

  template <typename Visitor>
  void visit_fields(Visitor& visit) {
    visit("name", name);
    visit("root_volume", root_volume);
    visit("max_feature_version", max_feature_version);
    visit("write_timeout_ms", write_timeout);
    visit("commit_reserve_ms", commit_reserve);
    visit("operation_timeout_ms", operation_timeout);
    visit("max_pending_write_count", max_pending_write_count);
    visit("max_read_ahead_bytes", max_read_ahead_bytes);
    visit("network_thread_count", network_thread_count);
    visit("use_threads_for_small_requests", use_threads_for_small_requests);
    visit("use_read_leases", use_read_leases);
    data_path.visit_fields(visit);
    group_client.visit_fields(visit);
  }

  template <typename Visitor>
  void visit_experiments(Visitor& visit) {
    visit("remember_file_gone", remember_file_gone);
    visit("refuse_unreachable_targets", refuse_unreachable_targets);
    data_path.visit_experiments(visit);
    group_client.visit_experiments(visit);
  }
};

}  // namespace quorumfs
