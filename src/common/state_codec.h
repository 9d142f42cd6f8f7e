// Encodes the memory of a process for its successor. See docs/design/mount-takeover.md.
//
// A class lists its members in get_state_fields(). A later release may only append to that list.
// It then decodes the state of an earlier one, and keeps the default values of the new members.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <tuple>

#include "common/ids.h"
#include "common/range_set.h"
#include "common/result.h"
#include "common/time.h"

namespace quorumfs {
namespace detail {

template <typename T>
auto list_fields(T& value) -> decltype(value.get_state_fields()) {
  return value.get_state_fields();
}
inline auto list_fields(FileHandle& handle) { return std::tie(handle.inode_id, handle.generation); }
inline auto list_fields(Range& range) { return std::tie(range.begin, range.end); }
inline auto list_fields(Error& error) { return std::tie(error.code, error.message); }

template <typename T>
concept Scalar = std::is_integral_v<T> || std::is_enum_v<T>;
template <typename T>
concept TupleLike = requires { std::tuple_size<T>::value; };

}  // namespace detail

class StateEncoder {
 public:
  template <typename... Values>
  void encode_values(const Values&... values) {
    (encode_value(values), ...);
  }
  const std::string& get_bytes() const { return bytes_; }

 private:
  void encode_value(const std::string& text) {
    encode_value(text.size());
    bytes_ += text;
  }
  void encode_value(Duration duration) { encode_value(duration.count()); }
  void encode_value(TimePoint time) { encode_value(time.time_since_epoch()); }
  void encode_value(const Result<void>& result) {
    encode_value(result ? std::nullopt : std::optional(result.error()));
  }
  template <typename T>
  void encode_value(const T& value) {
    if constexpr (detail::Scalar<T>) {
      auto number = static_cast<uint64_t>(value);
      for (; number >= 0x80; number >>= 7) bytes_ += static_cast<char>(number | 0x80);
      bytes_ += static_cast<char>(number);
    } else if constexpr (detail::TupleLike<T>) {
      std::apply([&](const auto&... fields) { encode_values(sizeof...(fields), fields...); },
                 value);
    } else if constexpr (requires { *value; }) {
      encode_value(static_cast<bool>(value));
      if (value) encode_value(*value);
    } else if constexpr (requires { typename T::mapped_type; }) {
      encode_value(value.size());
      for (const auto& [key, element] : value) encode_values(key, element);
    } else if constexpr (requires { value.begin(); }) {
      encode_value(std::distance(value.begin(), value.end()));
      for (const auto& element : value) encode_value(element);
    } else {
      encode_value(detail::list_fields(const_cast<T&>(value)));
    }
  }

  std::string bytes_;
};

// Decodes into values that have their defaults. Each std::shared_ptr gets its own object.
class StateDecoder {
 public:
  explicit StateDecoder(std::string_view bytes) : bytes_(bytes) {}

  // Errors: kProtocolError if the state is truncated, or has a member that this program lacks.
  template <typename... Values>
  Result<void> decode_values(Values&... values) {
    (decode_value(values), ...);
    if (is_valid_) return {};
    return make_error(ErrorCode::kProtocolError,
                      "the state is truncated, or is that of a later release");
  }
  // Returns how many members the state has for the next value, which has get_state_fields().
  size_t peek_field_count() const { return StateDecoder(bytes_).decode_number(); }

 private:
  void require_condition(bool condition) {
    is_valid_ &= condition;
    if (!condition) bytes_ = {};
  }
  uint64_t decode_number() {
    uint64_t number = 0;
    for (int shift = 0; shift < 64 && !bytes_.empty(); shift += 7) {
      const auto byte = static_cast<uint8_t>(bytes_.front());
      bytes_.remove_prefix(1);
      number |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return number;
    }
    require_condition(false);
    return 0;
  }
  // Every element has at least one byte.
  size_t decode_count() {
    const uint64_t count = decode_number();
    require_condition(count <= bytes_.size());
    return is_valid_ ? count : 0;
  }
  template <typename T>
  T decode_new_value() {
    T value{};
    decode_value(value);
    return value;
  }

  void decode_value(std::string& text) {
    const size_t length = decode_count();
    text = bytes_.substr(0, length);
    bytes_.remove_prefix(length);
  }
  void decode_value(Duration& duration) { duration = Duration(decode_number()); }
  void decode_value(TimePoint& time) { time = TimePoint(Duration(decode_number())); }
  void decode_value(Result<void>& result) {
    if (decode_number() != 0) result = Failure(decode_new_value<Error>());
  }
  void decode_value(RangeSet& ranges) {
    for (const Range range : decode_new_value<std::vector<Range>>()) ranges.add(range);
  }
  template <typename T>
  void decode_value(std::optional<T>& value) {
    if (decode_number() != 0) value = decode_new_value<T>();
  }
  template <typename T>
  void decode_value(std::shared_ptr<T>& pointer) {
    if (decode_number() == 0) return;
    auto object = std::make_shared<std::remove_const_t<T>>();
    decode_value(*object);
    pointer = std::move(object);
  }
  template <typename T>
  void decode_value(T& value) {
    if constexpr (detail::Scalar<T>) {
      value = static_cast<T>(decode_number());
    } else if constexpr (detail::TupleLike<T>) {
      const size_t count = decode_count();
      require_condition(count <= std::tuple_size_v<T>);
      size_t index = 0;
      std::apply([&](auto&... fields) { ((index++ < count ? decode_value(fields) : void()), ...); },
                 value);
    } else if constexpr (requires { typename T::mapped_type; }) {
      for (size_t count = decode_count(); count > 0 && is_valid_; --count)
        decode_value(value[decode_new_value<typename T::key_type>()]);
    } else if constexpr (requires { value.begin(); }) {
      for (size_t count = decode_count(); count > 0 && is_valid_; --count)
        value.insert(value.end(), decode_new_value<typename T::value_type>());
    } else {
      auto fields = detail::list_fields(value);
      decode_value(fields);
    }
  }

  std::string_view bytes_;
  bool is_valid_ = true;
};

}  // namespace quorumfs
