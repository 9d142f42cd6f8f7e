#include "rpc/tls_stream.h"

#include <openssl/err.h>

#include <algorithm>
#include <cstring>

#include "common/memory_headroom.h"
#include "io/runtime/event_loop.h"

namespace quorumfs {
namespace {

constexpr std::string_view kNodeIdentity = "node";
constexpr std::string_view kDefaultClientIdentity = "client";

std::string format_identity(const ClusterKey& key) {
  if (key.credential_id != kDefaultCredentialId) return format_credential_id(key.credential_id);
  return std::string(key.access == Access::kNode ? kNodeIdentity : kDefaultClientIdentity);
}

// Length-prefixed ALPN names in order of preference.
constexpr std::string_view kClearProtocol = "qfs-clear";
std::basic_string_view<unsigned char> get_protocol_list(bool encrypt) {
  return reinterpret_cast<const unsigned char*>(encrypt ? "\3qfs" : "\11qfs-clear\3qfs");
}

std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "connection closed";
}

}  // namespace

struct TlsCallbacks {
  static TlsStream& get_stream(const SSL* session) {
    return *static_cast<TlsStream*>(BIO_get_data(SSL_get_rbio(session)));
  }

  static int read_input(BIO* bio, char* destination, int capacity) {
    std::string_view& input = static_cast<TlsStream*>(BIO_get_data(bio))->input_;
    BIO_clear_retry_flags(bio);
    if (input.empty()) {
      BIO_set_retry_read(bio);
      return -1;
    }
    const size_t size = input.copy(destination, capacity);
    input.remove_prefix(size);
    return static_cast<int>(size);
  }

  static int write_output(BIO* bio, const char* bytes, int size) {
    static_cast<TlsStream*>(BIO_get_data(bio))->handshake_output_.append(bytes, size);
    return size;
  }

  // OpenSSL reports the traffic secrets only as lines of a key log: label, client random and
  // secret.
  static void take_traffic_secret(const SSL* session, const char* line) {
    const bool is_from_client = std::string_view(line).starts_with("CLIENT_TRAFFIC_SECRET_0 ");
    if (!is_from_client && !std::string_view(line).starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
    Secret secret{};
    size_t length = 0;
    OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &length, std::strrchr(line, ' ') + 1, '\0');
    QFS_CHECK(length == secret.size());
    TlsStream& stream = get_stream(session);
    if (is_from_client == (SSL_is_server(session) == 1)) {
      stream.decoder_ = std::make_unique<TlsRecordDecoder>(secret);
    } else {
      stream.encoder_ =
          std::make_unique<TlsRecordEncoder>(secret, stream.settings_.max_records_per_key);
    }
  }

  static unsigned offer_key(SSL* session, const char*, char* identity, unsigned,
                            unsigned char* secret, unsigned) {
    TlsStream& stream = get_stream(session);
    const ClusterKey& key = stream.settings_.key;
    const std::string name = format_identity(key);
    *std::ranges::copy(name, identity).out = '\0';
    stream.peer_principal_ = {key.access, key.credential_id};
    return std::ranges::copy(key.secret, secret).out - secret;
  }

  // OpenSSL fails the handshake unless the peer proves the key that its identity names.
  static unsigned find_key(SSL* session, const char* identity, unsigned char* secret, unsigned) {
    if (identity == nullptr) return 0;
    TlsStream& stream = get_stream(session);
    ClusterKey key = stream.settings_.key;
    if (identity != kNodeIdentity) {
      const std::optional<CredentialId> credential_id =
          identity == kDefaultClientIdentity ? kDefaultCredentialId : parse_credential_id(identity);
      if (!credential_id) return 0;
      key = derive_client_key(key, *credential_id);
    }
    stream.peer_principal_ = {key.access, key.credential_id};
    return std::ranges::copy(key.secret, secret).out - secret;
  }

  static int select_protocol(SSL* session, const unsigned char** name, unsigned char* name_length,
                             const unsigned char* offered, unsigned offered_length, void*) {
    const auto supported = get_protocol_list(get_stream(session).settings_.encrypt);
    const int result =
        SSL_select_next_proto(const_cast<unsigned char**>(name), name_length, supported.data(),
                              supported.size(), offered, offered_length);
    return result == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
  }

  static SSL_CTX* get_context() {
    check_heap_headroom();
    static SSL_CTX* const context = [] {
      SSL_CTX* new_context = SSL_CTX_new(TLS_method());
      if (new_context == nullptr) throw std::bad_alloc();
      // These replace the values of the system's openssl.cnf.
      QFS_CHECK(SSL_CTX_set_min_proto_version(new_context, TLS1_3_VERSION) == 1);
      QFS_CHECK(SSL_CTX_set_max_proto_version(new_context, TLS1_3_VERSION) == 1);
      QFS_CHECK(SSL_CTX_set_ciphersuites(new_context, "TLS_AES_128_GCM_SHA256") == 1);
      // The system may prefer P-384, whose handshake takes 25 times as long.
      QFS_CHECK(SSL_CTX_set1_groups_list(new_context, "X25519") == 1);
      // Nothing is signed, but the list must not be empty.
      QFS_CHECK(SSL_CTX_set1_sigalgs_list(new_context, "ed25519") == 1);
      SSL_CTX_clear_options(new_context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
      SSL_CTX_set_num_tickets(new_context, 0);
      SSL_CTX_set_session_cache_mode(new_context, SSL_SESS_CACHE_OFF);
      SSL_CTX_set_mode(new_context, SSL_MODE_RELEASE_BUFFERS);
      SSL_CTX_set_keylog_callback(new_context, take_traffic_secret);
      SSL_CTX_set_psk_client_callback(new_context, offer_key);
      SSL_CTX_set_psk_server_callback(new_context, find_key);
      SSL_CTX_set_alpn_select_cb(new_context, select_protocol, nullptr);
      return new_context;
    }();
    return context;
  }

  static const BIO_METHOD* get_bio_method() {
    static const BIO_METHOD* const method = [] {
      BIO_METHOD* new_method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "stream");
      BIO_meth_set_read(new_method, read_input);
      BIO_meth_set_write(new_method, write_output);
      BIO_meth_set_ctrl(new_method, [](BIO*, int command, long, void*) -> long {
        return command == BIO_CTRL_FLUSH;
      });
      return new_method;
    }();
    return method;
  }
};

