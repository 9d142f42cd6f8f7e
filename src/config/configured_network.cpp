#include "config/client_config.h"
#include "io/network/threaded_network.h"
#include "proto/cluster.pb.h"
#include "rpc/secure_network.h"

namespace quorumfs {
namespace {

constexpr uint32_t kMaxNetworkThreadCount = 64;

}  // namespace

Result<void> select_node_key(ClientConfig& config, std::string_view config_name) {
  config.key_file = config.admin_key_file;
  config.options.root_volume.clear();
  QFS_ASSIGN_OR_RETURN(const ClusterKey key, read_key_file(config.key_file));
  if (key.access == Access::kNode) return {};
  return make_error(ErrorCode::kUnauthenticated,
                    "{} is a client key; this command needs the node key as admin_key_file in {}",
                    config.key_file, config_name);
}

Result<void> check_cluster_root(const ClientConfig& config, const proto::ClusterMap& map) {
  // Without a valid key, paths have no second meaning.
  const Result<ClusterKey> key = read_key_file(config.key_file);
  for (const proto::Credential& credential : map.credentials().records()) {
    if (!key || key->credential_id != credential.credential_id()) continue;
    for (const proto::CredentialVolume& volume : credential.volumes()) {
      if (!config.options.root_volume.empty() && volume.path() != config.options.root_volume)
        continue;
      if (volume.volume_id() == kRootVolumeId) return {};
      return make_error(ErrorCode::kNotPermitted,
                        "paths start at {} for key_file, but at the cluster's root for "
                        "admin_key_file; use a configuration whose key_file has no volume",
                        volume.path());
    }
  }
  return {};
}

Result<std::unique_ptr<Network>> create_configured_network(EventLoop& loop,
                                                           const ClientConfig& config) {
  const uint32_t thread_count = config.options.network_thread_count;
  if (thread_count > kMaxNetworkThreadCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "client.network_thread_count is {}, expected at most {}", thread_count,
                      kMaxNetworkThreadCount);
  }
  QFS_ASSIGN_OR_RETURN(const ClusterKey key, read_key_file(config.key_file));
  return create_threaded_network(
      loop, thread_count,
      [key, encrypt = config.encrypt](EventLoop& network_loop) {
        return create_secure_network(network_loop, network_loop.get_network(), key, encrypt);
      },
      config.options.use_threads_for_small_requests ? ThreadedStreams::kAll
                                                    : ThreadedStreams::kBulk);
}

}  // namespace quorumfs
