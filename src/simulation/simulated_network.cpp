#include "simulation/simulated_network.h"

#include <algorithm>
#include <deque>

#include "simulation/simulator.h"

namespace quorumfs {
namespace {

constexpr Duration kRetransmissionTimeout = 200ms;
constexpr Duration kUnacknowledgedTimeout = 3s;
constexpr size_t kSocketBufferBytes = 1 << 20;

Duration draw_latency(SimulatedHost& source) {
  const Simulator::NetworkOptions& options = source.get_simulator().get_network_options();
  Duration latency = source.add_jitter(options.latency) + source.get_network_delay();
  if (options.loss_probability > 0 &&
      std::bernoulli_distribution(options.loss_probability)(source.get_random_engine())) {
    latency += kRetransmissionTimeout;
  }
  return latency;
}

class SimulatedStream final : public Stream {
 public:
  SimulatedStream(SimulatedHost& host, SimulatedHost& remote_host)
      : host_(host), remote_host_(remote_host) {}
  ~SimulatedStream() override { disconnect_peer(); }

  void connect_peer(SimulatedStream& peer) {
    peer_ = &peer;
    peer.peer_ = this;
  }

  void start_receiving(Receiver& receiver) override {
    receiver_ = &receiver;
    host_.schedule(delivery_);
  }

  void send(std::span<const Buffer> buffers) override {
    host_.count_send();
    if (peer_ == nullptr) return;
    const TimePoint arrival_time =
        host_.get_time() + draw_latency(host_) + remote_host_.enqueue_transmission();
    for (const Buffer& buffer : buffers) peer_->add_input({arrival_time, buffer});
  }

  size_t get_queued_bytes() const override {
    return peer_ ? std::max(peer_->input_bytes_, kSocketBufferBytes) - kSocketBufferBytes : 0;
  }

  std::string get_remote_address() const override { return remote_host_.get_name() + ":0"; }

 private:
  struct Packet {
    TimePoint arrival_time;
    // nullopt closes the stream.
    std::optional<Buffer> bytes;
  };

  void add_input(Packet packet) {
    if (packet.bytes) input_bytes_ += packet.bytes->size();
    if (!delivery_.is_scheduled()) host_.schedule_at(delivery_, packet.arrival_time);
    input_.push_back(std::move(packet));
  }

  // Draws no random number, because streams may be destroyed in any order.
  void disconnect_peer() {
    if (peer_ == nullptr) return;
    const Duration latency = host_.get_simulator().get_network_options().latency;
    peer_->add_input({host_.get_time() + latency, std::nullopt});
    std::exchange(peer_, nullptr)->peer_ = nullptr;
  }

  void deliver_input() {
    const TimePoint now = host_.get_time();
    while (receiver_ != nullptr && !input_.empty()) {
      const TimePoint arrival_time = input_.front().arrival_time;
      if (arrival_time > now) return host_.schedule_at(delivery_, arrival_time);
      if (host_.get_simulator().is_link_blocked(remote_host_.get_name(), host_.get_name())) {
        if (now - arrival_time > kUnacknowledgedTimeout && peer_ != nullptr) break_connection();
        return host_.schedule_at(delivery_, now + host_.add_jitter(kRetransmissionTimeout));
      }
      const std::optional<Buffer> bytes = std::move(input_.front().bytes);
      input_.pop_front();
      if (!bytes) {
        return std::exchange(receiver_, nullptr)
            ->handle_close({ErrorCode::kNoResponse, "connection closed by peer"});
      }
      input_bytes_ -= bytes->size();
      receiver_->handle_bytes(bytes->get_view());
    }
  }

  // The sender gives up, and its undelivered bytes are lost.
  void break_connection() {
    input_.assign(1, {host_.get_time(), std::nullopt});
    input_bytes_ = 0;
    disconnect_peer();
  }

  SimulatedHost& host_;
  SimulatedHost& remote_host_;
  SimulatedStream* peer_ = nullptr;
  Receiver* receiver_ = nullptr;
  std::deque<Packet> input_;
  size_t input_bytes_ = 0;
  Callback delivery_{[this] { deliver_input(); }};
};

}  // namespace

class SimulatedNetwork::SimulatedListener final : public Listener {
 public:
  SimulatedListener(SimulatedNetwork& network, std::string port, AcceptHandler handler)
      : network_(network), port_(std::move(port)), handler_(std::move(handler)) {
    network_.listeners_[port_] = this;
  }
  ~SimulatedListener() override { network_.listeners_.erase(port_); }

  std::string get_address() const override { return network_.host_.get_name() + ":" + port_; }

  void add_connection(std::unique_ptr<Stream> stream) {
    backlog_.push_back(std::move(stream));
    network_.host_.schedule(accept_);
  }

 private:
  SimulatedNetwork& network_;
  std::string port_;
  AcceptHandler handler_;
  std::vector<std::unique_ptr<Stream>> backlog_;
  Callback accept_{[this] {
    for (std::unique_ptr<Stream>& stream : std::exchange(backlog_, {})) handler_(std::move(stream));
  }};
};

Task<Result<std::unique_ptr<Stream>>> SimulatedNetwork::connect(std::string address) {
  const size_t colon_index = address.rfind(':');
  Simulator& simulator = host_.get_simulator();
  SimulatedHost* remote_host = simulator.find_host(address.substr(0, colon_index));
  if (remote_host == nullptr) co_return make_error(ErrorCode::kNotSent, "host not found");
  co_await host_.sleep_for(draw_latency(host_) + draw_latency(*remote_host) +
                           remote_host->enqueue_transmission());
  while (simulator.is_link_blocked(host_.get_name(), remote_host->get_name()) ||
         simulator.is_link_blocked(remote_host->get_name(), host_.get_name())) {
    co_await host_.sleep_for(1s);
  }
  const auto& listeners = static_cast<SimulatedNetwork&>(remote_host->get_network()).listeners_;
  const auto found = listeners.find(address.substr(colon_index + 1));
  if (found == listeners.end()) co_return make_error(ErrorCode::kNotSent, "Connection refused");
  auto local_stream = std::make_unique<SimulatedStream>(host_, *remote_host);
  auto remote_stream = std::make_unique<SimulatedStream>(*remote_host, host_);
  local_stream->connect_peer(*remote_stream);
  found->second->add_connection(std::move(remote_stream));
  co_return std::move(local_stream);
}

Result<std::unique_ptr<Listener>> SimulatedNetwork::listen(const std::string& address,
                                                           AcceptHandler handler) {
  std::string port = address.substr(address.rfind(':') + 1);
  if (listeners_.contains(port)) {
    return make_error(ErrorCode::kIoError, "cannot listen on {}: Address already in use", address);
  }
  return std::make_unique<SimulatedListener>(*this, std::move(port), std::move(handler));
}

}  // namespace quorumfs
