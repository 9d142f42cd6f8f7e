#include "cli/config_writer.h"

#include <absl/strings/ascii.h>

#include <sstream>

#include "config/config_reader.h"
#include "config/node_config.h"
#include "rpc/secure_network.h"

namespace quorumfs {
namespace {

void assign_value(toml::table& table, const std::string& key, const std::string& text) {
  try {
    table.insert_or_assign(key, toml::parse("value = " + text).at("value"));
  } catch (const toml::parse_error&) {
    table.insert_or_assign(key, text);
  }
}

bool is_client_key(std::string_view key) {
  bool is_client_experiment = false;
  auto visit = [&](std::string_view name, bool) {
    is_client_experiment |= key == fmt::format("experiment.{}", name);
  };
  ClientOptions().visit_experiments(visit);
  return is_client_experiment || key.starts_with("client.");
}

Result<void> store_key(const std::string& path, const ClusterKey& key) {
  Result<void> written = write_key_file(path, key);
  if (!has_error(written, ErrorCode::kAlreadyExists)) return written;
  QFS_ASSIGN_OR_RETURN(const ClusterKey existing_key, read_key_file(path));
  if (existing_key.secret == key.secret) return {};
  return make_error(ErrorCode::kAlreadyExists, "{} holds the key of another cluster", path);
}

}  // namespace

Result<void> apply_assignments(const std::vector<std::string>& assignments, ConfigKind kind,
                               toml::table& document) {
  for (const std::string& assignment : assignments) {
    const size_t separator = assignment.find('=');
    if (separator == std::string::npos) {
      return make_error(ErrorCode::kInvalidArgument, "expected --set section.key=value, actual {}",
                        assignment);
    }
    std::string key(absl::StripAsciiWhitespace(assignment.substr(0, separator)));
    if (key != "encrypt" && is_client_key(key) != (kind == ConfigKind::kClient)) continue;
    toml::table* table = &document;
    if (const size_t dot = key.find('.'); dot != std::string::npos) {
      table = document.emplace<toml::table>(key.substr(0, dot)).first->second.as_table();
      key.erase(0, dot + 1);
    }
    if (table == nullptr) {
      return make_error(ErrorCode::kInvalidArgument, "--set {}: no such section", assignment);
    }
    assign_value(*table, key, assignment.substr(separator + 1));
  }
  return {};
}

Result<std::string> format_config(const toml::table& document, ConfigKind kind,
                                  const std::string& path) {
  std::ostringstream text;
  text << toml::toml_formatter(document, toml::format_flags::allow_unicode_strings |
                                             toml::format_flags::indent_array_elements)
       << '\n';
  QFS_ASSIGN_OR_RETURN(ConfigReader reader, ConfigReader::parse_text(text.str(), path));
  if (kind == ConfigKind::kClient) {
    QFS_RETURN_IF_ERROR(read_client_config(reader));
  } else {
    QFS_RETURN_IF_ERROR(read_node_config(reader));
  }
  return text.str();
}

toml::array make_toml_array(const std::vector<std::string>& values) {
  toml::array array;
  for (const std::string& value : values) array.push_back(value);
  return array;
}

Result<void> create_key_files(const std::filesystem::path& directory) {
  QFS_RETURN_IF_ERROR(check_cryptographic_algorithms());
  const Result<void> created = write_key_file(directory / "node.key", generate_node_key());
  if (!has_error(created, ErrorCode::kAlreadyExists)) QFS_RETURN_IF_ERROR(created);
  QFS_ASSIGN_OR_RETURN(const ClusterKey node_key, read_key_file(directory / "node.key"));
  return store_key(directory / "client.key", derive_client_key(node_key));
}

Result<void> copy_key_file(const std::string& source_path, const std::string& destination_path) {
  QFS_ASSIGN_OR_RETURN(const ClusterKey key, read_key_file(source_path));
  return store_key(destination_path, key);
}

Result<void> create_directory_tree(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return make_system_error(error.value(), "create " + directory.string());
  return {};
}

}  // namespace quorumfs
