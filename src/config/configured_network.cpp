#include "config/client_config.h"
#include "io/network/threaded_network.h"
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
