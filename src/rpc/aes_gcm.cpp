#include "rpc/aes_gcm.h"

#include <nettle/memops.h>
#include <nettle/nettle-meta.h>

#include <algorithm>

#include "common/check.h"
#include "common/memory_headroom.h"

namespace quorumfs {
namespace {

// See journal/experiments/cpu-per-write.md.
constexpr size_t kMinLongMessageBytes = 2048;

const uint8_t* get_bytes(std::string_view text) {
  return reinterpret_cast<const uint8_t*>(text.data());
}

}  // namespace

AesGcm::AesGcm(std::span<const unsigned char> key) : key_length_(key.size()) {
  const nettle_cipher& cipher = key.size() == AES128_KEY_SIZE ? nettle_aes128 : nettle_aes256;
  QFS_CHECK(key.size() == cipher.key_size);
  std::ranges::copy(key, key_.begin());
  encrypt_blocks_ = cipher.encrypt;
  cipher.set_encrypt_key(&key_schedule_, key.data());
  gcm_set_key(&hash_key_, &key_schedule_, encrypt_blocks_);
}

void AesGcm::encrypt_message(const Nonce& nonce, std::string_view additional_data,
                             std::string_view plaintext, char* output) {
  if (additional_data.size() + plaintext.size() >= kMinLongMessageBytes) {
    QFS_CHECK(process_long_message(/*is_encrypting=*/true, nonce, additional_data, plaintext,
                                   output, output + plaintext.size()));
    return;
  }
  gcm_ctx state;
  start_short_message(state, nonce, additional_data);
  auto* bytes = reinterpret_cast<uint8_t*>(output);
  gcm_encrypt(&state, &hash_key_, &key_schedule_, encrypt_blocks_, plaintext.size(), bytes,
              get_bytes(plaintext));
  gcm_digest(&state, &hash_key_, &key_schedule_, encrypt_blocks_, kTagBytes,
             bytes + plaintext.size());
}

bool AesGcm::decrypt_message(const Nonce& nonce, std::string_view additional_data,
                             std::string_view message, char* output) {
  QFS_CHECK(message.size() >= kTagBytes);
  const std::string_view ciphertext = message.substr(0, message.size() - kTagBytes);
  std::array<char, kTagBytes> tag{};
  message.copy(tag.data(), tag.size(), ciphertext.size());
  if (additional_data.size() + ciphertext.size() >= kMinLongMessageBytes) {
    return process_long_message(/*is_encrypting=*/false, nonce, additional_data, ciphertext, output,
                                tag.data());
  }
  gcm_ctx state;
  start_short_message(state, nonce, additional_data);
  gcm_decrypt(&state, &hash_key_, &key_schedule_, encrypt_blocks_, ciphertext.size(),
              reinterpret_cast<uint8_t*>(output), get_bytes(ciphertext));
  std::array<uint8_t, kTagBytes> expected_tag{};
  gcm_digest(&state, &hash_key_, &key_schedule_, encrypt_blocks_, kTagBytes, expected_tag.data());
  return memeql_sec(tag.data(), expected_tag.data(), kTagBytes) != 0;
}

void AesGcm::start_short_message(gcm_ctx& state, const Nonce& nonce,
                                 std::string_view additional_data) {
  gcm_set_iv(&state, &hash_key_, nonce.size(), nonce.data());
  if (!additional_data.empty()) {
    gcm_update(&state, &hash_key_, additional_data.size(), get_bytes(additional_data));
  }
}

bool AesGcm::process_long_message(bool is_encrypting, const Nonce& nonce,
                                  std::string_view additional_data, std::string_view input,
                                  char* output, char* tag) {
  if (!long_message_context_) {
    check_heap_headroom();
    long_message_context_.reset(EVP_CIPHER_CTX_new());
    if (!long_message_context_ ||
        EVP_EncryptInit_ex(long_message_context_.get(),
                           key_length_ == AES128_KEY_SIZE ? EVP_aes_128_gcm() : EVP_aes_256_gcm(),
                           nullptr, key_.data(), nullptr) != 1) {
      long_message_context_.reset();
      throw std::bad_alloc();
    }
  }
  EVP_CIPHER_CTX* context = long_message_context_.get();
  auto* bytes = reinterpret_cast<uint8_t*>(output);
  int length = 0;
  const auto add_input = [&](std::string_view text, uint8_t* destination) {
    QFS_CHECK(text.empty() || EVP_CipherUpdate(context, destination, &length, get_bytes(text),
                                               static_cast<int>(text.size())) == 1);
  };
  QFS_CHECK(EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, nonce.data(), is_encrypting) ==
            1);
  add_input(additional_data, nullptr);
  add_input(input, bytes);
  if (is_encrypting) {
    return EVP_CipherFinal_ex(context, bytes + input.size(), &length) == 1 &&
           EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1;
  }
  return EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1 &&
         EVP_CipherFinal_ex(context, bytes + input.size(), &length) == 1;
}

}  // namespace quorumfs
