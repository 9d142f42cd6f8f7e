#pragma once

#include <nettle/gcm.h>
#include <openssl/evp.h>

#include <array>
#include <memory>
#include <span>
#include <string_view>

namespace quorumfs {

// AES-GCM with one key. Short messages use Nettle, because the parameter lookups of OpenSSL cost
// more than such a message itself. Long ones use OpenSSL, which is faster per byte. Not
// thread-safe.
class AesGcm {
 public:
  static constexpr size_t kTagBytes = 16;
  using Nonce = std::array<unsigned char, 12>;

  // `key` has 16 or 32 bytes.
  explicit AesGcm(std::span<const unsigned char> key);

  // Writes the ciphertext and then the tag to `output`, which may equal plaintext.data().
  void encrypt_message(const Nonce& nonce, std::string_view additional_data,
                       std::string_view plaintext, char* output);
  // `message` is the output of encrypt_message(), and has at least kTagBytes. Writes the plaintext
  // to `output`. Returns false if `message` is not authentic; `output` must not be used then.
  [[nodiscard]] bool decrypt_message(const Nonce& nonce, std::string_view additional_data,
                                     std::string_view message, char* output);

 private:
  void start_short_message(gcm_ctx& state, const Nonce& nonce, std::string_view additional_data);
  // `tag` is an output if `is_encrypting`, and an input otherwise.
  bool process_long_message(bool is_encrypting, const Nonce& nonce,
                            std::string_view additional_data, std::string_view input, char* output,
                            char* tag);

  size_t key_length_;
  std::array<unsigned char, AES256_KEY_SIZE> key_{};
  // Created for the first long message.
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> long_message_context_{
      nullptr, EVP_CIPHER_CTX_free};
  nettle_cipher_func* encrypt_blocks_;
  union {
    aes128_ctx aes128;
    aes256_ctx aes256;
  } key_schedule_;
  gcm_key hash_key_;
};

}  // namespace quorumfs
