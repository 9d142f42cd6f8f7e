#include "io/network/tcp_network.h"

#include <absl/container/inlined_vector.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <deque>
#include <limits>
#include <system_error>

#include "common/log.h"
#include "common/memory_headroom.h"
#include "io/network/host_resolver.h"
#include "io/network/socket_address.h"
#include "io/network/udp_socket.h"
#include "io/process/high_descriptors.h"
#include "io/runtime/admission_queue.h"

namespace quorumfs {
namespace {

constexpr size_t kReceiveBufferBytes = 256 << 10;
constexpr size_t kMaxBuffersPerSend = 256;
// Closing a connection whose bytes stay unacknowledged for this long bounds how long TCP's
// exponential backoff delays traffic after a partition heals. It also applies to a peer whose
// receive window stays closed, so a receiver must not leave a socket unread for this long.
constexpr int kUnacknowledgedTimeoutMs = 3000;
constexpr int kKeepAliveIdleSeconds = 60;
constexpr Duration kAcceptRetryDelay = 100ms;
// The kernel repeats a lost SYN only after 1 s, which is a shard's whole timeout. Each further
// attempt gets this much more time.
constexpr Duration kConnectAttemptTimeout = 200ms;
// The kernel reduces it to net.core.somaxconn.
constexpr int kListenBacklog = std::numeric_limits<int>::max();
constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

std::string get_error_message(int errno_value) {
  return std::system_category().message(errno_value);
}

Failure make_listen_error(const std::string& address, const std::string& cause) {
  return make_error(ErrorCode::kIoError, "cannot listen on {}: {}", address, cause);
}

Result<SocketAddress> resolve_listen_address(const std::string& address) {
  const auto targets = resolve_address(address, /*may_block=*/true);
  if (has_error(targets, ErrorCode::kInvalidArgument)) return Failure(targets.error());
  if (!targets) return make_listen_error(address, targets.error().message);
  return targets->front();
}

// Accepted sockets inherit these options from the listening socket.
Descriptor create_socket(const SocketAddress& address) {
  Descriptor socket = move_above_soft_limit(
      Descriptor(::socket(address.storage.ss_family, SOCK_STREAM | kSocketFlags, 0)));
  if (socket.get_number() < 0) return socket;
  socket.set_socket_option(IPPROTO_TCP, TCP_NODELAY, 1);
  socket.set_socket_option(IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedTimeoutMs);
  socket.set_socket_option(IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveIdleSeconds);
  socket.set_socket_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  return socket;
}

class TcpStream final : public Stream, private WorkItem {
 public:
  TcpStream(EventLoop& loop, Descriptor socket, const SocketAddress& remote_address)
      : loop_(&loop), remote_address_(remote_address), socket_(std::move(socket)) {}

  void start_receiving(Receiver& receiver) override {
    receiver_ = &receiver;
    update_watch();
  }

  void send(std::span<const Buffer> buffers) override {
    if (is_closed_) return;
    for (const Buffer& buffer : buffers) {
      output_.push_back(buffer);
      queued_bytes_ += buffer.size();
    }
    if (!is_sending_blocked_) send_queued_buffers();
  }

  void enable_scheduled_reads() override {
    if (!std::exchange(has_scheduled_reads_, true) && watch_) update_watch();
  }

  size_t get_queued_bytes() const override { return queued_bytes_; }
  std::string get_remote_address() const override { return format_socket_address(remote_address_); }

  void set_receiving_paused(bool is_paused) override {
    if (std::exchange(is_receiving_paused_, is_paused) == is_paused || receiver_ == nullptr) return;
    WorkItem::cancel();
    update_watch();
  }

  void detach_from_loop() override {
    WorkItem::cancel();
    watch_.reset();
    close_socket_.cancel();
  }

  void attach_to_loop(EventLoop& loop) override {
    loop_ = &loop;
    if (receiver_ != nullptr) update_watch();
  }

 private:
  // epoll_ctl(2) reports the input that is ready, also to an edge-triggered watch.
  void update_watch() {
    const uint32_t input_events = EPOLLIN | (has_scheduled_reads_ ? EPOLLRDHUP : 0U);
    const uint32_t events = (receiver_ && !is_receiving_paused_ ? input_events : 0U) |
                            (is_sending_blocked_ ? EPOLLOUT : 0U) |
                            (has_scheduled_reads_ ? EPOLLET : 0U);
    if (watch_) return watch_->set_events(events);
    watch_.emplace(*loop_, socket_->get_number(), events,
                   [this](uint32_t ready_events) { handle_events(ready_events); });
  }

