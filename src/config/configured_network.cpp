#include "config/client_config.h"
#include "io/threaded_network.h"
#include "rpc/secure_network.h"

namespace quorumfs {

Result<std::unique_ptr<Network>> create_configured_network(EventLoop& loop,
                                                           const ClientConfig& config) {
  QFS_ASSIGN_OR_RETURN(const ClusterKey key, read_key_file(config.key_file));
  return create_threaded_network(
      loop, config.network_thread_count, [key, encrypt = config.encrypt](EventLoop& network_loop) {
        return create_secure_network(network_loop, network_loop.get_network(), key, encrypt);
      });
}

}  // namespace quorumfs
