#include "cli/output.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <array>

namespace quorumfs {

void print_json(const Json& report) {
  fmt::print("{}\n", report.dump(2, ' ', false, Json::error_handler_t::replace));
}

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
