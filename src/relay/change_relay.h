#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "protocol/forwarding_methods.h"
#include "rpc/rpc_server.h"

namespace quorumfs {

// Forwards a leader's notification to the clients of this relay, and returns their acknowledgements
// in one response. Call RpcServer::stop() before destroying it.
class ChangeRelay {
 public:
  ChangeRelay(Runtime& runtime, RpcServer& rpc_server);

  // For each heartbeat. The client's changes go to `connection_id` for a short time.
  void record_client(uint64_t client_id, uint64_t connection_id);

 private:
  struct ClientRecord {
    uint64_t connection_id = 0;
    TimePoint expiry_time;
  };
  struct PendingChange {
    absl::flat_hash_set<uint64_t> awaited_client_ids;
    proto::ForwardChangeResponse response;
    WaitQueue finished;
  };

  Task<Result<proto::ForwardChangeResponse>> forward_change(proto::ForwardChangeRequest request);
  void record_acknowledgement(const proto::ChangeAcknowledgement& acknowledgement);

  Runtime& runtime_;
  RpcServer& rpc_server_;
  prometheus::Counter& notification_counter_;
  absl::flat_hash_map<uint64_t, ClientRecord> clients_;
  TimePoint next_sweep_time_;
  // By change id.
  absl::flat_hash_map<uint64_t, PendingChange*> pending_changes_;
};

}  // namespace quorumfs
