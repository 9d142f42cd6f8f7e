#include "io/network/threaded_stream.h"

#include <atomic>
#include <list>
#include <vector>

#include "common/allocation_failure.h"
#include "io/runtime/admission_queue.h"

namespace quorumfs {
namespace {

// A worker stops reading a socket while the owner has this much of its input to process.
constexpr size_t kMaxUndeliveredBytes = 16 << 20;
// The same with scheduled reads, whose backlog must stay in the socket to slow the sender down.
constexpr size_t kMaxUndeliveredScheduledBytes = 256 << 10;
// A stream does not report that its queue has shrunk.
constexpr Duration kQueuePollInterval = 10ms;

class ThreadedStream;

// What both loops of a stream refer to.
struct SharedState {
  // Only the owner's loop uses it. Null once the stream is destroyed.
  ThreadedStream* stream = nullptr;
  std::atomic<size_t> posted_output_bytes = 0;
  std::atomic<size_t> transport_queued_bytes = 0;
  std::atomic<size_t> undelivered_input_bytes = 0;
};

struct DecodedInput {
  std::function<void()> deliver_input;
  size_t byte_count = 0;
  // The worker reads nothing further until this input is delivered.
  bool has_paused_receiving = false;
};

// A transport while it is on a worker. Only the worker's loop calls its methods.
class WorkerConnection final : private Stream::Receiver {
 public:
  WorkerConnection(NetworkWorker& worker, std::shared_ptr<SharedState> state)
      : worker_(worker), state_(std::move(state)) {}

  void start_connecting(std::string address) {
    connect_task_.emplace(worker_.loop).spawn(connect_transport(std::move(address)));
  }

  void attach_transport(std::shared_ptr<Stream> transport) {
    transport_ = std::move(transport);
    transport_->attach_to_loop(worker_.loop);
    publish_queued_bytes();
  }

  void start_receiving(Stream::InputDecoder decoder) {
    decoder_ = std::move(decoder);
    transport_->start_receiving(*this);
  }

  void resume_receiving() { transport_->set_receiving_paused(false); }
  void set_max_undelivered_bytes(size_t byte_count) { max_undelivered_bytes_ = byte_count; }

  void send_buffers(std::span<const Buffer> buffers, size_t byte_count) {
    transport_->send(buffers);
    publish_queued_bytes();
    state_->posted_output_bytes -= byte_count;
  }

  // After either of these, any thread may destroy the connection.
  void return_transport();
  void close_transport() {
    connect_task_.reset();
    queue_poll_.cancel();
    transport_.reset();
  }

 private:
  Task<void> connect_transport(std::string address);
  void handle_bytes(std::string_view bytes) override;
  void handle_close(const Error& error) override;

  template <typename Function>
  void post_to_stream(Function function) {
    worker_.channel_to_owner.post_function(
        [state = state_, function = std::move(function)]() mutable {
          if (state->stream != nullptr) function(*state->stream);
        });
  }

  void publish_queued_bytes() {
    const size_t queued_bytes = transport_->get_queued_bytes();
    state_->transport_queued_bytes = queued_bytes;
    if (queued_bytes > 0 && !queue_poll_.is_scheduled()) {
      worker_.loop.schedule_at(queue_poll_, worker_.loop.get_time() + kQueuePollInterval);
    }
  }

  NetworkWorker& worker_;
  const std::shared_ptr<SharedState> state_;
  Stream::InputDecoder decoder_;
  size_t unposted_input_bytes_ = 0;
  size_t max_undelivered_bytes_ = kMaxUndeliveredBytes;
  Callback queue_poll_{[this] { publish_queued_bytes(); }};
  // It has one owner at a time, but std::function needs a copyable capture.
  std::shared_ptr<Stream> transport_;
  std::optional<TaskScope> connect_task_;
};

// The part of a stream that stays on the owner's loop. The transport is local, on a worker, or in
// transit from a worker.
class ThreadedStream final : public Stream, private Stream::Receiver {
 public:
  // Without a `placement`, the transport never moves.
  ThreadedStream(EventLoop& loop, StreamPlacement* placement) : loop_(loop), placement_(placement) {
    state_->stream = this;
  }

  ~ThreadedStream() override {
    state_->stream = nullptr;
    post_to_connection([](WorkerConnection& connection) { connection.close_transport(); });
  }

  Task<Result<void>> connect_transport(NetworkWorker& worker, std::string address) {
    create_connection(worker);
    post_to_connection([address = std::move(address)](WorkerConnection& connection) {
      connection.start_connecting(address);
    });
    co_await connect_ended_.wait();
    co_return connect_result_;
  }

  void complete_connect(Result<void> result) {
    connect_result_ = std::move(result);
    connect_ended_.set();
  }

  void set_peer(std::string remote_address, Principal principal, Duration handshake_duration) {
    remote_address_ = std::move(remote_address);
    peer_principal_ = principal;
    handshake_duration_ = handshake_duration;
  }

  void set_local_transport(std::shared_ptr<Stream> transport) {
    local_transport_ = std::move(transport);
  }

