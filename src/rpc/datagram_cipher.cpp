#include "rpc/datagram_cipher.h"

#include <openssl/rand.h>

#include <cstring>

#include "common/memory_headroom.h"

namespace quorumfs {
namespace {

constexpr std::string_view kTrafficKeyLabel = "quorumfs-datagram-key-v1";
// Exceeds the number of clients. A context takes about 4 KiB.
constexpr size_t kMaxCachedContextCount = 16384;

}  // namespace

DatagramCipher::DatagramCipher(const ClusterKey& key, uint32_t datagrams_per_key)
    : key_(key), datagrams_per_key_(datagrams_per_key) {
  static_assert(sizeof(Header) + AesGcm::kTagBytes == kOverheadBytes);
}

DatagramCipher::Context DatagramCipher::create_context(CredentialId credential_id,
                                                       const KeyId& key_id) const {
  check_heap_headroom();
  const ClusterKey client_key =
      key_.access == Access::kNode ? derive_client_key(key_, credential_id) : key_;
  const Secret traffic_key = derive_secret(
      client_key.secret, std::string(kTrafficKeyLabel).append(key_id.begin(), key_id.end()));
  return std::make_unique<AesGcm>(traffic_key);
}

void DatagramCipher::replace_encryption_keys() {
  encryption_contexts_.clear();
  check_heap_headroom();
  std::array<uint8_t, size_t{2} * AES256_KEY_SIZE> nonce_keys{};
  QFS_CHECK(RAND_priv_bytes(nonce_keys.data(), nonce_keys.size()) == 1);
  nonce_hash_context_ = std::make_unique<AesGcm>(std::span(nonce_keys).first<AES256_KEY_SIZE>());
  aes256_set_encrypt_key(&nonce_cipher_context_, nonce_keys.data() + AES256_KEY_SIZE);
  QFS_CHECK(RAND_bytes(key_id_.data(), key_id_.size()) == 1);
  sequence_ = 0;
}

// GMAC is a universal hash even if `sequence_` repeats. Its encryption is therefore a pseudorandom
// function, as in RFC 8452.
DatagramCipher::Nonce DatagramCipher::derive_nonce(std::string_view plaintext) {
  Nonce nonce{};
  std::memcpy(nonce.data(), &sequence_, sizeof sequence_);
  ++sequence_;
  std::array<uint8_t, AES_BLOCK_SIZE> hash{};
  nonce_hash_context_->encrypt_message(nonce, plaintext, {}, reinterpret_cast<char*>(hash.data()));
  aes256_encrypt(&nonce_cipher_context_, hash.size(), hash.data(), hash.data());
  std::memcpy(nonce.data(), hash.data(), nonce.size());
  return nonce;
}

std::string_view DatagramCipher::encrypt_datagram(std::string_view plaintext,
                                                  CredentialId credential_id) {
  QFS_CHECK(plaintext.size() + kOverheadBytes <= ciphertext_.size());
  if (encryption_contexts_.empty() || sequence_ == datagrams_per_key_) replace_encryption_keys();
  if (key_.access != Access::kNode) credential_id = key_.credential_id;
  Context& cached = encryption_contexts_[credential_id];
  if (!cached) cached = create_context(credential_id, key_id_);
  AesGcm* context = cached.get();
  const Header header{
      .key_id = key_id_, .nonce = derive_nonce(plaintext), .credential_id = credential_id};
  std::memcpy(ciphertext_.get_mutable_data(), &header, sizeof header);
  context->encrypt_message(header.nonce, {}, plaintext,
                           ciphertext_.get_mutable_data() + sizeof header);
  return {ciphertext_.data(), plaintext.size() + kOverheadBytes};
}

std::optional<std::string_view> DatagramCipher::decrypt_datagram(std::string_view datagram) {
  if (datagram.size() < kOverheadBytes || datagram.size() > plaintext_.size()) return std::nullopt;
  Header header;
  std::memcpy(&header, datagram.data(), sizeof header);
  if (header.magic != Header().magic) return std::nullopt;
  const std::string_view body = datagram.substr(sizeof header);

  const std::pair sender(header.credential_id, header.key_id);
  const auto cached = decryption_contexts_.find(sender);
  Context new_context;
  if (cached == decryption_contexts_.end())
    new_context = create_context(header.credential_id, header.key_id);
  AesGcm* context = new_context ? new_context.get() : cached->second.get();
  if (!context->decrypt_message(header.nonce, {}, body, plaintext_.get_mutable_data())) {
    return std::nullopt;
  }

  // Only authentic datagrams change the cache.
  if (new_context) {
    if (decryption_contexts_.size() == kMaxCachedContextCount) decryption_contexts_.clear();
    decryption_contexts_.emplace(sender, std::move(new_context));
  }
  return std::string_view(plaintext_.data(), datagram.size() - kOverheadBytes);
}

CredentialId DatagramCipher::read_credential_id(std::string_view datagram) {
  Header header;
  std::memcpy(&header, datagram.data(), sizeof header);
  return header.credential_id;
}

}  // namespace quorumfs
