#include "rpc/frame_connection.h"

#include "rpc/error_record.h"

namespace quorumfs {

void FrameConnection::attach_stream(std::unique_ptr<Stream> stream) {
  stream_ = std::move(stream);
  stream_->start_receiving(*this);
  flush_output();
}

void FrameConnection::send_frame(const FrameHeader& header, std::string_view message,
                                 Buffer payload) {
  if (is_closed_) return;
  output_bytes_ += sizeof header + message.size() + payload.size();
  append_frame(header, message, std::move(payload), output_);
  runtime_.schedule_when_idle(flush_);
}

size_t FrameConnection::get_queued_bytes() const {
  return output_bytes_ + (stream_ ? stream_->get_queued_bytes() : 0);
}

size_t FrameConnection::get_partial_frame_bytes() const {
  return decoder_partial_bytes_ ? decoder_partial_bytes_->load(std::memory_order_relaxed)
                                : parser_.get_received_body_bytes();
}

void FrameConnection::close(const Error& cause) {
  if (std::exchange(is_closed_, true)) return;
  output_.clear();
  close_handler_(cause);
}

void FrameConnection::handle_bytes(std::string_view bytes) {
  if (is_closed_) return;
  const Result<void> result =
      parser_.parse_bytes(bytes, [this](Frame frame) { handle_frame(std::move(frame)); });
  if (!result) handle_parse_error(result.error());
}

// The decoder takes the parser over, because it may outlive this connection.
Stream::InputDecoder FrameConnection::create_input_decoder() {
  decoder_partial_bytes_ = std::make_shared<std::atomic<size_t>>(0);
  return [this, parser = std::exchange(parser_, {}), partial_bytes = decoder_partial_bytes_,
          result = Result<void>()](std::string_view bytes) mutable -> std::function<void()> {
    if (!result) return nullptr;
    std::vector<Frame> frames;
    result = parser.parse_bytes(bytes, [&](Frame frame) { frames.push_back(std::move(frame)); });
    partial_bytes->store(parser.get_received_body_bytes(), std::memory_order_relaxed);
    if (result && frames.empty()) return nullptr;
    return [this, frames = std::move(frames), result] {
      for (const Frame& frame : frames) handle_frame(frame);
      if (!result) handle_parse_error(result.error());
    };
  };
}

void FrameConnection::handle_frame(Frame frame) {
  if (is_closed_) return;
  if (frame.header.kind == FrameKind::kError && frame.header.request_id == 0) {
    return close(decode_error_frame(frame));
  }
  frame_handler_(std::move(frame));
}

void FrameConnection::handle_parse_error(const Error& error) {
  send_frame({.kind = FrameKind::kError}, make_error_record(error).SerializeAsString(), {});
  flush_output();
  close(error);
}

void FrameConnection::flush_output() {
  if (!stream_ || output_.empty()) return;
  stream_->encode_and_send(output_, set_frame_checksums);
  output_.clear();
  output_bytes_ = 0;
}

Error decode_error_frame(const Frame& frame) {
  proto::ErrorRecord record;
  if (!record.ParseFromArray(frame.message.data(), static_cast<int>(frame.message.size()))) {
    return {ErrorCode::kNoResponse, "malformed error frame"};
  }
  return parse_error_record(record);
}

}  // namespace quorumfs
