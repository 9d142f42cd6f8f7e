#include "rpc/datagram_listener.h"

#include "io/runtime/admission_queue.h"

namespace quorumfs {
namespace {

// Further requests are dropped.
constexpr size_t kMaxQueuedBytes = 64 << 20;
// A busy leader has little time for shards, so small ones must not wait behind large ones there.
// On other nodes this weight would only delay the streams, which carry small shards too.
constexpr AdmissionQueue::FlowKey kDeliveryFlow{.class_id = 2, .class_weight = 8};
// kDeliveryFlow applies for this long after a long backlog of requests.
constexpr Duration kBacklogPeriod = 5s;

size_t get_memory_cost(const Frame& frame) {
  return sizeof frame + frame.message.size() + frame.payload.size();
}

}  // namespace

Result<void> DatagramListener::start_listening(Network& network, const std::string& address) {
  QFS_ASSIGN_OR_RETURN(socket_, network.bind_datagram_socket(address, *this));
  return {};
}

void DatagramListener::handle_datagram(std::string_view bytes, const ReturnPath& return_path) {
  std::ignore = FrameParser().parse_bytes(bytes, [&](Frame frame) {
    // An answer to a response could make two listeners answer each other without end.
    if (frame.header.kind != FrameKind::kRequest) return;
    request_counter_.Increment();
    if (queued_bytes_ >= kMaxQueuedBytes) return;
    queued_bytes_ += get_memory_cost(frame);
    PeerQueue& queue = peer_queues_.try_emplace(return_path, *this, return_path).first->second;
    queue.requests.push_back(std::move(frame));
    const bool has_backlog =
        runtime_.get_time() <
        runtime_.get_request_queue().get_last_long_backlog_time() + kBacklogPeriod;
    runtime_.get_input_queue().schedule_item(
        queue, has_backlog ? kDeliveryFlow : AdmissionQueue::FlowKey{});
  });
}

void DatagramListener::deliver_requests(ReturnPath return_path) {
  const auto entry = peer_queues_.extract(return_path);
  for (Frame& request : entry.mapped().requests) {
    queued_bytes_ -= get_memory_cost(request);
    handler_(std::move(request), return_path);
  }
}

void DatagramListener::send_frame(const ReturnPath& return_path, const FrameHeader& header,
                                  std::string_view message, std::string_view payload) {
  const size_t length = sizeof header + message.size() + payload.size();
  const size_t max_length = socket_->get_max_length();
  if (length > max_length) return;
  const auto [entry, is_new] = reply_indexes_.try_emplace(return_path);
  size_t& index = entry->second;
  if (is_new || replies_[index].frames.size() + length > max_length) {
    index = replies_.size();
    replies_.push_back({return_path});
  }
  append_encoded_frame(header, message, payload, replies_[index].frames);
  runtime_.schedule_when_idle(flush_);
}

void DatagramListener::flush_replies() {
  for (const Reply& reply : replies_) socket_->send(reply.frames, reply.return_path);
  replies_.clear();
  reply_indexes_.clear();
}

}  // namespace quorumfs
