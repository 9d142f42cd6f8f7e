#include "rpc/secure_network.h"

#include <unistd.h>

#include <algorithm>
#include <map>

#include "common/log.h"
#include "io/runtime/task_scope.h"
#include "rpc/datagram_cipher.h"
#include "rpc/tls_stream.h"

namespace quorumfs {
namespace {

// Peers without a key hold at most this many connections, and a quarter of the descriptor limit.
// Further ones wait in the listen backlog until a handshake ends, or the oldest has had
// kContendedHandshakeTimeout and is replaced.
constexpr size_t kMaxPendingHandshakes = 4096;
constexpr Duration kContendedHandshakeTimeout = 2s;
constexpr Duration kHandshakeTimeout = 10s;
constexpr Duration kRefusalLogInterval = 1s;

class SecureListener final : public Listener {
 public:
  SecureListener(Runtime& runtime, const TlsSettings& settings, Network::AcceptHandler handler)
      : runtime_(runtime), settings_(settings), handler_(std::move(handler)), scope_(runtime) {}

  Result<void> start_listening(Network& transport, const std::string& address) {
    QFS_ASSIGN_OR_RETURN(listener_, transport.listen(address, [this](auto stream) {
      start_handshake(std::move(stream));
    }));
    return {};
  }

  std::string get_address() const override { return listener_->get_address(); }

 private:
  struct PendingHandshake {
    TlsStream* stream;
    TimePoint start_time;
  };

  bool is_at_handshake_limit() const { return pending_handshakes_.size() == handshake_limit_; }

  void start_handshake(std::unique_ptr<Stream> transport) {
    if (is_at_handshake_limit()) {
      pending_handshakes_.extract(pending_handshakes_.begin())
          .mapped()
          .stream->abort_handshake({ErrorCode::kOverloaded, "too many pending TLS handshakes"});
    }
    auto stream = std::make_unique<TlsStream>(runtime_, std::move(transport),
                                              TlsStream::Role::kAccepting, settings_);
    const TimePoint now = runtime_.get_time();
    pending_handshakes_[++last_handshake_id_] = {stream.get(), now};
    scope_.spawn(authenticate_peer(last_handshake_id_, std::move(stream)));
    if (is_at_handshake_limit()) {
      const Duration oldest_age = now - pending_handshakes_.begin()->second.start_time;
      listener_->pause_accepting(kContendedHandshakeTimeout - oldest_age);
    }
  }

  Task<void> authenticate_peer(uint64_t handshake_id, std::unique_ptr<TlsStream> stream) {
    const Result<void> result =
        co_await stream->complete_handshake(runtime_.get_time() + kHandshakeTimeout);
    const bool was_at_limit = is_at_handshake_limit();
    if (pending_handshakes_.erase(handshake_id) > 0 && was_at_limit) listener_->pause_accepting(0s);
    if (result) co_return handler_(std::move(stream));
    if (result.error().code != ErrorCode::kNoResponse && runtime_.get_time() >= next_log_time_) {
      next_log_time_ = runtime_.get_time() + kRefusalLogInterval;
      QFS_LOG_WARNING("refused the connection from {}: {}", stream->get_remote_address(),
                      format_error(result.error()));
    }
  }

  Runtime& runtime_;
  TlsSettings settings_;
  Network::AcceptHandler handler_;
  const size_t handshake_limit_ =
      std::min<size_t>(kMaxPendingHandshakes, ::sysconf(_SC_OPEN_MAX) / 4);
  std::map<uint64_t, PendingHandshake> pending_handshakes_;
  uint64_t last_handshake_id_ = 0;
  TimePoint next_log_time_;
  std::unique_ptr<Listener> listener_;
  TaskScope scope_;
};

// Drops the datagrams that are not authentic.
class SecureDatagramSocket final : public DatagramSocket, public DatagramSocket::Receiver {
 public:
  SecureDatagramSocket(DatagramCipher& cipher, DatagramSocket::Receiver& receiver)
      : cipher_(cipher), receiver_(receiver) {}

