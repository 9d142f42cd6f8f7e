#include "rpc/datagram_channel.h"

#include <algorithm>

namespace quorumfs {
namespace {

// Added to the upper bound of the latency. It equals the minimum timeout of TCP on Linux.
constexpr Duration kRetransmissionMargin = 200ms;
constexpr Duration kMaxTimeout = 1s;
constexpr int kMaxSendCount = 2;
// Limits the unanswered requests, so that their responses fit in a default receive buffer.
constexpr size_t kWindowBytes = 128 << 10;
constexpr size_t kRequestOverheadBytes = 1 << 10;
constexpr Duration kMinProbeInterval = 1s;
constexpr Duration kMaxProbeInterval = 1min;

}  // namespace

DatagramChannel::DatagramChannel(Runtime& runtime, Network& network, Peer peer)
    : runtime_(runtime),
      network_(network),
      peer_(std::move(peer)),
      last_request_id_(runtime.get_random()),
      retransmission_counter_(runtime.get_metrics().get_counter(
          "client_datagram_retransmissions_total", "Datagrams that were sent again")),
      suspension_counter_(runtime.get_metrics().get_counter(
          "client_datagram_fallbacks_total",
          "Times that a client moved from datagrams to a connection for one node")),
      opening_(runtime) {}

Task<void> DatagramChannel::try_exchange(Call& call, FrameHeader header,
                                         const Envelope<std::string>& body, Deadline deadline) {
  start_opening();
  if (!socket_ && !is_suspended_) co_await opening_ended_.wait(deadline);
  call.length = sizeof header + body.message.size() + body.payload.size();
  if (!has_capacity(call.length)) co_return;
  call.first_request_id = last_request_id_ + 1;
  last_request_id_ += kMaxSendCount;
  pending_calls_.push_back(call);

  call.first_send_time = runtime_.get_time();
  for (TimePoint now = call.first_send_time; now < deadline; now = runtime_.get_time()) {
    if (call.send_count == 0 || now >= get_expiry_time(call)) {
      header.request_id = call.first_request_id + call.send_count;
      header.timeout_ms = get_timeout_ms(deadline, now);
      if (call.send_count == kMaxSendCount || !can_send(call.length) ||
          !send_frame(header, body.message, body.payload.get_view())) {
        call.needs_connection = true;
        co_return suspend_sending(call.length);
      }
      if (call.send_count++ > 0) retransmission_counter_.Increment();
      call.last_send_time = now;
    }
    co_await call.changed.wait(std::min(get_expiry_time(call), deadline));
    if (call.result || call.needs_connection) co_return;
  }
}

// Responses to earlier requests restart the timeout: they show a queue, and not a loss.
TimePoint DatagramChannel::get_expiry_time(const Call& call) const {
  const TimePoint start_time =
      call.is_overtaken ? call.last_send_time : std::max(call.last_send_time, last_response_time_);
  return start_time + std::min(latency_.get_upper_bound() + kRetransmissionMargin, kMaxTimeout);
}

bool DatagramChannel::can_send(size_t length) const {
  return !is_suspended_ && socket_ && length <= socket_->get_max_length();
}

bool DatagramChannel::has_capacity(size_t length) const {
  if (!can_send(length)) return false;
  size_t window_bytes = length;
  for (const Call& call : pending_calls_) window_bytes += call.length + kRequestOverheadBytes;
  return window_bytes <= kWindowBytes;
}

bool DatagramChannel::send_frame(const FrameHeader& header, std::string_view message,
                                 std::string_view payload) {
  std::string datagram;
  append_encoded_frame(header, message, payload, datagram);
  return socket_->send(datagram, {});
}

void DatagramChannel::suspend_sending(size_t probe_length) {
  if (std::exchange(is_suspended_, true)) return;
  suspension_counter_.Increment();
  probe_length_ = probe_length;
  probe_interval_ = kMinProbeInterval;
  next_open_time_ = runtime_.get_time() + runtime_.add_jitter(probe_interval_);
}

void DatagramChannel::handle_delivery_error() {
  suspend_sending();
  for (Call& call : pending_calls_) {
    call.needs_connection = true;
    call.changed.notify_one();
  }
}

void DatagramChannel::start_opening() {
  if (socket_ && !is_suspended_) return;
  const TimePoint now = runtime_.get_time();
  if (opening_.get_task_count() > 0 || now < next_open_time_) return;
  probe_interval_ = std::min(2 * probe_interval_, kMaxProbeInterval);
  next_open_time_ = now + probe_interval_;
  probe_request_id_.reset();
  opening_.spawn(open_socket());
}

// Each probe has a new socket, with the present address and path MTU.
Task<void> DatagramChannel::open_socket() {
  socket_.reset();
  auto socket = co_await network_.connect_datagram_socket(peer_.address, *this);
  opening_ended_.notify_all();
  if (!socket) co_return suspend_sending();
  socket_ = std::move(*socket);
  if (is_suspended_) send_probe();
}

// No method has the id 0, so the peer responds with an error at once.
void DatagramChannel::send_probe() {
  probe_request_id_ = ++last_request_id_;
  const size_t length = std::min(probe_length_, socket_->get_max_length());
  send_frame({.request_id = last_request_id_}, {}, std::string(length - sizeof(FrameHeader), '\0'));
}

void DatagramChannel::handle_datagram(std::string_view bytes, const ReturnPath&) {
  std::ignore = FrameParser().parse_bytes(bytes, [this](Frame frame) {
    const FrameKind kind = frame.header.kind;
    if (kind == FrameKind::kResponse || kind == FrameKind::kError)
      handle_response(std::move(frame));
  });
}

void DatagramChannel::handle_response(Frame frame) {
  const bool is_from_peer = frame.header.node_id == peer_.node_id;
  if (frame.header.request_id == probe_request_id_ && is_from_peer) {
    probe_request_id_.reset();
    is_suspended_ = false;
    return;
  }
  const auto call = std::ranges::find_if(pending_calls_, [&](const Call& candidate) {
    return frame.header.request_id - candidate.first_request_id < kMaxSendCount;
  });
  if (call == pending_calls_.end()) return;
  if (!is_from_peer) return handle_delivery_error();
  for (auto earlier = pending_calls_.begin(); earlier != call; ++earlier) {
    earlier->is_overtaken = true;
  }
  last_response_time_ = runtime_.get_time();
  const bool answers_first_send = frame.header.request_id == call->first_request_id;
  latency_.record_sample(last_response_time_ -
                         (answers_first_send ? call->first_send_time : call->last_send_time));
  // The peer was only slow.
  if (call->needs_connection) is_suspended_ = false;
  call->set_response(std::move(frame));
  call->unlink();
}

}  // namespace quorumfs
