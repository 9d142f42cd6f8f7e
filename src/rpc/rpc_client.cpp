#include "rpc/rpc_client.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_map.h>

#include <algorithm>
#include <atomic>
#include <tuple>

#include "io/runtime/task_scope.h"
#include "rpc/clock_drift.h"
#include "rpc/datagram_channel.h"
#include "rpc/frame_connection.h"
#include "rpc/pending_call.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxQueuedBytes = 32 << 20;
constexpr Duration kConnectTimeout = 5s;
// After a failed connection attempt, requests fail at once for this long.
constexpr Duration kReconnectDelay = 50ms;
// Replaces it if another node has answered, because each such attempt costs that node a handshake.
constexpr Duration kWrongNodeReconnectDelay = 500ms;
constexpr Duration kIdleTimeout = 60s;

// The sockets of this process's clients that have a socket limit.
std::atomic<size_t> process_socket_count = 0;

}  // namespace

// The connection to one peer on one lane, and the calls that wait for it.
class RpcClient::Channel {
 public:
  Channel(Runtime& runtime, Network& network, const NotificationHandlers& notification_handlers,
          std::string_view hello, const Peer& peer, Lane lane, bool has_datagrams)
      : runtime_(runtime),
        network_(network),
        notification_handlers_(notification_handlers),
        hello_(hello),
        address_(peer.address),
        lane_(lane),
        scope_(runtime) {
    if (has_datagrams) datagrams_ = std::make_unique<DatagramChannel>(runtime, network, peer);
  }

  Task<Result<Envelope<Buffer>>> exchange(OutgoingRequest request) {
    DatagramChannel::Call call;
    // Without a node id, a datagram could be redirected to another node. A connection that is in
    // use needs no packets for acknowledgements alone, and its responses can share packets.
    if (datagrams_ && request.allows_datagrams && request.node_id != 0 && pending_calls_.empty()) {
      last_use_time_ = runtime_.get_time();
      has_used_datagrams_ = true;
      const FrameHeader header{.method_id = request.method_id, .node_id = request.node_id};
      co_await datagrams_->try_exchange(call, header, request.body, request.deadline);
      if (call.result) co_return std::move(*call.result);
    }
    const bool was_sent = call.send_count > 0;
    if (!was_sent || runtime_.get_time() < request.deadline) {
      co_await exchange_on_connection(call, request);
    }
    if (!call.result) {
      co_return make_error(ErrorCode::kNoResponse, "{}: no response before the deadline", address_);
    }
    if (was_sent && has_error(*call.result, ErrorCode::kNotSent)) {
      call.result->error().code = ErrorCode::kNoResponse;
    }
    co_return std::move(*call.result);
  }

  Result<void> send_request(OutgoingRequest& request, FrameKind kind, uint64_t request_id) {
    const TimePoint now = runtime_.get_time();
    QFS_RETURN_IF_ERROR(check_sendable(request, now));
    record_use(now);
    if (!std::exchange(has_sent_hello_, true)) {
      connection_->send_frame({.kind = FrameKind::kHello}, hello_, {});
    }
    const FrameHeader header{.kind = kind,
                             .method_id = request.method_id,
                             .request_id = request_id,
                             .node_id = request.node_id,
                             .timeout_ms = get_timeout_ms(request.deadline, now)};
    connection_->send_frame(header, request.body.message, std::move(request.body.payload));
    return {};
  }

  bool is_connected() const { return has_connection() && connection_->get_stream() != nullptr; }

  Duration get_connection_age_at(TimePoint time) const {
    return reported_age_ + subtract_clock_drift(time - age_report_time_);
  }

  TimePoint get_last_response_time() const { return age_report_time_; }

  size_t get_partial_frame_bytes() const {
    return has_connection() ? connection_->get_partial_frame_bytes() : 0;
  }

  bool can_send_datagram(size_t body_length) const {
    return datagrams_ && datagrams_->has_capacity(sizeof(FrameHeader) + body_length);
  }

  Task<Result<void>> wait_until_connected(Deadline deadline) {
    while (runtime_.get_time() >= reconnect_time_) {
      record_use(runtime_.get_time());
      if (is_connected()) co_return Result<void>{};
      if (!co_await connect_ended_.wait(deadline)) {
        co_return make_error(ErrorCode::kNotSent, "{}: no connection before the deadline",
                             address_);
      }
    }
    co_return Failure(connect_error_);
  }

  void start_connecting() {
    has_used_datagrams_ = datagrams_ != nullptr;
    if (datagrams_ && !datagrams_->is_suspended()) return datagrams_->start_opening();
    if (runtime_.get_time() >= reconnect_time_) record_use(runtime_.get_time());
  }