  void accept_returned_transport(std::shared_ptr<Stream> transport, InputDecoder decoder) {
    // The transport is still detached, so that no later input precedes these.
    while (!queued_inputs_.empty()) deliver_next_input();
    decoder_ = std::move(decoder);
    local_transport_ = std::move(transport);
    local_transport_->attach_to_loop(loop_);
    if (receiver_ != nullptr) {
      local_transport_->start_receiving(*this);
      local_transport_->set_receiving_paused(false);
      if (has_scheduled_reads_) local_transport_->enable_scheduled_reads();
    }
    state_->posted_output_bytes = 0;
    if (!held_output_.empty()) local_transport_->send(std::exchange(held_output_, {}));
  }

  void accept_input(DecodedInput input) {
    check_placement();
    if (!has_scheduled_reads_) return deliver_input(input);
    queued_inputs_.push_back(std::move(input));
    schedule_delivery();
  }

  void accept_close(Error error) {
    accept_input({[this, error = std::move(error)] { handle_close(error); }});
  }

  void start_receiving(Stream::Receiver& receiver) override {
    receiver_ = &receiver;
    if (local_transport_) return local_transport_->start_receiving(*this);
    start_receiving_on_worker();
  }

  void send(std::span<const Buffer> buffers) override {
    check_placement();
    if (local_transport_) return local_transport_->send(buffers);
    post_output({buffers.begin(), buffers.end()}, [](std::span<Buffer>) {});
  }

  void encode_and_send(std::span<Buffer> buffers, OutputEncoder encoder) override {
    check_placement();
    if (local_transport_) return local_transport_->encode_and_send(buffers, encoder);
    post_output({buffers.begin(), buffers.end()}, encoder);
  }

  void enable_scheduled_reads() override {
    if (std::exchange(has_scheduled_reads_, true)) return;
    if (local_transport_) return local_transport_->enable_scheduled_reads();
    limit_undelivered_input();
  }

  void pin_to_loop() override { is_pinned_ = true; }

  size_t get_queued_bytes() const override {
    if (local_transport_) return local_transport_->get_queued_bytes();
    return state_->posted_output_bytes + state_->transport_queued_bytes;
  }
  std::string get_remote_address() const override { return remote_address_; }
  Principal get_peer_principal() const override { return peer_principal_; }
  Duration get_handshake_duration() const override { return handshake_duration_; }

 private:
  void handle_bytes(std::string_view bytes) override {
    check_placement();
    if (!decoder_) return receiver_->handle_bytes(bytes);
    if (const std::function<void()> deliver_input = decoder_(bytes)) deliver_input();
  }

  void handle_close(const Error& error) override {
    std::exchange(receiver_, nullptr)->handle_close(error);
  }

  void schedule_delivery() {
    if (!queued_inputs_.empty()) loop_.get_input_queue().schedule_item(delivery_, /*flow=*/{});
  }

  void deliver_next_input() {
    const DecodedInput input = std::move(queued_inputs_.front());
    queued_inputs_.pop_front();
    delivery_.cancel();
    schedule_delivery();
    deliver_input(input);
  }

  void deliver_input(const DecodedInput& input) {
    input.deliver_input();
    state_->undelivered_input_bytes -= input.byte_count;
    if (!input.has_paused_receiving) return;
    post_to_connection([](WorkerConnection& connection) { connection.resume_receiving(); });
  }

  bool needs_move() {
    if (placement_ == nullptr || receiver_ == nullptr) return false;
    const bool should_use_worker = !is_pinned_ && placement_->should_use_workers();
    return should_use_worker ? local_transport_ != nullptr : connection_ != nullptr;
  }

  // The caller may be inside a method of the transport, so the move is a separate work item.
  void check_placement() {
    if (!move_callback_.is_scheduled() && needs_move()) loop_.schedule(move_callback_);
  }

  void move_transport() {
    if (!needs_move()) return;
    if (connection_) {
      post_to_connection([](WorkerConnection& connection) { connection.return_transport(); });
      connection_.reset();
    } else if (NetworkWorker* worker = placement_->choose_worker()) {
      state_->transport_queued_bytes = local_transport_->get_queued_bytes();
      local_transport_->detach_from_loop();
      create_connection(*worker);
      post_to_connection(
          [transport = std::move(local_transport_)](WorkerConnection& connection) mutable {
            connection.attach_transport(std::move(transport));
          });
      start_receiving_on_worker();
      if (has_scheduled_reads_) limit_undelivered_input();
    }
  }

  void create_connection(NetworkWorker& worker) {
    worker_ = &worker;
    connection_ = std::make_shared<WorkerConnection>(worker, state_);
  }

  void start_receiving_on_worker() {
    if (!decoder_) decoder_ = receiver_->create_input_decoder();
    post_to_connection(
        [decoder = std::exchange(decoder_, nullptr)](WorkerConnection& connection) mutable {
          connection.start_receiving(std::move(decoder));
        });
  }

  void limit_undelivered_input() {
    post_to_connection([](WorkerConnection& connection) {
      connection.set_max_undelivered_bytes(kMaxUndeliveredScheduledBytes);
    });
  }

