#pragma once

#include "client/data/data_path.h"
#include "cluster/cluster_view.h"
#include "io/runtime/task_scope.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

// Detects the end of an outage of this client's network with datagrams, and then restarts the
// connections. TCP's exponential backoff would keep them silent for up to 1.6 s more.
class OutageDetector {
 public:
  OutageDetector(RpcClient& rpc_client, ClusterView& cluster_view, DataPath& data_path)
      : rpc_client_(rpc_client), cluster_view_(cluster_view), data_path_(data_path) {}

  // Keeps the detection running until at least `end_time`.
  void monitor_until(TimePoint end_time);

 private:
  Task<void> send_pings();
  Task<bool> ping_next_node(Deadline deadline);

  RpcClient& rpc_client_;
  ClusterView& cluster_view_;
  DataPath& data_path_;
  Runtime& runtime_ = rpc_client_.get_runtime();
  TimePoint end_time_;
  uint32_t next_node_index_ = 0;
  TaskScope scope_{runtime_};
};

}  // namespace quorumfs
