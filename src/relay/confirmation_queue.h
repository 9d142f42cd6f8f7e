#pragma once

#include <deque>
#include <functional>
#include <map>

#include "cluster/cluster_view.h"
#include "io/runtime/task_scope.h"
#include "protocol/heartbeat_methods.h"
#include "rpc/rpc_server.h"

namespace quorumfs {

// Returns whether the leader has neither dropped the client's watches after `known_sequence`, nor
// started the timeout of a notification that the client may lack.
bool is_session_confirmed(const proto::PartitionConfirmation& confirmation, uint64_t client_id,
                          uint64_t known_sequence);

// Lets all requests for a partition's confirmation share one query per round. A request gets only
// the results of rounds that have started after its arrival, so no clock decides what it proves.
// Each partition is answered independently of the others. It is idle without requests.
class ConfirmationQueue {
 public:
  struct Options {
    Duration min_round_interval;
    // The response waits this long for all of its partitions.
    Duration response_delay;
  };
  // Starts a query of each partition, whose result goes to add_confirmation(), or is lost.
  using RoundHandler = std::function<void(uint64_t round, const std::vector<PartitionId>&)>;

  ConfirmationQueue(Runtime& runtime, RpcServer& rpc_server, const ClusterView& cluster_view,
                    Options options, RoundHandler start_round);

  // A request with a client id learns nothing about other clients. Partitions that the cluster map
  // lacks get no answer. Errors: kInvalidArgument.
  Task<Result<proto::ConfirmationResponse>> serve_request(proto::ConfirmationRequest request,
                                                          uint64_t connection_id);
  void add_confirmation(uint64_t round, const proto::PartitionConfirmation& confirmation);
  // Includes the partition in the next round, if a request still waits for it.
  void repeat_query(PartitionId partition_id);

 private:
  struct PendingRequest {
    uint64_t client_id = 0;
    uint64_t connection_id = 0;
    // The first round that starts after the request's arrival.
    uint64_t first_round = 0;
    Deadline deadline;
    int unanswered_count = 0;
    bool has_response = false;
    // The answers that have not been sent.
    proto::ConfirmationResponse part;
    WaitQueue answered;

    bool has_unsent_answer() const;
    proto::ConfirmationResponse take_part();
  };
  struct Waiter {
    std::shared_ptr<PendingRequest> request;
    uint64_t known_sequence = 0;
  };
  struct PartitionState {
    // In the order of their arrival.
    std::deque<Waiter> waiters;
    bool is_due = false;
  };

  static void add_answer(const Waiter& waiter, const proto::PartitionConfirmation& confirmation);
  void schedule_query(PartitionId partition_id, PartitionState& partition);
  void run_round();
  Task<void> send_late_answers(std::shared_ptr<PendingRequest> request);

  Runtime& runtime_;
  RpcServer& rpc_server_;
  const ClusterView& cluster_view_;
  const Options options_;
  const RoundHandler start_round_;
  // By partition id.
  std::deque<PartitionState> partitions_;
  std::vector<PartitionId> due_partition_ids_;
  uint64_t next_round_ = 1;
  TimePoint next_round_time_;
  Callback round_callback_{[this] { run_round(); }};
  TaskScope tasks_;
};

}  // namespace quorumfs
