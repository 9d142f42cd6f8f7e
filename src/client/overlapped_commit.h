// The client's part of the overlapped commit (journal/overlapped-commit.md).
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "client/data/stripe_observer.h"
#include "client/metadata_session.h"

namespace quorumfs {

// Delivers the confirmations of acknowledged intents: with the next intent for the same partition,
// or else in a mutation of their own. The partition's leader settles those that are lost.
class ConfirmationQueue {
 public:
  ConfirmationQueue(Runtime& runtime, MetadataSession& session);

  void add_confirmation(proto::IntentConfirmation confirmation);
  // Moves queued confirmations into `request`.
  void take_confirmations(PartitionId partition_id, proto::MutationRequest& request);

 private:
  struct PartitionQueue {
    std::vector<proto::IntentConfirmation> confirmations;
    TimePoint flush_time;
    bool has_flush_task = false;
  };

  Task<void> flush_after_delay(PartitionId partition_id);
  Task<void> send_confirmations(PartitionId partition_id, proto::MutationRequest request);

  Runtime& runtime_;
  MetadataSession& session_;
  std::map<PartitionId, PartitionQueue> queues_;
  TaskScope scope_;
};

// The commit of one write. Its intent is sent as soon as the observer learns the extent.
class OverlappedCommit {
 public:
  // `write` has no extents.
  OverlappedCommit(Runtime& runtime, MetadataSession& session, ConfirmationQueue& confirmations,
                   proto::CommitWrite write, Deadline deadline);

  StripeObserver& get_observer() { return observer_; }

  // `extents` is the result of DataPath::write_data(). The write can succeed although that failed,
  // if the leader has settled the intent.
  // Errors: those of `extents` and of a commit; kAborted (not applied; the caller may repeat it).
  Task<Result<proto::MutationResponse>> finish_write(
      const Result<std::vector<proto::Extent>>& extents);

 private:
  Task<void> send_intent(proto::Extent extent);
  proto::MutationRequest make_request(const proto::Extent& extent) const;
  // Returns `cause` if the write is certain not to apply, and otherwise the sequence's result.
  Task<Result<proto::MutationResponse>> abort_write(Error cause);

  MetadataSession& session_;
  ConfirmationQueue& confirmations_;
  const proto::CommitWrite write_;
  const PartitionId partition_id_;
  const Deadline deadline_;
  StripeObserver observer_;
  std::optional<MetadataSession::Sequence> sequence_;
  std::optional<Result<proto::MutationResponse>> intent_result_;
  TaskScope scope_;
};

}  // namespace quorumfs
