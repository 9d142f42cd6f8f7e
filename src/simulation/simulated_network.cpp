#include "simulation/simulated_network.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <deque>

#include "io/runtime/admission_queue.h"
#include "simulation/simulator.h"

namespace quorumfs {
namespace {

constexpr Duration kRetransmissionTimeout = 200ms;
constexpr Duration kUnacknowledgedTimeout = 3s;
constexpr size_t kSocketBufferBytes = 1 << 20;
// What a queued datagram takes in a socket's buffer, beyond its length.
constexpr size_t kDatagramOverheadBytes = 768;
constexpr int kMaxDatagramsPerReceive = 32;

SimulatedHost* find_host(Simulator& simulator, const std::string& address) {
  return simulator.find_host(address.substr(0, address.rfind(':')));
}

std::string get_port(const std::string& address) { return address.substr(address.rfind(':') + 1); }

bool draw_event(SimulatedHost& host, double probability) {
  return probability > 0 && std::bernoulli_distribution(probability)(host.get_random_engine());
}

Duration draw_packet_latency(SimulatedHost& source, const SimulatedHost& destination) {
  return source.add_jitter(source.get_simulator().get_network_options().latency) +
         source.get_delay_to(destination);
}

// Includes the retransmission of a lost packet.
Duration draw_latency(SimulatedHost& source, const SimulatedHost& destination) {
  const Duration latency = draw_packet_latency(source, destination);
  const bool is_lost =
      draw_event(source, source.get_simulator().get_network_options().loss_probability);
  return is_lost ? latency + kRetransmissionTimeout : latency;
}

// Occupies the links of both hosts, and returns the arrival time.
TimePoint enqueue_transmission(SimulatedHost& source, SimulatedHost& destination, size_t byte_count,
                               Duration latency) {
  const TimePoint now = source.get_time();
  return now + latency +
         std::max(source.get_outbound_link().enqueue_operation(now, byte_count),
                  destination.get_inbound_link().enqueue_operation(now, byte_count));
}

void consume_time(SimulatedHost& host, Duration duration, bool is_threaded) {
  is_threaded ? host.consume_thread_time(duration) : host.consume_processor_time(duration);
}

void consume_transfer_time(SimulatedHost& host, size_t byte_count, bool is_threaded = false) {
  const SimulatedHost::ProcessorCosts& costs = host.get_processor_costs();
  consume_time(host, costs.system_call + costs.kibibyte * byte_count / 1024, is_threaded);
}

class SimulatedStream final : public Stream, private WorkItem {
 public:
  SimulatedStream(SimulatedHost& host, SimulatedHost& remote_host, bool is_threaded)
      : host_(host), remote_host_(remote_host), is_threaded_(is_threaded) {}
  ~SimulatedStream() override { disconnect_peer(); }

  void connect_peer(SimulatedStream& peer) {
    peer_ = &peer;
    peer.peer_ = this;
  }

  Principal get_peer_principal() const override { return remote_host_.get_principal(); }

  void start_receiving(Receiver& receiver) override {
    receiver_ = &receiver;
    host_.schedule(delivery_);
  }

