#include "config/config_reader.h"

#include <fmt/format.h>

#include <cmath>
#include <filesystem>
#include <sstream>

#include "config/removed_keys.h"
#include "config/text_file.h"
#include "io/network/address.h"

namespace quorumfs {
namespace {

// Keeps sums of a few durations and a clock reading far from overflow.
constexpr double kMaxMilliseconds = 1e12;

}  // namespace

ConfigReader::ConfigReader(toml::table document, std::string path)
    : document_(std::move(document)), path_(std::move(path)) {}

Result<ConfigReader> ConfigReader::open_file(const std::string& path) {
  QFS_ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  return parse_text(text, path);
}

Result<ConfigReader> ConfigReader::parse_text(std::string_view text, const std::string& path) {
  try {
    return ConfigReader(toml::parse(text), path);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: not valid UTF-8 TOML: {}", path,
                      error.source().begin.line, error.description());
  }
}

void ConfigReader::operator()(std::string_view key, bool& value) {
  const toml::node* node = find_value(key);
  if (node == nullptr) return;
  if (!node->is_boolean()) return report_type_error(key, *node, "true or false");
  value = node->as_boolean()->get();
}

void ConfigReader::operator()(std::string_view key, double& value) {
  const toml::node* node = find_value(key);
  if (node == nullptr) return;
  const double number = node->is_number() ? node->value_or(-1.0) : -1.0;
  if (!std::isfinite(number) || number < 0) {
    return report_type_error(key, *node, "a non-negative number");
  }
  value = number;
}

void ConfigReader::operator()(std::string_view key, Duration& value) {
  double milliseconds = -1;
  (*this)(key, milliseconds);
  require(milliseconds <= kMaxMilliseconds, key, "exceeds 10^12 milliseconds");
  if (milliseconds >= 0 && !error_) value = Duration(std::llround(milliseconds * 1e6));
}

void ConfigReader::operator()(std::string_view key, std::string& value) {
  const toml::node* node = find_value(key);
  if (node == nullptr) return;
  if (!node->is_string()) return report_type_error(key, *node, "a string in quotes");
  value = node->as_string()->get();
}

void ConfigReader::operator()(std::string_view key, std::vector<std::string>& values) {
  const toml::node* node = find_value(key);
  if (node == nullptr) return;
  const toml::array* array = node->as_array();
  if (array == nullptr || (!array->empty() && !array->is_homogeneous<std::string>())) {
    return report_type_error(key, *node, R"(an array of strings, such as ["a", "b"])");
  }
  values.clear();
  for (const toml::node& element : *array) values.push_back(element.as_string()->get());
}

std::optional<int64_t> ConfigReader::read_integer(std::string_view key, uint64_t maximum) {
  const toml::node* node = find_value(key);
  if (node == nullptr) return std::nullopt;
  const int64_t value = node->value_exact<int64_t>().value_or(-1);
  if (value >= 0 && static_cast<uint64_t>(value) <= maximum) return value;
  report_type_error(key, *node, fmt::format("an integer from 0 to {}", maximum));
  return std::nullopt;
}

void ConfigReader::read_path(std::string_view key, std::string& path) {
  (*this)(key, path);
  if (find_value(key) != nullptr) resolve_path(key, path);
}

void ConfigReader::read_paths(std::string_view key, std::vector<std::string>& paths) {
  (*this)(key, paths);
  for (std::string& path : paths) resolve_path(key, path);
}

void ConfigReader::resolve_path(std::string_view key, std::string& path) {
  require(!path.empty() && path.find('\0') == std::string::npos, key,
          "a path must not be empty or contain NUL");
  std::error_code error;
  path = std::filesystem::absolute(path_, error).parent_path() / path;
  require(!error, key, error.message());
}

void ConfigReader::read_address(std::string_view key, std::string& address) {
  (*this)(key, address);
  if (find_value(key) == nullptr) return;
  if (const auto parsed = parse_address(address); !parsed) {
    require(false, key, parsed.error().message);
  }
}

void ConfigReader::read_addresses(std::string_view key, std::vector<std::string>& addresses) {
  (*this)(key, addresses);
  for (const std::string& address : addresses) {
    if (const auto parsed = parse_address(address); !parsed) {
      require(false, key, parsed.error().message);
    }
  }
}

void ConfigReader::require(bool condition, std::string_view key, std::string_view cause) {
  if (condition || error_) return;
  const toml::node* node = find_value(key);
  const std::string line = node == nullptr ? "" : fmt::format(":{}", node->source().begin.line);
  error_ = Error{ErrorCode::kInvalidArgument,
                 fmt::format("{}{}: {}{}: {}", path_, line, section_prefix_, key, cause)};
}

Result<void> ConfigReader::finish() const {
  // A misspelled key explains a missing one, so it is reported first.
  QFS_RETURN_IF_ERROR(check_keys(document_, ""));
  if (error_) return Failure(*error_);
  return {};
}

const toml::node* ConfigReader::find_value(std::string_view key) {
  const auto known_key = known_keys_.insert(section_prefix_ + std::string(key)).first;
  return document_.at_path(*known_key).node();
}

void ConfigReader::enter_section(std::string_view name) {
  const toml::node* node = find_value(name);
  if (node != nullptr && !node->is_table()) report_type_error(name, *node, "a [section]");
  section_prefix_ = std::string(name) + ".";
}

void ConfigReader::report_type_error(std::string_view key, const toml::node& node,
                                     std::string_view expected) {
  std::ostringstream actual;
  actual << toml::node_view(node);
  require(false, key, fmt::format("expected {}, actual {}", expected, actual.str()));
}

Result<void> ConfigReader::check_keys(const toml::table& table, const std::string& prefix) const {
  for (const auto& [key, node] : table) {
    const std::string name = prefix + std::string(key.str());
    if (const auto step = find_upgrade_step(name)) {
      return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}: {}", path_,
                        key.source().begin.line, name, *step);
    }
    if (!known_keys_.contains(name) || key.str().find('.') != std::string_view::npos) {
      std::vector<std::string_view> valid_keys;
      for (const std::string_view known_key : known_keys_) {
        if (known_key.starts_with(prefix) &&
            known_key.find('.', prefix.size()) == std::string_view::npos) {
          valid_keys.push_back(known_key.substr(prefix.size()));
        }
      }
      return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}: unknown key; valid here: {}",
                        path_, key.source().begin.line, name, fmt::join(valid_keys, ", "));
    }
    if (node.is_table()) QFS_RETURN_IF_ERROR(check_keys(*node.as_table(), name + "."));
  }
  return {};
}

}  // namespace quorumfs