  void handle_events(uint32_t events) {
    if (is_sending_blocked_ && (events & EPOLLOUT) != 0) send_queued_buffers();
    if (receiver_ == nullptr || (events & ~EPOLLOUT) == 0) return;
    has_input_ended_ |= (events & ~(EPOLLIN | EPOLLOUT)) != 0;
    has_scheduled_reads_ ? schedule_read() : receive_bytes();
  }

  // The watch is edge-triggered, so a stream costs nothing while it waits for its turn.
  void schedule_read() { loop_->get_input_queue().schedule_item(*this, /*flow=*/{}); }
  void run() override { receive_bytes(); }

  // No read has to end in EAGAIN: a short one has emptied the socket.
  void receive_bytes() {
    // Receivers do not keep bytes, so one buffer serves all streams of a thread.
    thread_local Buffer input = [] {
      Buffer buffer = Buffer::allocate(kReceiveBufferBytes);
      // glibc aborts if it cannot register the destructor.
      check_heap_headroom();
      return buffer;
    }();
    const ssize_t size = ::recv(socket_->get_number(), input.get_mutable_data(), input.size(), 0);
    if (has_scheduled_reads_ && size > 0 && (has_input_ended_ || size == kReceiveBufferBytes)) {
      schedule_read();
    }
    if (size > 0) return receiver_->handle_bytes({input.data(), static_cast<size_t>(size)});
    if (size < 0 && errno == EAGAIN) return;
    const Error error{ErrorCode::kNoResponse,
                      size == 0 ? "connection closed by peer" : get_error_message(errno)};
    is_closed_ = true;
    drop_output();
    loop_->schedule(close_socket_);
    std::exchange(receiver_, nullptr)->handle_close(error);
  }

  void send_queued_buffers() {
    bool is_blocked = false;
    while (!output_.empty() && !is_blocked) {
      absl::InlinedVector<iovec, 16> vectors;
      for (size_t i = 0; i < std::min(output_.size(), kMaxBuffersPerSend); ++i) {
        vectors.push_back({output_[i].get_mutable_data(), output_[i].size()});
      }
      const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
      const ssize_t size = ::sendmsg(socket_->get_number(), &message, MSG_NOSIGNAL);
      if (size >= 0) {
        consume_output(size);
      } else if (errno == EAGAIN) {
        is_blocked = true;
      } else {
        // A read reports the end of the connection, once it has returned what the peer sent.
        ::shutdown(socket_->get_number(), SHUT_RDWR);
        is_closed_ = true;
        drop_output();
      }
    }
    if (std::exchange(is_sending_blocked_, is_blocked) != is_blocked) update_watch();
  }

  void consume_output(size_t size) {
    queued_bytes_ -= size;
    for (; !output_.empty() && output_.front().size() <= size; output_.pop_front()) {
      size -= output_.front().size();
    }
    if (size > 0) output_.front() = output_.front().get_slice(size, output_.front().size() - size);
  }

  void drop_output() {
    output_.clear();
    queued_bytes_ = 0;
  }

  EventLoop* loop_;
  SocketAddress remote_address_;
  std::optional<Descriptor> socket_;
  std::optional<DescriptorWatch> watch_;
  Callback close_socket_{[this] {
    watch_.reset();
    socket_.reset();
  }};
  Receiver* receiver_ = nullptr;
  std::deque<Buffer> output_;
  size_t queued_bytes_ = 0;
  bool is_sending_blocked_ = false;
  bool is_receiving_paused_ = false;
  bool has_scheduled_reads_ = false;
  bool has_input_ended_ = false;
  bool is_closed_ = false;
};

class TcpListener final : public Listener {
 public:
  TcpListener(EventLoop& loop, Descriptor socket, Network::AcceptHandler handler)
      : loop_(loop), socket_(std::move(socket)), handler_(std::move(handler)) {}

  std::string get_address() const override {
    SocketAddress address;
    ::getsockname(socket_.get_number(), address.get_pointer(), &address.length);
    return format_socket_address(address);
  }

  void pause_accepting(Duration duration) override {
    if (!resume_accepting_.is_scheduled()) watch_.set_events(0);
    loop_.schedule_at(resume_accepting_, loop_.get_time() + duration);
  }

 private:
  void accept_connections() {
    for (int i = 0; i < kMaxAcceptsPerIteration && !resume_accepting_.is_scheduled(); ++i) {
      SocketAddress peer;
      Descriptor socket(
          ::accept4(socket_.get_number(), peer.get_pointer(), &peer.length, kSocketFlags));
      if (socket.get_number() < 0) return handle_accept_error(errno);
      handler_(std::make_unique<TcpStream>(loop_, std::move(socket), peer));
    }
  }

