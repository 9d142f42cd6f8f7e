// The record layer of TLS 1.3 (RFC 8446, section 5) for TLS_AES_128_GCM_SHA256. Like kernel TLS, it
// takes over the traffic secrets after the handshake. See journal/experiments/cpu-per-write.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>

#include "rpc/aes_gcm.h"
#include "rpc/secure_network.h"

namespace quorumfs {

// The key and the record sequence number of one direction.
class TlsTrafficKey {
 public:
  explicit TlsTrafficKey(const Secret& traffic_secret);

  AesGcm& get_cipher() { return cipher_; }
  // Returns the nonce of the next record, and advances the sequence number.
  AesGcm::Nonce take_nonce();
  uint64_t get_record_count() const { return record_count_; }
  // Returns the key that follows a KeyUpdate message.
  TlsTrafficKey derive_next_key() const;

 private:
  Secret traffic_secret_;
  AesGcm::Nonce initial_nonce_;
  uint64_t record_count_ = 0;
  AesGcm cipher_;
};

class TlsRecordEncoder {
 public:
  // Updates the key after `max_records_per_key` records.
  TlsRecordEncoder(const Secret& traffic_secret, uint64_t max_records_per_key)
      : max_records_per_key_(max_records_per_key), key_(traffic_secret) {}

  // Returns the concatenation of `buffers` in as few records as possible.
  Buffer encode_records(std::span<const Buffer> buffers);

 private:
  // Encrypts the content that follows the header's space at `record`. Returns the record's end.
  char* seal_record(char* record, size_t content_length, char content_type);

  uint64_t max_records_per_key_;
  TlsTrafficKey key_;
};

class TlsRecordDecoder {
 public:
  using ContentHandler = absl::FunctionRef<void(std::string_view)>;

  explicit TlsRecordDecoder(const Secret& traffic_secret) : key_(traffic_secret) {}

  // Calls `handler` with the application data of each record that `bytes` completes. After an error
  // the decoder is unusable. Errors: kProtocolError, also for an alert and for any handshake
  // message but a KeyUpdate that requests no update.
  Result<void> decode_records(std::string_view bytes, ContentHandler handler);

 private:
  Result<void> open_record(std::string_view record, ContentHandler handler);

  // The received part of an incomplete record.
  std::string partial_record_;
  TlsTrafficKey key_;
};

}  // namespace quorumfs