  void send(std::span<const Buffer> buffers) override {
    host_.count_send();
    size_t byte_count = 0;
    for (const Buffer& buffer : buffers) byte_count += buffer.size();
    consume_transfer_time(host_, byte_count, is_threaded_);
    if (peer_ == nullptr) return;
    const TimePoint arrival_time =
        enqueue_transmission(host_, remote_host_, byte_count, draw_latency(host_, remote_host_));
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
    const absl::Cleanup charge_input = [&] {
      consume_transfer_time(host_, byte_count, is_threaded_);
    };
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
  const bool is_threaded_;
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

// Its ReturnPath is the text of the sender's address.
class SimulatedNetwork::SimulatedDatagramSocket final : public DatagramSocket, private WorkItem {
 public:
  // `remote_address` is empty for a listening socket.
  SimulatedDatagramSocket(SimulatedNetwork& network, std::string port, std::string remote_address,
                          Receiver& receiver)
      : network_(network),
        host_(network.host_),
        port_(std::move(port)),
        remote_address_(std::move(remote_address)),
        receiver_(receiver) {
    network_.datagram_sockets_[port_] = this;
    const std::string address = host_.get_name() + ":" + port_;
    ReturnPath::AddressBytes& text = own_path_.addresses;
    QFS_CHECK(address.copy(text.data(), text.size()) < text.size());
    own_path_.credential_id = host_.get_principal().credential_id;
  }
  ~SimulatedDatagramSocket() override { network_.datagram_sockets_.erase(port_); }

  size_t get_max_length() const override {
    return is_listening() ? kMaxReplyDatagramBytes : get_options().max_datagram_bytes;
  }

  bool send(std::string_view bytes, const ReturnPath& return_path) override {
    QFS_CHECK(bytes.size() <= get_max_length());
    host_.count_send();
    consume_transfer_time(host_, bytes.size());
    const std::string destination = is_listening() ? return_path.addresses.data() : remote_address_;
    const Simulator::NetworkOptions& options = get_options();
    Simulator& simulator = host_.get_simulator();
    do {
      SimulatedHost& remote_host = *find_host(simulator, destination);
      const TimePoint arrival_time = enqueue_transmission(host_, remote_host, bytes.size(),
                                                          draw_packet_latency(host_, remote_host));
      if (bytes.size() >= options.min_dropped_datagram_bytes ||
          draw_event(host_, options.loss_probability)) {
        continue;
      }
      simulator.schedule_event(arrival_time,
                               std::bind_front(&handle_arrival, std::ref(host_), destination,
                                               Datagram{own_path_, Buffer::copy_from(bytes)}));
    } while (draw_event(host_, options.duplication_probability));
    return true;
  }

  void defer_receiving(TimePoint resume_time) override {
    host_.schedule_at(resume_receiving_, resume_time);
  }

 private:
  struct Datagram {
    size_t get_cost() const { return kDatagramOverheadBytes + (bytes ? bytes->size() : 0); }

    ReturnPath source;
    // nullopt reports a closed port.
    std::optional<Buffer> bytes;
  };

  static void handle_arrival(SimulatedHost& source_host, const std::string& destination,
                             const Datagram& datagram) {
    Simulator& simulator = source_host.get_simulator();
    SimulatedHost& host = *find_host(simulator, destination);
    if (simulator.is_link_blocked(source_host.get_name(), host.get_name())) return;
    const auto& sockets = static_cast<SimulatedNetwork&>(host.get_network()).datagram_sockets_;
    if (const auto found = sockets.find(get_port(destination)); found != sockets.end()) {
      found->second->add_input(datagram);
    } else if (datagram.bytes) {
      simulator.schedule_event(
          simulator.get_time() + simulator.get_network_options().latency,
          std::bind_front(&handle_arrival, std::ref(host),
                          std::string(datagram.source.addresses.data()), Datagram{}));
    }
  }

  bool is_listening() const { return remote_address_.empty(); }
  const Simulator::NetworkOptions& get_options() const {
    return host_.get_simulator().get_network_options();
  }

  void add_input(const Datagram& datagram) {
    if (input_bytes_ >= kSocketBufferBytes || (is_listening() && !datagram.bytes)) return;
    input_bytes_ += datagram.get_cost();
    input_.push_back(datagram);
    if (!resume_receiving_.is_scheduled()) schedule_read();
  }

  void schedule_read() {
    if (is_listening()) return host_.get_input_queue().schedule_item(*this, {.class_id = 1});
    if (!is_scheduled()) host_.schedule(*this);
  }

  void run() override {
    size_t byte_count = 0;
    for (int i = 0; i < kMaxDatagramsPerReceive && !input_.empty(); ++i) {
      const Datagram datagram = std::move(input_.front());
      input_.pop_front();
      input_bytes_ -= datagram.get_cost();
      if (datagram.bytes) {
        byte_count += datagram.bytes->size();
        receiver_.handle_datagram(datagram.bytes->get_view(), datagram.source);
      } else {
        receiver_.handle_delivery_error();
      }
    }
    consume_transfer_time(host_, byte_count);
    if (!input_.empty()) schedule_read();
  }

  SimulatedNetwork& network_;
  SimulatedHost& host_;
  const std::string port_;
  const std::string remote_address_;
  Receiver& receiver_;
  ReturnPath own_path_{};
  Callback resume_receiving_{[this] { schedule_read(); }};
  std::deque<Datagram> input_;
  size_t input_bytes_ = 0;
};

Task<Result<std::unique_ptr<Stream>>> SimulatedNetwork::connect_stream(std::string address,
                                                                       bool is_threaded) {
  Simulator& simulator = host_.get_simulator();
  SimulatedHost* remote_host = find_host(simulator, address);
  if (remote_host == nullptr) co_return make_error(ErrorCode::kNotSent, "host not found");
  co_await host_.sleep_for(draw_latency(host_, *remote_host) + draw_latency(*remote_host, host_) +
                           host_.get_outbound_link().enqueue_operation(host_.get_time(), 0) +
                           remote_host->get_inbound_link().enqueue_operation(host_.get_time(), 0));
  while (simulator.is_link_blocked(host_.get_name(), remote_host->get_name()) ||
         simulator.is_link_blocked(remote_host->get_name(), host_.get_name())) {
    co_await host_.sleep_for(1s);
  }
  const auto& listeners = static_cast<SimulatedNetwork&>(remote_host->get_network()).listeners_;
  const auto found = listeners.find(get_port(address));
  if (found == listeners.end()) co_return make_error(ErrorCode::kNotSent, "Connection refused");
  consume_time(host_, host_.get_processor_costs().handshake, is_threaded);
  auto local_stream = std::make_unique<SimulatedStream>(host_, *remote_host, is_threaded);
  auto remote_stream =
      std::make_unique<SimulatedStream>(*remote_host, host_, /*is_threaded=*/false);
  local_stream->connect_peer(*remote_stream);
  found->second->add_connection(std::move(remote_stream));
  co_return std::move(local_stream);
}

Result<std::unique_ptr<Listener>> SimulatedNetwork::listen(const std::string& address,
                                                           AcceptHandler handler) {
  std::string port = get_port(address);
  if (listeners_.contains(port)) {
    return make_error(ErrorCode::kIoError, "cannot listen on {}: Address already in use", address);
  }
  return std::make_unique<SimulatedListener>(*this, std::move(port), std::move(handler));
}

Task<Result<std::unique_ptr<DatagramSocket>>> SimulatedNetwork::connect_datagram_socket(
    std::string address, DatagramSocket::Receiver& receiver) {
  if (find_host(host_.get_simulator(), address) == nullptr) {
    co_return make_error(ErrorCode::kNotSent, "host not found");
  }
  co_return std::make_unique<SimulatedDatagramSocket>(*this, std::to_string(++last_ephemeral_port_),
                                                      std::move(address), receiver);
}

Result<std::unique_ptr<DatagramSocket>> SimulatedNetwork::bind_datagram_socket(
    const std::string& address, DatagramSocket::Receiver& receiver) {
  if (datagram_sockets_.contains(get_port(address))) {
    return make_error(ErrorCode::kIoError, "cannot listen on {}: Address already in use", address);
  }
  return std::make_unique<SimulatedDatagramSocket>(*this, get_port(address), "", receiver);
}

}  // namespace quorumfs
