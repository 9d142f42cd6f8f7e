#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "common/buffer.h"
#include "common/result.h"
#include "rpc/method.h"

namespace quorumfs {

inline constexpr uint32_t kFrameMagic = 0x31534651;  // "QFS1"
inline constexpr uint8_t kProtocolVersion = 4;

enum class FrameKind : uint8_t {
  kRequest = 1,
  kOneWayRequest = 2,
  kResponse = 3,
  kError = 4,
  // The message is a ConnectionHello. It gets no response.
  kHello = 5,
};

// Precedes the message and the payload of every frame, little-endian. The message of a kError
// frame is an ErrorRecord; with request_id 0 it explains why the connection is being closed.
struct FrameHeader {
  uint32_t magic = kFrameMagic;
  uint8_t version = kProtocolVersion;
  FrameKind kind = FrameKind::kRequest;
  uint16_t method_id = 0;
  uint64_t request_id = 0;
  // In a response on a connection: the age of that connection at the server, in nanoseconds.
  // In a response to a datagram: the server's id.
  NodeId node_id = 0;
  // Time that the caller will still wait. 0 is unlimited.
  uint32_t timeout_ms = 0;
  uint32_t message_length = 0;
  uint32_t payload_length = 0;
  // CRC32C of the preceding header bytes, the message and the payload.
  uint32_t checksum = 0;
};
static_assert(sizeof(FrameHeader) == 40);

struct Frame {
  FrameHeader header;
  Buffer message;
  Buffer payload;
};

// Appends the frame's bytes to `output`, setting the lengths of `header` but not its checksum.
void append_frame(FrameHeader header, std::string_view message, Buffer payload,
                  std::vector<Buffer>& output);
// Sets the checksums in `frames`, which is the output of append_frame(). Changes no payload.
void set_frame_checksums(std::span<Buffer> frames);
// Appends a copy of the whole frame to `output`, setting the lengths and the checksum of `header`.
void append_encoded_frame(FrameHeader header, std::string_view message, std::string_view payload,
                          std::string& output);
// Returns the FrameHeader::timeout_ms of a request that is sent at `now`.
uint32_t get_timeout_ms(Deadline deadline, TimePoint now);

// Splits a byte stream into verified frames.
class FrameParser {
 public:
  // Calls `handler` for each frame that `bytes` completes. After an error the parser is unusable.
  // Errors: kProtocolError, kUnsupportedVersion.
  Result<void> parse_bytes(std::string_view bytes, const std::function<void(Frame)>& handler);
  // Of the frame that is still incomplete.
  size_t get_received_body_bytes() const { return received_body_bytes_; }

 private:
  FrameHeader header_;
  size_t received_header_bytes_ = 0;
  Buffer body_;
  size_t received_body_bytes_ = 0;
};

}  // namespace quorumfs
