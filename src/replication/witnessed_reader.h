#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "proto/replication.pb.h"
#include "replication/group_client.h"

namespace quorumfs {

// Sends reads to handlers of GroupHost::register_read_handler(), in one round trip if it can.
//
// A read barrier proves that no later term had begun: the leader asks a quorum, after the request
// has reached it. A witnessed read collects the same proof at the client. The leader answers at
// once, and in parallel four other voters, the witnesses, report their terms. Neither uses a clock.
//
// Concurrent reads share a barrier but not their witnesses. So only a client that sends one read
// after another uses witnesses, and only while the leader admits it. Other reads go through the
// GroupClient, as do those that a witness does not confirm in time. It must outlive its calls.
class WitnessedReader {
 public:
  // Witnesses are used after `min_serial_read_count` reads in a series; with 0, never.
  WitnessedReader(RpcClient& rpc_client, ClusterView& cluster_view, GroupClient& group_client,
                  uint32_t min_serial_read_count);

  // The contract is that of GroupClient::call(). `options.is_read_only` must be set.
  template <typename Request, typename Response>
  Task<Result<Response>> call(GroupId group_id, GroupMethod<Request, Response> method,
                              Request request, Deadline deadline, GroupCallOptions options) {
    const RunningRead running_read(*this);
    if (const std::optional<Peer> leader = select_leader(group_id)) {
      Response response;
      const SendRequest send_request = [&](Buffer header) -> Task<Result<Buffer>> {
        QFS_CO_ASSIGN_OR_RETURN(Envelope<Response> envelope,
                                co_await rpc_client_.call_with_payload(
                                    *leader, method, request, std::move(header), deadline));
        response = std::move(envelope.message);
        co_return std::move(envelope.payload);
      };
      if (auto result = co_await try_read(group_id, leader->node_id, send_request, deadline)) {
        QFS_CO_RETURN_IF_ERROR(std::move(*result));
        co_return response;
      }
    }
    co_return co_await group_client_.call(group_id, method, std::move(request), deadline, options);
  }

 private:
  // Sends the request with a routing header, and returns the response's payload.
  using SendRequest = std::function<Task<Result<Buffer>>(Buffer)>;

  // Tracks, for its lifetime, whether reads follow each other or overlap.
  class RunningRead {
   public:
    explicit RunningRead(WitnessedReader& reader);
    RunningRead(const RunningRead&) = delete;
    ~RunningRead();

   private:
    WitnessedReader& reader_;
  };
  struct GroupState {
    bool is_admitted = false;
    Duration backoff{0};
    TimePoint resume_time;
  };
  struct Witness {
    NodeId node_id = 0;
    std::optional<Result<proto::ReplicaTerm>> term;
  };
  using WitnessList = absl::InlinedVector<Witness, kVoterCount / 2>;

  // Returns nullopt if the read is to use the GroupClient.
  std::optional<Peer> select_leader(GroupId group_id);
  WitnessList select_witnesses(GroupId group_id, NodeId leader_id) const;
  // Returns the handler's outcome, or nullopt if that is not proven to be current.
  Task<std::optional<Result<void>>> try_read(GroupId group_id, NodeId leader_id,
                                             const SendRequest& send_request, Deadline deadline);
  // Returns whether `witnesses` complete a quorum. Those that did not help are selected last.
  bool check_witnesses(const proto::ReadCertificate& certificate, const WitnessList& witnesses);
  void extend_backoff(GroupState& group, std::pair<Duration, Duration> range);

  RpcClient& rpc_client_;
  Runtime& runtime_;
  ClusterView& cluster_view_;
  GroupClient& group_client_;
  const uint32_t min_serial_read_count_;
  // Spreads clients over the witnesses.
  const uint64_t member_offset_;
  prometheus::Counter& confirmed_counter_;
  prometheus::Counter& unconfirmed_counter_;
  std::map<GroupId, GroupState> groups_;
  absl::flat_hash_map<NodeId, TimePoint> witness_failure_times_;
  int running_read_count_ = 0;
  uint64_t serial_read_count_ = 0;
  TimePoint last_end_time_;
  Duration mean_latency_ = 1ms;
};

}  // namespace quorumfs
