#pragma once

#include <memory>
#include <optional>
#include <string>

#include "common/latency_estimate.h"
#include "io/network/network.h"
#include "io/runtime/task_scope.h"
#include "rpc/pending_call.h"

namespace quorumfs {

// Sends requests to one node as datagrams, for as long as that works. A request is retransmitted
// once. A second timeout, a delivery error or another node's response suspends the channel until
// that request or a probe is answered, so a connection deals with congestion, firewalls and failed
// peers.
class DatagramChannel final : private DatagramSocket::Receiver {
 public:
  // Receives a response until it is destroyed, also while the request is repeated on a connection.
  struct Call : PendingCall, ListHook {
    // Each transmission has its own id, so that its latency is unambiguous.
    uint64_t first_request_id = 0;
    size_t length = 0;
    int send_count = 0;
    TimePoint first_send_time;
    TimePoint last_send_time;
    // A request that was first sent after this one has been answered.
    bool is_overtaken = false;
    bool needs_connection = false;
  };

  DatagramChannel(Runtime& runtime, Network& network, Peer peer);

  // Opens the socket in the background, unless it works or a probe is not due yet.
  void start_opening();
  bool is_suspended() const { return is_suspended_; }
  // Returns true if a frame of `length` bytes would be sent at once.
  bool has_capacity(size_t length) const;

  // Sets the request id and the timeout of `header`. Ends once `call` has a result, the request has
  // to use a connection, or `deadline` has passed.
  Task<void> try_exchange(Call& call, FrameHeader header, const Envelope<std::string>& body,
                          Deadline deadline);

 private:
  Task<void> open_socket();
  void send_probe();
  bool can_send(size_t length) const;
  bool send_frame(const FrameHeader& header, std::string_view message, std::string_view payload);
  TimePoint get_expiry_time(const Call& call) const;
  void suspend_sending(size_t probe_length = sizeof(FrameHeader));
  void handle_datagram(std::string_view bytes, const ReturnPath& return_path) override;
  void handle_response(Frame frame);
  void handle_delivery_error() override;

  Runtime& runtime_;
  Network& network_;
  const Peer peer_;
  // In the order of their request ids.
  IntrusiveList<Call> pending_calls_;
  // Starts at a random value, so that no response to another channel matches a request.
  uint64_t last_request_id_;
  LatencyEstimate latency_{0s};
  TimePoint last_response_time_;

  bool is_suspended_ = false;
  std::optional<uint64_t> probe_request_id_;
  // That of the request that was lost, because a path may drop only long datagrams.
  size_t probe_length_ = 0;
  Duration probe_interval_{0};
  TimePoint next_open_time_;

  prometheus::Counter& retransmission_counter_;
  prometheus::Counter& suspension_counter_;
  WaitQueue opening_ended_;
  std::unique_ptr<DatagramSocket> socket_;
  TaskScope opening_;
};

}  // namespace quorumfs