  void restart_if_silent(TimePoint silence_time) {
    reconnect_time_ = {};
    if (!has_connection()) return;
    if (!is_connected()) {
      scope_.cancel_all();
      scope_.spawn(connect());
    } else if (age_report_time_ < std::min(silence_time, last_use_time_)) {
      connection_->close({ErrorCode::kNoResponse, "no response during a network outage"});
    }
  }

  // A channel that only reads opens no datagram socket.
  size_t count_sockets() const { return has_used_datagrams_ ? 2 : 1; }
  TimePoint get_last_use_time() const { return last_use_time_; }
  bool is_idle(TimePoint now) const { return now - last_use_time_ >= kIdleTimeout; }

 private:
  Task<void> exchange_on_connection(PendingCall& call, OutgoingRequest& request) {
    const uint64_t request_id = ++last_request_id_;
    if (Result<void> sent = send_request(request, FrameKind::kRequest, request_id); !sent) {
      co_return call.set_result(Failure(std::move(sent.error())));
    }
    pending_calls_.emplace(request_id, &call);
    const absl::Cleanup forget_call = [&] { pending_calls_.erase(request_id); };
    while (!call.result && co_await call.changed.wait(request.deadline)) {
    }
  }

  Result<void> check_sendable(const OutgoingRequest& request, TimePoint now) const {
    const auto& [message, payload] = request.body;
    if (message.size() > kMaxMessageBytes || payload.size() > kMaxPayloadBytes) {
      return make_error(ErrorCode::kTooLarge,
                        "request of {} message bytes and {} payload bytes exceeds {} and {}",
                        message.size(), payload.size(), kMaxMessageBytes, kMaxPayloadBytes);
    }
    if (request.deadline <= now) {
      return make_error(ErrorCode::kNotSent, "{}: the deadline passed before sending", address_);
    }
    if (now < reconnect_time_) return Failure(connect_error_);
    if (has_connection() && connection_->get_queued_bytes() > kMaxQueuedBytes) {
      return make_error(ErrorCode::kNotSent, "{}: more than {} bytes are waiting to be sent",
                        address_, kMaxQueuedBytes);
    }
    return {};
  }

  bool has_connection() const { return connection_ && !connection_->is_closed(); }

  // Starts to connect if there is no connection.
  void record_use(TimePoint now) {
    last_use_time_ = now;
    if (has_connection()) return;
    discard_connection_.cancel();
    has_sent_hello_ = false;
    connection_ = std::make_unique<FrameConnection>(
        runtime_, [this](Frame frame) { handle_frame(std::move(frame)); },
        [this](const Error& cause) { handle_close(cause); });
    scope_.spawn(connect());
  }

  Task<void> connect() {
    auto stream = co_await run_with_deadline(
        lane_ == Lane::kBulk ? network_.connect_for_bulk(address_) : network_.connect(address_),
        runtime_.get_time() + kConnectTimeout);
    connect_ended_.notify_all();
    if (!stream) co_return connection_->close({ErrorCode::kNotSent, "connect timed out"});
    if (!*stream) co_return connection_->close(stream->error());
    record_connection_age(0s);
    connection_->attach_stream(std::move(**stream));
  }

  void record_connection_age(Duration age) {
    reported_age_ = age;
    age_report_time_ = runtime_.get_time();
  }

  void handle_notification(const Frame& frame) {
    const auto found = notification_handlers_.find(frame.header.method_id);
    if (found == notification_handlers_.end()) return;
    if (const auto handler = found->second.lock()) (*handler)(frame.message);
  }

  void handle_frame(Frame frame) {
    if (frame.header.kind == FrameKind::kOneWayRequest) return handle_notification(frame);
    record_connection_age(Duration(frame.header.node_id));
    const auto found = pending_calls_.find(frame.header.request_id);
    if (found == pending_calls_.end()) return;
    PendingCall& call = *found->second;
    pending_calls_.erase(found);
    call.set_response(std::move(frame));
  }

  void handle_close(const Error& cause) {
    Error error{ErrorCode::kNoResponse, fmt::format("{}: {}", address_, cause.message)};
    const bool was_open = connection_->get_stream() != nullptr;
    // All requests of a channel name one node, so another node has executed none of them.
    if (!was_open || cause.code == ErrorCode::kNotSent) {
      error.code = ErrorCode::kNotSent;
      connect_error_ = error;
      reconnect_time_ =
          runtime_.get_time() + (was_open ? kWrongNodeReconnectDelay : kReconnectDelay);
    }
    for (const auto& [request_id, call] : std::exchange(pending_calls_, {})) {
      call->set_result(Failure(error));
    }
    runtime_.schedule(discard_connection_);
  }

