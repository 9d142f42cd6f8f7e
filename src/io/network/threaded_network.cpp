#include "io/network/threaded_network.h"

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <thread>
#include <vector>

#include "common/allocation_failure.h"
#include "common/log.h"
#include "common/memory_headroom.h"

namespace quorumfs {
namespace {

// A connection is closed if its owner leaves more input than this unprocessed.
constexpr size_t kMaxUndeliveredBytes = 256 << 20;
// A stream does not report that its queue has shrunk.
constexpr Duration kQueuePollInterval = 10ms;

// What the two threads of a connection share. Each passes changes to the other by a post.
struct SharedState {
  // Only the owner's thread uses these.
  Event connect_ended;
  std::optional<Error> connect_error;
  std::string remote_address;
  Access peer_access = Access::kNone;
  Stream::Receiver* receiver = nullptr;

  std::atomic<size_t> posted_output_bytes = 0;
  std::atomic<size_t> transport_queued_bytes = 0;
  std::atomic<size_t> undelivered_input_bytes = 0;
};

// The part of a connection that runs on a worker's loop.
class WorkerConnection final : private Stream::Receiver {
 public:
  WorkerConnection(EventLoop& owner_loop, EventLoop& worker_loop,
                   std::shared_ptr<SharedState> state)
      : owner_loop_(owner_loop),
        worker_loop_(worker_loop),
        state_(std::move(state)),
        scope_(worker_loop) {}

  void start_connecting(Network& network, std::string address) {
    scope_.spawn(connect_transport(network, std::move(address)));
  }

  void start_receiving(Stream::InputDecoder decoder) {
    decoder_ = std::move(decoder);
    transport_->start_receiving(*this);
  }

  void send_buffers(std::span<const Buffer> buffers, size_t byte_count) {
    transport_->send(buffers);
    publish_queued_bytes();
    state_->posted_output_bytes -= byte_count;
  }

 private:
  Task<void> connect_transport(Network& network, std::string address) {
    Result<std::unique_ptr<Stream>> stream = co_await network.connect(std::move(address));
    if (!stream) {
      owner_loop_.post([state = state_, error = stream.error()] {
        state->connect_error = error;
        state->connect_ended.set();
      });
      co_return;
    }
    transport_ = std::move(*stream);
    owner_loop_.post([state = state_, remote_address = transport_->get_remote_address(),
                      peer_access = transport_->get_peer_access()] {
      state->remote_address = remote_address;
      state->peer_access = peer_access;
      state->connect_ended.set();
    });
  }

  void publish_queued_bytes() {
    const size_t queued_bytes = transport_->get_queued_bytes();
    state_->transport_queued_bytes = queued_bytes;
    if (queued_bytes > 0 && !queue_poll_.is_scheduled()) {
      worker_loop_.schedule_at(queue_poll_, worker_loop_.get_time() + kQueuePollInterval);
    }
  }

  void handle_bytes(std::string_view bytes) override {
    if (is_closed_) return;
    if (state_->undelivered_input_bytes > kMaxUndeliveredBytes) {
      return handle_close(
          {ErrorCode::kNoResponse,
           fmt::format("more than {} received bytes are unprocessed", kMaxUndeliveredBytes)});
    }
    unposted_input_bytes_ += bytes.size();
    std::function<void()> deliver_input = decoder_(bytes);
    if (!deliver_input) return;
    const size_t byte_count = std::exchange(unposted_input_bytes_, 0);
    state_->undelivered_input_bytes += byte_count;
    owner_loop_.post([state = state_, deliver_input = std::move(deliver_input), byte_count] {
      if (state->receiver != nullptr) deliver_input();
      state->undelivered_input_bytes -= byte_count;
    });
  }

  void handle_close(const Error& error) override {
    if (std::exchange(is_closed_, true)) return;
    owner_loop_.post([state = state_, error] {
      if (state->receiver != nullptr) std::exchange(state->receiver, nullptr)->handle_close(error);
    });
  }

