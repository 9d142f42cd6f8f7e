#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>

#include "common/result.h"
#include "io/network/network.h"
#include "io/runtime/runtime.h"

namespace quorumfs {

using Secret = std::array<unsigned char, 32>;

// A pre-shared key. Client keys are derived from the node key, so nodes need only their own.
struct ClusterKey {
  Access access = Access::kNone;
  Secret secret{};
  CredentialId credential_id = kDefaultCredentialId;
};

// The other functions here require this, and read_key_file() calls it.
// Errors: kNotSupported if OpenSSL's configuration lacks an algorithm.
Result<void> check_cryptographic_algorithms();
// Returns the HMAC-SHA256 of `label`, keyed with `secret`.
Secret derive_secret(const Secret& secret, std::string_view label);
ClusterKey generate_node_key();
ClusterKey derive_client_key(const ClusterKey& node_key,
                             CredentialId credential_id = kDefaultCredentialId);
// The text is 16 hexadecimal digits.
std::string format_credential_id(CredentialId credential_id);
std::optional<CredentialId> parse_credential_id(std::string_view text);
// Creates `path` with mode 0600. Errors: kAlreadyExists.
Result<void> write_key_file(const std::string& path, const ClusterKey& key);
// Refuses a file that the group or others can access.
Result<ClusterKey> read_key_file(const std::string& path);

// Wraps `transport` so that both ends of every connection prove a key in a TLS 1.3 handshake.
// Listeners, which need the node key, report only authenticated streams. If both ends pass false
// for `encrypt`, the bytes after the handshake travel in clear text. Datagrams are always
// encrypted, and prove only a client key.
std::unique_ptr<Network> create_secure_network(Runtime& runtime, Network& transport,
                                               const ClusterKey& key, bool encrypt);

}  // namespace quorumfs
