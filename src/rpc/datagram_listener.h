#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "io/network/network.h"
#include "io/runtime/runtime.h"
#include "rpc/frame.h"

namespace quorumfs {

// Receives request frames in datagrams, and drops all other input. As with connections, peers take
// turns in Runtime::get_input_queue(), and a turn delivers all waiting requests of its peer. They
// then tend to finish together, and their responses share a datagram.
class DatagramListener final : private DatagramSocket::Receiver {
 public:
  using RequestHandler = std::function<void(Frame, const ReturnPath&)>;

  DatagramListener(Runtime& runtime, RequestHandler handler)
      : runtime_(runtime), handler_(std::move(handler)) {}

  Result<void> start_listening(Network& network, const std::string& address);
  void defer_receiving(TimePoint resume_time) { socket_->defer_receiving(resume_time); }
  // Drops a frame that does not fit in a datagram. The peer then repeats its request on a
  // connection.
  void send_frame(const ReturnPath& return_path, const FrameHeader& header,
                  std::string_view message, std::string_view payload);

 private:
  struct PeerQueue final : WorkItem {
    PeerQueue(DatagramListener& owner, const ReturnPath& path)
        : listener(owner), return_path(path) {}
    void run() override { listener.deliver_requests(return_path); }

    DatagramListener& listener;
    const ReturnPath return_path;
    absl::InlinedVector<Frame, 1> requests;
  };

  struct Reply {
    ReturnPath return_path;
    std::string frames;
  };

  void handle_datagram(std::string_view bytes, const ReturnPath& return_path) override;
  void deliver_requests(ReturnPath return_path);
  void flush_replies();

  Runtime& runtime_;
  RequestHandler handler_;
  absl::node_hash_map<ReturnPath, PeerQueue> peer_queues_;
  size_t queued_bytes_ = 0;
  std::vector<Reply> replies_;
  // The last element of `replies_` for each peer.
  absl::flat_hash_map<ReturnPath, size_t> reply_indexes_;
  Callback flush_{[this] { flush_replies(); }};
  prometheus::Counter& request_counter_ = runtime_.get_metrics().get_counter(
      "rpc_datagram_requests_total", "Requests that arrived as datagrams");
  std::unique_ptr<DatagramSocket> socket_;
};

}  // namespace quorumfs
