#include "io/tcp_network.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <deque>

#include "common/log.h"

namespace quorumfs {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using Socket = asio::basic_stream_socket<tcp, asio::io_context::executor_type>;

constexpr size_t kMinReceiveBufferBytes = 8 << 10;
constexpr size_t kMaxReceiveBufferBytes = 256 << 10;
constexpr int kSmallReadsBeforeShrink = 32;
constexpr size_t kMaxBuffersPerSend = 256;
// Closing a connection whose bytes stay unacknowledged for this long bounds how long TCP's
// exponential backoff delays traffic after a partition heals.
constexpr int kUnacknowledgedTimeoutMs = 3000;
constexpr int kKeepAliveIdleSeconds = 60;
constexpr Duration kAcceptRetryDelay = 100ms;

struct HostAndPort {
  std::string host;
  uint16_t port;
};

Result<HostAndPort> parse_address(const std::string& address) {
  const size_t colon_index = address.rfind(':');
  uint32_t port = 0;
  if (colon_index == std::string::npos || colon_index == 0 ||
      !absl::SimpleAtoi(address.substr(colon_index + 1), &port) || port > UINT16_MAX) {
    return make_error(ErrorCode::kInvalidArgument, "address '{}' is not host:port", address);
  }
  const absl::string_view host(address.data(), colon_index);
  return HostAndPort{std::string(absl::StripSuffix(absl::StripPrefix(host, "["), "]")),
                     static_cast<uint16_t>(port)};
}

std::string format_endpoint(const tcp::endpoint& endpoint) {
  const std::string host = endpoint.address().to_string();
  return endpoint.address().is_v6() ? fmt::format("[{}]:{}", host, endpoint.port())
                                    : fmt::format("{}:{}", host, endpoint.port());
}

void set_socket_option(int descriptor, int level, int name, int value) {
  ::setsockopt(descriptor, level, name, &value, sizeof value);
}

// Shared with the pending Asio operations, which can outlive the TcpStream.
struct Connection : std::enable_shared_from_this<Connection> {
  explicit Connection(Socket connected_socket) : socket(std::move(connected_socket)) {}

  void receive_bytes() {
    socket.async_read_some(asio::buffer(input.get_mutable_data(), input.size()),
                           [self = shared_from_this()](error_code error, size_t size) {
                             if (error) return self->close(error);
                             if (self->receiver == nullptr) return;
                             self->receiver->handle_bytes({self->input.data(), size});
                             self->resize_input(size);
                             self->receive_bytes();
                           });
  }

  // Most connections carry small frames, so only busy ones get a large buffer.
  void resize_input(size_t received_size) {
    small_read_count = received_size < kMinReceiveBufferBytes ? small_read_count + 1 : 0;
    if (received_size == input.size() && input.size() < kMaxReceiveBufferBytes) {
      input = Buffer::allocate(std::min(input.size() * 8, kMaxReceiveBufferBytes));
    } else if (small_read_count == kSmallReadsBeforeShrink &&
               input.size() > kMinReceiveBufferBytes) {
      input = Buffer::allocate(kMinReceiveBufferBytes);
    }
  }

  void send_queued_buffers() {
    while (!output.empty()) {
      absl::InlinedVector<iovec, 16> vectors;
      for (size_t i = 0; i < std::min(output.size(), kMaxBuffersPerSend); ++i) {
        vectors.push_back({output[i].get_mutable_data(), output[i].size()});
      }
      const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
      const ssize_t size = ::sendmsg(socket.native_handle(), &message, MSG_NOSIGNAL | MSG_DONTWAIT);
      if (size < 0) return handle_send_error(errno);
      consume_output(size);
    }
  }

  void handle_send_error(int errno_value) {
    is_sending_blocked = true;
    // After any other error the pending read fails too, once it has returned what the peer sent.
    if (errno_value != EAGAIN) return;
    socket.async_wait(Socket::wait_write, [self = shared_from_this()](error_code error) {
      if (error) return self->close(error);
      self->is_sending_blocked = false;
      self->send_queued_buffers();
    });
  }

  void consume_output(size_t size) {
    queued_bytes -= size;
    for (; !output.empty() && output.front().size() <= size; output.pop_front()) {
      size -= output.front().size();
    }
    if (size > 0) output.front() = output.front().get_slice(size, output.front().size() - size);
  }

  void close(error_code cause) {
    error_code ignored;
    std::ignore = socket.close(ignored);
    output.clear();
    queued_bytes = 0;
    if (Stream::Receiver* last_receiver = std::exchange(receiver, nullptr)) {
      last_receiver->handle_close({ErrorCode::kNoResponse, cause == asio::error::eof
                                                               ? "connection closed by peer"
                                                               : cause.message()});
    }
  }

