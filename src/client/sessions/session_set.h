#pragma once

#include <functional>
#include <map>
#include <tuple>

#include "client/metadata_session.h"
#include "client/sessions/session_confirmer.h"
#include "proto/client_session.pb.h"

namespace quorumfs {

namespace proto {
class ForwardedChange;
}  // namespace proto

// A client's session with the leader of each partition. It renews the watches, claims and locks,
// and receives all notifications. See docs/design/sessions.md.
class SessionSet {
 public:
  class WatchHandler {
   public:
    virtual ~WatchHandler() = default;
    virtual bool has_watches(PartitionId partition_id) const = 0;
    // Adds what is due to `request`, and returns whether there is any.
    virtual bool collect_updates(PartitionId partition_id,
                                 proto::UpdateSessionRequest& request) = 0;
    // The leader may lack all watches except those that `request` has added.
    virtual void handle_lost_watches(PartitionId partition_id,
                                     const proto::UpdateSessionRequest& request) = 0;
    virtual void handle_response(PartitionId partition_id,
                                 const proto::UpdateSessionRequest& request,
                                 const proto::UpdateSessionResponse& response) = 0;
    virtual void handle_read_only_partition(PartitionId partition_id) = 0;
    // Must lead to a call of acknowledge_change().
    virtual void handle_change(PartitionId partition_id,
                               const proto::WatchNotification& change) = 0;
  };
  using RecallHandler = std::function<void(const proto::ReadLeaseStatus&)>;

  SessionSet(RpcClient& rpc_client, const ClusterView& cluster_view, MetadataSession& metadata);

  // A handler must be replaced before it is destroyed.
  void set_watch_handler(WatchHandler* handler);
  void set_recall_handler(RecallHandler handler) { recall_handler_ = std::move(handler); }

  // Asks the WatchHandler for its updates.
  void start_update(PartitionId partition_id);
  void acknowledge_change(PartitionId partition_id, uint64_t change_id);
  // If the release is lost, the leases expire, and the next read repeats it.
  void release_leases(PartitionId partition_id, const proto::ReadLeaseRequest& release);
  // Renews the client's locks in the partition while the result exists.
  std::shared_ptr<void> keep_locks(PartitionId partition_id);
  // Renews the claims of `holder_id` until the next call. 0 renews none.
  void keep_claims(PartitionId partition_id, uint64_t holder_id);
  // Changes whenever the partition may have lost or released something of this client.
  uint64_t get_registration_id(PartitionId partition_id) {
    return sessions_[partition_id].registration_id;
  }

  // Sends `request` beside the session's own sequence of updates. Errors: those of a query, after
  // 2 s.
  Task<Result<proto::UpdateSessionResponse>> send_request(PartitionId partition_id,
                                                          proto::UpdateSessionRequest request);
  // See SessionConfirmer::confirm_session().
  Task<Result<SessionConfirmation>> confirm_session(PartitionId partition_id) {
    return confirmer_.confirm_session(partition_id);
  }
  // Ends all watches, and sends the last updates. Returns false if `deadline` passed first.
  Task<bool> shut_down(Deadline deadline);

  // See Client::encode_state().
  void resume_sessions();
  auto get_state_fields() { return std::tie(sessions_); }

 private:
  struct Session {
    // These four are from the last response to an update.
    uint64_t registration_id = 0;
    NodeId connected_leader_id = 0;
    TimePoint response_time;
    Duration lock_timeout{0};
    uint64_t update_count = 0;
    uint64_t claim_holder_id = 0;
    std::weak_ptr<void> lock_reference;
    std::optional<proto::ReadLeaseRequest> lease_release;
    // From the notification until the response to its acknowledgement.
    absl::btree_set<uint64_t> received_change_ids;
    std::vector<uint64_t> handled_change_ids;
    // Of the received changes that only a relay has delivered.
    std::map<uint64_t, NodeId> relay_ids_by_change_id;
    // Present while the partition may record the client as a watcher.
    std::optional<TimePoint> last_watch_time;
    TimePoint last_renewal_time;
    bool needs_update = false;
    bool is_running = false;
    bool is_updating = false;
    bool is_relayed = false;
    bool is_polling = false;
    WaitQueue has_work;

    auto get_state_fields() { return std::tie(update_count, claim_holder_id, last_watch_time); }

    // Returns whether the session must move to the next leader without a delay.
    bool monitors_leader() const { return last_watch_time || !lock_reference.expired(); }
    bool needs_renewals() const { return monitors_leader() || claim_holder_id != 0; }
    Duration get_renewal_interval() const;
    TimePoint get_renewal_time() const { return last_renewal_time + get_renewal_interval(); }
  };

  // Returns whether the connection to the session's leader may be newer than its last update.
  bool may_have_reconnected(const Session& session) const;
  // Like send_request(), but a read-only partition gives a response without a status.
  Task<Result<proto::UpdateSessionResponse>> call_leader(PartitionId partition_id,
                                                         proto::UpdateSessionRequest request);
  void request_update(PartitionId partition_id);
  Task<void> send_acknowledgement(PartitionId partition_id, proto::UpdateSessionRequest request);
  void handle_notification(const proto::SessionStatus& status);
  void handle_status(const proto::SessionStatus& status);
  void handle_forwarded_change(const proto::ForwardedChange& forwarded);
  void handle_change(PartitionId partition_id, const proto::WatchNotification& change);
  // Returns false unless the acknowledgement is for a relay.
  bool acknowledge_to_relay(const Session& session, uint64_t change_id);
  Task<void> run_session(PartitionId partition_id);
  // Returns nullopt if no update is due.
  std::optional<proto::UpdateSessionRequest> collect_update(PartitionId partition_id);
  Task<void> deliver_update(PartitionId partition_id, proto::UpdateSessionRequest request);
  void start_renewal(NodeId node_id);
  Task<void> send_renewal(NodeId node_id, proto::RenewSessionsRequest request);
  Task<void> poll_status(PartitionId partition_id);

  Runtime& runtime_;
  RpcClient& rpc_client_;
  const ClusterView& cluster_view_;
  MetadataSession& metadata_;
  WatchHandler* watch_handler_ = nullptr;
  RecallHandler recall_handler_;
  std::map<PartitionId, Session> sessions_;
  bool is_stopping_ = false;
  WaitQueue update_finished_;
  SessionConfirmer confirmer_;
  std::shared_ptr<void> subscription_;
  std::shared_ptr<void> forwarding_subscription_;
  std::shared_ptr<void> leader_subscription_;
  TaskScope tasks_;
};

}  // namespace quorumfs
