#pragma once

#include <array>
#include <memory>
#include <string>

#include "common/result.h"
#include "io/network.h"
#include "io/runtime.h"

namespace quorumfs {

// A pre-shared key. The client key is derived from the node key, so nodes need only their own.
struct ClusterKey {
  Access access = Access::kNone;
  std::array<unsigned char, 32> secret{};
};

ClusterKey generate_node_key();
ClusterKey derive_client_key(const ClusterKey& node_key);
// Creates `path` with mode 0600. Errors: kAlreadyExists.
Result<void> write_key_file(const std::string& path, const ClusterKey& key);
// Refuses a file that the group or others can access.
Result<ClusterKey> read_key_file(const std::string& path);

// Wraps `transport` so that both ends of every connection prove a key in a TLS 1.3 handshake.
// Listeners, which need the node key, report only authenticated streams. If both ends pass false
// for `encrypt`, the bytes after the handshake travel in clear text.
std::unique_ptr<Network> create_secure_network(Runtime& runtime, Network& transport,
                                               const ClusterKey& key, bool encrypt);

}  // namespace quorumfs
