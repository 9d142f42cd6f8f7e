#pragma once

#include <functional>
#include <map>

#include "client/metadata_session.h"
#include "client/sessions/relay_list.h"
#include "proto/client_session.pb.h"
#include "proto/heartbeat.pb.h"

namespace quorumfs {

// What a partition's leader has confirmed, after a read barrier that followed the request for it.
// The client has received each notification whose timeout had started by then. So for one
// `watch_timeout` from the request, no leader acknowledges an unknown change of a file that is
// watched under `registration_id`.
struct SessionConfirmation {
  uint64_t registration_id = 0;
  // The same holds for the files that the client has yet to register again.
  bool is_registering = false;
  // The partition accepts no changes, and has no sessions. The other fields are 0.
  bool is_read_only = false;
  Duration watch_timeout{0};
};

// Confirms a client's sessions with all partitions by one heartbeat to a relay, and finds their new
// leaders. It asks a leader itself only if the session is changing, the relays are late and the
// leader allows it, or the cluster has no relays yet. See docs/design/heartbeats.md.
class SessionConfirmer {
 public:
  // Sends the request to the partition's leader, and handles the notifications of the response.
  // That of a read-only partition has no status.
  using RequestSender = std::function<Task<Result<proto::UpdateSessionResponse>>(
      PartitionId, proto::UpdateSessionRequest)>;

  SessionConfirmer(RpcClient& rpc_client, const ClusterView& cluster_view,
                   MetadataSession& metadata, RequestSender send_request);

  // The calls of one iteration of the event loop share a heartbeat.
  // Errors: those of a query, after 2 s.
  Task<Result<SessionConfirmation>> confirm_session(PartitionId partition_id);
  // While it is called at least every 100 ms, the client learns of a new leader within `interval`.
  void monitor_partition(PartitionId partition_id, Duration interval);
  // For the response to each of the session's own updates, in their order.
  void record_update(PartitionId partition_id, const proto::UpdateSessionResponse& response);
  // For each new change that the leader has sent itself.
  void record_notification(PartitionId partition_id) {
    partitions_[partition_id].has_recent_notification = true;
  }

 private:
  // Requests to relays and leaders are numbered in the order of their sending. Those that start a
  // heartbeat share an id.
  using RequestId = uint64_t;

  struct PartitionState {
    // From the leader's last response with the registration id of the last update.
    SessionConfirmation session;
    // 0 unless a relay can confirm `session`.
    uint64_t revocation_sequence = 0;
    // Earlier heartbeats had the sequence of another registration.
    RequestId registration_request_id = 0;
    bool allows_direct_heartbeats = false;
    // The latest request that has a result, that a relay has answered, that no relay had answered
    // at the time of its hedge, and for which the leader has been asked.
    RequestId result_request_id = 0;
    RequestId relayed_request_id = 0;
    RequestId late_request_id = 0;
    RequestId direct_request_id = 0;
    Result<SessionConfirmation> result;
    // A further request to the leader waits for one of those in progress.
    int direct_request_count = 0;
    bool is_direct_request_due = false;
    // Since the last heartbeat.
    bool has_recent_notification = false;
    WaitQueue has_result;
    TimePoint monitoring_end_time;
  };

  struct Heartbeat {
    RequestId first_request_id = 0;
    NodeId primary_id = 0;
    std::vector<PartitionId> partition_ids;
    bool has_response = false;
  };

  bool has_relays() const;
  void schedule_heartbeat();
  Task<void> send_heartbeat();
  // Returns its partitions that no relay has answered.
  std::vector<PartitionId> list_unanswered(const Heartbeat& heartbeat) const;
  // Asks for those. A relay that answers before the primary one replaces it.
  Task<void> ask_relay(NodeId relay_id, RequestId request_id, Heartbeat& heartbeat);
  void handle_relay_response(const proto::ConfirmationResponse& response);
  void handle_refusal(PartitionId partition_id, RequestId request_id);
  void start_direct_request(PartitionId partition_id, RequestId request_id);
  Task<void> ask_leader(PartitionId partition_id, RequestId request_id);
  static void record_response(PartitionState& partition,
                              const proto::UpdateSessionResponse& response);
  static void record_result(PartitionState& partition, RequestId request_id,
                            Result<SessionConfirmation> result);

  Runtime& runtime_;
  RpcClient& rpc_client_;
  const ClusterView& cluster_view_;
  MetadataSession& metadata_;
  const RequestSender send_request_;
  RelayList relays_;
  prometheus::Counter& relay_change_counter_;
  std::map<PartitionId, PartitionState> partitions_;
  RequestId last_request_id_ = 0;
  TimePoint heartbeat_time_;
  TimePoint relay_response_time_;
  bool is_heartbeat_scheduled_ = false;
  std::shared_ptr<void> subscription_;
  TaskScope tasks_;
};

}  // namespace quorumfs
