// JSON files that carry the name and version of their format.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "common/result.h"

namespace quorumfs::bench {

struct DocumentFormat {
  std::string_view name;
  int version;
};

// Bytes that are not UTF-8 are replaced.
inline std::string format_document(DocumentFormat format, nlohmann::json json) {
  json["format"] = format.name;
  json["format_version"] = format.version;
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

// Errors: kInvalidArgument, kUnsupportedVersion.
template <typename T>
Result<T> parse_document(DocumentFormat format, std::string_view text) try {
  const auto json = nlohmann::json::parse(text);
  const auto name = json.at("format").get<std::string>();
  const auto version = json.at("format_version").get<int>();
  if (name != format.name || version != format.version) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "format is {} version {}, expected {} version {}", name, version, format.name,
                      format.version);
  }
  return json.get<T>();
} catch (const nlohmann::json::exception& error) {
  return make_error(ErrorCode::kInvalidArgument, "not a {}: {}", format.name, error.what());
}

}  // namespace quorumfs::bench
