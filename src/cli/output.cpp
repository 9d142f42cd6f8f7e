#include "cli/output.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <array>
#include <bit>
#include <cstdlib>

namespace quorumfs {

namespace {

// Returns 0 unless `text` starts with a character in UTF-8.
size_t get_character_length(std::string_view text) {
  const int length = std::countl_one(static_cast<uint8_t>(text.front()));
  if (length == 0) return 1;
  const std::string character(text.substr(0, length));
  const std::string quoted = Json(character).dump(-1, ' ', false, Json::error_handler_t::ignore);
  return quoted == '"' + character + '"' ? character.size() : 0;
}

// Replaces each byte that is not UTF-8 with `marker` and two hexadecimal digits.
void mark_invalid_bytes(Json& value, const std::string& marker) {
  if (value.is_structured()) {
    for (Json& element : value) mark_invalid_bytes(element, marker);
  }
  if (!value.is_string()) return;
  std::string marked;
  for (std::string_view rest = value.get_ref<const std::string&>(); !rest.empty();) {
    const size_t length = get_character_length(rest);
    marked += rest.substr(0, length);
    if (length == 0) marked += fmt::format("{}{:02x}", marker, static_cast<uint8_t>(rest.front()));
    rest.remove_prefix(std::max<size_t>(length, 1));
  }
  value = std::move(marked);
}

}  // namespace

// The library cannot write a lone surrogate, so a random marker stands in for its escape.
std::string format_json(Json value, int indent) {
  static const std::string kMarker =
      fmt::format("<{:08x}{:08x}{:08x}>", arc4random(), arc4random(), arc4random());
  mark_invalid_bytes(value, kMarker);
  return absl::StrReplaceAll(value.dump(indent, ' ', false, Json::error_handler_t::replace),
                             {{kMarker, "\\udc"}});
}

void print_json(const Json& report) { fmt::print("{}\n", format_json(report, 2)); }

void print_table(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths;
  for (const std::vector<std::string>& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  for (const std::vector<std::string>& row : rows) {
    std::string line;
    for (size_t i = 0; i < row.size(); ++i) line += fmt::format("{:{}}  ", row[i], widths[i]);
    fmt::print("{}\n", line.substr(0, line.find_last_not_of(' ') + 1));
  }
}

std::string format_byte_count(uint64_t byte_count) {
  if (byte_count < 1024) return fmt::format("{} B", byte_count);
  constexpr std::array kUnits = {"KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  double value = static_cast<double>(byte_count) / 1024;
  size_t unit_index = 0;
  for (; value >= 1024; value /= 1024) ++unit_index;
  return fmt::format("{:.1f} {}", value, kUnits[unit_index]);
}

std::string format_id(uint64_t id) { return fmt::format("{:016x}", id); }

std::string escape_name(std::string_view name) {
  std::string text = absl::StrReplaceAll(absl::Utf8SafeCHexEscape(std::string(name)),
                                         {{"\\'", "'"}, {"\\\"", "\""}, {"\\\\", "\\\\"}});
  // In UTF-8, the control characters U+0080 to U+009F are 0xc2 and a byte of the same value.
  for (size_t index = 0; index + 1 < text.size(); ++index) {
    const auto next_byte = static_cast<uint8_t>(text[index + 1]);
    if (text[index] == '\xc2' && next_byte >= 0x80 && next_byte <= 0x9f) {
      text.replace(index, 2, fmt::format("\\xc2\\x{:02x}", next_byte));
    }
  }
  return text;
}

}  // namespace quorumfs
