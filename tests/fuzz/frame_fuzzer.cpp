// Parses a stream of valid frames and arbitrary bytes, whole and in fragments. The outcomes must
// agree, the leading valid frames must arrive, and every frame must encode to the bytes it came
// from.
#include "fuzz/fuzzer_entry.h"
#include "rpc/frame.h"

namespace quorumfs {
namespace {

void append_to_stream(const FrameHeader& header, std::string_view message, Buffer payload,
                      std::string& stream) {
  std::vector<Buffer> buffers;
  append_frame(header, message, std::move(payload), buffers);
  set_frame_checksums(buffers);
  for (const Buffer& buffer : buffers) stream += buffer.get_view();
}

void append_valid_frame(FuzzedDataProvider& input, std::string& stream) {
  const FrameHeader header{.kind = static_cast<FrameKind>(input.ConsumeIntegralInRange(1, 4)),
                           .method_id = input.ConsumeIntegral<uint16_t>(),
                           .request_id = input.ConsumeIntegral<uint8_t>()};
  const std::string message = input.ConsumeRandomLengthString();
  append_to_stream(header, message, Buffer::copy_from(input.ConsumeRandomLengthString()), stream);
}

struct ParseOutcome {
  std::string encoded_frames;
  bool has_failed = false;

  bool operator==(const ParseOutcome&) const = default;
};

ParseOutcome parse_stream(std::string_view stream, size_t fragment_length) {
  FrameParser parser;
  ParseOutcome outcome;
  for (size_t offset = 0; offset < stream.size() && !outcome.has_failed;
       offset += fragment_length) {
    outcome.has_failed =
        !parser.parse_bytes(stream.substr(offset, fragment_length), [&](Frame frame) {
          append_to_stream(frame.header, frame.message.get_view(), frame.payload,
                           outcome.encoded_frames);
        });
  }
  return outcome;
}

}  // namespace

void run_input(FuzzedDataProvider& input) {
  const auto fragment_length = input.ConsumeIntegralInRange<size_t>(1, 100);
  std::string stream;
  while (input.ConsumeBool()) append_valid_frame(input, stream);
  const size_t valid_length = stream.size();
  if (input.ConsumeBool()) {
    append_valid_frame(input, stream);
    const auto offset = input.ConsumeIntegralInRange(valid_length, stream.size() - 1);
    const std::string replacement = input.ConsumeRandomLengthString(8);
    stream.replace(offset, replacement.size(), replacement);
  }
  stream += input.ConsumeRemainingBytesAsString();

  const ParseOutcome outcome = parse_stream(stream, stream.size());
  QFS_CHECK(outcome == parse_stream(stream, fragment_length));
  QFS_CHECK(outcome.encoded_frames.size() >= valid_length);
  QFS_CHECK(stream.starts_with(outcome.encoded_frames));
}

}  // namespace quorumfs