  Runtime& runtime_;
  Network& network_;
  const NotificationHandlers& notification_handlers_;
  std::string_view hello_;
  std::string address_;
  Lane lane_;
  std::unique_ptr<DatagramChannel> datagrams_;
  std::unique_ptr<FrameConnection> connection_;
  bool has_sent_hello_ = false;
  bool has_used_datagrams_ = false;
  Callback discard_connection_{[this] { connection_.reset(); }};
  absl::btree_map<uint64_t, PendingCall*> pending_calls_;
  uint64_t last_request_id_ = 0;
  TimePoint last_use_time_;
  TimePoint reconnect_time_;
  Duration reported_age_{0};
  TimePoint age_report_time_;
  Error connect_error_;
  WaitQueue connect_ended_;
  TaskScope scope_;
};

struct RpcClient::State {
  using Channels =
      absl::btree_map<std::tuple<NodeId, std::string>, std::shared_ptr<Channel>, std::less<>>;

  State(Runtime& owner_runtime, Network& owner_network)
      : runtime(owner_runtime), network(owner_network) {}
  ~State() { process_socket_count -= published_socket_count; }

  void close_idle_channels() {
    for (Channels& channels : lanes) {
      absl::erase_if(channels, [this](const auto& entry) {
        return entry.second.use_count() == 1 && entry.second->is_idle(runtime.get_time());
      });
    }
    publish_socket_count();
    runtime.schedule_at(idle_timer, runtime.get_time() + kIdleTimeout / 2);
  }

  size_t count_sockets() const {
    size_t socket_count = 0;
    for (const Channels& channels : lanes) {
      for (const auto& [key, channel] : channels) socket_count += channel->count_sockets();
    }
    return socket_count;
  }

  // Returns the new `process_socket_count`, or 0 without a limit.
  size_t publish_socket_count() {
    if (socket_limit == SIZE_MAX) return 0;
    const size_t socket_count = count_sockets();
    return process_socket_count +=
           socket_count - std::exchange(published_socket_count, socket_count);
  }

  void close_excess_channels() {
    while (publish_socket_count() > socket_limit) {
      Channels* oldest_lane = nullptr;
      Channels::iterator oldest;
      for (Channels& channels : lanes) {
        for (auto entry = channels.begin(); entry != channels.end(); ++entry) {
          if (entry->second.use_count() == 1 &&
              (oldest_lane == nullptr ||
               entry->second->get_last_use_time() < oldest->second->get_last_use_time())) {
            oldest_lane = &channels;
            oldest = entry;
          }
        }
      }
      if (oldest_lane == nullptr) return;
      oldest_lane->erase(oldest);
    }
  }

  Runtime& runtime;
  Network& network;
  // A serialized ConnectionHello.
  std::string hello;
  size_t socket_limit = SIZE_MAX;
  size_t published_socket_count = 0;
  NotificationHandlers notification_handlers;
  // Indexed by Lane.
  std::array<Channels, kLaneCount> lanes;
  std::optional<Lane> datagram_lane;
  // Deferred, because a request can start within a handler of the channel that would be closed.
  Callback limit_check{[this] { close_excess_channels(); }};
  Callback idle_timer{[this] { close_idle_channels(); }};
};

RpcClient::RpcClient(Runtime& runtime, Network& network, const proto::ConnectionHello& hello)
    : runtime_(runtime),
      program_version_(hello.version()),
      state_(std::make_unique<State>(runtime, network)) {
  state_->hello = hello.SerializeAsString();
  state_->close_idle_channels();
}

RpcClient::~RpcClient() = default;

void RpcClient::enable_datagrams(Lane lane) { state_->datagram_lane = lane; }

void RpcClient::set_socket_limit(size_t socket_limit) { state_->socket_limit = socket_limit; }

Network& RpcClient::get_network() { return state_->network; }

const RpcClient::Channel* RpcClient::find_channel(const Peer& peer, Lane lane) const {
  const auto& channels = state_->lanes[static_cast<int>(lane)];
  const auto found = channels.find(std::tie(peer.node_id, peer.address));
  return found != channels.end() ? found->second.get() : nullptr;
}

bool RpcClient::is_connected(const Peer& peer, Lane lane) const {
  const Channel* channel = find_channel(peer, lane);
  return channel != nullptr && channel->is_connected();
}

