#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <optional>

#include "io/network/network.h"
#include "io/runtime/sync.h"
#include "rpc/secure_network.h"
#include "rpc/tls_record.h"

namespace quorumfs {

struct TlsSettings {
  ClusterKey key;
  bool encrypt = true;
  // RFC 8446, section 5.5, allows 2^24.5 full AES-GCM records under one key.
  uint64_t max_records_per_key = 1 << 23;
};

// TLS 1.3 with a pre-shared key over another Stream. ALPN negotiates whether the bytes after the
// handshake are encrypted.
class TlsStream final : public Stream, private Stream::Receiver {
 public:
  enum class Role { kConnecting, kAccepting };

  TlsStream(Runtime& runtime, std::unique_ptr<Stream> transport, Role role,
            const TlsSettings& settings);

  // Must succeed before the stream is used. Errors: kUnauthenticated, or the transport's.
  Task<Result<void>> complete_handshake(Deadline deadline);
  // Makes a pending complete_handshake() fail with `cause`.
  void abort_handshake(const Error& cause) { handle_close(cause); }

  void start_receiving(Stream::Receiver& receiver) override;
  void send(std::span<const Buffer> buffers) override;
  size_t get_queued_bytes() const override { return transport_->get_queued_bytes(); }
  void enable_scheduled_reads() override { transport_->enable_scheduled_reads(); }
  std::string get_remote_address() const override { return transport_->get_remote_address(); }
  Principal get_peer_principal() const override { return peer_principal_; }
  Duration get_handshake_duration() const override { return handshake_duration_; }
  void set_receiving_paused(bool is_paused) override {
    transport_->set_receiving_paused(is_paused);
  }
  void detach_from_loop() override {
    backlog_delivery_.cancel();
    transport_->detach_from_loop();
  }
  void attach_to_loop(EventLoop& loop) override;

 private:
  friend struct TlsCallbacks;

  void handle_bytes(std::string_view bytes) override;
  void handle_close(const Error& error) override;
  void advance_handshake();
  void deliver_input();
  void deliver_backlog();

  Runtime* runtime_;
  TlsSettings settings_;
  Principal peer_principal_{Access::kNone};
  Duration handshake_duration_{0};
  // Null after a successful handshake.
  std::unique_ptr<SSL, decltype(&SSL_free)> session_;
  // Transport bytes that are not processed yet.
  std::string_view input_;
  // Transport bytes that arrived between the handshake and start_receiving().
  std::string backlog_;
  std::string handshake_output_;
  // Null after the handshake if the bytes are not encrypted.
  std::unique_ptr<TlsRecordEncoder> encoder_;
  std::unique_ptr<TlsRecordDecoder> decoder_;
  std::optional<Error> close_error_;
  Event handshake_ended_;
  Stream::Receiver* receiver_ = nullptr;
  Callback backlog_delivery_{[this] { deliver_backlog(); }};
  std::unique_ptr<Stream> transport_;
};

}  // namespace quorumfs
