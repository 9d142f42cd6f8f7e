#pragma once

#include <google/protobuf/message_lite.h>

#include <functional>
#include <map>
#include <memory>

#include "common/result.h"
#include "io/network/network.h"
#include "io/runtime/runtime.h"
#include "io/runtime/task.h"
#include "rpc/method.h"
#include "rpc/program_version.h"

namespace quorumfs {

// Each lane has its own connection, so that large transfers do not delay small ones, and no other
// request waits behind those of Queueing::kBeforeReading.
enum class Lane { kSmallData, kBulk, kLatency };
inline constexpr size_t kLaneCount = 3;

// Sends requests over connections that open on first use and close when idle. Frames that are
// queued for one connection in one iteration of the event loop share a system call. It must
// outlive its calls.
class RpcClient {
 public:
  // Sends `hello` before the first request of each connection.
  RpcClient(Runtime& runtime, Network& network,
            const proto::ConnectionHello& hello = make_node_hello());
  ~RpcClient();

  // Calls on `lane` whose method allows it then travel as datagrams where possible (see
  // DatagramChannel), and may be executed repeatedly and in any order. Call it before using `lane`.
  void enable_datagrams(Lane lane);
  // Closes unused sockets, oldest first, while all clients with a limit have more than this in sum.
  void set_socket_limit(size_t socket_limit);

  // Sends the request when the task starts, without retries. The arguments need not outlive the
  // call. Cancelling the task drops the response; the request may still be delivered.
  // Errors: the handler's; kNotSent (no connection, a full send queue, or another node at the
  // address); kNoResponse (`deadline` passed or the connection broke).
  template <typename Request, typename Response>
  Task<Result<Envelope<Response>>> call_with_payload(const Peer& peer,
                                                     Method<Request, Response> method,
                                                     const Request& request, Buffer payload,
                                                     Deadline deadline,
                                                     Lane lane = Lane::kLatency) {
    return parse_response<Response, Envelope<Response>>(exchange(prepare_request(
        peer, method.id, method.allows_datagrams, request, std::move(payload), deadline, lane)));
  }

  template <typename Request, typename Response>
  Task<Result<Response>> call(const Peer& peer, Method<Request, Response> method,
                              const Request& request, Deadline deadline,
                              Lane lane = Lane::kLatency) {
    return parse_response<Response, Response>(exchange(
        prepare_request(peer, method.id, method.allows_datagrams, request, {}, deadline, lane)));
  }

  // Sends a request that gets no response. It may be lost; those that arrive keep their order
  // within one connection. Returns false if it was dropped at once.
  template <typename Request, typename Response>
  bool send(const Peer& peer, Method<Request, Response> method, const Request& request,
            Buffer payload = {}, Lane lane = Lane::kLatency) {
    return send_one_way(prepare_request(peer, method.id, method.allows_datagrams, request,
                                        std::move(payload), kNoDeadline, lane));
  }

  bool is_connected(const Peer& peer, Lane lane) const;
  // A completed handshake counts as a response, and a datagram does not.
  TimePoint get_last_response_time(const Peer& peer, Lane lane) const;
  // The same over all connections.
  TimePoint get_last_response_time() const;
  // Returns how much has arrived of a frame that is still incomplete, or 0.
  size_t get_partial_frame_bytes(const Peer& peer, Lane lane) const;
  // Returns whether `peer` has answered a datagram by `deadline`. That needs no connection or disk.
  Task<bool> send_ping(Peer peer, Deadline deadline);
  // Restarts the connection attempts. Closes the connections that were used after their last
  // response, if that preceded `silence_time`; their calls fail with kNoResponse.
  void restart_silent_connections(TimePoint silence_time);
  // Returns a lower bound of the age that the open connection has at the future `time`, by the
  // clock of its server. Unlike a timeout, such a deadline does not move if its request is delayed.
  Duration get_connection_age_at(const Peer& peer, Lane lane, TimePoint time) const;
  // Returns true if a call with `body_length` bytes of message and payload would leave at once as a
  // datagram, provided that its method allows that.
  bool can_send_datagram(const Peer& peer, Lane lane, size_t body_length) const;
  // Opens the connection, so that a later request is sent at once. Errors: kNotSent.
  Task<Result<void>> wait_until_connected(const Peer& peer, Lane lane, Deadline deadline);

  // Opens the connection in the background, and keeps it open while idle until the result is
  // destroyed, which must not outlive this client. While datagrams work, the connection is opened
  // only by the first request that needs it.
  [[nodiscard]] std::shared_ptr<void> hold_connection(const Peer& peer, Lane lane);

  // Calls handler(Request) for each RpcServer::send_notification() of `method` that arrives, until
  // the result is destroyed. Malformed notifications and those without a handler are dropped.
  template <typename Request, typename Response, typename Handler>
  [[nodiscard]] std::shared_ptr<void> subscribe_to_notifications(Method<Request, Response> method,
                                                                 Handler handler) {
    return add_notification_handler(method.id, [handler](const Buffer& message) {
      Request request;
      if (request.ParseFromArray(message.data(), static_cast<int>(message.size())))
        handler(request);
    });
  }

  Runtime& get_runtime() { return runtime_; }
  Network& get_network();
  const proto::ProgramVersion& get_program_version() const { return program_version_; }

 private:
  class Channel;
  struct State;
  using NotificationHandler = std::function<void(const Buffer&)>;
  using NotificationHandlers = std::map<uint16_t, std::weak_ptr<NotificationHandler>>;
  struct OutgoingRequest {
    std::shared_ptr<Channel> channel;
    NodeId node_id;
    uint16_t method_id;
    bool allows_datagrams;
    Envelope<std::string> body;
    Deadline deadline;
  };

  const Channel* find_channel(const Peer& peer, Lane lane) const;
  std::shared_ptr<Channel> get_channel(const Peer& peer, Lane lane);
  OutgoingRequest prepare_request(const Peer& peer, uint16_t method_id, bool allows_datagrams,
                                  const google::protobuf::MessageLite& message, Buffer payload,
                                  Deadline deadline, Lane lane);
  static Task<Result<Envelope<Buffer>>> exchange(OutgoingRequest request);
  static bool send_one_way(OutgoingRequest request);
  std::shared_ptr<void> add_notification_handler(uint16_t method_id, NotificationHandler handler);

  template <typename Response, typename Output>
  static Task<Result<Output>> parse_response(Task<Result<Envelope<Buffer>>> task) {
    QFS_CO_ASSIGN_OR_RETURN(Envelope<Buffer> raw, co_await task);
    Response response;
    if (!response.ParseFromArray(raw.message.data(), static_cast<int>(raw.message.size()))) {
      co_return make_error(ErrorCode::kNoResponse, "malformed {}", response.GetTypeName());
    }
    if constexpr (std::is_same_v<Response, Output>) {
      co_return std::move(response);
    } else {
      co_return Output{std::move(response), std::move(raw.payload)};
    }
  }

  Runtime& runtime_;
  const proto::ProgramVersion program_version_;
  std::unique_ptr<State> state_;
};

}  // namespace quorumfs
