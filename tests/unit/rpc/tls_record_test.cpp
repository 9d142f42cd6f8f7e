#include "rpc/tls_record.h"

#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include <random>

#include "io/runtime/event_loop.h"
#include "rpc/tls_stream.h"

namespace quorumfs {
namespace {

// Around the limits of AesGcm's short messages and of a record.
constexpr std::array<size_t, 11> kContentLengths{1,    15,    16,    17,    2041,   2042,
                                                 2043, 16383, 16384, 16385, 100'000};

std::string generate_text(size_t length) {
  std::string text(length, '\0');
  std::ranges::generate(text, std::mt19937(length));
  // Must not be taken for padding.
  text.back() = '\0';
  return text;
}

std::string encode_text(TlsRecordEncoder& encoder, std::string_view text) {
  return std::string(encoder.encode_records(std::array{Buffer::copy_from(text)}).get_view());
}

Result<void> decode_bytes(TlsRecordDecoder& decoder, std::string_view bytes, std::string& output) {
  return decoder.decode_records(bytes, [&](std::string_view content) { output += content; });
}

TEST(TlsRecordDecoderTest, AcceptsInputInPartsOfAnyLength) {
  TlsRecordEncoder encoder(Secret{1}, /*max_records_per_key=*/2);
  std::string records;
  std::string expected;
  for (const size_t length : kContentLengths) {
    expected += generate_text(length);
    records += encode_text(encoder, generate_text(length));
  }
  for (const size_t part_length : {1, 2, 3, 4, 5, 6, 22, 23, 24, 1448, 16406, 1'000'000}) {
    TlsRecordDecoder decoder(Secret{1});
    std::string output;
    for (size_t offset = 0; offset < records.size(); offset += part_length) {
      ASSERT_TRUE(decode_bytes(decoder, records.substr(offset, part_length), output));
    }
    EXPECT_TRUE(output == expected) << part_length;
  }
}

TEST(TlsRecordDecoderTest, DeliversNothingOfAnAlteredRecord) {
  for (const size_t length : {10, 3000}) {
    TlsRecordEncoder encoder(Secret{1}, 100);
    const std::string record = encode_text(encoder, generate_text(length));
    // Completes a record whose length was increased.
    const std::string next_record = encode_text(encoder, generate_text(300));
    for (size_t i = 0; i < record.size(); ++i) {
      std::string input = record + next_record;
      input[i] ^= 1;
      TlsRecordDecoder decoder(Secret{1});
      std::string output;
      EXPECT_TRUE(has_error(decode_bytes(decoder, input, output), ErrorCode::kProtocolError)) << i;
      EXPECT_EQ(output, "");
    }
  }
}

TEST(TlsRecordDecoderTest, RefusesARepeatedRecord) {
  TlsRecordEncoder encoder(Secret{1}, 100);
  TlsRecordDecoder decoder(Secret{1});
  const std::string record = encode_text(encoder, "text");
  std::string output;
  EXPECT_TRUE(has_error(decode_bytes(decoder, record + record, output), ErrorCode::kProtocolError));
  EXPECT_EQ(output, "text");
}

TEST(TlsRecordDecoderTest, RefusesALengthOutOfRangeFromTheHeaderAlone) {
  for (const int length : {0, 16, 16402, 65535}) {
    TlsRecordDecoder decoder(Secret{1});
    const std::string header{23, 3, 3, static_cast<char>(length >> 8), static_cast<char>(length)};
    std::string output;
    const Result<void> result = decode_bytes(decoder, header, output);
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, testing::HasSubstr(fmt::format("length is {}", length)));
  }
}

TEST(AesGcmTest, ShortAndLongMessagesMatchNettle) {
  const Secret key{1, 2, 3};
  AesGcm cipher(key);
  gcm_aes256_ctx reference{};
  gcm_aes256_set_key(&reference, key.data());
  const std::string text = generate_text(5000);
  const auto* bytes = reinterpret_cast<const uint8_t*>(text.data());
  AesGcm::Nonce nonce{};
  for (const size_t additional_length : {0, 5, 5000}) {
    for (const size_t length : {0, 100, 5000}) {
      ++nonce[0];
      std::string expected(length + AesGcm::kTagBytes, '\0');
      std::string actual = expected;
      auto* output = reinterpret_cast<uint8_t*>(expected.data());
      gcm_aes256_set_iv(&reference, nonce.size(), nonce.data());
      gcm_aes256_update(&reference, additional_length, bytes);
      gcm_aes256_encrypt(&reference, length, output, bytes);
      gcm_aes256_digest(&reference, AesGcm::kTagBytes, output + length);
      const std::string additional_data = text.substr(0, additional_length);
      cipher.encrypt_message(nonce, additional_data, text.substr(0, length), actual.data());
      EXPECT_TRUE(actual == expected) << additional_length << " " << length;
      EXPECT_TRUE(cipher.decrypt_message(nonce, additional_data, expected, actual.data()));
      EXPECT_TRUE(actual.starts_with(text.substr(0, length)));
      expected.back() ^= 1;
      EXPECT_FALSE(cipher.decrypt_message(nonce, additional_data, expected, actual.data()));
    }
  }
}

// The transport of an accepting TlsStream whose peer uses the record layer of OpenSSL.
class OpenSslPeer final : public Stream {
 public:
  static constexpr ClusterKey kKey{Access::kNode, {1}};

