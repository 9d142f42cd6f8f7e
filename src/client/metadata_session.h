#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <tuple>

#include "client/transient_error.h"
#include "io/runtime/task_scope.h"
#include "protocol/metadata_methods.h"
#include "protocol/routing/group_client.h"

namespace quorumfs {

class ChangeInterrupter;

// Returns whether a mutation failed because its partition did not process it in time.
template <typename T>
bool is_transient_failure(const Result<T>& result) {
  return !result && is_transient_error(result.error());
}

// A client's requests to the metadata partitions. Each mutation applies at most once. One that was
// cancelled or whose outcome is unknown is aborted in the background, and until that has settled
// it, later requests to its partition wait. A committing transaction counts as settled, because its
// locks order those requests. It must outlive its tasks.
class MetadataSession {
 public:
  // See ClientOptions::waits_for_settlement.
  MetadataSession(Runtime& runtime, GroupClient& group_client, ClusterView& cluster_view,
                  bool waits_for_settlement);

  // Sets the session header of `request`. If that has an epoch, a later rollback gives kAborted.
  // Errors: the operation's; kUnavailable and kOverloaded (never applied); kOutcomeUnknown.
  Task<Result<proto::MutationResponse>> send_mutation(proto::MutationRequest request,
                                                      Deadline deadline,
                                                      GroupCallOptions options = {});

  // While the result exists, it runs the new changes of the inode's size and attributes, and the
  // links, removals and renames that it routes.
  std::shared_ptr<ChangeInterrupter> make_changes_interruptible(InodeId inode_id,
                                                                Duration attempt_timeout);

  // Sends a request that changes nothing.
  template <typename Request, typename Response>
  Task<Result<Response>> send_query(PartitionId partition_id, GroupMethod<Request, Response> method,
                                    Request request, Deadline deadline,
                                    GroupCallOptions options = {}) {
    QFS_CO_RETURN_IF_ERROR(co_await wait_until_settled(partition_id, deadline));
    options.is_read_only = true;
    co_return co_await group_client_.call(partition_id, method, std::move(request), deadline,
                                          options);
  }

  // Like send_query(), for a request that no mutation has to precede.
  template <typename Request, typename Response>
  Task<Result<Response>> send_renewal(PartitionId partition_id,
                                      GroupMethod<Request, Response> method, Request request,
                                      Deadline deadline, GroupCallOptions options = {}) {
    options.is_read_only = true;
    return group_client_.call(partition_id, method, std::move(request), deadline, options);
  }

  bool is_settled(PartitionId partition_id) const;
  // Errors: kUnavailable if an earlier mutation is still unsettled at `deadline`.
  Task<Result<void>> wait_until_settled(PartitionId partition_id, Deadline deadline);
  // Returns the latest deadline of the unsettled changes that were abandoned at `start_time` or
  // later, outside `excluded_partition_id`. Lock requests do not count.
  std::optional<Deadline> find_unsettled_deadline(TimePoint start_time,
                                                  PartitionId excluded_partition_id) const;
  // Notified after each settlement.
  WaitQueue& get_settlement_queue() { return change_settled_; }
  // Succeeds once the partition has replicated a mutation that changes nothing.
  Task<Result<void>> probe_partition(PartitionId partition_id, Deadline deadline);

  // Returns the presumed leader, or 0 if there is no connection to it.
  NodeId find_connected_leader(PartitionId partition_id, const RpcClient& rpc_client) const;
  Leadership get_leadership(PartitionId partition_id) const {
    return group_client_.get_leadership(partition_id);
  }
  // See GroupClient::monitor_leader().
  void monitor_leader(PartitionId partition_id) { group_client_.monitor_leader(partition_id); }
  void record_leadership(PartitionId partition_id, const Leadership& leadership) {
    group_client_.record_leadership(partition_id, leadership);
  }
  [[nodiscard]] std::shared_ptr<void> subscribe_to_leader_changes(
      std::function<void(GroupId)> handler) {
    return group_client_.subscribe_to_leader_changes(std::move(handler));
  }

  // The value changes only in Client::decode_state().
  const uint64_t& get_client_id() const { return client_id_; }
  // Returns whether every mutation has a known outcome.
  bool is_quiescent() const;
  auto get_state_fields() { return std::tie(client_id_, next_sequence_); }

 private:
  // The result of the abort that settled a sequence.
  using Settlement = std::optional<Result<proto::MutationResponse>>;

  struct UnsettledChange {
    PartitionId partition_id = 0;
    TimePoint abandon_time;
    Deadline deadline;
  };

  struct PartitionState {
    // The sequences in progress and those in `unsettled_epochs`.
    absl::btree_set<uint64_t> unresolved_sequences;
    // The epoch in the session header of each sequence that awaits its abort.
    std::map<uint64_t, Epoch> unsettled_epochs;
    WaitQueue became_settled;
  };

  std::shared_ptr<ChangeInterrupter> find_interrupter(const proto::MutationRequest& request) const;
  Task<Result<proto::MutationResponse>> send_attempt(proto::MutationRequest request,
                                                     Deadline deadline, GroupCallOptions options);
  Task<Result<proto::MutationResponse>> send_sequence(PartitionId partition_id,
                                                      proto::MutationRequest request,
                                                      Deadline deadline, GroupCallOptions options);
  void set_session_header(proto::MutationRequest& request, const PartitionState& partition,
                          uint64_t sequence, Epoch epoch) const;
  // Returns the result of the mutation, or kAborted if it was not applied.
  Task<Result<proto::MutationResponse>> send_abort(PartitionId partition_id, uint64_t sequence,
                                                   Epoch epoch, Deadline deadline,
                                                   bool reports_decision = false);
  Task<bool> wait_for_epoch_after(Epoch epoch, Deadline deadline);
  Task<void> settle_sequence(PartitionId partition_id, uint64_t sequence,
                             std::shared_ptr<Settlement> settlement);

  Runtime& runtime_;
  GroupClient& group_client_;
  ClusterView& cluster_view_;
  const bool waits_for_settlement_;
  uint64_t client_id_;
  uint64_t next_sequence_ = 1;
  std::map<PartitionId, PartitionState> partitions_;
  // By sequence.
  std::map<uint64_t, UnsettledChange> unsettled_changes_;
  std::map<InodeId, std::weak_ptr<ChangeInterrupter>> interrupters_;
  WaitQueue change_settled_;
  TaskScope scope_;
};

}  // namespace quorumfs