  EventLoop& owner_loop_;
  EventLoop& worker_loop_;
  std::shared_ptr<SharedState> state_;
  Stream::InputDecoder decoder_;
  size_t unposted_input_bytes_ = 0;
  bool is_closed_ = false;
  Callback queue_poll_{[this] { publish_queued_bytes(); }};
  std::unique_ptr<Stream> transport_;
  TaskScope scope_;
};

// A thread with its loop, network and connections. Only that thread uses the latter two.
struct NetworkWorker {
  explicit NetworkWorker(const NetworkFactory& create_network)
      : network(create_network(loop)),
        thread([this] { run_until_allocation_failure([this] { loop.run(); }); }) {}

  ~NetworkWorker() {
    loop.post([this] { loop.stop(); });
    thread.join();
  }

  EventLoop loop;
  std::unique_ptr<Network> network;
  absl::flat_hash_map<const SharedState*, std::unique_ptr<WorkerConnection>> connections;
  std::thread thread;
};

// The part of a connection that runs on the owner's loop.
class ThreadedStream final : public Stream {
 public:
  ThreadedStream(EventLoop& owner_loop, NetworkWorker& worker, std::string address)
      : worker_(worker) {
    worker.loop.post([&owner_loop, &worker, state = state_, address = std::move(address)] {
      auto connection = std::make_unique<WorkerConnection>(owner_loop, worker.loop, state);
      connection->start_connecting(*worker.network, address);
      worker.connections.emplace(state.get(), std::move(connection));
    });
  }

  ~ThreadedStream() override {
    state_->receiver = nullptr;
    worker_.loop.post([&worker = worker_, key = state_.get()] { worker.connections.erase(key); });
  }

  Task<Result<void>> wait_until_connected() {
    co_await state_->connect_ended.wait();
    if (state_->connect_error) co_return Failure(*state_->connect_error);
    co_return Result<void>();
  }

  void start_receiving(Receiver& receiver) override {
    state_->receiver = &receiver;
    post_to_connection([decoder = receiver.create_input_decoder()](WorkerConnection& connection) {
      connection.start_receiving(decoder);
    });
  }

  void send(std::span<const Buffer> buffers) override {
    post_output(buffers, [](std::span<Buffer>) {});
  }
  void encode_and_send(std::span<Buffer> buffers, OutputEncoder encoder) override {
    post_output(buffers, encoder);
  }

  size_t get_queued_bytes() const override {
    return state_->posted_output_bytes + state_->transport_queued_bytes;
  }
  std::string get_remote_address() const override { return state_->remote_address; }
  Access get_peer_access() const override { return state_->peer_access; }

 private:
  void post_output(std::span<const Buffer> buffers, OutputEncoder encoder) {
    size_t byte_count = 0;
    for (const Buffer& buffer : buffers) byte_count += buffer.size();
    state_->posted_output_bytes += byte_count;
    post_to_connection([output = std::vector(buffers.begin(), buffers.end()), encoder,
                        byte_count](WorkerConnection& connection) mutable {
      encoder(output);
      connection.send_buffers(output, byte_count);
    });
  }

  template <typename Function>
  void post_to_connection(Function function) {
    worker_.loop.post(
        [&worker = worker_, key = state_.get(), function = std::move(function)]() mutable {
          function(*worker.connections.at(key));
        });
  }

  NetworkWorker& worker_;
  std::shared_ptr<SharedState> state_ = std::make_shared<SharedState>();
};

// Accepts connections on its own thread, and moves the streams that its network reports to the
// owner's loop.
class ThreadedListener final : public Listener {
 public:
  ThreadedListener(const NetworkFactory& create_network, Network::AcceptHandler handler)
      : network_(create_network(loop_)),
        handler_(std::make_shared<Network::AcceptHandler>(std::move(handler))) {}

  ~ThreadedListener() override {
    loop_.stop();
    if (thread_.joinable()) thread_.join();
  }

