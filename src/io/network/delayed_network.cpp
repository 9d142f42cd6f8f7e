#include "io/network/delayed_network.h"

#include <deque>

#include "io/runtime/task_scope.h"

namespace quorumfs {

class DelayedNetwork::DelayedStream final : public Stream {
 public:
  DelayedStream(DelayedNetwork& network, std::unique_ptr<Stream> transport)
      : network_(network), transport_(std::move(transport)) {}

  void send(std::span<const Buffer> buffers) override {
    if (!has_delay()) return transport_->send(buffers);
    const TimePoint now = network_.runtime_.get_time();
    for (const Buffer& buffer : buffers) {
      delayed_.push_back({now + network_.delay_, buffer});
      delayed_bytes_ += buffer.size();
    }
    if (!timer_.is_scheduled()) send_due_buffers();
  }

  void encode_and_send(std::span<Buffer> buffers, OutputEncoder encoder) override {
    if (!has_delay()) return transport_->encode_and_send(buffers, encoder);
    Stream::encode_and_send(buffers, encoder);
  }

  void pin_to_loop() override { transport_->pin_to_loop(); }
  void start_receiving(Receiver& receiver) override { transport_->start_receiving(receiver); }
  size_t get_queued_bytes() const override {
    return delayed_bytes_ + transport_->get_queued_bytes();
  }
  void enable_scheduled_reads() override { transport_->enable_scheduled_reads(); }
  std::string get_remote_address() const override { return transport_->get_remote_address(); }
  Principal get_peer_principal() const override { return transport_->get_peer_principal(); }
  Duration get_handshake_duration() const override { return transport_->get_handshake_duration(); }

 private:
  struct DelayedBuffer {
    TimePoint due_time;
    Buffer buffer;
  };

  bool has_delay() const { return network_.delay_ != 0ns || !delayed_.empty(); }

  void send_due_buffers() {
    const TimePoint now = network_.runtime_.get_time();
    std::vector<Buffer> buffers;
    for (; !delayed_.empty() && delayed_.front().due_time <= now; delayed_.pop_front()) {
      delayed_bytes_ -= delayed_.front().buffer.size();
      buffers.push_back(std::move(delayed_.front().buffer));
    }
    if (!buffers.empty()) transport_->send(buffers);
    if (!delayed_.empty()) network_.runtime_.schedule_at(timer_, delayed_.front().due_time);
  }

  DelayedNetwork& network_;
  std::unique_ptr<Stream> transport_;
  std::deque<DelayedBuffer> delayed_;
  size_t delayed_bytes_ = 0;
  Callback timer_{[this] { send_due_buffers(); }};
};

class DelayedNetwork::DelayedDatagramSocket final : public DatagramSocket {
 public:
  DelayedDatagramSocket(DelayedNetwork& network, std::unique_ptr<DatagramSocket> transport)
      : network_(network), transport_(std::move(transport)), delayed_sends_(network.runtime_) {}

  size_t get_max_length() const override { return transport_->get_max_length(); }
  void defer_receiving(TimePoint resume_time) override { transport_->defer_receiving(resume_time); }

  bool send(std::string_view bytes, const ReturnPath& return_path) override {
    if (network_.delay_ == 0ns) return transport_->send(bytes, return_path);
    delayed_sends_.spawn(send_after_delay(std::string(bytes), return_path));
    return true;
  }

 private:
  Task<void> send_after_delay(std::string bytes, ReturnPath return_path) {
    co_await network_.runtime_.sleep_for(network_.delay_);
    transport_->send(bytes, return_path);
  }

  DelayedNetwork& network_;
  std::unique_ptr<DatagramSocket> transport_;
  TaskScope delayed_sends_;
};

Task<Result<std::unique_ptr<Stream>>> DelayedNetwork::connect(std::string address) {
  QFS_CO_ASSIGN_OR_RETURN(auto stream, co_await transport_.connect(std::move(address)));
  co_return std::make_unique<DelayedStream>(*this, std::move(stream));
}

Result<std::unique_ptr<Listener>> DelayedNetwork::listen(const std::string& address,
                                                         AcceptHandler handler) {
  return transport_.listen(address,
                           [this, handler = std::move(handler)](std::unique_ptr<Stream> stream) {
                             handler(std::make_unique<DelayedStream>(*this, std::move(stream)));
                           });
}

Task<Result<std::unique_ptr<DatagramSocket>>> DelayedNetwork::connect_datagram_socket(
    std::string address, DatagramSocket::Receiver& receiver) {
  QFS_CO_ASSIGN_OR_RETURN(
      auto socket, co_await transport_.connect_datagram_socket(std::move(address), receiver));
  co_return std::make_unique<DelayedDatagramSocket>(*this, std::move(socket));
}

Result<std::unique_ptr<DatagramSocket>> DelayedNetwork::bind_datagram_socket(
    const std::string& address, DatagramSocket::Receiver& receiver) {
  QFS_ASSIGN_OR_RETURN(auto socket, transport_.bind_datagram_socket(address, receiver));
  return std::make_unique<DelayedDatagramSocket>(*this, std::move(socket));
}

}  // namespace quorumfs
