#include "io/network/threaded_network.h"

#include <thread>
#include <vector>

#include "common/log.h"
#include "common/memory_headroom.h"

namespace quorumfs {
namespace {

constexpr Duration kWorkerStartRetryDelay = 1s;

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

class ThreadedNetwork final : public Network, private StreamPlacement {
 public:
  ThreadedNetwork(EventLoop& loop, size_t thread_count, NetworkFactory create_network,
                  ThreadedStreams threaded_streams, std::function<bool()> is_busy)
      : loop_(loop),
        is_busy_(std::move(is_busy)),
        threaded_streams_(threaded_streams),
        create_network_(std::move(create_network)),
        network_(create_network_(loop)),
        workers_(thread_count) {}

  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override {
    if (threaded_streams_ == ThreadedStreams::kAll) return connect_for_bulk(std::move(address));
    return network_->connect(std::move(address));
  }

  Task<Result<std::unique_ptr<Stream>>> connect_for_bulk(std::string address) override {
    NetworkWorker* worker = choose_worker();
    if (worker == nullptr) co_return co_await network_->connect(std::move(address));
    co_return co_await connect_on_worker(loop_, *worker, std::move(address));
  }

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler handler) override {
    if (is_busy_ && !workers_.empty()) {
      handler = [this, handler](std::unique_ptr<Stream> stream) {
        handler(create_movable_stream(loop_, *this, std::move(stream)));
      };
    }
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
  bool should_use_workers() override { return is_busy_(); }

  NetworkWorker* choose_worker() override {
    if (workers_.empty()) return nullptr;
    std::unique_ptr<NetworkWorker>& worker = workers_[stream_count_++ % workers_.size()];
    if (worker || loop_.get_time() < worker_start_retry_time_) return worker.get();
    try {
      check_thread_headroom();
      worker = std::make_unique<NetworkWorker>(loop_, create_network_);
    } catch (const std::system_error& error) {
      QFS_LOG_DEBUG("cannot start a network thread: {}", error.what());
      worker_start_retry_time_ = loop_.get_time() + kWorkerStartRetryDelay;
    }
    return worker.get();
  }

  EventLoop& loop_;
  std::function<bool()> is_busy_;
  TimePoint worker_start_retry_time_;
  ThreadedStreams threaded_streams_;
  NetworkFactory create_network_;
  std::unique_ptr<Network> network_;
  std::vector<std::unique_ptr<NetworkWorker>> workers_;
  size_t stream_count_ = 0;
};

}  // namespace

std::unique_ptr<Network> create_threaded_network(EventLoop& loop, size_t thread_count,
                                                 NetworkFactory create_network,
                                                 ThreadedStreams threaded_streams,
                                                 std::function<bool()> is_busy) {
  return std::make_unique<ThreadedNetwork>(loop, thread_count, std::move(create_network),
                                           threaded_streams, std::move(is_busy));
}

}  // namespace quorumfs