  OpenSslPeer() {
    SSL_set_bio(get_session(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_psk_client_callback(get_session(), [](SSL*, const char*, char* identity, unsigned,
                                                  unsigned char* secret, unsigned) {
      std::ranges::copy("node", identity);
      return static_cast<unsigned>(std::ranges::copy(kKey.secret, secret).out - secret);
    });
  }

  SSL* get_session() { return session_.get(); }

  void deliver_output() {
    BIO* output = SSL_get_wbio(get_session());
    std::string bytes(BIO_ctrl_pending(output), '\0');
    BIO_read(output, bytes.data(), static_cast<int>(bytes.size()));
    receiver_->handle_bytes(bytes);
  }

  std::string read_text() {
    std::string text;
    std::array<char, 4096> part{};
    for (size_t size = 0; SSL_read_ex(get_session(), part.data(), part.size(), &size) == 1;) {
      text.append(part.data(), size);
    }
    return text;
  }

  void start_receiving(Receiver& receiver) override { receiver_ = &receiver; }
  void send(std::span<const Buffer> buffers) override {
    for (const Buffer& buffer : buffers) {
      BIO_write(SSL_get_rbio(get_session()), buffer.data(), static_cast<int>(buffer.size()));
    }
  }
  size_t get_queued_bytes() const override { return 0; }
  std::string get_remote_address() const override { return "peer"; }

 private:
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_{SSL_CTX_new(TLS_method()),
                                                             SSL_CTX_free};
  std::unique_ptr<SSL, decltype(&SSL_free)> session_{SSL_new(context_.get()), SSL_free};
  Receiver* receiver_ = nullptr;
};

struct InputRecorder final : Stream::Receiver {
  void handle_bytes(std::string_view bytes) override { input += bytes; }
  void handle_close(const Error& error) override { ADD_FAILURE() << error.message; }

  std::string input;
};

TEST(TlsStreamTest, ExchangesRecordsPaddingAndKeyUpdatesWithOpenSsl) {
  EventLoop loop;
  auto transport = std::make_unique<OpenSslPeer>();
  OpenSslPeer& peer = *transport;
  TlsStream stream(loop, std::move(transport), TlsStream::Role::kAccepting,
                   {.key = OpenSslPeer::kKey, .max_records_per_key = 300});
  SSL* session = peer.get_session();
  for (int flight = 0; flight < 3 && !SSL_is_init_finished(session); ++flight) {
    SSL_connect(session);
    peer.deliver_output();
  }
  ASSERT_TRUE(SSL_is_init_finished(session));
  InputRecorder recorder;
  stream.start_receiving(recorder);
  ASSERT_TRUE(loop.run_task(stream.complete_handshake(kNoDeadline)));

  // Each key protects more than 256 records, so the sequence number needs two bytes.
  for (int round = 1; round <= 40; ++round) {
    SSL_set_block_padding(session, round % 2 == 0 ? 0 : 64);
    if (round % 18 == 0) ASSERT_EQ(SSL_key_update(session, SSL_KEY_UPDATE_NOT_REQUESTED), 1);
    for (const size_t length : kContentLengths) {
      const Buffer text = Buffer::copy_from(generate_text(length));
      ASSERT_EQ(SSL_write(session, text.data(), static_cast<int>(length)), length);
      peer.deliver_output();
      ASSERT_TRUE(std::exchange(recorder.input, {}) == text.get_view()) << length;
      stream.send(std::array{text.get_slice(0, length / 3), Buffer(),
                             text.get_slice(length / 3, length - length / 3)});
      ASSERT_TRUE(peer.read_text() == text.get_view()) << length;
    }
  }
}

}  // namespace
}  // namespace quorumfs
