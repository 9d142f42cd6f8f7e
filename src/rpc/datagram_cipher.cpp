#include "rpc/datagram_cipher.h"

#include <openssl/rand.h>

#include <cstring>

#include "common/memory_headroom.h"

namespace quorumfs {
namespace {

constexpr std::string_view kTrafficKeyLabel = "quorumfs-datagram-key-v1";
constexpr size_t kNonceBytes = 12;
constexpr size_t kTagBytes = 16;
// Exceeds the number of clients. A context takes about 1 KiB.
constexpr size_t kMaxCachedContextCount = 16384;

// Encrypts or decrypts `input` into `output`.
void transform_bytes(EVP_CIPHER_CTX* context, uint32_t sequence, std::string_view input,
                     char* output) {
  std::array<unsigned char, kNonceBytes> nonce{};
  std::memcpy(nonce.data(), &sequence, sizeof sequence);
  int length = 0;
  QFS_CHECK(EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, nonce.data(), -1) == 1);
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

std::string_view DatagramCipher::encrypt_datagram(std::string_view plaintext) {
  QFS_CHECK(plaintext.size() + kOverheadBytes <= ciphertext_.size());
  if (!encryption_context_ || next_header_.sequence == datagrams_per_key_) {
    check_heap_headroom();
    next_header_ = {};
    QFS_CHECK(RAND_bytes(next_header_.key_id.data(), next_header_.key_id.size()) == 1);
    encryption_context_ = create_context(next_header_.key_id, /*is_encrypting=*/true);
  }
  EVP_CIPHER_CTX* context = encryption_context_.get();
  std::memcpy(ciphertext_.get_mutable_data(), &next_header_, sizeof(Header));
  char* body = ciphertext_.get_mutable_data() + sizeof(Header);
  transform_bytes(context, next_header_.sequence++, plaintext, body);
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
  transform_bytes(context, header.sequence, body, plaintext_.get_mutable_data());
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
