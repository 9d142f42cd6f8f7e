#include "config/node_config.h"

#include <algorithm>
#include <filesystem>
#include <set>

#include "config/config_reader.h"
#include "io/process/resource_limits.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxLabelLength = 255;

void read_label(ConfigReader& reader, std::string_view key, std::string& label) {
  reader(key, label);
  const bool is_printable = std::ranges::none_of(
      label, [](unsigned char character) { return character < ' ' || character == 0x7f; });
  reader.require(label.size() <= kMaxLabelLength && is_printable, key,
                 "must have at most 255 bytes and no control characters");
}

void read_roles(ConfigReader& reader, NodeOptions& options) {
  std::vector<std::string> roles{"storage", "metadata"};
  reader("roles", roles);
  options.has_storage_role = std::erase(roles, "storage") > 0;
  options.has_metadata_role = std::erase(roles, "metadata") > 0;
  reader.require(roles.empty() && (options.has_storage_role || options.has_metadata_role), "roles",
                 R"(expected "storage", "metadata" or both)");
}

bool is_wildcard_address(std::string_view address) {
  return address.starts_with("0.0.0.0:") || address.starts_with("[::]:");
}

void read_addresses(ConfigReader& reader, NodeOptions& options) {
  reader.read_address("listen_address", options.listen_address);
  options.advertised_address = options.listen_address;
  reader.read_address("advertised_address", options.advertised_address);
  reader.require(!is_wildcard_address(options.advertised_address), "advertised_address",
                 "others cannot connect to a wildcard address; give this machine's host:port");
}

// The result ends with a slash.
std::string normalize_directory(const std::string& directory) {
  return (std::filesystem::path(directory) / "").lexically_normal();
}

void read_directories(ConfigReader& reader, std::vector<std::string>& directories) {
  reader.read_paths("directories", directories);
  reader.require(!directories.empty(), "directories", "at least one directory is required");
  std::set<std::filesystem::path> distinct_paths;
  for (const std::string& directory : directories) {
    reader.require(distinct_paths.insert(normalize_directory(directory)).second, "directories",
                   directory + " is listed twice");
  }
}

void read_fast_directory(ConfigReader& reader, NodeConfig& config) {
  constexpr std::string_view kKey = "storage.fast_directory";
  std::string text;
  reader(kKey, text);
  reader.read_path(kKey, config.fast_directory);
  if (config.fast_directory.empty()) return;
  reader.require(text.starts_with('/'), kKey,
                 fmt::format(R"(expected an absolute path, actual "{}")", text));
  reader.require(config.options.has_storage_role, kKey,
                 R"(needs the role "storage"; list the SSD of a metadata node in `directories`)");
  for (const std::string& directory : config.directories) {
    const Result<void> result = check_separate_directories(config.fast_directory, directory);
    if (!result) reader.require(false, kKey, result.error().message);
  }
}

void read_memory_size(ConfigReader& reader, NodeConfig& config) {
  config.memory_bytes = get_memory_limit_bytes();
  reader("memory_bytes", config.memory_bytes);
  reader.require(config.memory_bytes >= kMinNodeMemoryBytes, "memory_bytes",
                 fmt::format("must be at least {}", kMinNodeMemoryBytes));
  config.options.replication.max_catch_up_log_bytes = config.memory_bytes / 8;
}

// The message of an error in `validation` starts with its key.
void require_valid_section(ConfigReader& reader, const Result<void>& validation) {
  if (validation) return;
  const std::string_view message = validation.error().message;
  reader.require(false, message.substr(0, message.find_first_of(" =")), message);
}

void read_controller_section(ConfigReader& reader, ControllerOptions& options) {
  reader.read_section("controller", options);
  reader.require(options.heartbeat_interval >= 10ms, "controller.heartbeat_interval_ms",
                 "must be at least 10");
  reader.require(options.down_timeout >= 2 * options.heartbeat_interval,
                 "controller.down_timeout_ms",
                 "must be at least twice controller.heartbeat_interval_ms");
  reader.require(options.epoch_interval >= 1s, "controller.epoch_interval_ms",
                 "must be at least 1000");
}

}  // namespace

std::vector<std::string> NodeConfig::list_all_directories() const {
  std::vector<std::string> all_directories = directories;
  if (!fast_directory.empty()) all_directories.push_back(fast_directory);
  return all_directories;
}

Result<void> check_separate_directories(const std::string& fast_directory,
                                        const std::string& data_directory) {
  const std::string fast_path = normalize_directory(fast_directory);
  const std::string data_path = normalize_directory(data_directory);
  if (!fast_path.starts_with(data_path) && !data_path.starts_with(fast_path)) return {};
  const char* relation = fast_path.size() > data_path.size() ? "is inside" : "contains";
  return make_error(ErrorCode::kInvalidArgument,
                    "{} {} the data directory {}; expected a separate directory on the SSD",
                    fast_directory, fast_path == data_path ? "is" : relation, data_directory);
}

Result<NodeConfig> load_node_config(const std::string& path) {
  QFS_ASSIGN_OR_RETURN(ConfigReader reader, ConfigReader::open_file(path));
  return read_node_config(reader);
}

Result<NodeConfig> read_node_config(ConfigReader& reader) {
  NodeConfig config;
  NodeOptions& options = config.options;
  read_connection_config(reader, config);
  read_directories(reader, config.directories);
  read_addresses(reader, options);
  read_label(reader, "name", options.name);
  read_label(reader, "cluster_name", options.cluster_name);
  read_label(reader, "rack", options.rack);
  read_roles(reader, options);
  read_memory_size(reader, config);
  reader("allow_fault_injection", options.allow_fault_injection);
  reader("max_feature_version", options.max_feature_version);
  require_valid_feature_version(reader, "max_feature_version", options.max_feature_version);
  reader.read_section("storage", options.storage);
  read_fast_directory(reader, config);
  reader.read_section("replication", options.replication);
  require_valid_section(reader, validate_storage_options(options.storage));
  require_valid_section(reader, validate_replication_options(options.replication));
  reader.read_section("metadata", options.metadata);
  reader.read_section("maintenance", options.maintenance);
  read_controller_section(reader, options.controller);
  reader.read_experiments(options);
  QFS_RETURN_IF_ERROR(reader.finish());
  return config;
}

}  // namespace quorumfs
