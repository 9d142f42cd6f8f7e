#pragma once

#include <absl/container/node_hash_map.h>

#include <map>
#include <tuple>

#include "metadata/removal_throttle.h"
#include "metadata/service_context.h"
#include "metadata/state/partition.h"
#include "metadata/transactions/conflict_queues.h"
#include "replication/replica.h"
#include "rpc/principal.h"

namespace quorumfs {

// Serves kMutate for the partitions of a node.
class MutationHandler {
 public:
  explicit MutationHandler(ServiceContext& context);

  // Returns the mutation's replicated result. It repeats a transaction after a conflict, and waits
  // for an unfinished one, until `deadline`.
  Task<Result<proto::MutationResponse>> handle_mutation(Replica& replica, Partition& partition,
                                                        proto::MutationRequest request,
                                                        Principal principal, Deadline deadline);

 private:
  // The partition, the client id and the sequence.
  using CommitKey = std::tuple<PartitionId, uint64_t, uint64_t>;

  Task<Result<proto::MutationResponse>> propose_commit_once(Replica& replica, Partition& partition,
                                                            proto::PartitionCommand& command,
                                                            Deadline deadline);
  Task<Result<proto::MutationResponse>> propose_mutation(Replica& replica, Partition& partition,
                                                         proto::PartitionCommand& command,
                                                         Deadline deadline);
  // Like Replica::propose(), behind the partition's RemovalThrottle.
  Task<Result<std::string>> propose_removal(Replica& replica, std::string command,
                                            Deadline deadline);
  RemovalThrottle& get_removal_throttle(PartitionId partition_id);
  // Returns an error if this replica alone proves that to be the result of the commit.
  Result<void> refuse_dead_commit(const Partition& partition,
                                  const proto::MutationRequest& request) const;
  PartitionId choose_inode_partition(PartitionId partition_id,
                                     const proto::MutationRequest& request);
  void count_result(const proto::MutationRequest& request,
                    const Result<proto::MutationResponse>& result);

  ServiceContext& context_;
  std::map<PartitionId, RemovalThrottle> removal_throttles_;
  // Each queue is notified when its commit or abort ends.
  absl::node_hash_map<CommitKey, WaitQueue> running_commits_;
  ConflictQueueTable conflict_queues_;
  uint64_t next_directory_index_;
  prometheus::Counter& commit_counter_;
  prometheus::Counter& other_mutation_counter_;
  prometheus::Counter& file_gone_counter_;
  prometheus::Counter& conflict_counter_;
  prometheus::Counter& spill_counter_;
};

}  // namespace quorumfs