  Socket socket;
  Stream::Receiver* receiver = nullptr;
  Buffer input = Buffer::allocate(kMinReceiveBufferBytes);
  int64_t small_read_count = 0;
  std::deque<Buffer> output;
  size_t queued_bytes = 0;
  bool is_sending_blocked = false;
};

class TcpStream final : public Stream {
 public:
  explicit TcpStream(Socket socket) {
    const int descriptor = socket.native_handle();
    ::fcntl(descriptor, F_SETFD, FD_CLOEXEC);
    set_socket_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
    set_socket_option(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedTimeoutMs);
    set_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveIdleSeconds);
    set_socket_option(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
    error_code ignored;
    remote_endpoint_ = socket.remote_endpoint(ignored);
    connection_ = std::make_shared<Connection>(std::move(socket));
  }

  ~TcpStream() override {
    connection_->receiver = nullptr;
    connection_->close({});
  }

  void start_receiving(Receiver& receiver) override {
    connection_->receiver = &receiver;
    connection_->receive_bytes();
  }

  void send(std::span<const Buffer> buffers) override {
    if (!connection_->socket.is_open()) return;
    for (const Buffer& buffer : buffers) {
      connection_->output.push_back(buffer);
      connection_->queued_bytes += buffer.size();
    }
    if (!connection_->is_sending_blocked) connection_->send_queued_buffers();
  }

  size_t get_queued_bytes() const override { return connection_->queued_bytes; }
  std::string get_remote_address() const override { return format_endpoint(remote_endpoint_); }

 private:
  tcp::endpoint remote_endpoint_;
  std::shared_ptr<Connection> connection_;
};

class TcpListener final : public Listener {
 public:
  TcpListener(EventLoop& loop, tcp::acceptor acceptor, Network::AcceptHandler handler)
      : loop_(loop), acceptor_(std::move(acceptor)), handler_(std::move(handler)) {
    ::fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
    accept_connection();
  }

  std::string get_address() const override { return format_endpoint(acceptor_.local_endpoint()); }

 private:
  void accept_connection() {
    acceptor_.async_accept(loop_.get_io_context(), [this, lifetime = std::weak_ptr(lifetime_)](
                                                       error_code error, Socket socket) {
      if (lifetime.expired()) return;
      if (error) {
        QFS_LOG_WARNING("cannot accept on {}: {}", get_address(), error.message());
        return loop_.schedule_at(retry_, loop_.get_time() + kAcceptRetryDelay);
      }
      accept_connection();
      handler_(std::make_unique<TcpStream>(std::move(socket)));
    });
  }

  EventLoop& loop_;
  tcp::acceptor acceptor_;
  Network::AcceptHandler handler_;
  Callback retry_{[this] { accept_connection(); }};
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

// Shared with the pending Asio operations, which can outlive a cancelled connect().
struct ConnectAttempt : std::enable_shared_from_this<ConnectAttempt> {
  explicit ConnectAttempt(asio::io_context& context) : resolver(context), socket(context) {}

  void start(const HostAndPort& target) {
    const asio::ip::address literal = asio::ip::make_address(target.host, result);
    if (!result) return connect_to(std::vector{tcp::endpoint(literal, target.port)});
    resolver.async_resolve(target.host, std::to_string(target.port),
                           [self = shared_from_this()](error_code error, const auto& endpoints) {
                             if (error || self->finished.is_set()) return self->finish(error);
                             self->connect_to(endpoints);
                           });
  }

  template <typename Endpoints>
  void connect_to(const Endpoints& endpoints) {
    asio::async_connect(socket, endpoints,
                        [self = shared_from_this()](error_code error, const tcp::endpoint&) {
                          self->finish(error);
                        });
  }

  void finish(error_code error) {
    result = error;
    finished.set();
  }

  tcp::resolver resolver;
  Socket socket;
  error_code result;
  Event finished;
};

class TcpNetwork final : public Network {
 public:
  explicit TcpNetwork(EventLoop& loop) : loop_(loop) {}

  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override {
    QFS_CO_ASSIGN_OR_RETURN(const HostAndPort target, parse_address(address));
    const auto attempt = std::make_shared<ConnectAttempt>(loop_.get_io_context());
    const absl::Cleanup abandon_attempt = [&] {
      attempt->finished.set();
      std::ignore = attempt->socket.close(attempt->result);
    };
    attempt->start(target);
    co_await attempt->finished.wait();
    if (attempt->result) co_return make_error(ErrorCode::kNotSent, "{}", attempt->result.message());
    co_return std::make_unique<TcpStream>(std::move(attempt->socket));
  }

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler handler) override {
    QFS_ASSIGN_OR_RETURN(const HostAndPort target, parse_address(address));
    try {
      tcp::resolver resolver(loop_.get_io_context());
      const tcp::endpoint endpoint =
          *resolver.resolve(target.host, std::to_string(target.port), tcp::resolver::passive);
      return std::make_unique<TcpListener>(loop_, tcp::acceptor(loop_.get_io_context(), endpoint),
                                           std::move(handler));
    } catch (const boost::system::system_error& error) {
      return make_error(ErrorCode::kIoError, "cannot listen on {}: {}", address,
                        error.code().message());
    }
  }

 private:
  EventLoop& loop_;
};

}  // namespace

std::unique_ptr<Network> create_tcp_network(EventLoop& loop) {
  return std::make_unique<TcpNetwork>(loop);
}

}  // namespace quorumfs
