#include "simulation/simulated_network.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <deque>

#include "io/admission_queue.h"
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

void consume_transfer_time(SimulatedHost& host, size_t byte_count) {
  const SimulatedHost::ProcessorCosts& costs = host.get_processor_costs();
  host.consume_processor_time(costs.system_call + costs.kibibyte * byte_count / 1024);
}

class SimulatedStream final : public Stream, private WorkItem {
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
    size_t byte_count = 0;
    for (const Buffer& buffer : buffers) byte_count += buffer.size();
    consume_transfer_time(host_, byte_count);
    if (peer_ == nullptr) return;
    const TimePoint now = host_.get_time();
    const TimePoint arrival_time =
        now + draw_latency(host_) +
        std::max(host_.get_outbound_link().enqueue_operation(now, byte_count),
                 remote_host_.get_inbound_link().enqueue_operation(now, byte_count));
    for (const Buffer& buffer : buffers) peer_->add_input({arrival_time, buffer});
  }

  void enable_scheduled_reads() override { has_scheduled_reads_ = true; }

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

  void run() override { deliver_input(); }

  void deliver_input() {
    const TimePoint now = host_.get_time();
    size_t byte_count = 0;
    const absl::Cleanup consume_time = [&] { consume_transfer_time(host_, byte_count); };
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
      byte_count += bytes->size();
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
  bool has_scheduled_reads_ = false;
  Callback delivery_{[this] {
    has_scheduled_reads_ ? host_.get_input_queue().schedule_item(*this, /*flow=*/{})
                         : deliver_input();
  }};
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
    if (!accept_.is_scheduled()) network_.host_.schedule(accept_);
  }

 private:
  // One handshake per iteration, because its thread shares the processor with the event loop.
  void accept_connection() {
    SimulatedHost& host = network_.host_;
    host.consume_processor_time(host.get_processor_costs().handshake);
    handler_(std::move(backlog_.front()));
    backlog_.pop_front();
    if (!backlog_.empty()) host.schedule_at(accept_, host.get_time());
  }

  SimulatedNetwork& network_;
  std::string port_;
  AcceptHandler handler_;
  std::deque<std::unique_ptr<Stream>> backlog_;
  Callback accept_{[this] { accept_connection(); }};
};

Task<Result<std::unique_ptr<Stream>>> SimulatedNetwork::connect(std::string address) {
  const size_t colon_index = address.rfind(':');
  Simulator& simulator = host_.get_simulator();
  SimulatedHost* remote_host = simulator.find_host(address.substr(0, colon_index));
  if (remote_host == nullptr) co_return make_error(ErrorCode::kNotSent, "host not found");
  co_await host_.sleep_for(draw_latency(host_) + draw_latency(*remote_host) +
                           host_.get_outbound_link().enqueue_operation(host_.get_time(), 0) +
                           remote_host->get_inbound_link().enqueue_operation(host_.get_time(), 0));
  while (simulator.is_link_blocked(host_.get_name(), remote_host->get_name()) ||
         simulator.is_link_blocked(remote_host->get_name(), host_.get_name())) {
    co_await host_.sleep_for(1s);
  }
  const auto& listeners = static_cast<SimulatedNetwork&>(remote_host->get_network()).listeners_;
  const auto found = listeners.find(address.substr(colon_index + 1));
  if (found == listeners.end()) co_return make_error(ErrorCode::kNotSent, "Connection refused");
  host_.consume_processor_time(host_.get_processor_costs().handshake);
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