  void attach_transport(std::unique_ptr<DatagramSocket> transport) {
    transport_ = std::move(transport);
  }

  size_t get_max_length() const override {
    return transport_->get_max_length() - DatagramCipher::kOverheadBytes;
  }

  void defer_receiving(TimePoint resume_time) override { transport_->defer_receiving(resume_time); }

  bool send(std::string_view bytes, const ReturnPath& return_path) override {
    return transport_->send(cipher_.encrypt_datagram(bytes, return_path.credential_id),
                            return_path);
  }

  void handle_datagram(std::string_view bytes, const ReturnPath& return_path) override {
    if (const auto plaintext = cipher_.decrypt_datagram(bytes)) {
      receiver_.handle_datagram(*plaintext,
                                {return_path.addresses, DatagramCipher::read_credential_id(bytes)});
    }
  }

  void handle_delivery_error() override { receiver_.handle_delivery_error(); }

 private:
  DatagramCipher& cipher_;
  DatagramSocket::Receiver& receiver_;
  std::unique_ptr<DatagramSocket> transport_;
};

class SecureNetwork final : public Network {
 public:
  SecureNetwork(Runtime& runtime, Network& transport, const ClusterKey& key, bool encrypt)
      : runtime_(runtime), transport_(transport), settings_{.key = key, .encrypt = encrypt} {}

  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override {
    QFS_CO_ASSIGN_OR_RETURN(auto transport, co_await transport_.connect(std::move(address)));
    auto stream = std::make_unique<TlsStream>(runtime_, std::move(transport),
                                              TlsStream::Role::kConnecting, settings_);
    QFS_CO_RETURN_IF_ERROR(co_await stream->complete_handshake(kNoDeadline));
    co_return std::move(stream);
  }

  Task<bool> prefetch_address(std::string address) override {
    return transport_.prefetch_address(std::move(address));
  }

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler handler) override {
    if (settings_.key.access != Access::kNode) {
      return make_error(ErrorCode::kUnauthenticated,
                        "listening on {} requires the node key, but key_file is a client key",
                        address);
    }
    auto listener = std::make_unique<SecureListener>(runtime_, settings_, std::move(handler));
    QFS_RETURN_IF_ERROR(listener->start_listening(transport_, address));
    return listener;
  }

  Task<Result<std::unique_ptr<DatagramSocket>>> connect_datagram_socket(
      std::string address, DatagramSocket::Receiver& receiver) override {
    // Each datagram belongs to a client credential, which can be revoked.
    if (settings_.key.access == Access::kNode)
      co_return make_error(ErrorCode::kNotSent, "the node key sends no requests as datagrams");
    auto socket = std::make_unique<SecureDatagramSocket>(cipher_, receiver);
    QFS_CO_ASSIGN_OR_RETURN(
        auto transport, co_await transport_.connect_datagram_socket(std::move(address), *socket));
    socket->attach_transport(std::move(transport));
    co_return std::move(socket);
  }

  Result<std::unique_ptr<DatagramSocket>> bind_datagram_socket(
      const std::string& address, DatagramSocket::Receiver& receiver) override {
    auto socket = std::make_unique<SecureDatagramSocket>(cipher_, receiver);
    QFS_ASSIGN_OR_RETURN(auto transport, transport_.bind_datagram_socket(address, *socket));
    socket->attach_transport(std::move(transport));
    return socket;
  }

 private:
  Runtime& runtime_;
  Network& transport_;
  TlsSettings settings_;
  DatagramCipher cipher_{settings_.key};
};

}  // namespace

std::unique_ptr<Network> create_secure_network(Runtime& runtime, Network& transport,
                                               const ClusterKey& key, bool encrypt) {
  return std::make_unique<SecureNetwork>(runtime, transport, key, encrypt);
}

}  // namespace quorumfs