TlsStream::TlsStream(Runtime& runtime, std::unique_ptr<Stream> transport, Role role,
                     const TlsSettings& settings)
    : runtime_(&runtime),
      settings_(settings),
      session_(SSL_new(TlsCallbacks::get_context()), SSL_free),
      transport_(std::move(transport)) {
  BIO* bio = BIO_new(TlsCallbacks::get_bio_method());
  if (session_ == nullptr || bio == nullptr) throw std::bad_alloc();
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
  transport_->start_receiving(*this);
  if (role == Role::kAccepting) {
    SSL_set_accept_state(session_.get());
    return;
  }
  const auto protocols = get_protocol_list(settings.encrypt);
  SSL_set_alpn_protos(session_.get(), protocols.data(), protocols.size());
  // No certificate is trusted, so a server that does not use the key fails verification.
  SSL_set_verify(session_.get(), SSL_VERIFY_PEER, nullptr);
  SSL_set_connect_state(session_.get());
  advance_handshake();
}

Task<Result<void>> TlsStream::complete_handshake(Deadline deadline) {
  const TimePoint start_time = runtime_->get_time();
  if (!co_await handshake_ended_.wait(deadline)) {
    co_return make_error(ErrorCode::kUnauthenticated, "TLS handshake timed out");
  }
  if (session_) co_return Failure(*close_error_);
  handshake_duration_ = runtime_->get_time() - start_time;
  co_return Result<void>();
}

void TlsStream::advance_handshake() {
  check_heap_headroom();
  ERR_clear_error();
  const int result = SSL_do_handshake(session_.get());
  if (!handshake_output_.empty()) {
    transport_->send(std::array{Buffer::copy_from(std::exchange(handshake_output_, {}))});
  }
  if (result != 1) {
    if (SSL_get_error(session_.get(), result) == SSL_ERROR_WANT_READ) return;
    return handle_close(
        {ErrorCode::kUnauthenticated,
         fmt::format("TLS handshake failed ({}); key_file must be a key of this cluster",
                     take_openssl_error())});
  }
  QFS_CHECK(encoder_ && decoder_);
  const unsigned char* protocol = nullptr;
  unsigned protocol_length = 0;
  SSL_get0_alpn_selected(session_.get(), &protocol, &protocol_length);
  if (std::string_view(reinterpret_cast<const char*>(protocol), protocol_length) ==
      kClearProtocol) {
    encoder_.reset();
    decoder_.reset();
  }
  session_.reset();
  handshake_ended_.set();
}

void TlsStream::attach_to_loop(EventLoop& loop) {
  runtime_ = &loop;
  transport_->attach_to_loop(loop);
}

void TlsStream::start_receiving(Stream::Receiver& receiver) {
  QFS_CHECK(!session_);
  receiver_ = &receiver;
  runtime_->schedule(backlog_delivery_);
}

void TlsStream::handle_bytes(std::string_view bytes) {
  if (close_error_) return;
  input_ = bytes;
  if (!handshake_ended_.is_set()) advance_handshake();
  if (close_error_) return;
  if (receiver_ == nullptr || backlog_delivery_.is_scheduled()) {
    backlog_ += input_;
  } else {
    deliver_input();
  }
  input_ = {};
}

void TlsStream::handle_close(const Error& error) {
  if (close_error_) return;
  close_error_ = error;
  handshake_ended_.set();
  if (receiver_ != nullptr) runtime_->schedule(backlog_delivery_);
}

void TlsStream::deliver_backlog() {
  const std::string backlog = std::exchange(backlog_, {});
  input_ = backlog;
  deliver_input();
  input_ = {};
  if (close_error_) {
    backlog_delivery_.cancel();
    std::exchange(receiver_, nullptr)->handle_close(*close_error_);
  }
}

void TlsStream::deliver_input() {
  if (!decoder_) return receiver_->handle_bytes(input_);
  const Result<void> result = decoder_->decode_records(
      input_, [this](std::string_view content) { receiver_->handle_bytes(content); });
  if (!result) handle_close(result.error());
}

void TlsStream::send(std::span<const Buffer> buffers) {
  QFS_CHECK(!session_);
  if (!encoder_) return transport_->send(buffers);
  if (close_error_) return;
  const Buffer records = encoder_->encode_records(buffers);
  if (!records.empty()) transport_->send({&records, 1});
}

}  // namespace quorumfs
