#pragma once

#include <boost/endian/conversion.hpp>
#include <concepts>
#include <cstring>
#include <string>
#include <string_view>

#include "common/check.h"

namespace quorumfs {

inline void append_key_part(std::string& key, std::string_view part) { key += part; }
inline void append_key_part(std::string& key, char tag) { key += tag; }

template <std::unsigned_integral Integer>
void append_key_part(std::string& key, Integer part) {
  boost::endian::native_to_big_inplace(part);
  key.append(reinterpret_cast<const char*>(&part), sizeof part);
}

// Concatenates tags, strings and big-endian integers, so that keys sort like their parts.
template <typename... Parts>
std::string encode_key(const Parts&... parts) {
  std::string key;
  (append_key_part(key, parts), ...);
  return key;
}

template <std::unsigned_integral Integer>
Integer decode_key_integer(std::string_view key, size_t offset) {
  QFS_CHECK(offset + sizeof(Integer) <= key.size());
  Integer value;
  std::memcpy(&value, key.data() + offset, sizeof value);
  return boost::endian::big_to_native(value);
}

// Returns the smallest key above every key that starts with `prefix`, which is not all 0xff.
inline std::string get_prefix_end(std::string_view prefix) {
  std::string end(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  QFS_CHECK(!end.empty());
  ++end.back();
  return end;
}

}  // namespace quorumfs
