#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "io/network/network.h"
#include "io/runtime/runtime.h"
#include "rpc/frame.h"

namespace quorumfs {

// Exchanges frames over a Stream. Frames queued in one iteration of the event loop are sent
// together. The handlers must not destroy the connection.
class FrameConnection final : private Stream::Receiver {
 public:
  using FrameHandler = std::function<void(Frame)>;
  using CloseHandler = std::function<void(const Error&)>;

  FrameConnection(Runtime& runtime, FrameHandler frame_handler, CloseHandler close_handler)
      : runtime_(runtime),
        frame_handler_(std::move(frame_handler)),
        close_handler_(std::move(close_handler)) {}

  // Frames that were queued earlier are sent now.
  void attach_stream(std::unique_ptr<Stream> stream);
  // Null before attach_stream().
  Stream* get_stream() const { return stream_.get(); }

  void send_frame(const FrameHeader& header, std::string_view message, Buffer payload);
  size_t get_queued_bytes() const;
  // Returns how much has arrived of a frame that is still incomplete, or 0.
  size_t get_partial_frame_bytes() const;

  // Calls the close handler, once. No frame is sent or received afterwards.
  void close(const Error& cause);
  bool is_closed() const { return is_closed_; }

 private:
  void handle_bytes(std::string_view bytes) override;
  Stream::InputDecoder create_input_decoder() override;
  void handle_frame(Frame frame);
  void handle_parse_error(const Error& error);
  void handle_close(const Error& error) override { close(error); }
  void flush_output();

  Runtime& runtime_;
  FrameHandler frame_handler_;
  CloseHandler close_handler_;
  FrameParser parser_;
  // Set once an input decoder has taken over `parser_`.
  std::shared_ptr<std::atomic<size_t>> decoder_partial_bytes_;
  std::vector<Buffer> output_;
  size_t output_bytes_ = 0;
  bool is_closed_ = false;
  Callback flush_{[this] { flush_output(); }, WorkSource::kNetwork};
  std::unique_ptr<Stream> stream_;
};

// Returns the error that a kError frame carries.
Error decode_error_frame(const Frame& frame);

}  // namespace quorumfs
