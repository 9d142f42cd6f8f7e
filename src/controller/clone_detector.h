#pragma once

#include <map>
#include <string>
#include <vector>

#include "controller/options.h"
#include "proto/controller.pb.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

// Finds processes that run on a copy of a node's directories. Of two processes with one node id,
// the one that answers at the address in the cluster map is the node.
class CloneDetector {
 public:
  CloneDetector(RpcClient& rpc_client, const ControllerOptions& options)
      : rpc_client_(rpc_client), report_lifetime_(options.down_timeout) {}

  // `current` is the sender's record in the map, or null. It is not used after a suspension.
  // Errors: kConflict if the sender is a clone.
  Task<Result<void>> check_sender(const proto::HeartbeatRequest& heartbeat,
                                  const proto::NodeRecord* current);
  // Returns one sentence for each clone that is still running.
  std::vector<std::string> describe_clones();

 private:
  void remove_expired_reports();

  RpcClient& rpc_client_;
  const Duration report_lifetime_;
  // By description.
  std::map<std::string, TimePoint> report_times_;
};

}  // namespace quorumfs