  Result<void> start_listening(EventLoop& owner_loop, const std::string& address) {
    QFS_ASSIGN_OR_RETURN(listener_, network_->listen(address, [this, &owner_loop](auto stream) {
      move_stream(std::move(stream), owner_loop);
    }));
    address_ = listener_->get_address();
    thread_ = std::thread([this] { loop_.run(); });
    return {};
  }

  std::string get_address() const override { return address_; }

 private:
  void move_stream(std::unique_ptr<Stream> stream, EventLoop& owner_loop) {
    stream->detach_from_loop();
    owner_loop.post([&owner_loop, weak_handler = std::weak_ptr(handler_),
                     detached = std::make_shared<std::unique_ptr<Stream>>(std::move(stream))] {
      const auto handler = weak_handler.lock();
      if (!handler) return;
      (*detached)->attach_to_loop(owner_loop);
      (*handler)(std::move(*detached));
    });
  }

  EventLoop loop_;
  std::unique_ptr<Network> network_;
  const std::shared_ptr<Network::AcceptHandler> handler_;
  std::unique_ptr<Listener> listener_;
  std::string address_;
  std::thread thread_;
};

class ThreadedNetwork final : public Network {
 public:
  ThreadedNetwork(EventLoop& loop, size_t thread_count, NetworkFactory create_network,
                  ThreadedStreams threaded_streams)
      : loop_(loop),
        threaded_streams_(threaded_streams),
        create_network_(std::move(create_network)),
        network_(create_network_(loop)),
        workers_(thread_count) {}

  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override {
    if (threaded_streams_ == ThreadedStreams::kAll) return connect_for_bulk(std::move(address));
    return network_->connect(std::move(address));
  }

  Task<Result<std::unique_ptr<Stream>>> connect_for_bulk(std::string address) override {
    if (workers_.empty()) co_return co_await network_->connect(std::move(address));
    std::unique_ptr<NetworkWorker>& worker = workers_[stream_count_++ % workers_.size()];
    try {
      if (!worker) {
        check_thread_headroom();
        worker = std::make_unique<NetworkWorker>(create_network_);
      }
    } catch (const std::system_error& error) {
      QFS_LOG_DEBUG("no network thread for {}: {}", address, error.what());
    }
    if (!worker) co_return co_await network_->connect(std::move(address));
    auto stream = std::make_unique<ThreadedStream>(loop_, *worker, std::move(address));
    QFS_CO_RETURN_IF_ERROR(co_await stream->wait_until_connected());
    co_return std::move(stream);
  }

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler handler) override {
    auto listener = std::make_unique<ThreadedListener>(create_network_, std::move(handler));
    QFS_RETURN_IF_ERROR(listener->start_listening(loop_, address));
    return listener;
  }

  Task<Result<std::unique_ptr<DatagramSocket>>> connect_datagram_socket(
      std::string address, DatagramSocket::Receiver& receiver) override {
    return network_->connect_datagram_socket(std::move(address), receiver);
  }

  Result<std::unique_ptr<DatagramSocket>> bind_datagram_socket(
      const std::string& address, DatagramSocket::Receiver& receiver) override {
    return network_->bind_datagram_socket(address, receiver);
  }

  Task<bool> prefetch_address(std::string address) override {
    return network_->prefetch_address(std::move(address));
  }

 private:
  EventLoop& loop_;
  ThreadedStreams threaded_streams_;
  NetworkFactory create_network_;
  std::unique_ptr<Network> network_;
  std::vector<std::unique_ptr<NetworkWorker>> workers_;
  size_t stream_count_ = 0;
};

}  // namespace

std::unique_ptr<Network> create_threaded_network(EventLoop& loop, size_t thread_count,
                                                 NetworkFactory create_network,
                                                 ThreadedStreams threaded_streams) {
  return std::make_unique<ThreadedNetwork>(loop, thread_count, std::move(create_network),
                                           threaded_streams);
}

}  // namespace quorumfs
