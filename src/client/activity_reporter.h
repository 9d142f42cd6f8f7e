#pragma once

#include <string>

#include "cluster/client_activity.h"
#include "cluster/cluster_view.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

// Sums a client's operations and reports them to a node. An idle client sends nothing.
class ActivityReporter {
 public:
  ActivityReporter(RpcClient& rpc_client, ClusterView& cluster_view, const uint64_t& client_id,
                   std::string name);

  void record_write(uint64_t byte_count, Duration latency);
  void record_failed_write();
  void record_read(uint64_t byte_count);
  // Reports the open interval now, and waits briefly for the node's answer.
  Task<void> flush_report();

 private:
  proto::ClientActivity& get_open_interval();
  proto::ClientActivity take_report();
  std::optional<Peer> choose_peer() const;
  void send_report();

  RpcClient& rpc_client_;
  ClusterView& cluster_view_;
  const uint64_t& client_id_;
  std::string name_;
  TimePoint interval_start_time_;
  proto::ClientActivity activity_;
  Callback timer_{[this] { send_report(); }};
};

}  // namespace quorumfs
