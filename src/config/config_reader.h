#pragma once

#include <toml++/toml.h>

#include <concepts>
#include <limits>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/time.h"

namespace quorumfs {

// Copies the values of a TOML document into variables. A variable whose key is absent keeps its
// value. Methods record the first error, which finish() returns as "file:line: key: cause".
class ConfigReader {
 public:
  // Errors: kNotFound and other system errors; kInvalidArgument (syntax).
  static Result<ConfigReader> open_file(const std::string& path);
  // `path` names the source in errors and anchors relative paths.
  static Result<ConfigReader> parse_text(std::string_view text, const std::string& path);

  // These also make the reader a visitor for visit_fields(). A Duration is read as milliseconds.
  void operator()(std::string_view key, bool& value);
  void operator()(std::string_view key, double& value);
  void operator()(std::string_view key, Duration& value);
  void operator()(std::string_view key, std::string& value);
  void operator()(std::string_view key, std::vector<std::string>& values);
  template <std::integral Integer>
  void operator()(std::string_view key, Integer& value) {
    constexpr auto kMaximum = std::min<uint64_t>(std::numeric_limits<Integer>::max(), INT64_MAX);
    if (const auto integer = read_integer(key, kMaximum)) value = static_cast<Integer>(*integer);
  }

  // Binds the table `name` to `options`.
  template <typename Options>
  void read_section(std::string_view name, Options& options) {
    enter_section(name);
    options.visit_fields(*this);
    section_prefix_.clear();
  }

  template <typename Options>
  void read_experiments(Options& options) {
    enter_section("experiment");
    options.visit_experiments(*this);
    section_prefix_.clear();
  }

  // Resolves a relative path against the directory of the file.
  void read_path(std::string_view key, std::string& path);
  void read_paths(std::string_view key, std::vector<std::string>& paths);
  // Requires host:port.
  void read_address(std::string_view key, std::string& address);
  void read_addresses(std::string_view key, std::vector<std::string>& addresses);

  // Records `cause` as an error of `key` unless `condition` holds.
  void require(bool condition, std::string_view key, std::string_view cause);

  // Errors: kInvalidArgument for a key that was never read, or else for the first recorded error.
  Result<void> finish() const;

 private:
  ConfigReader(toml::table document, std::string path);

  const toml::node* find_value(std::string_view key);
  std::optional<int64_t> read_integer(std::string_view key, uint64_t maximum);
  void enter_section(std::string_view name);
  void report_type_error(std::string_view key, const toml::node& node, std::string_view expected);
  void resolve_path(std::string_view key, std::string& path);
  Result<void> check_keys(const toml::table& table, const std::string& prefix) const;

  toml::table document_;
  std::string path_;
  // "" or "section."
  std::string section_prefix_;
  std::set<std::string, std::less<>> known_keys_;
  std::optional<Error> error_;
};

}  // namespace quorumfs
