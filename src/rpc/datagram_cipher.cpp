#include "rpc/datagram_cipher.h"

#include <openssl/rand.h>

#include <cstring>

#include "common/memory_headroom.h"

namespace quorumfs {
namespace {

constexpr std::string_view kTrafficKeyLabel = "quorumfs-datagram-key-v1";
constexpr size_t kTagBytes = 16;
// Exceeds the number of clients. A context takes about 1 KiB.
constexpr size_t kMaxCachedContextCount = 16384;

// Encrypts or decrypts `input` into `output`.
void transform_bytes(EVP_CIPHER_CTX* context, const unsigned char* nonce, std::string_view input,
                     char* output) {
  int length = 0;
  QFS_CHECK(EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, nonce, -1) == 1);
  QFS_CHECK(EVP_CipherUpdate(context, reinterpret_cast<unsigned char*>(output), &length,
                             reinterpret_cast<const unsigned char*>(input.data()),
                             static_cast<int>(input.size())) == 1);
}

// Returns false if the tag of a decryption does not match. GCM has no final output.
bool finish_transformation(EVP_CIPHER_CTX* context) {
  unsigned char output = 0;
  int length = 0;
  return EVP_CipherFinal_ex(context, &output, &length) == 1;
}

}  // namespace

DatagramCipher::DatagramCipher(const ClusterKey& key, uint32_t datagrams_per_key)
    : client_key_(key.access == Access::kNode ? derive_client_key(key) : key),
      datagrams_per_key_(datagrams_per_key) {
  static_assert(sizeof(Header) + kTagBytes == kOverheadBytes);
}

DatagramCipher::Context DatagramCipher::create_context(const KeyId& key_id,
                                                       bool is_encrypting) const {
  check_heap_headroom();
  const Secret traffic_key = derive_secret(
      client_key_.secret, std::string(kTrafficKeyLabel).append(key_id.begin(), key_id.end()));
  Context context(EVP_CIPHER_CTX_new());
  if (context == nullptr) throw std::bad_alloc();
  QFS_CHECK(EVP_CipherInit_ex(context.get(), EVP_aes_256_gcm(), nullptr, traffic_key.data(),
                              nullptr, is_encrypting ? 1 : 0) == 1);
  return context;
}

void DatagramCipher::replace_encryption_keys() {
  encryption_context_.reset();
  check_heap_headroom();
  const std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> algorithm(
      EVP_MAC_fetch(nullptr, "SIPHASH", nullptr), EVP_MAC_free);
  QFS_CHECK(algorithm != nullptr);
  nonce_context_.reset(EVP_MAC_CTX_new(algorithm.get()));
  if (nonce_context_ == nullptr) throw std::bad_alloc();
  QFS_CHECK(RAND_priv_bytes(nonce_key_.data(), nonce_key_.size()) == 1);
  QFS_CHECK(RAND_bytes(key_id_.data(), key_id_.size()) == 1);
  sequence_ = 0;
  encryption_context_ = create_context(key_id_, /*is_encrypting=*/true);
}

DatagramCipher::Nonce DatagramCipher::derive_nonce(std::string_view plaintext) {
  EVP_MAC_CTX* context = nonce_context_.get();
  const uint64_t sequence = sequence_++;
  std::array<unsigned char, 16> hash{};
  size_t length = 0;
  QFS_CHECK(EVP_MAC_init(context, nonce_key_.data(), nonce_key_.size(), nullptr) == 1);
  QFS_CHECK(EVP_MAC_update(context, reinterpret_cast<const unsigned char*>(&sequence),
                           sizeof sequence) == 1);
  QFS_CHECK(EVP_MAC_update(context, reinterpret_cast<const unsigned char*>(plaintext.data()),
                           plaintext.size()) == 1);
  QFS_CHECK(EVP_MAC_final(context, hash.data(), &length, hash.size()) == 1);
  Nonce nonce;
  std::memcpy(nonce.data(), hash.data(), nonce.size());
  return nonce;
}

std::string_view DatagramCipher::encrypt_datagram(std::string_view plaintext) {
  QFS_CHECK(plaintext.size() + kOverheadBytes <= ciphertext_.size());
  if (!encryption_context_ || sequence_ == datagrams_per_key_) replace_encryption_keys();
  EVP_CIPHER_CTX* context = encryption_context_.get();
  const Header header{.key_id = key_id_, .nonce = derive_nonce(plaintext)};
  std::memcpy(ciphertext_.get_mutable_data(), &header, sizeof header);
  char* body = ciphertext_.get_mutable_data() + sizeof header;
  transform_bytes(context, header.nonce.data(), plaintext, body);
  QFS_CHECK(finish_transformation(context));
  QFS_CHECK(
      EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, body + plaintext.size()) == 1);
  return {ciphertext_.data(), plaintext.size() + kOverheadBytes};
}

std::optional<std::string_view> DatagramCipher::decrypt_datagram(std::string_view datagram) {
  if (datagram.size() < kOverheadBytes || datagram.size() > plaintext_.size()) return std::nullopt;
  Header header;
  std::memcpy(&header, datagram.data(), sizeof header);
  if (header.magic != Header().magic) return std::nullopt;
  const std::string_view body = datagram.substr(sizeof header, datagram.size() - kOverheadBytes);
  std::array<char, kTagBytes> tag{};
  datagram.copy(tag.data(), tag.size(), datagram.size() - tag.size());

  const auto cached = decryption_contexts_.find(header.key_id);
  Context new_context;
  if (cached == decryption_contexts_.end()) {
    new_context = create_context(header.key_id, /*is_encrypting=*/false);
  }
  EVP_CIPHER_CTX* context = new_context ? new_context.get() : cached->second.get();
  transform_bytes(context, header.nonce.data(), body, plaintext_.get_mutable_data());
  QFS_CHECK(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag.data()) == 1);
  if (!finish_transformation(context)) return std::nullopt;

  // Only authentic datagrams change the cache.
  if (new_context) {
    if (decryption_contexts_.size() == kMaxCachedContextCount) decryption_contexts_.clear();
    decryption_contexts_.emplace(header.key_id, std::move(new_context));
  }
  return std::string_view(plaintext_.data(), body.size());
}

}  // namespace quorumfs
