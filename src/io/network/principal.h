#pragma once

#include <cstdint>

namespace quorumfs {

// What the peer of a connection has proved that it may do.
enum class Access { kNone, kClient, kNode };

// Selects a client key among those that derive from the node key. It is not secret.
using CredentialId = uint64_t;
// Of the client key that `cluster init` writes.
inline constexpr CredentialId kDefaultCredentialId = 0;

// The authenticated identity of a caller.
struct Principal {
  Access access = Access::kClient;
  // Only with Access::kClient.
  CredentialId credential_id = kDefaultCredentialId;
};

}  // namespace quorumfs
