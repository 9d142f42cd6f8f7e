#include "config/host_list.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>
#include <set>

namespace quorumfs {
namespace {

// Each of these shows that the label was quoted, or has absorbed the next field.
bool is_plain_label(const std::string& label) {
  constexpr std::array kUnicodeSpaces{"\u00a0", "\u2007", "\u2009", "\u200b", "\u202f", "\u3000"};
  return label.find_first_of("=,\"'") == std::string::npos &&
         std::ranges::none_of(kUnicodeSpaces,
                              [&](const char* space) { return absl::StrContains(label, space); });
}

Result<void> parse_field(const std::string& field, HostEntry& host) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(field, absl::MaxSplits('=', 1));
  const auto& [key, value] = parts;
  bool is_valid = !value.empty();
  if (key == "name") {
    host.name = value;
    // It names a directory of the output.
    is_valid = is_valid && is_plain_label(value) && value.find('/') == std::string::npos &&
               !value.starts_with('.');
  } else if (key == "rack") {
    host.rack = value;
    is_valid = is_valid && is_plain_label(value);
  } else if (key == "roles") {
    host.roles = absl::StrSplit(value, ',');
    is_valid = std::ranges::all_of(host.roles, [](const std::string& role) {
      return role == "storage" || role == "metadata";
    });
  } else if (key == "directories") {
    host.directories = absl::StrSplit(value, ',');
  } else if (key == "fast_directory") {
    host.fast_directory = value;
    is_valid = is_valid && value.find(',') == std::string::npos;
  } else {
    is_valid = false;
  }
  if (is_valid) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "expected name=NAME, rack=RACK, roles=storage,metadata, directories=PATH,... or "
      "fast_directory=PATH, actual \"{}\"",
      field);
}

Result<HostEntry> parse_fields(const std::vector<std::string>& fields, uint16_t default_port) {
  const std::string& address = fields.front();
  const bool has_port = address.find(':') != std::string::npos && !address.ends_with(']');
  HostEntry host;
  QFS_ASSIGN_OR_RETURN(
      host.address,
      parse_address(has_port ? address : fmt::format("{}:{}", address, default_port)));
  host.name = has_port ? fmt::format("{}-{}", host.address.host, host.address.port) : address;
  std::set<std::string> keys;
  for (size_t i = 1; i < fields.size(); ++i) {
    QFS_RETURN_IF_ERROR(parse_field(fields[i], host));
    const std::string key = fields[i].substr(0, fields[i].find('='));
    if (!keys.insert(key).second)
      return make_error(ErrorCode::kInvalidArgument, "the field {} is repeated", key);
  }
  return host;
}

}  // namespace

Result<std::vector<HostEntry>> parse_host_list(std::string_view text, const std::string& path,
                                               uint16_t default_port) {
  if (text.find('\0') != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument, "{}: is not UTF-8 text; it contains NUL", path);
  }
  const absl::string_view contents = absl::StripPrefix({text.data(), text.size()}, "\xef\xbb\xbf");
  std::vector<HostEntry> hosts;
  std::set<std::string> names;
  std::set<std::pair<std::string, uint16_t>> addresses;
  int line_number = 0;
  for (const absl::string_view line : absl::StrSplit(contents, '\n')) {
    ++line_number;
    const std::vector<std::string> fields =
        absl::StrSplit(line.substr(0, line.find('#')), absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
    if (fields.empty()) continue;
    Result<HostEntry> host = parse_fields(fields, default_port);
    if (host && (!names.insert(host->name).second ||
                 !addresses.emplace(absl::AsciiStrToLower(host->address.host), host->address.port)
                      .second)) {
      host = make_error(ErrorCode::kInvalidArgument,
                        "an earlier line has the name or address of {}", host->name);
    }
    if (!host) {
      return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", path, line_number,
                        host.error().message);
    }
    hosts.push_back(std::move(*host));
  }
  return hosts;
}

}  // namespace quorumfs