Duration RpcClient::get_connection_age_at(const Peer& peer, Lane lane, TimePoint time) const {
  if (time == kNoDeadline) return Duration::max();
  const Channel* channel = find_channel(peer, lane);
  return channel != nullptr ? channel->get_connection_age_at(time) : 0s;
}

TimePoint RpcClient::get_last_response_time(const Peer& peer, Lane lane) const {
  const Channel* channel = find_channel(peer, lane);
  return channel != nullptr ? channel->get_last_response_time() : TimePoint();
}

TimePoint RpcClient::get_last_response_time() const {
  TimePoint response_time;
  for (const State::Channels& channels : state_->lanes) {
    for (const auto& [key, channel] : channels)
      response_time = std::max(response_time, channel->get_last_response_time());
  }
  return response_time;
}

size_t RpcClient::get_partial_frame_bytes(const Peer& peer, Lane lane) const {
  const Channel* channel = find_channel(peer, lane);
  return channel != nullptr ? channel->get_partial_frame_bytes() : 0;
}

// No method has the id 0, so the peer responds with an error at once.
Task<bool> RpcClient::send_ping(Peer peer, Deadline deadline) {
  const FrameHeader header{.node_id = peer.node_id};
  const Envelope<std::string> body;
  DatagramChannel channel(runtime_, state_->network, std::move(peer));
  DatagramChannel::Call call;
  co_await channel.try_exchange(call, header, body, deadline);
  co_return call.result.has_value();
}

void RpcClient::restart_silent_connections(TimePoint silence_time) {
  for (const State::Channels& channels : state_->lanes) {
    for (const auto& [key, channel] : channels) channel->restart_if_silent(silence_time);
  }
}

bool RpcClient::can_send_datagram(const Peer& peer, Lane lane, size_t body_length) const {
  const Channel* channel = find_channel(peer, lane);
  return channel != nullptr && channel->can_send_datagram(body_length);
}

Task<Result<void>> RpcClient::wait_until_connected(const Peer& peer, Lane lane, Deadline deadline) {
  const std::shared_ptr<Channel> channel = get_channel(peer, lane);
  co_return co_await channel->wait_until_connected(deadline);
}

std::shared_ptr<void> RpcClient::hold_connection(const Peer& peer, Lane lane) {
  std::shared_ptr<Channel> channel = get_channel(peer, lane);
  channel->start_connecting();
  return channel;
}

std::shared_ptr<RpcClient::Channel> RpcClient::get_channel(const Peer& peer, Lane lane) {
  State::Channels& channels = state_->lanes[static_cast<int>(lane)];
  const auto key = std::tie(peer.node_id, peer.address);
  if (const auto found = channels.find(key); found != channels.end()) return found->second;
  // A seed's connection is taken over once its node id is known.
  std::shared_ptr<Channel> channel;
  const auto seed = channels.find(std::tuple(NodeId{0}, peer.address));
  if (seed != channels.end() && seed->second.use_count() == 1 && lane != state_->datagram_lane) {
    channel = std::move(channels.extract(seed).mapped());
  }
  if (!channel) {
    channel = std::make_shared<Channel>(runtime_, state_->network, state_->notification_handlers,
                                        state_->hello, peer, lane, lane == state_->datagram_lane);
  }
  channels.emplace(key, channel);
  if (state_->publish_socket_count() > state_->socket_limit) runtime_.schedule(state_->limit_check);
  return channel;
}

RpcClient::OutgoingRequest RpcClient::prepare_request(const Peer& peer, uint16_t method_id,
                                                      bool allows_datagrams,
                                                      const google::protobuf::MessageLite& message,
                                                      Buffer payload, Deadline deadline,
                                                      Lane lane) {
  return {get_channel(peer, lane),
          peer.node_id,
          method_id,
          allows_datagrams,
          {message.SerializeAsString(), std::move(payload)},
          deadline};
}

Task<Result<Envelope<Buffer>>> RpcClient::exchange(OutgoingRequest request) {
  // The task keeps the channel alive through its `request`.
  Channel& channel = *request.channel;
  return channel.exchange(std::move(request));
}

std::shared_ptr<void> RpcClient::add_notification_handler(uint16_t method_id,
                                                          NotificationHandler handler) {
  auto subscription = std::make_shared<NotificationHandler>(std::move(handler));
  state_->notification_handlers[method_id] = subscription;
  return subscription;
}

bool RpcClient::send_one_way(OutgoingRequest request) {
  return request.channel->send_request(request, FrameKind::kOneWayRequest, 0).has_value();
}

}  // namespace quorumfs
