#include "rpc/tls_record.h"

#include <algorithm>

namespace quorumfs {
namespace {

using namespace std::string_view_literals;

constexpr size_t kKeyBytes = 16;
constexpr size_t kMaxContentBytes = 1 << 14;
// The header is this prefix and a big-endian length of 16 bits.
constexpr std::string_view kHeaderPrefix = "\x17\x03\x03";
constexpr size_t kHeaderBytes = kHeaderPrefix.size() + 2;
// The content type and the tag.
constexpr size_t kTrailerBytes = 1 + AesGcm::kTagBytes;
constexpr size_t kOverheadBytes = kHeaderBytes + kTrailerBytes;
constexpr char kHandshakeType = 22;
constexpr char kApplicationDataType = 23;
// With update_not_requested.
constexpr std::string_view kKeyUpdateMessage = "\x18\0\0\1\0"sv;

// The first `length` bytes of the result are HKDF-Expand-Label with an empty context (section 7.1).
Secret expand_label(const Secret& secret, std::string_view label, size_t length) {
  const std::string full_label = std::string("tls13 ").append(label);
  return derive_secret(
      secret, std::string{'\0', static_cast<char>(length), static_cast<char>(full_label.size())}
                  .append(full_label)
                  .append("\0\1"sv));
}

// Returns the length of the record that `bytes` starts, or kHeaderBytes while that is unknown.
Result<size_t> parse_record_length(std::string_view bytes) {
  if (bytes.size() < kHeaderBytes) return kHeaderBytes;
  const size_t length = static_cast<uint8_t>(bytes[3]) << 8 | static_cast<uint8_t>(bytes[4]);
  if (!bytes.starts_with(kHeaderPrefix)) {
    return make_error(ErrorCode::kProtocolError, "TLS record: wrong type or version in the header");
  }
  if (length < kTrailerBytes || length > kMaxContentBytes + kTrailerBytes) {
    return make_error(ErrorCode::kProtocolError, "TLS record: length is {}, expected {} to {}",
                      length, kTrailerBytes, kMaxContentBytes + kTrailerBytes);
  }
  return kHeaderBytes + length;
}

}  // namespace

TlsTrafficKey::TlsTrafficKey(const Secret& traffic_secret)
    : traffic_secret_(traffic_secret),
      cipher_({expand_label(traffic_secret, "key", kKeyBytes).data(), kKeyBytes}) {
  std::copy_n(expand_label(traffic_secret, "iv", initial_nonce_.size()).begin(),
              initial_nonce_.size(), initial_nonce_.begin());
}

AesGcm::Nonce TlsTrafficKey::take_nonce() {
  AesGcm::Nonce nonce = initial_nonce_;
  for (size_t i = 0; i < sizeof record_count_; ++i) {
    nonce[nonce.size() - 1 - i] ^= static_cast<unsigned char>(record_count_ >> (8 * i));
  }
  ++record_count_;
  return nonce;
}

TlsTrafficKey TlsTrafficKey::derive_next_key() const {
  return TlsTrafficKey(expand_label(traffic_secret_, "traffic upd", traffic_secret_.size()));
}

Buffer TlsRecordEncoder::encode_records(std::span<const Buffer> buffers) {
  size_t remaining_bytes = 0;
  for (const Buffer& buffer : buffers) remaining_bytes += buffer.size();
  const size_t record_count = (remaining_bytes + kMaxContentBytes - 1) / kMaxContentBytes;
  Buffer output = Buffer::allocate(remaining_bytes + kKeyUpdateMessage.size() +
                                   (record_count + 1) * kOverheadBytes);
  char* record = output.get_mutable_data();
  if (key_.get_record_count() >= max_records_per_key_) {
    std::ranges::copy(kKeyUpdateMessage, record + kHeaderBytes);
    record = seal_record(record, kKeyUpdateMessage.size(), kHandshakeType);
    key_ = key_.derive_next_key();
  }
  size_t content_length = 0;
  for (const Buffer& buffer : buffers) {
    for (std::string_view bytes = buffer.get_view(); !bytes.empty();) {
      const size_t size =
          bytes.copy(record + kHeaderBytes + content_length, kMaxContentBytes - content_length);
      bytes.remove_prefix(size);
      content_length += size;
      remaining_bytes -= size;
      if (content_length == kMaxContentBytes || remaining_bytes == 0) {
        record = seal_record(record, std::exchange(content_length, 0), kApplicationDataType);
      }
    }
  }
  return output.get_slice(0, record - output.data());
}

char* TlsRecordEncoder::seal_record(char* record, size_t content_length, char content_type) {
  const size_t length = content_length + kTrailerBytes;
  char* content = std::ranges::copy(kHeaderPrefix, record).out;
  *content++ = static_cast<char>(length >> 8);
  *content++ = static_cast<char>(length);
  content[content_length] = content_type;
  key_.get_cipher().encrypt_message(key_.take_nonce(), {record, kHeaderBytes},
                                    {content, content_length + 1}, content);
  return content + length;
}

Result<void> TlsRecordDecoder::decode_records(std::string_view bytes, ContentHandler handler) {
  while (!bytes.empty()) {
    QFS_ASSIGN_OR_RETURN(const size_t length,
                         parse_record_length(partial_record_.empty() ? bytes : partial_record_));
    const std::string_view part = bytes.substr(0, length - partial_record_.size());
    bytes.remove_prefix(part.size());
    if (part.size() == length) {
      QFS_RETURN_IF_ERROR(open_record(part, handler));
      continue;
    }
    partial_record_.reserve(length);
    partial_record_ += part;
    if (partial_record_.size() == length && length > kHeaderBytes) {
      QFS_RETURN_IF_ERROR(open_record(std::exchange(partial_record_, {}), handler));
    }
  }
  return {};
}

Result<void> TlsRecordDecoder::open_record(std::string_view record, ContentHandler handler) {
  std::array<char, kMaxContentBytes + 1> storage;
  const size_t length = record.size() - kHeaderBytes - AesGcm::kTagBytes;
  if (!key_.get_cipher().decrypt_message(key_.take_nonce(), record.substr(0, kHeaderBytes),
                                         record.substr(kHeaderBytes), storage.data())) {
    return make_error(ErrorCode::kProtocolError, "TLS record: authentication failed");
  }
  const std::string_view plaintext(storage.data(), length);
  // Padding follows the content type.
  const size_t type_index = plaintext.find_last_not_of('\0');
  const int content_type = type_index != std::string_view::npos ? plaintext[type_index] : 0;
  const std::string_view content = plaintext.substr(0, type_index);
  if (content_type == kApplicationDataType) {
    if (!content.empty()) handler(content);
  } else if (content_type == kHandshakeType && content == kKeyUpdateMessage) {
    key_ = key_.derive_next_key();
  } else {
    return make_error(ErrorCode::kProtocolError,
                      "TLS record: unexpected message of content type {}", content_type);
  }
  return {};
}

}  // namespace quorumfs