  void post_output(std::vector<Buffer> buffers, OutputEncoder encoder) {
    size_t byte_count = 0;
    for (const Buffer& buffer : buffers) byte_count += buffer.size();
    state_->posted_output_bytes += byte_count;
    if (!connection_) {
      encoder(buffers);
      held_output_.insert(held_output_.end(), buffers.begin(), buffers.end());
      return;
    }
    post_to_connection(
        [output = std::move(buffers), encoder, byte_count](WorkerConnection& connection) mutable {
          encoder(output);
          connection.send_buffers(output, byte_count);
        });
  }

  // Does nothing unless the transport is on a worker.
  template <typename Function>
  void post_to_connection(Function function) {
    if (!connection_) return;
    worker_->channel_to_worker.post_function(
        [connection = connection_, function = std::move(function)]() mutable {
          function(*connection);
        });
  }

  EventLoop& loop_;
  StreamPlacement* const placement_;
  const std::shared_ptr<SharedState> state_ = std::make_shared<SharedState>();
  Stream::Receiver* receiver_ = nullptr;
  bool has_scheduled_reads_ = false;
  bool is_pinned_ = false;

  Event connect_ended_;
  Result<void> connect_result_;
  std::string remote_address_;
  Principal peer_principal_{Access::kNone};
  Duration handshake_duration_{0};

  // It may hold a partial frame, so it moves with the transport. Empty before the first move.
  InputDecoder decoder_;
  std::shared_ptr<Stream> local_transport_;
  NetworkWorker* worker_ = nullptr;
  std::shared_ptr<WorkerConnection> connection_;
  // Sent while the transport is in transit.
  std::vector<Buffer> held_output_;
  std::list<DecodedInput> queued_inputs_;
  Callback delivery_{[this] { deliver_next_input(); }};
  Callback move_callback_{[this] { move_transport(); }};
};

Task<void> WorkerConnection::connect_transport(std::string address) {
  Result<std::unique_ptr<Stream>> transport = co_await worker_.network->connect(std::move(address));
  if (!transport) {
    co_return post_to_stream([error = transport.error()](ThreadedStream& stream) {
      stream.complete_connect(Failure(error));
    });
  }
  transport_ = std::move(*transport);
  post_to_stream([remote_address = transport_->get_remote_address(),
                  principal = transport_->get_peer_principal(),
                  duration = transport_->get_handshake_duration()](ThreadedStream& stream) {
    stream.set_peer(remote_address, principal, duration);
    stream.complete_connect({});
  });
}

void WorkerConnection::return_transport() {
  queue_poll_.cancel();
  transport_->detach_from_loop();
  post_to_stream([transport = std::move(transport_),
                  decoder = std::move(decoder_)](ThreadedStream& stream) mutable {
    stream.accept_returned_transport(std::move(transport), std::move(decoder));
  });
}

void WorkerConnection::handle_bytes(std::string_view bytes) {
  unposted_input_bytes_ += bytes.size();
  DecodedInput input{decoder_(bytes)};
  if (!input.deliver_input) return;
  input.byte_count = std::exchange(unposted_input_bytes_, 0);
  input.has_paused_receiving =
      (state_->undelivered_input_bytes += input.byte_count) > max_undelivered_bytes_;
  if (input.has_paused_receiving) transport_->set_receiving_paused(true);
  post_to_stream([input = std::move(input)](ThreadedStream& stream) mutable {
    stream.accept_input(std::move(input));
  });
}

void WorkerConnection::handle_close(const Error& error) {
  post_to_stream([error](ThreadedStream& stream) { stream.accept_close(error); });
}

}  // namespace

NetworkWorker::NetworkWorker(EventLoop& owner_loop, const NetworkFactory& create_network)
    : network(create_network(loop)),
      channel_to_worker(owner_loop, loop),
      channel_to_owner(loop, owner_loop),
      thread([this] { run_until_allocation_failure([this] { loop.run(); }); }) {}

NetworkWorker::~NetworkWorker() {
  channel_to_worker.post_function([this] { loop.stop(); });
  channel_to_worker.flush_functions();
  thread.join();
}

Task<Result<std::unique_ptr<Stream>>> connect_on_worker(EventLoop& owner_loop,
                                                        NetworkWorker& worker,
                                                        std::string address) {
  auto stream = std::make_unique<ThreadedStream>(owner_loop, /*placement=*/nullptr);
  QFS_CO_RETURN_IF_ERROR(co_await stream->connect_transport(worker, std::move(address)));
  co_return std::move(stream);
}

std::unique_ptr<Stream> create_movable_stream(EventLoop& owner_loop, StreamPlacement& placement,
                                              std::unique_ptr<Stream> transport) {
  auto stream = std::make_unique<ThreadedStream>(owner_loop, &placement);
  stream->set_peer(transport->get_remote_address(), transport->get_peer_principal(),
                   transport->get_handshake_duration());
  stream->set_local_transport(std::move(transport));
  return stream;
}

}  // namespace quorumfs