  void handle_accept_error(int errno_value) {
    if (errno_value == EAGAIN || errno_value == ECONNABORTED) return;
    QFS_LOG_WARNING("cannot accept on {}: {}", get_address(), get_error_message(errno_value));
    pause_accepting(kAcceptRetryDelay);
  }

  static constexpr int kMaxAcceptsPerIteration = 16;

  EventLoop& loop_;
  Descriptor socket_;
  Network::AcceptHandler handler_;
  DescriptorWatch watch_{loop_, socket_.get_number(), EPOLLIN,
                         [this](uint32_t) { accept_connections(); }};
  Callback resume_accepting_{[this] { watch_.set_events(EPOLLIN); }};
};

class TcpNetwork final : public Network {
 public:
  explicit TcpNetwork(EventLoop& loop) : loop_(loop) {}

  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override {
    QFS_CO_ASSIGN_OR_RETURN(
        std::vector<SocketAddress> targets,
        co_await HostResolver::get_process_instance().resolve_for_connect(loop_, address));
    int errno_value = 0;
    for (int attempt_count = 1; !targets.empty(); ++attempt_count) {
      const SocketAddress target = targets.front();
      targets.erase(targets.begin());
      Descriptor socket = create_socket(target);
      errno_value =
          socket.get_number() < 0
              ? errno
              : co_await connect_socket(socket, target, attempt_count * kConnectAttemptTimeout);
      if (errno_value == 0) co_return std::make_unique<TcpStream>(loop_, std::move(socket), target);
      if (errno_value == EINPROGRESS) targets.push_back(target);
    }
    co_return make_error(ErrorCode::kNotSent, "{}", get_error_message(errno_value));
  }

  Task<bool> prefetch_address(std::string address) override {
    return HostResolver::get_process_instance().prefetch_address(loop_, std::move(address));
  }

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler handler) override {
    QFS_ASSIGN_OR_RETURN(const SocketAddress target, resolve_listen_address(address));
    Descriptor socket = create_socket(target);
    if (socket.get_number() < 0) return make_listen_error(address, get_error_message(errno));
    socket.set_socket_option(SOL_SOCKET, SO_REUSEADDR, 1);
    if (::bind(socket.get_number(), target.get_pointer(), target.length) != 0 ||
        ::listen(socket.get_number(), kListenBacklog) != 0) {
      return make_listen_error(address, get_error_message(errno));
    }
    return std::make_unique<TcpListener>(loop_, std::move(socket), std::move(handler));
  }

  Task<Result<std::unique_ptr<DatagramSocket>>> connect_datagram_socket(
      std::string address, DatagramSocket::Receiver& receiver) override {
    QFS_CO_ASSIGN_OR_RETURN(
        const std::vector<SocketAddress> targets,
        co_await HostResolver::get_process_instance().resolve_for_connect(loop_, address));
    co_return connect_udp_socket(loop_, targets.front(), receiver);
  }

  Result<std::unique_ptr<DatagramSocket>> bind_datagram_socket(
      const std::string& address, DatagramSocket::Receiver& receiver) override {
    QFS_ASSIGN_OR_RETURN(const SocketAddress target, resolve_listen_address(address));
    auto socket = bind_udp_socket(loop_, target, receiver);
    if (!socket) return make_listen_error(address, socket.error().message);
    return socket;
  }

 private:
  // Returns an errno value, or 0. EINPROGRESS means that `timeout` has passed.
  Task<int> connect_socket(const Descriptor& socket, const SocketAddress& target,
                           Duration timeout) {
    if (::connect(socket.get_number(), target.get_pointer(), target.length) == 0) co_return 0;
    if (errno != EINPROGRESS) co_return errno;
    Event has_ended;
    const DescriptorWatch watch(loop_, socket.get_number(), EPOLLOUT,
                                [&](uint32_t) { has_ended.set(); });
    co_await has_ended.wait(loop_.get_time() + timeout);
    // A repeated call returns the result, also one that a busy loop has not polled yet.
    if (::connect(socket.get_number(), target.get_pointer(), target.length) == 0) co_return 0;
    co_return errno == EALREADY ? EINPROGRESS : errno;
  }

  EventLoop& loop_;
};

}  // namespace

std::unique_ptr<Network> create_tcp_network(EventLoop& loop) {
  return std::make_unique<TcpNetwork>(loop);
}

}  // namespace quorumfs
