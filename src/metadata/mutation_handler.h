#pragma once

#include <absl/container/node_hash_map.h>

#include <map>

#include "cluster/cluster_view.h"
#include "metadata/operations/operation.h"
#include "metadata/removal_throttle.h"
#include "metadata/snapshots/cut_checker.h"
#include "metadata/transactions/conflict_queues.h"
#include "metadata/write_once_guard.h"
#include "replication/replica.h"
#include "rpc/rpc_server.h"

namespace quorumfs {

class PartitionService;

// Takes the mutations of one partition from their arrival to their result.
class MutationHandler {
 public:
  explicit MutationHandler(PartitionService& partition);

  // Returns the mutation's replicated result, once the watchers know the change. It repeats a
  // transaction after a conflict, and waits for an unfinished one, until the caller's deadline.
  Task<Result<proto::MutationResponse>> handle_mutation(proto::MutationRequest request,
                                                        RequestContext context);
  // For kRepeatMutation. A refusal says nothing about the unanswered earlier attempt. So if no time
  // is left for another, the mutation is aborted, which gives it a definite result.
  Task<Result<proto::MutationResponse>> handle_repeated_mutation(proto::MutationRequest request,
                                                                 RequestContext context);

  // Returns a time in the past if no attempt of the mutation is running.
  Deadline get_latest_deadline(const proto::SessionHeader& session) const;

 private:
  // The client id and the sequence.
  using MutationId = std::pair<uint64_t, uint64_t>;

  Task<Result<proto::MutationResponse>> execute_mutation(proto::MutationRequest request,
                                                         const RequestContext& context,
                                                         Deadline deadline);
  Task<Result<proto::MutationResponse>> propose_commit_once(proto::PartitionCommand& command,
                                                            Deadline deadline);
  Task<Result<proto::MutationResponse>> propose_mutation(proto::PartitionCommand& command,
                                                         Deadline deadline);
  // Ends the read leases that conflict with `command`, and proposes it once.
  Task<Result<std::string>> propose_attempt(proto::PartitionCommand& command,
                                            const MutationTargets& targets, Deadline deadline);
  // Sets the fields that the leader decides anew for each attempt.
  void complete_command(proto::PartitionCommand& command, const MutationTargets& targets);
  // Like Replica::propose(), behind the RemovalThrottle.
  Task<Result<std::string>> propose_removal(std::string command, int entry_count,
                                            Deadline deadline);
  // Returns an error if this replica alone proves that to be the result of the commit.
  Result<void> refuse_dead_commit(const proto::MutationRequest& request) const;
  PartitionId choose_inode_partition(const proto::MutationRequest& request);
  void count_result(const proto::MutationRequest& request,
                    const Result<proto::MutationResponse>& result);

  PartitionService& partition_;
  Replica& replica_;
  Runtime& runtime_;
  ClusterView& cluster_view_;
  const PartitionId partition_id_;
  RemovalThrottle removal_throttle_;
  // Each queue is notified when its commit or abort ends.
  absl::node_hash_map<MutationId, WaitQueue> running_commits_;
  std::multimap<MutationId, Deadline> attempt_deadlines_;
  ConflictQueueTable conflict_queues_;
  CutChecker cut_checker_{partition_};
  WriteOnceGuard write_once_guard_;
  uint64_t next_directory_index_;
  prometheus::Counter& commit_counter_;
  prometheus::Counter& other_mutation_counter_;
  prometheus::Counter& file_gone_counter_;
  prometheus::Counter& conflict_counter_;
  prometheus::Counter& spill_counter_;
};

}  // namespace quorumfs
