#include "cli/output.h"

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

}  // namespace quorumfs
