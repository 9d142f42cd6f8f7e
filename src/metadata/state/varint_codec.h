// Sequences of varints, for the stored values that are too frequent for Protocol Buffers messages.
#pragma once

#include <google/protobuf/io/coded_stream.h>

#include <array>
#include <concepts>
#include <string>
#include <string_view>

#include "common/check.h"

namespace quorumfs {

template <std::unsigned_integral... Integers>
void append_varints(std::string& output, Integers... values) {
  constexpr size_t kMaxVarintLength = 10;
  std::array<uint8_t, kMaxVarintLength * sizeof...(values)> bytes;
  uint8_t* end = bytes.data();
  ((end = google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(values, end)), ...);
  output.append(reinterpret_cast<const char*>(bytes.data()), end - bytes.data());
}

template <std::unsigned_integral... Integers>
std::string encode_varints(Integers... values) {
  std::string output;
  append_varints(output, values...);
  return output;
}

// Reads a stored value, which the store has verified.
class VarintReader {
 public:
  explicit VarintReader(std::string_view bytes)
      : input_(reinterpret_cast<const uint8_t*>(bytes.data()), static_cast<int>(bytes.size())) {}

  uint64_t read_varint() {
    uint64_t value = 0;
    QFS_CHECK(input_.ReadVarint64(&value));
    return value;
  }

  // Returns 0 at the end of the value.
  uint64_t read_optional_varint() { return input_.BytesUntilLimit() > 0 ? read_varint() : 0; }

  size_t get_position() const { return input_.CurrentPosition(); }

  std::string read_bytes(size_t length) {
    std::string bytes;
    QFS_CHECK(input_.ReadString(&bytes, static_cast<int>(length)));
    return bytes;
  }

 private:
  google::protobuf::io::CodedInputStream input_;
};

}  // namespace quorumfs
