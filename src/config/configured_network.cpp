#include "config/client_config.h"
#include "rpc/secure_network.h"

namespace quorumfs {

Result<std::unique_ptr<Network>> create_configured_network(Runtime& runtime, Network& transport,
                                                           const ConnectionConfig& config) {
  QFS_ASSIGN_OR_RETURN(const ClusterKey key, read_key_file(config.key_file));
  return create_secure_network(runtime, transport, key, config.encrypt);
}

}  // namespace quorumfs
