#pragma once

#include "cluster/cluster_view.h"
#include "metadata/sessions/client_session_table.h"
#include "replication/replica.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

// Notifies the watchers of a popular file through the heartbeat relays, for one term of a leader.
// It only saves messages: the caller notifies each watcher that has not acknowledged afterwards.
class ChangeForwarder {
 public:
  // The leader notifies fewer watchers in about the time that two further transmissions take.
  static constexpr size_t kMinWatcherCount = 128;

  ChangeForwarder(Replica& replica, RpcClient& rpc_client, const ClusterView& cluster_view,
                  ClientSessionTable& sessions);

  bool should_forward(size_t watcher_count) const;
  // Records the acknowledgements of `client_ids` in their sessions. Returns within 50 ms.
  Task<void> forward_change(std::shared_ptr<const proto::WatchNotification> change,
                            std::vector<uint64_t> client_ids);

 private:
  Replica& replica_;
  Runtime& runtime_;
  RpcClient& rpc_client_;
  const ClusterView& cluster_view_;
  ClientSessionTable& sessions_;
  TimePoint suspension_end_time_;
};

}  // namespace quorumfs
