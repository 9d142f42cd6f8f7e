#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "common/buffer.h"
#include "common/result.h"
#include "common/time.h"
#include "io/network/datagram_socket.h"
#include "io/network/principal.h"
#include "io/runtime/task.h"

namespace quorumfs {

class EventLoop;

// An ordered, reliable byte stream. Destroying it closes it and drops unsent bytes.
class Stream {
 public:
  // Consumes bytes on any one thread. Returns null, or a function that passes what they completed
  // to the receiver, and that the stream calls in place of Receiver::handle_bytes().
  using InputDecoder = std::function<std::function<void()>(std::string_view)>;

  // Completes the bytes of `buffers` in place, on any one thread.
  using OutputEncoder = void (*)(std::span<Buffer> buffers);

  // Called from the event loop, never from inside a method of the stream. A receiver must not
  // destroy the stream during these calls.
  class Receiver {
   public:
    virtual ~Receiver() = default;
    // `bytes` is valid during the call only.
    virtual void handle_bytes(std::string_view bytes) = 0;
    // For a stream that receives on another thread. It is called at most once, and the decoder
    // gets all further bytes. By default, it copies them.
    virtual InputDecoder create_input_decoder() {
      return [this](std::string_view bytes) {
        return [this, copy = Buffer::copy_from(bytes)] { handle_bytes(copy.get_view()); };
      };
    }
    // The last call.
    virtual void handle_close(const Error& error) = 0;
  };

  virtual ~Stream() = default;

  virtual void start_receiving(Receiver& receiver) = 0;
  // Sends `buffers` in order, and queues what the peer does not accept yet.
  virtual void send(std::span<const Buffer> buffers) = 0;
  // Like send(), after a call of `encoder`. A stream that sends on another thread calls it there.
  virtual void encode_and_send(std::span<Buffer> buffers, OutputEncoder encoder) {
    encoder(buffers);
    send(buffers);
  }
  // From now on, input is read in the turns of Runtime::get_input_queue(). Requires
  // start_receiving().
  virtual void enable_scheduled_reads() {}
  virtual size_t get_queued_bytes() const = 0;
  virtual std::string get_remote_address() const = 0;
  // A network without authentication trusts every peer.
  virtual Principal get_peer_principal() const { return {Access::kNode}; }
  // The time between the opening of the transport and the end of its authentication.
  virtual Duration get_handshake_duration() const { return {}; }

  // Keeps the input and output on the caller's loop from now on, so that no other thread delays
  // them.
  virtual void pin_to_loop() {}

  // Only TCP and TLS streams support the remaining methods.
  // While it is paused, input stays in the socket, unless the connection has failed.
  virtual void set_receiving_paused(bool is_paused) { QFS_CHECK(false); }
  // Move the stream to another thread's loop. Each is called on the loop concerned, outside the
  // calls of the receiver, and start_receiving() follows unless the receiver has had its last call.
  // Between the two, any thread may destroy the stream.
  virtual void detach_from_loop() { QFS_CHECK(false); }
  virtual void attach_to_loop(EventLoop& loop) { QFS_CHECK(false); }
};

// Accepts connections until it is destroyed.
class Listener {
 public:
  virtual ~Listener() = default;
  // Returns host:port, with the assigned port if port 0 was requested.
  virtual std::string get_address() const = 0;
  // Leaves new connections in the kernel's listen backlog, if there is one, for `duration`.
  // Replaces an earlier pause, so a `duration` of 0 ends it.
  virtual void pause_accepting(Duration duration) {}
};

// Addresses are host:port.
class Network {
 public:
  using AcceptHandler = std::function<void(std::unique_ptr<Stream>)>;

  virtual ~Network() = default;

  // May take arbitrarily long; the caller cancels it at its deadline.
  virtual Task<Result<std::unique_ptr<Stream>>> connect(std::string address) = 0;
  // For large transfers, whose stream may trade some latency for throughput.
  virtual Task<Result<std::unique_ptr<Stream>>> connect_for_bulk(std::string address) {
    return connect(std::move(address));
  }
  // Looks up the host name of `address`, so that a later connect() succeeds without DNS. Returns
  // false if the lookup failed.
  virtual Task<bool> prefetch_address(std::string address) { co_return true; }
  virtual Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                                   AcceptHandler handler) = 0;

  // `receiver` and this network must outlive the socket. Connecting sends nothing, and takes at
  // most a name lookup. A bound socket is read in the turns of Runtime::get_input_queue().
  virtual Task<Result<std::unique_ptr<DatagramSocket>>> connect_datagram_socket(
      std::string address, DatagramSocket::Receiver& receiver) {
    co_return make_error(ErrorCode::kNotSent, "the network has no datagrams");
  }
  virtual Result<std::unique_ptr<DatagramSocket>> bind_datagram_socket(
      const std::string& address, DatagramSocket::Receiver& receiver) {
    return make_error(ErrorCode::kIoError, "the network has no datagrams");
  }
};

}  // namespace quorumfs
