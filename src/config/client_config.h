#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/client_options.h"
#include "common/result.h"
#include "io/runtime/event_loop.h"

namespace quorumfs {

class ConfigReader;
namespace proto {
class ClusterMap;
}  // namespace proto

// The keys that clients and nodes share. Paths are absolute.
struct ConnectionConfig {
  // host:port of some nodes. Any one that answers is enough.
  std::vector<std::string> seeds;
  std::string key_file;
  // Off: connections are authenticated, and then continue in clear text. That saves CPU time, but
  // lets anyone on the path read and alter traffic, so use it on trusted networks only.
  bool encrypt = true;
  // host:port of this process's Prometheus endpoint. Empty disables it.
  std::string metrics_address;
};

struct ClientConfig : ConnectionConfig {
  // The node key, for administrative commands. Equals `key_file` unless it is configured.
  std::string admin_key_file;
  ClientOptions options;
};

// Errors: kInvalidArgument, with the file, line and key; system errors.
Result<ClientConfig> load_client_config(const std::string& path);
Result<ClientConfig> read_client_config(ConfigReader& reader);
void read_connection_config(ConfigReader& reader, ConnectionConfig& config);
void require_valid_feature_version(ConfigReader& reader, std::string_view key,
                                   FeatureVersion version);

// Makes `admin_key_file` the `key_file`. Errors: kUnauthenticated unless it has the node key.
Result<void> select_node_key(ClientConfig& config, std::string_view config_name);

// For an operation on paths with the node key, which start at the cluster's root. `config` precedes
// select_node_key(), and `map` is that of a holder of the node key.
// Errors: kNotPermitted if the paths of `key_file` start at another directory.
Result<void> check_cluster_root(const ClientConfig& config, const proto::ClusterMap& map);

// Reads the key file and returns an authenticating network over TCP.
Result<std::unique_ptr<Network>> create_configured_network(EventLoop& loop,
                                                           const ClientConfig& config);

}  // namespace quorumfs
