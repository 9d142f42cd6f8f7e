#include "rpc/frame.h"

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstring>

#include "common/checksum.h"

namespace quorumfs {
namespace {

static_assert(std::endian::native == std::endian::little);

uint32_t compute_frame_checksum(const FrameHeader& header, std::string_view message,
                                std::string_view payload) {
  const std::string_view covered_header(reinterpret_cast<const char*>(&header),
                                        offsetof(FrameHeader, checksum));
  return compute_crc32c(payload, compute_crc32c(message, compute_crc32c(covered_header)));
}

Result<void> validate_header(const FrameHeader& header) {
  if (header.magic != kFrameMagic) {
    return make_error(ErrorCode::kProtocolError, "malformed frame: magic is {:#x}, expected {:#x}",
                      header.magic, kFrameMagic);
  }
  if (header.version != kProtocolVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "peer uses protocol version {}, this program supports version {}",
                      header.version, kProtocolVersion);
  }
  if (header.kind < FrameKind::kRequest || header.kind > FrameKind::kHello) {
    return make_error(ErrorCode::kProtocolError, "malformed frame: unknown kind {}",
                      static_cast<int>(header.kind));
  }
  if (header.message_length > kMaxMessageBytes || header.payload_length > kMaxPayloadBytes) {
    return make_error(ErrorCode::kProtocolError,
                      "oversized frame: message_length={} (limit {}), payload_length={} (limit {})",
                      header.message_length, kMaxMessageBytes, header.payload_length,
                      kMaxPayloadBytes);
  }
  return {};
}

// Moves bytes from `input` to `destination`. Returns true once `size` bytes have been filled.
bool fill_from(std::string_view& input, char* destination, size_t size, size_t& filled_bytes) {
  const size_t count = input.copy(destination + filled_bytes, size - filled_bytes);
  input.remove_prefix(count);
  filled_bytes += count;
  return filled_bytes == size;
}

}  // namespace

void append_frame(FrameHeader header, std::string_view message, Buffer payload,
                  std::vector<Buffer>& output) {
  header.message_length = message.size();
  header.payload_length = payload.size();
  Buffer head = Buffer::allocate(sizeof header + message.size());
  std::memcpy(head.get_mutable_data(), &header, sizeof header);
  std::ranges::copy(message, head.get_mutable_data() + sizeof header);
  output.push_back(std::move(head));
  if (!payload.empty()) output.push_back(std::move(payload));
}

void set_frame_checksums(std::span<Buffer> frames) {
  for (auto buffer = frames.begin(); buffer != frames.end();) {
    Buffer& head = *buffer++;
    FrameHeader header;
    std::memcpy(&header, head.data(), sizeof header);
    const std::string_view payload = header.payload_length > 0 ? (buffer++)->get_view() : "";
    header.checksum =
        compute_frame_checksum(header, head.get_view().substr(sizeof header), payload);
    std::memcpy(head.get_mutable_data(), &header, sizeof header);
  }
}

void append_encoded_frame(FrameHeader header, std::string_view message, std::string_view payload,
                          std::string& output) {
  header.message_length = message.size();
  header.payload_length = payload.size();
  header.checksum = compute_frame_checksum(header, message, payload);
  output.reserve(output.size() + sizeof header + message.size() + payload.size());
  output.append(reinterpret_cast<const char*>(&header), sizeof header);
  output.append(message).append(payload);
}

uint32_t get_timeout_ms(Deadline deadline, TimePoint now) {
  return deadline == kNoDeadline ? 0 : std::clamp<int64_t>((deadline - now) / 1ms, 1, UINT32_MAX);
}

Result<void> FrameParser::parse_bytes(std::string_view bytes,
                                      const std::function<void(Frame)>& handler) {
  while (!bytes.empty()) {
    if (received_header_bytes_ < sizeof header_) {
      if (!fill_from(bytes, reinterpret_cast<char*>(&header_), sizeof header_,
                     received_header_bytes_)) {
        break;
      }
      QFS_RETURN_IF_ERROR(validate_header(header_));
      const size_t body_length = size_t{header_.message_length} + header_.payload_length;
      if (body_length > 0) body_ = Buffer::allocate(body_length);
    }
    if (!fill_from(bytes, body_.get_mutable_data(), body_.size(), received_body_bytes_)) break;

    Frame frame{header_, body_.get_slice(0, header_.message_length),
                body_.get_slice(header_.message_length, header_.payload_length)};
    body_ = {};
    received_header_bytes_ = received_body_bytes_ = 0;
    const uint32_t actual_checksum =
        compute_frame_checksum(frame.header, frame.message.get_view(), frame.payload.get_view());
    if (actual_checksum != frame.header.checksum) {
      return make_error(ErrorCode::kProtocolError,
                        "malformed frame: expected checksum {:#x}, actual {:#x}",
                        frame.header.checksum, actual_checksum);
    }
    handler(std::move(frame));
  }
  return {};
}

}  // namespace quorumfs
