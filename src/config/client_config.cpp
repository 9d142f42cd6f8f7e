#include "config/client_config.h"

#include <sys/utsname.h>
#include <unistd.h>

#include "config/config_reader.h"

namespace quorumfs {

Result<ClientConfig> load_client_config(const std::string& path) {
  QFS_ASSIGN_OR_RETURN(ConfigReader reader, ConfigReader::open_file(path));
  return read_client_config(reader);
}

Result<ClientConfig> read_client_config(ConfigReader& reader) {
  ClientConfig config;
  read_connection_config(reader, config);
  config.admin_key_file = config.key_file;
  reader.read_path("admin_key_file", config.admin_key_file);
  utsname system{};
  ::uname(&system);
  config.options.name = fmt::format("{}:{}", system.nodename, ::getpid());
  reader.read_section("client", config.options);
  require_valid_feature_version(reader, "client.max_feature_version",
                                config.options.max_feature_version);
  reader.read_experiments(config.options);
  QFS_RETURN_IF_ERROR(reader.finish());
  return config;
}

void read_connection_config(ConfigReader& reader, ConnectionConfig& config) {
  reader.read_addresses("seeds", config.seeds);
  reader.require(!config.seeds.empty(), "seeds", "at least one node address is required");
  reader.read_path("key_file", config.key_file);
  reader.require(!config.key_file.empty(), "key_file", "is required");
  reader("encrypt", config.encrypt);
  reader.read_address("metrics_address", config.metrics_address);
}

void require_valid_feature_version(ConfigReader& reader, std::string_view key,
                                   FeatureVersion version) {
  reader.require(
      version >= kMinFeatureVersion && version <= kMaxFeatureVersion, key,
      fmt::format("expected {} to {}, actual {}", kMinFeatureVersion, kMaxFeatureVersion, version));
}

}  // namespace quorumfs
