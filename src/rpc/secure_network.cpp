#include "rpc/secure_network.h"

#include <map>

#include "common/log.h"
#include "io/task_scope.h"
#include "rpc/tls_stream.h"

namespace quorumfs {
namespace {

// Peers without a key hold at most this many connections; the oldest makes room for a new one.
constexpr size_t kMaxPendingHandshakes = 1024;
constexpr Duration kHandshakeTimeout = 10s;
constexpr Duration kRefusalLogInterval = 1s;

class SecureListener final : public Listener {
 public:
  SecureListener(Runtime& runtime, const ClusterKey& key, bool encrypt,
                 Network::AcceptHandler handler)
      : runtime_(runtime),
        key_(key),
        encrypt_(encrypt),
        handler_(std::move(handler)),
        scope_(runtime) {}

  Result<void> start_listening(Network& transport, const std::string& address) {
    QFS_ASSIGN_OR_RETURN(listener_, transport.listen(address, [this](auto stream) {
      scope_.spawn(authenticate_peer(std::move(stream)));
    }));
    return {};
  }

  std::string get_address() const override { return listener_->get_address(); }

 private:
  Task<void> authenticate_peer(std::unique_ptr<Stream> transport) {
    if (pending_handshakes_.size() >= kMaxPendingHandshakes) {
      pending_handshakes_.extract(pending_handshakes_.begin())
          .mapped()
          ->abort_handshake({ErrorCode::kOverloaded, "too many pending TLS handshakes"});
    }
    auto stream = std::make_unique<TlsStream>(runtime_, std::move(transport),
                                              TlsStream::Role::kAccepting, key_, encrypt_);
    const uint64_t handshake_id = ++last_handshake_id_;
    pending_handshakes_[handshake_id] = stream.get();
    const Result<void> result =
        co_await stream->complete_handshake(runtime_.get_time() + kHandshakeTimeout);
    pending_handshakes_.erase(handshake_id);
    if (result) co_return handler_(std::move(stream));
    if (result.error().code != ErrorCode::kNoResponse && runtime_.get_time() >= next_log_time_) {
      next_log_time_ = runtime_.get_time() + kRefusalLogInterval;
      QFS_LOG_WARNING("refused the connection from {}: {}", stream->get_remote_address(),
                      format_error(result.error()));
    }
  }

  Runtime& runtime_;
  ClusterKey key_;
  bool encrypt_;
  Network::AcceptHandler handler_;
  std::map<uint64_t, TlsStream*> pending_handshakes_;
  uint64_t last_handshake_id_ = 0;
  TimePoint next_log_time_;
  std::unique_ptr<Listener> listener_;
  TaskScope scope_;
};

class SecureNetwork final : public Network {
 public:
  SecureNetwork(Runtime& runtime, Network& transport, const ClusterKey& key, bool encrypt)
      : runtime_(runtime), transport_(transport), key_(key), encrypt_(encrypt) {}

  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override {
    QFS_CO_ASSIGN_OR_RETURN(auto transport, co_await transport_.connect(std::move(address)));
    auto stream = std::make_unique<TlsStream>(runtime_, std::move(transport),
                                              TlsStream::Role::kConnecting, key_, encrypt_);
    QFS_CO_RETURN_IF_ERROR(co_await stream->complete_handshake(kNoDeadline));
    co_return std::move(stream);
  }

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler handler) override {
    if (key_.access != Access::kNode) {
      return make_error(ErrorCode::kUnauthenticated,
                        "listening on {} requires the node key, but key_file is a client key",
                        address);
    }
    auto listener = std::make_unique<SecureListener>(runtime_, key_, encrypt_, std::move(handler));
    QFS_RETURN_IF_ERROR(listener->start_listening(transport_, address));
    return listener;
  }

 private:
  Runtime& runtime_;
  Network& transport_;
  ClusterKey key_;
  bool encrypt_;
};

}  // namespace

std::unique_ptr<Network> create_secure_network(Runtime& runtime, Network& transport,
                                               const ClusterKey& key, bool encrypt) {
  return std::make_unique<SecureNetwork>(runtime, transport, key, encrypt);
}

}  // namespace quorumfs
