#pragma once

#include <absl/container/flat_hash_map.h>
#include <nettle/aes.h>

#include <array>
#include <memory>
#include <optional>
#include <string_view>

#include "rpc/aes_gcm.h"
#include "rpc/secure_network.h"

namespace quorumfs {

// Encrypts and authenticates datagrams with AES-256-GCM, without a handshake. Each instance
// encrypts with traffic keys of its own, which it derives from a client key and a random id, and
// with a nonce that is a keyed hash of a counter and the plaintext. Copies of one process's memory,
// such as cloned virtual machines, therefore repeat a nonce only in an identical datagram. It does
// not detect replays. Not thread-safe.
class DatagramCipher {
 public:
  // The header and the tag.
  static constexpr size_t kOverheadBytes = 48;
  // With datagrams of kMaxDatagramBytes, this stays below the limit in RFC 8446, section 5.5.
  static constexpr uint32_t kDatagramsPerKey = 1 << 22;

  // `key` is a client key, or the node key from which all are derived.
  explicit DatagramCipher(const ClusterKey& key, uint32_t datagrams_per_key = kDatagramsPerKey);

  // Each result is valid until the next call of the same method. With the node key, the recipient's
  // `credential_id` selects the client key.
  std::string_view encrypt_datagram(std::string_view plaintext,
                                    CredentialId credential_id = kDefaultCredentialId);
  // Returns nullopt unless a holder of the client key that `datagram` names has produced it.
  std::optional<std::string_view> decrypt_datagram(std::string_view datagram);
  // Requires that decrypt_datagram() has accepted `datagram`.
  static CredentialId read_credential_id(std::string_view datagram);

 private:
  using KeyId = std::array<unsigned char, 8>;
  using Nonce = AesGcm::Nonce;
  using Context = std::unique_ptr<AesGcm>;

  // Needs no additional authenticated data: `magic` is constant, and the other members select the
  // key and the nonce.
  struct Header {
    uint32_t magic = 0x33444651;  // "QFD3"
    KeyId key_id{};
    Nonce nonce{};
    CredentialId credential_id = kDefaultCredentialId;
  };

  Context create_context(CredentialId credential_id, const KeyId& key_id) const;
  void replace_encryption_keys();
  Nonce derive_nonce(std::string_view plaintext);

  const ClusterKey key_;
  const uint32_t datagrams_per_key_;
  KeyId key_id_{};
  // Counts the datagrams of `key_id_`.
  uint32_t sequence_ = 0;
  // Their keys are known only to this instance.
  Context nonce_hash_context_;
  aes256_ctx nonce_cipher_context_{};
  absl::flat_hash_map<CredentialId, Context> encryption_contexts_;
  absl::flat_hash_map<std::pair<CredentialId, KeyId>, Context> decryption_contexts_;
  Buffer ciphertext_ = Buffer::allocate(kMaxDatagramBytes);
  Buffer plaintext_ = Buffer::allocate(kMaxDatagramBytes);
};

}  // namespace quorumfs
